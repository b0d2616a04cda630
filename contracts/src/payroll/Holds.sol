// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Restores} from "../lib/Restores.sol";
import {State} from "./State.sol";

/// @title Keeping payments reversible until an officer has checked them
/// @notice A funding covers all that is due, so none is finalized while any run is held.
/// @dev A run is held while its `Hold` has the present count of releases. So one write lifts every hold,
/// and a run that no code has marked counts as held, which is the side that loses nothing. So does
/// one from before a restore of the ledger, since a lost block may have held or reversed it.
abstract contract Holds is State {
    struct Dues {
        /// @dev What `release` names.
        uint64 version;
        uint24[] heldRuns;
        /// @dev The block of the latest `FundingRequested`, or 0 if that is stale.
        uint64 requestedAt;
        /// @dev A held run that `hold` or `cancel` has stopped, or 0. No client releases it unasked.
        uint24 stoppedRun;
    }

    event RunsHeld(uint24[] runs);
    event HoldsReleased(uint64 duesVersion);

    error RunHeld(uint24 run);
    error StaleDues();
    error FundingExpired();

    /// @notice Holds runs that are due already, and voids any release that is on its way.
    function hold(uint24[] calldata runs) external only(OFFICERS) {
        for (uint256 i; i < runs.length; ++i) {
            require(_fundedRuns < runs[i] && runs[i] <= _runCount, StaleDues());
            _stop(runs[i]);
        }
        emit RunsHeld(runs);
    }

    /// @notice Lets a funding pay all that is due, unless that has changed since it was seen.
    function release(uint64 version) external only(OFFICERS) {
        require(version == _duesVersion, StaleDues());
        (_releases, _wantedAt) = (_releases + 1, uint40(block.timestamp));
        _releaseMark = Restores.mark();
        emit HoldsReleased(version);
    }

    function dues() external view returns (Dues memory found) {
        (found.version, found.heldRuns) = (_duesVersion, _heldRuns());
        if (_requestMark == Restores.mark()) found.requestedAt = _requestedAt;
        for (uint256 i; i < found.heldRuns.length; ++i) {
            if (_holds[found.heldRuns[i]].isStopped) found.stoppedRun = found.heldRuns[i];
        }
    }

    function _checkReleased() internal view {
        uint24[] memory held = _heldRuns();
        if (held.length != 0) revert RunHeld(held[0]);
        require(block.timestamp <= _wantedAt + REQUEST_LIFETIME, FundingExpired());
    }

    function _heldRuns() private view returns (uint24[] memory held) {
        held = new uint24[](_runCount - _fundedRuns);
        (uint256 count, uint64 mark) = (0, Restores.mark());
        for (uint24 run = _fundedRuns + 1; run <= _runCount; ++run) {
            bool isHeld = _holds[run].releases == _releases || _holds[run].mark != mark
                && _releaseMark != mark;
            if (isHeld && _runs[run].payments != 0) held[count++] = run;
        }
        assembly ("memory-safe") {
            mstore(held, count)
        }
    }
}
