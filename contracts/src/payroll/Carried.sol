// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {State} from "./State.sol";

/// @title What a key knew of the predecessor, for the keys that take over from it
/// @notice The predecessor answers only the keys that it knew. Each seals what it can read there under
/// a secret that its successors get. The firm only keeps these texts, and moves no money by them.
abstract contract Carried is State {
    /// @notice Keeps a worker's own text.
    function carryOwn(address account, bytes calldata text) external {
        _own(account);
        _carried[account][true] = text;
    }

    /// @notice Keeps the employer's texts about these workers, or about the firm under its own address.
    function carryBooks(address[] calldata accounts, bytes[] calldata texts)
        external
        only(EMPLOYER)
    {
        require(accounts.length == texts.length, LengthMismatch());
        for (uint256 i; i < accounts.length; ++i) {
            _carried[accounts[i]][false] = texts[i];
        }
    }

    /// @param areOwn The workers' own texts, or else the employer's. One that was never kept is empty.
    function carriedOf(address[] calldata accounts, bool areOwn)
        external
        view
        returns (bytes[] memory page)
    {
        page = new bytes[](accounts.length);
        for (uint256 i; i < accounts.length; ++i) {
            page[i] = _carried[accounts[i]][areOwn];
        }
    }
}
