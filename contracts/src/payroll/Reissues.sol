// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Program, Term, Veil, eint} from "../Veil.sol";
import {ReadAccess} from "../executor/ReadAccess.sol";
import {EarlierRecipes} from "./EarlierRecipes.sol";
import {Layouts} from "./Recipe.sol";
import {Repeats} from "./Repeats.sol";
import {AMOUNTS, EXTRAS, Entry, NET, Payment, SUMS} from "./Types.sol";

/// @title Granting stored figures to a key that lacks them: a new reader, or the second approver
/// @notice The approver opens what a proposal rests on, and so need not take the employer's word for
/// a sum. When the employer or the reader shares a figure, the approver and the reader are granted it.
/// When the approver does, `key` is, which reads for a contract wallet. An approver can pass on only
/// what it was granted, so it never reads more than the employer has put before it.
abstract contract Reissues is Repeats {
    /// @param lines The six amounts, the bonus and any extras. The worker is granted them as one list.
    event Reissued(address indexed account, uint16 year, uint16 index, eint[] lines);

    error NotShared();

    /// @notice Grants a worker's present reader the lines of any earlier payment.
    function reissue(uint16 year, uint16 index, Payment calldata payment) external {
        _readFor(payment.account);
        (Entry memory entry, uint32 place) = _paymentAt(payment.account, year, index);
        eint[] memory lines = place == 0 ? _earlierLines(index, entry, payment) : _linesAt(place);
        Veil.allowReadForever(lines, _readerOf(payment.account));
        emit Reissued(payment.account, year, index, lines);
    }

    /// @notice Grants a worker's present reader its `sumsOf` a year, and its `extrasOf`, each as one list.
    function reissueYear(address account, uint16 year) external {
        _readFor(account);
        address reader = _readerOf(account);
        Veil.allowReadForever(_recallSums(account, year), reader);
        Veil.allowReadForever(_recallExtras(account, year), reader);
    }

    /// @notice Grants the firm's reader what a register has of each of these payments: its inputs as
    /// one list, its salary, and whether its proof failed.
    function showPayments(uint16 year, uint16[] calldata indexes, Payment[] calldata payments)
        external
        only(INSIDERS)
    {
        require(indexes.length == payments.length, LengthMismatch());
        for (uint256 i; i < payments.length; ++i) {
            (Entry memory entry, uint32 place) = _paymentAt(payments[i].account, year, indexes[i]);
            Veil.allowReadForever(_inputsOf(entry, place, payments[i]), _officers.reader);
            _show(_salaries[payments[i].account][entry.salary], _officers.reader);
            if (place == 0) continue;
            (eint[] memory kept, bool isItemised) = _keptAt(place);
            _show(kept[Layouts.refused(isItemised)], _officers.reader);
        }
    }

    /// @notice Shares these workers' salaries, and their limits if asked.
    /// @param day The first of the period that the salaries are for. The largest gives the present ones.
    function shareTerms(address[] calldata accounts, uint16 day, bool hasLimits, address key)
        external
        only(INSIDERS)
    {
        for (uint256 i; i < accounts.length; ++i) {
            _share(_salaries[accounts[i]][_salaryOn(accounts[i], day)], key);
            if (hasLimits) _share(_workers[accounts[i]].limit, key);
        }
    }

    /// @notice Shares what a register has of one payment of this year: its inputs as one list, and
    /// its salary. Neither shows an advance.
    function sharePayment(uint16 index, Payment calldata payment, address key)
        external
        only(INSIDERS)
    {
        (Entry memory entry, uint32 place) = _paymentAt(payment.account, _year, index);
        _shareList(_inputsOf(entry, place, payment), key);
        _share(_salaries[payment.account][entry.salary], key);
    }

    function _linesAt(uint32 place) private view returns (eint[] memory lines) {
        (eint[] memory slip, bool isItemised) = _keptAt(place);
        slip = Layouts.payslip(slip, isItemised);
        lines = new eint[](AMOUNTS + 1 + (isItemised ? EXTRAS : 0));
        for (uint256 i; i < lines.length; ++i) {
            lines[i] = slip[i < AMOUNTS ? i : i + SUMS];
        }
    }

    /// @dev The firm kept no right to the lines of a payment from before tables. Running its operations
    /// again, as best-effort work, gives the very same handles.
    function _earlierLines(uint16 index, Entry memory entry, Payment calldata payment)
        private
        returns (eint[] memory lines)
    {
        eint[] memory inputs = _inputsOf(entry, 0, payment);
        Program memory p;
        Term[] memory terms = inputs.length == 1
            ? EarlierRecipes.regular(
                p, _ratesOf(entry.run), _orZero(_salaries[payment.account][entry.salary]), inputs[0]
            )
            : EarlierRecipes.itemised(p, inputs);
        eint repayment = _years[payment.account][_runs[entry.run].year].repayments[index];
        terms[NET] = p.sub(terms[NET], p.load(_orZero(repayment)));
        p.run(false);
        lines = new eint[](terms.length);
        for (uint256 i; i < lines.length; ++i) {
            lines[i] = p.valueOf(terms[i]);
        }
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
