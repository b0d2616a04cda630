// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {State} from "./State.sol";

/// @title Money moves once for each idempotency key
/// @notice A caller who never heard what became of a call makes it again with the same key. Equal
/// amounts cannot be told apart once they are encrypted, so only the key can show a repeat.
/// @dev The first half of a key stands for the caller's reference, which is used once. The second
/// stands for the amount, so that another amount is not taken for a repeat. Keys are public, so both
/// must also depend on a secret.
abstract contract Idempotency is State {
    error AlreadyDone(uint64 blockNumber);
    error ReferenceUsed(uint64 blockNumber);

    function _doneAt(address account, bytes32 key) internal view returns (uint64 done) {
        KeyUse storage use = _keyUses[account][bytes16(key)];
        done = use.blockNumber;
        require(done == 0 || use.amount == bytes16(key << 128), ReferenceUsed(done));
    }

    function _checkNotDone(address account, bytes32 key) internal view {
        uint64 done = _doneAt(account, key);
        require(done == 0, AlreadyDone(done));
    }

    function _markDone(address account, bytes32 key) internal {
        _checkNotDone(account, key);
        _keyUses[account][bytes16(key)] = KeyUse(uint64(block.number), bytes16(key << 128));
    }
}
