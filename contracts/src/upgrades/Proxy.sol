// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Releases} from "./Releases.sol";
import {Upgradeable} from "./Upgradeable.sol";

/// @title An address that keeps its storage and its rights while its code changes
/// @notice It has no owner, no function and no storage of its own. It runs whatever code the
/// network's key nodes have released under its name.
contract Proxy {
    Releases private immutable _releases;
    bytes32 private immutable _name;

    error UnknownName(bytes32 name);

    /// @param decryption Comes first, as the app registry demands. Zero for the network's own contracts.
    /// @param arguments For the code's `initialize`.
    constructor(address decryption, Releases releases, bytes32 name, bytes memory arguments) {
        (_releases, _name) = (releases, name);
        address code = releases.codeOf(name);
        require(code.code.length != 0, UnknownName(name));
        (bool isDone, bytes memory reason) = code.delegatecall(
            abi.encodeCall(Upgradeable.initialize, (decryption, releases, arguments))
        );
        assembly ("memory-safe") {
            if iszero(isDone) { revert(add(reason, 32), mload(reason)) }
        }
    }

    fallback() external {
        address code = _releases.codeOf(_name);
        assembly {
            calldatacopy(0, 0, calldatasize())
            let isDone := delegatecall(gas(), code, 0, calldatasize(), 0, 0)
            returndatacopy(0, 0, returndatasize())
            if iszero(isDone) { revert(0, returndatasize()) }
            return(0, returndatasize())
        }
    }
}
