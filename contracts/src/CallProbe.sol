// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

/// @title Calls that say which block answered them
/// @notice It is never deployed. A call to nobody runs this constructor, which returns the block's
/// number, parent and time beside the results. Some ledger clients answer a call at a replaced
/// block's hash from its replacement, and only the EVM itself can tell.
contract CallProbe {
    /// @param successor Is called in the target's place, if it exists in this block.
    constructor(address target, bytes[] memory calls, address successor) {
        if (successor.code.length != 0) target = successor;
        for (uint256 i; i < calls.length; ++i) {
            (bool succeeded, bytes memory result) = target.staticcall(calls[i]);
            require(succeeded);
            calls[i] = result;
        }
        bytes32 parent = block.number == 0 ? bytes32(0) : blockhash(block.number - 1);
        bytes memory findings = abi.encode(block.number, parent, block.timestamp, calls);
        assembly ("memory-safe") {
            return(add(findings, 32), mload(findings))
        }
    }
}
