// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

/// @title Creates a network's contracts at addresses that prove what they are
/// @notice A CREATE2 address is a hash of the creation code and the constructor's arguments, so
/// anyone can work out where the genuine contracts must be. That holds whatever code the factory
/// has, and nobody needs to trust it, as long as no constructor gives `msg.sender` any power.
contract Create2Factory {
    /// @dev Only so that a stranger cannot make a deployment fail by running ahead of it.
    address private immutable _deployer;

    error NotDeployer(address account);
    error CreationFailed();

    constructor(address deployer) {
        _deployer = deployer;
    }

    function create(bytes memory initCode) external returns (address created) {
        require(msg.sender == _deployer, NotDeployer(msg.sender));
        assembly ("memory-safe") {
            created := create2(0, add(initCode, 32), mload(initCode), 0)
        }
        require(created != address(0), CreationFailed());
    }
}

/// @title Creates a factory at an address that no earlier network has had
/// @notice Every signature names a contract, whose address follows from the factory's. A deployer's
/// nonce starts anew on a new ledger, so without the salt an old network's signatures would hold there.
contract FactorySeed {
    constructor(bytes32 salt) {
        new Create2Factory{salt: salt}(msg.sender);
    }
}
