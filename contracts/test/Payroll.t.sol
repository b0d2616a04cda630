// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {eint} from "../src/Veil.sol";
import {Payroll} from "../src/apps/Payroll.sol";
import {Advances} from "../src/apps/payroll/Advances.sol";
import {PayRuns} from "../src/apps/payroll/PayRuns.sol";
import {Staff} from "../src/apps/payroll/Staff.sol";
import {Op} from "../src/lib/Handles.sol";
import {Firm} from "./support/Firm.sol";
import {vm} from "./support/Test.sol";
import {Ran, Step} from "./support/Trace.sol";

/// @dev Each call is a transaction of its own, so a right that was not stored is missed.
/// forge-config: default.isolate = true
contract PayrollTest is Firm {
    function testFuzz_payslipsEqualThePlainArithmetic(
        uint32 salary,
        uint32[2] memory bonuses,
        uint16[4] memory rates
    ) public {
        int256 netRate = 10_000;
        for (uint256 i; i < 4; ++i) {
            rates[i] %= 2_501;
            netRate -= int16(rates[i]);
        }
        payroll.setRates(
            payroll.termsVersion(), PayRuns.Rates(rates[0], rates[1], rates[2], rates[3])
        );
        _setSalary(salary, 0);

        int256 centsToDate;
        PayRuns.Payslip memory slip;
        for (uint32 run; run < 2; ++run) {
            (slip,) = _pay(run, ANN, bonuses[run]);
            int256 cents = int256(uint256(salary) + bonuses[run]);
            centsToDate += cents;
            _assertSplit(slip.amounts, ANN, cents, rates, netRate);
            _assertSplit(slip.yearToDate, ANN, centsToDate, rates, netRate);
            _assertSplit(payroll.runOf(run).totals, address(this), cents, rates, netRate);
            vm.assertEq(_open(slip.balance, ANN), centsToDate * netRate);
        }
        int256 bonusToDate = _open(slip.bonusToDate, ANN);
        vm.assertEq(bonusToDate, int256(uint256(bonuses[0]) + bonuses[1]));
    }

    function test_everyPaymentMintsTwentySevenNewHandles() public {
        _assertMintsTwentySeven(1, ANN);
        _assertMintsTwentySeven(1, BOB);
        _assertMintsTwentySeven(2, ANN);
        _advance(1, LIMIT - 1);
        _assertMintsTwentySeven(3, ANN);
        payroll.startYear(2028, 3);
        _assertMintsTwentySeven(4, ANN);
    }

    function test_totalsAndTreasuryRunThroughEveryBatch() public {
        payroll.fund(_newKey(), _encrypt(2_000_000));
        _pay(1, ANN, 10);
        _pay(2, ANN, 0);
        _pay(1, BOB, 20);
        vm.assertEq(_open(payroll.runOf(1).totals.net, address(this)), 1_000_030 * NET_RATE);
        vm.assertEq(_open(payroll.runOf(2).totals.net, address(this)), 500_000 * NET_RATE);
        vm.assertEq(_open(payroll.treasury(), address(this)), 499_970 * 10_000);

        payroll.restartTreasury(_newKey(), _encrypt(5));
        _pay(3, BOB, 0);
        vm.assertEq(_open(payroll.treasury(), address(this)), -499_995 * 10_000);
    }

    function testFuzz_nobodyIsPaidTwiceInARun(uint32 run, uint32 other) public {
        (run, other) = (run % 100_000_001, other % 100_000_001);
        vm.assume(run != other);
        address[] memory workers = new address[](3);
        (workers[0], workers[1], workers[2]) = (ANN, ANN, BOB);
        _send(run, workers, 0);
        vm.assertFalse(payroll.arePaid(other, workers)[0]);
        _pay(other, ANN, 0);
        payroll.dismiss(ANN);
        _hire(ANN, SALARY, "");

        (, uint256 newHandles) = _pay(run, ANN, 0);
        vm.assertEq(newHandles, 0);
        vm.assertEq(payroll.runOf(run).workersPaid, 2);
        vm.assertEq(_open(payroll.workerOf(ANN).balance, ANN), 1_000_000 * NET_RATE);
    }

    function test_aPayslipIsForItsWorkerAlone() public {
        (PayRuns.Payslip memory slip,) = _pay(1, ANN, 0);
        eint[14] memory handles = abi.decode(abi.encode(slip), (eint[14]));
        for (uint256 i; i < handles.length; ++i) {
            vm.assertTrue(_canRead(handles[i], ANN));
            vm.assertFalse(executor.canUse(eint.unwrap(handles[i]), ANN));
            vm.assertFalse(_canRead(handles[i], BOB) || _canRead(handles[i], address(this)));
        }
        vm.assertFalse(_canRead(payroll.runOf(1).totals.net, ANN));
    }

    function test_peopleAreGrantedTheirOwnValuesForEver() public {
        (PayRuns.Payslip memory slip,) = _pay(1, ANN, 0);
        PayRuns.Run memory run = payroll.runOf(1);
        _assertGrantedAsOneList(abi.encode(slip), ANN);
        _assertGrantedAsOneList(abi.encode(run.totals, run.treasury), address(this));

        _advance(1, LIMIT - 1);
        Staff.Worker memory ann = payroll.workerOf(ANN);
        eint[5] memory own = [ann.salary, ann.limit, ann.headroom, ann.owed, ann.balance];
        for (uint256 i; i < own.length; ++i) {
            _assertGrantedAsOneList(abi.encode(own[i]), ANN);
        }
        _assertGrantedAsOneList(abi.encode(ann.salary), address(this));
    }

    function test_aPaymentIsOneProgramThatMarksTheNetPay() public {
        _send(1, _only(ANN), 0);
        Ran[] memory programs = _programs();
        vm.assertEq(programs.length, 1);
        vm.assertEq(programs[0].results.length, 27);
        vm.assertEq(programs[0].steps.length, 28);
        Step memory mark = programs[0].steps[12];
        vm.assertTrue(mark.op == Op.Mark);
        vm.assertEq(_open(eint.wrap(mark.a), ANN), 500_000 * NET_RATE);
    }

    function test_aNewYearRestartsTheYearToDateButNotTheBalance() public {
        _pay(1, ANN, 7);
        payroll.startYear(2028, 1);
        (PayRuns.Payslip memory slip,) = _pay(2, ANN, 0);
        vm.assertEq(_open(slip.yearToDate.net, ANN), 500_000 * NET_RATE);
        vm.assertEq(_open(slip.bonusToDate, ANN), 0);
        vm.assertEq(_open(slip.balance, ANN), 1_000_007 * NET_RATE);

        vm.expectPartialRevert(PayRuns.YearNotNext.selector);
        payroll.startYear(2028, 2);
    }

    function test_theWorstPaymentFitsARunAMillionTimes() public {
        // The rates whose bytes have the largest sum, of all that add up to 100% at most.
        payroll.setRates(payroll.termsVersion(), PayRuns.Rates(2_559, 2_559, 2_559, 2_303));
        for (uint256 i; i < payroll.MAX_ADVANCES_BETWEEN_PAYS(); ++i) {
            _advance(0, LIMIT);
        }
        (PayRuns.Payslip memory slip,) = _pay(1, ANN, 0);
        vm.assertTrue(uint256(slip.amounts.net.bound()) * 1_000_000 <= 2 ** 42);
    }

    function test_aFullBatchIsPaid() public {
        address[] memory workers = new address[](200);
        for (uint256 i; i < workers.length; ++i) {
            workers[i] = address(uint160(0x1000 + i));
            _hire(workers[i], i, "");
        }
        _send(1, workers, 0);
        vm.assertEq(_open(payroll.runOf(1).totals.net, address(this)), 19_900 * NET_RATE);

        vm.expectPartialRevert(Staff.BatchOutOfRange.selector);
        _send(2, new address[](201), 0);
    }

    function test_aDismissedWorkerIsNotPaidButStillReads() public {
        (PayRuns.Payslip memory slip,) = _pay(1, ANN, 0);
        payroll.dismiss(ANN);
        vm.assertTrue(_canRead(slip.amounts.net, ANN));
        vm.expectPartialRevert(Staff.NotEmployed.selector);
        _send(2, _only(ANN), 0);
    }

    function test_runsAreListedFromTheLastThatBeganWhateverTheirNumbers() public {
        uint32[3] memory begun = [20270131, 0, 20270228];
        for (uint256 i; i < begun.length; ++i) {
            _pay(begun[i], ANN, 0);
        }
        _pay(0, BOB, 0);
        (uint32[] memory numbers, PayRuns.Run[] memory records) = payroll.recentRuns(9);
        vm.assertEq(numbers.length, 3);
        for (uint256 i; i < begun.length; ++i) {
            vm.assertEq(numbers[i], begun[2 - i]);
            vm.assertEq(records[i].workersPaid, i == 1 ? 2 : 1);
        }
        (numbers,) = payroll.recentRuns(1);
        vm.assertEq(numbers.length, 1);
    }

    function test_everyoneWhoWasEverHiredIsListedOnce() public {
        _advance(1, LIMIT - 1);
        payroll.dismiss(ANN);
        payroll.dismiss(BOB);
        _hire(BOB, SALARY, "");
        Staff.Member[] memory members = payroll.members(0, 9);
        vm.assertEq(members.length, 2);
        vm.assertFalse(members[0].salary.isInitialized() || members[1].owed.isInitialized());
        vm.assertEq(_open(members[0].owed, address(this)), 10_000);
        vm.assertEq(_open(members[1].salary, address(this)), int256(SALARY));
        vm.assertEq(payroll.members(1, 1)[0].account, BOB);
        vm.assertEq(payroll.members(2, 1).length, 0);
    }

    function test_ratesCannotTakeMoreThanTheWholePay() public {
        uint256 version = payroll.termsVersion();
        vm.expectPartialRevert(PayRuns.RatesAboveWholePay.selector);
        payroll.setRates(version, PayRuns.Rates(10_000, 0, 0, 1));
    }

    function test_anAuditorReadsTotalsUntilRevoked() public {
        (PayRuns.Payslip memory slip,) = _pay(1, ANN, 0);
        PayRuns.Run memory run = payroll.runOf(1);
        eint[7] memory figures = _showRun(1);
        vm.assertEq(_open(figures[5], OUTSIDER), 500_000 * NET_RATE);
        vm.assertFalse(_canRead(slip.amounts.net, OUTSIDER) || _canRead(run.totals.net, OUTSIDER));
        vm.assertFalse(executor.canUse(eint.unwrap(figures[5]), OUTSIDER));

        payroll.revokeAccess(OUTSIDER);
        vm.assertFalse(_canRead(figures[5], OUTSIDER) || _canRead(figures[6], OUTSIDER));
        vm.assertTrue(_canRead(run.totals.net, address(this)));
    }

    function test_aTaxAuthorityReadsTaxesUntilRevoked() public {
        (PayRuns.Payslip memory slip,) = _pay(1, ANN, 0);
        eint[4] memory figures = _showTaxes(ANN, 2027);
        vm.assertEq(_open(figures[1], OUTSIDER), 500_000 * 2_200);
        eint[14] memory handles = abi.decode(abi.encode(slip), (eint[14]));
        for (uint256 i; i < handles.length; ++i) {
            vm.assertFalse(_canRead(handles[i], OUTSIDER));
        }
        // What the employer opened on the way holds no advance.
        vm.assertFalse(_canRead(slip.yearToDate.net, address(this)));

        payroll.revokeAccess(OUTSIDER);
        vm.assertFalse(_canRead(figures[1], OUTSIDER));
    }

    function test_theEmployerCannotRevokeAWorkerOrTheContract() public {
        (PayRuns.Payslip memory slip,) = _pay(1, ANN, 0);
        address[3] memory insiders = [ANN, address(payroll), address(this)];
        Payroll.Carries[] memory carries = _taxCarries(ANN, 2027);
        for (uint256 i; i < insiders.length; ++i) {
            vm.expectPartialRevert(Payroll.NotAnOutsider.selector);
            payroll.grantTaxAuthority(insiders[i], 0, 2027, _only(ANN), carries);
            payroll.revokeAccess(insiders[i]);
        }
        vm.assertTrue(_canRead(slip.yearToDate.gross, ANN));
        _assertMintsTwentySeven(2, ANN);
    }

    function test_onlyTheEmployerRunsTheFirm() public {
        Payroll.Carries[] memory none;
        bytes[15] memory calls = [
            abi.encodeCall(Staff.hire, (0, 0, new Staff.Hire[](1))),
            abi.encodeCall(Staff.setSalary, (0, ANN, "")),
            abi.encodeCall(Staff.setLimit, (0, ANN, "")),
            abi.encodeCall(Staff.dismiss, (BOB)),
            abi.encodeCall(PayRuns.fund, (0, "")),
            abi.encodeCall(PayRuns.restartTreasury, (0, "")),
            abi.encodeCall(PayRuns.setRates, (0, PayRuns.Rates(0, 0, 0, 0))),
            abi.encodeCall(PayRuns.startYear, (3000, 0)),
            abi.encodeCall(PayRuns.pay, (1, _only(ANN), new bytes[](1))),
            abi.encodeCall(Payroll.grantAuditor, (OUTSIDER, 0, 1, none)),
            abi.encodeCall(Payroll.prepareTaxes, (2027, _only(BOB))),
            abi.encodeCall(PayRuns.abandonRun, (1)),
            abi.encodeCall(Advances.closeDebt, (BOB)),
            abi.encodeCall(Payroll.grantTaxAuthority, (OUTSIDER, 0, 2027, _only(BOB), none)),
            abi.encodeCall(Payroll.revokeAccess, (OUTSIDER))
        ];
        for (uint256 i; i < calls.length; ++i) {
            vm.prank(ANN);
            (bool succeeded, bytes memory reason) = address(payroll).call(calls[i]);
            vm.assertTrue(!succeeded && bytes4(reason) == Staff.NotEmployer.selector);
        }
    }

    function _assertGrantedAsOneList(bytes memory words, address reader) private view {
        bytes32[] memory list =
            abi.decode(abi.encodePacked(uint256(32), words.length / 32, words), (bytes32[]));
        vm.assertEq(executor.appThatGranted(reader, list), address(payroll));
    }

    function _assertMintsTwentySeven(uint32 run, address worker) private {
        (, uint256 newHandles) = _pay(run, worker, 0);
        vm.assertEq(newHandles, 27);
    }

    function _assertSplit(
        Staff.Amounts memory amounts,
        address reader,
        int256 cents,
        uint16[4] memory rates,
        int256 netRate
    ) private {
        vm.assertEq(_open(amounts.gross, reader), cents * 10_000);
        vm.assertEq(_open(amounts.federal, reader), cents * int16(rates[0]));
        vm.assertEq(_open(amounts.state, reader), cents * int16(rates[1]));
        vm.assertEq(_open(amounts.social, reader), cents * int16(rates[2]));
        vm.assertEq(_open(amounts.retirement, reader), cents * int16(rates[3]));
        vm.assertEq(_open(amounts.net, reader), cents * netRate);
    }
}
