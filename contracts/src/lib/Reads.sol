// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

/// @title The lists of handles in a read
library Reads {
    /// @dev The reader of public values, whose key is no secret.
    address internal constant ANYONE = 0xA51250c6177ff3aa689d16ca115cB854AC246709;
    /// @notice The most handles in a read or a permanent grant, and the most lists that a read shows.
    uint256 internal constant MAX_HANDLES = 32;

    function isWellFormed(bytes32[] calldata handles, bytes32[][] calldata grants)
        internal
        pure
        returns (bool isWithin)
    {
        isWithin = fits(handles) && grants.length <= MAX_HANDLES;
        for (uint256 i; isWithin && i < grants.length; ++i) {
            isWithin = fits(grants[i]);
        }
    }

    function fits(bytes32[] calldata list) internal pure returns (bool) {
        return list.length != 0 && list.length <= MAX_HANDLES;
    }

    /// @dev In assembly because one read can take thousands of comparisons, at a gateway's expense.
    function contains(bytes32[] calldata list, bytes32 handle) internal pure returns (bool found) {
        assembly ("memory-safe") {
            let position := list.offset
            let end := add(position, shl(5, list.length))
            for {} and(lt(position, end), iszero(eq(calldataload(position), handle))) {} {
                position := add(position, 32)
            }
            found := lt(position, end)
        }
    }
}
