// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Proxy} from "./Proxy.sol";

/// @title Which code each name runs
/// @notice Only the network's `Committees` can change an entry.
contract Releases {
    address public immutable committees;
    /// @notice Zero for a name that was never released.
    mapping(bytes32 name => address) public codeOf;

    event Released(bytes32 indexed name, address code);

    error NotCommittees(address account);

    /// @param founders The arguments of the committees' proxy. That cannot exist before this contract
    /// does, so its address is worked out here. The creator only seeds it, and gains no power.
    constructor(bytes32[] memory names, address[] memory codes, bytes memory founders) {
        bytes memory arguments = abi.encode(address(0), this, bytes32("committees"), founders);
        bytes32 initHash = keccak256(bytes.concat(type(Proxy).creationCode, arguments));
        bytes32 hash = keccak256(abi.encodePacked(hex"ff", msg.sender, bytes32(0), initHash));
        committees = address(uint160(uint256(hash)));
        for (uint256 i; i < names.length; ++i) {
            _release(names[i], codes[i]);
        }
    }

    function release(bytes32 name, address code) external {
        require(msg.sender == committees, NotCommittees(msg.sender));
        _release(name, code);
    }

    function _release(bytes32 name, address code) private {
        codeOf[name] = code;
        emit Released(name, code);
    }
}
