// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Committees} from "../src/Committees.sol";
import {Handovers} from "../src/committees/Handovers.sol";
import {Rosters} from "../src/committees/Rosters.sol";
import {Restores} from "../src/lib/Restores.sol";
import {Releases} from "../src/upgrades/Releases.sol";
import {Council} from "./support/Council.sol";
import {vm} from "./support/Test.sol";

contract RestoredCommitteesTest is Council {
    Rosters.Role private constant KEY_NODE = Rosters.Role.KeyNode;

    function test_aRestoreVoidsTheChangeUnderWayAndEveryApproval() public {
        _holdCeremony();
        _approve(_replace(KEY_NODE, 0, 1), 0, 9);
        Rosters.Change memory next = _replace(KEY_NODE, 1, 1);
        _approve(next, 0, 8);
        vm.warp(committees.readyAt());
        _restore(1);
        vm.expectPartialRevert(Committees.NothingToExecute.selector);
        committees.execute();
        _approve(next, 8, 1);
        vm.assertEq(uint256(committees.readyAt()), 0);

        _approve(next, 0, 8);
        vm.warp(committees.readyAt());
        committees.execute();
        vm.assertTrue(committees.isDealing());
        _restore(2);
        vm.assertFalse(committees.isDealing());
    }

    function test_theMakingOfTheKeyOutlastsARestore() public {
        _restore(1);
        _holdCeremony();
        vm.assertEq(bytes32(committees.publicKeys()), "key");
    }

    function test_aLostCeremonyComesBackOnceAndOnlyAfterARestore() public {
        Handovers.Handover memory handover = _handover(9, 3);
        _assertRefused(handover, Handovers.NotLost.selector);
        _restore(1);
        committees.reseat(handover);
        vm.assertEq(uint256(_sitting(KEY_NODE).epoch), 5);
        vm.assertEq(uint256(committees.serial()), 5);
        vm.assertTrue(committees.roleOf(vm.addr(keyNodeKeys[0])) == Rosters.Role.None);
        vm.assertEq(keccak256(committees.dealingOf(5, 7)), keccak256("dealing"));
        (, string memory url) = committees.cardOf(handover.ceremony.roster.members[0]);
        vm.assertEq(bytes(url).length, 0);
        _assertRefused(handover, Handovers.NotLost.selector);
    }

    function test_aHandoverNeedsAQuorumOfEachCommitteeOnAllThatItSets() public {
        _restore(1);
        _assertRefused(_handover(8, 3), Rosters.TooFewSignatures.selector);
        _assertRefused(_handover(9, 2), Rosters.TooFewSignatures.selector);
        for (uint256 field; field < 6; ++field) {
            Handovers.Handover memory forged = _handover(9, 3);
            if (field == 0) forged.ceremony.roster.members[3] = address(0xbad);
            if (field == 1) forged.ceremony.roster.epoch = 6;
            if (field == 2) forged.ceremony.dealingKeys[0] = "another";
            if (field == 3) forged.ceremony.dealers[0] = 8;
            if (field == 4) forged.ceremony.publicKeys = "another";
            if (field == 5) forged.dealings[0] = "another";
            _assertRefused(forged, Rosters.UnknownSigner.selector);
        }
    }

    function test_anOperatorWhoBecameAKeyNodeInLostBlocksHasOnlyThatSeat() public {
        _holdCeremony();
        address mover = vm.addr(_sortedKeys(300, 4)[0]);
        Rosters.Change memory change = _replace(Rosters.Role.Operator, 0, 1);
        address successor = change.members[0];
        change.members[0] = mover;
        vm.prank(mover);
        committees.register(0, "https://mover.example");
        _approve(change, 0, 9);
        vm.warp(committees.readyAt());
        committees.execute();

        Handovers.Handover memory handover = _handover(9, 3);
        _restore(1);
        committees.reseat(handover);
        change.members[0] = successor;
        bytes32 id = committees.idOf(change);
        for (uint256 seat; seat < 3; ++seat) {
            vm.prank(handover.ceremony.roster.members[seat]);
            committees.approve(id, change);
        }
        vm.warp(committees.readyAt());
        committees.execute();
        vm.assertTrue(committees.roleOf(mover) == KEY_NODE);
        vm.assertTrue(committees.roleOf(successor) == Rosters.Role.Operator);
    }

    function test_theCodeThatKeyNodesHaveVouchedForStaysThroughARelease() public {
        Releases codes = committees.releases();
        address first = codes.codeOf("committees");
        committees.vouch(new bytes(65));
        address second = address(new Committees());
        vm.prank(address(committees));
        codes.release("committees", second);
        vm.assertEq(committees.vouchedCode(), first);
    }

    function _assertRefused(Handovers.Handover memory handover, bytes4 reason) private {
        vm.expectPartialRevert(reason);
        committees.reseat(handover);
    }

    /// @dev To four newcomers, signed by so many of the old committee and of the new.
    function _handover(uint256 dealers, uint256 members)
        private
        returns (Handovers.Handover memory it)
    {
        if (committees.isDealing()) _holdCeremony();
        uint256[] memory keys = _sortedKeys(300, 4);
        Rosters.Roster memory roster = Rosters.Roster(5, 3, _addresses(keys));
        it.ceremony = Rosters.Ceremony(roster, 0, _dealingKeys(4), new uint8[](1), "keys");
        (it.dealings, it.urls) = (new bytes[](1), new string[](4));
        (it.ceremony.dealers[0], it.dealings[0], it.urls[0]) =
        (7, "dealing", "https://stranger.example");
        bytes32 dealings = keccak256(abi.encode(0, keccak256("dealing")));
        bytes32 outcome = keccak256(abi.encode(keccak256(hex"07"), keccak256("keys"), dealings));
        it.signatures[0] = _signAll(keyNodeKeys, dealers, _hashOf(roster, 0));
        it.signatures[1] = _signAll(keys, members, _hashOf(roster, outcome));
    }

    function _hashOf(Rosters.Roster memory roster, bytes32 outcome) private view returns (bytes32) {
        bytes32 seats = keccak256(
            abi.encode(0, 0, keccak256(committees.publicKeys()), roster, _dealingKeys(4))
        );
        bytes32 typeHash = keccak256("KeyHandover(bytes32 seats,bytes32 outcome)");
        return _digest(address(committees), keccak256(abi.encode(typeHash, seats, outcome)));
    }

    function _restore(uint256 mark) private {
        vm.etch(Restores.MARK, hex"5f545f5260205ff3");
        vm.store(Restores.MARK, 0, bytes32(mark));
    }
}
