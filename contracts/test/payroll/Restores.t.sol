// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {eint} from "../../src/Veil.sol";
import {Approvals} from "../../src/payroll/Approvals.sol";
import {Credit} from "../../src/payroll/Credit.sol";
import {Fundings} from "../../src/payroll/Fundings.sol";
import {Holds} from "../../src/payroll/Holds.sol";
import {State} from "../../src/payroll/State.sol";
import {Officers} from "../../src/payroll/Types.sol";
import {WorkerKeys} from "../../src/payroll/WorkerKeys.sol";
import {vm} from "../support/Test.sol";
import {BackedOffice} from "./BackedOffice.sol";

/// @dev Whoever saw the blocks that a restore has lost can send their calls again.
contract FirmRestoresTest is BackedOffice {
    function test_aRestoreVoidsApprovalsConsentsRelayedCallsAndOpenRequests() public {
        _fund();
        bytes memory step = _approved(_dismissal(BOB));
        bytes memory handover =
            _handover(Officers(vm.addr(77), address(0), OUTSIDER), [uint256(77), 0]);
        bytes memory naming = abi.encodeCall(WorkerKeys.setKeys, (ANN, ANN, OUTSIDER, ""));
        bytes memory relayed = _relayed(ANN, ANN_KEY, naming);
        bytes memory funding = _finalizing(_requestFunding());
        eint request = _ask(_request(1, LIMIT - 1));
        _markRestored();

        _fails(OUTSIDER, step, State.StaleTerms.selector);
        _refuse(handover, Approvals.NotSignedBy.selector);
        _fails(OUTSIDER, relayed, Approvals.NotSignedBy.selector);
        _fails(OUTSIDER, funding, Fundings.StaleTreasury.selector);
        _assertUnsettled(request, Credit.UnknownAdvance.selector);

        bytes[] memory steps = new bytes[](2);
        (steps[0], steps[1]) = (_dismissal(BOB), _hiring(OUTSIDER, SALARY, 0));
        (steps,) = _approve(steps);
        _send(steps[0]);
        _send(steps[1]);
        _send(_relayed(ANN, ANN_KEY, naming));
        _fund();
        _advance(1, LIMIT - 1);
    }

    function test_aRestoreHoldsWhatWasDueAndVoidsAWaitingWithdrawalAndTheProofThatWasLeft() public {
        _deposit(100_000e6);
        _do(_withdrawing("out", OUTSIDER, 700));
        _pay(0, BOB, 0);
        _requestFunding();
        _markRestored();

        vm.assertEq(uint256(firm.dues().requestedAt), 0);
        bytes memory funding = _finalizing(_requestFunding());
        vm.assertEq(firm.dues().requestedAt, block.number);
        _fails(OUTSIDER, funding, Holds.RunHeld.selector);
        bytes memory release = abi.encodeCall(Holds.release, (firm.dues().version));
        _fails(BOSS, release, Holds.WithdrawalVoid.selector);
        vm.prank(BOSS);
        firm.callOffWithdrawal("out");
        _do(_withdrawing("out", OUTSIDER, 700));
        _pay(1, BOB, 0);
        _releaseHolds();
        _fund();
        vm.assertEq(_tokens(OUTSIDER), 700 * CENT);
    }

    function test_noFundingPaysAWithdrawalFromBeforeARestore() public {
        _deposit(100_000e6);
        _do(_withdrawing("out", OUTSIDER, 700));
        _markRestored();
        _fails(OUTSIDER, _finalizing(_requestFunding()), Holds.WithdrawalVoid.selector);
    }

    function test_aRunFromBeforeARestoreCountsAsStoppedSinceItsCancellationMayBeLost() public {
        _pay(0, BOB, 0);
        _releaseHolds();
        _markRestored();
        vm.assertEq(uint256(firm.dues().stoppedRun), 1);
    }
}
