// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {eint} from "../src/Veil.sol";
import {Advances} from "../src/apps/payroll/Advances.sol";
import {PayRuns} from "../src/apps/payroll/PayRuns.sol";
import {Staff} from "../src/apps/payroll/Staff.sol";
import {Firm} from "./support/Firm.sol";
import {vm} from "./support/Test.sol";

/// @dev Advances that are still owed when a worker leaves.
/// forge-config: default.isolate = true
/// forge-config: default.fuzz.runs = 64
contract DebtsTest is Firm {
    // The books of the random history, in plaintext.
    uint256 private _salary = SALARY;
    int256 private _rate = NET_RATE;
    int256 private _owed;
    /// @dev The whole of the debt, of which `_owed` is left.
    int256 private _drawn;
    int256 private _withheld;
    /// @dev Since the last draw.
    bool private _haveTermsChanged;

    function test_aDismissedWorkersAdvanceIsChargedToTheTreasury() public {
        _advance(60_000, 40_000);
        payroll.dismiss(ANN);
        vm.assertEq(_treasury(), -60_000 * 10_000);
    }

    function test_theEmployerReadsWhatIsOwedOnlyOnceTheWorkerHasLeft() public {
        _advance(60_000, 40_000);
        eint owed = payroll.workerOf(ANN).owed;
        vm.assertFalse(_canRead(owed, address(this)));
        payroll.dismiss(ANN);
        vm.assertEq(_open(owed, address(this)), 60_000 * 10_000);
    }

    function test_aRunsBooksAreTheSameWhateverWasAdvanced() public {
        uint256 snapshot = vm.snapshotState();
        bytes32 withoutDebt = _booksAfterPay();
        vm.revertToState(snapshot);
        _advance(60_000, 40_000);
        vm.assertEq(_booksAfterPay(), withoutDebt);
    }

    function test_aDebtDoesNotShowTheAdvancesThatMadeIt() public {
        _advance(60_000, 40_000);
        int256[8] memory once = _openLimbs(payroll.workerOf(ANN).owed, ANN);
        _pay(1, ANN, 0);
        _advance(25_000, 75_000);
        _advance(35_000, 40_000);
        int256[8] memory twice = _openLimbs(payroll.workerOf(ANN).owed, ANN);
        vm.assertEq(keccak256(abi.encode(twice)), keccak256(abi.encode(once)));
    }

    /// @dev Whatever left the treasury is with Ann or was withheld, but for the advances that later
    /// pays will repay. Her salary and the rates change under her debt. The employer keeps her limit
    /// within her net salary, and at times schedules no repayment.
    function testFuzz_everyAdvanceLeavesTheTreasuryExactlyOnce(uint256 seed) public {
        _pay(0, ANN, 0);
        _withheld = int256(SALARY) * (10_000 - NET_RATE);
        for (uint32 step = 1; step < 32; ++step) {
            seed = uint256(keccak256(abi.encode(seed)));
            (uint256 move, uint256 pick) = (seed % 8, seed >> 8);
            Staff.Worker memory ann = payroll.workerOf(ANN);
            if (!ann.employed) {
                if (ann.advances != 0) payroll.closeDebt(ANN);
                _owed = 0;
                _hire(ANN, _salary, _encrypt(_netCents()));
            } else if (move == 0) {
                payroll.dismiss(ANN);
                if (_owed != 0) _owed = _drawn;
            } else if (move < 3) {
                _changeTerms(move == 1, pick);
            } else if (move < 6) {
                _payAndCount(step);
            } else if (
                _netRate() != 0
                    && (ann.advances == 0
                        || ann.isBalanceAdvanced
                        && payroll.shareCovered(ann.salary, ann.drawnUnder, _netRate()) >= 1e4)
            ) {
                int256 headroom = int256(_netCents()) - _owed / 10_000;
                if (headroom < 0) continue;
                uint256 draw = pick % uint256(headroom + 1);
                payroll.setLimit(payroll.termsVersion(), ANN, _encrypt(_netCents()));
                _advance(draw, uint256(headroom) - draw);
                _drawn = _owed += int256(draw) * 10_000;
                _haveTermsChanged = false;
            }
            ann = payroll.workerOf(ANN);
            vm.assertEq(_leftToRepay(), _owed);
            int256 toRepay = ann.employed ? _owed : int256(0);
            vm.assertEq(-_treasury(), _open(ann.balance, ANN) + _withheld - toRepay);
        }
    }

    function test_aDebtIsRepaidInTheInstalmentsThatTheEmployerSchedules() public {
        _advance(LIMIT, 0);
        payroll.setLimit(payroll.termsVersion(), ANN, _encrypt(50_000));
        _setSalary(80_000, 4_000);
        _coverLimit();

        uint16[4] memory shares = [4_000, 4_000, 2_000, 0];
        for (uint32 run; run < shares.length; ++run) {
            (uint64 version, eint headroom) = payroll.creditOf(ANN);
            if (shares[run] != 0) vm.expectPartialRevert(Advances.DebtInInstalments.selector);
            vm.prank(ANN);
            payroll.requestAdvance(_newKey(), version, headroom, "", "");
            (PayRuns.Payslip memory slip,) = _pay(run, ANN, 0);
            int256 repaid = int256(LIMIT * shares[run]);
            vm.assertEq(_open(slip.amounts.net, ANN), 80_000 * NET_RATE - repaid);
        }
    }

    function test_aPendingDrawDoesNotPutADebtOnASalaryThatChangedUnderIt() public {
        _advance(60_000, 40_000);
        eint pending = _requestAdvance(0, 40_000);
        bytes memory signatures = _attest(pending);
        _setSalary(1, 0);
        vm.expectPartialRevert(Advances.StaleHeadroom.selector);
        payroll.settleAdvance(pending, signatures);
    }

    function test_aPaySmallerThanTheDebtIsNotNegativeAndErasesNothing() public {
        _advance(LIMIT, 0);
        _setSalary(42_000, 0);
        (PayRuns.Payslip memory slip,) = _pay(1, ANN, 0);
        vm.assertEq(_open(slip.amounts.net, ANN), 42_000 * NET_RATE);
        payroll.dismiss(ANN);
        vm.assertEq(_open(payroll.workerOf(ANN).owed, address(this)), int256(LIMIT) * 10_000);
        vm.assertEq(_treasury(), -int256(42_000 + LIMIT) * 10_000);
    }

    function test_higherRatesMakeNoPayNegativeAndEraseNoDebt() public {
        _advance(LIMIT, 0);
        payroll.setRates(payroll.termsVersion(), PayRuns.Rates(9_000, 0, 0, 0));
        (PayRuns.Payslip memory slip,) = _pay(1, ANN, 0);
        int256 net = _open(slip.amounts.net, ANN);
        vm.assertTrue(net >= 0);
        int256 repaid = int256(SALARY) * 1_000 - net;
        vm.assertEq(_leftToRepay(), int256(LIMIT) * 10_000 - repaid);
    }

    function test_anEmployerCannotReadADebtByDismissingAndThenCollectIt() public {
        _advance(60_000, 40_000);
        payroll.dismiss(ANN);
        vm.expectPartialRevert(Staff.StillOwes.selector);
        _hire(ANN, SALARY, _encrypt(LIMIT));
    }

    function test_aDismissalBeforeTheLastBasisPointCostsTheWholeDebt() public {
        _advance(61_234, LIMIT - 61_234);
        _setSalary(SALARY, 9_999);
        _pay(1, ANN, 0);
        _dismissAnnWhoDrew(61_234, 1);
    }

    /// @dev Whatever the employer schedules, it either reads nothing or bears all that was drawn.
    function testFuzz_noInstalmentsMakeADebtCheaperToRead(uint256 draw, uint16[3] memory shares)
        public
    {
        draw %= LIMIT + 1;
        _advance(draw, LIMIT - draw);
        for (uint32 run; run < shares.length; ++run) {
            _setSalary(SALARY, shares[run] % 6_000);
            _pay(run, ANN, 0);
        }
        _dismissAnnWhoDrew(payroll.workerOf(ANN).advances == 0 ? 0 : draw, shares.length);
    }

    function test_instalmentsThatWereHandedBackStayInTheBalanceAfterANewHire() public {
        _advance(60_000, 40_000);
        _setSalary(SALARY, 4_000);
        (PayRuns.Payslip memory slip,) = _pay(1, ANN, 0);
        payroll.dismiss(ANN);
        // Clients know the latest payslip by this.
        vm.assertEq(eint.unwrap(payroll.workerOf(ANN).balanceBefore), eint.unwrap(slip.balance));
        payroll.closeDebt(ANN);
        _hire(ANN, SALARY, _encrypt(LIMIT));
        _advance(10_000, 90_000);
        (slip,) = _pay(2, ANN, 0);
        vm.assertEq(_open(slip.balance, ANN), 2 * int256(SALARY) * NET_RATE + 60_000 * 10_000);
    }

    function test_onlyTheDebtOfADismissedWorkerIsClosedAndOnlyOnce() public {
        _advance(60_000, 40_000);
        vm.expectPartialRevert(Advances.NoDebt.selector);
        payroll.closeDebt(ANN);
        payroll.dismiss(ANN);
        payroll.closeDebt(ANN);
        vm.expectPartialRevert(Advances.NoDebt.selector);
        payroll.closeDebt(ANN);
    }

    /// @dev The treasury loses what the employer reads, and Ann has all of it beside her pays.
    function _dismissAnnWhoDrew(uint256 cents, uint256 pays) private {
        int256 before = _treasury();
        eint owed = payroll.workerOf(ANN).owed;
        payroll.dismiss(ANN);
        int256 lost = before - _treasury();
        vm.assertEq(lost, int256(cents) * 10_000);
        vm.assertEq(_canRead(owed, address(this)) ? _open(owed, address(this)) : int256(0), lost);
        eint balance = payroll.workerOf(ANN).balance;
        vm.assertEq(_open(balance, ANN), int256(pays * SALARY) * NET_RATE + lost);
        vm.assertFalse(_canRead(balance, address(this)));
    }

    /// @dev Equal handles, so not even their limbs differ.
    function _booksAfterPay() private returns (bytes32) {
        payroll.pay(1, _only(ANN), new bytes[](1));
        return keccak256(abi.encode(payroll.runOf(1).totals, payroll.treasury()));
    }

    function _changeTerms(bool isSalary, uint256 pick) private {
        _haveTermsChanged = true;
        if (isSalary) {
            _salary = pick % SALARY;
        } else {
            payroll.setRates(payroll.termsVersion(), PayRuns.Rates(uint16(pick % 10_001), 0, 0, 0));
            _rate = 10_000 - int256(pick % 10_001);
        }
        // Setting the same salary again is how a repayment is scheduled after a change of rates.
        uint256 schedules = pick >> 128 & 1;
        if (!isSalary && schedules == 0) return;
        Staff.Worker memory ann = payroll.workerOf(ANN);
        int256 mostOwed = ann.advances == 0 ? int256(0) : _open(ann.drawnUnder, address(this));
        uint256 share = schedules * _netCents() * 10_000 / uint256(mostOwed + 1);
        _setSalary(_salary, uint16(share < 10_000 ? share : 10_000));
    }

    function _payAndCount(uint32 run) private {
        (PayRuns.Payslip memory slip,) = _pay(run, ANN, 0);
        int256 net = _open(slip.amounts.net, ANN);
        int256 repaid = int256(_salary) * _rate - net;
        vm.assertTrue(net >= 0 && repaid >= 0 && repaid <= _owed);
        if (!_haveTermsChanged) vm.assertEq(repaid, _owed);
        _owed -= repaid;
        _withheld += int256(_salary) * (10_000 - _rate);
    }

    function _netCents() private view returns (uint256) {
        return _salary * uint256(_rate) / 10_000;
    }

    function _treasury() private returns (int256) {
        return _open(payroll.treasury(), address(this));
    }
}
