// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Wallet} from "../../lab/Wallet.sol";
import {Purses} from "../../src/payroll/Purses.sol";
import {Officers} from "../../src/payroll/Types.sol";
import {vm} from "../support/Test.sol";
import {BackedOffice} from "./BackedOffice.sol";

contract FirmKnownIssuesTest is BackedOffice {
    error StillOpen();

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

    function assertFixed(bool isFixed) external pure {
        require(isFixed, StillOpen());
    }

    function _expectToFail(bool isFixed) private {
        vm.expectPartialRevert(StillOpen.selector);
        this.assertFixed(isFixed);
    }
}
