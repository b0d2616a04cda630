// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Committees} from "./Committees.sol";
import {Executor} from "./Executor.sol";
import {Signatures} from "./lib/Signatures.sol";

/// @title Decryption requests, and the check of public decryptions
/// @notice Key nodes release shares only for a finalized `Requested` event, which is emitted only
/// if the access list allows the reader at that very position. The events are the audit trail.
contract Decryption {
    /// @dev Signed by the reader and brought by anyone, so that readers need no gas.
    struct SignedRequest {
        address reader;
        bytes32[] handles;
        /// @dev The one-time X25519 key to which shares are sealed.
        bytes32 publicKey;
        /// @dev The last Unix second at which the request may enter a block.
        uint64 expiry;
        bytes signature;
    }

    enum Refusal {
        None,
        NotAllowed,
        Expired,
        Forged,
        Malformed
    }

    uint256 public constant MAX_HANDLES = 32;

    bytes32 private constant REQUEST_TYPE =
        keccak256("Request(address reader,bytes32[] handles,bytes32 publicKey,uint64 expiry)");
    bytes32 private constant PLAINTEXT_TYPE = keccak256("Plaintext(bytes32 handle,int256 value)");

    Executor public immutable executor;
    Committees public immutable committees;
    /// @notice The block in which a request was allowed, or 0. Its id is the hash that was signed.
    mapping(bytes32 id => uint64 blockNumber) public requestedAt;

    event Requested(
        bytes32 indexed id, address reader, bytes32 publicKey, bool isPublic, bytes32[] handles
    );
    /// @dev Says nothing final about `id`: anyone can bring it with a bad signature, or too early.
    event Denied(bytes32 indexed id, address reader, Refusal reason);

    constructor(Executor executor_, Committees committees_) {
        executor = executor_;
        committees = committees_;
    }

    /// @notice Allows or denies each request. A denial neither reverts the batch nor uses up the
    /// id, and the replay of an allowed request does nothing.
    function submit(SignedRequest[] calldata requests) external {
        for (uint256 i; i < requests.length; ++i) {
            SignedRequest calldata request = requests[i];
            bytes32 id = _idOf(request);
            if (requestedAt[id] != 0) continue;

            Refusal refusal = _judge(id, request);
            if (refusal != Refusal.None) {
                emit Denied(id, request.reader, refusal);
                continue;
            }
            requestedAt[id] = uint64(block.number);
            emit Requested(
                id, request.reader, request.publicKey, _arePublic(request.handles), request.handles
            );
        }
    }

    /// @notice Whether each reader may read all of its handles. Lets a gateway turn strangers away
    /// before it spends gas on them.
    function mayRead(address[] calldata readers, bytes32[][] calldata handles)
        external
        view
        returns (bool[] memory allowed)
    {
        allowed = new bool[](readers.length);
        for (uint256 i; i < readers.length; ++i) {
            allowed[i] = executor.canReadAll(handles[i], readers[i]);
        }
    }

    /// @notice Reverts unless a threshold of key nodes signed that `handle` decrypts to `value`.
    function checkSignatures(bytes32 handle, int256 value, bytes calldata signatures)
        external
        view
    {
        bytes32 digest = Signatures.digest(keccak256(abi.encode(PLAINTEXT_TYPE, handle, value)));
        committees.checkQuorum(Committees.Role.KeyNode, digest, signatures);
    }

    function _idOf(SignedRequest calldata request) private view returns (bytes32) {
        bytes32 handlesHash = keccak256(abi.encodePacked(request.handles));
        return Signatures.digest(
            keccak256(
                abi.encode(
                    REQUEST_TYPE, request.reader, handlesHash, request.publicKey, request.expiry
                )
            )
        );
    }

    function _judge(bytes32 id, SignedRequest calldata request) private view returns (Refusal) {
        uint256 count = request.handles.length;
        if (count == 0 || count > MAX_HANDLES) return Refusal.Malformed;
        address signer = Signatures.signer(id, request.signature);
        if (signer == address(0) || signer != request.reader) return Refusal.Forged;
        if (block.timestamp > request.expiry) return Refusal.Expired;
        if (!executor.canReadAll(request.handles, request.reader)) return Refusal.NotAllowed;
        return Refusal.None;
    }

    function _arePublic(bytes32[] calldata handles) private view returns (bool) {
        for (uint256 i; i < handles.length; ++i) {
            if (!executor.isPublic(handles[i])) return false;
        }
        return true;
    }
}
