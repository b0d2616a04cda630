// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {eint} from "../Veil.sol";

/// @notice An account's pending credits. It lies where earlier code had an array, and has its layout.
/// @dev Writing a slot that is zero costs four times as much. So an emptied list keeps its old items,
/// and a bit beside its length, and a payee who takes in each payday's credit costs the next one less.
struct Credits {
    uint248 length;
    bool wasUsed;
}

using CreditLists for Credits global;

library CreditLists {
    /// @param position Below the length.
    function get(Credits storage list, uint256 position) internal view returns (eint credit) {
        uint256 slot = _slotOf(list, position);
        assembly ("memory-safe") {
            credit := sload(slot)
        }
    }

    function push(Credits storage list, eint credit) internal {
        _set(list, list.length, credit);
        (list.length, list.wasUsed) = (list.length + 1, true);
    }

    /// @notice The last credit takes its place.
    /// @param position Below the length.
    function remove(Credits storage list, uint256 position) internal returns (eint credit) {
        credit = get(list, position);
        _set(list, position, get(list, --list.length));
    }

    function _set(Credits storage list, uint256 position, eint credit) private {
        uint256 slot = _slotOf(list, position);
        assembly ("memory-safe") {
            sstore(slot, credit)
        }
    }

    function _slotOf(Credits storage list, uint256 position) private pure returns (uint256 slot) {
        assembly ("memory-safe") {
            mstore(0, list.slot)
            slot := add(keccak256(0, 32), position)
        }
    }
}
