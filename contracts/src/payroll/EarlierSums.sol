// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Veil, eint} from "../Veil.sol";
import {Replay} from "./Replay.sol";
import {Sums} from "./Sums.sol";
import {BALANCE, Entry, SUMS, Year} from "./Types.sol";

/// @title Reading the payments from before tables
/// @notice That code stored an `Entry` for each, and the worker's sums only now and then. The later
/// sums follow from the entries, for 15,000 gas each.
abstract contract EarlierSums is Sums {
    /// @dev Within what a relayer pays for.
    uint16 private constant ENTRIES_PER_CALL = 48;

    // Declared for the clients, which follow these back from `Worker.paidAt`.

    /// @param index Among the worker's entries of the run's year.
    /// @param previousPaidAt The block of the worker's `Paid` or `Reversed` before this one, or 0.
    event Paid(
        uint24 indexed run,
        address indexed account,
        uint16 index,
        uint40 previousPaidAt,
        eint[] payslip,
        bytes note
    );
    /// @param payslip The payment's own amounts, and the worker's sums without them.
    event Reversed(
        uint24 indexed run,
        address indexed account,
        uint16 index,
        uint40 previousPaidAt,
        eint[] payslip,
        bytes note
    );

    /// @notice Stores a worker's sums. It changes no figure, so anyone may. Only the code of 0.2.0 can
    /// have left so many unsummed that other calls run out of gas.
    /// @param latest The sums on the worker's last payslip. Without them it gets 48 payments further.
    function sumUp(address account, eint[] memory latest) external {
        (uint16 count, uint16 year) = (unsummedOf(account), _workers[account].year);
        if (count == 0) return;
        Year storage record = _years[account][year];
        if (latest.length != 0) {
            Veil.recall(_listName("sums", account, year), latest);
        } else {
            if (count > ENTRIES_PER_CALL) count = ENTRIES_PER_CALL;
            latest = earlierSumsOf(account, year, record.summed + count);
        }
        for (uint256 i; i < latest.length; ++i) {
            record.sums[i] = latest[i];
        }
        record.summed += count;
    }

    /// @notice How many of a worker's latest payments must be replayed to find its sums.
    function unsummedOf(address account) public view returns (uint16) {
        return _unsummed(account);
    }

    /// @notice A worker's sums after at most so many of a year's payments from before tables, and
    /// after all that are stored.
    function earlierSumsOf(address account, uint16 year, uint256 entries)
        public
        view
        returns (eint[] memory sums)
    {
        Year storage record = _years[account][year];
        sums = _repeat(_yearZero, SUMS);
        for (uint256 i; i < SUMS && record.summed != 0; ++i) {
            sums[i] = record.sums[i];
        }
        sums[BALANCE] = record.sums[BALANCE].isInitialized() ? record.sums[BALANCE] : _zero;
        for (uint256 index = record.summed; index < entries; ++index) {
            Entry storage entry = record.entries[index];
            if (entry.run == 0) break;
            eint salary = entry.salary == 0 ? _zero : _salaries[account][entry.salary];
            eint repayment = entry.share == 0 ? _zero : record.repayments[index];
            Replay.pay(sums, _ratesOf(entry.run), salary, Replay.inputOf(entry.inputs), repayment);
        }
    }
}
