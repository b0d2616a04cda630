// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

/// @title A part of a contract's code, which passes every call that it does not know to the next
/// @dev The first module's code names all the others, so releasing it releases them at once.
abstract contract Module {
    address private immutable _next;

    error UnknownFunction();

    /// @param next The hash of the next module's creation code and argument, or zero for the last. The
    /// same factory creates them all, with a salt of zero. So these hashes are the same on every network,
    /// and a client needs only the first to know where all the code must be.
    constructor(bytes32 next) {
        bytes32 hash = keccak256(abi.encodePacked(hex"ff", msg.sender, bytes32(0), next));
        _next = next == 0 ? address(0) : address(uint160(uint256(hash)));
    }

    fallback() external {
        address next = _next;
        require(next.code.length != 0, UnknownFunction());
        assembly {
            calldatacopy(0, 0, calldatasize())
            let succeeded := delegatecall(gas(), next, 0, calldatasize(), 0, 0)
            returndatacopy(0, 0, returndatasize())
            if iszero(succeeded) { revert(0, returndatasize()) }
            return(0, returndatasize())
        }
    }
}
