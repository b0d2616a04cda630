// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

/// @title The keys whose tokens an account has taken over
library Lineage {
    struct Former {
        address key;
        /// @dev The block of the handover. What the key does later may be a thief's doing.
        uint64 until;
    }

    /// @dev Only the latest count, so that no lineage makes a spend too dear.
    uint256 private constant REMEMBERED = 8;

    /// @notice Adds `key` and its own former keys to `heirs`.
    function inherit(Former[] storage heirs, address key, Former[] storage itsOwn) internal {
        Former[] memory earlier = latest(itsOwn);
        for (uint256 i; i < earlier.length; ++i) {
            _add(heirs, earlier[i]);
        }
        _add(heirs, Former(key, uint64(block.number)));
    }

    function latest(Former[] storage all) internal view returns (Former[] memory some) {
        uint256 first = _first(all);
        some = new Former[](all.length - first);
        for (uint256 i; i < some.length; ++i) {
            some[i] = all[first + i];
        }
    }

    function _add(Former[] storage all, Former memory next) private {
        for (uint256 i = _first(all); i < all.length; ++i) {
            if (all[i].key != next.key) continue;
            if (all[i].until < next.until) all[i].until = next.until;
            return;
        }
        all.push(next);
    }

    function _first(Former[] storage all) private view returns (uint256) {
        return all.length > REMEMBERED ? all.length - REMEMBERED : 0;
    }
}
