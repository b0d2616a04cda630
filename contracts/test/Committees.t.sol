// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Checkpoints} from "../src/Checkpoints.sol";
import {Committees} from "../src/Committees.sol";
import {Network} from "./support/Network.sol";
import {vm} from "./support/Test.sol";

/// @dev A revert inside `new` is caught only across a call, so the tests deploy through this.
contract Factory {
    function deploy(
        address[] memory operators,
        uint8 quorum,
        address[] memory keyNodes,
        bytes32[] memory sealingKeys,
        uint8 threshold
    ) external {
        new Committees(operators, quorum, keyNodes, sealingKeys, threshold);
    }
}

contract CommitteesTest is Network {
    Factory private factory = new Factory();

    function testFuzz_thresholdsMustBeAboveTwoThirdsAndReachable(uint8 quorum, uint8 threshold)
        public
    {
        (quorum, threshold) = (quorum % 24, threshold % 16);
        bool isSafe = quorum >= 14 && quorum <= 20 && threshold >= 9 && threshold <= 13;
        if (!isSafe) vm.expectPartialRevert(Committees.UnsafeThreshold.selector);
        factory.deploy(
            _addresses(operatorKeys), quorum, _addresses(keyNodeKeys), _sealingKeys(13), threshold
        );
    }

    function test_anEmptyCommitteeIsRefused() public {
        vm.expectPartialRevert(Committees.UnsafeThreshold.selector);
        factory.deploy(new address[](0), 0, _addresses(keyNodeKeys), _sealingKeys(13), 9);
    }

    function test_nobodyHoldsTwoSeats() public {
        address[] memory operators = _addresses(operatorKeys);
        address[] memory keyNodes = _addresses(keyNodeKeys);
        address[3] memory intruders = [operators[0], keyNodes[0], address(0)];
        for (uint256 i; i < intruders.length; ++i) {
            operators[19] = intruders[i];
            vm.expectPartialRevert(Committees.InvalidMember.selector);
            factory.deploy(operators, 14, keyNodes, _sealingKeys(13), 9);
        }
    }

    function test_eachKeyNodeHasASealingKeyOfItsOwn() public {
        bytes32[] memory keys = _sealingKeys(13);
        keys[12] = keys[3];
        vm.expectPartialRevert(Committees.InvalidSealingKeys.selector);
        factory.deploy(_addresses(operatorKeys), 14, _addresses(keyNodeKeys), keys, 9);
        vm.expectPartialRevert(Committees.InvalidSealingKeys.selector);
        factory.deploy(_addresses(operatorKeys), 14, _addresses(keyNodeKeys), _sealingKeys(12), 9);
    }
}

contract CheckpointsTest is Network {
    bytes32 private constant ROOT = keccak256("root");

    function testFuzz_fourteenOperatorsRecordAndThirteenDoNot(uint8 count) public {
        count %= 21;
        bytes memory signatures = _signAll(operatorKeys, count, _message(checkpoints, 5, ROOT));
        if (count < 14) vm.expectPartialRevert(Committees.TooFewSignatures.selector);
        _record(5, ROOT, signatures);
        vm.assertEq(checkpoints.rootOf(5), count < 14 ? bytes32(0) : ROOT);
    }

    function test_aSignerCountsOnce() public {
        bytes32 message = _message(checkpoints, 5, ROOT);
        bytes memory thirteen = _signAll(operatorKeys, 13, message);
        vm.expectPartialRevert(Committees.SignersNotAscending.selector);
        _record(5, ROOT, bytes.concat(thirteen, _sign(operatorKeys[12], message)));
    }

    function test_aKeyNodeIsNoOperator() public {
        bytes32 message = _message(checkpoints, 5, ROOT);
        bytes memory thirteen = _signAll(operatorKeys, 13, message);
        vm.expectPartialRevert(Committees.UnknownSigner.selector);
        _record(5, ROOT, bytes.concat(thirteen, _sign(keyNodeKeys[12], message)));
    }

    function test_signaturesHoldForOneBlockRootContractAndChain() public {
        bytes32[4] memory others = [
            _message(checkpoints, 6, ROOT),
            _message(checkpoints, 5, "other"),
            _message(new Checkpoints(committees), 5, ROOT),
            _message(checkpoints, 5, ROOT)
        ];
        for (uint256 i; i < others.length; ++i) {
            if (i == 3) vm.chainId(999);
            bytes memory signatures = _signAll(operatorKeys, 14, others[i]);
            vm.expectPartialRevert(Committees.UnknownSigner.selector);
            _record(5, ROOT, signatures);
        }
    }

    function test_aRecordNeverChanges() public {
        _record(5, ROOT, _signAll(operatorKeys, 14, _message(checkpoints, 5, ROOT)));
        _record(5, "other", _signAll(operatorKeys, 20, _message(checkpoints, 5, "other")));
        vm.assertEq(checkpoints.rootOf(5), ROOT);
    }

    function _record(uint64 batch, bytes32 root, bytes memory signatures) private {
        Checkpoints.SignedCheckpoint[] memory signed = new Checkpoints.SignedCheckpoint[](1);
        signed[0] = Checkpoints.SignedCheckpoint(batch, root, signatures);
        checkpoints.record(signed);
    }

    function _message(Checkpoints to, uint64 batch, bytes32 root) private view returns (bytes32) {
        bytes32 typeHash = keccak256("Checkpoint(uint64 batch,bytes32 root)");
        return _digest(address(to), keccak256(abi.encode(typeHash, batch, root)));
    }
}
