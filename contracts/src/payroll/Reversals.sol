// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {eint} from "../Veil.sol";
import {Table} from "../lib/Tables.sol";
import {Bookkeeping} from "./Bookkeeping.sol";
import {Debts} from "./Debts.sol";
import {PaidDays} from "./PaidDays.sol";
import {Layouts} from "./Recipe.sol";
import {Repeats} from "./Repeats.sol";
import {Entry, Payment, RunRecord, WorkerRecord, Year} from "./Types.sol";

/// @title Taking back a payment that is still due
/// @notice One that is funded is never taken back. The employer recovers it with a later itemised
/// payment whose lines are lower, which also puts the year's sums right.
abstract contract Reversals is Bookkeeping, Repeats, Debts {
    error NotDue(uint24 run);
    error AlreadyReversed();

    /// @notice Subtracts a payment from every sum that it was added to, brings back what it repaid,
    /// and lets its period be paid anew.
    /// @dev It changes the terms, so that no other approval of the same file pays the mistake again.
    /// @param payment For a table's, its one input is its `Entry.inputs`. After a reorganization the
    /// index alone could name another payment than the one whose reversal was approved.
    function reverse(uint16 index, Payment calldata payment) external approved {
        address account = payment.account;
        (Entry memory entry, uint32 place) = _paymentAt(account, _year, index);
        require(entry.run > _fundedRuns, NotDue(entry.run));
        Year storage record = _years[account][_year];
        require(!record.isReversed[index], AlreadyReversed());
        record.isReversed[index] = true;
        ++_termsVersion;

        _subtract(index, entry, place, payment);
        WorkerRecord storage worker = _workers[account];
        if (entry.share != 0) {
            _restoreDebt(worker, entry.share);
            // Otherwise a limit that the treasury cannot fund could be neither funded nor changed.
            if (!_hasRepaymentDue(account)) worker.repaidIn = _fundedRuns;
        }
        RunRecord storage run = _runs[entry.run];
        if (run.offCycle != 0) delete _isPaidOffCycle[account][run.offCycle];
        else PaidDays.remove(_unpaidDays[account], run.first, run.last + 1);
        if (run.payments == 0) _holds[entry.run].isStopped = false;
    }

    function _subtract(uint16 index, Entry memory entry, uint32 place, Payment calldata payment)
        private
    {
        eint refused = _zero;
        if (place != 0) {
            bool isNamed = payment.inputs.length == 1 && bytes25(payment.inputs[0]) == entry.inputs;
            require(isNamed, UnknownPayment());
            (eint[] memory kept, bool isItemised) = _keptAt(place);
            refused = kept[Layouts.refused(isItemised)];
        }
        Sheet memory sheet;
        sheet.recipe.reverses = true;
        _openSheet(sheet, entry.run, 1, refused);
        _addRow(sheet, payment.account, sheet.indexes[0] = index);
        eint repayment = _years[payment.account][_year].repayments[index];
        _setTerms(sheet, 0, _salaries[payment.account][entry.salary], repayment);
        eint[] memory inputs = _inputsOf(entry, place, payment);
        _setCells(sheet, 0, sheet.columns - inputs.length, inputs);

        require(payment.note.length <= MAX_NOTE_SIZE, TextTooLong());
        Table memory table = sheet.recipe.draft.table;
        table.notes = new bytes[](1);
        table.notes[0] = payment.note;
        _closeSheet(sheet);
    }

    function _hasRepaymentDue(address account) private view returns (bool) {
        for (uint256 index = _workers[account].entries; index != 0;) {
            (Entry memory entry,) = _entryAt(account, _year, --index);
            if (entry.run <= _fundedRuns) break;
            if (entry.share != 0 && !_years[account][_year].isReversed[index]) return true;
        }
        return false;
    }
}
