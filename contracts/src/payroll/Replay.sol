// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Veil, eint} from "../Veil.sol";
import {ADD, INPUT, MUL, SUB} from "../lib/Handles.sol";
import {AMOUNT_LIMBS, BALANCE, BONUSES, GROSS, MICROS_PER_CENT, NET, Rates} from "./Types.sol";

/// @title The handles of a program's results, without running it
/// @dev It follows `Handles`, which never changes. A mistake here gives handles that the Executor
/// refuses to recall.
library Replay {
    /// @notice The handle that an amount's input will get.
    function input(bytes calldata data, address sender) internal view returns (eint) {
        uint256 context = uint256(uint160(sender)) << 8 | AMOUNT_LIMBS;
        return inputOf(_hash(INPUT, keccak256(data), bytes32(context)));
    }

    /// @notice The handle of the amount's input that has this hash in it.
    function inputOf(bytes25 hash) internal pure returns (eint) {
        return _handle(hash, AMOUNT_LIMBS, 255);
    }

    /// @notice Adds a regular payment to a worker's sums, as the code from before tables did.
    function pay(eint[] memory sums, Rates memory rates, eint salary, eint bonus, eint repayment)
        internal
        view
    {
        eint[NET + 1] memory lines;
        {
            eint cents = _join(ADD, salary, bonus);
            uint16[NET] memory factors =
                [MICROS_PER_CENT, rates.federal, rates.state, rates.social, rates.retirement];
            for (uint256 i; i < NET; ++i) {
                lines[i] = _mul(cents, factors[i]);
            }
        }
        eint tax = _join(ADD, _join(ADD, lines[1], lines[2]), lines[3]);
        lines[NET] = _join(SUB, _join(SUB, _join(SUB, lines[GROSS], tax), lines[4]), repayment);
        sums[BALANCE] = _join(ADD, sums[BALANCE], lines[NET]);
        for (uint256 i; i <= NET; ++i) {
            sums[1 + i] = _join(ADD, sums[1 + i], lines[i]);
        }
        sums[BONUSES] = _join(ADD, sums[BONUSES], bonus);
    }

    function _join(uint256 op, eint a, eint b) private view returns (eint) {
        uint256 width = a.width() > b.width() ? a.width() : b.width();
        return _handle(_hash(op, eint.unwrap(a), eint.unwrap(b)), width, a.bound() + b.bound());
    }

    function _mul(eint a, uint256 k) private view returns (eint) {
        bytes25 hash = _hash(MUL, eint.unwrap(a), bytes32(k));
        return _handle(hash, a.width() + (k > 0xff ? 1 : 0), a.bound() * ((k & 0xff) + (k >> 8)));
    }

    function _handle(bytes25 hash, uint256 width, uint256 bound) private pure returns (eint) {
        return eint.wrap(hash | bytes32(width << 48 | bound));
    }

    /// @dev It takes up no memory, since a year may have thousands of payments.
    function _hash(uint256 op, bytes32 lhs, bytes32 rhs) private view returns (bytes25) {
        (address executor, bytes32 hash) = (Veil._domain(), bytes32(0));
        assembly ("memory-safe") {
            let words := mload(0x40)
            mstore(words, chainid())
            mstore(add(words, 32), executor)
            mstore(add(words, 64), address())
            mstore(add(words, 96), op)
            mstore(add(words, 128), lhs)
            mstore(add(words, 160), rhs)
            hash := keccak256(words, 192)
        }
        // forge-lint: disable-next-line(unsafe-typecast)
        return bytes25(hash);
    }
}
