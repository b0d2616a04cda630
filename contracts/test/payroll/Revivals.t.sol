// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Restores} from "../../src/lib/Restores.sol";
import {Offices} from "../../src/payroll/Offices.sol";
import {Revivals} from "../../src/payroll/Revivals.sol";
import {Officers, Worker} from "../../src/payroll/Types.sol";
import {WorkerKeys} from "../../src/payroll/WorkerKeys.sol";
import {vm} from "../support/Test.sol";
import {BackedOffice} from "./BackedOffice.sol";

/// @dev The ledger is restored, and nobody knows whether a lost block replaced these spares.
contract FirmRevivalsTest is BackedOffice {
    address private constant SPARE = address(0x5ba4e);

    bytes private taking = abi.encodeCall(Offices.takeOver, (BOSS, SPARE));
    bytes private recovering = abi.encodeCall(WorkerKeys.recover, (ANN, SPARE, ""));

    function setUp() public override {
        super.setUp();
        _deposit(1e12);
        _nameSpare(SPARE);
        _nameRecovery(SPARE);
        _markRestored();
    }

    function test_eachSpareOnlyAnnouncesAndTakesOverOnceItsOwnerHasBeenIdle() public {
        vm.assertTrue(firm.doubtOfSpare(BOSS).predatesRestore);
        _tryBoth();
        _assertOwners(BOSS, ANN);
        vm.assertEq(firm.doubtOfRecovery(ANN).opensAt, vm.getBlockTimestamp() + 35 days);
        _wait(35 days - 1);
        _fails(SPARE, taking, Revivals.TakeoverWaits.selector);
        _fails(SPARE, recovering, Revivals.TakeoverWaits.selector);
        _wait(1);
        _tryBoth();
        _assertOwners(SPARE, SPARE);
    }

    function test_anOrdinaryPaydayEndsBothAnnouncements() public {
        _tryBoth();
        _wait(31 days);
        _pay(0, ANN, 0);
        _fund();
        vm.prank(ANN);
        firm.collect(ANN, ANN);
        _wait(4 days);
        _tryBoth();
        _assertOwners(BOSS, ANN);
    }

    function test_aSecondRestoreVoidsAnAnnouncement() public {
        _tryBoth();
        _wait(35 days);
        vm.store(Restores.MARK, 0, bytes32(uint256(1.9e15)));
        _tryBoth();
        _assertOwners(BOSS, ANN);
    }

    function test_aSpareThatIsNamedAnewTakesOverAtOnce() public {
        _nameSpare(SPARE);
        _nameRecovery(SPARE);
        vm.assertTrue(firm.doubtOfRecovery(ANN).predatesRestore);
        _nameRecovery(address(0));
        _nameRecovery(SPARE);
        _tryBoth();
        _assertOwners(SPARE, SPARE);
    }

    function test_oneOfTwoOfficersEndsAnAnnouncementButClearsNoDoubt() public {
        _do(_handover(Officers(BOSS, vm.addr(7), address(this)), [BOSS_KEY, 7]));
        _tryBoth();
        _nameSpare(SPARE);
        Revivals.Doubt memory doubt = firm.doubtOfSpare(BOSS);
        vm.assertTrue(doubt.predatesRestore && doubt.opensAt == 0);
        vm.prank(vm.addr(7));
        firm.agreeToSpare(SPARE);
        vm.assertFalse(firm.doubtOfSpare(BOSS).predatesRestore);
    }

    function _nameSpare(address spare) private {
        vm.prank(BOSS);
        firm.nameSpare(spare, true);
    }

    function _nameRecovery(address spare) private {
        vm.prank(ANN);
        firm.setKeys(ANN, ANN, spare, "");
    }

    function _tryBoth() private {
        vm.startPrank(SPARE);
        _send(taking);
        _send(recovering);
        vm.stopPrank();
    }

    function _wait(uint256 time) private {
        vm.warp(vm.getBlockTimestamp() + time);
        vm.roll(vm.getBlockNumber() + 1);
    }

    function _assertOwners(address employer, address owner) private view {
        (Worker memory worker,) = firm.workerOf(ANN);
        vm.assertEq(firm.summary().officers.employer, employer);
        vm.assertEq(worker.owner, owner);
    }
}
