// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {eint} from "../Veil.sol";
import {Bindings} from "./Bindings.sol";
import {State} from "./State.sol";
import {SECRET_LIMBS} from "./Types.sol";

/// @title What clients need to keep texts from former keys, and proposals from everybody else
abstract contract Secrets is State {
    /// @notice Keeps the key that the officers seal proposals under, unless they have one. `secretOf`
    /// the firm gives it, until the officers change.
    /// @dev An approver may not, or it could bring back the key of earlier officers, and so read it.
    /// Nor may a step, which officers who leave could send along with their handover.
    /// @param halves Encrypted for `Bindings.worker` of the firm.
    function keepProposalKey(bytes[2] calldata halves) external only(EMPLOYER | READER) {
        require(_sender() != address(this), NotAnOfficer(address(this)));
        eint[2] storage key = _workerSecrets[address(this)];
        if (key[0].isInitialized()) return;
        for (uint256 i; i < 2; ++i) {
            eint half = _input(halves[i], SECRET_LIMBS, Bindings.worker(address(this)));
            key[i] = _keep(half, _officers.reader);
            if (_officers.approver != address(0)) _show(half, _officers.approver);
        }
    }

    /// @notice Grants it to the key that reads for an officer who is a contract wallet.
    function showProposalKey(address reader) external only(OFFICERS) {
        _show(_workerSecrets[address(this)][0], reader);
        _show(_workerSecrets[address(this)][1], reader);
    }

    /// @notice How often each worker's reader has changed, or for the firm itself its officers. A
    /// profile's secret from before a change is known to a former key, so clients renew it.
    function keyChangesOf(address[] calldata accounts)
        external
        view
        returns (uint32[] memory page)
    {
        page = new uint32[](accounts.length);
        for (uint256 i; i < accounts.length; ++i) {
            page[i] = _keyChanges[accounts[i]];
        }
    }

    /// @notice Whether a worker was ever taken over, even if its hired key has it back by now.
    function wasRecovered(address account) external view returns (bool) {
        return _workers[account].owner != address(0);
    }

    /// @notice The block in which a key last stopped getting a worker's money. The code of 0.2.0
    /// left it zero.
    function leftAt(address account, address key) external view returns (uint256) {
        return _leftAt[account][key];
    }
}
