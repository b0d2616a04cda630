// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Rosters} from "../src/committees/Rosters.sol";
import {eint} from "../src/Veil.sol";
import {Advances} from "../src/apps/payroll/Advances.sol";
import {PayRuns} from "../src/apps/payroll/PayRuns.sol";
import {Staff} from "../src/apps/payroll/Staff.sol";
import {Firm} from "./support/Firm.sol";
import {vm} from "./support/Test.sol";

/// forge-config: default.isolate = true
contract AdvancesTest is Firm {
    function testFuzz_advancesAreRepaidByTheNextPayAlone(uint256 first, uint256 second) public {
        first %= LIMIT + 1;
        second %= LIMIT - first + 1;
        _advance(first, LIMIT - first);
        _advance(second, LIMIT - first - second);
        int256 drawn = int256(first + second);
        vm.assertEq(_headroom(), int256(LIMIT) - drawn);
        vm.assertEq(_open(payroll.workerOf(ANN).balance, ANN), drawn * 10_000);

        (PayRuns.Payslip memory slip,) = _pay(1, ANN, 0);
        vm.assertEq(_open(slip.amounts.net, ANN), 500_000 * NET_RATE - drawn * 10_000);
        vm.assertEq(_open(slip.balance, ANN), 500_000 * NET_RATE);
        vm.assertEq(_headroom(), int256(LIMIT));

        (slip,) = _pay(2, ANN, 0);
        vm.assertEq(_open(slip.amounts.net, ANN), 500_000 * NET_RATE);
    }

    function testFuzz_aSplitThatDoesNotAddUpNeverSettles(uint32 draw, uint32 remainder) public {
        vm.assume(uint256(draw) + remainder != LIMIT);
        _assertUnsettled(_requestAdvance(draw, remainder), Rosters.UnknownSigner.selector);
    }

    function test_theZeroOfAnotherDrawSettlesNothing() public {
        bytes memory signatures = _attest(_requestAdvance(1, LIMIT - 1));
        eint greedy = _requestAdvance(LIMIT + 1, 0);
        vm.expectPartialRevert(Rosters.UnknownSigner.selector);
        payroll.settleAdvance(greedy, signatures);
    }

    function test_ofTwoDrawsOnOneHeadroomOneSettlesOnce() public {
        eint first = _requestAdvance(LIMIT, 0);
        eint second = _requestAdvance(LIMIT, 0);
        payroll.settleAdvance(second, _attest(second));
        _assertUnsettled(first, Advances.StaleHeadroom.selector);
        _assertUnsettled(second, Advances.UnknownAdvance.selector);

        // The pay brings back the very handle that `first` split.
        _pay(1, ANN, 0);
        _assertUnsettled(first, Advances.StaleHeadroom.selector);
    }

    function test_aDrawOnAStaleHeadroomPublishesNothing() public {
        (uint64 oldVersion, eint oldHeadroom) = payroll.creditOf(ANN);
        payroll.setLimit(payroll.termsVersion(), ANN, _encrypt(2 * LIMIT));
        (uint64 version, eint headroom) = payroll.creditOf(ANN);

        vm.startPrank(ANN);
        vm.expectPartialRevert(Advances.StaleHeadroom.selector);
        payroll.requestAdvance(_newKey(), oldVersion, headroom, "", "");
        vm.expectPartialRevert(Advances.StaleHeadroom.selector);
        payroll.requestAdvance(_newKey(), version, oldHeadroom, "", "");
    }

    function test_aNewLimitCountsWhatIsDrawnAndVoidsPendingDraws() public {
        _advance(60_000, 40_000);
        eint pending = _requestAdvance(40_000, 0);
        payroll.setLimit(payroll.termsVersion(), ANN, _encrypt(50_000));
        vm.assertEq(_headroom(), -10_000);
        _assertUnsettled(pending, Advances.StaleHeadroom.selector);
    }

    function test_dismissalVoidsPendingDrawsButNotTheDebt() public {
        _advance(60_000, 40_000);
        eint pending = _requestAdvance(40_000, 0);
        payroll.dismiss(ANN);
        _assertUnsettled(pending, Advances.StaleHeadroom.selector);

        vm.assertEq(_open(payroll.workerOf(ANN).owed, ANN), 60_000 * 10_000);

        payroll.closeDebt(ANN);
        _hire(ANN, SALARY, _encrypt(LIMIT));
        _assertUnsettled(pending, Advances.StaleHeadroom.selector);
        vm.assertEq(_headroom(), int256(LIMIT));
    }

    function test_aPayWithNothingToRepayLeavesADrawPending() public {
        eint check = _requestAdvance(1, LIMIT - 1);
        _pay(1, ANN, 0);
        payroll.settleAdvance(check, _attest(check));
        vm.assertEq(_headroom(), int256(LIMIT) - 1);
    }

    function test_aRequestThatWasNeverSettledExpiresAfterAnHour() public {
        vm.warp(1 days);
        eint check = _requestAdvance(LIMIT, 0);
        vm.warp(1 days + 1 hours + 1);
        _assertUnsettled(check, Advances.AdvanceExpired.selector);
        for (uint32 month = 1; month <= 12; ++month) {
            vm.warp(month * 30 days);
            _pay(month, ANN, 0);
        }
        _assertUnsettled(check, Advances.AdvanceExpired.selector);

        check = _requestAdvance(LIMIT, 0);
        vm.warp(360 days + 1 hours);
        payroll.settleAdvance(check, _attest(check));
    }

    function test_neitherACopyNorAnotherRequestNorANewHireRenewsAnExpiredRequest() public {
        // Carl has the very same salary and limit, and so the same headroom.
        address carl = address(0xc);
        Staff.Hire[] memory hires = new Staff.Hire[](2);
        hires[0] = Staff.Hire(ANN, _encrypt(SALARY), _encrypt(LIMIT));
        hires[1] = Staff.Hire(carl, hires[0].salary, hires[0].limit);
        payroll.dismiss(ANN);
        payroll.hire(0, type(uint64).max, hires);
        _coverLimit();
        (bytes memory draw, bytes memory remainder) = (_encrypt(LIMIT), _encrypt(0));
        (uint64 version, eint headroom) = payroll.creditOf(ANN);
        vm.prank(ANN);
        eint check = payroll.requestAdvance(_newKey(), version, headroom, draw, remainder);

        vm.warp(1 days);
        (version,) = payroll.creditOf(carl);
        vm.prank(carl);
        eint copy = payroll.requestAdvance(_newKey(), version, headroom, draw, remainder);
        vm.assertTrue(eint.unwrap(copy) != eint.unwrap(check));
        _requestAdvance(LIMIT, 0);
        _assertUnsettled(check, Advances.AdvanceExpired.selector);

        payroll.dismiss(ANN);
        _hire(ANN, SALARY, hires[0].limit);
        _assertUnsettled(check, Advances.AdvanceExpired.selector);
    }

    function test_aWorkerWithoutALimitHasNoCredit() public {
        vm.prank(BOB);
        vm.expectPartialRevert(Advances.NoCredit.selector);
        payroll.requestAdvance(_newKey(), 0, eint.wrap(0), "", "");
    }

    function test_advancesBetweenTwoPaysAreCapped() public {
        for (uint256 i; i < payroll.MAX_ADVANCES_BETWEEN_PAYS(); ++i) {
            _advance(0, LIMIT);
        }
        (uint64 version, eint headroom) = payroll.creditOf(ANN);
        vm.prank(ANN);
        vm.expectPartialRevert(Advances.TooManyAdvances.selector);
        payroll.requestAdvance(_newKey(), version, headroom, "", "");
    }

    function _assertUnsettled(eint check, bytes4 reason) private {
        bytes memory signatures = _attest(check);
        vm.expectPartialRevert(reason);
        payroll.settleAdvance(check, signatures);
    }

    function _headroom() private returns (int256) {
        (, eint headroom) = payroll.creditOf(ANN);
        return _open(headroom, ANN);
    }
}
