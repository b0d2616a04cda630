// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Restores} from "../lib/Restores.sol";
import {State} from "./State.sol";

/// @title Spares that were named before the latest restore of the ledger
/// @notice A lost block may have replaced such a spare. Yet it cannot be void, since an owner whose key
/// is lost could never name it again. So it only announces its takeover, and may take over once the
/// owner's key has then been idle for `NOTICE`.
abstract contract Revivals is State {
    struct Doubt {
        bool predatesRestore;
        /// @dev When it may take over, in Unix seconds. Zero unless its announcement stands.
        uint40 opensAt;
    }

    /// @dev Longer than the gap between two monthly paydays.
    uint256 private constant NOTICE = 35 days;

    event TakeoverAnnounced(address indexed spare, uint40 opensAt);

    error TakeoverWaits(uint40 opensAt);

    /// @dev Says whether the caller may take over now, and otherwise announces it.
    /// @param activity Changes whenever the owner's key is used.
    function _servesNotice(Naming storage naming, uint256 activity) internal returns (bool) {
        Doubt memory doubt = _doubt(naming, activity);
        if (!doubt.predatesRestore) return true;
        if (doubt.opensAt != 0) {
            require(block.timestamp >= doubt.opensAt, TakeoverWaits(doubt.opensAt));
            return true;
        }
        // forge-lint: disable-next-line(unsafe-typecast)
        (naming.opensAt, naming.idleAs) = (uint40(block.timestamp + NOTICE), _stamp(activity));
        emit TakeoverAnnounced(_sender(), naming.opensAt);
        return false;
    }

    function _doubt(Naming storage naming, uint256 activity) internal view returns (Doubt memory) {
        if (naming.mark == Restores.mark()) return Doubt(false, 0);
        return Doubt(true, naming.idleAs == _stamp(activity) ? naming.opensAt : 0);
    }

    function _renew(Naming storage naming) internal {
        (naming.mark, naming.opensAt) = (Restores.mark(), 0);
    }

    /// @dev A second restore may have lost the owner's objection, so it voids an announcement too.
    function _stamp(uint256 activity) private view returns (uint128) {
        // A count and a block number are far below 2^128.
        // forge-lint: disable-next-line(unsafe-typecast)
        return uint128(activity) + Restores.mark();
    }
}
