// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Decryption} from "../../src/Decryption.sol";

/// @notice What a wallet signs, by EIP-712.
library Requests {
    bytes32 internal constant TYPE = keccak256(
        "Request(address reader,bytes32[] handles,bytes32 publicKey,uint64 expiry,"
        "bytes32[][] grants,bool viaLedger,bool isFolded)"
    );
    bytes32 internal constant PAIR_TYPE = keccak256(
        "RequestPair(Request first,Request second)"
        "Request(address reader,bytes32[] handles,bytes32 publicKey,uint64 expiry,"
        "bytes32[][] grants,bool viaLedger,bool isFolded)"
    );

    function hashOf(Decryption.SignedRequest memory request) internal pure returns (bytes32) {
        bytes memory lists;
        for (uint256 i; i < request.grants.length; ++i) {
            lists = abi.encodePacked(lists, keccak256(abi.encodePacked(request.grants[i])));
        }
        bytes memory message = abi.encode(
            TYPE,
            request.reader,
            keccak256(abi.encodePacked(request.handles)),
            request.publicKey,
            request.expiry,
            keccak256(lists),
            request.viaLedger,
            request.isFolded
        );
        return keccak256(message);
    }
}
