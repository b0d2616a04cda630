// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Program, Term, Veil, eint} from "../Veil.sol";
import {ReadAccess} from "../executor/ReadAccess.sol";
import {Bindings} from "./Bindings.sol";
import {Posting} from "./Posting.sol";
import {AMOUNTS, AMOUNT_LIMBS, EXTRAS, Entry, Period, Run, SUMS, Year} from "./Types.sol";

/// @title Granting stored figures to a key that lacks them: a new reader, or the second approver
/// @notice The approver opens what a proposal rests on, and so need not take the employer's word for
/// a sum. When the employer or the reader shares a figure, the approver and the reader are granted it.
/// When the approver does, `key` is, which reads for a contract wallet. An approver can pass on only
/// what it was granted, so it never reads more than the employer has put before it.
abstract contract Reissues is Posting {
    /// @param lines The six amounts, the bonus and any extras. The worker is granted them as one list.
    event Reissued(address indexed account, uint16 year, uint16 index, eint[] lines);

    error NotShared();

    /// @notice Grants a worker's present reader the lines of any earlier payment, as best-effort work.
    /// @param payment With the very inputs that were paid, which the ledger's history has.
    function reissue(uint16 year, uint16 index, Payment calldata payment) external {
        _readFor(payment.account);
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
        _readFor(account);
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
            Entry storage entry = _years[payments[i].account][year].entries[indexes[i]];
            Veil.allowReadForever(_replayInputs(entry, payments[i]), _officers.reader);
            _show(_salaries[payments[i].account][entry.salary], _officers.reader);
        }
    }

    /// @notice Shares these workers' present salaries, and their limits if asked.
    function shareTerms(address[] calldata accounts, bool hasLimits, address key)
        external
        only(INSIDERS)
    {
        for (uint256 i; i < accounts.length; ++i) {
            _share(_salaryOf(accounts[i]), key);
            if (hasLimits) _share(_workers[accounts[i]].limit, key);
        }
    }

    /// @notice Shares what a register has of one payment of this year: its inputs as one list, and
    /// its salary. Neither shows an advance.
    /// @param payment With the very inputs that were paid, which the ledger's history has.
    function sharePayment(uint16 index, Payment calldata payment, address key)
        external
        only(INSIDERS)
    {
        Entry storage entry = _years[payment.account][_year].entries[index];
        _shareList(_replayInputs(entry, payment), key);
        _share(_salaries[payment.account][entry.salary], key);
    }

    /// @dev The firm keeps no right to a payment's inputs. This gives it one for the transaction.
    function _replayInputs(Entry storage entry, Payment calldata payment)
        private
        returns (eint[] memory inputs)
    {
        Program memory p;
        Term[] memory terms = new Term[](payment.inputs.length);
        for (uint256 i; i < terms.length; ++i) {
            terms[i] = p.fromExternal(payment.inputs[i], AMOUNT_LIMBS);
        }
        Run storage run = _runs[entry.run];
        p.bindSenders(Bindings.pay(Period(run.first, run.last, run.offCycle), payment.account));
        p.run(false);
        inputs = p.valuesOf(terms);
        require(_digestOf(inputs) == entry.inputs, UnknownPayment());
    }

    function _share(eint value, address key) private {
        if (value.isInitialized()) _shareList(_repeat(value, 1), key);
    }

    function _shareList(eint[] memory list, address key) private {
        address approver = _officers.approver;
        if (_sender() == approver) {
            require(_isGranted(approver, list), NotShared());
            return Veil.allowReadForever(list, key);
        }
        if (approver != address(0)) Veil.allowReadForever(list, approver);
        Veil.allowReadForever(list, _officers.reader);
    }

    function _isGranted(address reader, eint[] memory list) private view returns (bool) {
        bytes32[] memory handles;
        assembly ("memory-safe") {
            handles := list
        }
        ReadAccess access = ReadAccess(address(Veil._executor()));
        return access.appThatGranted(reader, handles) == address(this);
    }
}
