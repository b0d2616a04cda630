// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Committees} from "../src/Committees.sol";
import {Rosters} from "../src/committees/Rosters.sol";
import {Deployer} from "./support/Deployer.sol";
import {Network} from "./support/Network.sol";
import {vm} from "./support/Test.sol";

contract CommitteesTest is Network {
    Deployer private deployer = new Deployer();

    function testFuzz_thresholdsMustBeAboveTwoThirdsAndReachable(uint8 quorum, uint8 threshold)
        public
    {
        (quorum, threshold) = (quorum % 24, threshold % 16);
        Committees.Founders memory founders = _founders();
        (founders.operatorQuorum, founders.keyThreshold) = (quorum, threshold);
        bool isSafe = quorum >= 14 && quorum <= 20 && threshold >= 9 && threshold <= 13;
        if (!isSafe) vm.expectPartialRevert(Rosters.UnsafeThreshold.selector);
        deployer.deploy(founders, address(0));
    }

    function test_anEmptyCommitteeIsRefused() public {
        Committees.Founders memory founders = _founders();
        (founders.operators, founders.operatorQuorum) = (new address[](0), 0);
        vm.expectPartialRevert(Rosters.UnsafeThreshold.selector);
        deployer.deploy(founders, address(0));
    }

    function test_nobodyHoldsTwoSeats() public {
        Committees.Founders memory founders = _founders();
        address[3] memory intruders = [founders.operators[0], founders.keyNodes[0], address(0)];
        for (uint256 i; i < intruders.length; ++i) {
            founders.operators[19] = intruders[i];
            vm.expectPartialRevert(Rosters.InvalidMember.selector);
            deployer.deploy(founders, address(0));
        }
    }

    function test_eachKeyNodeHasADealingKeyOfItsOwn() public {
        Committees.Founders memory founders = _founders();
        founders.dealingKeys[12] = founders.dealingKeys[3];
        vm.expectPartialRevert(Committees.InvalidDealingKeys.selector);
        deployer.deploy(founders, address(0));
        founders.dealingKeys = _dealingKeys(12);
        vm.expectPartialRevert(Committees.InvalidDealingKeys.selector);
        deployer.deploy(founders, address(0));
    }
}

contract CheckpointsTest is Network {
    bytes32 private constant ROOT = keccak256("root");
    bytes32 private constant BLOCK = keccak256("block");

    function testFuzz_fourteenOperatorsRecordAndThirteenDoNot(uint8 count) public {
        count %= 21;
        bytes memory signatures = _signAll(operatorKeys, count, _endorsed(5, BLOCK, ROOT));
        if (count < 14) vm.expectPartialRevert(Rosters.TooFewSignatures.selector);
        _record(5, BLOCK, ROOT, signatures);
        vm.assertEq(checkpoints.rootOf(5, BLOCK), count < 14 ? bytes32(0) : ROOT);
    }

    function test_aSignerCountsOnce() public {
        bytes32 message = _endorsed(5, BLOCK, ROOT);
        bytes memory thirteen = _signAll(operatorKeys, 13, message);
        vm.expectPartialRevert(Rosters.SignersNotAscending.selector);
        _record(5, BLOCK, ROOT, bytes.concat(thirteen, _sign(operatorKeys[12], message)));
    }

    function test_aKeyNodeIsNoOperator() public {
        bytes32 message = _endorsed(5, BLOCK, ROOT);
        bytes memory thirteen = _signAll(operatorKeys, 13, message);
        vm.expectPartialRevert(Rosters.UnknownSigner.selector);
        _record(5, BLOCK, ROOT, bytes.concat(thirteen, _sign(keyNodeKeys[12], message)));
    }

    function test_signaturesHoldForOneBlockRootContractAndChain() public {
        bytes32 elsewhere = _endorsed(5, BLOCK, ROOT);
        (, checkpoints) = new Deployer().deploy(_founders(), address(0));
        bytes32[5] memory others = [
            _endorsed(6, BLOCK, ROOT),
            _endorsed(5, "other", ROOT),
            _endorsed(5, BLOCK, "other"),
            elsewhere,
            _endorsed(5, BLOCK, ROOT)
        ];
        for (uint256 i; i < others.length; ++i) {
            if (i == 4) vm.chainId(999);
            bytes memory signatures = _signAll(operatorKeys, 14, others[i]);
            vm.expectPartialRevert(Rosters.UnknownSigner.selector);
            _record(5, BLOCK, ROOT, signatures);
        }
    }

    function test_aRecordNeverChanges() public {
        _record(5, BLOCK, ROOT, _signAll(operatorKeys, 14, _endorsed(5, BLOCK, ROOT)));
        _record(5, BLOCK, "other", _signAll(operatorKeys, 20, _endorsed(5, BLOCK, "other")));
        vm.assertEq(checkpoints.rootOf(5, BLOCK), ROOT);
    }

    function test_aLostBlocksCheckpointIsNotThatOfTheBlockInItsPlace() public {
        _record(5, "lost", "other", _signAll(operatorKeys, 14, _endorsed(5, "lost", "other")));
        vm.assertEq(checkpoints.rootOf(5, BLOCK), bytes32(0));
        _record(5, BLOCK, ROOT, _signAll(operatorKeys, 14, _endorsed(5, BLOCK, ROOT)));
        vm.assertEq(checkpoints.rootOf(5, BLOCK), ROOT);
    }
}
