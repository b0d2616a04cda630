// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

/// @title Handles packed end to end in `bytes`
/// @dev Solidity copies `bytes` into a call or an event at once, but an array item by item. A
/// payment's operands and results would pay 13,000 gas for that.
library Words {
    /// @notice An empty list, to which `room` words can be pushed.
    function withRoom(uint256 room) internal pure returns (bytes memory list) {
        assembly ("memory-safe") {
            list := mload(0x40)
            mstore(list, 0)
            mstore(0x40, add(list, shl(5, add(room, 1))))
        }
    }

    function push(bytes memory list, bytes32 word) internal pure {
        assembly ("memory-safe") {
            mstore(list, add(mload(list), 32))
            mstore(add(list, mload(list)), word)
        }
    }

    /// @notice The 32 bytes from `position` on, whether or not the list has them all.
    function wordAt(bytes memory list, uint256 position) internal pure returns (bytes32 word) {
        assembly ("memory-safe") {
            word := mload(add(add(list, 32), position))
        }
    }
}
