// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {eint} from "../Veil.sol";
import {SUMS} from "./Types.sol";

/// @title What a sender says that workers' sums are, for the length of one transaction
/// @dev Nothing trusts them. See `Sums._recallSums`.
library Hints {
    struct Hint {
        address account;
        eint[SUMS] sums;
    }

    function store(Hint[] calldata hints) internal {
        for (uint256 i; i < hints.length; ++i) {
            Hint calldata hint = hints[i];
            for (uint256 index; index < SUMS; ++index) {
                (bytes32 slot, eint sum) = (_slot(hint.account, index), hint.sums[index]);
                assembly ("memory-safe") {
                    tstore(slot, sum)
                }
            }
        }
    }

    /// @dev Empty if none were stored.
    function load(address account) internal view returns (eint[] memory sums) {
        if (!_load(account, 0).isInitialized()) return sums;
        sums = new eint[](SUMS);
        for (uint256 i; i < SUMS; ++i) {
            sums[i] = _load(account, i);
        }
    }

    function _load(address account, uint256 index) private view returns (eint sum) {
        bytes32 slot = _slot(account, index);
        assembly ("memory-safe") {
            sum := tload(slot)
        }
    }

    function _slot(address account, uint256 index) private pure returns (bytes32) {
        return bytes32("hint") | bytes32(uint256(uint160(account)) << 8 | index);
    }
}
