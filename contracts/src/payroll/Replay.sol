// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Program, Veil, eint} from "../Veil.sol";
import {INPUT, MARK, MUL} from "../lib/Handles.sol";

/// @title The results that a program had, without running it again
/// @dev It follows the Executor's `Interpreter` and `Handles`, which never change, for the steps of a
/// regular payment. A mistake here gives handles that the Executor refuses to recall.
library Replay {
    /// @notice The handle that an input will get.
    function input(bytes calldata data, uint8 limbs, address sender) internal view returns (eint) {
        uint256 context = uint256(uint160(sender)) << 8 | limbs;
        bytes memory words = abi.encode(
            block.chainid, Veil._executor(), address(this), INPUT, keccak256(data), context
        );
        return inputOf(bytes25(keccak256(words)), limbs);
    }

    /// @notice The handle of the input that has this hash in it.
    function inputOf(bytes25 hash, uint8 limbs) internal pure returns (eint) {
        return eint.wrap(hash | bytes32(uint256(limbs) << 48 | 255));
    }

    /// @param only The handle of the program's one input.
    function results(Program memory p, eint only) internal view {
        if (p.results.length == 0) p.results = new bytes(32 * p.operations);
        (bytes memory code, address executor) = (p.code, address(Veil._executor()));
        (uint256 inputStep, uint256 mulStep, uint256 markStep) = (INPUT, MUL, MARK);
        assembly ("memory-safe") {
            function value(program, name) -> handle {
                let list := mload(add(program, 128))
                if and(name, 0x100) { list := mload(add(program, 32)) }
                handle := mload(add(add(list, 32), shl(5, and(name, 0xff))))
            }
            // `words` ends with the step and its two arguments.
            function derive(words, isMul) -> handle {
                let lhs := mload(add(words, 128))
                let rhs := mload(add(words, 160))
                let limbs := byte(25, lhs)
                let bound := and(lhs, 0xffffffffffff)
                switch isMul
                case 1 {
                    limbs := add(limbs, gt(rhs, 0xff))
                    bound := mul(bound, add(byte(30, rhs), byte(31, rhs)))
                }
                default {
                    if gt(byte(25, rhs), limbs) { limbs := byte(25, rhs) }
                    bound := add(bound, and(rhs, 0xffffffffffff))
                }
                handle := or(shl(56, shr(56, keccak256(words, 192))), or(shl(48, limbs), bound))
            }

            let words := mload(0x40)
            mstore(words, chainid())
            mstore(add(words, 32), executor)
            mstore(add(words, 64), address())
            let next := mload(add(p, 128))
            for { let position := 1 } lt(position, mload(code)) {} {
                let step := mload(add(add(code, 32), position))
                if eq(byte(0, step), markStep) {
                    position := add(position, 3)
                    continue
                }
                next := add(next, 32)
                if eq(byte(0, step), inputStep) {
                    mstore(next, only)
                    position := add(position, 22)
                    continue
                }
                mstore(add(words, 96), byte(0, step))
                mstore(add(words, 128), value(p, shr(232, step)))
                switch eq(byte(0, step), mulStep)
                case 1 { mstore(add(words, 160), and(shr(216, step), 0xffff)) }
                default { mstore(add(words, 160), value(p, shr(216, step))) }
                mstore(next, derive(words, eq(byte(0, step), mulStep)))
                position := add(position, 5)
            }
        }
    }
}
