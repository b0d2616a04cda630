// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

/// @notice The steps of a program. All but `Mark` are operations, and have a result.
enum Op {
    Input,
    Constant,
    Add,
    Sub,
    Neg,
    Mul,
    Fold,
    Mark
}

// The same as numbers, since every use of an enum checks its range again.
uint256 constant INPUT = uint256(Op.Input);
uint256 constant CONSTANT = uint256(Op.Constant);
uint256 constant ADD = uint256(Op.Add);
uint256 constant SUB = uint256(Op.Sub);
uint256 constant NEG = uint256(Op.Neg);
uint256 constant MUL = uint256(Op.Mul);
uint256 constant FOLD = uint256(Op.Fold);
uint256 constant MARK = uint256(Op.Mark);

/// @title The handle of an operation's result
/// @notice A handle is 25 bytes of hash, one byte of width and six bytes of limb bound. The hash
/// covers the calling contract, so nobody gains a right by repeating another's operation. It covers
/// nothing about the block, so a reorganization changes which handles exist but never what they mean.
library Handles {
    /// @notice Within these two limits every ciphertext can be decoded.
    uint256 internal constant MAX_LIMBS = 8;
    uint256 internal constant MAX_BOUND = 2 ** 42;
    uint256 internal constant BOUND_BITS = 2 ** 48 - 1;
    /// @dev The top bit of the width's byte marks a table's handle.
    uint256 internal constant WIDTH_BITS = 0x7f;

    error WidthOutOfRange(uint256 limbs);
    error BoundOverflow(uint256 bound);

    /// @param domain The network's first executor, whose address is in every handle.
    /// @param lhs The first operand, the constant, or the hash of an input.
    /// @param rhs The second operand, the factor, or an input's sender and width. Otherwise zero.
    function derive(address domain, uint256 op, uint256 lhs, uint256 rhs)
        internal
        view
        returns (bytes32)
    {
        return bytes32(_hash(domain, op, lhs, rhs) >> 56 << 56 | shape(op, lhs, rhs));
    }

    /// @notice A result's width and bound, as the last seven bytes of its handle.
    function shape(uint256 op, uint256 lhs, uint256 rhs) internal pure returns (uint256) {
        // Rights exist only on derived handles, so an operand's shape can be believed, and nothing
        // here can overflow.
        (uint256 limbs, uint256 bound) = (lhs >> 48 & WIDTH_BITS, lhs & BOUND_BITS);
        unchecked {
            if (op == ADD || op == SUB) {
                if (rhs >> 48 & WIDTH_BITS > limbs) limbs = rhs >> 48 & WIDTH_BITS;
                bound += rhs & BOUND_BITS;
            } else if (op == MUL) {
                if (rhs > 0xff) ++limbs;
                bound *= (rhs & 0xff) + (rhs >> 8);
            } else if (op == FOLD) {
                (limbs, bound) = (1, bound * (((1 << 8 * limbs) - 1) / 255));
            } else if (op == INPUT) {
                (limbs, bound) = (rhs & 0xff, 255);
            } else if (op == CONSTANT) {
                (limbs, bound) = _shapeOf(lhs);
            }
        }
        if (limbs == 0 || limbs > MAX_LIMBS) revert WidthOutOfRange(limbs);
        if (bound > MAX_BOUND) revert BoundOverflow(bound);
        return limbs << 48 | bound;
    }

    /// @notice The larger width and the larger bound of a shape and a handle.
    function widest(uint256 shape_, uint256 handle) internal pure returns (uint256) {
        (uint256 limbs, uint256 bound) = (handle >> 48 & WIDTH_BITS, handle & BOUND_BITS);
        if (shape_ >> 48 > limbs) limbs = shape_ >> 48;
        if (shape_ & BOUND_BITS > bound) bound = shape_ & BOUND_BITS;
        return limbs << 48 | bound;
    }

    function _shapeOf(uint256 value) private pure returns (uint256 limbs, uint256 bound) {
        for (; value != 0 || limbs == 0; value >>= 8) {
            if (value & 0xff > bound) bound = value & 0xff;
            ++limbs;
        }
    }

    /// @dev `keccak256(abi.encode(...))` of these six words, without taking up memory.
    function _hash(address domain, uint256 op, uint256 lhs, uint256 rhs)
        private
        view
        returns (uint256 hash)
    {
        assembly ("memory-safe") {
            let words := mload(0x40)
            mstore(words, chainid())
            mstore(add(words, 32), shr(96, shl(96, domain)))
            mstore(add(words, 64), caller())
            mstore(add(words, 96), op)
            mstore(add(words, 128), lhs)
            mstore(add(words, 160), rhs)
            hash := keccak256(words, 192)
        }
    }
}
