// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

/// @title Creates a network's contracts at addresses that prove what they are
/// @notice A CREATE2 address is a hash of the creation code and the constructor's arguments, so
/// anyone can work out where the genuine contracts must be. That holds whatever code the factory
/// has, and nobody needs to trust it, as long as no constructor gives `msg.sender` any power.
contract Create2Factory {
    /// @dev Only so that a stranger cannot make a deployment fail by running ahead of it.
    address private immutable _deployer = msg.sender;

    error NotDeployer(address account);
    error CreationFailed();

    function create(bytes memory initCode) external returns (address created) {
        require(msg.sender == _deployer, NotDeployer(msg.sender));
        assembly ("memory-safe") {
            created := create2(0, add(initCode, 32), mload(initCode), 0)
        }
        require(created != address(0), CreationFailed());
    }
}
