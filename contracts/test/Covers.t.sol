// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Rosters} from "../src/committees/Rosters.sol";
import {eint} from "../src/Veil.sol";
import {Advances} from "../src/apps/payroll/Advances.sol";
import {Covers} from "../src/apps/payroll/Covers.sol";
import {PayRuns} from "../src/apps/payroll/PayRuns.sol";
import {Staff} from "../src/apps/payroll/Staff.sol";
import {Firm} from "./support/Firm.sol";
import {vm} from "./support/Test.sol";

/// @dev No net pay is negative, whatever the employer and the worker send.
/// forge-config: default.isolate = true
/// forge-config: default.fuzz.runs = 64
contract CoversTest is Firm {
    uint16 private constant RATE = uint16(uint256(NET_RATE));

    function test_aSalaryThatIsSetWithoutAProofRepaysNothingAndErasesNothing() public {
        _advance(LIMIT, 0);
        payroll.setSalary(payroll.termsVersion(), ANN, _encrypt(42_000));
        vm.assertEq(_netOf(1), 42_000 * NET_RATE);
        vm.assertEq(_leftToRepay(), int256(LIMIT) * 10_000);
    }

    function test_nobodyDrawsUnderALimitThatIsAboveTheNetSalaryByACent() public {
        uint256 net = SALARY * RATE / 10_000;
        payroll.setLimit(payroll.termsVersion(), ANN, _encrypt(net + 1));
        _assertUnproved(_claim(ANN, _present(10_000, RATE), "", 0));
        (uint64 version, eint headroom) = payroll.creditOf(ANN);
        vm.prank(ANN);
        vm.expectPartialRevert(Advances.LimitNotCovered.selector);
        payroll.requestAdvance(_newKey(), version, headroom, "", "");

        payroll.setLimit(payroll.termsVersion(), ANN, _encrypt(net));
        _advance(net, 0);
        vm.assertEq(_netOf(1), 0);
    }

    function testFuzz_aClaimIsProvedOnlyIfTrueAndThenShowsOnlyZeros(
        uint32 salary,
        uint32 limit,
        uint16 share,
        uint16 rate,
        uint48 anySlack
    ) public {
        (share, rate) = (share % 10_001, rate % 10_000 + 1);
        payroll.setSalary(payroll.termsVersion(), ANN, _encrypt(salary));
        payroll.setLimit(payroll.termsVersion(), ANN, _encrypt(limit));
        Covers.Claim memory claim = _present(share, rate);
        if (uint256(salary) * rate < uint256(limit) * share) {
            return _assertUnproved(_claim(ANN, claim, "", anySlack));
        }
        eint check = _claim(ANN, claim, "", uint256(salary) * rate - uint256(limit) * share);
        int256[8] memory zeros;
        vm.assertEq(
            keccak256(abi.encode(_openLimbs(check, OUTSIDER))), keccak256(abi.encode(zeros))
        );
        payroll.confirmCover(check, _attest(check));
        vm.assertEq(payroll.shareCovered(claim.salary, claim.limit, rate), share);
    }

    /// @dev Both sides send any terms and any claims, and confirm those late and in any order.
    function testFuzz_noHistoryOfUncheckedCallsMakesANetPayNegative(uint256 seed) public {
        (uint256 salary, uint256 rate, int256 owed) = (SALARY, RATE, 0);
        eint[] memory checks = new eint[](32);
        for (uint32 step = 1; step < checks.length; ++step) {
            uint256 pick = (seed = uint256(keccak256(abi.encode(seed)))) >> 8;
            if (seed % 8 == 0) {
                payroll.setSalary(payroll.termsVersion(), ANN, _encrypt(salary = pick % SALARY));
            } else if (seed % 8 == 1) {
                payroll.setLimit(payroll.termsVersion(), ANN, _encrypt(pick % (2 * LIMIT)));
            } else if (seed % 8 == 2) {
                rate = pick % 10_001;
                payroll.setRates(payroll.termsVersion(), PayRuns.Rates(uint16(1e4 - rate), 0, 0, 0));
            } else if (seed % 8 == 3) {
                checks[step] = _claimAnything(pick);
            } else if (seed % 8 < 6) {
                _tryConfirming(checks[pick % step]);
                owed += _tryDrawingAll();
            } else {
                int256 net = _netOf(step);
                vm.assertTrue(net >= 0);
                owed -= int256(salary * rate) - net;
            }
            vm.assertEq(_leftToRepay(), owed);
        }
    }

    function test_aCoverAtTheNewRatesKeepsTheWholeDebtDueAndAWeakerOneChangesNothing() public {
        _advance(LIMIT, 0);
        _prove(_present(10_000, RATE - 10), "");
        payroll.setRates(payroll.termsVersion(), PayRuns.Rates(2_200, 510, 620, 400));
        _prove(_present(0, 1), "");
        vm.assertEq(_netOf(1), int256(SALARY) * (NET_RATE - 10) - int256(LIMIT) * 10_000);
        payroll.checkCredit(ANN);
    }

    function test_aClaimAboutOtherTermsOrFromAStrangerPublishesNothing() public {
        Covers.Claim memory claim = _present(1, 1);
        _assertRefused(BOB, claim, "", Staff.NotEmployer.selector);
        _assertRefused(ANN, _present(1, 0), "", Covers.UnknownClaim.selector);
        _assertRefused(ANN, claim, _encrypt(1), Staff.StaleTerms.selector);
        eint bobs = payroll.workerOf(BOB).salary;
        _assertRefused(
            ANN, Covers.Claim(claim.salary, bobs, claim.cover), "", Staff.StaleTerms.selector
        );
        _assertRefused(
            ANN, Covers.Claim(bobs, claim.limit, claim.cover), "", Staff.StaleTerms.selector
        );
        payroll.setSalary(payroll.termsVersion(), ANN, _encrypt(1));
        _assertRefused(address(this), claim, "", Staff.StaleTerms.selector);
    }

    /// @dev Any share and rate that the types allow, and any carries: a false claim is never zero,
    /// and a true one never promises more than the pay at any later rates.
    function testFuzz_noCarriesAndNoFactorsProveMoreThanIsTrue(
        uint32[2] memory terms,
        uint16[3] memory factors,
        uint48 slack,
        uint40[2] memory anyCarries
    ) public {
        (uint256 salary, uint256 limit) = (terms[0], terms[1]);
        payroll.setSalary(payroll.termsVersion(), ANN, _encrypt(salary));
        payroll.setLimit(payroll.termsVersion(), ANN, _encrypt(limit));
        Covers.Claim memory claim = _present(factors[0], factors[1] | 1);
        int256 truth = _slackOf(claim);
        if (truth >= 0 && slack & 1 == 0) slack = uint48(uint256(truth));
        bytes[] memory carries = new bytes[](2);
        (carries[0], carries[1]) = (_encrypt(anyCarries[0]), _encrypt(anyCarries[1]));
        eint check = payroll.claimCover(ANN, claim, "", _encrypt(slack), carries);
        vm.assertEq(_open(check, OUTSIDER), truth - int256(uint256(slack)));
        _tryConfirming(check);
        uint256 share = payroll.shareCovered(claim.salary, claim.limit, factors[2]);
        vm.assertLe(limit * share, salary * factors[2]);
    }

    function test_aRequestThatSettlesAfterAnUnprovedCutMakesNoNetPayNegative() public {
        eint pending = _requestAdvance(LIMIT, 0);
        payroll.setSalary(payroll.termsVersion(), ANN, _encrypt(42_000));
        payroll.settleAdvance(pending, _attest(pending));
        vm.assertEq(_netOf(1), 42_000 * NET_RATE);
        vm.assertEq(_leftToRepay(), int256(LIMIT) * 10_000);
    }

    function test_theZeroOfAnAdvanceProvesNoCover() public {
        eint check = _requestAdvance(LIMIT, 0);
        bytes memory signatures = _attest(check);
        vm.expectPartialRevert(Covers.UnknownClaim.selector);
        payroll.confirmCover(check, signatures);
    }

    function _claimAnything(uint256 pick) private returns (eint) {
        Covers.Claim memory claim = _present(uint16(pick % 12_000), uint16(pick >> 32) % 1e4 + 1);
        Staff.Worker memory ann = payroll.workerOf(ANN);
        if (ann.advances != 0) claim.limit = ann.drawnUnder;
        int256 slack = _slackOf(claim);
        eint check = _claim(address(this), claim, "", uint256(slack < 0 ? -slack : slack));
        if (pick >> 64 & 1 == 0) _tryConfirming(check);
        return check;
    }

    function _tryConfirming(eint check) private {
        if (!check.isInitialized()) return;
        try payroll.confirmCover(check, _attest(check)) {} catch {}
    }

    /// @return The micro-dollars that were drawn.
    function _tryDrawingAll() private returns (int256) {
        if (_netRate() == 0) return 0;
        Covers.Claim memory claim = _present(10_000, _netRate());
        if (_slackOf(claim) >= 0) _prove(claim, "");
        (uint64 version, eint headroom) = payroll.creditOf(ANN);
        int256 cents = _open(headroom, ANN);
        if (cents < 0) return 0;
        vm.prank(ANN);
        try payroll.requestAdvance(
            _newKey(), version, headroom, _encrypt(uint256(cents)), _encrypt(0)
        ) returns (
            eint check
        ) {
            payroll.settleAdvance(check, _attest(check));
            return cents * 10_000;
        } catch {
            return 0;
        }
    }

    function _assertUnproved(eint check) private {
        bytes memory signatures = _attest(check);
        vm.expectPartialRevert(Rosters.UnknownSigner.selector);
        payroll.confirmCover(check, signatures);
    }

    function _assertRefused(
        address sender,
        Covers.Claim memory claim,
        bytes memory newSalary,
        bytes4 reason
    ) private {
        vm.prank(sender);
        vm.expectPartialRevert(reason);
        payroll.claimCover(ANN, claim, newSalary, "", new bytes[](2));
    }

    function _netOf(uint32 run) private returns (int256) {
        (PayRuns.Payslip memory slip,) = _pay(run, ANN, 0);
        return _open(slip.amounts.net, ANN);
    }
}
