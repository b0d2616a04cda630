// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Approvals} from "../../src/payroll/Approvals.sol";
import {Bindings} from "../../src/payroll/Bindings.sol";
import {Firm} from "../../src/payroll/Firm.sol";
import {Founding} from "../../src/payroll/Founding.sol";
import {Idempotency} from "../../src/payroll/Idempotency.sol";
import {Payments} from "../../src/payroll/Payments.sol";
import {State} from "../../src/payroll/State.sol";
import {Treasury} from "../../src/payroll/Treasury.sol";
import {Rates} from "../../src/payroll/Types.sol";
import {OldFirm, oldFirmsCode} from "../support/FirstRelease.sol";
import {vm} from "../support/Test.sol";
import {Office} from "./Office.sol";

/// @dev Moving a firm of the first release, and a later release of this one.
/// forge-config: default.isolate = true
contract FirmMoveTest is Office {
    OldFirm private old;

    function setUp() public override {
        super.setUp();
        bytes memory code = oldFirmsCode();
        vm.prank(BOSS);
        old = OldFirm(appRegistry.create(code, abi.encode(decryption, Rates(0, 0, 0, 0), 2028), 0));
        _hireInOld(uint160(ANN), 1);
        _found(address(old));
        _hire(ANN, SALARY, LIMIT);
    }

    function test_noDayIsPaidInBothFirms() public {
        bytes memory finish = abi.encodeCall(Founding.finishMove, (NEW_YEAR + 31));
        _refuse(_paying(_day(31), _bonus(ANN, 0)), State.StillMoving.selector);
        _assertCannotDraw(State.StillMoving.selector);
        _refuse(finish, Founding.StillInOldFirm.selector);
        _dismissInOld(ANN);
        _do(finish);

        vm.assertEq(firm.summary().year, 2028);
        _refuse(abi.encodeCall(Founding.finishMove, (0)), Founding.NotMoving.selector);
        _refuse(_paying(_days(30, 58), _bonus(ANN, 0)), Payments.PaidByPredecessor.selector);
        vm.assertEq(_netOf(31), 500_000 * NET_RATE);
    }

    function test_theStaffCountsAsCopiedOnlyIfItsTermsHaveNotChangedSince() public {
        bytes memory mark = abi.encodeCall(Founding.markStaffCopied, (uint64(old.termsVersion())));
        _do(mark);
        _hireInOld(uint160(BOB), 1);
        _refuse(mark, State.StaleTerms.selector);
    }

    function test_aFirstDayIsNotDecadesAheadAndCanBeCorrected() public {
        _dismissInOld(ANN);
        bytes memory correct = abi.encodeCall(Founding.correctFirstDay, (NEW_YEAR + 31));
        _refuse(correct, Founding.NotMoved.selector);
        _refuse(
            abi.encodeCall(Founding.finishMove, (NEW_YEAR + 45 * 365)),
            Founding.FirstDayTooLate.selector
        );
        _do(abi.encodeCall(Founding.finishMove, (NEW_YEAR + 300)));
        _do(correct);
        vm.assertEq(_netOf(31), 500_000 * NET_RATE);
    }

    function test_onlyANewFirstDayAccountsForThePredecessorsLaterPay() public {
        _dismissInOld(ANN);
        vm.roll(100);
        _do(abi.encodeCall(Founding.finishMove, (NEW_YEAR + 31)));
        vm.roll(200);
        _netOf(31);
        vm.assertEq(firm.predecessorUnaccountedFrom(), 100);
        _do(abi.encodeCall(Founding.correctFirstDay, (NEW_YEAR + 31)));
        vm.assertEq(firm.predecessorUnaccountedFrom(), 200);
    }

    function test_aDeficitIsCarriedOverOnce() public {
        bytes memory deduct =
            abi.encodeCall(Treasury.deduct, ("key", _seal(300_000, 6, Bindings.deposit("key"))));
        _do(deduct);
        _refuse(deduct, Idempotency.AlreadyDone.selector);
        vm.assertEq(_treasury(), -3_000e6);
    }

    function test_aLargeFirmIsCheckedInPagesAndAnewAfterAHire() public {
        this.fillOldFirm();
        _dismissInOld(ANN);
        bytes memory finish = abi.encodeCall(Founding.finishMove, (0));
        _do(finish);
        _hireInOld(uint160(ANN), 1);
        _refuse(finish, Founding.StillInOldFirm.selector);
        _dismissInOld(ANN);
        _do(finish);
        vm.assertTrue(firm.summary().isMoving);
        _do(finish);
        vm.assertFalse(firm.summary().isMoving);
    }

    function test_nobodyTakesOverAnotherEmployersFirm() public {
        (bytes memory code, bytes memory arguments) = (_artifact("Proxy"), _founding(address(old)));
        vm.expectPartialRevert(Founding.InvalidFounding.selector);
        appRegistry.create(code, arguments, 0);
    }

    function test_aFirmGoesOnUnderANewReleaseAndItsModulesAreNoFirms() public {
        _dismissInOld(ANN);
        _do(abi.encodeCall(Founding.finishMove, (0)));
        _pay(0, ANN, 0);
        // The same code from the same creator would have the same address.
        vm.startPrank(BOSS);
        address code = _deployModules();
        vm.stopPrank();
        vm.prank(names.committees());
        names.release("payroll", code);
        vm.assertEq(_open(_pay(1, ANN, 0)[BALANCE_LINE], ANN), 1_000_000 * NET_RATE);
        _fails(BOSS, hex"12345678", Firm.UnknownFunction.selector);
        firm = Firm(code);
        signers[0] = 0;
        _refuse(_dismissal(ANN), Approvals.NotSignedBy.selector);
    }

    /// @dev In one transaction, which is much quicker.
    function fillOldFirm() external {
        for (uint160 i; i < 1_000; ++i) {
            if (i % 200 == 0) _hireInOld(0x1000 + i, 200);
            _dismissInOld(address(0x1000 + i));
        }
    }

    function _hireInOld(uint160 first, uint160 count) private {
        OldFirm.Hire[] memory hires = new OldFirm.Hire[](count);
        for (uint160 i; i < count; ++i) {
            hires[i].worker = address(first + i);
        }
        vm.prank(BOSS);
        old.hire(0, type(uint64).max, hires);
    }

    function _dismissInOld(address account) private {
        vm.prank(BOSS);
        old.dismiss(account);
    }
}
