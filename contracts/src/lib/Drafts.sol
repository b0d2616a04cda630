// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Results, Term, Veil, eint} from "../Veil.sol";
import {Table, Tables} from "./Tables.sol";

/// @notice A table while its steps are written. Set its rows and inputs in `table`.
struct Draft {
    Table table;
    uint256 steps;
}

using Drafts for Draft global;

/// @title Writing a table
/// @notice The steps before `endRows` run in every row, and the others once, in the footer.
///
///     Draft memory t;
///     Term balance = t.keep(t.add(t.column(0), t.input(4)));
///     t.endRows();
///     Term total = t.keep(t.total(t.load(before), balance));
///     (t.table.accounts, t.table.cells, t.table.inputs, t.table.sender) = (...);
///     Results memory results = t.run(true);
///     before = Drafts.valueOf(results, total);
///
/// @dev A term is one more than the two bytes by which code names a value, so that one which was never
/// assigned names nothing. The executor's `TableInterpreter.sol` gives the format.
library Drafts {
    uint256 private constant INPUT = 0;
    uint256 private constant CONSTANT = 1;
    uint256 private constant ADD = 2;
    uint256 private constant SUB = 3;
    uint256 private constant MUL = 5;
    uint256 private constant TOTAL = 8;
    uint256 private constant DRAIN = 9;
    uint256 private constant CHECK = 10;
    uint256 private constant REFUSED = 11;
    uint256 private constant BOTH = 12;

    uint256 private constant FIRST_SHARED = 257;
    uint256 private constant FIRST_COLUMN = 513;
    // Where a `Table` has its code and its shared values.
    uint256 private constant CODE = 0;
    uint256 private constant SHARED = 64;

    /// @notice Each row's own value, which `table.cells` has.
    function column(Draft memory, uint256 index) internal pure returns (Term) {
        return Term.wrap(FIRST_COLUMN + index);
    }

    /// @notice One value for all rows and the footer. One never assigned counts as zero.
    function load(Draft memory t, eint value) internal pure returns (Term term) {
        if (!value.isInitialized()) return asEint(t, 0);
        term = Term.wrap(FIRST_SHARED + t.table.shared.length / 32);
        _append(t.table, SHARED, eint.unwrap(value), 32);
    }

    /// @notice The next of `table.inputs`: an unsigned number below 256^limbs.
    function input(Draft memory t, uint8 limbs) internal pure returns (Term) {
        return _step(t, INPUT << 8 | limbs, 2);
    }

    function asEint(Draft memory t, uint64 value) internal pure returns (Term) {
        return _step(t, CONSTANT << 64 | value, 9);
    }

    function add(Draft memory t, Term a, Term b) internal pure returns (Term) {
        return _join(t, ADD, a, b);
    }

    function sub(Draft memory t, Term a, Term b) internal pure returns (Term) {
        return _join(t, SUB, a, b);
    }

    function mul(Draft memory t, Term a, uint16 k) internal pure returns (Term) {
        return _step(t, MUL << 32 | _name(a) << 16 | k, 5);
    }

    /// @notice Goes on to the footer, whose steps can name a row's value only to total it.
    function endRows(Draft memory t) internal pure {
        t.table.rowSteps = uint8(t.steps);
    }

    /// @notice `start` plus `part` of every row.
    function total(Draft memory t, Term start, Term part) internal pure returns (Term) {
        return _join(t, TOTAL, start, part);
    }

    /// @notice `start` less `part` of every row.
    function drain(Draft memory t, Term start, Term part) internal pure returns (Term) {
        return _join(t, DRAIN, start, part);
    }

    /// @notice Lets anyone have the key nodes sign that a value of the footer is zero.
    /// @dev If it is not, they publish it. No later step can name the check.
    function check(Draft memory t, Term value) internal pure returns (Term) {
        return _step(t, CHECK << 16 | _name(value), 3);
    }

    /// @notice In the footer: what is zero only if both are, so that one check serves several values.
    /// If `b` follows from constants and `refused` alone, and is not zero, it shows nothing of `a`.
    /// @dev Only `both` and `check` can name it.
    function both(Draft memory t, Term a, Term b) internal pure returns (Term) {
        return _join(t, BOTH, a, b);
    }

    /// @notice In the footer: 1 if the proof of the inputs fails, which makes them all zero. Else 0.
    function refused(Draft memory t) internal pure returns (Term) {
        return _step(t, REFUSED, 1);
    }

    // Each of these takes a step, and returns it.

    /// @notice Lets this contract use and grant a step's values for ever. Eight take one slot.
    function keep(Draft memory t, Term step) internal pure returns (Term) {
        t.table.kept |= _bit(step);
        return step;
    }

    /// @notice Lets each row's account read its own value of a step, for ever.
    function allowRows(Draft memory t, Term step) internal pure returns (Term) {
        t.table.rowGrants |= _bit(step);
        return step;
    }

    /// @notice Lets `table.reader` read all of a step's values, for ever.
    function allowReader(Draft memory t, Term step) internal pure returns (Term) {
        t.table.readerGrants |= _bit(step);
        return step;
    }

    /// @notice Tells the operators that somebody waits for a step's values.
    function markAwaited(Draft memory t, Term step) internal pure returns (Term) {
        t.table.marked |= _bit(step);
        return step;
    }

    /// @param isSponsored As for a program.
    function run(Draft memory t, bool isSponsored) internal returns (Results memory) {
        return Veil.runTable(t.table, isSponsored);
    }

    /// @notice What a step came to in a row.
    function valueOf(Results memory results, uint8 row, Term step) internal pure returns (eint) {
        return results.valueAt(row, uint8(_name(step)));
    }

    /// @notice What a step of the footer came to.
    function valueOf(Results memory results, Term step) internal pure returns (eint) {
        return valueOf(results, Tables.FOOTER, step);
    }

    function _join(Draft memory t, uint256 op, Term a, Term b) private pure returns (Term) {
        return _step(t, op << 32 | _name(a) << 16 | _name(b), 5);
    }

    function _name(Term term) private pure returns (uint256) {
        unchecked {
            return uint16(Term.unwrap(term) - 1);
        }
    }

    /// @dev The executor refuses a bit past the last step, which is what any other term gives.
    function _bit(Term step) private pure returns (uint256) {
        return _name(step) < 255 ? 1 << _name(step) : 1 << 255;
    }

    /// @dev Appends the last `size` bytes of `step` to the code.
    function _step(Draft memory t, uint256 step, uint256 size) private pure returns (Term) {
        unchecked {
            _append(t.table, CODE, bytes32(step << 256 - 8 * size), size);
            return Term.wrap(++t.steps);
        }
    }

    /// @dev Appends the start of `word` to one of a table's lists. As a program's lists do, it moves to
    /// twice the room whenever its size passes a power of two.
    function _append(Table memory table, uint256 field, bytes32 word, uint256 count) private pure {
        assembly ("memory-safe") {
            let list := mload(add(table, field))
            let size := mload(list)
            let next := add(size, count)
            if gt(xor(size, next), size) {
                let moved := mload(0x40)
                mstore(0x40, add(moved, and(add(shl(1, next), 95), not(31))))
                mcopy(moved, list, add(size, 32))
                mstore(add(table, field), moved)
                list := moved
            }
            mstore(add(add(list, 32), size), word)
            mstore(list, next)
        }
    }
}
