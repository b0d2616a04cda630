// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Committees} from "./Committees.sol";
import {Signatures} from "./lib/Signatures.sol";

/// @title The ledger's record of accepted ciphertexts
/// @notice For each finalized block with operations, the Merkle root of its (handle, digest) pairs,
/// signed by a quorum of operators. Anyone may bring it, and once recorded it never changes.
contract Checkpoints {
    struct SignedCheckpoint {
        uint64 blockNumber;
        bytes32 root;
        bytes signatures;
    }

    bytes32 private constant CHECKPOINT_TYPE =
        keccak256("Checkpoint(uint64 blockNumber,bytes32 root)");

    Committees public immutable committees;
    /// @notice Zero until recorded.
    mapping(uint64 blockNumber => bytes32) public rootOf;

    event Recorded(uint64 indexed blockNumber, bytes32 root);

    error EmptyRoot(uint64 blockNumber);

    constructor(Committees committees_) {
        committees = committees_;
    }

    /// @notice Records each checkpoint. One already recorded is skipped, since operators race.
    function record(SignedCheckpoint[] calldata checkpoints) external {
        for (uint256 i; i < checkpoints.length; ++i) {
            SignedCheckpoint calldata checkpoint = checkpoints[i];
            if (rootOf[checkpoint.blockNumber] != 0) continue;
            require(checkpoint.root != 0, EmptyRoot(checkpoint.blockNumber));

            bytes32 digest = Signatures.digest(
                keccak256(abi.encode(CHECKPOINT_TYPE, checkpoint.blockNumber, checkpoint.root))
            );
            committees.checkQuorum(Committees.Role.Operator, digest, checkpoint.signatures);
            rootOf[checkpoint.blockNumber] = checkpoint.root;
            emit Recorded(checkpoint.blockNumber, checkpoint.root);
        }
    }
}
