// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

/// @title Knowing whom a mistyped address meant
/// @notice Fewer than 2^18 addresses lie within two digits of a given one, so finding a key for any
/// of them takes 2^142 tries. Whoever has such a key had it before the address was typed.
library Typos {
    /// @dev Two wrong digits, which covers two that were swapped.
    uint256 private constant MAX_WRONG_DIGITS = 2;

    /// @notice Whether `typed` is `key`, or `key` mistyped. Zero means nobody.
    function means(address typed, address key) internal pure returns (bool) {
        uint256 wrong;
        for (uint160 rest = uint160(typed) ^ uint160(key); rest != 0; rest >>= 4) {
            if (rest & 0xf != 0 && ++wrong > MAX_WRONG_DIGITS) return false;
        }
        return typed != address(0);
    }
}
