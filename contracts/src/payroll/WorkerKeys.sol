// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {eint} from "../Veil.sol";
import {Signatures} from "../lib/Signatures.sol";
import {Typos} from "../lib/Typos.sol";
import {Token} from "../token/Token.sol";
import {Backing} from "./Backing.sol";
import {Bindings} from "./Bindings.sol";
import {Holder, SECRET_LIMBS, Worker} from "./Types.sol";

/// @title A worker's keys, and moving to another after losing one
/// @notice History, debts and tokens move only to an address that the worker named beforehand, or that
/// was meant where one was mistyped. The employer has no part in it, or it could name itself. It can
/// only dismiss, and hire a new address.
abstract contract WorkerKeys is Backing {
    bytes32 private constant READER_TYPE =
        keccak256("PayrollReader(address account,address owner)");

    event KeysChanged(address indexed account, address owner, address reader, address recovery);

    error InvalidKey(address key);

    /// @notice Names the key that reads for a worker, which a contract wallet needs, and the address
    /// that may recover it, or zero. That address can then take all the tokens of the worker's own keys.
    /// @param consent A new reader's signature, unless it is the caller. A wallet's money goes to its
    /// reader, so a stranger could otherwise aim credits at anyone.
    function setKeys(address account, address reader, address recovery, bytes calldata consent)
        external
    {
        bool isUseless = recovery == address(this) || recovery == _sender() || _isBacked()
            && recovery == address(_token);
        if (recovery != _own(account).recovery) _voidHeir(account, _readerOf(account));
        _workers[account].recovery = recovery;
        require(!isUseless, InvalidKey(recovery));
        // An earlier choice may be held up at a relayer, and must not land after this one.
        if (msg.sender != address(this)) ++_nonces[msg.sender];
        // A wallet that had no reader could not spend what it was credited meanwhile.
        if (!_hasKey(_sender()) && holderOf(account, _sender()) != Holder.Helper) {
            _declare(account, Holder.Wallet);
        }
        if (reader != _readerOf(account)) _leftAt[account][_recipientOf(account)] = block.number;
        _setReader(account, reader, consent);
    }

    /// @notice Says whether all that the caller holds is the worker's, and so follows it to its next key.
    /// Nothing else can tell a worker's spare from a helper who stands in, and has tokens of its own.
    function declareKey(address account, Holder holder) external {
        (address key, address owner) = (_sender(), _ownerOf(account));
        bool retracts = holder == Holder.Helper && holderOf(account, key) != Holder.Unknown;
        require(retracts || key == _recipientOf(account), NotTheWorker(key));
        require(
            holder != Holder.Unknown && (holder != Holder.Wallet || key != owner), InvalidKey(key)
        );
        _declare(account, holder);
        if (holder == Holder.Worker && key != owner) {
            address named = _workers[account].recovery;
            _heirs[account][key] = named == address(0) ? key : named;
        }
        if (holder == Holder.Wallet && _isBacked()) _token.dedicate(key, owner);
        if (msg.sender != address(this)) ++_nonces[msg.sender];
    }

    /// @notice Makes the caller, whom the worker named for that, its owner, and hands it the worker's
    /// tokens. The old key can do nothing more here.
    function recover(address account, address reader, bytes calldata consent) external {
        (Worker storage worker, address sender) = (_workers[account], _sender());
        require(_mayTakeOver(account, sender), NotTheWorker(sender));
        address former = _recipientOf(account);
        _leftAt[account][former] = block.number;
        // In a pay file an address stands for one worker. One that was hired meanwhile keeps its meaning.
        if (_accountOf(sender) == address(0)) _recovered[sender] = account;
        (worker.owner, worker.recovery) = (sender, address(0));
        delete _heirs[account][sender];
        _voidRequests(worker);
        _setReader(account, reader, consent);
        address heir = _recipientOf(account);
        if (!_isBacked() || !_hasKey(heir)) return;
        if (_hasAgreed(account, former)) _token.handOver(former, heir, type(uint256).max);
        else if (canRecoverTokens(account, account)) _token.handOver(account, heir, 0);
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
        _token.handOver(former, _checkRecipient(account, to), end);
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

    /// @dev A key that was meant gets one turn, or it could undo its own recovery after a theft.
    function _mayTakeOver(address account, address key) private view returns (bool) {
        Worker storage worker = _workers[account];
        if (Typos.means(worker.recovery, key)) return true;
        bool isUnclaimed = worker.salaries != 0 && worker.owner == address(0);
        return isUnclaimed && key != account && Typos.means(account, key);
    }

    /// @notice What a key has declared. The one that was hired is the worker's unless it says otherwise.
    function holderOf(address account, address key) public view returns (Holder holder) {
        holder = _holders[account][key];
        if (holder == Holder.Unknown && key == account) return Holder.Worker;
    }

    /// @notice The key that gets a worker's money, and all but the hired one that have declared anything.
    function keysOf(address account)
        external
        view
        returns (address recipient, address[] memory declared)
    {
        return (_recipientOf(account), _declared[account]);
    }

    function _declare(address account, Holder holder) private {
        if (holderOf(account, _sender()) == Holder.Unknown) _declared[account].push(_sender());
        _holders[account][_sender()] = holder;
        delete _heirs[account][_sender()];
    }

    /// @dev A wallet's signer that is its own heir has none.
    function _voidHeir(address account, address signer) private {
        if (!_hasKey(_ownerOf(account))) _heirs[account][signer] = signer;
    }

    /// @dev Whether `key` is a former one, and has agreed that the present owner gets its tokens.
    function _hasAgreed(address account, address key) private view returns (bool) {
        (Holder holder, address heir) = (holderOf(account, key), _heirs[account][key]);
        if (key == _recipientOf(account)) return false;
        if (holder == Holder.Wallet) return true;
        return
            holder == Holder.Worker && (heir == address(0) || Typos.means(heir, _ownerOf(account)));
    }

    function _setReader(address account, address reader, bytes calldata consent) private {
        Worker storage worker = _workers[account];
        if (reader != _readerOf(account)) {
            require(
                reader == _sender() || _hasConsented(account, reader, consent), InvalidKey(reader)
            );
            require(_hasKey(reader), InvalidKey(reader));
            worker.reader = reader;
            ++_keyChanges[account];
            // An advance that is on its way was asked for with the old reader as its recipient.
            _voidRequests(worker);
            _showAll(account, reader);
        }
        // What it agreed to as the owner does not hold for a wallet that others sign for too.
        if (_heirs[account][reader] == address(0)) _voidHeir(account, reader);
        emit KeysChanged(account, _ownerOf(account), reader, worker.recovery);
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
        Worker storage worker = _workers[account];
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
