// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {AccessList} from "./AccessList.sol";

/// @title Symbolic execution of encrypted arithmetic
/// @notice Computes nothing. Each operation checks its operands against the access list, derives
/// the handle of its result and emits one event, which the operators evaluate.
///
/// A handle is 25 bytes of hash, one byte of width and six bytes of limb bound. The hash covers the
/// calling contract, so nobody gains a right by repeating another's operation. It covers nothing
/// about the block, so a reorganization changes which handles exist but never what they mean.
contract Executor is AccessList {
    enum Op {
        Input,
        Constant,
        Add,
        Sub,
        Neg,
        Mul,
        Fold
    }

    /// @notice Within these two limits every ciphertext can be decoded.
    uint256 public constant MAX_LIMBS = 8;
    uint256 public constant MAX_BOUND = 2 ** 42;
    /// @notice Well above the size of any valid input. Every operator has to hold what is sent.
    uint256 public constant MAX_INPUT_BYTES = 8192;

    /// @notice No earlier block holds an event of this contract.
    /// @dev In storage, so that the contract's code is the same in whichever block it is created.
    uint64 public deployedAt = uint64(block.number);

    /// @dev `tenant` is the account that sent the transaction. It is used for fair scheduling only.
    event Computed(bytes32 result, uint8 op, bytes32 lhs, bytes32 rhs, address tenant);
    event InputSubmitted(bytes32 result, address app, address sender, address tenant, bytes input);

    error WidthOutOfRange(uint256 limbs);
    error BoundOverflow(uint256 bound);
    error InputTooLong(uint256 length);

    /// @notice Takes in a ciphertext with its proof.
    /// @dev The caller may name any `sender`. The proof is checked against the caller as well, so
    /// a contract can only misattribute inputs that were made for itself.
    function input(bytes calldata data, address sender, uint8 limbs)
        external
        returns (bytes32 result)
    {
        require(data.length <= MAX_INPUT_BYTES, InputTooLong(data.length));
        bytes32 context = bytes32(uint256(uint160(sender)) << 8 | limbs);
        result = _mint(Op.Input, keccak256(data), context, limbs, 255);
        emit InputSubmitted(result, msg.sender, sender, tx.origin, data);
    }

    function constantOf(uint64 value) external returns (bytes32) {
        uint256 limbs;
        uint256 largest;
        for (uint256 rest = value; rest != 0 || limbs == 0; rest >>= 8) {
            largest = _max(largest, rest & 0xff);
            ++limbs;
        }
        return _compute(Op.Constant, bytes32(uint256(value)), 0, limbs, largest);
    }

    function add(bytes32 a, bytes32 b) external returns (bytes32) {
        return _combine(Op.Add, a, b);
    }

    function sub(bytes32 a, bytes32 b) external returns (bytes32) {
        return _combine(Op.Sub, a, b);
    }

    function neg(bytes32 a) external returns (bytes32) {
        (uint256 limbs, uint256 bound) = _operand(a);
        return _compute(Op.Neg, a, 0, limbs, bound);
    }

    function mul(bytes32 a, uint16 k) external returns (bytes32) {
        (uint256 limbs, uint256 bound) = _operand(a);
        if (k >= 256) ++limbs;
        return _compute(Op.Mul, a, bytes32(uint256(k)), limbs, bound * ((k & 0xff) + (k >> 8)));
    }

    function fold(bytes32 a) external returns (bytes32) {
        (uint256 limbs, uint256 bound) = _operand(a);
        uint256 sumOfWeights = (256 ** limbs - 1) / 255;
        return _compute(Op.Fold, a, 0, 1, bound * sumOfWeights);
    }

    function _combine(Op op, bytes32 a, bytes32 b) private returns (bytes32) {
        (uint256 limbsA, uint256 boundA) = _operand(a);
        (uint256 limbsB, uint256 boundB) = _operand(b);
        return _compute(op, a, b, _max(limbsA, limbsB), boundA + boundB);
    }

    /// @dev The only way to learn an operand's shape, so no operation can skip the access check.
    /// Rights exist only on minted handles, which is why the shape can be believed.
    function _operand(bytes32 handle) private view returns (uint256 limbs, uint256 bound) {
        _requireUse(handle);
        return (uint8(uint256(handle) >> 48), uint48(uint256(handle)));
    }

    function _compute(Op op, bytes32 lhs, bytes32 rhs, uint256 limbs, uint256 bound)
        private
        returns (bytes32 result)
    {
        result = _mint(op, lhs, rhs, limbs, bound);
        emit Computed(result, uint8(op), lhs, rhs, tx.origin);
    }

    function _mint(Op op, bytes32 lhs, bytes32 rhs, uint256 limbs, uint256 bound)
        private
        returns (bytes32 handle)
    {
        require(limbs != 0 && limbs <= MAX_LIMBS, WidthOutOfRange(limbs));
        require(bound <= MAX_BOUND, BoundOverflow(bound));
        bytes32 hash = keccak256(abi.encode(block.chainid, address(this), msg.sender, op, lhs, rhs));
        handle = bytes32(uint256(hash) >> 56 << 56 | limbs << 48 | bound);
        _lend(handle, msg.sender);
    }

    function _max(uint256 a, uint256 b) private pure returns (uint256) {
        return a > b ? a : b;
    }
}
