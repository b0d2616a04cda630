// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Results, eint} from "../Veil.sol";
import {Restores} from "../lib/Restores.sol";
import {Table} from "../lib/Tables.sol";
import {Bindings} from "./Bindings.sol";
import {Bookkeeping} from "./Bookkeeping.sol";
import {Debts} from "./Debts.sol";
import {IFirstPayroll} from "./Founding.sol";
import {PaidDays} from "./PaidDays.sol";
import {Layouts} from "./Recipe.sol";
import {Requests} from "./Requests.sol";
import {
    AMOUNT_LIMBS,
    PAYEES,
    Period,
    Rates,
    Request,
    RunRecord,
    WHOLE,
    WITHHOLDINGS,
    WorkerRecord,
    Year
} from "./Types.sol";

/// @title Paying workers
/// @notice No sum can outgrow its bound in a firm's life: a payment's net has a bound under 2^20, so a
/// run's totals hold a million workers, and a worker's balance 250,000 payments, or 25,000 with a token.
abstract contract Payments is Bookkeeping, Requests, Debts {
    struct Batch {
        Period period;
        /// @dev It decides the tax year, which must be the firm's present one. Zero leaves it open.
        uint16 payDate;
        uint32 label;
        bool isItemised;
        /// @dev No funding makes its run paid until an officer has released it.
        bool isHeld;
        address[] accounts;
        /// @dev For each worker the bonus, or `Recipes.ITEMISED_INPUTS`, under one proof for
        /// `Bindings.batch`. If that fails they are zeros, and nothing is funded until they are reversed.
        bytes inputs;
        /// @dev Such as the hours and the rate, encrypted under the secret of the worker's profile.
        /// Like the next, none or one for each worker.
        bytes[] notes;
        /// @dev Inputs of their own for `Bindings.pay`, or empty, which add to the itemised nets. Only
        /// these repay a debt, since only their handles are known early enough for `claimCover`.
        bytes[] nets;
    }

    uint256 private constant MAX_DAYS = 366;
    /// @dev A backed firm's funding adds them all up, in one transaction.
    uint256 private constant MAX_DUE_RUNS = 32;

    event Skipped(address indexed account);

    error InvalidPeriod();
    error YearNotStarted(uint16 current);
    error PayDateOutsideYear(uint16 current);
    error PaidByPredecessor(uint16 firstDay);
    error PaidForSomeDays(address account);
    error NoSalaryYet(address account);
    error TooManyRunsDue();

    /// @notice Makes payments for a period. They are due until the firm has funded them.
    /// Whoever is paid for all of the period is skipped, so paying a file again is always safe.
    function pay(Batch calldata batch) external approved {
        (Sheet memory sheet, Streak memory streak) = _fill(batch);
        if (sheet.rows == 0) return;
        _closeSheet(sheet);
        _streak = streak;
    }

    /// @notice The same, and `requestFunding` in the same table. That saves a transaction and its wait.
    /// @dev A witness that met other figures would publish a difference. So the funding is requested
    /// only if the approval's batches, all of them, are all that has changed the treasury.
    function payAndRequestFunding(Batch calldata batch, Request calldata request)
        external
        approved
    {
        (Sheet memory sheet, Streak memory streak) = _fill(batch);
        if (sheet.rows == 0) return;
        Proof memory proof;
        (proof.draft, proof.funding.first) = (sheet.recipe.draft, Layouts.count(sheet.isItemised));
        _takeWitnesses(proof, request.widths);
        bool isAsked = _isSame(streak.basis, request.basis) && streak.payments == request.payments;
        if (isAsked) {
            _findDue(proof, sheet.run, sheet.recipe.books, sheet.recipe.lost);
            isAsked = keccak256(_widthsOf(proof, request.isInParts)) == keccak256(request.widths);
        }
        if (isAsked) _prove(proof, request.isInParts, request.linesApart);
        Results memory results = _closeSheet(sheet);
        if (isAsked) _request(proof, results);
    }

    /// @return sheet It has no rows if everybody was skipped.
    /// @return streak As it will be with this batch.
    function _fill(Batch calldata batch)
        private
        returns (Sheet memory sheet, Streak memory streak)
    {
        (Period memory period, address[] calldata accounts) = (batch.period, batch.accounts);
        _check(batch, period);
        (uint256 skipped, uint32 rows) = (0, 0);
        for (uint256 i; i < accounts.length; ++i) {
            if (_claimPeriod(period, accounts[i])) {
                ++rows;
            } else {
                skipped |= 1 << i;
                emit Skipped(accounts[i]);
            }
        }
        if (rows == 0) return (sheet, streak);

        streak = _extendStreak(rows);
        _openSheet(sheet, _runFor(batch, period), rows, eint.wrap(0));
        Table memory table = sheet.recipe.draft.table;
        (table.inputs, table.skipped) = (batch.inputs, skipped);
        table.sender = Bindings.batch(period, accounts);
        _payAll(sheet, batch, period, skipped);
        if (batch.isHeld) _hold(sheet.run);
        if (_officers.approver != address(0)) _progress[_approval].run = sheet.run;
    }

    function _payAll(
        Sheet memory sheet,
        Batch calldata batch,
        Period memory period,
        uint256 skipped
    ) private {
        (Table memory table, address[] calldata accounts) =
            (sheet.recipe.draft.table, batch.accounts);
        (bool hasNotes, bool hasNets) = (batch.notes.length != 0, batch.nets.length != 0);
        if (hasNotes) table.notes = new bytes[](sheet.accounts.length);
        for (uint256 i; i < accounts.length; ++i) {
            if (skipped >> i & 1 == 1) continue;
            if (hasNotes) {
                require(
                    (table.notes[sheet.rows] = batch.notes[i]).length <= MAX_NOTE_SIZE,
                    TextTooLong()
                );
            }
            eint net;
            if (hasNets && batch.nets[i].length != 0) {
                net = _input(batch.nets[i], AMOUNT_LIMBS, Bindings.pay(period, accounts[i]));
            }
            _pay(sheet, period, accounts[i], net);
        }
    }

    function _check(Batch calldata batch, Period memory period) private view {
        (uint256 size, uint16 payDate) = (batch.accounts.length, batch.payDate);
        (uint256 notes, uint256 nets) = (batch.notes.length, batch.nets.length);
        _checkBatch(size);
        bool fits = (notes == 0 || notes == size) && (nets == 0 || batch.isItemised && nets == size);
        require(fits, LengthMismatch());
        require(!_isMoving, StillMoving());
        require(
            period.first <= period.last && period.last - period.first < MAX_DAYS, InvalidPeriod()
        );
        uint256 nextYear = PaidDays.newYear(uint256(_year) + 1);
        if (payDate == 0) {
            require(period.first < nextYear, YearNotStarted(_year));
        } else {
            bool isInYear = PaidDays.newYear(_year) <= payDate && payDate < nextYear;
            require(isInYear, PayDateOutsideYear(_year));
        }
        require(period.offCycle != 0 || period.first >= _firstDay, PaidByPredecessor(_firstDay));
    }

    /// @dev Marks a worker as paid for a period, and says whether it was not before.
    function _claimPeriod(Period memory period, address account) private returns (bool) {
        if (period.offCycle != 0) {
            if (_isPaidOffCycle[account][period.offCycle]) return false;
            return _isPaidOffCycle[account][period.offCycle] = true;
        }
        (WorkerRecord storage worker, uint16 until) = (_workers[account], period.last + 1);
        if (worker.paidUntil == period.first && period.first != 0) {
            worker.paidUntil = until;
            return true;
        }
        uint256 paid = PaidDays.count(worker, _unpaidDays[account], period.first, until);
        if (paid == until - period.first) return false;
        require(paid == 0, PaidForSomeDays(account));
        PaidDays.add(worker, _unpaidDays[account], period.first, until);
        return true;
    }

    function _extendStreak(uint32 rows) private view returns (Streak memory streak) {
        // forge-lint: disable-next-line(unsafe-typecast)
        (bytes25 approval, bytes23 origin) = (bytes25(_approval), bytes23(eint.unwrap(_treasury)));
        bool goesOn = _streak.approval == approval && _streak.lastBatch == _batchCount
            && _batches[_batchCount].table == origin;
        return goesOn
            ? Streak(_streak.basis, approval, _batchCount + 1, _streak.payments + rows)
            : Streak(_treasury, approval, _batchCount + 1, rows);
    }

    /// @dev A run that is funded takes no more payments, so the period then gets another. So does
    /// another pay date.
    function _runFor(Batch calldata batch, Period memory period) private returns (uint24 number) {
        (bool isItemised, uint16 payDate) = (batch.isItemised, batch.payDate);
        mapping(bool => uint24) storage latest = _latestRunOf[Bindings.key(period)];
        number = latest[isItemised];
        if (number > _fundedRuns && _runs[number].payDate == payDate) return number;

        require(_runCount - _fundedRuns < MAX_DUE_RUNS || !_isBacked(), TooManyRunsDue());
        // A wallet may have been created at a payee's address since it was named.
        if (_isBacked()) _checkPayees(isItemised ? PAYEES : WITHHOLDINGS);
        RunRecord storage run = _runs[number = latest[isItemised] = ++_runCount];
        uint32 label = batch.label;
        if (label == 0 && _move.predecessor != address(0)) {
            // A firm's numbers go on from those that it had before it moved.
            label = uint32(uint256(IFirstPayroll(_move.predecessor).latestRun()) + number);
        }
        Rates memory r = _rates;
        run.rates =
            uint64(r.federal) << 48 | uint64(r.state) << 32 | uint64(r.social) << 16 | r.retirement;
        (run.year, run.isItemised, run.label, run.isFree) = (_year, isItemised, label, true);
        (run.first, run.last, run.payDate) = (period.first, period.last, payDate);
        run.offCycle = period.offCycle;
        uint64 mark = Restores.mark();
        if (mark != 0) _holds[number].mark = mark;
    }

    /// @dev A bonus covers nothing, so regular pay without a salary repays nothing.
    /// @param base An itemised net that stands alone, or unset.
    function _pay(Sheet memory sheet, Period memory period, address account, eint base) private {
        WorkerRecord storage worker = _employed(account);
        (uint16 salary, uint256 row) = (0, sheet.rows);
        if (!sheet.isItemised && period.offCycle == 0) {
            salary = _salaryOn(account, period.first);
            require(salary != 0, NoSalaryYet(account));
            base = _salaries[account][salary];
        }
        uint32 place = _addRow(sheet, account, salary);
        uint16 index = sheet.indexes[row] = worker.entries;
        (worker.entries, worker.sponsoredRequests) = (index + 1, 0);
        _setTerms(
            sheet, row, base, worker.advances == 0 ? eint.wrap(0) : _withhold(sheet, row, base)
        );

        uint256 turn = index + _markOffset(account);
        if (turn % MARK_EVERY == 0) _years[account][_year].marks[turn / MARK_EVERY] = place;
    }

    function _withhold(Sheet memory sheet, uint256 row, eint base) private returns (eint amount) {
        (address account, uint16 share) = (sheet.accounts[row], 0);
        uint16 netRate = sheet.isItemised ? WHOLE : _netRate();
        (share, amount) = _repay(_workers[account], base, netRate, sheet.run);
        if (share == 0) return amount;
        Year storage record = _years[account][_year];
        (record.shares[sheet.indexes[row]], record.repayments[sheet.indexes[row]]) = (share, amount);
    }
}
