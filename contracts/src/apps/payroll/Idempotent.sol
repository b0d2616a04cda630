// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

/// @title Money moves once for each idempotency key
/// @notice A caller who never heard what became of a call makes it again with the same key. Equal
/// amounts cannot be told apart once they are encrypted, so only the key can show a repeat.
/// @dev Keys are public. One that is derived from an amount must also depend on a secret.
abstract contract Idempotent {
    /// @notice The block in which an account's key took effect, or 0.
    mapping(address account => mapping(bytes32 idempotencyKey => uint64)) public doneAt;

    error AlreadyDone(uint64 blockNumber);

    function _checkNotDone(address account, bytes32 idempotencyKey) internal view {
        uint64 blockNumber = doneAt[account][idempotencyKey];
        require(blockNumber == 0, AlreadyDone(blockNumber));
    }

    function _markDone(address account, bytes32 idempotencyKey) internal {
        _checkNotDone(account, idempotencyKey);
        doneAt[account][idempotencyKey] = uint64(block.number);
    }
}
