// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

/// @notice One program, to be run on many rows. In a mask, bit n stands for step n.
struct Table {
    /// @dev `executor/TableInterpreter.sol` gives the format.
    bytes code;
    /// @dev So many of the first steps run in each row. The others run once, in the footer.
    uint8 rowSteps;
    /// @dev The operands that all rows share, as handles packed end to end.
    bytes shared;
    /// @dev Each row's own operands likewise, row by row.
    bytes cells;
    /// @dev Whose each row is. There are 1 to 255.
    address[] accounts;
    /// @dev None, or one for each row. They are public, unless the app has sealed them.
    bytes[] notes;
    /// @dev All encrypted inputs under one proof: each row's, and then the footer's.
    bytes inputs;
    /// @dev For whom they were encrypted.
    address sender;
    /// @dev A bit for each row of the inputs that the table leaves out.
    uint256 skipped;
    bytes32 label;
    /// @dev What the app may use or grant from now on.
    uint256 kept;
    /// @dev What somebody waits for.
    uint256 marked;
    /// @dev What each row's account may read of its row, for ever.
    uint256 rowGrants;
    address reader;
    /// @dev What `reader` may read of every row and of the footer, for ever.
    uint256 readerGrants;
}

/// @notice All that a table's handles and grants follow from.
/// @dev `crates/protocol/src/table/mod.rs` describes each field.
struct Header {
    address app;
    bytes32 content;
    bytes32 label;
    bytes32 rowsRoot;
    uint8 rows;
    uint8 rowSteps;
    bytes shapes;
    uint256 kept;
    uint256 rowGrants;
    address reader;
    uint256 readerGrants;
    uint256 zeroTests;
}

/// @notice That a row is an account's.
struct RowProof {
    bytes32 noteHash;
    bytes32[] path;
}

/// @title The handles and grants of a table
/// @notice A handle is the table's id (23 bytes), the row, the step, the width with its top bit set,
/// and the bound (6 bytes).
library Tables {
    /// @notice The row of the steps that run once. It belongs to no account.
    uint8 internal constant FOOTER = 255;
    uint256 internal constant SHAPE_BYTES = 7;
    uint256 internal constant IN_TABLE = 0x80 << 48;
    uint256 internal constant ROW_BITS = 0xff << 64;

    /// @param domain The network's first executor.
    function id(Header memory it, address domain) internal view returns (bytes23) {
        bytes memory origin =
            abi.encode(block.chainid, domain, it.app, it.content, it.label, it.rowsRoot);
        bytes memory sizes = abi.encode(it.rows, it.rowSteps, keccak256(it.shapes), it.kept);
        bytes memory rule = abi.encode(it.rowGrants, it.reader, it.readerGrants, it.zeroTests);
        return bytes23(keccak256(bytes.concat(origin, sizes, rule)));
    }

    /// @notice Zero if that row lacks that step.
    /// @param table The header's id.
    function handle(Header memory it, bytes23 table, uint8 row, uint8 step)
        internal
        pure
        returns (bytes32)
    {
        bool runs = step < it.rowSteps ? row < it.rows : row == FOOTER;
        return runs ? handle(table, it.shapes, row, step) : bytes32(0);
    }

    /// @notice The same, whether or not the table has that row.
    function handle(bytes23 table, bytes memory shapes, uint8 row, uint8 step)
        internal
        pure
        returns (bytes32)
    {
        uint256 end = (uint256(step) + 1) * SHAPE_BYTES;
        if (end > shapes.length) return 0;
        uint256 shape;
        assembly ("memory-safe") {
            shape := and(mload(add(shapes, end)), 0xffffffffffffff)
        }
        return table | bytes32(uint256(row) << 64 | uint256(step) << 56 | IN_TABLE | shape);
    }

    /// @notice The same step's handle in another row.
    function inRow(bytes32 value, uint8 row) internal pure returns (bytes32) {
        return bytes32(uint256(value) & ~ROW_BITS | uint256(row) << 64);
    }

    function isInTable(bytes32 value) internal pure returns (bool) {
        return uint256(value) & IN_TABLE != 0;
    }

    /// @notice Whether the table has `value`, at one of the steps in the mask.
    function has(Header memory it, bytes23 table, bytes32 value, uint256 steps)
        internal
        pure
        returns (bool)
    {
        uint8 step = uint8(value[24]);
        return
            steps >> step & 1 == 1 && value != 0
                && value == handle(it, table, uint8(value[23]), step);
    }

    /// @notice Whether the rule lets `account` read `value`. The table's reader needs no proof.
    function grants(
        Header memory it,
        bytes23 table,
        address account,
        bytes32 value,
        RowProof memory proof
    ) internal pure returns (bool) {
        if (account == it.reader && has(it, table, value, it.readerGrants)) {
            return true;
        }
        uint8 row = uint8(value[23]);
        if (row == FOOTER || !has(it, table, value, it.rowGrants)) return false;
        bytes32 node = leaf(row, account, proof.noteHash);
        for (uint256 i; i < proof.path.length; ++i) {
            node = _branch(node, proof.path[i]);
        }
        return node == it.rowsRoot;
    }

    /// @dev The hash of a zero byte and these three, without taking up memory.
    function leaf(uint8 row, address account, bytes32 noteHash)
        internal
        pure
        returns (bytes32 hash)
    {
        uint256 head = uint256(row) << 160 | uint160(account);
        assembly ("memory-safe") {
            mstore(0, head)
            mstore(32, noteHash)
            hash := keccak256(10, 54)
        }
    }

    /// @param nodes The rows' leaves, which it overwrites.
    function root(bytes32[] memory nodes) internal pure returns (bytes32) {
        unchecked {
            for (uint256 count = nodes.length; count > 1; count = (count + 1) / 2) {
                for (uint256 i; i < count; i += 2) {
                    nodes[i / 2] = i + 1 < count ? _branch(nodes[i], nodes[i + 1]) : nodes[i];
                }
            }
        }
        return nodes.length == 0 ? bytes32(0) : nodes[0];
    }

    /// @dev The hash of the byte 1 and the two in ascending order.
    function _branch(bytes32 a, bytes32 b) private pure returns (bytes32 hash) {
        if (a > b) (a, b) = (b, a);
        assembly ("memory-safe") {
            let free := mload(0x40)
            mstore8(free, 1)
            mstore(add(free, 1), a)
            mstore(add(free, 33), b)
            hash := keccak256(free, 65)
        }
    }
}
