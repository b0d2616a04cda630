// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {eint} from "../../src/Veil.sol";
import {Balances} from "../../src/token/Balances.sol";
import {Token} from "../../src/token/Token.sol";
import {vm} from "../support/Test.sol";
import {Tokens} from "../support/Tokens.sol";
import {BackedOffice} from "./BackedOffice.sol";

/// @dev Nobody can make another's work unbounded.
contract FirmStrangersTest is BackedOffice {
    function test_anyNumberOfWrapsCostsAFirmTwoOperationsAndTheTokenNone() public {
        _evaluate();
        for (uint256 i; i < 300; ++i) {
            token.wrap(_newKey(), address(firm), uint64(i % 2));
        }
        (, uint256 operations) = _evaluate();
        vm.assertEq(operations, 0);
        firm.takeDeposits();
        (, operations) = _evaluate();
        vm.assertTrue(operations == 2 && _treasury() == 150);
    }

    function test_noFirmCanCreditWhatABalanceCouldNotTakeIn() public {
        vm.startPrank(address(firm));
        bytes32 wide = executor.constantOf(255);
        for (uint256 i; i < 28; ++i) {
            wide = executor.add(wide, wide);
        }
        executor.allowTransient(wide, address(token));
        token.credit(ANN, eint.wrap(wide));
        wide = executor.add(wide, wide);
        vm.expectPartialRevert(Token.CreditTooWide.selector);
        token.credit(ANN, eint.wrap(wide));
        vm.stopPrank();
        Tokens.applyAll(token, ANN);
        vm.assertEq(_open(token.confidentialBalanceOf(ANN), ANN), 255 << 28);
    }

    function test_aFirmTakesTransfersInParts() public {
        token.wrap("own", OUTSIDER, 40);
        Tokens.applyAll(token, OUTSIDER);
        for (uint256 i; i < 40; ++i) {
            this.send(address(firm), 1);
        }
        firm.takeDeposits();
        vm.assertEq(_treasury(), 32);
        firm.takeDeposits();
        vm.assertEq(_treasury(), 40);
    }

    function test_payIsSpentWithoutTouchingTheWorthlessCreditsAroundIt() public {
        _pay(0, ANN, 0);
        _fund();
        int256 pay;
        for (uint256 i; i < 40; ++i) {
            if (i == 20) pay = _collect(ANN);
            this.send(ANN, 0);
        }
        _spend(ANN, ANN, pay);
        vm.assertEq(int256(dollar.balanceOf(ANN)), int256(SALARY) * NET_RATE);
        vm.assertEq(Tokens.credits(token, ANN).length, 40);
    }

    function test_noCreditIsAppliedTwiceOrByAnother() public {
        this.send(ANN, 0);
        this.send(ANN, 0);
        eint[] memory credits = Tokens.credits(token, ANN);
        credits[1] = credits[0];
        for (uint256 i; i < 2; ++i) {
            vm.expectPartialRevert(Balances.StaleCredits.selector);
            vm.prank(i == 0 ? ANN : BOB);
            token.applyPending(new uint256[](2), credits);
        }
    }

    function test_noNumberOfPaymentsKeepsAWorkerFromCollectingOrAFirmFromItsStatements() public {
        for (uint256 day; day < 150; ++day) {
            this.payBob(day);
        }
        _fund();
        firm.showYear(2027, _only(BOB));
        vm.assertLe(vm.lastCallGas().used, 2 ** 24 / 8);
        vm.assertEq(_collect(BOB), 150 * int256(SALARY) * NET_RATE);
    }

    /// @dev Like the next, a call of its own, so that its memory is freed.
    function send(address to, int256 micros) external {
        _spend(OUTSIDER, to, micros);
    }

    function payBob(uint256 day) external {
        _pay(day, BOB, 0);
        if (day % 25 == 0) _fund();
    }
}
