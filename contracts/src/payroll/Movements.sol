// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {State} from "./State.sol";
import {Movement} from "./Types.sol";

/// @title Reading the changes of the treasury other than pay
/// @notice They are kept in state, since a ledger may prune its logs long before an audit.
abstract contract Movements is State {
    /// @notice Grants the present reader the amounts of these.
    function showMovements(uint256[] calldata indexes) external only(INSIDERS) {
        for (uint256 i; i < indexes.length; ++i) {
            _show(_movements[indexes[i]].plus, _officers.reader);
            _show(_movements[indexes[i]].minus, _officers.reader);
        }
    }

    /// @notice At most `count` of them, oldest first, from position `first`. A firm of an earlier
    /// release lacks those from before this code, and so has no `Founded`.
    function movements(uint256 first, uint256 count)
        external
        view
        returns (Movement[] memory page)
    {
        uint256 left = _movements.length - first;
        page = new Movement[](count < left ? count : left);
        for (uint256 i; i < page.length; ++i) {
            page[i] = _movements[first + i];
        }
    }
}
