// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {AccessList} from "../src/executor/AccessList.sol";
import {Network} from "./support/Network.sol";
import {vm} from "./support/Test.sol";

/// @dev `setUp` is one transaction and each test another, so transient rights end between them.
contract KeptListsTest is Network {
    address private constant OTHER = address(0xf00);
    bytes private constant ONE_AND_TWO = hex"01010000000000000001010000000000000002";

    bytes32[] private list;
    bytes32 private foreign;

    function setUp() public {
        list = _run(ONE_AND_TWO, true);
        executor.keep("sums", list);
        vm.startPrank(OTHER);
        foreign = executor.constantOf(3);
        executor.allow(foreign, OTHER);
        vm.stopPrank();
    }

    function test_aKeptListCanBeUsedOnceItIsRecalledButNotRead() public {
        vm.assertFalse(executor.canUse(list[0], address(this)));
        executor.recall("sums", list);
        executor.add(list[0], list[1]);
        vm.assertFalse(executor.canRead(list[0], address(this)));
    }

    function test_keepingAnotherListEndsTheRightToTheFirst() public {
        executor.keep("sums", _listOf(executor.constantOf(4)));
        _assertNotKept("sums", list);
    }

    function test_onlyTheVeryListUnderItsNameIsRecalled() public {
        _assertNotKept("other", list);
        _assertNotKept("other", new bytes32[](0));
        _assertNotKept("sums", _listOf(list[0]));
        _assertNotKept("sums", _listOf(list[1], list[0]));
        _assertNotKept("sums", _listOf(list[0], foreign));
    }

    function test_aStrangerCanNeitherRecallNorOverwriteAList() public {
        vm.startPrank(OTHER);
        _assertNotKept("sums", list);
        executor.keep("sums", _listOf(executor.constantOf(4)));
        vm.stopPrank();
        executor.recall("sums", list);
    }

    function test_onlyResultsOfOneProgramAreKept() public {
        bytes32 own = executor.constantOf(4);
        _assertNotKeepable(new bytes32[](0));
        _assertNotKeepable(_listOf(foreign));
        _assertNotKeepable(_listOf(own, foreign));
        _assertNotKeepable(_listOf(own, executor.constantOf(5)));

        executor.recall("sums", list);
        _assertNotKeepable(list);
        vm.prank(OTHER);
        executor.allowTransient(foreign, address(this));
        _assertNotKeepable(_listOf(foreign));
    }

    function test_aBorrowerCannotStopAnAppFromKeepingItsResults() public {
        bytes32[] memory results = _run(ONE_AND_TWO, true);
        executor.allowTransient(results[0], OTHER);
        vm.prank(OTHER);
        executor.allowTransient(results[0], address(this));
        executor.keep("sums", results);
    }

    /// @dev With n bits, 2^(n/2) hashes find a list of one's own and a list of anybody's handles
    /// that recall each other. A handle's own hash has 200.
    function test_aKeptListIsNoEasierToForgeThanAHandle() public {
        uint256[4] memory ones;
        uint256[4] memory zeros;
        for (uint64 i; i < 64; ++i) {
            bytes32[] memory results = _listOf(executor.constantOf(i));
            vm.record();
            executor.keep("sums", results);
            (, bytes32[] memory slots) = vm.accesses(address(executor));
            uint256 distinct;
            for (uint256 j; j < slots.length; ++j) {
                if (j != 0 && slots[j] == slots[j - 1]) continue;
                uint256 word = uint256(vm.load(address(executor), slots[j]));
                ones[distinct] |= word;
                zeros[distinct++] |= ~word;
            }
        }
        uint256 bits;
        for (uint256 i; i < 4 * 256; ++i) {
            bits += (ones[i / 256] & zeros[i / 256]) >> i % 256 & 1;
        }
        vm.assertLe(200, bits);
    }

    /// @dev No such pair of lists can be found, so the test writes the other list's hash itself.
    function test_aListWhoseHashDiffersInAnyOneBitIsNotRecalled() public {
        bytes32[] memory loot = _listOf(foreign);
        vm.record();
        _assertNotKept("sums", loot);
        (bytes32[] memory slots,) = vm.accesses(address(executor));
        bytes32 hash = keccak256(abi.encodePacked(loot));
        for (uint256 bit; bit < 256; ++bit) {
            vm.store(address(executor), slots[0], hash ^ bytes32(1 << bit));
            _assertNotKept("sums", loot);
        }
        vm.assertFalse(executor.canUse(foreign, address(this)));

        vm.store(address(executor), slots[0], hash);
        executor.recall("sums", loot);
        vm.assertTrue(executor.canUse(foreign, address(this)));
    }

    function test_noEncodingOfTheCallLendsAHandleThatWasNotHashed() public {
        uint256[5] memory lengths = [2, 3, 2 + (1 << 251), 2 + (1 << 255), type(uint256).max];
        for (uint256 i; i < lengths.length; ++i) {
            bytes memory arguments = abi.encode(bytes32("sums"), 64, lengths[i], list[0], list[1]);
            (bool isRecalled,) = address(executor)
                .call(abi.encodePacked(executor.recall.selector, arguments, foreign));
            vm.assertEq(isRecalled, i == 0);
            vm.assertFalse(executor.canUse(foreign, address(this)));
        }
    }

    function _assertNotKept(bytes32 name, bytes32[] memory handles) private {
        vm.expectPartialRevert(AccessList.NotKept.selector);
        executor.recall(name, handles);
    }

    function _assertNotKeepable(bytes32[] memory handles) private {
        vm.expectPartialRevert(AccessList.NotResultsOfOneProgram.selector);
        executor.keep("loot", handles);
    }
}
