// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {eint} from "../../src/Veil.sol";
import {Approvals} from "../../src/payroll/Approvals.sol";
import {Credit} from "../../src/payroll/Credit.sol";
import {Founding} from "../../src/payroll/Founding.sol";
import {Holds} from "../../src/payroll/Holds.sol";
import {Reversals} from "../../src/payroll/Reversals.sol";
import {Staffing} from "../../src/payroll/Staffing.sol";
import {Treasury} from "../../src/payroll/Treasury.sol";
import {Officers} from "../../src/payroll/Types.sol";
import {vm} from "../support/Test.sol";
import {BackedOffice} from "./BackedOffice.sol";

/// @dev Money that is on its way goes no further than its officers have said.
contract FirmHoldsTest is BackedOffice {
    int256 private constant NET_PAY = int256(SALARY) * NET_RATE;

    function setUp() public override {
        super.setUp();
        _deposit(100_000e6);
        _fund();
    }

    function test_noFundingPaysAHeldRunUntilAnOfficerReleasesIt() public {
        _hold(0, BOB);
        _pay(0, ANN, 0);
        _pay(1, ANN, 0);
        bytes memory finalize = _finalizing(_requestFunding());
        vm.assertEq(firm.dues().requestedAt, block.number);
        _fails(BOSS, finalize, Holds.RunHeld.selector);
        vm.assertEq(_collect(BOB), 0);
        _releaseHolds();
        _send(finalize);
        vm.assertEq(_collect(BOB), NET_PAY);
        vm.assertEq(uint256(firm.dues().requestedAt), 0);
    }

    function test_aReleaseIsOfWhatWasSeenAndOfNothingLater() public {
        _hold(0, BOB);
        bytes memory release = abi.encodeCall(Holds.release, (firm.dues().version));
        bytes[3] memory changes = [
            _paying(_day(0), _bonus(ANN, 0)),
            abi.encodeCall(Reversals.reverse, (0, _last())),
            _withdrawing("key", BOSS, 1)
        ];
        for (uint256 i; i < changes.length; ++i) {
            uint256 snapshot = vm.snapshotState();
            _do(changes[i]);
            _fails(BOSS, release, Holds.StaleDues.selector);
            vm.revertToState(snapshot);
        }
        _deposit(1);
        vm.prank(BOSS);
        _send(release);
        _hold(0, ANN);
        _fails(BOSS, _finalizing(_requestFunding()), Holds.RunHeld.selector);
    }

    function test_aReleaseThatPaidNothingLeavesTheHoldsAsTheyWere() public {
        _hold(0, BOB);
        _releaseHolds();
        _pay(0, ANN, 0);
        _fails(OUTSIDER, _finalizing(_requestFunding()), Holds.RunHeld.selector);
        _releaseHolds();
        _do(_newLimit(1));
        _fails(OUTSIDER, _finalizing(_requestFunding()), Holds.RunHeld.selector);
        _releaseHolds();
        vm.warp(block.timestamp + 1 hours + 1);
        _fails(OUTSIDER, _finalizing(_requestFunding()), Holds.RunHeld.selector);
    }

    function test_aRunWhosePaymentsAreAllReversedHoldsNothingUp() public {
        _hold(0, BOB);
        _reverse(0, _last());
        vm.assertEq(firm.dues().heldRuns.length, 0);
        _do(abi.encodeCall(Founding.startYear, (2028)));
        vm.assertEq(_collect(BOB), 0);
        _pay(0, BOB, 0);
        _fund();
        vm.assertEq(_collect(BOB), NET_PAY);
    }

    function test_aWithdrawalIsCalledOffByItsKeyOrItsApprovalOrAHandoverEvenUnderAHold() public {
        _hold(0, BOB);
        int256 treasury = _treasury();
        (bytes[] memory steps, bytes32 id) =
            _approve(_one(_withdrawing("out", OUTSIDER, 3_000_000)));
        _send(steps[0]);
        vm.assertEq(_open(firm.pendingWithdrawal().amount, address(this)), 30_000e6);
        _fails(
            BOSS,
            abi.encodeCall(Treasury.callOffWithdrawal, ("other")),
            Treasury.NoSuchWithdrawal.selector
        );
        _do(abi.encodeCall(Approvals.cancel, ("other")));
        vm.assertEq(firm.pendingWithdrawal().to, OUTSIDER);

        bytes[3] memory ways = [
            abi.encodeCall(Treasury.callOffWithdrawal, ("out")),
            abi.encodeCall(Approvals.cancel, (id)),
            _approved(
                _handover(Officers(vm.addr(77), BOSS, address(this)), [uint256(77), BOSS_KEY])
            )
        ];
        for (uint256 i; i < ways.length; ++i) {
            uint256 snapshot = vm.snapshotState();
            vm.prank(BOSS);
            _send(ways[i]);
            _releaseHolds();
            _fund();
            vm.assertTrue(_treasury() == treasury && _tokens(OUTSIDER) == 0);
            vm.assertEq(uint256(firm.doneAt(address(firm), "out")), 0);
            vm.revertToState(snapshot);
        }
    }

    function test_endedCreditGivesNoAdvanceOfZeroUntilThereIsANewLimit() public {
        eint open = _ask(_request(0, LIMIT));
        _do(abi.encodeCall(Staffing.endCredit, (_only(ANN))));
        _assertUnsettled(open, Credit.StaleHeadroom.selector);
        _assertCannotDraw(Credit.NoCredit.selector);
        _do(_newLimit(LIMIT));
        _fund();
        _advance(1, LIMIT - 1);
    }
}
