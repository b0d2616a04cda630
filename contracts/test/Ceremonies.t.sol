// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Ceremonies} from "../src/committees/Ceremonies.sol";
import {Rosters} from "../src/committees/Rosters.sol";
import {Council} from "./support/Council.sol";
import {vm} from "./support/Test.sol";

contract CeremoniesTest is Council {
    Rosters.Role private constant KEY_NODE = Rosters.Role.KeyNode;

    function test_theKeyIsMadeWhileFourKeyNodesAreAbsentAndThenNothingChanges() public {
        (bytes memory keys, bytes memory dealing) = (_keys("key", 0), _dealing(0));
        _deal(4, 9);
        _confirm(keys, 4, 8);
        vm.assertEq(committees.publicKeys().length, 0);
        _confirm(keys, 12, 1);
        vm.assertEq(keccak256(committees.publicKeys()), keccak256(keys));

        vm.startPrank(vm.addr(keyNodeKeys[0]));
        vm.expectPartialRevert(Ceremonies.NoCeremony.selector);
        committees.deal(0, dealing);
        vm.expectPartialRevert(Ceremonies.NoCeremony.selector);
        committees.confirm(0, keys);
    }

    function test_fourWhoConfirmOtherKeysNeitherWinNorBlock() public {
        _deal(0, 13);
        for (uint256 again; again < 3; ++again) {
            _confirm(_keys("theirs", 0), 0, 4);
        }
        _confirm(_keys("key", 0), 4, 8);
        vm.assertTrue(committees.isDealing());
        _confirm(_keys("key", 0), 12, 1);
        vm.assertEq(bytes32(committees.publicKeys()), "key");
    }

    function test_theOthersCanDealNewSharesWhenFourSeatsAreLost() public {
        _holdCeremony();
        Rosters.Change memory change = _replace(KEY_NODE, 9, 4);
        _enact(change);
        vm.assertTrue(committees.roleOf(change.members[12]) == Rosters.Role.None);
        _holdCeremony();
        vm.assertEq(uint256(_sitting(KEY_NODE).epoch), 1);
        vm.assertTrue(committees.roleOf(change.members[12]) == KEY_NODE);
        vm.assertEq(bytes32(committees.publicKeys()), "key");
    }

    function test_aCommitteeThatGrowsBeforeThereIsAKeyDealsItAndNeedsItsOwnThreshold() public {
        _enact(_newcomersOnly(22, 15));
        bytes memory keys = _keys("key", 0);
        _deal(7, 14);
        vm.prank(committees.latestChange().members[0]);
        vm.expectPartialRevert(Ceremonies.DealingsMissing.selector);
        committees.confirm(1, keys);
        _deal(21, 1);
        _confirm(keys, 0, 15);
        vm.assertEq(bytes32(committees.publicKeys()), "key");
    }

    function test_thoseWhoLeaveBeforeThereIsAKeyHaveNoHandInIt() public {
        _enact(_newcomersOnly(4, 3));
        _assertTakesNoPart(vm.addr(keyNodeKeys[0]));
        _deal(0, 3);
        _confirm(_keys("key", 0), 0, 3);
        vm.assertEq(bytes32(committees.publicKeys()), "key");
    }

    function test_noCeremonyCanChangeTheNetworkKey() public {
        _holdCeremony();
        _enact(_replace(KEY_NODE, 0, 0));
        _deal(0, 13);
        bytes memory keys = _keys("another", 0);
        vm.expectPartialRevert(Ceremonies.AnotherKey.selector);
        vm.prank(vm.addr(keyNodeKeys[0]));
        committees.confirm(1, keys);
    }

    function test_aRetiredKeyNodeNeitherSignsNorApprovesNorDeals() public {
        _holdCeremony();
        _enact(_replace(KEY_NODE, 0, 1));
        _holdCeremony();
        bytes memory signatures = _signAll(keyNodeKeys, 9, "digest");
        vm.expectPartialRevert(Rosters.UnknownSigner.selector);
        committees.checkQuorum(KEY_NODE, "digest", signatures);

        Rosters.Change memory refresh = _replace(KEY_NODE, 0, 0);
        _enact(refresh);
        _deal(0, 9);
        _assertTakesNoPart(vm.addr(keyNodeKeys[0]));
        bytes32 id = committees.idOf(refresh);
        vm.expectPartialRevert(Rosters.NotKeyNode.selector);
        vm.prank(vm.addr(keyNodeKeys[0]));
        committees.approve(id, refresh);
    }

    function test_onlyKeyNodesTakePart() public {
        _deal(0, 9);
        _assertTakesNoPart(address(0xbad));
        _assertTakesNoPart(vm.addr(operatorKeys[0]));
    }

    function test_aNewcomerCannotDealAndOneWhoLeavesCannotConfirm() public {
        _holdCeremony();
        Rosters.Change memory change = _replace(KEY_NODE, 12, 1);
        _enact(change);
        _deal(0, 9);
        (bytes memory keys, bytes memory dealing) = (_keys("key", 0), _dealing(0));
        vm.expectPartialRevert(Rosters.NotKeyNode.selector);
        vm.prank(change.members[12]);
        committees.deal(1, dealing);
        vm.expectPartialRevert(Rosters.NotKeyNode.selector);
        vm.prank(vm.addr(keyNodeKeys[12]));
        committees.confirm(1, keys);
    }

    function test_aDealingIsKeptWholeIsMadeOnceAndHasOneLength() public {
        _deal(5, 1);
        _deal(2, 1);
        bytes memory dealing = _dealing(5);
        vm.assertEq(keccak256(committees.dealingOf(0, 5)), keccak256(dealing));
        vm.assertEq(uint256(committees.ceremonyOf(0).dealers[1]), 2);
        vm.expectPartialRevert(Ceremonies.AlreadyDealt.selector);
        vm.prank(vm.addr(keyNodeKeys[5]));
        committees.deal(0, dealing);

        uint256[3] memory lengths = [0, dealing.length - 1, dealing.length + 1];
        for (uint256 i; i < lengths.length; ++i) {
            vm.expectPartialRevert(Ceremonies.MalformedDealing.selector);
            vm.prank(vm.addr(keyNodeKeys[0]));
            committees.deal(0, new bytes(lengths[i]));
        }
    }

    function test_nobodyConfirmsBeforeNineHaveDealtOrKeysOfAnotherLength() public {
        bytes memory keys = _keys("key", 0);
        _deal(0, 8);
        vm.expectPartialRevert(Ceremonies.DealingsMissing.selector);
        vm.prank(vm.addr(keyNodeKeys[0]));
        committees.confirm(0, keys);
        _deal(8, 1);
        vm.expectPartialRevert(Ceremonies.MalformedPublicKeys.selector);
        vm.prank(vm.addr(keyNodeKeys[0]));
        committees.confirm(0, bytes.concat(keys, "x"));
    }

    function test_nothingCarriesOverFromACeremonyThatAnotherChangeEnded() public {
        (bytes memory keys, bytes memory dealing) = (_keys("key", 0), _dealing(12));
        _deal(0, 9);
        _confirm(keys, 0, 8);
        _enact(_replace(KEY_NODE, 0, 0));
        vm.startPrank(vm.addr(keyNodeKeys[12]));
        vm.expectPartialRevert(Rosters.StaleSerial.selector);
        committees.confirm(0, keys);
        vm.expectPartialRevert(Rosters.StaleSerial.selector);
        committees.deal(0, dealing);
        vm.stopPrank();

        vm.assertEq(committees.ceremonyOf(1).dealers.length, 0);
        _deal(0, 9);
        _confirm(keys, 8, 5);
        vm.assertEq(committees.publicKeys().length, 0);
    }

    function test_aFounderWhoNeverRegisteredIsDealtToUnderItsFirstKey() public {
        _holdCeremony();
        _enact(_replace(KEY_NODE, 0, 0));
        vm.assertEq(committees.ceremonyOf(1).dealingKeys[12], _dealingKeys(13)[12]);
    }

    function test_dealingKeysAreFixedAtTheStartAndNoSittingMemberBlocksItByHavingNone() public {
        _holdCeremony();
        vm.prank(vm.addr(keyNodeKeys[12]));
        committees.register(0, "");
        _enact(_replace(KEY_NODE, 0, 0));
        vm.prank(vm.addr(keyNodeKeys[12]));
        committees.register("late", "");
        vm.assertEq(committees.ceremonyOf(1).dealingKeys[12], bytes32(0));
    }

    function test_theLargestDealingFitsEthereumsCapOnGas() public {
        _holdCeremony();
        _enact(_newcomersOnly(32, 32));
        uint256 intrinsic = 21_000 + 16 * (_dealing(0).length + 100);
        _deal(0, 1);
        vm.assertLe(intrinsic + vm.lastCallGas().used, 2 ** 24);
    }

    function _newcomersOnly(uint256 size, uint8 threshold)
        private
        returns (Rosters.Change memory change)
    {
        (change.role, change.members, change.threshold) = (KEY_NODE, new address[](size), threshold);
        for (uint256 seat; seat < size; ++seat) {
            change.members[seat] = _replace(KEY_NODE, 0, 1).members[0];
        }
    }

    function _assertTakesNoPart(address account) private {
        (uint32 serial, bytes memory keys, bytes memory dealing) =
            (committees.serial(), _keys("key", 0), _dealing(0));
        vm.startPrank(account);
        vm.expectPartialRevert(Rosters.NotKeyNode.selector);
        committees.deal(serial, dealing);
        vm.expectPartialRevert(Rosters.NotKeyNode.selector);
        committees.confirm(serial, keys);
        vm.stopPrank();
    }
}
