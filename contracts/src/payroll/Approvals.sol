// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Veil} from "../Veil.sol";
import {Restores} from "../lib/Restores.sol";
import {Signatures} from "../lib/Signatures.sol";
import {Backing} from "./Backing.sol";

/// @title Acting by signature
/// @notice The officers sign once for any number of prepared steps, such as the batches of a run.
/// Anyone may then send those steps, each once and in any order, and can send nothing else. There is
/// no other way to hire, pay or change a firm.
abstract contract Approvals is Backing {
    struct Approval {
        /// @dev The root of a Merkle tree whose pairs are sorted. A leaf is the hash of a step's index
        /// and of the hash of its calls' hashes.
        bytes32 steps;
        /// @dev What the steps were checked against. Any change but their own voids the rest of them.
        uint64 termsVersion;
        /// @dev In Unix seconds.
        uint64 expiresAt;
    }

    struct Step {
        uint32 index;
        bytes32[] proof;
        /// @dev Calls to this firm, which take effect in this order, or not at all.
        bytes[] calls;
    }

    bytes32 private constant APPROVAL_TYPE =
        keccak256("PayrollApproval(bytes32 steps,uint64 termsVersion,uint64 expiresAt)");
    bytes32 private constant CALL_TYPE =
        keccak256("PayrollCall(address signer,bytes call,uint256 nonce,uint64 expiresAt)");
    /// @dev A proposal lasts four days. The fifth allows for clocks that differ.
    uint256 private constant MAX_LIFETIME = 5 days;

    event StepDone(bytes32 indexed approval, uint32 index);
    event ApprovalCancelled(bytes32 indexed approval);

    error NotSignedBy(address signer);
    error Expired();
    error LastsTooLong();
    error Cancelled();
    error UnknownStep();

    /// @notice Takes an approved step. One that was taken already does nothing.
    /// @param signatures The employer's, and the second approver's if the firm has one.
    function execute(Approval calldata approval, bytes[2] calldata signatures, Step calldata step)
        external
    {
        bytes32 id = Signatures.digest(keccak256(abi.encode(APPROVAL_TYPE, approval)));
        require(_rootOf(step) == approval.steps, UnknownStep());
        if (isDone(id, step.index)) return;
        _checkSignature(_officers.employer, id, signatures[0]);
        if (_officers.approver != address(0)) {
            _checkSignature(_officers.approver, id, signatures[1]);
        }
        require(!_hasEarlierReader(), ReaderOutdated());

        Progress storage progress = _progress[id];
        require(!progress.isCancelled, Cancelled());
        require(block.timestamp <= approval.expiresAt, Expired());
        require(approval.expiresAt <= block.timestamp + MAX_LIFETIME, LastsTooLong());
        require(_signedVersion() == approval.termsVersion + progress.changes, StaleTerms());
        progress.done[step.index / 256] |= 1 << step.index % 256;
        _approval = id;
        for (uint256 i; i < step.calls.length; ++i) {
            _callAs(address(this), step.calls[i]);
        }
        progress.changes = _signedVersion() - approval.termsVersion;
        emit StepDone(id, step.index);
    }

    /// @notice Voids the steps of an approval that are not taken yet, calls off its withdrawal, and
    /// holds its payments if they are still due.
    /// @param id The hash that was signed.
    function cancel(bytes32 id) external only(OFFICERS) {
        _progress[id].isCancelled = true;
        if (id == _withdrawalApproval) _callOffWithdrawal();
        uint24 run = _progress[id].run;
        if (run > _fundedRuns) _stop(run);
        emit ApprovalCancelled(id);
    }

    /// @notice Voids every approval and consent that is on its way.
    function voidApprovals() external only(OFFICERS) {
        ++_termsVersion;
    }

    /// @notice Makes a call to this firm for whoever signed it, who so needs no gas.
    function relay(address signer, bytes calldata call, uint64 expiresAt, bytes calldata signature)
        external
    {
        require(block.timestamp <= expiresAt, Expired());
        bytes32 message =
            keccak256(abi.encode(CALL_TYPE, signer, keccak256(call), nonceOf(signer), expiresAt));
        ++_nonces[signer];
        _checkSignature(signer, Signatures.digest(message), signature);
        _callAs(signer, call);
    }

    /// @notice Has another account's quota pay for the firm's work, once that account agrees.
    function setSponsor(address sponsor) external approved {
        ++_termsVersion;
        Veil.nameSponsor(sponsor);
    }

    function isDone(bytes32 id, uint32 index) public view returns (bool) {
        return _progress[id].done[index / 256] >> index % 256 & 1 == 1;
    }

    /// @notice `changes` is how often the approval's own steps have raised the version of the terms.
    function progressOf(bytes32 id) external view returns (uint64 changes, bool isCancelled) {
        return (_progress[id].changes, _progress[id].isCancelled);
    }

    /// @notice What the next call that is relayed for `signer` must be signed with.
    function nonceOf(address signer) public view returns (uint256) {
        return _nonces[signer] + Restores.mark();
    }

    function _callAs(address actor, bytes calldata call) private {
        address outer = _actor;
        _actor = actor;
        (bool succeeded, bytes memory reason) = address(this).call(call);
        assembly ("memory-safe") {
            if iszero(succeeded) { revert(add(reason, 32), mload(reason)) }
        }
        _actor = outer;
    }

    /// @dev An index has 32 bits, so no inner node can pass for a leaf.
    function _rootOf(Step calldata step) private pure returns (bytes32 node) {
        bytes32[] memory hashes = new bytes32[](step.calls.length);
        for (uint256 i; i < hashes.length; ++i) {
            hashes[i] = keccak256(step.calls[i]);
        }
        node = keccak256(abi.encode(step.index, keccak256(abi.encodePacked(hashes))));
        for (uint256 i; i < step.proof.length; ++i) {
            bytes32 other = step.proof[i];
            node = keccak256(node < other ? abi.encode(node, other) : abi.encode(other, node));
        }
    }

    function _checkSignature(address signer, bytes32 digest, bytes calldata signature)
        internal
        view
    {
        require(Signatures.isSignedBy(signer, digest, signature), NotSignedBy(signer));
    }
}
