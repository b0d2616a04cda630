// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {PermanentGrants} from "../src/executor/PermanentGrants.sol";
import {ReadAccess} from "../src/executor/ReadAccess.sol";
import {Network} from "./support/Network.sol";
import {vm} from "./support/Test.sol";

contract PermanentGrantsTest is Network {
    address private constant READER = address(0xaaa);
    address private constant OTHER = address(0xf00);

    bytes32 private a;
    bytes32 private b;
    bytes32 private secret;
    bytes32[][] private shown;

    function setUp() public {
        (a, b, secret) = (executor.constantOf(1), executor.constantOf(2), executor.constantOf(3));
        executor.allow(a, address(this));
        executor.allow(b, address(this));
        executor.allow(secret, address(this));
        executor.allowReadForever(_listOf(a, b), READER);
    }

    function test_aPartOfAListIsReadByShowingTheList() public {
        vm.assertFalse(_access(_listOf(b)).isAllowed);
        shown.push(_listOf(a, b));
        vm.assertTrue(_access(_listOf(b)).isPermanent && _access(_listOf(b, a)).isPermanent);
    }

    function test_listsThatWereNeverGrantedDoNotHideTheOneThatWas() public {
        shown.push(_listOf(a));
        shown.push(_listOf(a, secret));
        shown.push(_listOf(a, b));
        vm.assertTrue(_access(_listOf(a)).isPermanent);
    }

    function test_aReadsOwnListAndAListOfOneNeedNotBeShown() public {
        vm.assertTrue(_access(_listOf(a, b)).isPermanent);
        executor.allowReadForever(_listOf(a), READER);
        executor.allowReadForever(_listOf(secret), READER);
        vm.assertTrue(_access(_listOf(secret, a)).isPermanent);
    }

    function test_aListCoversNothingButItsHandlesForItsReader() public {
        shown.push(_listOf(a, b));
        shown.push(_listOf(a, secret));
        shown.push(_listOf(secret));
        vm.assertFalse(_access(_listOf(a, secret)).isAllowed);
        vm.assertFalse(_access(_listOf(secret, a)).isPermanent);
        vm.assertFalse(executor.accessOf(OTHER, _listOf(a, b), shown).isAllowed);
    }

    function test_notEvenItsGrantorRevokesIt() public {
        executor.allowReadForever(_listOf(secret), READER);
        executor.revoke(a, READER);
        executor.revoke(secret, READER);
        vm.assertTrue(_access(_listOf(a, b)).isPermanent && _access(_listOf(secret)).isPermanent);
    }

    function test_aReadThatNeedsAnyOtherKindOfGrantIsNotPermanent() public {
        shown.push(_listOf(a, b));
        executor.allowRead(a, READER);
        vm.assertTrue(_access(_listOf(a)).isPermanent);

        executor.allowRead(secret, READER);
        _assertAllowedButNotPermanent(_listOf(a, secret));
        _assertAllowedButNotPermanent(_listOf(secret, a));
        executor.revoke(secret, READER);
        executor.makePublic(secret);
        _assertAllowedButNotPermanent(_listOf(secret, a));
    }

    function test_theFirstGrantorOfAListStays() public {
        executor.allow(a, OTHER);
        executor.allow(b, OTHER);
        vm.recordLogs();
        vm.prank(OTHER);
        executor.allowReadForever(_listOf(a, b), READER);
        vm.assertEq(vm.getRecordedLogs().length, 0);
        vm.assertEq(_access(_listOf(a, b)).grantors[1].account, address(this));
        vm.assertEq(executor.appThatGranted(READER, _listOf(a, b)), address(this));
    }

    function test_aListHasOneToThirtyTwoHandles() public {
        bytes32[] memory list = new bytes32[](32);
        for (uint64 i; i < list.length; ++i) {
            list[i] = executor.constantOf(i);
        }
        executor.allowReadForever(list, READER);
        shown.push(list);
        vm.assertTrue(_access(_listOf(list[31])).isPermanent);

        vm.expectPartialRevert(PermanentGrants.ListOutOfRange.selector);
        executor.allowReadForever(new bytes32[](0), READER);
        vm.expectPartialRevert(PermanentGrants.ListOutOfRange.selector);
        executor.allowReadForever(new bytes32[](33), READER);
    }

    function _assertAllowedButNotPermanent(bytes32[] memory handles) private view {
        vm.assertTrue(_access(handles).isAllowed && !_access(handles).isPermanent);
    }

    function _access(bytes32[] memory handles) private view returns (ReadAccess.Access memory) {
        return executor.accessOf(READER, handles, shown);
    }
}
