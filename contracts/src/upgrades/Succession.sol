// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Committees} from "../Committees.sol";
import {IAppRegistry} from "../Veil.sol";
import {Rosters} from "../committees/Rosters.sol";
import {Proxy} from "./Proxy.sol";
import {Releases} from "./Releases.sol";

/// @title How a network whose executor cannot change gets a second one
/// @notice It is released under the name "succession". Operators of an earlier release would sign
/// checkpoints that leave the second executor's work out. So that comes to be, with its Decryption
/// contract, only once a quorum of operators have said that they follow it. Until then no firm or
/// token can compute.
/// @dev The committees create both, so that their addresses follow from the network file.
contract Succession {
    /// @notice The hash of the setup that an operator has named.
    mapping(Committees => mapping(address operator => bytes32)) public follows;

    /// @notice Says that the caller follows the second executor. Only sitting operators count.
    /// @param setup What that is to be initialized with, from the caller's network file.
    function follow(Committees committees, bytes calldata setup) external {
        Releases releases = committees.releases();
        if (releases.codeOf("second executor") != address(0)) return;
        bytes32 hash = follows[committees][msg.sender] = keccak256(setup);
        (Rosters.Roster memory operators,) = committees.sitting();
        uint256 count;
        for (uint256 i; i < operators.members.length; ++i) {
            if (follows[committees][operators.members[i]] == hash) ++count;
        }
        if (count < operators.threshold) return;

        committees.create("second executor", _proxy(address(0), releases, "executor", setup));
        (,, IAppRegistry registry) = abi.decode(setup, (address, address, IAppRegistry));
        bytes memory wiring = abi.encode(releases.codeOf("second executor"));
        committees.create(
            "second decryption", _proxy(registry.decryption(), releases, "decryption", wiring)
        );
    }

    function _proxy(address decryption, Releases releases, bytes32 name, bytes memory arguments)
        private
        pure
        returns (bytes memory)
    {
        arguments = abi.encode(decryption, releases, name, arguments);
        return bytes.concat(type(Proxy).creationCode, arguments);
    }
}
