// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {WorkerRecord} from "./Types.sol";

/// @title The days that a worker was paid for
/// @notice They are those from `paidFrom` up to, and not with, `paidUntil`, less any that are marked
/// in `unpaid`. So paying each period right after the last takes no slot. Every range here leaves
/// out its end.
library PaidDays {
    /// @notice How many of these days are paid.
    function count(
        WorkerRecord storage worker,
        mapping(uint256 => uint256) storage unpaid,
        uint256 from,
        uint256 until
    ) internal view returns (uint256 paid) {
        if (from < worker.paidFrom) from = worker.paidFrom;
        if (until > worker.paidUntil) until = worker.paidUntil;
        for (; from < until; from = (from | 255) + 1) {
            for (uint256 bits = _mask(from, until) & ~unpaid[from / 256]; bits != 0; ++paid) {
                bits &= bits - 1;
            }
        }
    }

    function add(
        WorkerRecord storage worker,
        mapping(uint256 => uint256) storage unpaid,
        uint16 from,
        uint16 until
    ) internal {
        (uint16 start, uint16 end) = (worker.paidFrom, worker.paidUntil);
        if (end == 0) (start, end) = (from, from);
        remove(unpaid, end, from);
        remove(unpaid, until, start);
        for (uint256 day = from; day < until && day < end; day = (day | 255) + 1) {
            unpaid[day / 256] &= ~_mask(day, until);
        }
        (worker.paidFrom, worker.paidUntil) =
        (from < start ? from : start, until > end ? until : end);
    }

    function remove(mapping(uint256 => uint256) storage unpaid, uint256 from, uint256 until)
        internal
    {
        for (; from < until; from = (from | 255) + 1) {
            unpaid[from / 256] |= _mask(from, until);
        }
    }

    /// @notice The day on which a year begins.
    function newYear(uint256 year) internal pure returns (uint256) {
        uint256 past = year - 1;
        return 365 * past + past / 4 - past / 100 + past / 400 - 719_162;
    }

    /// @dev The bits of these days that lie in the word of `from`.
    function _mask(uint256 from, uint256 until) private pure returns (uint256) {
        return ~(type(uint256).max << until - from) << from % 256;
    }
}
