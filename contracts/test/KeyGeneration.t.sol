// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Committees} from "../src/Committees.sol";
import {KeyGeneration} from "../src/KeyGeneration.sol";
import {Network} from "./support/Network.sol";
import {vm} from "./support/Test.sol";

contract KeyGenerationTest is Network {
    KeyGeneration private ceremony;
    address[] private nodes;

    function setUp() public {
        ceremony = new KeyGeneration(committees);
        nodes = _addresses(keyNodeKeys);
    }

    function test_theKeyIsActiveOnceAllConfirmAndThenNothingChanges() public {
        _dealAll(0);
        _confirm(0, 0, 12, _keys(1));
        vm.assertEq(ceremony.publicKeys().length, 0);
        _confirm(0, 12, 13, _keys(1));
        vm.assertEq(keccak256(ceremony.publicKeys()), keccak256(_keys(1)));

        vm.prank(nodes[0]);
        vm.expectPartialRevert(KeyGeneration.AlreadyActive.selector);
        ceremony.restart(0);
    }

    function testFuzz_oneDissenterKeepsTheKeyInactive(uint8 dissenter) public {
        dissenter %= 13;
        _dealAll(0);
        for (uint256 i; i < 13; ++i) {
            _confirm(0, i, i + 1, _keys(i == dissenter ? 2 : 1));
        }
        vm.assertEq(ceremony.publicKeys().length, 0);
    }

    function test_aNodeDealsOnceAndConfirmsOnce() public {
        _dealAll(0);
        _confirm(0, 0, 1, _keys(1));
        vm.startPrank(nodes[0]);
        vm.expectPartialRevert(KeyGeneration.AlreadyDealt.selector);
        ceremony.deal(0, "again");
        vm.expectPartialRevert(KeyGeneration.AlreadyConfirmed.selector);
        ceremony.confirm(0, _keys(1));
    }

    function test_confirmationsDoNotCarryOverARestart() public {
        _dealAll(0);
        _confirm(0, 0, 12, _keys(1));
        vm.startPrank(nodes[12]);
        ceremony.restart(0);
        vm.expectPartialRevert(KeyGeneration.WrongAttempt.selector);
        ceremony.confirm(0, _keys(1));
        vm.expectPartialRevert(KeyGeneration.DealingsMissing.selector);
        ceremony.confirm(1, _keys(1));
        vm.stopPrank();

        _dealAll(1);
        _confirm(1, 12, 13, _keys(1));
        vm.assertEq(ceremony.publicKeys().length, 0);
    }

    function test_aDealingIsKeptAndCannotBeEmptyOrTooLongToRead() public {
        vm.startPrank(nodes[2]);
        vm.expectPartialRevert(KeyGeneration.MalformedDealing.selector);
        ceremony.deal(0, "");
        vm.expectPartialRevert(KeyGeneration.MalformedDealing.selector);
        ceremony.deal(0, new bytes(256 * 13 + 1));
        ceremony.deal(0, "dealing");
        vm.assertEq(keccak256(ceremony.dealingOf(0, 2)), keccak256("dealing"));
    }

    function test_onlyKeyNodesTakePart() public {
        vm.startPrank(vm.addr(operatorKeys[0]));
        vm.expectPartialRevert(Committees.NotKeyNode.selector);
        ceremony.deal(0, "dealing");
        vm.expectPartialRevert(Committees.NotKeyNode.selector);
        ceremony.restart(0);
    }

    /// @dev Known issue: absent-key-node
    function test_theKeyIsMadeWhileOneKeyNodeIsAbsent() public {
        vm.expectPartialRevert(KeyGeneration.DealingsMissing.selector);
        this.makeTheKeyWithoutTheLastNode();
    }

    function makeTheKeyWithoutTheLastNode() external {
        _deal(0, 12);
        _confirm(0, 0, 12, _keys(1));
        require(ceremony.publicKeys().length > 0, "there is no key");
    }

    /// @dev Known issue: lost-seats
    function test_theOthersCanDealNewSharesWhenASeatIsLost() public {
        _dealAll(0);
        _confirm(0, 0, 13, _keys(1));
        vm.expectPartialRevert(KeyGeneration.AlreadyActive.selector);
        this.dealAgainWithoutTheLastNode();
    }

    /// @dev Any way to replace a seat begins so. Until there is one, each lost seat is lost for good.
    function dealAgainWithoutTheLastNode() external {
        _deal(1, 12);
    }

    function _dealAll(uint32 attempt) private {
        _deal(attempt, nodes.length);
    }

    function _deal(uint32 attempt, uint256 count) private {
        for (uint256 i; i < count; ++i) {
            vm.prank(nodes[i]);
            ceremony.deal(attempt, "dealing");
        }
    }

    function _confirm(uint32 attempt, uint256 from, uint256 to, bytes memory keys) private {
        for (uint256 i = from; i < to; ++i) {
            vm.prank(nodes[i]);
            ceremony.confirm(attempt, keys);
        }
    }

    function _keys(uint8 mark) private pure returns (bytes memory keys) {
        keys = new bytes(32 * 14);
        keys[0] = bytes1(mark);
    }
}
