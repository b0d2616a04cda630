// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {PayRuns} from "../src/apps/payroll/PayRuns.sol";
import {Staff} from "../src/apps/payroll/Staff.sol";
import {Firm} from "./support/Firm.sol";
import {vm} from "./support/Test.sol";

contract PayFilesTest is Firm {
    /// @dev The latest run that `_payFrom` has paid in.
    uint32 private latest;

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
        vm.assertEq(run.paidAt, 71);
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

    function test_whoeverAnAbandonedRunPaidIsNotPaidAgainWithItsRest() public {
        _payFrom(1, "january", ANN);
        payroll.abandonRun(1);
        _expectPaidForPeriod(ANN);
        _payFrom(2, "the rest", ANN);
        _expectPaidForPeriod(ANN);
        _send(2, _only(ANN), 0);
        vm.assertEq(_open(payroll.workerOf(ANN).balance, ANN), int256(SALARY) * NET_RATE);
    }

    function test_nobodyIsPaidTwiceForANamedPeriodWhateverRunsHaveFollowed() public {
        _payAlone(1, PayRuns.Start(0, 1, "2027-01", false), ANN);
        _payAlone(2, PayRuns.Start(1, 2, "2027-02", false), ANN);
        _payAlone(40, PayRuns.Start(2, 40, "2027-01", false), BOB);
        payroll.dismiss(ANN);
        _hire(ANN, SALARY, "");
        address[2] memory paid = [ANN, BOB];
        for (uint256 i; i < paid.length; ++i) {
            _expectPaidForPeriod(paid[i]);
            _payAlone(41, PayRuns.Start(40, 41, "2027-01", false), paid[i]);
            _expectPaidForPeriod(paid[i]);
            _payAlone(41, PayRuns.Start(40, 40, 0, false), paid[i]);
        }
        _payAlone(41, PayRuns.Start(40, 41, "2027-01 correction", false), ANN);
        vm.assertEq(_open(payroll.workerOf(ANN).balance, ANN), 3 * int256(SALARY) * NET_RATE);
    }

    function test_aPeriodsFirstRunDoesNotPayThoseWhomALaterOneHas() public {
        _send(1, _only(ANN), 0);
        _payAlone(2, PayRuns.Start(1, 1, 0, false), BOB);
        _expectPaidForPeriod(BOB);
        _send(1, _only(BOB), 0);
    }

    function test_aRunBeginsOnlyIfNoOtherHasSinceItWasChecked() public {
        _payAlone(1, PayRuns.Start(0, 1, 0, false), ANN);
        vm.expectRevert(abi.encodeWithSelector(PayRuns.RunSuperseded.selector, 1));
        _payAlone(2, PayRuns.Start(0, 2, 0, false), ANN);
    }

    function test_allWorkersOfARunArePaidInOneTaxYear() public {
        _payFrom(1, "december", ANN);
        vm.expectPartialRevert(PayRuns.RunUnfinished.selector);
        payroll.startYear(2028, 1);
        _payFrom(1, "december", BOB);
        vm.assertTrue(payroll.taxesOf(BOB, 2027)[0].isInitialized());
        payroll.startYear(2028, 1);
    }

    function test_allWorkersOfARunArePaidAtTheSameRates() public {
        _payFrom(1, "december", ANN);
        try payroll.setRates(payroll.termsVersion(), PayRuns.Rates(1_000, 0, 0, 0)) {} catch {}
        _payFrom(1, "december", BOB);
        vm.assertEq(_open(payroll.workerOf(BOB).balance, BOB), int256(SALARY) * NET_RATE);
    }

    function test_aYearDoesNotEndOverARunThatWasNotChecked() public {
        _payFrom(1, "december", ANN);
        payroll.abandonRun(1);
        vm.expectPartialRevert(PayRuns.RunSuperseded.selector);
        payroll.startYear(2028, 0);
        payroll.startYear(2028, 1);
    }

    function test_aPeriodGoesOnInAnotherYearOnlyOnRequest() public {
        _payFrom(1, "december", ANN);
        payroll.abandonRun(1);
        payroll.startYear(2028, 1);
        _expectRestOnlyOnRequest();
    }

    function test_aPeriodGoesOnAtOtherRatesOnlyOnRequest() public {
        _payAlone(1, PayRuns.Start(0, 1, "2027-12", false), ANN);
        payroll.setRates(payroll.termsVersion(), PayRuns.Rates(1_000, 0, 0, 0));
        _expectRestOnlyOnRequest();
    }

    function test_aFirmThatHasNamedAPeriodNamesEachNewOne() public {
        _payAlone(1, PayRuns.Start(0, 1, "2027-01", false), ANN);
        vm.expectPartialRevert(PayRuns.PeriodUnnamed.selector);
        _payAlone(2, PayRuns.Start(1, 2, 0, false), ANN);
        vm.expectPartialRevert(PayRuns.PeriodUnnamed.selector);
        _send(2, _only(ANN), 0);
        _payAlone(2, PayRuns.Start(1, 2, "2027-02", false), ANN);
    }

    function test_aRunGoesOnOnlyForThePeriodThatItBeganWith() public {
        _payFrom(1, "the usual", ANN);
        payroll.abandonRun(1);
        PayRuns.PayFile memory file = PayRuns.PayFile("the usual", 2);
        _payOne(2, file, PayRuns.Start(1, 2, "2027-02", false), ANN);
        vm.expectPartialRevert(PayRuns.RunOfAnotherPeriod.selector);
        _payOne(2, file, PayRuns.Start(1, 1, 0, false), BOB);
        vm.expectPartialRevert(PayRuns.RunOfAnotherPeriod.selector);
        _payOne(2, file, PayRuns.Start(1, 2, "2027-03", false), BOB);
        _payOne(2, file, PayRuns.Start(1, 2, "2027-02", false), BOB);
    }

    function test_aRestDoesNotGoOnAsANewPeriod() public {
        _payFrom(1, "january", ANN);
        payroll.abandonRun(1);
        PayRuns.PayFile memory file = PayRuns.PayFile("the rest", 1);
        _payOne(2, file, PayRuns.Start(1, 1, 0, false), BOB);
        vm.expectPartialRevert(PayRuns.RunOfAnotherPeriod.selector);
        _payOne(2, file, PayRuns.Start(1, 2, 0, false), BOB);
        _payOne(2, file, PayRuns.Start(1, 1, 0, false), BOB);
    }

    function test_noSlipUsesUpTheRunNumbersOrTheYears() public {
        vm.expectPartialRevert(PayRuns.RunTooFarAhead.selector);
        _send(type(uint32).max, _only(ANN), 0);
        vm.expectPartialRevert(PayRuns.YearNotNext.selector);
        payroll.startYear(2082, 0);
    }

    function test_aHireThatWasHeldUpDoesNotUndoADismissal() public {
        Staff.Hire[] memory hires = new Staff.Hire[](1);
        hires[0] = Staff.Hire(BOB, _encrypt(SALARY), "");
        payroll.dismiss(BOB);
        vm.expectPartialRevert(Staff.WasDismissed.selector);
        payroll.hire(0, 0, hires);

        uint64 checked = payroll.workerOf(BOB).salarySetAt;
        vm.roll(checked + 1);
        payroll.hire(0, checked, hires);
        payroll.dismiss(BOB);
        vm.expectPartialRevert(Staff.WasDismissed.selector);
        payroll.hire(0, checked, hires);
    }

    function _expectRestOnlyOnRequest() private {
        vm.expectPartialRevert(PayRuns.PeriodBeforeChange.selector);
        _payAlone(2, PayRuns.Start(1, 1, 0, false), BOB);
        _expectPaidForPeriod(ANN);
        _payAlone(2, PayRuns.Start(1, 1, 0, true), ANN);
        _payAlone(2, PayRuns.Start(1, 1, 0, true), BOB);
    }

    function _expectPaidForPeriod(address worker) private {
        vm.expectRevert(abi.encodeWithSelector(PayRuns.PaidForPeriod.selector, worker));
    }

    /// @dev One of the two workers of a file.
    function _payFrom(uint32 run, bytes16 fingerprint, address worker) private {
        _payOne(run, PayRuns.PayFile(fingerprint, 2), PayRuns.Start(latest, 0, 0, false), worker);
    }

    /// @dev A whole run, from a file of its own.
    function _payAlone(uint32 run, PayRuns.Start memory start, address worker) private {
        _payOne(run, PayRuns.PayFile(bytes16(uint128(run)), 1), start, worker);
    }

    function _payOne(
        uint32 run,
        PayRuns.PayFile memory file,
        PayRuns.Start memory start,
        address worker
    ) private {
        bytes[] memory bonuses = new bytes[](1);
        bonuses[0] = _encrypt(0);
        payroll.payFromFile(run, file, start, _only(worker), bonuses);
        latest = payroll.latestRun();
    }
}
