// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Committees} from "./Committees.sol";
import {Signatures} from "./lib/Signatures.sol";

/// @title The ledger's record of accepted ciphertexts
/// @notice For each finalized batch, the Merkle root of its (handle, digest) pairs, signed by a
/// quorum of operators. Anyone may bring it, and once recorded it never changes. Block n's covered
/// operations are batch 2n and its best-effort ones are batch 2n + 1, so neither waits for the other.
contract Checkpoints {
    struct SignedCheckpoint {
        uint64 batch;
        bytes32 root;
        bytes signatures;
    }

    bytes32 private constant CHECKPOINT_TYPE = keccak256("Checkpoint(uint64 batch,bytes32 root)");

    Committees public immutable committees;
    /// @notice Zero until recorded.
    mapping(uint64 batch => bytes32) public rootOf;

    event Recorded(uint64 indexed batch, bytes32 root);

    error EmptyRoot(uint64 batch);

    constructor(Committees committees_) {
        committees = committees_;
    }

    function isBestEffortRecorded(uint64 blockNumber) external view returns (bool) {
        return rootOf[2 * blockNumber + 1] != 0;
    }

    /// @notice Records each checkpoint. One already recorded is skipped, since operators race.
    function record(SignedCheckpoint[] calldata checkpoints) external {
        for (uint256 i; i < checkpoints.length; ++i) {
            SignedCheckpoint calldata checkpoint = checkpoints[i];
            if (rootOf[checkpoint.batch] != 0) continue;
            require(checkpoint.root != 0, EmptyRoot(checkpoint.batch));

            bytes32 digest = Signatures.digest(
                keccak256(abi.encode(CHECKPOINT_TYPE, checkpoint.batch, checkpoint.root))
            );
            committees.checkQuorum(Committees.Role.Operator, digest, checkpoint.signatures);
            rootOf[checkpoint.batch] = checkpoint.root;
            emit Recorded(checkpoint.batch, checkpoint.root);
        }
    }
}
