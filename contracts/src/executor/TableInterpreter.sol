// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {CONSTANT, FOLD, Handles, INPUT, MUL, NEG} from "../lib/Handles.sol";
import {Table, Tables} from "../lib/Tables.sol";
import {Words} from "../lib/Words.sol";
import {Interpreter} from "./Interpreter.sol";
import {KeptSteps} from "./KeptSteps.sol";

/// @notice A table while its steps are shaped.
/// @dev Assembly reads the first six fields by their places.
struct TableFrame {
    /// @dev A word for each step so far, each shared value and each column: its width and bound.
    /// Zero for a step that no other may name.
    bytes steps;
    bytes shared;
    bytes columns;
    uint256 rowSteps;
    uint256 rows;
    /// @dev Seven bytes for each step, as the header has them.
    bytes shapes;
    uint256 checks;
    /// @dev The steps of `Both`, whose values have no bound.
    uint256 pairs;
    /// @dev What is to be stored, and how many pieces that has.
    uint256[17] words;
    uint256 pieces;
    /// @dev Of the inputs of one row, and of the footer's.
    uint256 rowLimbs;
    uint256 footerLimbs;
    uint256 operations;
    uint256 inputs;
    uint256 multiplications;
}

/// @title From a table's code to the shapes that all its rows share
/// @notice A step is one byte and its arguments. Those of a program, but for the mark, keep their byte:
///
///     Input                 limbs (1 byte)
///     Constant              a number (8)
///     Add, Sub              two values
///     Mul                   a value, and a factor (2)
///     Neg, Fold             a value
///
/// Only the footer has the others:
///
///     Total (8), Drain (9)  a value, to which a row's value is added (or from which it is taken) for each row
///     Check (10)            a value, folded, which anyone may then test for zero
///     Refused (11)          nothing. It is one if the inputs' proof fails, and else zero.
///     Both (12)             two values, and is zero only if both are. Only `Both` and `Check` can name it.
///
/// A value is two bytes: an earlier step, 256 plus the index of a shared value, or 512 plus a column.
/// The footer can name neither a row's step nor a column, but to total it.
library TableInterpreter {
    uint256 internal constant MAX_STEPS = 128;
    uint256 internal constant MAX_OPERATIONS = 16_384;
    uint256 internal constant MAX_LIMBS = 4096;

    uint256 private constant TOTAL = 8;
    uint256 private constant CHECK = 10;
    uint256 private constant REFUSED = 11;
    uint256 private constant BOTH = 12;
    /// @dev A bit for each step that adds or subtracts, and for `CHECK` and `BOTH`.
    uint256 private constant SUMS = 0x30c;
    uint256 private constant TESTS = 0x1400;
    /// @dev By a step's first byte.
    bytes32 private constant STEP_SIZES = hex"02090505030503000505030105";

    /// @notice The inputs are damaged, or were made for another network, contract, sender or table.
    error ForeignInput();

    /// @param frame With its operands, rows and row steps.
    function interpret(TableFrame memory frame, Table calldata table) internal pure {
        (bytes memory code, uint256 kept) = (table.code, table.kept);
        uint256 room = code.length < MAX_STEPS ? code.length : MAX_STEPS;
        // Writing a shape takes a whole word.
        (frame.steps, frame.shapes) = (Words.withRoom(room), Words.withRoom(room / 4 + 2));
        uint256 step = _run(frame, code, kept);
        uint256 granted = kept | table.rowGrants | table.readerGrants;
        require(
            step != 0 && frame.rowSteps <= step && (granted | table.marked) >> step == 0
                && table.rowGrants >> frame.rowSteps == 0
                && granted & (frame.checks | frame.pairs) == 0,
            Interpreter.MalformedProgram()
        );
        require(frame.operations <= MAX_OPERATIONS, Interpreter.ProgramTooLong());
    }

    /// @notice Checks the tag that ends the inputs, which catches honest mistakes. The operators
    /// check the proof.
    /// @return hash Of all the inputs' bytes.
    function checkInputs(TableFrame memory frame, Table calldata table, address domain)
        internal
        view
        returns (bytes32 hash)
    {
        uint256 limbs = _limbs(frame, table.skipped);
        bytes calldata inputs = table.inputs;
        require(limbs <= MAX_LIMBS, Interpreter.ProgramTooLong());
        if (limbs == 0 && inputs.length == 0) return keccak256("");
        require(limbs != 0 && inputs.length == _inputsLength(limbs), ForeignInput());
        bytes32 body;
        assembly ("memory-safe") {
            let free := mload(0x40)
            calldatacopy(free, inputs.offset, inputs.length)
            body := keccak256(free, sub(inputs.length, 8))
            hash := keccak256(free, inputs.length)
        }
        body = keccak256(abi.encode(block.chainid, domain, msg.sender, table.sender, limbs, body));
        // forge-lint: disable-next-line(unsafe-typecast)
        require(bytes8(body) == bytes8(inputs[inputs.length - 8:]), ForeignInput());
    }

    /// @dev Gives the number of steps. One that is cut short reads whatever follows the code, and is
    /// refused at the end.
    function _run(TableFrame memory frame, bytes memory code, uint256 kept)
        private
        pure
        returns (uint256 step)
    {
        (uint256 position, uint256 size) = (0, code.length);
        unchecked {
            for (; position < size; ++step) {
                if (step == MAX_STEPS) revert Interpreter.ProgramTooLong();
                (uint256 word, uint256 op, uint256 shape) = (0, 0, 0);
                assembly ("memory-safe") {
                    word := mload(add(add(code, 32), position))
                    op := byte(0, word)
                    position := add(position, byte(op, STEP_SIZES))
                }
                shape = SUMS >> op & 1 == 0 ? _other(frame, word, step) : _sum(frame, word, step);
                if ((kept >> step | 1 << CHECK >> op) & 1 != 0) {
                    shape = KeptSteps.pack(frame.words, frame.pieces++, step, shape, op == CHECK);
                }
                assembly ("memory-safe") {
                    let list := mload(frame)
                    let end := add(shl(5, step), 32)
                    mstore(list, end)
                    mstore(add(list, end), mul(shape, iszero(and(shr(op, TESTS), 1))))
                    mstore(add(mload(add(frame, 160)), add(mul(step, 7), 32)), shl(200, shape))
                }
            }
            require(position == size, Interpreter.MalformedProgram());
            assembly ("memory-safe") {
                mstore(mload(add(frame, 160)), mul(step, 7))
            }
            frame.operations += frame.rowSteps * (frame.rows - 1) + step;
        }
    }

    /// @dev The shape of an addition, a subtraction or a total. These are most steps, so they do
    /// without the dearer `Handles.shape`.
    function _sum(TableFrame memory frame, uint256 word, uint256 step)
        private
        pure
        returns (uint256 shape)
    {
        (bool isInRow, uint256 times) = (step < frame.rowSteps, 1);
        uint256 lhs = _value(frame, word >> 232, isInRow);
        if (word >= TOTAL << 248) {
            uint256 part = word >> 216 & 0xffff;
            if (isInRow || part >= frame.rowSteps && part < 512) {
                revert Interpreter.MalformedProgram();
            }
            (isInRow, times) = (true, frame.rows);
            unchecked {
                frame.operations += times - 1;
            }
        }
        uint256 rhs = _value(frame, word >> 216, isInRow);
        uint256 bound;
        assembly ("memory-safe") {
            bound := add(and(lhs, 0xffffffffffff), mul(times, and(rhs, 0xffffffffffff)))
            if gt(rhs, lhs) { lhs := rhs }
            shape := or(and(lhs, 0xff000000000000), bound)
        }
        if (bound > Handles.MAX_BOUND) revert Handles.BoundOverflow(bound);
    }

    function _other(TableFrame memory frame, uint256 word, uint256 step)
        private
        pure
        returns (uint256 shape)
    {
        (uint256 op, bool isInRow) = (word >> 248, step < frame.rowSteps);
        uint256 times = isInRow ? frame.rows : 1;
        unchecked {
            if (op == MUL || op == FOLD || op == NEG) {
                shape = _value(frame, word >> 232, isInRow);
                if (op != NEG) frame.multiplications += times;
                return Handles.shape(op, shape, word >> 216 & 0xffff);
            }
            if (op == INPUT) {
                shape = Handles.shape(op, 0, word >> 240 & 0xff);
                frame.inputs += times;
                if (isInRow) frame.rowLimbs += shape >> 48;
                else frame.footerLimbs += shape >> 48;
                return shape;
            }
            if (op == CONSTANT) return Handles.shape(op, word >> 184 & type(uint64).max, 0);
            if (isInRow || op < CHECK || op > BOTH) revert Interpreter.MalformedProgram();
            if (op == REFUSED) return 1 << 48 | 1;
            _checkTested(frame, word >> 232);
            if (op == BOTH) _checkTested(frame, word >> 216);
            if (op == BOTH) frame.pairs |= 1 << step;
            else frame.checks |= 1 << step;
            ++frame.multiplications;
            // It claims to be zero, so no other value can be decoded, however wide the limbs were.
            return 1 << 48;
        }
    }

    function _checkTested(TableFrame memory frame, uint256 bits) private pure {
        if (frame.pairs >> (bits & 0xffff) & 1 == 0) _value(frame, bits, false);
    }

    /// @dev The shape that the last two bytes of `bits` name.
    function _value(TableFrame memory frame, uint256 bits, bool isInRow)
        private
        pure
        returns (uint256 shape)
    {
        assembly ("memory-safe") {
            let kind := byte(30, bits)
            let index := and(bits, 0xff)
            if iszero(isInRow) {
                if or(gt(kind, 1), gt(lt(index, mload(add(frame, 96))), kind)) { kind := 3 }
            }
            if lt(kind, 3) {
                let list := mload(add(frame, shl(5, kind)))
                index := shl(5, index)
                if lt(index, mload(list)) { shape := mload(add(add(list, 32), index)) }
            }
        }
        if (shape == 0) revert Interpreter.MalformedProgram();
    }

    /// @dev Of all inputs, with those of the skipped rows.
    function _limbs(TableFrame memory frame, uint256 skipped) private pure returns (uint256) {
        uint256 rows = frame.rows;
        for (uint256 left = skipped; left != 0; left &= left - 1) {
            ++rows;
        }
        require(rows <= Tables.FOOTER && skipped >> rows == 0, Interpreter.MalformedProgram());
        return rows * frame.rowLimbs + frame.footerLimbs;
    }

    /// @dev Each 64 limbs have a proof of their own. docs/cipher.md has the format.
    function _inputsLength(uint256 limbs) private pure returns (uint256 length) {
        length = 96 * limbs + 944 * (limbs / 64) + 8;
        if (limbs % 64 == 0) return length;
        length += 560;
        for (uint256 rest = limbs % 64 - 1; rest != 0; rest >>= 1) {
            length += 64;
        }
    }
}
