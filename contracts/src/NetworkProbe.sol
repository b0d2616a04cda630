// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

/// @title What a client checks of a network, in one cheap call
/// @notice It is never deployed. A call to nobody runs this constructor, which returns the chain's
/// id, the executor's `deployedAt`, and the hash of the code at each address, or zero if it has none.
contract NetworkProbe {
    constructor(address[] memory contracts, address executor) {
        bytes4 selector = bytes4(keccak256("deployedAt()"));
        // In assembly and in place, since every client sends this code before it does anything else.
        assembly {
            let end := add(add(contracts, 32), shl(5, mload(contracts)))
            for { let item := add(contracts, 32) } lt(item, end) { item := add(item, 32) } {
                let account := mload(item)
                mstore(item, mul(extcodehash(account), gt(extcodesize(account), 0)))
            }
            // The executor is not known to be genuine yet, so its failure must not become ours.
            mstore(0, selector)
            mstore(32, 0)
            pop(staticcall(gas(), executor, 0, 4, 32, 32))
            mstore(sub(contracts, 96), chainid())
            mstore(sub(contracts, 64), and(mload(32), 0xffffffffffffffff))
            mstore(sub(contracts, 32), 96)
            return(sub(contracts, 96), sub(end, sub(contracts, 96)))
        }
    }
}
