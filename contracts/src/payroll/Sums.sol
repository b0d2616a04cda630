// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Program, Veil, eint} from "../Veil.sol";
import {Backing} from "./Backing.sol";
import {Hints} from "./Hints.sol";
import {Recipe, Recipes} from "./Recipe.sol";
import {Replay} from "./Replay.sol";
import {
    AMOUNTS,
    AMOUNT_LIMBS,
    BALANCE,
    BOOKS,
    EXTRAS,
    Entry,
    Rates,
    Run,
    SUMS,
    Year
} from "./Types.sol";

/// @title Finding a worker's sums and a run's books, and the right to use them
/// @notice Storing a worker's eight sums would take 177,000 gas of its first payment in each year.
/// A regular payment stores one `Entry` instead, from which they follow. So they can always be worked
/// out from the state, even on a ledger that has pruned its logs. That takes 28,000 gas for each entry,
/// so they are stored now and then, or an employer could pay until the worker could not collect.
abstract contract Sums is Backing {
    function _sumsOf(address account, uint16 year) internal view returns (eint[] memory) {
        return _sumsAfter(account, year, type(uint256).max);
    }

    /// @dev It differs among workers, so that those of one batch do not all store their sums at once.
    function _mostUnsummed(address account) internal pure returns (uint256) {
        return 16 + uint256(keccak256(abi.encode(account))) % 16;
    }

    /// @dev As of the year's first `entries`, which must include those that are summed.
    function _sumsAfter(address account, uint16 year, uint256 entries)
        internal
        view
        returns (eint[] memory sums)
    {
        Year storage record = _years[account][year];
        sums = _storedSums(record, 0, SUMS);
        Recipe memory recipe;
        bytes32 builtFor;
        for (uint256 index = record.summed; index < entries; ++index) {
            if (record.entries[index].run == 0) break;
            Rates memory rates = _runs[record.entries[index].run].rates;
            if (builtFor != keccak256(abi.encode(rates))) {
                (recipe, builtFor) = (Recipes.regular(rates, false), keccak256(abi.encode(rates)));
            }
            Program memory p = recipe.program;
            p.bind(recipe.salaryAndRepayment, _termsOf(account, record, index));
            p.bind(recipe.sumsBefore, sums);
            Replay.results(p, Replay.inputOf(record.entries[index].inputs, AMOUNT_LIMBS));
            sums = _slice(p.valuesOf(recipe.payslip), AMOUNTS, SUMS);
        }
    }

    /// @dev The same, ready for use. The worker must have been paid in that year.
    /// @param hint What `sumsOf` gave the caller, or nothing. It only saves gas.
    function _recallSums(address account, uint16 year, eint[] memory hint)
        internal
        returns (eint[] memory sums)
    {
        bytes32 name = _listName("sums", account, year);
        if (hint.length == 0) hint = Hints.load(account);
        if (hint.length != 0) {
            try Veil._executor().recall(name, hint) {
                return hint;
            } catch {}
        }
        Veil.recall(name, sums = _sumsOf(account, year));
    }

    /// @dev The sums that only itemised payments add to, ready for use.
    function _recallExtras(address account, uint16 year) internal returns (eint[] memory sums) {
        Year storage record = _years[account][year];
        sums = _storedSums(record, SUMS, EXTRAS);
        if (record.sums[SUMS].isInitialized()) {
            Veil.recall(_listName("extras", account, year), sums);
        }
    }

    function _recallBooks(uint24 number) internal returns (eint[] memory books) {
        Run storage run = _runs[number];
        books = new eint[](run.isItemised ? BOOKS + EXTRAS : BOOKS);
        for (uint256 i; i < books.length; ++i) {
            books[i] = run.books[i];
        }
        Veil.recall(_listName("run", address(0), number), books);
    }

    /// @dev The salary that an entry paid, and what it repaid.
    function _termsOf(address account, Year storage record, uint256 index)
        internal
        view
        returns (eint[] memory terms)
    {
        Entry storage entry = record.entries[index];
        terms = new eint[](2);
        terms[0] = entry.salary == 0 ? _zero : _salaries[account][entry.salary];
        terms[1] = entry.share == 0 ? _zero : record.repayments[index];
    }

    function _listName(bytes8 kind, address account, uint24 number)
        internal
        pure
        returns (bytes32)
    {
        return bytes32(kind) | bytes32(uint256(uint160(account)) << 24 | number);
    }

    function _storedSums(Year storage record, uint256 first, uint256 count)
        internal
        view
        returns (eint[] memory sums)
    {
        sums = new eint[](count);
        for (uint256 i; i < count; ++i) {
            bool isBalance = first + i == BALANCE;
            if (isBalance || record.summed != 0) sums[i] = record.sums[first + i];
            if (!sums[i].isInitialized()) sums[i] = isBalance ? _zero : _yearZero;
        }
    }
}
