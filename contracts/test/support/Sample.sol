// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {eint} from "../../src/Veil.sol";
import {Table, Tables} from "../../src/lib/Tables.sol";
import {Network} from "./Network.sol";

/// @dev A table whose rows each take an input, triple it, and add that to a cell.
abstract contract Sample is Network {
    uint8 internal constant AMOUNT = 0;
    uint8 internal constant TRIPLE = 1;
    uint8 internal constant BALANCE = 2;
    uint8 internal constant TOTAL = 3;
    uint8 internal constant FOOTER = Tables.FOOTER;
    bytes internal constant ROW = hex"0004" hex"0500000003" hex"0202000001";
    address internal constant OFFICE = address(0x0ff1ce);

    bytes32 internal zero;

    function _keepZero() internal {
        executor.allow(zero = executor.constantOf(0), address(this));
    }

    /// @dev Row n is `_account(n)`'s, and its input is 100 + n.
    function _sample(uint256 rows) internal returns (Table memory table) {
        (table.code, table.rowSteps) = (bytes.concat(ROW, hex"0801000001"), 3);
        (table.shared, table.accounts) = (abi.encode(zero), new address[](rows));
        for (uint256 row; row < rows; ++row) {
            (table.accounts[row], table.cells) = (_account(row), bytes.concat(table.cells, zero));
        }
        table.inputs = _amounts(rows, true);
        (table.kept, table.marked) = (1 << BALANCE | 1 << TOTAL, 1 << BALANCE);
        table.rowGrants = 1 << TRIPLE | 1 << BALANCE;
        (table.reader, table.readerGrants) = (OFFICE, 1 << AMOUNT | 1 << TOTAL);
    }

    function _amounts(uint256 rows, bool isProved) internal returns (bytes memory) {
        (uint256[] memory values, uint8[] memory widths) = (new uint256[](rows), new uint8[](rows));
        for (uint256 row; row < rows; ++row) {
            (values[row], widths[row]) = (100 + row, 4);
        }
        return _encryptBatch(values, widths, address(this), address(0), isProved);
    }

    function _account(uint256 row) internal pure returns (address) {
        return address(uint160(0xacc00 + row));
    }

    /// @dev The table's id with its shapes, for `_at`.
    function _ran(Table memory table) internal returns (bytes memory) {
        (bytes23 id, bytes memory shapes) = executor.runTable(table, true);
        return abi.encode(id, shapes);
    }

    function _at(bytes memory ran, uint8 row, uint8 step) internal pure returns (eint) {
        (bytes23 id, bytes memory shapes) = abi.decode(ran, (bytes23, bytes));
        return eint.wrap(Tables.handle(id, shapes, row, step));
    }

    function _handle(bytes memory ran, uint8 row, uint8 step) internal pure returns (bytes32) {
        return eint.unwrap(_at(ran, row, step));
    }
}
