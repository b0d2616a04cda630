// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Veil, eint} from "../Veil.sol";

/// @notice A value inside a `Program`. It means nothing outside the program that made it.
type Term is uint256;

/// @notice Up to 256 operations that run in one call, for far less gas than one by one.
struct Program {
    bytes code;
    /// @dev Like the results, handles packed end to end.
    bytes operands;
    bytes[] inputs;
    uint256 operations;
    bytes results;
}

using Programs for Program global;

/// @title Building a program
/// @notice Each operation means what its namesake in `Veil` does, and gives the same handle.
///
///     Program memory p;
///     Term sum = p.add(p.load(balance), p.fromExternal(input, 4));
///     balance = p.runFor(sum).allowThis();
///
/// Building costs about as much gas as running. So to do the same to many values, build once on
/// `parameters`, and `bind` other values before each run.
/// @dev A term is one more than the two bytes by which code names a value, so that one which was
/// never assigned names nothing. The executor's `Interpreter.sol` gives the format.
library Programs {
    uint256 private constant INPUT = 0;
    uint256 private constant CONSTANT = 1;
    uint256 private constant ADD = 2;
    uint256 private constant SUB = 3;
    uint256 private constant NEG = 4;
    uint256 private constant MUL = 5;
    uint256 private constant FOLD = 6;
    uint256 private constant MARK = 7;

    // Where a `Program` has its lists.
    uint256 private constant CODE = 0;
    uint256 private constant OPERANDS = 32;
    uint256 private constant INPUTS = 64;

    bytes8 private constant STEP_SIZES = hex"1609050503050303";
    uint8 private constant VERSION = 1;
    uint256 private constant FIRST_OPERAND = 257;

    error NotParameters();
    error NotResults();

    /// @notice Brings in a value that this contract may use. One never assigned counts as zero.
    function load(Program memory p, eint value) internal pure returns (Term) {
        return value.isInitialized() ? _addOperand(p, value) : asEint(p, 0);
    }

    /// @notice Terms that get their values from `bind`.
    function parameters(Program memory p, uint256 count)
        internal
        pure
        returns (Term[] memory terms)
    {
        terms = new Term[](count);
        for (uint256 i; i < count; ++i) {
            terms[i] = _addOperand(p, eint.wrap(0));
        }
    }

    /// @param terms As `parameters` returned them.
    function bind(Program memory p, Term[] memory terms, eint[] memory values) internal pure {
        (bytes memory operands, uint256 first) = (p.operands, Term.unwrap(terms[0]) - FIRST_OPERAND);
        require(
            values.length == terms.length && first + terms.length <= operands.length / 32,
            NotParameters()
        );
        assembly ("memory-safe") {
            mcopy(add(operands, shl(5, add(first, 1))), add(values, 32), shl(5, mload(values)))
        }
    }

    /// @notice Replaces an input for the next run. They are numbered as `fromExternal` was called.
    function bindInput(Program memory p, uint256 index, bytes memory input) internal pure {
        p.inputs[index] = input;
    }

    function fromExternal(Program memory p, bytes memory input, uint8 limbs)
        internal
        view
        returns (Term)
    {
        bytes32 pointer;
        assembly ("memory-safe") {
            pointer := input
        }
        _append(p, INPUTS, pointer, 32, 1);
        return _operation(p, (INPUT << 8 | limbs) << 160 | uint160(msg.sender), 22);
    }

    /// @notice Says for whom an input was encrypted, if that is not the caller. Derive that address
    /// yourself: a caller who could name it could hand in somebody else's input.
    /// @param end `p.code.length` as it was just after that input's `fromExternal`.
    function bindSender(Program memory p, uint256 end, address sender) internal pure {
        bytes memory code = p.code;
        require(end > 22 && end <= code.length, NotParameters());
        assembly ("memory-safe") {
            let word := add(code, end)
            mstore(word, or(shl(160, shr(160, mload(word))), shr(96, shl(96, sender))))
        }
    }

    /// @notice The same for all inputs so far.
    function bindSenders(Program memory p, address sender) internal pure {
        for (uint256 position = 1; position < p.code.length;) {
            uint8 step = uint8(p.code[position]);
            position += uint8(STEP_SIZES[step]);
            if (step == INPUT) bindSender(p, position, sender);
        }
    }

    function asEint(Program memory p, uint64 value) internal pure returns (Term) {
        return _operation(p, CONSTANT << 64 | value, 9);
    }

    function add(Program memory p, Term a, Term b) internal pure returns (Term) {
        return _operation(p, ADD << 32 | _name(a) << 16 | _name(b), 5);
    }

    function sub(Program memory p, Term a, Term b) internal pure returns (Term) {
        return _operation(p, SUB << 32 | _name(a) << 16 | _name(b), 5);
    }

    function neg(Program memory p, Term a) internal pure returns (Term) {
        return _operation(p, NEG << 16 | _name(a), 3);
    }

    function mul(Program memory p, Term a, uint16 k) internal pure returns (Term) {
        return _operation(p, MUL << 32 | _name(a) << 16 | k, 5);
    }

    function fold(Program memory p, Term a) internal pure returns (Term) {
        return _operation(p, FOLD << 16 | _name(a), 3);
    }

    /// @dev A term has no shape until it has run, so the caller gives its `width`, and sees to it
    /// that there are as many `carries` as its bound needs.
    function normalize(Program memory p, Term a, uint8 width, bytes[] calldata carries)
        internal
        view
        returns (Term)
    {
        uint8 limbs = width - 1;
        // A carry may be negative and an input may not, so the leading digits come raised by 128.
        Term offset = asEint(p, uint64(0x8080808080808080 >> (64 - 8 * uint256(limbs))));
        Term carry = sub(p, fromExternal(p, carries[0], limbs), offset);
        for (uint256 i = 1; i < carries.length; ++i) {
            carry = add(p, mul(p, carry, 255), fromExternal(p, carries[i], limbs));
        }
        // 256 times the carries is added one limb up, and taken away in place.
        Term raised = add(p, a, mul(p, carry, 256));
        return sub(p, sub(p, raised, mul(p, carry, 255)), carry);
    }

    function markAwaited(Program memory p, Term a) internal pure {
        _write(p, MARK << 16 | _name(a), 3);
    }

    /// @notice Runs the program, on the sponsor's quota if that covers it.
    function run(Program memory p) internal {
        run(p, true);
    }

    // Running as best effort is off by default. Gain: a contract's users cannot spend its sponsor's
    // quota at will. Not measured. Why off: such work waits behind all that is covered. Turn on:
    // for programs that anyone can start, by passing false. See journal/programs-and-grants.md.
    /// @param isSponsored If false the program is best effort, and leaves the quota alone. That
    /// keeps a contract's users from draining it. A sponsored program that builds on the results
    /// pays for this one, though, unless it is computed and recorded by then.
    function run(Program memory p, bool isSponsored) internal {
        _checkInputs(p);
        runUnchecked(p, isSponsored);
    }

    /// @notice Runs a program whatever its inputs are. One that was made for another contract,
    /// sender or width then counts as zero, and one of format 1 may have been forged.
    function runUnchecked(Program memory p, bool isSponsored) internal {
        p.results = Veil._runner().run(p.code, p.operands, p.inputs, isSponsored);
    }

    /// @notice Runs a program that has one result of interest.
    function runFor(Program memory p, Term term) internal returns (eint) {
        run(p);
        return valueOf(p, term);
    }

    /// @notice What a term came to in the latest run.
    function valueOf(Program memory p, Term term) internal pure returns (eint value) {
        uint256 name = _name(term);
        (bytes memory list, uint256 index) =
            name < 256 ? (p.results, name) : (p.operands, name - 256);
        require(index < list.length / 32, NotResults());
        assembly ("memory-safe") {
            value := mload(add(list, shl(5, add(index, 1))))
        }
    }

    /// @notice The same for a list of results.
    function valuesOf(Program memory p, Term[] memory terms)
        internal
        pure
        returns (eint[] memory values)
    {
        values = new eint[](terms.length);
        bytes memory results = p.results;
        bool isStray;
        assembly ("memory-safe") {
            for { let offset := shl(5, mload(terms)) } offset { offset := sub(offset, 32) } {
                let term := mload(add(terms, offset))
                isStray := or(isStray, iszero(lt(sub(term, 1), shr(5, mload(results)))))
                mstore(add(values, offset), mload(add(results, shl(5, term))))
            }
        }
        require(!isStray, NotResults());
    }

    /// @dev Not in `fromExternal`, since an input and its sender may be bound later.
    function _checkInputs(Program memory p) private view {
        bytes memory code = p.code;
        for ((uint256 index, uint256 position) = (0, 1); index < p.inputs.length;) {
            uint8 step = uint8(code[position]);
            position += uint8(STEP_SIZES[step]);
            if (step != INPUT) continue;
            uint256 word;
            assembly ("memory-safe") {
                word := mload(add(code, position))
            }
            // forge-lint: disable-next-line(unsafe-typecast)
            Veil._checkInput(p.inputs[index++], address(uint160(word)), uint8(word >> 160));
        }
    }

    function _name(Term term) private pure returns (uint256) {
        return uint16(Term.unwrap(term) - 1);
    }

    function _operation(Program memory p, uint256 step, uint256 size) private pure returns (Term) {
        _write(p, step, size);
        return Term.wrap(++p.operations);
    }

    /// @dev Appends the last `size` bytes of `step` to the code.
    function _write(Program memory p, uint256 step, uint256 size) private pure {
        if (p.code.length == 0) (step, size) = (uint256(VERSION) << 8 * size | step, size + 1);
        _append(p, CODE, bytes32(step << 256 - 8 * size), 1, size);
    }

    function _addOperand(Program memory p, eint value) private pure returns (Term term) {
        term = Term.wrap(FIRST_OPERAND + p.operands.length / 32);
        _append(p, OPERANDS, eint.unwrap(value), 1, 32);
    }

    /// @dev Appends `count` items, taken from the start of `word`, to one of a program's lists.
    /// Memory arrays cannot grow, so a list moves to twice the room whenever its size passes a power
    /// of two. The room has a spare word, since a whole one is written.
    function _append(Program memory p, uint256 field, bytes32 word, uint256 itemSize, uint256 count)
        private
        pure
    {
        assembly ("memory-safe") {
            let list := mload(add(p, field))
            let size := mul(mload(list), itemSize)
            let next := add(size, mul(count, itemSize))
            if gt(xor(size, next), size) {
                let moved := mload(0x40)
                mstore(0x40, add(moved, and(add(shl(1, next), 95), not(31))))
                mcopy(moved, list, add(size, 32))
                mstore(add(p, field), moved)
                list := moved
            }
            mstore(add(add(list, 32), size), word)
            mstore(list, add(mload(list), count))
        }
    }
}
