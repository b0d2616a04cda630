// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Veil, eint} from "../src/Veil.sol";
import {Network} from "./support/Network.sol";
import {vm} from "./support/Test.sol";

contract NormalizeTest is Network {
    function setUp() public {
        Veil.connect(address(decryption));
    }

    /// @dev Covers every width, both signs, and bounds from one input's to 2^38.
    function testFuzz_aNormalizedValueHasAByteInEveryLimbButTheLast(
        uint64[2] memory terms,
        uint8 limbs,
        uint8[4] memory factors
    ) public {
        vm.recordLogs();
        limbs = limbs % 8 + 1;
        eint sum = this.input(_own(terms[0] % 256 ** uint256(limbs), limbs), limbs);
        sum = sum.sub(this.input(_own(terms[1] % 256 ** uint256(limbs), limbs), limbs));
        for (uint256 i; i < factors.length; ++i) {
            sum = sum.mul(factors[i] % 180 + 1);
        }
        int256 value = _open(sum.allowThis(), address(this));

        bytes[] memory carries = _carries(sum, address(this));
        for (uint256 i; i < carries.length; ++i) {
            carries[i] = _own(uint256(bytes32(carries[i])), limbs - 1);
        }
        eint normal = this.normalize(sum, carries).allowThis();
        vm.assertEq(_open(normal, address(this)), value);
        int256[8] memory seen = _openLimbs(normal, address(this));
        for (uint256 i; i + 1 < limbs; ++i) {
            vm.assertEq(seen[i], value >> 8 * i & 0xff);
        }
        vm.assertEq(seen[limbs - 1], value >> 8 * uint256(limbs - 1));
    }

    function input(bytes calldata data, uint8 limbs) external returns (eint) {
        return Veil.fromExternal(data, limbs);
    }

    function normalize(eint sum, bytes[] calldata carries) external returns (eint) {
        return sum.normalize(carries);
    }

    function _own(uint256 value, uint8 limbs) private returns (bytes memory) {
        return _encrypt(value, limbs, address(this), address(this));
    }
}
