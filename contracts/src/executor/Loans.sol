// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Debt} from "../lib/Debt.sol";

/// @notice A right to use a handle until the transaction ends. Zero is none.
/// @dev From the lowest bit: the debt (80 bits), a one, and the serial number of a program.
type Loan is uint256;

using Loans for Loan global;

/// @title Rights in transient storage
library Loans {
    /// @dev Loans are kept at hashes, so never here.
    uint256 private constant SERIAL_SLOT = 0;

    /// @param serial_ That of the borrower's own program which computed the handle, or else zero.
    function create(Debt debt_, uint256 serial_) internal pure returns (Loan) {
        return Loan.wrap(serial_ << 81 | 1 << 80 | Debt.unwrap(debt_));
    }

    function exists(Loan loan) internal pure returns (bool) {
        return Loan.unwrap(loan) != 0;
    }

    function debt(Loan loan) internal pure returns (Debt) {
        return Debt.wrap(uint80(Loan.unwrap(loan)));
    }

    function serial(Loan loan) internal pure returns (uint256) {
        return Loan.unwrap(loan) >> 81;
    }

    /// @notice Numbers the programs of a transaction, from one.
    function nextSerial() internal returns (uint256 next) {
        assembly ("memory-safe") {
            next := add(tload(SERIAL_SLOT), 1)
            tstore(SERIAL_SLOT, next)
        }
    }

    function get(bytes32 handle, address account) internal view returns (Loan loan) {
        assembly ("memory-safe") {
            mstore(0, handle)
            mstore(32, shr(96, shl(96, account)))
            loan := tload(keccak256(0, 64))
        }
    }

    function set(bytes32 handle, address account, Loan loan) internal {
        assembly ("memory-safe") {
            mstore(0, handle)
            mstore(32, shr(96, shl(96, account)))
            tstore(keccak256(0, 64), loan)
        }
    }

    // The same for lists. Loops in Solidity would cost more than the transient storage does.

    /// @notice How many of `handles` are lent to `account` by this very loan.
    function count(bytes32[] calldata handles, address account, Loan loan)
        internal
        view
        returns (uint256 matches)
    {
        assembly ("memory-safe") {
            mstore(32, shr(96, shl(96, account)))
            for { let i := 0 } lt(i, handles.length) { i := add(i, 1) } {
                mstore(0, calldataload(add(handles.offset, shl(5, i))))
                matches := add(matches, eq(tload(keccak256(0, 64)), loan))
            }
        }
    }

    /// @notice Lends those of `handles` that are not lent to `account` yet.
    function setAbsent(bytes32[] calldata handles, address account, Loan loan) internal {
        assembly ("memory-safe") {
            mstore(32, shr(96, shl(96, account)))
            for { let i := 0 } lt(i, handles.length) { i := add(i, 1) } {
                mstore(0, calldataload(add(handles.offset, shl(5, i))))
                let slot := keccak256(0, 64)
                if iszero(tload(slot)) { tstore(slot, loan) }
            }
        }
    }

    /// @param handles Packed end to end.
    function setAll(bytes memory handles, address account, Loan loan) internal {
        assembly ("memory-safe") {
            mstore(32, shr(96, shl(96, account)))
            for { let item := add(handles, mload(handles)) } gt(item, handles) {} {
                mstore(0, mload(item))
                tstore(keccak256(0, 64), loan)
                item := sub(item, 32)
            }
        }
    }
}
