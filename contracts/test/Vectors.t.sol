// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Executor} from "../src/Executor.sol";
import {vm} from "./support/Test.sol";

/// @dev The Rust code is held to the same file by `crates/protocol/tests/handle_vectors.rs`.
contract VectorsTest {
    string private json;
    Executor private executor;

    function test_everyOperationMintsTheHandleOfItsVector() public {
        json = vm.readFile("../vectors/handles.json");
        executor = Executor(vm.parseJsonAddress(json, ".executor"));
        vm.etch(address(executor), type(Executor).runtimeCode);
        vm.chainId(vm.parseJsonUint(json, ".chainId"));
        vm.startPrank(vm.parseJsonAddress(json, ".app"));

        uint256 count;
        for (; vm.keyExistsJson(json, _path(count, "op")); ++count) {
            vm.assertEq(_perform(count), vm.parseJsonBytes32(json, _path(count, "handle")));
        }
        vm.assertEq(count, 26);
    }

    function _perform(uint256 i) private returns (bytes32) {
        Executor.Op op = Executor.Op(vm.parseJsonUint(json, _path(i, "op")));
        bytes32 lhs = vm.parseJsonBytes32(json, _path(i, "lhs"));
        bytes32 rhs = vm.parseJsonBytes32(json, _path(i, "rhs"));
        if (op == Executor.Op.Constant) return executor.constantOf(uint64(uint256(lhs)));
        if (op == Executor.Op.Add) return executor.add(lhs, rhs);
        if (op == Executor.Op.Sub) return executor.sub(lhs, rhs);
        if (op == Executor.Op.Neg) return executor.neg(lhs);
        if (op == Executor.Op.Mul) return executor.mul(lhs, uint16(uint256(rhs)));
        if (op == Executor.Op.Fold) return executor.fold(lhs);
        return executor.input(
            vm.parseJsonBytes(json, _path(i, "input")),
            vm.parseJsonAddress(json, ".sender"),
            uint8(vm.parseJsonUint(json, _path(i, "limbs")))
        );
    }

    function _path(uint256 i, string memory field) private pure returns (string memory) {
        return string.concat(".operations[", vm.toString(i), "].", field);
    }
}
