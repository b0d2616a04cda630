// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Wallet} from "../../lab/Wallet.sol";
import {Purses} from "../../src/payroll/Purses.sol";
import {State} from "../../src/payroll/State.sol";
import {Officers} from "../../src/payroll/Types.sol";
import {vm} from "../support/Test.sol";
import {Tokens} from "../support/Tokens.sol";
import {BackedOffice} from "./BackedOffice.sol";

/// @dev The employer is a contract wallet, and its reader has tokens.
/// forge-config: default.isolate = true
contract FirmPursesTest is BackedOffice {
    address private constant FIRST = address(0xf1);
    address private constant NEXT = address(0xf2);

    address private wallet = address(new Wallet(BOSS));
    bytes private recovery = abi.encodeCall(Purses.recoverPurse, (FIRST, 12));

    function setUp() public override {
        super.setUp();
        token.wrap("gift", FIRST, 30_000e6);
        _name(wallet, FIRST);
    }

    function test_aWalletsTokensFollowItToItsNextReader() public {
        _fails(wallet, abi.encodeCall(Purses.dedicatePurse, ()), Purses.NotAPurse.selector);
        _dedicate();
        _name(wallet, NEXT);
        (bool isDedicated, address[] memory formers) = firm.purses();
        vm.assertTrue(!isDedicated && formers.length == 1 && formers[0] == FIRST);
        _fails(OUTSIDER, recovery, State.NotAnOfficer.selector);
        vm.prank(NEXT);
        _send(recovery);
        vm.assertTrue(_tokens(FIRST) == 0 && _tokens(NEXT) == 30_000e6);
    }

    function test_theStepOfAHandoverTakesAYearsCreditsAlong() public {
        _dedicate();
        for (uint256 i; i < 60; ++i) {
            _spend(OUTSIDER, FIRST, 0);
        }
        _name(wallet, NEXT);
        _fails(NEXT, abi.encodeCall(Purses.recoverLatestPurse, ()), State.NotApproved.selector);
        _do(abi.encodeCall(Purses.recoverLatestPurse, ()));
        vm.assertLe(vm.lastCallGas().used, 2 ** 23);
        vm.assertTrue(Tokens.credits(token, FIRST).length == 0 && _tokens(NEXT) == 30_000e6);
    }

    function test_nothingIsTakenFromAReaderThatNeverAgreed() public {
        _name(wallet, NEXT);
        _do(abi.encodeCall(Purses.recoverLatestPurse, ()));
        vm.assertEq(_tokens(NEXT), 0);
        _fails(NEXT, recovery, Purses.NotAPurse.selector);
    }

    function test_noWalletTakesWhatAReaderHoldsForAnother() public {
        _dedicate();
        address other = address(new Wallet(BOSS));
        _name(other, NEXT);
        _fails(NEXT, recovery, Purses.NotAPurse.selector);
        _name(other, FIRST);
        _dedicate();
        _name(other, NEXT);
        _fails(NEXT, recovery, Purses.NotAPurse.selector);
    }

    function _name(address employer, address reader) private {
        _do(_handover(Officers(employer, address(0), reader), [BOSS_KEY, 0]));
    }

    function _dedicate() private {
        vm.prank(FIRST);
        firm.dedicatePurse();
    }
}
