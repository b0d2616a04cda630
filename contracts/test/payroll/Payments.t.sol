// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {eint} from "../../src/Veil.sol";
import {Founding} from "../../src/payroll/Founding.sol";
import {Payments} from "../../src/payroll/Payments.sol";
import {Staffing} from "../../src/payroll/Staffing.sol";
import {State} from "../../src/payroll/State.sol";
import {NET, Period, Rates, Worker} from "../../src/payroll/Types.sol";
import {Views} from "../../src/payroll/Views.sol";
import {vm} from "../support/Test.sol";
import {Office, Pay, Witness} from "./Office.sol";

/// @dev Each call is a transaction of its own, so a right that was not stored is missed.
/// forge-config: default.isolate = true
/// forge-config: default.fuzz.runs = 64
contract FirmPaymentsTest is Office {
    /// @dev The operations of a batch that count its payments if its proof has failed.
    uint256 private constant FOR_THE_PROOF = 3;

    function testFuzz_payslipsEqualThePlainArithmetic(
        uint32 salary,
        uint32[2] memory bonuses,
        uint16[4] memory rates
    ) public {
        int256[6] memory factors = [int256(10_000), 0, 0, 0, 0, 10_000];
        for (uint256 i; i < 4; ++i) {
            factors[NET] -= factors[1 + i] = int16(rates[i] %= 2_501);
        }
        _setRates(rates[0], rates[1], rates[2], rates[3]);
        _setSalary(salary, 0);

        int256 centsToDate;
        eint[] memory slip;
        for (uint24 run; run < 2; ++run) {
            slip = _pay(run, ANN, bonuses[run]);
            int256 cents = int256(uint256(salary) + bonuses[run]);
            centsToDate += cents;
            for (uint256 i; i < 6; ++i) {
                vm.assertEq(_open(slip[i], ANN), cents * factors[i]);
                vm.assertEq(_open(slip[TO_DATE + i], ANN), centsToDate * factors[i]);
                vm.assertEq(_open(firm.runOf(run + 1).books[i], address(this)), cents * factors[i]);
            }
            vm.assertEq(_open(slip[BALANCE_LINE], ANN), centsToDate * factors[NET]);
            vm.assertEq(uint256(_open(slip[14], ANN)), bonuses[run]);
        }
        vm.assertEq(_open(slip[BONUS_TO_DATE], ANN), int256(uint256(bonuses[0]) + bonuses[1]));
    }

    function test_everyPaymentMintsTwentySevenNewHandles() public {
        _assertMints(1, ANN, 27 + FOR_THE_PROOF);
        _assertMints(1, BOB, 27 + FOR_THE_PROOF);
        _assertMints(2, ANN, 27 + FOR_THE_PROOF);
        _advance(1, LIMIT - 1);
        _assertMints(3, ANN, 27 + FOR_THE_PROOF);
        _startYear(2028);
        _assertMints(4, ANN, 27 + FOR_THE_PROOF);
        Pay[] memory pays = new Pay[](2);
        (pays[0], pays[1]) = (_bonus(ANN, 0), _bonus(BOB, 0));
        _do(_paying(_day(5), pays));
        (, uint256 minted) = _evaluate();
        vm.assertEq(minted, 2 * 27 + FOR_THE_PROOF);
    }

    function test_aBatchIsOneTableThatMarksOnlyTheNet() public {
        _do(_paying(_day(1), _bonus(ANN, 0)));
        uint256 marked = _latestTable().table.marked;
        eint net = _posting(ANN).payslip[NET];
        vm.assertEq(marked, 1 << uint8(eint.unwrap(net)[24]));
        vm.assertEq(_open(net, ANN), 500_000 * NET_RATE);
    }

    function test_totalsAndTreasuryRunThroughEveryBatch() public {
        _do(_depositing(_newKey(), 2_000_000, false));
        _pay(1, ANN, 10);
        _pay(2, ANN, 0);
        _pay(1, BOB, 20);
        vm.assertEq(_open(firm.runOf(1).books[NET], address(this)), 1_000_030 * NET_RATE);
        vm.assertEq(_open(firm.runOf(2).books[NET], address(this)), 500_000 * NET_RATE);
        vm.assertEq(_treasury(), 499_970 * 10_000);
        _do(_depositing(_newKey(), 5, true));
        _pay(3, BOB, 0);
        vm.assertEq(_treasury(), -499_995 * 10_000);
    }

    function test_nobodyIsPaidTwiceByOneBatchAnotherKindALaterRunOrANewHire() public {
        Pay[] memory payments = new Pay[](3);
        for (uint256 i; i < 3; ++i) {
            payments[i] = _bonus(i < 2 ? ANN : BOB, 0);
        }
        Payments.Batch memory batch = _batch(_day(1), payments, new Witness[](0));
        batch.label = 20270131;
        _do(_paying(batch));
        vm.assertEq(_pay(_day(1), _items(ANN, [uint32(1), 0, 0, 0, 0, 0, 0, 0], 0)).length, 0);
        _pay(2, ANN, 0);
        _do(_dismissal(ANN));
        _assertMints(1, ANN, 0);
        _hire(ANN, SALARY, 0);
        _startYear(2028);
        _assertMints(1, ANN, 0);
        vm.assertTrue(firm.runOf(1).payments == 2 && firm.runOf(1).label == 20270131);
        vm.assertEq(firm.summary().runs, 2);
        vm.assertEq(_balance(ANN), 1_000_000 * NET_RATE);
        vm.assertEq(firm.standingsFor(_day(1), _only(ANN))[0].entry.run, 1);
    }

    /// @dev Any ranges in any order, of which some are reversed, against a plain set of days.
    function testFuzz_nobodyIsPaidTwiceForADayAndEveryOtherDayCanBePaid(uint256 seed) public {
        bool[1_000] memory isPaid;
        for (uint256 step; step < 12; ++step) {
            seed = uint256(keccak256(abi.encode(seed)));
            uint256 first = seed % 100 * 7;
            uint256 length = [1, 7, 28, 280][(seed >> 32) % 4];
            Period memory period =
                Period(uint16(20_300 + first), uint16(20_299 + first + length), 0);
            uint256 paid;
            for (uint256 day = first; day < first + length; ++day) {
                if (isPaid[day]) ++paid;
            }
            vm.assertEq(firm.standingsFor(period, _only(BOB))[0].daysPaid, paid);
            if (paid != 0 && paid != length) {
                _refuse(_paying(period, _bonus(BOB, 0)), Payments.PaidForSomeDays.selector);
                continue;
            }
            vm.assertEq(_pay(period, _bonus(BOB, 0)).length == 0, paid == length);
            if (paid == 0 && (seed >> 64) % 3 == 0) {
                _reverse(firm.standingsFor(period, _only(BOB))[0].index, _last());
            } else {
                while (length != 0) isPaid[first + --length] = true;
            }
        }
    }

    function test_offCyclePayHasNoSalaryRepaysNothingAndHappensOnceForItsReference() public {
        _advance(LIMIT, 0);
        Period memory period = Period(NEW_YEAR, NEW_YEAR, "referral");
        eint[] memory slip = _pay(period, _bonus(ANN, 25_000));
        vm.assertEq(_open(slip[NET], ANN), 25_000 * NET_RATE);
        ++period.last;
        vm.assertEq(_pay(period, _bonus(ANN, 25_000)).length, 0);
        vm.assertEq(_netOf(0), 500_000 * NET_RATE - int256(LIMIT) * 10_000);
    }

    function test_aPeriodIsRealDaysThatBeginByTheEndOfTheTaxYear() public {
        _refuse(_paying(_days(2, 1), _bonus(ANN, 0)), Payments.InvalidPeriod.selector);
        _refuse(_paying(_days(0, 366), _bonus(ANN, 0)), Payments.InvalidPeriod.selector);
        _refuse(_paying(_day(365), _bonus(ANN, 0)), Payments.YearNotStarted.selector);
        _pay(_days(364, 370), _bonus(ANN, 0));
    }

    function test_theYearAndTheRatesStayWhileARunIsDueAndNoYearIsSkipped() public {
        _pay(1, ANN, 0);
        _refuse(abi.encodeCall(Founding.startYear, (2028)), Founding.RunsDue.selector);
        _refuse(abi.encodeCall(Founding.setRates, (Rates(0, 0, 0, 0))), Founding.RunsDue.selector);
        _fund();
        _refuse(abi.encodeCall(Founding.startYear, (2029)), Founding.YearNotNext.selector);
        _refuse(
            abi.encodeCall(Founding.setRates, (Rates(10_000, 0, 0, 1))),
            Founding.RatesAboveWholePay.selector
        );

        // The rest of a period is paid at other rates only if it is approved under them.
        bytes memory rest = _approved(_paying(_day(1), _bonus(BOB, 0)));
        _setRates(0, 0, 0, 0);
        _fails(OUTSIDER, rest, State.StaleTerms.selector);
        vm.assertEq(_open(_pay(1, BOB, 0)[NET], BOB), 500_000 * 10_000);
        vm.assertTrue(firm.runOf(1).payments == 1 && firm.runOf(2).payments == 1);
    }

    function test_aNewYearRestartsTheYearToDateButNotTheBalance() public {
        _pay(1, ANN, 7);
        _startYear(2028);
        _pay(2, ANN, 0);
        eint[] memory slip = _pay(3, ANN, 0);
        vm.assertEq(_open(slip[TO_DATE + NET], ANN), 1_000_000 * NET_RATE);
        vm.assertEq(_open(slip[BONUS_TO_DATE], ANN), 0);
        vm.assertEq(_open(slip[BALANCE_LINE], ANN), 1_500_007 * NET_RATE);
    }

    function test_aPayslipIsForItsWorkerAloneButForTheBonusThatTheFirmGave() public {
        _advance(1, LIMIT - 1);
        eint[] memory slip = _pay(1, ANN, 0);
        for (uint256 i; i < slip.length; ++i) {
            vm.assertTrue(_accessOf(slip[i], ANN).isPermanent);
            vm.assertFalse(executor.canUse(eint.unwrap(slip[i]), ANN) || _canRead(slip[i], BOB));
            vm.assertEq(_canRead(slip[i], address(this)), i == 14);
        }
        vm.assertFalse(_canRead(firm.runOf(1).books[NET], ANN));
    }

    function test_peopleAreGrantedTheirOwnValuesForEver() public {
        _advance(1, LIMIT - 1);
        (Worker memory ann, eint salary) = firm.workerOf(ANN);
        eint[4] memory own = [salary, ann.limit, ann.headroom, ann.owed];
        for (uint256 i; i < own.length; ++i) {
            vm.assertTrue(_accessOf(own[i], ANN).isPermanent);
            vm.assertEq(_accessOf(own[i], address(this)).isPermanent, i < 2);
        }
        _pay(1, ANN, 0);
        vm.assertTrue(_accessOf(firm.runOf(1).books[NET], address(this)).isPermanent);
    }

    function test_theWorstPaymentFitsARunAMillionTimes() public {
        // The rates whose bytes have the largest sum, of all that add up to 100% at most.
        _setRates(2_559, 2_559, 2_559, 2_303);
        _do(_newLimit(1));
        _advance(1, 0);
        vm.assertLe(uint256(_pay(1, ANN, 0)[NET].bound()) * 1_000_000, 2 ** 42);
    }

    function test_aFullBatchIsPaidAndTheFirmCanReadEachBonus() public {
        Staffing.Terms[] memory hires = new Staffing.Terms[](200);
        Pay[] memory payments = new Pay[](200);
        for (uint160 i; i < 200; ++i) {
            hires[i] = Staffing.Terms(address(0x1000 + i), _term(address(0x1000 + i), i), "");
            payments[i] = _bonus(hires[i].account, i);
        }
        _do(abi.encodeCall(Staffing.hire, (hires, 0)));
        _do(_paying(_day(1), payments));
        vm.assertEq(_open(firm.runOf(1).books[NET], address(this)), 2 * 19_900 * NET_RATE);
        for (uint256 i; i < 200; ++i) {
            eint bonus = firm.standingsFor(_day(1), _only(hires[i].account))[0].inputs[0];
            vm.assertEq(_open(bonus, address(this)), int256(i));
        }
        Payments.Batch memory batch;
        batch.accounts = new address[](201);
        _refuse(_paying(batch), State.BatchOutOfRange.selector);
    }

    function test_aDismissedWorkerIsNotPaidButStillReads() public {
        eint[] memory slip = _pay(1, ANN, 0);
        _do(_dismissal(ANN));
        vm.assertTrue(_canRead(slip[NET], ANN));
        _refuse(_paying(_day(2), _bonus(ANN, 0)), State.NotEmployed.selector);
    }

    function test_everyoneWhoWasEverHiredIsListedOnceAndNobodyIsNoWorker() public {
        _advance(1, LIMIT - 1);
        _do(_dismissal(ANN));
        _do(_dismissal(BOB));
        _hire(BOB, SALARY, 0);
        _refuse(_hiring(BOB, 1, 0), Staffing.AlreadyEmployed.selector);
        _refuse(_hiring(address(0), 1, 0), Staffing.NotHireable.selector);
        _refuse(_hiring(address(firm), 1, 0), Staffing.NotHireable.selector);
        Views.Member[] memory members = firm.members(0, 9);
        vm.assertEq(members.length, 2);
        vm.assertFalse(members[0].salary.isInitialized() || members[1].owed.isInitialized());
        vm.assertEq(_open(members[0].owed, address(this)), 10_000);
        vm.assertEq(_open(members[1].salary, address(this)), int256(SALARY));
        vm.assertTrue(firm.members(1, 1)[0].account == BOB && firm.members(2, 1).length == 0);
    }

    function _assertMints(uint256 day, address account, uint256 handles) private {
        _evaluate();
        _do(_paying(_day(day), _bonus(account, 0)));
        (, uint256 minted) = _evaluate();
        vm.assertEq(minted, handles);
    }
}
