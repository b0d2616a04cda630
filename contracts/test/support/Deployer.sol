// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Checkpoints} from "../../src/Checkpoints.sol";
import {Committees} from "../../src/Committees.sol";
import {Executor} from "../../src/Executor.sol";
import {vm} from "./Test.sol";

/// @dev Creates contracts from their artifacts, as the factory does, but passes on their reverts.
contract Deployer {
    function deploy(Committees.Founders memory founders, address foundingCheckpoints)
        external
        returns (Committees, Checkpoints)
    {
        (bytes32[] memory names, address[] memory codes) = (new bytes32[](5), new address[](5));
        (names[0], codes[0]) = ("committees", create("artifacts/Committees", ""));
        (names[1], codes[1]) = ("checkpoints", create("artifacts/Checkpoints", ""));
        (names[2], codes[2]) = ("executor", executorsCode());
        (names[3], codes[3]) = ("decryption", create("artifacts/Decryption", ""));
        (names[4], codes[4]) = ("succession", create("artifacts/Succession", ""));
        address releases =
            create("artifacts/Releases", abi.encode(names, codes, abi.encode(founders)));
        return (
            Committees(_proxy(releases, names[0], abi.encode(founders))),
            Checkpoints(_proxy(releases, names[1], abi.encode(foundingCheckpoints)))
        );
    }

    function executorsCode() public returns (address) {
        bytes memory last = abi.encode(0);
        create("artifacts/ExecutorViews", last);
        bytes32 next = keccak256(bytes.concat(_codeOf("artifacts/ExecutorViews"), last));
        return create("artifacts/ExecutorRuns", abi.encode(next));
    }

    /// @dev One by itself, with no network around it.
    function newExecutor(address registrar, Checkpoints checkpoints) external returns (Executor) {
        (bytes32[] memory names, address[] memory codes) = (new bytes32[](1), new address[](1));
        (names[0], codes[0]) = ("executor", executorsCode());
        address releases = create("artifacts/Releases", abi.encode(names, codes, ""));
        return Executor(_proxy(releases, names[0], abi.encode(registrar, checkpoints, 0)));
    }

    function create(string memory artifact, bytes memory arguments)
        public
        returns (address created)
    {
        bytes memory initCode = bytes.concat(_codeOf(artifact), arguments);
        assembly ("memory-safe") {
            created := create2(0, add(initCode, 32), mload(initCode), 0)
            if iszero(created) {
                returndatacopy(initCode, 0, returndatasize())
                revert(initCode, returndatasize())
            }
        }
    }

    function _codeOf(string memory artifact) private view returns (bytes memory) {
        return vm.parseBytes(string.concat("0x", vm.readFile(string.concat(artifact, ".bin"))));
    }

    function _proxy(address releases, bytes32 name, bytes memory arguments)
        private
        returns (address)
    {
        return create("artifacts/Proxy", abi.encode(0, releases, name, arguments));
    }
}
