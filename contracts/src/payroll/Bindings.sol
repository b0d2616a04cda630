// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Period} from "./Types.sol";

/// @title The sender that each input is encrypted for
/// @notice Anyone may send a firm's transactions, so an input cannot be bound to whoever does. It is
/// bound to an address that follows from its purpose. No caller names that address: an employer could
/// otherwise hand in a worker's draw as a bonus, and read it in the totals.
library Bindings {
    /// @notice The inputs of a batch of payments.
    function batch(Period memory period, address[] calldata accounts)
        internal
        pure
        returns (address)
    {
        bytes32 list;
        assembly ("memory-safe") {
            calldatacopy(mload(0x40), accounts.offset, shl(5, accounts.length))
            list := keccak256(mload(0x40), shl(5, accounts.length))
        }
        return address(uint160(uint256(keccak256(abi.encode(key(period), list)))));
    }

    /// @notice An itemised net that stands alone, and each input of a payment from before tables.
    function pay(Period memory period, address account) internal pure returns (address) {
        return _derive(key(period), account);
    }

    /// @notice A salary or a limit.
    function terms(address account) internal pure returns (address) {
        return _derive("terms", account);
    }

    /// @notice The secret of a worker's profile, or of the firm's.
    function profile(address account) internal pure returns (address) {
        return _derive("profile", account);
    }

    /// @notice All that a worker encrypts.
    function worker(address account) internal pure returns (address) {
        return _derive("worker", account);
    }

    /// @notice The firm's witnesses and carries.
    function firm() internal pure returns (address) {
        return _derive("firm", address(0));
    }

    /// @notice A deposit.
    function deposit(bytes32 idempotencyKey) internal pure returns (address) {
        return _derive(keccak256(abi.encode(idempotencyKey)), address(0));
    }

    /// @notice What is paid once for each worker: some days, or a reference.
    function key(Period memory period) internal pure returns (bytes32) {
        uint256 dates = period.offCycle == 0 ? uint256(period.first) << 16 | period.last : 0;
        return keccak256(abi.encode(dates, period.offCycle));
    }

    function _derive(bytes32 purpose, address account) private pure returns (address) {
        return address(uint160(uint256(keccak256(abi.encode(purpose, account)))));
    }
}
