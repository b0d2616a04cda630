// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Program, Veil} from "../src/Veil.sol";
import {vm} from "./support/Test.sol";

/// @dev Stands where the vectors have their executor, and takes anything.
contract Obliging {
    function executor() external view returns (address) {
        return address(this);
    }

    fallback(bytes calldata) external returns (bytes memory) {
        return abi.encode("");
    }
}

contract Taker {
    function take(address network, bytes calldata input, uint8 limbs, bool inProgram) external {
        Veil.connect(network);
        if (!inProgram) {
            Veil.fromExternal(input, limbs);
            return;
        }
        Program memory p;
        p.markAwaited(p.mul(p.asEint(1), 2));
        p.fromExternal("", limbs);
        p.bindInput(0, input);
        p.run();
    }
}

/// @dev What the ledger makes of the real inputs in vectors/.
contract InputsTest {
    address private constant EXECUTOR = 0x0101010101010101010101010101010101010101;
    address private constant APP = 0x0202020202020202020202020202020202020202;
    address private constant SENDER = 0x0303030303030303030303030303030303030303;

    bytes private foreign = abi.encodeWithSelector(Veil.ForeignInput.selector);

    function setUp() public {
        vm.chainId(31337);
        vm.etch(EXECUTOR, type(Obliging).runtimeCode);
        vm.etch(APP, type(Taker).runtimeCode);
    }

    function test_anInputIsTakenOnlyInItsOwnWidth() public {
        for (uint256 i; i < 6; ++i) {
            (bytes memory input, uint8 made) = _vector("inputs-v2", i);
            for (uint8 taken = 1; taken <= 8; ++taken) {
                bytes memory refusal = abi.encodeWithSelector(Veil.WrongWidth.selector, made, taken);
                _expect(APP, SENDER, input, taken, taken == made ? bytes("") : refusal);
            }
        }
    }

    function test_anInputForAnotherSenderContractOrChainReverts() public {
        (bytes memory input, uint8 limbs) = _vector("inputs-v2", 3);
        _expect(APP, address(this), input, limbs, foreign);
        _expect(address(new Taker()), SENDER, input, limbs, foreign);
        vm.chainId(1);
        _expect(APP, SENDER, input, limbs, foreign);
    }

    function testFuzz_aDamagedInputReverts(uint16 place, uint8 bit) public {
        (bytes memory input, uint8 limbs) = _vector("inputs-v2", 3);
        input[place % input.length] ^= bytes1(uint8(1 << bit % 8));
        _expect(APP, SENDER, input, limbs, foreign);
    }

    function test_anInputOfFormat1RevertsAndSoDoesAnEmptyOne() public {
        for (uint256 i; i < 5; ++i) {
            (bytes memory input, uint8 limbs) = _vector("cipher", i);
            _expect(APP, SENDER, input, limbs, foreign);
            _expect(APP, SENDER, "", limbs, foreign);
        }
    }

    function _expect(
        address app,
        address sender,
        bytes memory input,
        uint8 limbs,
        bytes memory refusal
    ) private {
        for (uint256 way; way < 2; ++way) {
            if (refusal.length != 0) vm.expectRevert(refusal);
            vm.prank(sender);
            Taker(app).take(EXECUTOR, input, limbs, way == 1);
        }
    }

    function _vector(string memory file, uint256 index) private view returns (bytes memory, uint8) {
        string memory json = vm.readFile(string.concat("../vectors/", file, ".json"));
        string memory key = string.concat(".inputs[", vm.toString(index), "]");
        return (
            vm.parseJsonBytes(json, string.concat(key, ".input")),
            uint8(vm.parseJsonUint(json, string.concat(key, ".limbs")))
        );
    }
}
