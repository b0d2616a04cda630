// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Committees} from "./Committees.sol";
import {Rosters} from "./committees/Rosters.sol";
import {Signatures} from "./lib/Signatures.sol";
import {Releases} from "./upgrades/Releases.sol";
import {Upgradeable} from "./upgrades/Upgradeable.sol";

/// @notice The checkpoints of a network of the first release.
interface IFoundingCheckpoints {
    function rootOf(uint64 batch) external view returns (bytes32);
}

/// @title The ledger's record of accepted ciphertexts
/// @notice For each finalized batch, the Merkle root of its (handle, digest) pairs, signed by a
/// quorum of operators. Anyone may bring it, and once recorded it never changes. Block n's covered
/// operations are batch 2n and its best-effort ones are batch 2n + 1, so neither waits for the other.
///
/// A root is filed under its block's hash, which this contract never has to check. The checkpoint of
/// a block that a restored ledger has lost lands under a hash that nobody asks for.
contract Checkpoints is Upgradeable {
    struct SignedCheckpoint {
        uint64 batch;
        bytes32 blockHash;
        bytes32 root;
        bytes signatures;
    }

    bytes32 private constant CHECKPOINT_TYPE =
        keccak256("Checkpoint(uint64 batch,bytes32 blockHash,bytes32 root)");

    Committees public committees;
    /// @notice The block in which a network of the first release was upgraded. Otherwise zero.
    uint64 public since;
    IFoundingCheckpoints public founding;
    /// @notice The hash of the block before `since`. Inputs of format 2 are bound to it, so none can
    /// have been made while the first release's operators, who would have rejected it, still ran.
    bytes32 public seed;
    mapping(uint64 batch => mapping(bytes32 blockHash => bytes32)) private _roots;
    /// @dev One bit a batch. Before `since` it was carried. From then on, a best-effort one has a root.
    mapping(uint64 word => uint256) private _bits;

    event Recorded(uint64 indexed batch, bytes32 root, bytes32 blockHash);

    error EmptyRoot(uint64 batch);
    error FoundersLeft();

    /// @notice Records each checkpoint. One already recorded is skipped, since operators race.
    function record(SignedCheckpoint[] calldata checkpoints) external {
        for (uint256 i; i < checkpoints.length; ++i) {
            SignedCheckpoint calldata checkpoint = checkpoints[i];
            (uint64 batch, bytes32 blockHash) = (checkpoint.batch, checkpoint.blockHash);
            if (_roots[batch][blockHash] != 0) continue;
            require(checkpoint.root != 0, EmptyRoot(batch));

            bytes32 digest = Signatures.digest(
                keccak256(abi.encode(CHECKPOINT_TYPE, batch, blockHash, checkpoint.root))
            );
            committees.checkQuorum(Rosters.Role.Operator, digest, checkpoint.signatures);
            _roots[batch][blockHash] = checkpoint.root;
            if (batch % 2 == 1 && !_isOld(batch)) _setBit(batch);
            emit Recorded(batch, checkpoint.root, blockHash);
        }
    }

    /// @notice Makes the founding contract's roots of these batches count for good. Anyone may, until
    /// the first change or swap of operators. After that, retired founders could record anything there.
    function carry(uint64[] calldata batches) external {
        require(_doFoundersSit(), FoundersLeft());
        for (uint256 i; i < batches.length; ++i) {
            if (_isUncarried(batches[i])) _setBit(batches[i]);
        }
    }

    /// @notice Those of `count` batches, from `first` on, that have yet to be carried.
    function uncarried(uint64 first, uint64 count) external view returns (uint64[] memory batches) {
        batches = new uint64[](count);
        uint256 found;
        for (uint64 batch = first; batch < first + count; ++batch) {
            if (_isUncarried(batch)) batches[found++] = batch;
        }
        assembly ("memory-safe") {
            mstore(batches, found)
        }
    }

    /// @notice Zero until recorded.
    function rootOf(uint64 batch, bytes32 blockHash) external view returns (bytes32 root) {
        root = _roots[batch][blockHash];
        if (root == 0 && _isOld(batch) && (_hasBit(batch) || _doFoundersSit())) {
            root = founding.rootOf(batch);
        }
    }

    /// @dev A lost block's checkpoint counts here too. That can end a debt early, and changes no value.
    function isBestEffortRecorded(uint64 blockNumber) external view returns (bool) {
        return _hasBit(2 * blockNumber + 1);
    }

    function _initialize(address, Releases releases, bytes calldata arguments) internal override {
        committees = Committees(releases.committees());
        founding = abi.decode(arguments, (IFoundingCheckpoints));
        if (address(founding) == address(0)) return;
        (since, seed) = (uint64(block.number), blockhash(block.number - 1));
    }

    function _setBit(uint64 batch) private {
        _bits[batch >> 8] |= uint256(1) << uint8(batch);
    }

    function _hasBit(uint64 batch) private view returns (bool) {
        return _bits[batch >> 8] >> uint8(batch) & 1 == 1;
    }

    function _isUncarried(uint64 batch) private view returns (bool) {
        return _isOld(batch) && !_hasBit(batch) && founding.rootOf(batch) != 0;
    }

    function _isOld(uint64 batch) private view returns (bool) {
        return batch / 2 < since;
    }

    function _doFoundersSit() private view returns (bool) {
        (uint32 epoch,) = committees.epochs();
        return epoch == 0 && committees.swaps() == 0;
    }
}
