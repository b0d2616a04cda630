// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {eint} from "../Veil.sol";
import {Bindings} from "./Bindings.sol";
import {PaidDays} from "./PaidDays.sol";
import {Layouts} from "./Recipe.sol";
import {Sums} from "./Sums.sol";
import {BatchRecord, Entry, Period, Posting, Run, RunRecord, Year} from "./Types.sol";

/// @title What anyone can read of a firm's runs and payments
abstract contract Records is Sums {
    /// @notice What a worker has had for one period.
    struct Standing {
        /// @dev Under any period. For off-cycle pay, all of its days or none.
        uint16 daysPaid;
        /// @dev The payment for this very period. Its run is 0 if there is none.
        Entry entry;
        uint16 index;
        /// @dev These are as in a `Posting`. A payment from before tables has only the first.
        /// For an ordinary period that is unpaid, it is the salary that regular pay would have.
        eint salary;
        eint[] inputs;
        eint refused;
    }

    function runOf(uint24 number) public view returns (Run memory run) {
        RunRecord storage it = _runs[number];
        (run.rates, run.year, run.first, run.last) = (_ratesOf(number), it.year, it.first, it.last);
        (run.isItemised, run.label, run.payments) = (it.isItemised, it.label, it.payments);
        (run.bookedAt, run.offCycle, run.payDate) = (it.bookedAt, it.offCycle, it.payDate);
        eint[] memory books = _booksOfRun(number);
        for (uint256 i; i < books.length; ++i) {
            run.books[i] = books[i];
        }
    }

    /// @notice How many due payments have inputs of zero, because the proof of their batch failed. No
    /// funding succeeds until they are reversed. It is unset if there can be none.
    function lostPayments() external view returns (eint) {
        return _lost();
    }

    /// @notice A worker's latest postings of a year, oldest first, and the run of each.
    /// @param owner The worker, or an address that has recovered it.
    /// @param year Zero for the latest in which it was paid.
    /// @param until Only those before the payment with this index, if there is one.
    /// @param most So many payments, with the reversals that follow each.
    /// @return account The worker.
    /// @return postings Those that are rows of tables.
    /// @return runs One for each.
    /// @return earlier So many of the year's first payments are from before tables, and only in the logs.
    function postingsOf(address owner, uint16 year, uint256 until, uint256 most)
        external
        view
        returns (address account, Posting[] memory postings, Run[] memory runs, uint16 earlier)
    {
        account = _accountOf(owner);
        if (year == 0) year = _workers[account].year;
        (Cursor memory cursor, uint256 count) = (_cursorBefore(account, year, until), 0);
        for (Cursor memory it = Cursor(cursor.place, cursor.count); _isIn(it, year); _back(it)) {
            if (cursor.count - it.count == most) break;
            ++count;
        }
        (postings, runs) = (new Posting[](count), new Run[](count));
        for (; count != 0; _back(cursor)) {
            _describe(account, cursor, postings[--count]);
            runs[count] = runOf(postings[count].run);
        }
        earlier = _countEarlier(account, year, type(uint24).max);
    }

    /// @notice A worker's payments in a year, in the order that they were made.
    function entriesOf(address account, uint16 year)
        external
        view
        returns (Entry[] memory entries, bool[] memory areReversed)
    {
        (Year storage record, Cursor memory cursor) = (_years[account][year], _endOf(account, year));
        if (cursor.place == 0) cursor.count = _countEarlier(account, year, type(uint24).max);
        (entries, areReversed) = (new Entry[](cursor.count), new bool[](cursor.count));
        for (; _isIn(cursor, year); _back(cursor)) {
            if (_batchAt(cursor.place).isReversal) continue;
            entries[cursor.count - 1] = _entryOf(account, year, cursor);
        }
        for (uint256 i; i < entries.length; ++i) {
            if (i < cursor.count) entries[i] = record.entries[i];
            areReversed[i] = record.isReversed[i];
        }
    }

    /// @notice A worker's balance, and its six amounts and bonuses, after its last payment of a year.
    /// Empty if there was none. Year 0 is the latest in which it was paid.
    function sumsOf(address account, uint16 year) public view returns (eint[] memory sums) {
        if (year == 0) year = _workers[account].year;
        if (_wasPaidIn(account, year)) return _sumsOf(account, year);
    }

    /// @notice A worker's garnishments, other deductions and reimbursements in a year.
    function extrasOf(address account, uint16 year) external view returns (eint[] memory) {
        return _extrasOf(account, year);
    }

    /// @notice Both of those for each of these workers.
    function yearsOf(uint16 year, address[] calldata accounts)
        external
        view
        returns (eint[][] memory sums, eint[][] memory extras)
    {
        (sums, extras) = (new eint[][](accounts.length), new eint[][](accounts.length));
        for (uint256 i; i < accounts.length; ++i) {
            (sums[i], extras[i]) = (sumsOf(accounts[i], year), _extrasOf(accounts[i], year));
        }
    }

    function standingsFor(Period calldata period, address[] calldata accounts)
        external
        view
        returns (Standing[] memory page)
    {
        page = new Standing[](accounts.length);
        uint256 until = uint256(period.last) + 1;
        for (uint256 i; i < accounts.length; ++i) {
            address account = accounts[i];
            if (period.offCycle == 0) {
                page[i].daysPaid = uint16(
                    PaidDays.count(_workers[account], _unpaidDays[account], period.first, until)
                );
            } else if (_isPaidOffCycle[account][period.offCycle]) {
                // forge-lint: disable-next-line(unsafe-typecast)
                page[i].daysPaid = uint16(until - period.first);
            }
            if (page[i].daysPaid != 0) _findEntry(period, account, page[i]);
            bool isOwed = page[i].daysPaid == 0 && period.offCycle == 0;
            uint16 number = isOwed ? _salaryOn(account, period.first) : page[i].entry.salary;
            page[i].salary = _salaries[account][number];
        }
    }

    function _cursorBefore(address account, uint16 year, uint256 index)
        private
        view
        returns (Cursor memory cursor)
    {
        cursor = _endOf(account, year);
        if (index >= cursor.count) return cursor;
        (, uint32 place) = _entryAt(account, year, index);
        // forge-lint: disable-next-line(unsafe-typecast)
        return Cursor(place == 0 ? 0 : _placeBefore(place), uint16(index));
    }

    function _describe(address account, Cursor memory cursor, Posting memory it) private view {
        (BatchRecord storage batch, uint16 detail) =
            (_batchAt(cursor.place), _detailOf(cursor.place));
        (it.run, it.isReversal, it.blockNumber) = (batch.run, batch.isReversal, batch.blockNumber);
        if (it.isReversal) it.index = detail;
        else (it.index, it.salary) = (cursor.count - 1, _salaries[account][detail]);
        (eint[] memory kept, bool isItemised) = _keptAt(cursor.place);
        (it.payslip, it.inputs) =
        (Layouts.payslip(kept, isItemised), Layouts.inputs(kept, isItemised));
        it.refused = kept[Layouts.refused(isItemised)];
    }

    /// @dev Payments are in the order of their runs, but for runs that were due together. So the search
    /// begins near the period's last run, and an old period costs little more than the latest.
    function _findEntry(Period calldata period, address account, Standing memory found)
        private
        view
    {
        mapping(bool => uint24) storage latest = _latestRunOf[Bindings.key(period)];
        uint24 run = latest[true] > latest[false] ? latest[true] : latest[false];
        if (run == 0) return;
        uint16 year = _runs[run].year;
        if (_searchYear(period, account, year, run, found)) return;
        for (; year >= _runs[1].year; --year) {
            if (_searchYear(period, account, year, type(uint24).max, found)) return;
        }
    }

    /// @dev Backwards, from where the payments of runs after `run` begin.
    function _searchYear(
        Period calldata period,
        address account,
        uint16 year,
        uint24 run,
        Standing memory found
    ) private view returns (bool) {
        Year storage record = _years[account][year];
        for (Cursor memory it = _cursorAfter(account, year, run); _isIn(it, year); _back(it)) {
            BatchRecord storage batch = _batchAt(it.place);
            if (batch.isReversal || !_isFor(period, batch.run)) continue;
            if (record.isReversed[it.count - 1]) continue;
            (found.entry, found.index) = (_entryOf(account, year, it), it.count - 1);
            (eint[] memory kept, bool isItemised) = _keptAt(it.place);
            found.inputs = Layouts.inputs(kept, isItemised);
            found.refused = kept[Layouts.refused(isItemised)];
            return true;
        }
        for (uint16 index = _countEarlier(account, year, run); index != 0;) {
            if (_isFor(period, record.entries[--index].run) && !record.isReversed[index]) {
                (found.entry, found.index) = (record.entries[index], index);
                return true;
            }
        }
        return false;
    }

    /// @dev The year's end, or its earliest mark from which on all are of runs after this one.
    function _cursorAfter(address account, uint16 year, uint24 run)
        private
        view
        returns (Cursor memory cursor)
    {
        cursor = _endOf(account, year);
        if (_batchAt(cursor.place).run <= run) return cursor;
        uint256 mark = (cursor.count - 1 + _markOffset(account)) / MARK_EVERY + 1;
        while (mark != 0 && _batchAt(_years[account][year].marks[mark - 1]).run > run) --mark;
        return _markOf(account, year, mark);
    }

    function _isFor(Period calldata period, uint24 number) private view returns (bool) {
        RunRecord storage run = _runs[number];
        if (period.offCycle != 0) return run.offCycle == period.offCycle;
        return run.first == period.first && run.last == period.last && run.offCycle == 0;
    }

    /// @dev By bisection, how many of a year's entries from before tables come before those of runs
    /// after this one.
    function _countEarlier(address account, uint16 year, uint24 run) private view returns (uint16) {
        Year storage record = _years[account][year];
        if (record.entries[0].run == 0) return 0;
        (uint256 count, uint256 step) = (0, 32);
        while (_isUpTo(record, count + step, run)) count += step;
        while ((step /= 2) != 0) if (_isUpTo(record, count + step, run)) count += step;
        // forge-lint: disable-next-line(unsafe-typecast)
        return uint16(count);
    }

    function _isUpTo(Year storage record, uint256 count, uint24 run) private view returns (bool) {
        uint24 last = record.entries[count - 1].run;
        return last != 0 && last <= run;
    }
}
