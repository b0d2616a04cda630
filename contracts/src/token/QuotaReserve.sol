// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Veil} from "../Veil.sol";
import {Quotas} from "../executor/Quotas.sol";

/// @title Whose work a token's quota pays for
/// @notice Accounts are free, so a limit for each would be none. Anyone may use the upper half of the
/// bucket. The lower half, and so the refill, is kept for those whom a firm with a quota has paid.
library QuotaReserve {
    struct Rights {
        mapping(address account => uint256 calls) left;
    }

    /// @dev Enough to take the pay in, and spend it in several parts.
    uint256 private constant CALLS_PER_PAYOUT = 8;

    function hasQuota(address firm) internal view returns (bool) {
        return _quotas().grantorOf(firm).hasQuota;
    }

    /// @notice For a payout by a firm that has a quota.
    function notePayout(Rights storage rights, address to) internal {
        rights.left[to] = CALLS_PER_PAYOUT;
    }

    /// @notice Whether the next program of `account` is sponsored.
    function admit(Rights storage rights, address account) internal returns (bool) {
        Quotas.Quota memory quota = _quotas().quotaOf(address(this));
        if (quota.availableMs >= quota.capacityMs / 2) return true;
        if (rights.left[account] == 0) return false;
        --rights.left[account];
        return true;
    }

    function _quotas() private view returns (Quotas) {
        return Quotas(address(Veil._executor()));
    }
}
