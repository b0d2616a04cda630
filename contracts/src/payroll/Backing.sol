// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Veil, eint} from "../Veil.sol";
import {Restores} from "../lib/Restores.sol";
import {Signatures} from "../lib/Signatures.sol";
import {Tables} from "../lib/Tables.sol";
import {State} from "./State.sol";
import {Holding, MICROS_PER_CENT, PAYEES, WorkerRecord} from "./Types.sol";

/// @title The money behind a firm's books
/// @notice All that a firm has taken from its token, less what it has credited, equals its treasury
/// less debts, its uncollected pay, and the withholdings and withdrawal that are due. Nothing that has
/// left the treasury is paid out until a funding has proved that the rest covers the reserves.
///
/// A limit is set aside in full, as a reserve. An advance is paid from that, and a repayment refills
/// it. Were the treasury charged instead, the employer could read each advance from it.
abstract contract Backing is State {
    event PayeesChanged(address[PAYEES] payees);
    event WithdrawalCalledOff(bytes32 idempotencyKey, eint treasury);

    error NoToken();
    error InvalidPayee(address payee);
    error OtherRecipient(address recipient);

    modifier backed() {
        require(_isBacked(), NoToken());
        _;
    }

    function _isBacked() internal view returns (bool) {
        return address(_token) != address(0);
    }

    function _payOut(address to, eint amount) internal {
        _token.credit(to, _lend(amount));
    }

    /// @dev Lets the token use a value: a table's for ever, and any other during this transaction.
    function _lend(eint value) internal returns (eint) {
        if (!Tables.isInTable(eint.unwrap(value))) return value.allowTransient(address(_token));
        if (!_sharesTables) _shareTables();
        return value;
    }

    function _shareTables() internal {
        _sharesTables = true;
        Veil.shareTables(address(_token));
    }

    /// @dev What is set aside of a line for a payee, or unset.
    function _poolOf(address payee, uint256 line) internal view returns (eint sum) {
        if (!_hasNoPools && _pools[payee].opensAt[line] != 0) sum = _pools[payee].lines[line];
    }

    function _plus(eint sum, eint part) internal returns (eint) {
        return sum.isInitialized() ? sum.add(part) : part;
    }

    /// @dev A firm can bring an earlier treasury's handle back, by showing the same input again. Only
    /// between two fundings does that handle stand for all that is due.
    function _idOfFunding(eint[] memory checks, eint basis) internal view returns (bytes32) {
        return keccak256(abi.encode(_fundingCount + Restores.mark(), basis, checks));
    }

    function _setPayees(address[PAYEES] memory next) internal {
        (_payees, _hasNoPools) = (next, false);
        _checkPayees(PAYEES);
        emit PayeesChanged(next);
    }

    function _replacePayee(address old, address next) internal {
        bool hasChanged;
        for (uint256 i; i < PAYEES; ++i) {
            if (_payees[i] == old) (_payees[i], hasChanged) = (next, true);
        }
        if (!hasChanged) return;
        _hasNoPools = false;
        emit PayeesChanged(_payees);
    }

    /// @dev Where an earlier reader is to be paid, that was meant for its wallet.
    function _payEmployerInReadersPlace() internal {
        _replacePayee(_officers.reader, _officers.employer);
        if (_withdrawal.to == _officers.reader) _withdrawal.to = _officers.employer;
    }

    /// @dev So one signature gives a contract wallet its reader in both places.
    function _nameAtToken(address owner, address reader) internal {
        if (_isBacked() && !Signatures.hasKey(owner)) _token.setReaderOf(owner, reader);
    }

    /// @dev Returns the withdrawal that waits to the treasury, if there is one.
    function _callOffWithdrawal() internal {
        if (_withdrawal.to == address(0)) return;
        _setTreasury(_treasury.add(_withdrawal.amount));
        ++_duesVersion;
        emit WithdrawalCalledOff(_withdrawal.idempotencyKey, _treasury);
        delete _withdrawal;
    }

    function _checkPayees(uint256 count) internal view {
        for (uint256 i; i < count; ++i) {
            _checkPayee(_payees[i]);
        }
    }

    /// @dev A contract can spend only if it can call the token, which naming a reader shows.
    function _checkPayee(address payee) internal view {
        bool canSpend = Signatures.hasKey(payee) || payee == _officers.employer
            || _token.readerOf(payee) != address(0);
        require(payee != address(0) && canSpend, InvalidPayee(payee));
    }

    /// @dev A worker's money goes only to the caller, which is its owner.
    function _checkRecipient(address meant) internal view {
        require(_sender() == meant, OtherRecipient(_sender()));
    }

    function _isInUseAgain(address party, address key) internal view returns (bool) {
        return _token.activeAt(key) > _leftAt[party][key];
    }

    /// @dev Whether a worker was ever paid, and has no payment that is due. A funding covers all
    /// runs, so the latest posting tells.
    function _isAllPaid(address account) internal view returns (bool) {
        return _workers[account].year != 0 && _lastRunOf(account) <= _fundedRuns;
    }

    function _lastRunOf(address account) internal view returns (uint24) {
        WorkerRecord storage worker = _workers[account];
        if (worker.place != 0) return _batches[worker.place >> 8].run;
        return _years[account][worker.year].entries[worker.entries - 1].run;
    }

    /// @dev Keeps the right to a balance that is all paid. Otherwise a payment that is never funded
    /// would lock away every earlier one. One from before the token counts as collected.
    function _keepFunded(address account, eint balance) internal {
        Holding storage holding = _holdings[account];
        if (_isSame(holding.funded, balance)) return;
        holding.funded = balance.allowThis();
        if (_lastRunOf(account) <= _unbackedRuns) holding.collected = balance;
    }

    /// @dev Sets a worker's new limit aside in place of the old. Under a debt, the limit that it was
    /// drawn under stays too, since the new one may be below what was drawn. See `Reserves`.
    /// @param cents What the batch sets aside so far, for `_chargeReserves`.
    function _reserve(address account, eint cents) internal returns (eint) {
        if (!_isBacked()) return cents;
        (Holding storage holding, WorkerRecord storage worker) =
            (_holdings[account], _workers[account]);
        cents = _release(account, cents);
        holding.reserve =
            worker.advances == 0 ? worker.limit : worker.limit.add(worker.drawnUnder).allowThis();
        (holding.reservedBy, _awaitsFunding) = (_fundingCount + 1, true);
        return _plus(cents, holding.reserve);
    }

    /// @dev The opposite, for all of a worker's reserve. Any debt must be charged to the treasury.
    function _release(address account, eint cents) internal returns (eint) {
        eint reserve = _holdings[account].reserve;
        if (!reserve.isInitialized()) return cents;
        _holdings[account].reserve = eint.wrap(0);
        return cents.sub(reserve);
    }

    function _chargeReserves(eint cents) internal {
        if (!cents.isInitialized()) return;
        _reserved = _keep(_reserved.add(cents.mul(MICROS_PER_CENT)), _officers.reader);
        // A funding names only the treasury, so a new handle voids any that is on its way.
        _setTreasury(_treasury.add(_zero));
    }
}
