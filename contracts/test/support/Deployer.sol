// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Checkpoints} from "../../src/Checkpoints.sol";
import {Committees} from "../../src/Committees.sol";
import {vm} from "./Test.sol";

/// @dev Creates contracts from their artifacts, as the factory does, but passes on their reverts.
contract Deployer {
    function deploy(Committees.Founders memory founders, address foundingCheckpoints)
        external
        returns (Committees, Checkpoints)
    {
        (bytes32[] memory names, address[] memory codes) = (new bytes32[](2), new address[](2));
        (names[0], codes[0]) = ("committees", create("artifacts/Committees", ""));
        (names[1], codes[1]) = ("checkpoints", create("artifacts/Checkpoints", ""));
        address releases =
            create("artifacts/Releases", abi.encode(names, codes, abi.encode(founders)));
        return (
            Committees(_proxy(releases, names[0], abi.encode(founders))),
            Checkpoints(_proxy(releases, names[1], abi.encode(foundingCheckpoints)))
        );
    }

    function create(string memory artifact, bytes memory arguments)
        public
        returns (address created)
    {
        string memory digits = vm.readFile(string.concat(artifact, ".bin"));
        bytes memory initCode = bytes.concat(vm.parseBytes(string.concat("0x", digits)), arguments);
        assembly ("memory-safe") {
            created := create2(0, add(initCode, 32), mload(initCode), 0)
            if iszero(created) {
                returndatacopy(initCode, 0, returndatasize())
                revert(initCode, returndatasize())
            }
        }
    }

    function _proxy(address releases, bytes32 name, bytes memory arguments)
        private
        returns (address)
    {
        return create("artifacts/Proxy", abi.encode(0, releases, name, arguments));
    }
}
