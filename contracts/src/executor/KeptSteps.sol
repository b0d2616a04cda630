// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Debt, Debts, NO_DEBT} from "../lib/Debt.sol";
import {Handles} from "../lib/Handles.sol";
import {Tables} from "../lib/Tables.sol";

/// @notice All that the executor stores of a table, however many rows it has.
/// @dev Pieces of 32 bits, from the lowest bit of the first word on. Four are the head: the app's
/// number (32 bits), the block (32), the rows (8), the row steps (8), and the debt's index (20) and
/// amount (28). Each further one is a kept step or a check, in order: the step (7), the width less
/// one (3), and the bound as an exponent (5) and a mantissa (17). Only a check has the bound zero.
struct StoredTable {
    uint256[17] words;
}

using KeptSteps for StoredTable global;

/// @title A table's kept steps, which are its app's right to use them in every row
library KeptSteps {
    /// @notice Stands for the rows of a step that runs once.
    uint256 internal constant ONLY_FOOTER = 256;
    uint256 private constant HEAD_PIECES = 4;
    uint256 private constant EACH_1 =
        0x0000000100000001000000010000000100000001000000010000000100000001;
    uint256 private constant EACH_127 =
        0x0000007f0000007f0000007f0000007f0000007f0000007f0000007f0000007f;

    /// @notice Puts a step into words that are yet to be stored, as the piece numbered `index`.
    /// @return rounded Its shape, with the bound rounded up to fit.
    function pack(
        uint256[17] memory words,
        uint256 index,
        uint256 step,
        uint256 shape,
        bool isCheck
    ) internal pure returns (uint256 rounded) {
        assembly ("memory-safe") {
            // No piece may be zero, since that ends the list.
            let exponent := isCheck
            let mantissa := and(shape, 0xffffffffffff)
            mantissa := or(mantissa, iszero(or(mantissa, isCheck)))
            for {} shr(17, mantissa) {} {
                let bits := add(1, mul(3, gt(mantissa, 0xfffff)))
                mantissa := add(shr(bits, sub(mantissa, 1)), 1)
                exponent := add(exponent, bits)
            }
            rounded := or(and(shape, 0xff000000000000), shl(exponent, mantissa))
            mantissa := or(
                or(shl(25, step), shl(22, sub(shr(48, shape), 1))),
                or(shl(17, exponent), mantissa)
            )
            index := add(index, HEAD_PIECES)
            let word := add(words, shl(5, shr(3, index)))
            mstore(word, or(mload(word), shl(shl(5, and(index, 7)), mantissa)))
        }
    }

    /// @dev A table that is run again keeps the smaller debt, as any right does.
    function store(
        StoredTable storage table,
        uint256[17] memory words,
        uint256 app,
        uint256 rows,
        uint256 rowSteps,
        Debt debt
    ) internal {
        uint256 old = table.words[0];
        if (old != 0 && Debt.unwrap(_debtOf(old)) <= Debt.unwrap(debt)) return;
        require(block.number < 2 ** 32, Debts.TooManyPrograms());
        table.words[0] = words[0] | debt.amountMs() << 100 | debt.index() << 80 | rowSteps << 72
            | rows << 64 | block.number << 32 | app;
        for (uint256 i = 1; i < words.length && words[i] != 0; ++i) {
            table.words[i] = words[i];
        }
    }

    /// @notice All zeros for a table that was never run.
    function head(StoredTable storage table)
        internal
        view
        returns (uint32 app, uint32 blockNumber, uint8 rows, Debt debt)
    {
        uint256 word = table.words[0];
        // forge-lint: disable-next-line(unsafe-typecast)
        return (uint32(word), uint32(word >> 32), uint8(word >> 64), _debtOf(word));
    }

    /// @notice Whether the table has kept `handle`, and for which app.
    /// @return rows Zero if not. Otherwise how many rows have that step, or `ONLY_FOOTER`.
    function find(StoredTable storage table, bytes32 handle)
        internal
        view
        returns (uint256 rows, uint256 app, Debt debt)
    {
        uint256 word = table.words[0];
        if (uint256(handle) & Handles.BOUND_BITS != 0) {
            rows = _rowsWith(table, word, uint256(handle));
        }
        return (rows, word & 0xffffffff, _debtOf(word));
    }

    function hasCheck(StoredTable storage table, bytes32 handle) internal view returns (bool) {
        return uint256(handle) & Handles.BOUND_BITS == 0
            && _rowsWith(table, table.words[0], uint256(handle)) != 0;
    }

    /// @notice At most `count` of the kept steps and checks, from position `first`: those of `row`,
    /// and then the footer's.
    function handles(StoredTable storage table, bytes23 id, uint8 row, uint8 first, uint8 count)
        internal
        view
        returns (bytes32[] memory list)
    {
        (bytes32 inRow, bytes32 inFooter) = (Tables.inRow(id, row), Tables.inRow(id, Tables.FOOTER));
        (uint256 index, uint256 left) = (HEAD_PIECES + first, count);
        assembly ("memory-safe") {
            list := mload(0x40)
            let end := add(list, 32)
            let rowSteps := and(shr(72, sload(table.slot)), 0xff)
            let word := shr(shl(5, and(index, 7)), sload(add(table.slot, shr(3, index))))
            for {} mul(left, and(word, 0xffffffff)) {} {
                let tail :=
                    or(shl(31, and(word, 0xfe000000)), shl(48, add(and(shr(22, word), 7), 129)))
                tail := or(tail, shl(and(shr(17, word), 31), and(word, 0x1ffff)))
                mstore(end, or(inFooter, tail))
                if lt(shr(56, tail), rowSteps) { mstore(end, or(inRow, tail)) }
                end := add(end, 32)
                word := shr(32, word)
                index := add(index, 1)
                left := sub(left, 1)
                if iszero(and(index, 7)) {
                    if left { word := sload(add(table.slot, shr(3, index))) }
                }
            }
            mstore(list, sub(shr(5, sub(end, list)), 1))
            mstore(0x40, end)
        }
    }

    /// @dev Zero unless some piece has the handle's step and shape, and its row runs that step.
    function _rowsWith(StoredTable storage table, uint256 first, uint256 handle)
        private
        view
        returns (uint256 rows)
    {
        uint256 step = handle >> 56 & 0xff;
        if (step > 127) return 0;
        uint256 shape;
        assembly ("memory-safe") {
            // Compares a word's eight pieces at once. Adding 127 carries in each whose step differs.
            let word := shr(128, first)
            let isFull := shr(96, word)
            for { let slot := table.slot } 1 {} {
                let steps := and(shr(25, word), EACH_127)
                let others := and(shr(7, add(xor(steps, mul(step, EACH_1)), EACH_127)), EACH_1)
                let piece := mod(and(word, mul(xor(others, EACH_1), 0xffffffff)), 0xffffffff)
                if piece {
                    shape := shl(and(shr(17, piece), 31), and(piece, 0x1ffff))
                    shape := or(shl(48, add(and(shr(22, piece), 7), 129)), shape)
                    break
                }
                if iszero(isFull) { break }
                slot := add(slot, 1)
                word := sload(slot)
                isFull := shr(224, word)
            }
        }
        if (shape == 0 || shape != handle & 0xffffffffffffff) return 0;
        uint256 row = handle >> 64 & 0xff;
        if (step >= first >> 72 & 0xff) return row == Tables.FOOTER ? ONLY_FOOTER : 0;
        rows = first >> 64 & 0xff;
        return row < rows ? rows : 0;
    }

    function _debtOf(uint256 word) private pure returns (Debt) {
        uint256 amount = word >> 100 & Debts.UNAFFORDABLE_MS;
        if (amount == 0) return NO_DEBT;
        return Debts.create(amount, word >> 32 & 0xffffffff, word >> 80 & 0xfffff);
    }
}
