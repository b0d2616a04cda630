// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Veil, eint} from "../Veil.sol";
import {Reads} from "../lib/Reads.sol";
import {Restores} from "../lib/Restores.sol";
import {Bindings} from "./Bindings.sol";
import {Debts} from "./Debts.sol";
import {IFirstPayroll} from "./Founding.sol";
import {PaidDays} from "./PaidDays.sol";
import {Posting} from "./Posting.sol";
import {Recipes} from "./Recipe.sol";
import {Replay} from "./Replay.sol";
import {
    AMOUNT_LIMBS,
    BALANCE,
    Entry,
    Period,
    Run,
    SUMS,
    TREASURY,
    WHOLE,
    Worker,
    Year
} from "./Types.sol";

/// @title Paying workers
/// @notice No sum can outgrow its bound in a firm's life: a payment's net has a bound under 2^20, so a
/// run's totals hold a million workers, and a worker's balance a million payments, or 32,768 with a token.
abstract contract Payments is Posting, Debts {
    uint256 private constant MAX_DAYS = 366;
    /// @dev A backed firm's funding adds them all up, in one transaction.
    uint256 private constant MAX_DUE_RUNS = 32;

    /// @param index Among the worker's entries of the run's year.
    /// @param previousPaidAt The block of the worker's `Paid` or `Reversed` before this one, or 0.
    /// A client follows these back, and never has to search the ledger.
    event Paid(
        uint24 indexed run,
        address indexed account,
        uint16 index,
        uint40 previousPaidAt,
        eint[] payslip,
        bytes note
    );
    event Skipped(address indexed account);

    error InvalidPeriod();
    error YearNotStarted(uint16 current);
    error PaidByPredecessor(uint16 firstDay);
    error PaidForSomeDays(address account);
    error TooManyRunsDue();

    /// @notice Makes payments for a period. They are due until the firm has funded them.
    /// Whoever is paid for all of the period is skipped, so paying a file again is always safe.
    /// @dev The firm's reader is granted the inputs, for the register, in lists that each hold as many
    /// whole payments as fit.
    function pay(Period calldata period, bool isItemised, uint32 label, Payment[] calldata payments)
        external
        approved
    {
        _payAll(period, isItemised, label, payments);
    }

    /// @notice The same, and no funding makes these payments paid until an officer has released them.
    function payHeld(
        Period calldata period,
        bool isItemised,
        uint32 label,
        Payment[] calldata payments
    ) external approved {
        uint24 run = _payAll(period, isItemised, label, payments);
        if (run != 0) _holds[run].isFree = false;
    }

    /// @dev Gives the run, or 0 if everybody was skipped.
    function _payAll(
        Period calldata period,
        bool isItemised,
        uint32 label,
        Payment[] calldata payments
    ) private returns (uint24) {
        _checkBatch(payments.length);
        _checkPeriod(period);
        Batch memory batch;
        (batch.period, batch.isItemised) = (period, isItemised);
        eint[] memory inputs;
        uint32 paid;
        for (uint256 i; i < payments.length; ++i) {
            if (!_claimPeriod(batch.period, payments[i].account)) {
                emit Skipped(payments[i].account);
                continue;
            }
            if (paid == 0) {
                _openBatch(batch, label);
                inputs = new eint[](payments.length * batch.recipe.inputs.length);
            }
            _payInPlace(batch, payments[i], inputs, paid++);
        }
        if (paid == 0) return 0;
        _showInputs(inputs, paid, batch.recipe.inputs.length);
        _closeBatch(batch, _runs[batch.run].payments + paid);
        if (_officers.approver != address(0)) _progress[_approval].run = batch.run;
        return batch.run;
    }

    function _checkPeriod(Period calldata period) private view {
        require(!_isMoving, StillMoving());
        require(
            period.first <= period.last && period.last - period.first < MAX_DAYS, InvalidPeriod()
        );
        require(period.first < PaidDays.newYear(uint256(_year) + 1), YearNotStarted(_year));
        require(period.offCycle != 0 || period.first >= _firstDay, PaidByPredecessor(_firstDay));
    }

    /// @dev Marks a worker as paid for a period, and says whether it was not before.
    function _claimPeriod(Period memory period, address account) private returns (bool) {
        if (period.offCycle != 0) {
            if (_isPaidOffCycle[account][period.offCycle]) return false;
            return _isPaidOffCycle[account][period.offCycle] = true;
        }
        (Worker storage worker, uint16 until) = (_workers[account], period.last + 1);
        uint256 paid = PaidDays.count(worker, _unpaidDays[account], period.first, until);
        if (paid == until - period.first) return false;
        require(paid == 0, PaidForSomeDays(account));
        PaidDays.add(worker, _unpaidDays[account], period.first, until);
        return true;
    }

    /// @dev A run that is funded takes no more payments, so the period then gets another.
    function _openBatch(Batch memory batch, uint32 label) private {
        batch.recipe = batch.isItemised ? Recipes.itemised(false) : Recipes.regular(_rates, false);
        Period memory period = batch.period;
        mapping(bool => uint24) storage latest = _latestRunOf[Bindings.key(period)];
        if ((batch.run = latest[batch.isItemised]) > _fundedRuns) {
            batch.books = _recallBooks(batch.run);
        } else {
            require(_runCount - _fundedRuns < MAX_DUE_RUNS || !_isBacked(), TooManyRunsDue());
            // A wallet may have been created at a payee's address since it was named.
            if (_isBacked()) _checkPayees();
            Run storage run = _runs[batch.run = latest[batch.isItemised] = ++_runCount];
            run.rates = _rates;
            _holds[batch.run] = Hold(true, Restores.mark(), false);
            if (label == 0 && _move.predecessor != address(0)) {
                // A firm's numbers go on from those that it had before it moved.
                label = uint32(uint256(IFirstPayroll(_move.predecessor).latestRun()) + batch.run);
            }
            (run.year, run.isItemised, run.label) = (_year, batch.isItemised, label);
            (run.first, run.last, run.offCycle) = (period.first, period.last, period.offCycle);
            batch.books = _repeat(_runZero, batch.recipe.books.length);
        }
        batch.books[TREASURY] = _treasury;
    }

    /// @dev Memory costs its square, so each payment takes the place of the one before. The recipe is
    /// left with inputs and results that are gone, and the next payment replaces both before any use.
    function _payInPlace(
        Batch memory batch,
        Payment calldata payment,
        eint[] memory inputs,
        uint256 position
    ) private {
        uint256 free;
        assembly ("memory-safe") {
            free := mload(0x40)
        }
        _pay(batch, payment);
        uint256 count = batch.recipe.inputs.length;
        for (uint256 i; i < count; ++i) {
            inputs[position * count + i] = batch.recipe.program.valueOf(batch.recipe.inputs[i]);
        }
        assembly ("memory-safe") {
            mstore(0x40, free)
        }
    }

    function _pay(Batch memory batch, Payment calldata payment) private {
        Worker storage worker = _employed(payment.account);
        eint[] memory sums = _takeSums(worker, payment);
        (Year storage record, uint16 index) = (_years[payment.account][_year], worker.entries++);
        Entry storage entry = record.entries[index];
        entry.run = batch.run;
        if (!batch.isItemised && batch.period.offCycle == 0) entry.salary = worker.salaries;
        if (worker.advances != 0) {
            (entry.share, record.repayments[index]) = _withhold(batch, payment);
        }

        bool storesSums =
            batch.isItemised || index - record.summed >= _mostUnsummed(payment.account);
        sums = _post(batch, payment, _termsOf(payment.account, record, index), sums, storesSums);
        entry.inputs = _digestOfInputs(batch.recipe);
        emit Paid(batch.run, payment.account, index, worker.paidAt, sums, payment.note);
        (worker.paidAt, worker.sponsoredRequests) = (uint40(block.number), 0);
    }

    /// @dev A bonus covers nothing, so regular pay without a salary repays nothing.
    function _withhold(Batch memory batch, Payment calldata payment)
        private
        returns (uint16 share, eint amount)
    {
        Worker storage worker = _workers[payment.account];
        if (batch.isItemised) {
            address sender = Bindings.pay(batch.period, payment.account);
            eint net = Replay.input(payment.inputs[0], AMOUNT_LIMBS, sender);
            return _repay(worker, net, WHOLE, batch.run);
        }
        if (batch.period.offCycle == 0) {
            return _repay(worker, _salaryOf(payment.account), _netRate(), batch.run);
        }
    }

    /// @dev What a payment adds to. It moves the worker into the present year.
    function _takeSums(Worker storage worker, Payment calldata payment)
        private
        returns (eint[] memory sums)
    {
        eint balance = _zero;
        if (worker.year != 0) {
            sums = _recallSums(payment.account, worker.year, payment.sums);
            if (_isBacked() && _isAllPaid(payment.account)) {
                _keepFunded(payment.account, sums[BALANCE]);
            }
            if (worker.year == _year) return sums;
            _years[payment.account][_year].sums[BALANCE] = balance = sums[BALANCE];
        }
        sums = _repeat(_yearZero, SUMS);
        sums[BALANCE] = balance;
        (worker.year, worker.entries) = (_year, 0);
    }

    function _showInputs(eint[] memory inputs, uint256 payments, uint256 each) private {
        (uint256 end, uint256 most) = (payments * each, Reads.MAX_HANDLES / each * each);
        for (uint256 start; start < end; start += most) {
            uint256 count = end - start < most ? end - start : most;
            Veil.allowReadForever(_slice(inputs, start, count), _officers.reader);
        }
    }
}
