// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {eint} from "../Veil.sol";
import {Signatures} from "../lib/Signatures.sol";
import {Typos} from "../lib/Typos.sol";
import {Credits} from "./Credits.sol";
import {Lineage} from "./Lineage.sol";
import {References} from "./References.sol";

/// @title Who reads for an account, and handing tokens from one address to another without a spend
/// @notice A spend's proof needs the balance, and a contract wallet cannot sign a request to decrypt.
/// So it names a plain key as its reader, and another whenever it likes.
abstract contract Keys is References {
    using Lineage for Lineage.Former[];

    /// @dev Fewer than are applied, since each is stored and granted anew.
    uint256 private constant CREDITS_PER_HANDOVER = 12;

    event ReaderNamed(address indexed account, address reader);

    error InvalidReader(address reader);
    error NotMeant(address typed, address to);
    error NotTheWallet(address key);

    /// @notice Names the caller's reader, or none. It is granted the balance, and all that comes later.
    /// An earlier one keeps what it was granted.
    function setReader(address reader) external {
        // An earlier choice may be held up at a relayer, and must not land after this one.
        if (msg.sender != address(this)) ++_nonces[msg.sender];
        _setReader(_owner(), reader);
    }

    /// @notice The same for a contract wallet that has asked a firm for that.
    function setReaderOf(address wallet, address reader) external onlyFirm {
        if (readerOf[wallet] != reader) _setReader(wallet, reader);
    }

    /// @notice Grants an account's reader up to 32 credits from position `first`. Anyone may.
    function showCredits(address account, uint256 first) external {
        Credits storage pending = _pending[account];
        for (uint256 i = first; i < pending.length && i < first + CREDITS_PER_CALL; ++i) {
            _showReader(pending.get(i), account);
        }
    }

    /// @notice Grants an account and its reader the available balance. Anyone may. After a `collect`
    /// only a table's rule allows that, which nobody can show once the ledger has pruned its logs.
    function showBalance(address account) external {
        eint balance = confidentialBalanceOf[account];
        if (balance.isInitialized()) _showReader(balance.allowReadForever(account), account);
    }

    /// @notice Grants an account's reader the amount of a transfer, which tells a repeat from another.
    function showMovement(address account, bytes32 key) external {
        Movement storage movement = _done[account][key];
        if (movement.kind == Kind.Transfer) _showReader(movement.amount, account);
    }

    /// @notice Says for good that all the caller's tokens are a contract wallet's. It is for a reader
    /// that got that wallet's money under earlier code.
    function dedicate(address wallet) external {
        require(
            readerOf[wallet] != address(0) && !Signatures.hasKey(wallet), InvalidRecipient(wallet)
        );
        require(Signatures.hasKey(_owner()), NotTheWallet(_owner()));
        dedicatedTo[_owner()] = wallet;
    }

    /// @notice Moves such a key's tokens to its wallet, for that wallet or its reader. Nobody else may,
    /// since the key's word does not show that it held no other wallet's.
    /// @param end As for `handOver`.
    function moveToWallet(address key, uint256 end) external {
        (address wallet, address caller) = (dedicatedTo[key], _owner());
        require(caller == wallet || caller == readerOf[wallet], NotTheWallet(key));
        _succeed(key, wallet, end);
    }

    /// @notice Moves the tokens of a former key to the address that it named to take over: the
    /// available balance, all that was wrapped, and 12 credits. The keys that it has used go along.
    /// @param end The credits are those before this position, or the latest if it is past them all.
    /// With zero, only the used keys go.
    /// @return How many are left before that position.
    /// @dev Whoever has a frozen key could have it name any address, at a firm of their own.
    function handOver(address from, address to, uint256 end) external onlyFirm returns (uint256) {
        return dedicatedTo[from] == address(0) ? _succeed(from, to, end) : 0;
    }

    /// @notice The same for a key that may be frozen, on a word that it gave the firm under earlier code.
    function handOverFromReader(address from, address to, uint256 end) external onlyFirm {
        _succeed(from, to, end);
    }

    /// @notice The same for an address that is `to` mistyped. That is the caller, or any firm.
    /// @dev Never from a contract, since whoever picks both addresses needs far fewer tries.
    function claim(address typed, address to, uint256 end) external {
        bool isTypo = typed != to && Typos.means(typed, to) && typed.code.length == 0;
        require(isTypo && (to == _owner() || _isFirm(to)), NotMeant(typed, to));
        _handOver(typed, to, end);
    }

    /// @notice Notes that a key has asked a firm for money.
    function noteActive(address key) external onlyFirm {
        _noteActive(key);
    }

    /// @notice The keys whose used references count for `account`.
    function formersOf(address account) external view returns (Lineage.Former[] memory) {
        return _formers[account].latest();
    }

    /// @notice Who used `key` before its tokens were handed over to `account`, or zero. Such a key is
    /// used up for `account` too.
    function formerUserOf(address account, bytes32 key) public view returns (address) {
        Lineage.Former[] memory formers = _formers[account].latest();
        for (uint256 i; i < formers.length; ++i) {
            address former = formers[i].key;
            if (_done[former][key].kind == Kind.None) continue;
            if (_lateAt[former][key] < formers[i].until) return former;
        }
        return address(0);
    }

    /// @dev The thief of a frozen key must not make it look in use.
    function _noteActive(address key) internal {
        if (dedicatedTo[key] == address(0)) activeAt[key] = block.number;
    }

    function _isKeysCall(bytes4 selector) internal pure returns (bool) {
        return selector == this.claim.selector || selector == this.setReader.selector
            || selector == this.showCredits.selector || selector == this.showMovement.selector
            || selector == this.dedicate.selector || selector == this.moveToWallet.selector
            || selector == this.keepSecret.selector || selector == this.showBalance.selector;
    }

    function _setReader(address account, address reader) private {
        require(dedicatedTo[reader] == address(0), InvalidReader(reader));
        (readerOf[account], activeAt[account]) = (reader, block.number);
        _showReader(confidentialBalanceOf[account], account);
        _showSecrets(account);
        emit ReaderNamed(account, reader);
    }

    function _succeed(address from, address to, uint256 end) private returns (uint256) {
        _formers[to].inherit(from, _formers[from]);
        _wasHandedOver[from] = true;
        _showSecrets(to);
        return end == 0 ? 0 : _handOver(from, to, end);
    }

    function _handOver(address from, address to, uint256 end) private returns (uint256) {
        uint64 deposited = _deposited[from];
        _deposited[from] = 0;
        _deposited[to] += deposited;
        if (end > _pending[from].length) end = _pending[from].length;
        for (uint256 i; i < CREDITS_PER_HANDOVER && end != 0; ++i) {
            _credit(from, to, _remove(from, --end));
        }
        eint balance = confidentialBalanceOf[from];
        confidentialBalanceOf[from] = eint.wrap(0);
        if (balance.isInitialized()) _credit(from, to, balance);
        return end;
    }
}
