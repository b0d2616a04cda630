// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Signatures} from "../src/lib/Signatures.sol";

/// @title The least that a contract wallet is: it takes one key's signatures for its own (ERC-1271)
contract Wallet {
    address private immutable _first;
    address private immutable _guardian = msg.sender;
    address private _recovered;

    constructor(address owner) {
        _first = owner;
    }

    receive() external payable {}

    /// @notice Whoever created the wallet can give it another key.
    function recover(address owner) external {
        require(msg.sender == _guardian);
        _recovered = owner;
    }

    function execute(address to, uint256 value, bytes calldata data) external {
        require(msg.sender == _owner());
        (bool succeeded, bytes memory reason) = to.call{value: value}(data);
        assembly ("memory-safe") {
            if iszero(succeeded) { revert(add(reason, 32), mload(reason)) }
        }
    }

    function isValidSignature(bytes32 hash, bytes calldata signature)
        external
        view
        returns (bytes4)
    {
        return Signatures.signer(hash, signature) == _owner() ? msg.sig : bytes4(0);
    }

    function _owner() private view returns (address) {
        return _recovered == address(0) ? _first : _recovered;
    }
}
