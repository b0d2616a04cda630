// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Veil, eint} from "../Veil.sol";
import {History} from "./History.sol";
import {Layouts} from "./Recipe.sol";
import {BALANCE, BOOKS, EXTRAS, RunRecord, SUMS, Year} from "./Types.sol";

/// @notice What another module has the code for.
interface IEarlierSums {
    function earlierSumsOf(address account, uint16 year, uint256 entries)
        external
        view
        returns (eint[] memory);
}

/// @title Finding a worker's sums and a run's books, and the right to use them
/// @notice They are results of the latest table that posted to them, which keeps them for ever.
/// Until there is one, they are where the code from before tables left them. See `EarlierSums`.
abstract contract Sums is History {
    function _wasPaidIn(address account, uint16 year) internal view returns (bool) {
        return _endOf(account, year).place != 0 || _years[account][year].entries[0].run != 0;
    }

    function _sumsOf(address account, uint16 year) internal view returns (eint[] memory) {
        uint32 place = _endOf(account, year).place;
        if (place != 0) return _sumsAt(place);
        return IEarlierSums(address(this)).earlierSumsOf(account, year, type(uint256).max);
    }

    function _sumsAt(uint32 place) internal view returns (eint[] memory) {
        return _keptAt(place, Layouts.sums(_batchAt(place).isItemised), SUMS);
    }

    /// @dev The same, ready for use. The worker must have been paid in that year.
    function _recallSums(address account, uint16 year) internal returns (eint[] memory sums) {
        sums = _sumsOf(account, year);
        if (_endOf(account, year).place == 0) Veil.recall(_listName("sums", account, year), sums);
    }

    /// @dev The sums that only itemised payments add to.
    function _extrasOf(address account, uint16 year) internal view returns (eint[] memory sums) {
        Year storage record = _years[account][year];
        if (record.extrasAt != 0) {
            return _keptAt(record.extrasAt, Layouts.sums(true) + SUMS, EXTRAS);
        }
        sums = _repeat(_yearZero, EXTRAS);
        for (uint256 i; i < EXTRAS && record.sums[SUMS].isInitialized(); ++i) {
            sums[i] = record.sums[SUMS + i];
        }
    }

    function _recallExtras(address account, uint16 year) internal returns (eint[] memory sums) {
        Year storage record = _years[account][year];
        sums = _extrasOf(account, year);
        if (record.extrasAt == 0 && record.sums[SUMS].isInitialized()) {
            Veil.recall(_listName("extras", account, year), sums);
        }
    }

    function _booksOfRun(uint24 number) internal view returns (eint[] memory books) {
        RunRecord storage run = _runs[number];
        uint256 count = run.isItemised ? BOOKS + EXTRAS : BOOKS;
        if (run.batch != 0) {
            return _keptAt(uint32(run.batch) << 8, Layouts.books(run.isItemised), count);
        }
        books = new eint[](count);
        for (uint256 i; i < count; ++i) {
            books[i] = run.earlierBooks[i];
        }
    }

    function _recallBooks(uint24 number) internal returns (eint[] memory books) {
        books = _booksOfRun(number);
        if (_runs[number].batch == 0) Veil.recall(_listName("run", address(0), number), books);
    }

    /// @dev How many due payments have a proof that failed. Unset if no table is due.
    function _lost() internal view returns (eint count) {
        if (_batches[_batchCount].run <= _fundedRuns) return count;
        uint256 position = Layouts.refused(_batches[_batchCount].isItemised) + 1;
        return _keptAt(uint32(_batchCount) << 8, position, 1)[0];
    }

    /// @dev The balance as of the latest funding, of a worker who has a posting that is due.
    function _fundedBalance(address account) internal view returns (eint) {
        uint32 place = _workers[account].place;
        if (place != 0) place = _placeBefore(place);
        uint24 run = _batchAt(place).run;
        bool isAtHand = _unbackedRuns < run && run <= _fundedRuns;
        return isAtHand ? _sumsAt(place)[BALANCE] : _holdings[account].funded;
    }

    function _orZero(eint value) internal view returns (eint) {
        return value.isInitialized() ? value : _zero;
    }

    function _listName(bytes8 kind, address account, uint24 number)
        internal
        pure
        returns (bytes32)
    {
        return bytes32(kind) | bytes32(uint256(uint160(account)) << 24 | number);
    }
}
