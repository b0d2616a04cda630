// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Committees} from "../src/Committees.sol";
import {Rosters} from "../src/committees/Rosters.sol";
import {Spares} from "../src/committees/Spares.sol";
import {Council} from "./support/Council.sol";
import {Deployer} from "./support/Deployer.sol";
import {vm} from "./support/Test.sol";

contract SparesTest is Council {
    Rosters.Role private constant OPERATOR = Rosters.Role.Operator;
    uint64 private constant ALL = 63;

    Spares private spares;
    address[] private founders;
    address[] private admitted;

    function setUp() public {
        _holdCeremony();
        (spares, founders) = (Spares(address(committees)), _sitting(OPERATOR).members);
        Rosters.Change memory change = _admission(6);
        _enact(change);
        admitted = change.members;
    }

    function test_nineMarksGiveASeatToTheFirstReadySpareAndEightDoNot() public {
        _mark(0, 8, 1 << 5, 0, ALL - 1);
        _mark(0, 8, 1 << 5, 0, ALL - 1);
        vm.assertEq(_holder(5), founders[5]);
        _mark(8, 1, 1 << 5, 0, ALL - 1);
        vm.assertEq(_holder(5), admitted[1]);
        vm.assertTrue(committees.roleOf(admitted[1]) == OPERATOR);
        address[] memory line = spares.lineup().spares;
        vm.assertEq(line.length, 6);
        vm.assertEq(line[0], admitted[0]);
        vm.assertEq(line[5], founders[5]);
    }

    function test_fourKeyNodesCanNeitherShieldASeatNorChooseItsSpare() public {
        _mark(0, 4, 0, 0, 1);
        _mark(4, 9, 1, 0, 2);
        vm.assertEq(_holder(0), admitted[1]);
    }

    function test_noSeatGoesToASpareThatNineDoNotFindReady() public {
        _mark(0, 8, 1, 0, ALL);
        _mark(8, 5, 1, 0, 0);
        vm.assertEq(_holder(0), founders[0]);
    }

    function test_anAbsentOperatorCanGetASeatAgainAndALiarCannot() public {
        _mark(0, 4, 0, 3, ALL);
        _mark(4, 1, 1, 2, ALL);
        _mark(5, 4, 3, 0, ALL);
        vm.assertEq(_holder(1), admitted[0]);
        vm.assertTrue(committees.isBarred(founders[1]));
        vm.assertFalse(committees.isBarred(founders[0]));
        _mark(0, 9, 4, 0, 1 << 4);
        vm.assertEq(_holder(2), founders[0]);

        Rosters.Change memory change = _admission(1);
        change.members[0] = founders[1];
        _assertRefused(change, Rosters.InvalidMember.selector);
        change = _replace(OPERATOR, 0, 0);
        change.members[9] = founders[1];
        _assertRefused(change, Rosters.InvalidMember.selector);
    }

    function test_aQuorumStaysAndLiarsGoFirst() public {
        _mark(0, 9, type(uint64).max, 1 << 19, ALL);
        vm.assertEq(uint256(committees.swaps()), 6);
        vm.assertEq(_holder(19), admitted[0]);
        vm.assertEq(_holder(4), admitted[5]);
        vm.assertEq(_holder(5), founders[5]);
    }

    function test_neitherASpareNorALeaverSignsACheckpoint() public {
        _mark(0, 9, 1, 0, ALL);
        bytes memory signatures = _signAll(operatorKeys, 20, "digest");
        vm.expectPartialRevert(Rosters.UnknownSigner.selector);
        committees.checkQuorum(OPERATOR, "digest", signatures);
        vm.expectPartialRevert(Rosters.UnknownSigner.selector);
        committees.checkQuorum(Rosters.Role.Spare, "digest", signatures);
    }

    function test_onlyKeyNodesMark() public {
        Rosters.Marks memory marks = _marks(1, 0, ALL);
        vm.expectPartialRevert(Rosters.NotKeyNode.selector);
        vm.prank(founders[1]);
        spares.mark(marks);
    }

    function test_marksLapseAndCanBeTakenBack() public {
        _mark(0, 8, 1, 0, ALL);
        _mark(0, 1, 0, 0, ALL);
        _mark(8, 1, 1, 0, ALL);
        Rosters.Marks memory heldUp = _marks(1, 0, ALL);
        vm.warp(heldUp.expiresAt + 1);
        _assertRefused(heldUp, Spares.InvalidExpiry.selector);
        heldUp.expiresAt += 122;
        _assertRefused(heldUp, Spares.InvalidExpiry.selector);
        _mark(9, 4, 1, 0, ALL);
        vm.assertEq(_holder(0), founders[0]);
    }

    function test_marksAgainstALeaverDoNotCountAgainstItsSuccessor() public {
        Rosters.Marks memory late = _marks(1, 0, ALL);
        _mark(0, 9, 1, 0, ALL);
        _assertRefused(late, Spares.StaleLineup.selector);
        _mark(9, 4, 1, 0, ALL);
        vm.assertEq(_holder(0), admitted[0]);
    }

    function test_aRestoreVoidsMarksAndLeavesOperatorsTimeToComeBack() public {
        _mark(0, 8, 1, 0, ALL);
        _markRestored();
        _assertRefused(_marks(1, 0, ALL), Spares.JustRestored.selector);
        vm.roll(block.number + 3600);
        _mark(8, 5, 1, 0, ALL);
        vm.assertEq(_holder(0), founders[0]);
        _mark(0, 4, 1, 0, ALL);
        vm.assertEq(_holder(0), admitted[0]);
    }

    function test_aSwapVoidsNoApprovalAndAScheduledChangeDoesNotUndoIt() public {
        Rosters.Change memory change = _replace(OPERATOR, 19, 1);
        bytes32 id = committees.idOf(change);
        _mark(0, 9, 1 << 19, 0, ALL);
        vm.assertEq(committees.idOf(change), id);
        _approve(change, 0, 9);
        _mark(0, 9, 0, 1, ALL);
        vm.warp(committees.readyAt());
        committees.execute();
        vm.assertEq(_holder(0), admitted[1]);
        vm.assertEq(_holder(19), change.members[19]);
    }

    function test_aScheduledChangeThatNamesBothALiarAndItsSuccessorDoesNotRun() public {
        Rosters.Change memory change = _replace(OPERATOR, 0, 0);
        change.members[19] = admitted[0];
        vm.prank(founders[0]);
        committees.register(0, "https://liar.example");
        _approve(change, 0, 9);
        _mark(0, 9, 0, 1, ALL);
        vm.warp(committees.readyAt());
        vm.expectPartialRevert(Rosters.InvalidMember.selector);
        committees.execute();
    }

    function test_sparesAreFewAndWaitForTheDelayAndReplaceTheFormerOnes() public {
        _assertRefused(_admission(7), Committees.TooManySpares.selector);
        Rosters.Change memory change = _admission(2);
        change.members[0] = founders[0];
        _assertRefused(change, Rosters.InvalidMember.selector);
        change.members[0] = admitted[0];
        _approve(change, 0, 9);
        vm.expectPartialRevert(Committees.TooEarly.selector);
        committees.execute();

        _mark(0, 9, 1, 0, ALL);
        vm.warp(committees.readyAt());
        committees.execute();
        vm.assertTrue(committees.roleOf(admitted[0]) == OPERATOR);
        vm.assertTrue(committees.roleOf(admitted[1]) == Rosters.Role.None);
        vm.assertEq(spares.lineup().spares.length, 1);
    }

    function test_aMembersNewUrlIsARevisionAndVoidsNoMark() public {
        _mark(0, 8, 1, 0, ALL);
        bytes32 before = committees.revision();
        committees.register(0, "https://stranger.example");
        vm.assertEq(committees.revision(), before);
        vm.prank(founders[0]);
        committees.register(0, "https://moved.example");
        vm.assertTrue(committees.revision() != before);
        _mark(8, 1, 1, 0, ALL);
        vm.assertEq(_holder(0), admitted[0]);
    }

    function test_sparesAndMarksOutlastARelease() public {
        Rosters.Change memory change;
        (change.names, change.codes) = (new bytes32[](1), new address[](1));
        (change.names[0], change.codes[0]) =
        ("committees", new Deployer().create("artifacts/Committees", ""));
        _enact(change);
        _mark(0, 9, 1, 0, ALL);
        vm.assertEq(_holder(0), admitted[0]);
    }

    function _admission(uint256 count) private returns (Rosters.Change memory change) {
        address[] memory newcomers = _replace(OPERATOR, 0, count).members;
        (change.role, change.members) = (Rosters.Role.Spare, new address[](count));
        for (uint256 i; i < count; ++i) {
            change.members[i] = newcomers[i];
        }
    }

    function _holder(uint256 seat) private view returns (address) {
        return _sitting(OPERATOR).members[seat];
    }

    function _marks(uint64 absent, uint64 lying, uint64 ready)
        private
        view
        returns (Rosters.Marks memory)
    {
        return
            Rosters.Marks(spares.lineup().id, absent, lying, ready, uint64(block.timestamp + 120));
    }

    function _mark(uint256 first, uint256 count, uint64 absent, uint64 lying, uint64 ready)
        private
    {
        for (uint256 seat = first; seat < first + count; ++seat) {
            Rosters.Marks memory marks = _marks(absent, lying, ready);
            vm.prank(vm.addr(keyNodeKeys[seat]));
            spares.mark(marks);
        }
    }

    function _assertRefused(Rosters.Marks memory marks, bytes4 error_) private {
        vm.expectPartialRevert(error_);
        vm.prank(vm.addr(keyNodeKeys[12]));
        spares.mark(marks);
    }

    function _assertRefused(Rosters.Change memory change, bytes4 error_) private {
        bytes32 id = committees.idOf(change);
        vm.expectPartialRevert(error_);
        vm.prank(vm.addr(keyNodeKeys[0]));
        committees.approve(id, change);
    }
}
