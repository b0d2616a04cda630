// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Checkpoints} from "../src/Checkpoints.sol";
import {Executor} from "../src/Executor.sol";
import {Op} from "../src/lib/Handles.sol";
import {Deployer} from "./support/Deployer.sol";
import {vm} from "./support/Test.sol";
import {Trace} from "./support/Trace.sol";

/// @dev The Rust code is held to the same file by `crates/protocol/tests/handle_vectors.rs`.
contract VectorsTest {
    string private json;
    Executor private executor;

    function setUp() public {
        json = vm.readFile("../vectors/handles.json");
        executor = Executor(vm.parseJsonAddress(json, ".executor"));
        vm.etch(
            address(executor),
            address(new Deployer().newExecutor(address(0), Checkpoints(address(0)))).code
        );
        vm.chainId(vm.parseJsonUint(json, ".chainId"));
    }

    function test_everyOperationMintsTheHandleOfItsVector() public {
        vm.startPrank(vm.parseJsonAddress(json, ".app"));
        uint256 count;
        for (; vm.keyExistsJson(json, _path(count, "op")); ++count) {
            vm.assertEq(_perform(count), vm.parseJsonBytes32(json, _path(count, "handle")));
        }
        vm.assertEq(count, 26);
    }

    /// @dev The program is all of the operations, and marks of the last result and the first. Its
    /// one operand is the first result too, so it has to hold that beforehand.
    function test_theProgramOfAllOperationsMintsTheSameHandles() public {
        test_everyOperationMintsTheHandleOfItsVector();
        bytes32[] memory results = Trace.words(
            executor.run(
                vm.parseJsonBytes(json, ".program.code"),
                vm.parseJsonBytes(json, ".program.operands"),
                vm.parseJsonBytesArray(json, ".program.inputs"),
                true
            )
        );
        vm.assertEq(results.length, 26);
        for (uint256 i; i < results.length; ++i) {
            vm.assertEq(results[i], vm.parseJsonBytes32(json, _path(i, "handle")));
        }
    }

    function _perform(uint256 i) private returns (bytes32) {
        Op op = Op(vm.parseJsonUint(json, _path(i, "op")));
        bytes32 lhs = vm.parseJsonBytes32(json, _path(i, "lhs"));
        bytes32 rhs = vm.parseJsonBytes32(json, _path(i, "rhs"));
        if (op == Op.Constant) return executor.constantOf(uint64(uint256(lhs)));
        if (op == Op.Add) return executor.add(lhs, rhs);
        if (op == Op.Sub) return executor.sub(lhs, rhs);
        if (op == Op.Neg) return executor.neg(lhs);
        if (op == Op.Mul) return executor.mul(lhs, uint16(uint256(rhs)));
        if (op == Op.Fold) return executor.fold(lhs);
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
