// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

/// @notice All that a table's handles and grants follow from.
/// @dev `crates/protocol/src/table.rs` describes each field. No contract uses this format yet.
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
library Tables {
    /// @notice The row of the steps that run once. It belongs to no account.
    uint8 internal constant FOOTER = 255;
    uint256 private constant SHAPE_BYTES = 7;
    uint256 private constant IN_TABLE = 0x80 << 48;

    /// @notice For the executor to call, since the id covers its address.
    function id(Header memory it) internal view returns (bytes23) {
        bytes memory origin =
            abi.encode(block.chainid, address(this), it.app, it.content, it.label, it.rowsRoot);
        bytes memory sizes = abi.encode(it.rows, it.rowSteps, keccak256(it.shapes), it.kept);
        bytes memory rule = abi.encode(it.rowGrants, it.reader, it.readerGrants, it.zeroTests);
        return bytes23(keccak256(bytes.concat(origin, sizes, rule)));
    }

    /// @notice Zero if that row lacks that step.
    function handle(Header memory it, uint8 row, uint8 step) internal view returns (bytes32) {
        uint256 start = step * SHAPE_BYTES;
        bool runs = step < it.rowSteps ? row < it.rows : row == FOOTER;
        if (!runs || start + SHAPE_BYTES > it.shapes.length) return 0;
        uint256 tail = uint256(row) << 8 | step;
        for (uint256 i; i < SHAPE_BYTES; ++i) {
            tail = tail << 8 | uint8(it.shapes[start + i]);
        }
        return id(it) | bytes32(tail | IN_TABLE);
    }

    /// @notice Whether the rule lets `account` read `value`. The table's reader needs no proof.
    function grants(Header memory it, address account, bytes32 value, RowProof memory proof)
        internal
        view
        returns (bool)
    {
        (uint8 row, uint8 step) = (uint8(value[23]), uint8(value[24]));
        if (value == 0 || value != handle(it, row, step)) return false;
        if (account == it.reader && it.readerGrants >> step & 1 == 1) return true;
        bytes32 node = leaf(row, account, proof.noteHash);
        for (uint256 i; i < proof.path.length; ++i) {
            node = _branch(node, proof.path[i]);
        }
        return row != FOOTER && it.rowGrants >> step & 1 == 1 && node == it.rowsRoot;
    }

    function leaf(uint8 row, address account, bytes32 noteHash) internal pure returns (bytes32) {
        return keccak256(abi.encodePacked(uint8(0), row, account, noteHash));
    }

    /// @param nodes The rows' leaves, which it overwrites.
    function root(bytes32[] memory nodes) internal pure returns (bytes32) {
        for (uint256 count = nodes.length; count > 1; count = (count + 1) / 2) {
            for (uint256 i; i < count; i += 2) {
                nodes[i / 2] = i + 1 < count ? _branch(nodes[i], nodes[i + 1]) : nodes[i];
            }
        }
        return nodes.length == 0 ? bytes32(0) : nodes[0];
    }

    function _branch(bytes32 a, bytes32 b) private pure returns (bytes32) {
        return keccak256(abi.encodePacked(uint8(1), a < b ? a : b, a < b ? b : a));
    }
}
