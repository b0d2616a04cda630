// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Restores} from "../lib/Restores.sol";
import {State} from "./State.sol";

/// @title Keeping payments reversible until an officer has checked them
/// @notice A funding covers all that is due, so none is finalized while any run is held.
/// A release lifts every hold, but only for what its officer saw: it lapses after an hour, and at any
/// change that would make its funding stale.
/// @dev A run that no code has marked counts as held, which is the side that loses nothing. One from
/// before a restore of the ledger counts as stopped, since a lost block may have stopped it.
abstract contract Holds is State {
    struct Dues {
        /// @dev What `release` names.
        uint64 version;
        uint24[] heldRuns;
        /// @dev The block of the latest `FundingRequested`, or 0 if that is stale.
        uint64 requestedAt;
        /// @dev A held run that `hold`, `cancel` or a restore has stopped, or 0. No client releases it unasked.
        uint24 stoppedRun;
    }

    event RunsHeld(uint24[] runs);
    event HoldsReleased(uint64 duesVersion);

    error RunHeld(uint24 run);
    error StaleDues();
    error FundingExpired();
    error WithdrawalVoid(address to);

    /// @notice Holds runs that are due already, and voids any release that is on its way.
    function hold(uint24[] calldata runs) external only(OFFICERS) {
        for (uint256 i; i < runs.length; ++i) {
            require(_fundedRuns < runs[i] && runs[i] <= _runCount, StaleDues());
            _stop(runs[i]);
        }
        emit RunsHeld(runs);
    }

    /// @notice Lets a funding pay all that is due, unless that has changed since it was seen.
    function release(uint64 version) public only(OFFICERS) {
        require(version == _duesVersion, StaleDues());
        _checkWithdrawal();
        (_wantedAt, _releaseMark) = (uint40(block.timestamp), Restores.mark());
        _releasedUntil = uint40(block.timestamp + REQUEST_LIFETIME);
        emit HoldsReleased(version);
    }

    function dues() external view returns (Dues memory found) {
        (found.version, found.heldRuns) = (_duesVersion, _heldRuns());
        if (_requestMark == Restores.mark()) found.requestedAt = _requestedAt;
        for (uint256 i; i < found.heldRuns.length; ++i) {
            Hold storage it = _holds[found.heldRuns[i]];
            if (it.isStopped || it.mark != Restores.mark()) found.stoppedRun = found.heldRuns[i];
        }
    }

    /// @notice Whether a withdrawal waits from before a restore. A lost block may have called it off.
    function isWithdrawalVoid() public view returns (bool) {
        return _withdrawal.to != address(0) && _withdrawalMark != Restores.mark();
    }

    function _checkReleased() internal view {
        uint24[] memory held = _heldRuns();
        if (held.length != 0) revert RunHeld(held[0]);
        // Whoever could start the hour again need not keep to it.
        bool isInTime = block.timestamp <= _wantedAt + REQUEST_LIFETIME;
        uint256 roles = _hasEarlierReader() ? OFFICERS : INSIDERS;
        require(isInTime || _rolesOf(_sender()) & roles != 0, FundingExpired());
        _checkWithdrawal();
    }

    function _checkWithdrawal() private view {
        require(!isWithdrawalVoid(), WithdrawalVoid(_withdrawal.to));
    }

    function _heldRuns() private view returns (uint24[] memory held) {
        (uint256 count, uint64 mark) = (0, Restores.mark());
        if (block.timestamp <= _releasedUntil && _releaseMark == mark) return held;
        held = new uint24[](_runCount - _fundedRuns);
        for (uint24 run = _fundedRuns + 1; run <= _runCount; ++run) {
            bool isHeld = !_isFree(run) || _holds[run].mark != mark;
            if (isHeld && _runs[run].payments != 0) held[count++] = run;
        }
        assembly ("memory-safe") {
            mstore(held, count)
        }
    }
}
