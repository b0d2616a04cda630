// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Committees} from "./Committees.sol";
import {Rosters} from "./committees/Rosters.sol";
import {Executor} from "./Executor.sol";
import {Quotas} from "./executor/Quotas.sol";
import {ReadAccess} from "./executor/ReadAccess.sol";
import {Reads} from "./lib/Reads.sol";
import {Signatures} from "./lib/Signatures.sol";
import {Releases} from "./upgrades/Releases.sol";
import {Upgradeable} from "./upgrades/Upgradeable.sol";

/// @title Decryption requests, and the check of public decryptions
/// @notice Key nodes release shares in two cases. One is a finalized `Requested` event, which is
/// emitted only if the access list allows the reader at that very position. The other is a signed
/// request that permanent grants alone allow at a finalized block. Such a direct read never comes
/// here, so the events are the audit trail of revocable grants and public values only.
///
/// It is a `Proxy` for the name "decryption". On an upgraded network it stands beside the first, and
/// takes what is signed for that one.
contract Decryption is Upgradeable {
    /// @dev Signed by the reader and brought by anyone, so that readers need no gas.
    struct SignedRequest {
        address reader;
        bytes32[] handles;
        /// @dev The one-time X25519 key to which shares are sealed.
        bytes32 publicKey;
        /// @dev The last Unix second at which the request may enter a block.
        uint64 expiry;
        /// @dev The lists of the permanent grants that the request relies on.
        bytes32[][] grants;
        // The clients leave it off by default. Gain: the ledger keeps a record of the read. Not
        // measured. Why off: it costs gas and waits for finality. Turn on: when a read has to be on
        // record. See journal/direct-reads.md.
        /// @dev The request must come here, even if key nodes could answer it directly.
        bool viaLedger;
        /// @dev Key nodes fold each value's high limbs into one before they decrypt.
        bool isFolded;
        /// @dev On this request. Or on a `RequestPair`, so that a wallet asks once for two: then it
        /// is followed by this request's place in the pair (0 or 1) and the other's struct hash.
        bytes signature;
    }

    /// @dev What `Executor.accessOf` is asked.
    struct Read {
        address reader;
        bytes32[] handles;
        bytes32[][] grants;
    }

    enum Refusal {
        None,
        NotAllowed,
        Expired,
        Forged,
        Malformed
    }

    bytes32 private constant REQUEST_TYPE = keccak256(
        "Request(address reader,bytes32[] handles,bytes32 publicKey,uint64 expiry,"
        "bytes32[][] grants,bool viaLedger,bool isFolded)"
    );
    bytes32 private constant PAIR_TYPE = keccak256(
        "RequestPair(Request first,Request second)"
        "Request(address reader,bytes32[] handles,bytes32 publicKey,uint64 expiry,"
        "bytes32[][] grants,bool viaLedger,bool isFolded)"
    );
    uint256 private constant PAIR_SIGNATURE_LENGTH = Signatures.LENGTH + 1 + 32;
    bytes32 private constant PLAINTEXT_TYPE = keccak256("Plaintext(bytes32 handle,int256 value)");
    /// @dev The key and the expiry of the request that everybody makes for a public handle.
    bytes32 private constant ANYONES_SEALING_KEY =
        0xbdaabcadf1c96719711f44de87eb34ddcf3a37f39305f8d8f46264137121a632;
    uint64 private constant NEVER = 2 ** 53 - 1;

    Executor public executor;
    Committees public committees;
    bool private _hasFirst;
    Decryption private _first;
    mapping(bytes32 id => uint64 blockNumber) private _requestedAt;

    /// @param grantors For each handle, who is charged for the key nodes' work. Anyone can make up
    /// any number of requests for public handles, so for all but the shared one it is nobody: the
    /// zero address, with no quota.
    event Requested(
        bytes32 indexed id,
        address reader,
        bytes32 publicKey,
        bool isPublic,
        bytes32[] handles,
        Quotas.Grantor[] grantors,
        bool isFolded
    );
    /// @dev Says nothing final about `id`: anyone can bring it with a bad signature, or too early.
    event Denied(bytes32 indexed id, address reader, Refusal reason);

    /// @notice Allows or denies each request. A denial neither reverts the batch nor uses up the
    /// id, and the replay of an allowed request does nothing.
    function submit(SignedRequest[] calldata requests) external {
        for (uint256 i; i < requests.length; ++i) {
            SignedRequest calldata request = requests[i];
            bytes32 structHash = _structHash(request);
            bytes32 id = _digest(structHash);
            if (requestedAt(id) != 0) continue;

            (Refusal refusal, ReadAccess.Access memory access) = _judge(structHash, request);
            if (refusal != Refusal.None) {
                emit Denied(id, request.reader, refusal);
                continue;
            }
            _requestedAt[id] = uint64(block.number);
            emit Requested(
                id,
                request.reader,
                request.publicKey,
                access.isPublic,
                request.handles,
                access.grantors,
                request.isFolded
            );
        }
    }

    /// @notice What the access list says of each read. Lets a gateway turn strangers away before
    /// it spends gas on them, and anyone see which reads rest on permanent grants alone.
    function mayRead(Read[] calldata reads)
        external
        view
        returns (ReadAccess.Access[] memory answers)
    {
        answers = new ReadAccess.Access[](reads.length);
        for (uint256 i; i < reads.length; ++i) {
            answers[i] = executor.accessOf(reads[i].reader, reads[i].handles, reads[i].grants);
        }
    }

    /// @notice Reverts unless a threshold of key nodes signed that `handle` decrypts to `value`.
    function checkSignatures(bytes32 handle, int256 value, bytes calldata signatures)
        external
        view
    {
        bytes32 digest = _digest(keccak256(abi.encode(PLAINTEXT_TYPE, handle, value)));
        committees.checkQuorum(Rosters.Role.KeyNode, digest, signatures);
    }

    /// @notice The block in which a request was allowed, or 0. Its id is its EIP-712 hash.
    function requestedAt(bytes32 id) public view returns (uint64 blockNumber) {
        blockNumber = _requestedAt[id];
        if (blockNumber == 0 && _hasFirst) blockNumber = _first.requestedAt(id);
    }

    /// @notice The Decryption contracts of earlier releases lack this.
    function hasTables() external pure returns (bool) {
        return true;
    }

    /// @param first The network's earlier Decryption contract, or zero.
    /// @param arguments The executor.
    function _initialize(address first, Releases releases, bytes calldata arguments)
        internal
        override
    {
        (executor, committees) =
        (abi.decode(arguments, (Executor)), Committees(releases.committees()));
        (_hasFirst, _first) = (first != address(0), Decryption(first));
    }

    function _digest(bytes32 structHash) private view returns (bytes32) {
        return Signatures.digest(structHash, _hasFirst ? address(_first) : address(this));
    }

    function _structHash(SignedRequest calldata request) private pure returns (bytes32) {
        bytes32[] memory lists = new bytes32[](request.grants.length);
        for (uint256 i; i < lists.length; ++i) {
            lists[i] = _hashOf(request.grants[i]);
        }
        return keccak256(
            abi.encode(
                REQUEST_TYPE,
                request.reader,
                _hashOf(request.handles),
                request.publicKey,
                request.expiry,
                keccak256(abi.encodePacked(lists)),
                request.viaLedger,
                request.isFolded
            )
        );
    }

    function _hashOf(bytes32[] calldata list) private pure returns (bytes32) {
        return keccak256(abi.encodePacked(list));
    }

    /// @dev The zero address if the signature is in no valid form.
    function _signerOf(bytes32 structHash, bytes calldata signature)
        private
        view
        returns (address)
    {
        if (signature.length != PAIR_SIGNATURE_LENGTH) {
            return Signatures.signer(_digest(structHash), signature);
        }

        uint8 place = uint8(signature[Signatures.LENGTH]);
        if (place > 1) return address(0);
        bytes32[2] memory pair;
        pair[place] = structHash;
        pair[1 - place] = bytes32(signature[Signatures.LENGTH + 1:]);
        bytes32 digest = _digest(keccak256(abi.encode(PAIR_TYPE, pair)));
        return Signatures.signer(digest, signature[:Signatures.LENGTH]);
    }

    function _judge(bytes32 structHash, SignedRequest calldata request)
        private
        view
        returns (Refusal, ReadAccess.Access memory access)
    {
        if (!Reads.isWellFormed(request.handles, request.grants)) {
            return (Refusal.Malformed, access);
        }
        address signer = _signerOf(structHash, request.signature);
        if (signer == address(0) || signer != request.reader) return (Refusal.Forged, access);
        if (block.timestamp > request.expiry) return (Refusal.Expired, access);
        access = executor.accessOf(request.reader, request.handles, request.grants);
        if (!access.isAllowed) return (Refusal.NotAllowed, access);
        if (access.isPublic && !_isShared(request)) {
            access.grantors = new Quotas.Grantor[](request.handles.length);
        }
        return (Refusal.None, access);
    }

    /// @dev Whether this is the one request that everybody makes for a public handle.
    function _isShared(SignedRequest calldata request) private pure returns (bool) {
        return request.reader == Reads.ANYONE && request.handles.length == 1
            && request.publicKey == ANYONES_SEALING_KEY && request.expiry == NEVER
            && request.grants.length == 0 && request.viaLedger && request.isFolded;
    }
}
