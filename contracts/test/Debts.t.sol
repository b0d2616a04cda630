// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {eint} from "../src/Veil.sol";
import {Advances} from "../src/apps/payroll/Advances.sol";
import {PayRuns} from "../src/apps/payroll/PayRuns.sol";
import {Firm} from "./support/Firm.sol";
import {vm} from "./support/Test.sol";

/// @dev Advances that are still owed when a worker leaves.
/// forge-config: default.isolate = true
/// forge-config: default.fuzz.runs = 64
contract DebtsTest is Firm {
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

    function test_aDebtDoesNotShowTheAdvancesThatMadeIt() public {
        _advance(60_000, 40_000);
        int256[8] memory once = _openLimbs(payroll.workerOf(ANN).owed, ANN);
        _pay(1, ANN, 0);
        _advance(25_000, 75_000);
        _advance(35_000, 40_000);
        int256[8] memory twice = _openLimbs(payroll.workerOf(ANN).owed, ANN);
        vm.assertEq(keccak256(abi.encode(twice)), keccak256(abi.encode(once)));
    }

    /// @dev Whatever left the treasury is with Ann or was withheld, but for the advances that her
    /// next pay will repay. Her salary is at times too small to repay them.
    function testFuzz_everyAdvanceLeavesTheTreasuryExactlyOnce(uint256 seed) public {
        int256 withheld;
        uint256 drawn;
        bool isEmployed = true;
        _pay(0, ANN, 0);
        withheld += int256(SALARY) * (10_000 - NET_RATE);
        for (uint32 step = 1; step < 24; ++step) {
            seed = uint256(keccak256(abi.encode(seed)));
            (uint256 move, uint256 pick) = (seed % 4, seed >> 8);
            if (!isEmployed && move == 0 && drawn != 0) {
                payroll.closeDebt(ANN);
                drawn = 0;
            } else if (!isEmployed) {
                _hire(ANN, pick % 2 == 0 ? SALARY : 100, _encrypt(LIMIT));
                isEmployed = true;
            } else if (move == 0) {
                payroll.dismiss(ANN);
                isEmployed = false;
            } else if (move == 1) {
                (PayRuns.Payslip memory slip,) = _pay(step, ANN, 0);
                int256 cents = _open(slip.amounts.gross, ANN) / 10_000;
                vm.assertEq(_open(slip.amounts.net, ANN), cents * NET_RATE - int256(drawn) * 10_000);
                withheld += cents * (10_000 - NET_RATE);
                drawn = 0;
            } else {
                uint256 draw = pick % (LIMIT - drawn + 1);
                drawn += draw;
                _advance(draw, LIMIT - drawn);
            }
            int256 toRepay = isEmployed ? int256(drawn) * 10_000 : int256(0);
            int256 balance = _open(payroll.workerOf(ANN).balance, ANN);
            vm.assertEq(-_treasury(), balance + withheld - toRepay);
        }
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

    function _treasury() private returns (int256) {
        return _open(payroll.treasury(), address(this));
    }
}
