// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Program, Term, Veil, eint} from "../Veil.sol";
import {Bindings} from "./Bindings.sol";
import {Posting} from "./Posting.sol";
import {AMOUNTS, AMOUNT_LIMBS, EXTRAS, Entry, Period, Run, SUMS, Year} from "./Types.sol";

/// @title Granting earlier payments to a key that is new
abstract contract Reissues is Posting {
    /// @param lines The six amounts, the bonus and any extras. The worker is granted them as one list.
    event Reissued(address indexed account, uint16 year, uint16 index, eint[] lines);

    /// @notice Grants a worker's present reader the lines of any earlier payment, as best-effort work.
    /// @param payment With the very inputs that were paid, which the ledger's history has.
    function reissue(uint16 year, uint16 index, Payment calldata payment) external {
        _own(payment.account);
        Year storage record = _years[payment.account][year];
        Batch memory batch = _batchOf(record.entries[index].run, false);
        // The firm has no right to the sums of that time any more, and they follow from the lines.
        eint[] memory slip = _repeat(_zero, batch.recipe.sumsBefore.length);
        slip = _compute(batch, payment, _termsOf(payment.account, record, index), slip, false);
        require(_digestOfInputs(batch.recipe) == record.entries[index].inputs, UnknownPayment());

        eint[] memory lines = new eint[](AMOUNTS + 1 + (batch.isItemised ? EXTRAS : 0));
        for (uint256 i; i < lines.length; ++i) {
            lines[i] = slip[i < AMOUNTS ? i : i + SUMS];
        }
        Veil.allowReadForever(lines, _readerOf(payment.account));
        emit Reissued(payment.account, year, index, lines);
    }

    /// @notice Grants a worker's present reader its `sumsOf` a year, and its `extrasOf`, each as one list.
    function reissueYear(address account, uint16 year) external {
        _own(account);
        address reader = _readerOf(account);
        Veil.allowReadForever(_recallSums(account, year, new eint[](0)), reader);
        Veil.allowReadForever(_recallExtras(account, year), reader);
    }

    /// @notice Grants the firm's reader what a register has of each of these payments: its inputs as
    /// one list, and its salary. That is best-effort work.
    /// @param payments With the very inputs that were paid, which the ledger's history has.
    function showPayments(uint16 year, uint16[] calldata indexes, Payment[] calldata payments)
        external
        only(INSIDERS)
    {
        require(indexes.length == payments.length, LengthMismatch());
        for (uint256 i; i < payments.length; ++i) {
            _showPayment(_years[payments[i].account][year].entries[indexes[i]], payments[i]);
        }
    }

    function _showPayment(Entry storage entry, Payment calldata payment) private {
        Program memory p;
        Term[] memory terms = new Term[](payment.inputs.length);
        for (uint256 i; i < terms.length; ++i) {
            terms[i] = p.fromExternal(payment.inputs[i], AMOUNT_LIMBS);
        }
        Run storage run = _runs[entry.run];
        p.bindSenders(Bindings.pay(Period(run.first, run.last, run.offCycle), payment.account));
        p.run(false);
        eint[] memory inputs = p.valuesOf(terms);
        require(_digestOf(inputs) == entry.inputs, UnknownPayment());
        Veil.allowReadForever(inputs, _officers.reader);
        _show(_salaries[payment.account][entry.salary], _officers.reader);
    }
}
