// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Releases} from "./Releases.sol";

/// @dev Counts the releases. Clients change nothing in a firm or a token whose code gives a lower one.
uint256 constant CODE_VERSION = 4;

/// @title Code that runs behind a `Proxy`
/// @dev Its storage is the proxy's, and outlives it. So it sets nothing in a constructor, and a later
/// release only appends to its variables.
abstract contract Upgradeable {
    error AlreadyInitialized();

    /// @notice Only a proxy's constructor can call this, since only then has the address no code.
    function initialize(address decryption, Releases releases, bytes calldata arguments) external {
        require(address(this).code.length == 0, AlreadyInitialized());
        _initialize(decryption, releases, arguments);
    }

    /// @dev Takes a constructor's place. `msg.sender` is whoever creates the proxy.
    function _initialize(address decryption, Releases releases, bytes calldata arguments)
        internal
        virtual;
}
