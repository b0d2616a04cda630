// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Committees} from "../src/Committees.sol";
import {Rosters} from "../src/committees/Rosters.sol";
import {Council} from "./support/Council.sol";
import {Deployer} from "./support/Deployer.sol";
import {vm} from "./support/Test.sol";

contract ChangesTest is Council {
    Rosters.Role private constant OPERATOR = Rosters.Role.Operator;
    Rosters.Role private constant KEY_NODE = Rosters.Role.KeyNode;

    function setUp() public {
        _holdCeremony();
    }

    function test_eightKeyNodesChangeNothingHoweverOftenTheyApprove() public {
        Rosters.Change memory change = _newCode("committees");
        _approve(change, 0, 8);
        _approve(change, 0, 8);
        _approve(_newCode("committees"), 8, 5);
        vm.warp(10 * DELAY);
        vm.expectPartialRevert(Committees.NothingToExecute.selector);
        committees.execute();
    }

    function test_anApprovalThatWasWithdrawnOrReplacedDoesNotCount() public {
        Rosters.Change memory change = _newCode("payroll");
        _approve(change, 0, 8);
        vm.prank(vm.addr(keyNodeKeys[0]));
        committees.withdraw();
        _approve(_newCode("token"), 1, 1);
        _approve(change, 8, 2);
        vm.assertEq(uint256(committees.serial()), 0);
        _approve(change, 10, 1);
        vm.assertEq(uint256(committees.serial()), 1);
    }

    function test_everyChangeButARefreshWaitsForTheDelayAndRunsOnce() public {
        Rosters.Change[4] memory changes = [
            _newCode("payroll"),
            _replace(OPERATOR, 0, 1),
            _replace(KEY_NODE, 0, 1),
            _replace(KEY_NODE, 0, 0)
        ];
        changes[3].threshold = 10;
        for (uint256 i; i < changes.length; ++i) {
            uint256 start = (i + 1) * 10 * DELAY;
            vm.warp(start);
            _approve(changes[i], 0, 9);
            vm.warp(start + DELAY - 1);
            vm.expectPartialRevert(Committees.TooEarly.selector);
            committees.execute();
            vm.warp(start + DELAY);
            committees.execute();
            vm.expectPartialRevert(Committees.NothingToExecute.selector);
            committees.execute();
        }
    }

    function test_aRefreshRunsAtOnceAndCancelsAChangeThatWaits() public {
        _approve(_newCode("payroll"), 0, 9);
        _approve(_replace(KEY_NODE, 0, 0), 4, 9);
        committees.execute();
        vm.assertTrue(committees.isDealing());
        vm.warp(10 * DELAY);
        vm.expectPartialRevert(Committees.NothingToExecute.selector);
        committees.execute();
        vm.assertEq(committees.releases().codeOf("payroll"), address(0));
    }

    function test_approvalsFromBeforeAnotherChangeNeitherCountNorLandLater() public {
        Rosters.Change memory change = _newCode("payroll");
        bytes32 id = committees.idOf(change);
        _approve(change, 9, 4);
        _enact(_newCode("token"));
        vm.expectPartialRevert(Rosters.StaleSerial.selector);
        vm.prank(vm.addr(keyNodeKeys[0]));
        committees.approve(id, change);
        _approve(change, 0, 8);
        vm.assertEq(uint256(committees.serial()), 1);
    }

    function test_theCommitteesKeepTheirStateOverTwoReleasesOfTheirOwnCode() public {
        _record(7);
        for (uint256 i; i < 2; ++i) {
            Rosters.Change memory change = _newCode("committees");
            _enact(change);
            vm.assertEq(committees.releases().codeOf("committees"), change.codes[0]);
        }
        vm.assertEq(bytes32(committees.publicKeys()), "key");
        vm.assertTrue(checkpoints.isBestEffortRecorded(7));
        _record(8);
    }

    function test_codeThatIsMissingOrCouldBeSwappedIsNotApproved() public {
        Rosters.Change memory change = _newCode("payroll");
        vm.etch(address(0x7702), abi.encodePacked(hex"ef0100", change.codes[0]));
        change.codes[0] = address(0x7702);
        _assertRefused(change, Committees.NotFixedCode.selector);
        change.codes[0] = address(0xdead);
        _assertRefused(change, Committees.NotFixedCode.selector);
    }

    function test_aRefreshCannotBringCodePastTheDelay() public {
        Rosters.Change memory change = _newCode("payroll");
        (change.role, change.members, change.threshold) = (KEY_NODE, _addresses(keyNodeKeys), 9);
        _assertRefused(change, Committees.MalformedChange.selector);
    }

    function test_anUnsafeRosterIsNotApproved() public {
        _assertRefused(_replace(OPERATOR, 0, 7), Committees.TooManyLeave.selector);
        Rosters.Change memory change = _replace(KEY_NODE, 0, 1);
        change.threshold = 8;
        _assertRefused(change, Rosters.UnsafeThreshold.selector);
        change.threshold = 9;
        address[3] memory intruders = [change.members[1], vm.addr(operatorKeys[0]), address(0)];
        for (uint256 i; i < intruders.length; ++i) {
            change.members[0] = intruders[i];
            _assertRefused(change, Rosters.InvalidMember.selector);
        }
        (change.members, change.threshold) = (_addresses(_sortedKeys(500, 33)), 33);
        _assertRefused(change, Rosters.UnsafeThreshold.selector);
    }

    function test_aChangeWaitsForItsNewcomersToRegister() public {
        Rosters.Change memory change = _replace(KEY_NODE, 0, 0);
        change.members[3] = address(0xabc);
        _approve(change, 0, 9);
        vm.warp(committees.readyAt());
        for (uint256 key; key < 2; ++key) {
            vm.expectPartialRevert(Committees.NotRegistered.selector);
            committees.execute();
            vm.prank(address(0xabc));
            committees.register(bytes32(key), "https://newcomer.example");
        }
        committees.execute();
    }

    function test_aRetiredOperatorsEndorsementNoLongerCounts() public {
        bytes memory signatures = _signAll(operatorKeys, 15, _endorsed(4, "block", "root"));
        _enact(_replace(OPERATOR, 14, 6));
        vm.expectPartialRevert(Rosters.UnknownSigner.selector);
        _record(4, "block", "root", signatures);
        _record(2);
    }

    function _newCode(bytes32 name) private returns (Rosters.Change memory change) {
        (change.names, change.codes) = (_listOf(name), new address[](1));
        change.codes[0] = new Deployer().create("artifacts/Committees", "");
    }

    function _assertRefused(Rosters.Change memory change, bytes4 reason) private {
        bytes32 id = committees.idOf(change);
        vm.expectPartialRevert(reason);
        vm.prank(vm.addr(keyNodeKeys[0]));
        committees.approve(id, change);
    }
}
