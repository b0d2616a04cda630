// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {PayRuns} from "../src/apps/payroll/PayRuns.sol";
import {Firm} from "./support/Firm.sol";
import {vm} from "./support/Test.sol";

contract PayFilesTest is Firm {
    function test_aRunGoesOnOnlyWithTheFileThatBeganIt() public {
        vm.roll(70);
        _payFrom(1, "january", ANN);
        vm.roll(71);
        vm.expectRevert(abi.encodeWithSelector(PayRuns.RunOfAnotherFile.selector, 1));
        _payFrom(1, "february", BOB);
        vm.expectRevert(abi.encodeWithSelector(PayRuns.RunOfAnotherFile.selector, 1));
        _send(1, _only(BOB), 0);

        _payFrom(1, "january", ANN);
        _payFrom(1, "january", BOB);
        PayRuns.Run memory run = payroll.runOf(1);
        vm.assertEq(run.workersPaid, 2);
        vm.assertEq(run.size, 2);
        vm.assertEq(run.startedAt, 70);
    }

    function test_aRunThatNamedNoFileTakesNone() public {
        _send(1, _only(ANN), 0);
        vm.expectRevert(abi.encodeWithSelector(PayRuns.RunOfAnotherFile.selector, 1));
        _payFrom(1, "january", BOB);
    }

    function test_anAbandonedRunPaysNobodyMoreAndLetsTheNextBegin() public {
        _payFrom(1, "january", ANN);
        payroll.abandonRun(1);
        vm.expectRevert(abi.encodeWithSelector(PayRuns.RunWasAbandoned.selector, 1));
        _payFrom(1, "january", BOB);
        _payFrom(2, "the rest", BOB);
        vm.expectRevert(abi.encodeWithSelector(PayRuns.RunSuperseded.selector, 2));
        _payFrom(1, "january", BOB);
    }

    function test_onlyAnUnfinishedRunIsAbandoned() public {
        vm.expectPartialRevert(PayRuns.RunNotUnfinished.selector);
        payroll.abandonRun(1);
        _payFrom(1, "january", ANN);
        _payFrom(1, "january", BOB);
        vm.expectPartialRevert(PayRuns.RunNotUnfinished.selector);
        payroll.abandonRun(1);
    }

    function test_noOtherRunIsPaidWhileOneIsUnfinished() public {
        _payFrom(2, "january", ANN);
        bytes memory refusal = abi.encodeWithSignature("RunUnfinished(uint32)", 2);
        vm.expectRevert(refusal);
        _payFrom(3, "one line", BOB);
        vm.expectRevert(refusal);
        _send(1, _only(BOB), 0);
        _payFrom(2, "january", BOB);
        _payFrom(3, "one line", BOB);
    }

    function test_onlyTheEmployerPaysFromAFile() public {
        vm.prank(ANN);
        vm.expectRevert(abi.encodeWithSignature("NotEmployer(address)", ANN));
        _payFrom(1, "january", ANN);
    }

    function _payFrom(uint32 run, bytes16 fingerprint, address worker) private {
        bytes[] memory bonuses = new bytes[](1);
        bonuses[0] = _encrypt(0);
        payroll.payFromFile(run, PayRuns.PayFile(fingerprint, 2), _only(worker), bonuses);
    }
}
