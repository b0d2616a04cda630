// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Veil, eint} from "../../src/Veil.sol";
import {Payments} from "../../src/payroll/Payments.sol";
import {Requests} from "../../src/payroll/Requests.sol";
import {Staffing} from "../../src/payroll/Staffing.sol";
import {Entry, GROSS, NET, Payment, Period, Posting, Request} from "../../src/payroll/Types.sol";
import {vm} from "../support/Test.sol";
import {Tokens} from "../support/Tokens.sol";
import {BackedOffice} from "./BackedOffice.sol";
import {Pay, Witness} from "./Office.sol";

/// @dev What a batch is as a table: one proof, a label, a funding, and rows that lead to earlier ones.
/// forge-config: default.isolate = true
contract FirmRowsTest is BackedOffice {
    int256 private constant NET_PAY = int256(SALARY) * NET_RATE;

    function setUp() public override {
        super.setUp();
        _deposit(1e12);
        _fund();
    }

    function test_aBatchWhoseProofFailsIsNamedAndNothingIsFundedUntilItIsReversed() public {
        spoilsProofs = true;
        _do(_paying(_day(0), _both(700)));
        spoilsProofs = false;
        _remember(BOB);
        Payment memory bobs = _last();
        _remember(ANN);
        Payment memory anns = _last();
        _pay(1, ANN, 5);
        vm.assertEq(_open(firm.standingsFor(_day(0), _only(ANN))[0].refused, firmsReader), 1);
        vm.assertEq(_open(firm.standingsFor(_day(1), _only(ANN))[0].refused, firmsReader), 0);

        for (int256 lost = 2; lost != 0; --lost) {
            vm.assertEq(_open(firm.lostPayments(), firmsReader), lost);
            _fails(BOSS, _finalizing(_requestFunding()), UNKNOWN_SIGNER);
            _reverse(0, lost == 2 ? anns : bobs);
        }
        _do(_paying(_day(0), _both(700)));
        vm.assertEq(_fund(), 0);
        vm.assertFalse(firm.lostPayments().isInitialized());
        vm.assertEq(_collect(ANN), 2 * NET_PAY + 705 * NET_RATE);
    }

    function test_aLastBatchIsNotFundedIfItsProofOrAnEarlierOnesFails() public {
        for (uint256 spoiled; spoiled < 2; ++spoiled) {
            uint256 snapshot = vm.snapshotState();
            bytes[] memory calls = new bytes[](2);
            spoilsProofs = spoiled == 0;
            calls[0] = _paying(_day(0), _bonus(ANN, 0));
            spoilsProofs = spoiled == 1;
            calls[1] = _payingLast(_bonus(BOB, 0), 2, 0);
            (calls,) = _approve(calls);
            _send(calls[0]);
            _send(calls[1]);
            _fails(BOSS, _finalizing(_requested()), UNKNOWN_SIGNER);
            vm.assertEq(_open(firm.lostPayments(), firmsReader), 1);
            vm.revertToState(snapshot);
        }
    }

    /// @dev Its witnesses, or its bonuses, are then zeros, and the difference would be the treasury, or their sum.
    function test_aProofThatFailsPublishesOnlyHowManyHaveFailed() public {
        for (uint256 spoiled; spoiled < 3; ++spoiled) {
            uint256 snapshot = vm.snapshotState();
            bytes[] memory calls = new bytes[](2);
            spoilsProofs = spoiled == 0;
            calls[0] = _paying(_day(0), _bonus(ANN, 700));
            spoilsProofs = spoiled == 1;
            calls[1] = _payingLast(_bonus(BOB, 0), 2, 700);
            (calls,) = _approve(calls);
            _send(calls[0]);
            _send(calls[1]);
            spoilsProofs = spoiled == 2;
            eint[] memory checks = spoiled == 2 ? _requestFunding() : _requested();
            vm.assertEq(checks.length, 1);
            vm.assertEq(_open(checks[0], address(0)), 1);
            vm.revertToState(snapshot);
        }
    }

    function test_aPeriodGetsTheSalaryThatHeldWhenItBegan() public {
        for (uint16 day = 10; day <= 30; day += 10) {
            _do(abi.encodeCall(Staffing.setTerms, (_terms(BOB, _term(BOB, SALARY + day), ""))));
            // The last takes over the day of the one before.
            if (day != 30) _do(_dating(BOB, day));
        }
        uint8[2][4] memory cases = [[25, 30], [9, 0], [10, 10], [19, 10]];
        for (uint256 i; i < cases.length; ++i) {
            int256 cents = int256(SALARY + cases[i][1]);
            vm.assertEq(
                _open(firm.standingsFor(_day(cases[i][0]), _only(BOB))[0].salary, BOB), cents
            );
            vm.assertEq(_open(_pay(cases[i][0], BOB, 0)[GROSS], BOB), cents * CENT);
        }
        vm.assertEq(_open(_reverse(1, _paymentOf(BOB, 1))[GROSS], BOB), int256(SALARY) * CENT);

        _hire(OUTSIDER, SALARY, 0);
        _do(_dating(OUTSIDER, 10));
        _refuse(_paying(_day(9), _bonus(OUTSIDER, 0)), Payments.NoSalaryYet.selector);
    }

    function test_aRunsLastBatchAsksForTheFundingOfAllThatIsDue() public {
        _pay(_day(9), _items(ANN, [uint32(100), 1, 2, 3, 4, 5, 6, 7], 0));
        int256 before = _treasury();
        bytes[] memory steps = _twoSteps();
        _send(steps[0]);
        _send(steps[1]);
        vm.assertEq(firm.dues().requestedAt, block.number);
        _send(_finalizing(_requested()));
        vm.assertEq(_treasury(), before - 2 * int256(SALARY) * CENT);
        vm.assertEq(_tokens(_payee(0)), 2 * int256(SALARY) * 2_200 + CENT);
        vm.assertTrue(_collect(BOB) == NET_PAY && _collect(ANN) == NET_PAY + 107 * CENT);
    }

    /// @dev Its witnesses would otherwise publish the difference of two treasuries.
    function test_aLastBatchOnlyPaysIfAnythingElseHasChangedTheTreasury() public {
        bytes[] memory steps = _twoSteps();
        for (uint256 i; i < 7; ++i) {
            uint256 snapshot = vm.snapshotState();
            if (i == 0) _deposit(1);
            if (i == 1) _pay(0, ANN, 1);
            if (i != 2) _send(steps[0]);
            if (i == 3) _deposit(1);
            if (i == 4) _pay(1, ANN, 0);
            if (i == 5) _fund();
            if (i == 6) _do(_withdrawing("out", BOSS, 1));
            _evaluate();
            _send(steps[1]);
            vm.assertEq(_event(Requests.FundingRequested.selector).length, 0);
            vm.assertEq(_headerOf(_posting(BOB).payslip[0]).zeroTests, 0);
            _fund();
            vm.assertEq(_collect(BOB), NET_PAY);
            vm.revertToState(snapshot);
        }
    }

    function test_aReaderWhoIsNamedDuringAFundingReadsTheTreasuryAfterIt() public {
        _pay(0, BOB, 0);
        (bytes memory finalize, int256 before) = (_finalizing(_requestFunding()), _treasury());
        vm.prank(BOSS);
        firm.nameReader(firmsReader = OUTSIDER);
        _send(finalize);
        vm.assertEq(_treasury(), before);
    }

    function test_aShareThatIsRemittedDuringAFundingIsCreditedOnce() public {
        _pay(0, ANN, 0);
        _fund();
        vm.warp(firm.remittableAt(_payee(0)) - 1);
        _do(_paying(_day(1), _both(0)));
        bytes memory finalize = _finalizing(_requestFunding());
        _remitAll();
        _send(finalize);
        vm.assertEq(_tokens(_payee(0)), 3 * int256(SALARY) * 2_200);
    }

    function test_theRestOfABatchIsPaidItsOwnAmountsWhenSomeArePaidAlready() public {
        Pay[] memory pays = _both(1);
        (pays[0].note, pays[1].note, pays[1].cents[0]) = ("ann's", "bob's", 2);
        bytes memory call = _paying(_day(0), pays);
        _pay(0, ANN, 3);
        _do(call);
        eint bonus = _posting(BOB).payslip[14];
        vm.assertTrue(_open(bonus, BOB) == 2 && _open(_posting(ANN).payslip[14], ANN) == 3);
        (bytes32[] memory grant,) = _rowGrants(bonus);
        vm.assertEq(grant[11], keccak256("bob's"));
        vm.assertEq(_open(firm.runOf(1).books[GROSS], firmsReader), int256(2 * SALARY + 5) * CENT);
    }

    function test_noWorkerReadsAnothersRowOrTheTotalsAndNoInputsServeOtherWorkers() public {
        Payments.Batch memory batch = _batch(_day(0), _both(1), new Witness[](0));
        _do(_paying(batch));
        eint[] memory slip = _posting(ANN).payslip;
        for (uint256 i; i < slip.length; ++i) {
            vm.assertTrue(_canRead(slip[i], ANN) && !_canRead(slip[i], BOB));
            if (i < 7) vm.assertFalse(_canRead(firm.runOf(1).books[i], BOB));
        }
        batch.period = _day(1);
        _refuse(_paying(batch), Veil.ForeignInput.selector);
        batch = _batch(_day(1), _both(1), new Witness[](0));
        (batch.accounts[0], batch.accounts[1]) = (BOB, ANN);
        _refuse(_paying(batch), Veil.ForeignInput.selector);
    }

    function test_thePayDateDecidesTheTaxYearAndIsInTheLabel() public {
        Payments.Batch memory batch = _batch(_days(358, 364), _bonus(ANN, 0));
        batch.payDate = NEW_YEAR + 365;
        _refuse(_paying(batch), Payments.PayDateOutsideYear.selector);
        Payments.Batch memory ahead = _batch(_days(365, 371), _bonus(BOB, 0));
        ahead.payDate = NEW_YEAR + 364;
        _do(_paying(ahead));
        _startYear(2028);
        ahead.accounts[0] = ANN;
        _refuse(_paying(ahead), Payments.PayDateOutsideYear.selector);
        _do(_paying(batch));

        vm.assertTrue(firm.sumsOf(ANN, 2027).length == 0 && firm.sumsOf(BOB, 2028).length == 0);
        vm.assertTrue(firm.runOf(2).year == 2028 && firm.runOf(2).payDate == batch.payDate);
        Period memory it = batch.period;
        vm.assertEq(
            _headerOf(_posting(ANN).payslip[NET]).label,
            bytes32(abi.encodePacked(uint24(2), batch.payDate, it.first, it.last, uint16(2028)))
        );
        batch = _batch(it, _bonus(BOB, 0));
        batch.payDate = NEW_YEAR + 366;
        _do(_paying(batch));
        vm.assertEq(uint256(firm.runOf(3).payDate), batch.payDate);
    }

    function test_pagesOfPostingsGiveEveryPaymentAndReversalOfAYearInOrder() public {
        for (uint256 day; day < 21; ++day) {
            this.payAndMaybeReverse(day);
        }
        _startYear(2028);
        _pay(400, BOB, 0);
        (Entry[] memory entries, bool[] memory areReversed) = firm.entriesOf(BOB, 2027);
        vm.assertEq(entries.length, 21);
        for (uint256 until = 21; until != 0; until -= 3) {
            (, Posting[] memory page,,) = firm.postingsOf(BOB, 2027, until, 3);
            vm.assertTrue(page.length == 4 && page[1].isReversal && page[1].index == until - 3);
            for (uint256 i; i < 3; ++i) {
                (Posting memory it, uint256 index) = (page[i == 0 ? 0 : i + 1], until - 3 + i);
                vm.assertTrue(
                    it.index == index && it.run == index + 1 && areReversed[index] == (i == 0)
                );
                vm.assertEq(_open(it.inputs[0], BOB), int256(index));
                vm.assertEq(bytes32(entries[index].inputs), bytes25(eint.unwrap(it.inputs[0])));
            }
        }
        (, Posting[] memory none,,) = firm.postingsOf(BOB, 2027, 0, 3);
        vm.assertEq(none.length, 0);
    }

    function test_noNumberOfLaterPostingsMakesAPayslipOrPaidPayDearer() public {
        _pay(0, BOB, 0);
        _fund();
        for (uint256 i; i < 60; ++i) {
            this.payAndMaybeReverse(3);
        }
        vm.prank(BOB);
        firm.reissue(2027, 0, _of(BOB));
        vm.assertLe(vm.lastCallGas().used, 300_000);
        vm.assertEq(_collect(BOB), NET_PAY);
    }

    function test_aCollectedBalanceCanBeGrantedWithoutItsTablesLog() public {
        _pay(0, BOB, 0);
        _fund();
        _collect(BOB);
        eint balance = token.confidentialBalanceOf(BOB);
        token.showBalance(BOB);
        vm.assertTrue(executor.canRead(eint.unwrap(balance), BOB));
        vm.assertFalse(_canRead(balance, address(this)));
    }

    function test_collectedPayWaitsAsACreditIfTheBalanceHasNoRoom() public {
        this.creditWide(2 ** 36);
        this.creditWide(2 ** 36 - 2 ** 10);
        Tokens.applyAll(token, BOB);
        eint full = token.confidentialBalanceOf(BOB);
        _pay(0, BOB, 0);
        _fund();
        vm.assertEq(_collect(BOB), NET_PAY);
        vm.assertEq(eint.unwrap(token.confidentialBalanceOf(BOB)), eint.unwrap(full));
        vm.assertEq(_open(Tokens.credits(token, BOB)[0], BOB), NET_PAY);
    }

    /// @dev One transaction, in which the firm credits Bob a value that has just this bound.
    function creditWide(uint256 bound) external {
        vm.startPrank(address(firm));
        (bytes32 sum, bytes32 one) = (executor.constantOf(0), executor.constantOf(1));
        for (uint256 bit = 37; bit != 0; --bit) {
            sum = executor.add(sum, sum);
            if (bound >> bit - 1 & 1 == 1) sum = executor.add(sum, one);
        }
        executor.allowTransient(sum, address(token));
        token.credit(BOB, eint.wrap(sum));
        vm.stopPrank();
    }

    /// @dev A call of its own, so that its memory is freed.
    function payAndMaybeReverse(uint256 day) external {
        _pay(day, BOB, day);
        if (day % 3 == 0) _reverse(_posting(BOB).index, _last());
    }

    function _dating(address account, uint16 day) private pure returns (bytes memory) {
        uint16[] memory firstDays = new uint16[](1);
        firstDays[0] = NEW_YEAR + day;
        return abi.encodeCall(Staffing.dateSalaries, (_only(account), firstDays));
    }

    function _paymentOf(address account, uint256 index) private view returns (Payment memory) {
        (Entry[] memory entries,) = firm.entriesOf(account, 2027);
        return Payment(account, _one(abi.encodePacked(entries[index].inputs)), "");
    }

    function _both(uint256 bonus) private pure returns (Pay[] memory pays) {
        pays = new Pay[](2);
        (pays[0], pays[1]) = (_bonus(ANN, bonus), _bonus(BOB, bonus));
    }

    /// @dev One approval that pays Ann, and then Bob with the request.
    function _twoSteps() private returns (bytes[] memory steps) {
        steps = new bytes[](2);
        (steps[0], steps[1]) = (_paying(_day(0), _bonus(ANN, 0)), _payingLast(_bonus(BOB, 0), 2, 0));
        (steps,) = _approve(steps);
    }

    /// @dev With the witnesses for after so many salaries and these bonuses, beside any itemised pay that is due.
    function _payingLast(Pay memory pay, uint32 payments, uint256 bonuses)
        private
        returns (bytes memory)
    {
        Witness[] memory due = _witnesses();
        Witness[] memory witnesses = new Witness[](due.length + 1);
        witnesses[0] = Witness(due[0].value - (payments * SALARY + bonuses) * 10_000, 8);
        witnesses[1] = Witness(payments * SALARY + bonuses, 6);
        Request memory request = Request(firm.summary().treasury, payments, hex"0806", false, 0);
        for (uint256 i = 1; i < due.length; ++i) {
            (witnesses[i + 1], request.widths) = (due[i], bytes.concat(request.widths, hex"08"));
        }
        Pay[] memory pays = new Pay[](1);
        pays[0] = pay;
        return
            abi.encodeCall(
                Payments.payAndRequestFunding, (_batch(_day(0), pays, witnesses), request)
            );
    }

    function _requested() private returns (eint[] memory) {
        return abi.decode(_event(Requests.FundingRequested.selector), (eint[]));
    }
}
