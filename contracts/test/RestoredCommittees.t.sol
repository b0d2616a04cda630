// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Committees} from "../src/Committees.sol";
import {Restores} from "../src/lib/Restores.sol";
import {Council} from "./support/Council.sol";
import {vm} from "./support/Test.sol";

contract RestoredCommitteesTest is Council {
    Committees.Role private constant KEY_NODE = Committees.Role.KeyNode;

    function test_aRestoreVoidsTheChangeUnderWayAndEveryApproval() public {
        _holdCeremony();
        _approve(_replace(KEY_NODE, 0, 1), 0, 9);
        Committees.Change memory next = _replace(KEY_NODE, 1, 1);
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
        Committees.Handover memory handover = _handover(9, 3);
        _assertRefused(handover, Committees.NotLost.selector);
        _restore(1);
        committees.reseat(handover);
        vm.assertEq(uint256(_sitting(KEY_NODE).epoch), 5);
        vm.assertEq(uint256(committees.serial()), 5);
        vm.assertTrue(committees.roleOf(vm.addr(keyNodeKeys[0])) == Committees.Role.None);
        vm.assertEq(keccak256(committees.dealingOf(5, 7)), keccak256("dealing"));
        (, string memory url) = committees.cardOf(handover.ceremony.roster.members[0]);
        vm.assertEq(bytes(url).length, 0);
        _assertRefused(handover, Committees.NotLost.selector);
    }

    function test_aHandoverNeedsAQuorumOfEachCommitteeOnAllThatItSets() public {
        _restore(1);
        _assertRefused(_handover(8, 3), Committees.TooFewSignatures.selector);
        _assertRefused(_handover(9, 2), Committees.TooFewSignatures.selector);
        for (uint256 field; field < 6; ++field) {
            Committees.Handover memory forged = _handover(9, 3);
            if (field == 0) forged.ceremony.roster.members[3] = address(0xbad);
            if (field == 1) forged.ceremony.roster.epoch = 6;
            if (field == 2) forged.ceremony.dealingKeys[0] = "another";
            if (field == 3) forged.ceremony.dealers[0] = 8;
            if (field == 4) forged.ceremony.publicKeys = "another";
            if (field == 5) forged.dealings[0] = "another";
            _assertRefused(forged, Committees.UnknownSigner.selector);
        }
    }

    function _assertRefused(Committees.Handover memory handover, bytes4 reason) private {
        vm.expectPartialRevert(reason);
        committees.reseat(handover);
    }

    /// @dev To four newcomers, signed by so many of the old committee and of the new.
    function _handover(uint256 dealers, uint256 members)
        private
        returns (Committees.Handover memory it)
    {
        if (committees.isDealing()) _holdCeremony();
        uint256[] memory keys = _sortedKeys(300, 4);
        Committees.Roster memory roster = Committees.Roster(5, 3, _addresses(keys));
        it.ceremony = Committees.Ceremony(roster, 0, _dealingKeys(4), new uint8[](1), "keys");
        (it.dealings, it.urls) = (new bytes[](1), new string[](4));
        (it.ceremony.dealers[0], it.dealings[0], it.urls[0]) =
        (7, "dealing", "https://stranger.example");
        bytes32 dealings = keccak256(abi.encode(0, keccak256("dealing")));
        bytes32 outcome = keccak256(abi.encode(keccak256(hex"07"), keccak256("keys"), dealings));
        it.signatures[0] = _signAll(keyNodeKeys, dealers, _hashOf(roster, 0));
        it.signatures[1] = _signAll(keys, members, _hashOf(roster, outcome));
    }

    function _hashOf(Committees.Roster memory roster, bytes32 outcome)
        private
        view
        returns (bytes32)
    {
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
