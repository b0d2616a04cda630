// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Wallet} from "../../lab/Wallet.sol";
import {Purses} from "../../src/payroll/Purses.sol";
import {Officers} from "../../src/payroll/Types.sol";
import {KnownIssues} from "../support/KnownIssues.sol";
import {vm} from "../support/Test.sol";
import {BackedOffice} from "./BackedOffice.sol";

contract FirmKnownIssuesTest is BackedOffice, KnownIssues {
    // Known issue: approval-outlives-its-command
    function test_expectedToFail_aStrangerCannotSendTheStepOfACommandThatWasKilled() public {
        bytes memory step = _approved(_dismissal(ANN));
        vm.warp(block.timestamp + 59 minutes);
        vm.prank(OUTSIDER);
        _expectToFail(!_try(step));
    }

    // Known issue: new-signer-loses-the-employers-money
    function test_expectedToFail_whatASignersOwnKeyGotForAWalletFollowsThatWallet() public {
        address wallet = address(new Wallet(BOSS));
        _do(_handover(Officers(wallet, address(0), firmsReader = BOSS), [BOSS_KEY, 0]));
        token.wrap("in", address(firm), 10_000e6);
        vm.startPrank(BOSS);
        firm.takeDeposits();
        _do(_withdrawing("out", BOSS, 700));
        _fund();
        vm.assertEq(_tokens(BOSS), 700 * CENT);
        _do(_handover(Officers(wallet, address(0), OUTSIDER), [BOSS_KEY, 0]));
        _do(abi.encodeCall(Purses.recoverLatestPurse, ()));
        _expectToFail(_tokens(OUTSIDER) == 700 * CENT);
    }

    // Known issue: strangers-firm
    function test_expectedToFail_aFirmCannotHireSomebodyWhoHasNeverHeardOfIt() public {
        _expectToFail(!_try(_approved(_hiring(OUTSIDER, SALARY, 0))));
    }

    // Known issue: payroll-bug-is-a-token-bug. No such flaw is known, so the test calls as the firm.
    function test_expectedToFail_aFirmsCodeCannotMoveTheTokensOfSomebodyWhoNeverDealtWithIt()
        public
    {
        token.wrap("savings", OUTSIDER, 700e6);
        vm.prank(address(firm));
        try token.handOver(OUTSIDER, BOSS, 1) {} catch {}
        _expectToFail(_tokens(BOSS) == 0);
    }
}
