// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {eint} from "../Veil.sol";
import {Debts} from "./Debts.sol";
import {PaidDays} from "./PaidDays.sol";
import {Posting} from "./Posting.sol";
import {Period, TREASURY, Worker, Year} from "./Types.sol";

/// @title Taking back a payment that is still due
/// @notice One that is funded is never taken back. The employer recovers it with a later itemised
/// payment whose lines are lower, which also puts the year's sums right.
abstract contract Reversals is Posting, Debts {
    /// @param payslip The payment's own amounts, and the worker's sums without them.
    event Reversed(
        uint24 indexed run,
        address indexed account,
        uint16 index,
        uint40 previousPaidAt,
        eint[] payslip,
        bytes note
    );

    error NotDue(uint24 run);
    error AlreadyReversed();

    /// @notice Subtracts a payment from every sum that it was added to, brings back what it repaid,
    /// and lets its period be paid anew.
    /// @dev It changes the terms, so that no other approval of the same file pays the mistake again.
    /// @param index As its `Paid` gave it.
    /// @param payment With the very inputs that were paid. Its note may say why it is reversed.
    function reverse(uint16 index, Payment calldata payment) external approved {
        Year storage record = _years[payment.account][_year];
        Batch memory batch = _batchOf(record.entries[index].run, true);
        require(batch.run > _fundedRuns, NotDue(batch.run));
        require(!record.isReversed[index], AlreadyReversed());
        record.isReversed[index] = true;
        ++_termsVersion;

        batch.books = _recallBooks(batch.run);
        batch.books[TREASURY] = _treasury;
        eint[] memory slip = _recallSums(payment.account, _year, payment.sums);
        slip = _post(batch, payment, _termsOf(payment.account, record, index), slip, true);
        require(_digestOfInputs(batch.recipe) == record.entries[index].inputs, UnknownPayment());

        Worker storage worker = _workers[payment.account];
        if (record.entries[index].share != 0) {
            _restoreDebt(worker, record.entries[index].share);
            // Otherwise a limit that the treasury cannot fund could be neither funded nor changed.
            if (!_hasRepaymentDue(record, worker.entries)) worker.repaidIn = _fundedRuns;
        }
        _releasePeriod(batch.period, payment.account);
        emit Reversed(batch.run, payment.account, index, worker.paidAt, slip, payment.note);
        worker.paidAt = uint40(block.number);
        _closeBatch(batch, _runs[batch.run].payments - 1);
        if (_runs[batch.run].payments == 0) _holds[batch.run].isStopped = false;
    }

    function _hasRepaymentDue(Year storage record, uint256 entries) private view returns (bool) {
        while (entries != 0 && record.entries[--entries].run > _fundedRuns) {
            if (record.entries[entries].share != 0 && !record.isReversed[entries]) return true;
        }
        return false;
    }

    function _releasePeriod(Period memory period, address account) private {
        if (period.offCycle != 0) delete _isPaidOffCycle[account][period.offCycle];
        else PaidDays.remove(_unpaidDays[account], period.first, period.last + 1);
    }
}
