// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Checkpoints} from "../src/Checkpoints.sol";
import {Committees, IFoundingKey} from "../src/Committees.sol";
import {Rosters} from "../src/committees/Rosters.sol";
import {Council} from "./support/Council.sol";
import {Deployer} from "./support/Deployer.sol";
import {vm} from "./support/Test.sol";

/// @dev What the tests call on the first release's KeyGeneration and Checkpoints.
interface Released {
    struct SignedCheckpoint {
        uint64 batch;
        bytes32 root;
        bytes signatures;
    }

    function deal(uint32 attempt, bytes calldata dealing) external;
    function confirm(uint32 attempt, bytes calldata publicKeys) external;
    function record(SignedCheckpoint[] calldata checkpoints) external;
}

/// @dev A network of the first release's very bytes, upgraded in block 100.
contract UpgradeTest is Council {
    Released private keyGeneration;
    Released private oldCheckpoints;

    function setUp() public {
        (Deployer deployer, Committees.Founders memory founders) = (new Deployer(), _founders());
        bytes memory members =
            abi.encode(founders.operators, 14, founders.keyNodes, founders.dealingKeys, 9);
        bytes memory wiring = abi.encode(deployer.create("released/b170554/Committees", members));
        keyGeneration = Released(deployer.create("released/b170554/KeyGeneration", wiring));
        oldCheckpoints = Released(deployer.create("released/b170554/Checkpoints", wiring));
        vm.roll(100);
    }

    function test_aNetworkWithoutAKeyCannotBeUpgraded() public {
        (Deployer deployer, Committees.Founders memory founders) = (new Deployer(), _founders());
        founders.foundingKey = IFoundingKey(address(keyGeneration));
        vm.expectPartialRevert(Committees.NoFoundingKey.selector);
        deployer.deploy(founders, address(oldCheckpoints));
    }

    function test_theKeyStaysAndTheSeedIsThePreviousBlocksHash() public {
        vm.assertEq(checkpoints.seed(), bytes32(0));
        _upgrade();
        vm.assertEq(bytes32(committees.publicKeys()), "key");
        vm.assertFalse(committees.isDealing());
        vm.assertEq(uint256(checkpoints.since()), 100);
        vm.assertTrue(checkpoints.seed() == blockhash(99) && checkpoints.seed() != 0);
    }

    function test_retiredFoundersCannotRecordARootAndCarriedRootsStay() public {
        _recordOld(10);
        _upgrade();
        _recordOld(200);
        vm.assertEq(checkpoints.rootOf(10, "block"), "old");
        vm.assertEq(checkpoints.rootOf(200, "block"), bytes32(0));
        vm.assertEq(checkpoints.uncarried(0, 300).length, 1);
        uint64[] memory batches = new uint64[](3);
        (batches[0], batches[1], batches[2]) = (10, 12, 200);
        checkpoints.carry(batches);
        vm.assertEq(checkpoints.uncarried(0, 300).length, 0);

        _enact(_replace(Rosters.Role.Operator, 19, 1));
        _recordOld(12);
        vm.expectPartialRevert(Checkpoints.FoundersLeft.selector);
        checkpoints.carry(batches);
        vm.assertEq(checkpoints.rootOf(10, "block"), "old");
        vm.assertEq(checkpoints.rootOf(12, "block"), bytes32(0));
        vm.assertEq(checkpoints.rootOf(200, "block"), bytes32(0));
    }

    function test_anOldBatchThatHadNoRootGetsOneInTheNewContract() public {
        _upgrade();
        _record(5);
        _enact(_replace(Rosters.Role.Operator, 19, 1));
        _recordOld(11);
        vm.assertEq(checkpoints.rootOf(11, "block"), "root");
        vm.assertEq(checkpoints.rootOf(11, "another block"), bytes32(0));
    }

    function _upgrade() private {
        (Committees.Founders memory founders, bytes memory keys) = (_founders(), _keys("key", 0));
        for (uint256 i; i < 26; ++i) {
            vm.prank(founders.keyNodes[i % 13]);
            if (i < 13) keyGeneration.deal(0, "dealing");
            else keyGeneration.confirm(0, keys);
        }
        founders.foundingKey = IFoundingKey(address(keyGeneration));
        (committees, checkpoints) = new Deployer().deploy(founders, address(oldCheckpoints));
    }

    function _recordOld(uint64 batch) private {
        bytes32 typeHash = keccak256("Checkpoint(uint64 batch,bytes32 root)");
        bytes32 digest = _digest(
            address(oldCheckpoints), keccak256(abi.encode(typeHash, batch, bytes32("old")))
        );
        Released.SignedCheckpoint[] memory signed = new Released.SignedCheckpoint[](1);
        signed[0] = Released.SignedCheckpoint(batch, "old", _signAll(operatorKeys, 14, digest));
        oldCheckpoints.record(signed);
    }
}
