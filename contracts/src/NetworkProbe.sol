// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

/// @title What a client checks of a network, in one cheap call
/// @notice It is never deployed. A call to nobody runs this constructor, which returns the chain's
/// id, the executor's `deployedAt`, and the hash of the code at each address, or zero if it has none.
contract NetworkProbe {
    constructor(address[] memory contracts, address executor) {
        bytes32[] memory codeHashes = new bytes32[](contracts.length);
        for (uint256 i; i < contracts.length; ++i) {
            if (contracts[i].code.length != 0) codeHashes[i] = contracts[i].codehash;
        }
        // The executor is not known to be genuine yet, so its failure must not become ours.
        (, bytes memory deployedAt) = executor.staticcall(abi.encodeWithSignature("deployedAt()"));
        bytes memory findings =
            abi.encode(block.chainid, uint64(uint256(bytes32(deployedAt))), codeHashes);
        assembly ("memory-safe") {
            return(add(findings, 32), mload(findings))
        }
    }
}
