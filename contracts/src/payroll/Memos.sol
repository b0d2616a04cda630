// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {State} from "./State.sol";

/// @title What a firm's clerks have settled, for each other and for their other devices
/// @notice Such as which columns of their files to ignore. No payment depends on a memo, so one needs
/// no approval. Memos are public: a client hides a key's words under the firm's secret.
abstract contract Memos is State {
    struct Memo {
        bytes32 key;
        /// @dev Zero erases the memo.
        bytes32 value;
    }

    /// @notice A key keeps its value until it is erased, so of two clerks the first one settles it.
    function keepMemos(Memo[] calldata memos) external only(INSIDERS) {
        _checkBatch(memos.length);
        for (uint256 i; i < memos.length; ++i) {
            (bytes32 key, bytes32 value) = (memos[i].key, memos[i].value);
            if (value == 0 || _memos[key] == 0) _memos[key] = value;
        }
    }

    /// @notice Zero for each key that has none.
    function memosOf(bytes32[] calldata keys) external view returns (bytes32[] memory page) {
        page = new bytes32[](keys.length);
        for (uint256 i; i < keys.length; ++i) {
            page[i] = _memos[keys[i]];
        }
    }
}
