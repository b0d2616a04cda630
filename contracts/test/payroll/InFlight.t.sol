// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Wallet} from "../../lab/Wallet.sol";
import {eint} from "../../src/Veil.sol";
import {Credit} from "../../src/payroll/Credit.sol";
import {Fundings} from "../../src/payroll/Fundings.sol";
import {Holds} from "../../src/payroll/Holds.sol";
import {Staffing} from "../../src/payroll/Staffing.sol";
import {State} from "../../src/payroll/State.sol";
import {Officers} from "../../src/payroll/Types.sol";
import {Token} from "../../src/token/Token.sol";
import {vm} from "../support/Test.sol";
import {BackedOffice} from "./BackedOffice.sol";
import {Pay} from "./Office.sol";

/// @dev What may and may not happen between a request and its end.
contract FirmInFlightTest is BackedOffice {
    function setUp() public override {
        super.setUp();
        _deposit(100_000e6);
        _fund();
    }

    function test_aRunThatIsDueCanStillBeHeldAndOneThatIsPaidCannot() public {
        _pay(0, BOB, 0);
        bytes memory finalize = _finalizing(_requestFunding());
        bytes memory release = abi.encodeCall(Holds.release, (firm.dues().version));
        uint24[] memory runs = new uint24[](1);
        runs[0] = 1;
        vm.prank(BOSS);
        firm.hold(runs);
        _fails(BOSS, release, Holds.StaleDues.selector);
        _fails(OUTSIDER, finalize, Holds.RunHeld.selector);
        _releaseHolds();
        _send(finalize);
        _fails(BOSS, abi.encodeCall(Holds.hold, (runs)), Holds.StaleDues.selector);
    }

    function test_aFundingLastsAnHourFromItsRequestOrARelease() public {
        _pay(0, BOB, 0);
        bytes memory finalize = _finalizing(_requestFunding());
        vm.warp(block.timestamp + 1 hours + 1);
        _fails(OUTSIDER, finalize, Holds.FundingExpired.selector);
        _releaseHolds();
        _send(finalize);
        vm.assertEq(_collect(BOB), int256(SALARY) * NET_RATE);
    }

    function test_theFirmFinishesItsOwnFundingHoweverSlowFinalityIs() public {
        _pay(0, BOB, 0);
        bytes memory finalize = _finalizing(_requestFunding());
        vm.warp(block.timestamp + 12 hours);
        _fails(BOB, finalize, Holds.FundingExpired.selector);
        vm.prank(BOSS);
        _send(finalize);
        vm.assertEq(_collect(BOB), int256(SALARY) * NET_RATE);
    }

    function test_onlyAnOfficerReleasesAndFinalizesAndOnlyWhatItSaw() public {
        _pay(0, BOB, 0);
        (eint[] memory checks, uint64 seen) = (_requestFunding(), firm.dues().version);
        bytes[] memory signatures = new bytes[](checks.length);
        for (uint256 i; i < checks.length; ++i) {
            signatures[i] = _attest(checks[i]);
        }
        uint24[] memory runs = new uint24[](1);
        runs[0] = 1;
        vm.prank(BOSS);
        firm.hold(runs);
        vm.warp(block.timestamp + 12 hours);
        bytes memory call = abi.encodeCall(Fundings.releaseAndFinalize, (seen, checks, signatures));
        _fails(BOSS, call, Holds.StaleDues.selector);
        call = abi.encodeCall(Fundings.releaseAndFinalize, (seen + 1, checks, signatures));
        _fails(OUTSIDER, call, State.NotAnOfficer.selector);
        vm.prank(BOSS);
        _send(call);
        vm.assertEq(_collect(BOB), int256(SALARY) * NET_RATE);
    }

    function test_aFundingOutlastsDepositsAndKeepsThemButOutlastsNoPayment() public {
        _pay(0, BOB, 0);
        (bytes memory finalize, int256 treasury) = (_finalizing(_requestFunding()), _treasury());
        _deposit(5);
        _deposit(7);
        _send(finalize);
        vm.assertEq(_treasury(), treasury + 12);
        _fails(OUTSIDER, finalize, Fundings.StaleTreasury.selector);

        finalize = _finalizing(_requestFunding());
        _pay(1, BOB, 0);
        _deposit(1);
        _fails(OUTSIDER, finalize, Fundings.StaleTreasury.selector);
        _requestFunding();
        _fails(OUTSIDER, finalize, Fundings.StaleTreasury.selector);
    }

    function test_noAdvanceSettlesThatTheNextPayIsNoLongerKnownToCover() public {
        eint check = _ask(_request(LIMIT, 0));
        _setRates(2_500, 500, 620, 400);
        _assertUnsettled(check, Credit.LimitNotCovered.selector);
        _coverLimit();
        _settle(check);
        _pay(0, ANN, 0);
        vm.assertEq(_leftToRepay(), 0);
    }

    function test_aHandoverCallsOffAWithdrawalAlthoughTheSameKeyGetsTheTokens() public {
        _do(_withdrawing("first", OUTSIDER, 700));
        _do(_handover(Officers(BOSS, address(0), BOSS), [BOSS_KEY, 0]));
        _do(_withdrawing("second", OUTSIDER, 700));
        _do(_handover(Officers(address(new Wallet(BOSS)), address(0), BOSS), [BOSS_KEY, 0]));
        vm.assertEq(firm.pendingWithdrawal().to, address(0));
        vm.assertEq(_open(firm.summary().treasury, BOSS), 100_000e6);
    }

    function test_noNoteIsTooLongToRead() public {
        Pay memory payment = _bonus(ANN, 0);
        payment.note = new bytes(1_025);
        _refuse(_paying(_day(0), payment), State.TextTooLong.selector);
    }

    function test_aProfileHasRoomForAThousandRenewedSecretsAndNoMore() public {
        Staffing.NewProfile[] memory profiles = new Staffing.NewProfile[](1);
        profiles[0].account = ANN;
        profiles[0].text = abi.encode(uint32(0), new bytes16[](1_000), new bytes(392));
        _do(abi.encodeCall(Staffing.setProfiles, (profiles)));
        vm.assertEq(firm.profilesOf(_only(ANN))[0].text.length, profiles[0].text.length);
        profiles[0].text = new bytes(32_769);
        _refuse(abi.encodeCall(Staffing.setProfiles, (profiles)), State.TextTooLong.selector);
    }

    function test_anOfficerOrItsSignerUsesADepositsReferenceUpAndAStrangerDoesNot() public {
        token.deposit("first", address(firm), 1);
        vm.startPrank(BOSS);
        token.deposit("first", address(firm), 0);
        firm.addDepositor(address(this));
        vm.stopPrank();
        token.deposit("second", address(firm), 5);
        vm.expectPartialRevert(Token.KeyUsed.selector);
        vm.prank(BOSS);
        token.deposit("second", address(firm), 0);
        vm.assertEq(token.depositorOf(address(firm), "first"), BOSS);
    }
}
