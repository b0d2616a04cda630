// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {eint} from "../Veil.sol";
import {Signatures} from "../lib/Signatures.sol";
import {Typos} from "../lib/Typos.sol";
import {Bindings} from "./Bindings.sol";
import {EarlierReaders} from "./EarlierReaders.sol";
import {Revivals} from "./Revivals.sol";
import {Holder, SECRET_LIMBS, WorkerRecord} from "./Types.sol";

/// @title A worker's keys, and moving to another after losing one
/// @notice History, debts and tokens move only to an address that the worker named beforehand, or that
/// was meant where one was mistyped. The employer has no part in it, or it could name itself. It can
/// only dismiss, and hire a new address.
abstract contract WorkerKeys is EarlierReaders, Revivals {
    bytes32 private constant READER_TYPE =
        keccak256("PayrollReader(address account,address owner)");

    event KeysChanged(address indexed account, address owner, address reader, address recovery);

    error InvalidKey(address key);

    /// @notice Names the key that reads for a worker, and the address that may recover it, or zero. That
    /// address can then take all the worker's own tokens. A contract wallet's reader reads at the token too.
    /// @param consent A new reader's signature, unless it is the caller.
    function setKeys(address account, address reader, address recovery, bytes calldata consent)
        external
    {
        WorkerRecord storage worker = _own(account);
        bool isUseless = recovery == address(this) || recovery == _sender() || _isBacked()
            && recovery == address(_token);
        require(!isUseless, InvalidKey(recovery));
        _retireEarlierReader(account);
        // A signer's word was for the spare of that time.
        address signer = _earlierReaders[account];
        if (recovery != worker.recovery && signer != address(0) && signer != _sender()) {
            _heirs[account][signer] = signer;
        }
        // A change of reader repeats the spare unread, so only another one counts as named now.
        if (recovery != worker.recovery) _renew(_workerNamings[account]);
        worker.recovery = recovery;
        _voidRelayed();
        _setReader(account, reader, consent);
    }

    /// @notice Says whether all that the caller holds is the worker's, and so follows it to its next key.
    /// Nothing else can tell a worker's spare from a helper who stands in, and has tokens of its own.
    /// A former key can only take its word back.
    function declareKey(address account, Holder holder) external {
        address key = _sender();
        bool retracts = holder == Holder.Helper && holderOf(account, key) == Holder.Worker;
        bool repeats = holder == Holder.Helper && holderOf(account, key) == Holder.Helper;
        require(retracts || repeats || key == _ownerOf(account), NotTheWorker(key));
        require(holder == Holder.Worker || holder == Holder.Helper, InvalidKey(key));
        _declare(account, key, holder);
        delete _heirs[account][key];
        _voidRelayed();
    }

    /// @notice Makes the caller, whom the worker named for that, its owner, and hands it the worker's
    /// tokens. The old key can do nothing more here. It may only announce that (`Revivals`).
    function recover(address account, address reader, bytes calldata consent) external {
        (WorkerRecord storage worker, address sender) = (_workers[account], _sender());
        if (!_wasMeant(account, sender)) {
            require(Typos.means(worker.recovery, sender), NotTheWorker(sender));
            if (!_servesNotice(_workerNamings[account], _activityOf(account))) return;
        }
        _retireEarlierReader(account);
        address former = _ownerOf(account);
        _leftAt[account][former] = block.number;
        if (!Signatures.hasKey(former) && holderOf(account, former) == Holder.Worker) {
            _declare(account, former, Holder.Worker);
        }
        // In a pay file an address stands for one worker. One that was hired meanwhile keeps its meaning.
        if (_accountOf(sender) == address(0)) _recovered[sender] = account;
        // Or the former owner's key would look like an earlier reader of a spare that is a wallet.
        worker.hasNamedReader = true;
        (worker.owner, worker.recovery) = (sender, address(0));
        delete _heirs[account][sender];
        _voidRequests(worker);
        if (_isBacked()) {
            if (_hasAgreed(account, former)) _token.handOver(former, sender, type(uint256).max);
            else if (canRecoverTokens(account, account)) _token.handOver(account, sender, 0);
        }
        _setReader(account, reader, consent);
    }

    /// @notice Hands a worker the tokens that a former key still has, or has got since. An idle key
    /// looks like a lost one, so a client sends this for a person's key only if its user says that it is lost.
    /// @param end As for `Token.handOver`.
    function recoverTokens(address account, address former, address to, uint256 end)
        external
        backed
    {
        _own(account);
        require(canRecoverTokens(account, former), InvalidKey(former));
        _checkRecipient(to);
        if (holderOf(account, former) == Holder.Wallet) _token.handOverFromReader(former, to, end);
        else _token.handOver(former, to, end);
    }

    /// @notice Keeps a secret of the worker's own, unless it has one. A recovery brings it back, so
    /// what a client derives from it outlives a key.
    /// @param halves Encrypted for `Bindings.worker`.
    function keepSecret(address account, bytes[2] calldata halves) external {
        _own(account);
        eint[2] storage secret = _workerSecrets[account];
        if (secret[0].isInitialized()) return;
        for (uint256 i; i < 2; ++i) {
            eint half = _input(halves[i], SECRET_LIMBS, Bindings.worker(account));
            secret[i] = _keep(half, _readerOf(account));
        }
    }

    /// @notice Whether `recoverTokens` may take from a key. Never from one that is in use again.
    function canRecoverTokens(address account, address former) public view returns (bool) {
        return _isBacked() && _hasAgreed(account, former) && !_isInUseAgain(account, former);
    }

    /// @notice What `keepSecret` has kept. Unset before that.
    function secretOf(address account) external view returns (eint[2] memory) {
        return _workerSecrets[account];
    }

    function doubtOfRecovery(address account) external view returns (Doubt memory doubt) {
        if (_workers[account].recovery == address(0)) return doubt;
        return _doubt(_workerNamings[account], _activityOf(account));
    }

    /// @dev Rises when the owner collects, draws, spends or changes a key, and at each relayed call.
    function _activityOf(address account) private view returns (uint256) {
        address owner = _ownerOf(account);
        return _nonces[owner] + (_isBacked() ? _token.activeAt(owner) : 0);
    }

    /// @dev A key that was meant gets one turn, or it could undo its own recovery after a theft.
    function _wasMeant(address account, address key) private view returns (bool) {
        WorkerRecord storage worker = _workers[account];
        bool isUnclaimed = worker.salaries != 0 && worker.owner == address(0);
        return isUnclaimed && key != account && Typos.means(account, key);
    }

    /// @notice What a key has declared. The one that was hired is the worker's unless it says otherwise.
    function holderOf(address account, address key) public view returns (Holder holder) {
        holder = _holders[account][key];
        // Earlier code wrote that for every wallet, unasked.
        if (holder == Holder.Wallet && !Signatures.hasKey(key)) holder = Holder.Unknown;
        if (holder == Holder.Unknown && key == account) return Holder.Worker;
    }

    /// @notice The address that gets a worker's money, and all but the hired one that have declared anything.
    function keysOf(address account)
        external
        view
        returns (address recipient, address[] memory declared)
    {
        return (_ownerOf(account), _declared[account]);
    }

    /// @dev Whether `key` is a former one, and has agreed that the present owner gets its tokens.
    function _hasAgreed(address account, address key) private view returns (bool) {
        if (key == _ownerOf(account) || key == earlierReaderOf(account)) return false;
        // A wallet that was replaced under earlier code had no tokens of its own to give.
        if (!Signatures.hasKey(key)) return _holders[account][key] == Holder.Worker;
        (Holder holder, address heir) = (holderOf(account, key), _heirs[account][key]);
        if (holder == Holder.Wallet) return true;
        if (_token.dedicatedTo(key) != address(0)) return false;
        return
            holder == Holder.Worker && (heir == address(0) || Typos.means(heir, _ownerOf(account)));
    }

    function _setReader(address account, address reader, bytes calldata consent) private {
        (WorkerRecord storage worker, address owner) = (_workers[account], _sender());
        if (reader != _readerOf(account)) {
            require(reader == owner || _hasConsented(account, reader, consent), InvalidKey(reader));
            require(Signatures.hasKey(reader), InvalidKey(reader));
            worker.reader = reader;
            ++_keyChanges[account];
            // An advance that is on its way was granted to the old reader.
            _voidRequests(worker);
            _showAll(account, reader);
        }
        if (reader != owner) {
            worker.hasNamedReader = true;
            if (Signatures.hasKey(reader)) _nameAtToken(owner, reader);
            // What a key agreed to as the owner does not hold for a wallet that others sign for too.
            if (!Signatures.hasKey(owner) && _heirs[account][reader] == address(0)) {
                _heirs[account][reader] = reader;
            }
        }
        emit KeysChanged(account, owner, reader, worker.recovery);
    }

    function _hasConsented(address account, address reader, bytes calldata consent)
        private
        view
        returns (bool)
    {
        bytes32 digest = Signatures.digest(keccak256(abi.encode(READER_TYPE, account, _sender())));
        return reader != address(0) && Signatures.signer(digest, consent) == reader;
    }

    function _showAll(address account, address reader) private {
        WorkerRecord storage worker = _workers[account];
        eint[5] memory values =
            [_salaryOf(account), worker.limit, worker.headroom, worker.owed, worker.drawnUnder];
        for (uint256 i; i < values.length; ++i) {
            _show(values[i], reader);
        }
        for (uint256 i; i < 2; ++i) {
            _show(_profiles[account].secret[i], reader);
            _show(_workerSecrets[account][i], reader);
        }
    }
}
