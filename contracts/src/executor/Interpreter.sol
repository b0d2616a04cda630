// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {ADD, CONSTANT, FOLD, Handles, INPUT, MARK, MUL, SUB} from "../lib/Handles.sol";
import {Words} from "../lib/Words.sol";

/// @notice A program while it runs.
struct Frame {
    /// @dev Grows into room that was set aside for it.
    bytes results;
    bytes operands;
    bytes[] inputs;
    uint256 inputsTaken;
    /// @dev With the folds, which cost an operator as much.
    uint256 multiplications;
    uint256 marks;
    address domain;
}

/// @title From a program to its results
/// @notice A program is its code, the handles that it starts from, and its encrypted inputs. The
/// code is a byte of version and then the steps. A step is an `Op` byte and its arguments:
///
///     Input             limbs (1 byte) and sender (20). It takes the next of the inputs.
///     Constant          a number (8)
///     Add, Sub          two values
///     Mul               a value, and a factor (2)
///     Neg, Fold, Mark   a value
///
/// A value is two bytes: the index of an earlier result, or 256 plus the index of an operand.
/// Operands and results are handles packed end to end.
library Interpreter {
    uint8 internal constant VERSION = 1;
    /// @notice The most operations in a program, and the most marks.
    uint256 internal constant MAX_OPERATIONS = 256;
    uint256 internal constant MAX_OPERANDS = 512;
    /// @notice The widest valid input has 1,312 bytes. Every operator has to hold what is sent.
    uint256 internal constant MAX_INPUT_BYTES = 1536;

    error UnknownVersion(uint256 version);
    error MalformedProgram();
    error ProgramTooLong();
    error InputTooLong(uint256 length);

    /// @param operands The caller has checked its right to each of them.
    /// @dev A step that is cut short reads whatever follows the code, and is refused at the end.
    function interpret(
        address domain,
        bytes memory code,
        bytes memory operands,
        bytes[] memory inputs
    ) internal view returns (Frame memory frame) {
        require(code.length > 1, MalformedProgram());
        require(uint8(code[0]) == VERSION, UnknownVersion(uint8(code[0])));
        require(operands.length <= 32 * MAX_OPERANDS, ProgramTooLong());
        require(operands.length % 32 == 0, MalformedProgram());
        // An operation takes three bytes or more.
        frame = Frame(Words.withRoom(code.length / 3 + 1), operands, inputs, 0, 0, 0, domain);
        uint256 position = 1;
        unchecked {
            while (position < code.length) {
                position += _step(frame, uint256(Words.wordAt(code, position)));
            }
        }
        require(position == code.length && frame.inputsTaken == inputs.length, MalformedProgram());
    }

    /// @dev Runs the step that `word` begins with, and returns its size.
    function _step(Frame memory frame, uint256 word) private view returns (uint256 size) {
        uint256 op = word >> 248;
        uint256 lhs;
        uint256 rhs;
        unchecked {
            if (op == ADD || op == SUB) {
                (lhs, rhs, size) = (_value(frame, word >> 232), _value(frame, word >> 216), 5);
            } else if (op == MUL) {
                (lhs, rhs, size) = (_value(frame, word >> 232), uint16(word >> 216), 5);
                ++frame.multiplications;
            } else if (op == INPUT) {
                (lhs, size) = (_takeInput(frame), 22);
                rhs = uint256(uint160(word >> 80)) << 8 | uint8(word >> 240);
            } else if (op == CONSTANT) {
                (lhs, size) = (uint64(word >> 184), 9);
            } else {
                if (op > MARK) revert MalformedProgram();
                (lhs, size) = (_value(frame, word >> 232), 3);
                if (op == MARK) {
                    if (++frame.marks > MAX_OPERATIONS) revert ProgramTooLong();
                    return size;
                }
                if (op == FOLD) ++frame.multiplications;
            }
        }
        if (frame.results.length == 32 * MAX_OPERATIONS) revert ProgramTooLong();
        Words.push(frame.results, Handles.derive(frame.domain, op, lhs, rhs));
    }

    /// @dev The handle that the last two bytes of `bits` name.
    function _value(Frame memory frame, uint256 bits) private pure returns (uint256 handle) {
        assembly ("memory-safe") {
            // The frame starts with the results and the operands.
            let isOperand := gt(and(bits, 0xffff), 255)
            let list := mload(add(frame, shl(5, isOperand)))
            let position := shl(5, sub(and(bits, 0xffff), shl(8, isOperand)))
            if lt(position, mload(list)) { handle := mload(add(add(list, 32), position)) }
        }
        if (handle == 0) revert MalformedProgram();
    }

    function _takeInput(Frame memory frame) private pure returns (uint256 hash) {
        require(frame.inputsTaken < frame.inputs.length, MalformedProgram());
        bytes memory input = frame.inputs[frame.inputsTaken++];
        require(input.length <= MAX_INPUT_BYTES, InputTooLong(input.length));
        return uint256(keccak256(input));
    }
}
