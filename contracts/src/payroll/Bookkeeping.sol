// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Results, eint} from "../Veil.sol";
import {Drafts} from "../lib/Drafts.sol";
import {Table, Tables} from "../lib/Tables.sol";
import {MAX_CREDIT_BOUND} from "../token/Token.sol";
import {Recipe, Recipes} from "./Recipe.sol";
import {Sums} from "./Sums.sol";
import {
    BALANCE,
    BOOKS,
    BatchRecord,
    EXTRAS,
    RunRecord,
    SUMS,
    TREASURY,
    WorkerRecord,
    Year
} from "./Types.sol";

/// @title Running a table on workers' sums and a run's books, forwards or backwards
abstract contract Bookkeeping is Sums {
    using Drafts for Results;

    /// @dev An earlier batch that has some workers' sums.
    struct Source {
        uint256 batch;
        /// @dev Those of one of its rows.
        eint[] sums;
        /// @dev See `_saveFunded`.
        bool needsSaving;
    }

    /// @dev A batch while it is written.
    struct Sheet {
        uint24 run;
        uint24 number;
        bool isItemised;
        Recipe recipe;
        uint256 columns;
        /// @dev So many are filled in.
        uint256 rows;
        /// @dev For each row, its worker and the index of its payment.
        address[] accounts;
        uint16[] indexes;
        /// @dev Whose balance has the largest bound, which all rows will share, and that bound.
        address fullest;
        uint256 bound;
        /// @dev By the batch's number modulo the size. A run's workers mostly come from a few, and asking
        /// the Executor costs as much as a row's storage.
        Source[8] sources;
        /// @dev The sums with which a year begins.
        eint[] zeros;
    }

    /// @param index Among the worker's entries of the run's year.
    /// @param net It begins with the table's id and the row.
    event Posted(
        uint24 indexed run, address indexed account, uint16 index, bool isReversal, eint net
    );
    event Batched(uint24 indexed run, bytes23 table, uint16 payDate);
    /// @param previousBookedAt The block of the run's `Booked` before this one, or 0.
    event Booked(uint24 indexed run, uint40 previousBookedAt, uint32 payments, eint[] books);

    error BalanceFull(address account);

    /// @dev Writes the steps of a row, and makes room for the cells.
    function _draft(Sheet memory sheet, uint24 run, uint256 rows) private view {
        (sheet.run, sheet.isItemised) = (run, _runs[run].isItemised);
        if (sheet.isItemised) Recipes.itemised(sheet.recipe, _zero);
        else Recipes.regular(sheet.recipe, _ratesOf(run), _zero);
        sheet.columns = Recipes.columns(sheet.isItemised, sheet.recipe.reverses);
        Table memory table = sheet.recipe.draft.table;
        (table.accounts, table.cells) = (new address[](rows), new bytes(32 * rows * sheet.columns));
    }

    /// @param refused As for `Recipes.book`.
    function _openSheet(Sheet memory sheet, uint24 run, uint256 rows, eint refused) internal {
        _draft(sheet, run, rows);
        (sheet.accounts, sheet.indexes) = (new address[](rows), new uint16[](rows));
        sheet.zeros = _repeat(_zero, SUMS);
        eint[] memory books = _runs[run].bookedAt != 0
            ? _recallBooks(run)
            : _repeat(_zero, sheet.isItemised ? BOOKS + EXTRAS : BOOKS);
        books[TREASURY] = _treasury;
        Recipes.book(sheet.recipe, books, _orZero(_lost()), refused);

        Table memory table = sheet.recipe.draft.table;
        (table.label, table.reader) = (_labelOf(run, sheet.recipe.reverses), _officers.reader);
        sheet.number = ++_batchCount;
    }

    /// @dev Gives the next row to a worker, with its sums. It moves the worker into the present year.
    /// @param detail See `BatchRecord.links`.
    function _addRow(Sheet memory sheet, address account, uint16 detail)
        internal
        returns (uint32 place)
    {
        (WorkerRecord storage worker, uint256 row) = (_workers[account], sheet.rows++);
        _setCells(sheet, row, Recipes.FIRST_SUM, _takeSums(sheet, account, worker));
        _batches[sheet.number].links[row] = uint48(worker.place) << 16 | detail;
        // forge-lint: disable-next-line(unsafe-typecast)
        worker.place = place = uint32(sheet.number) << 8 | uint8(row);
        if (sheet.isItemised) {
            _setCells(sheet, row, Recipes.FIRST_SUM + SUMS, _recallExtras(account, _year));
            _years[account][_year].extrasAt = place;
        }
        sheet.accounts[row] = account;
        sheet.recipe.draft.table.accounts[row] = _readerOf(account);
    }

    /// @dev The first two columns of a row. Either may be unset.
    function _setTerms(Sheet memory sheet, uint256 row, eint pay, eint repayment) internal view {
        (bytes memory cells, uint256 columns) = (sheet.recipe.draft.table.cells, sheet.columns);
        (pay, repayment) = (_orZero(pay), _orZero(repayment));
        assembly ("memory-safe") {
            let first := add(add(cells, 32), shl(5, mul(row, columns)))
            mstore(first, pay)
            mstore(add(first, 32), repayment)
        }
    }

    function _setCells(Sheet memory sheet, uint256 row, uint256 column, eint[] memory values)
        internal
        pure
    {
        (bytes memory cells, uint256 columns) = (sheet.recipe.draft.table.cells, sheet.columns);
        assembly ("memory-safe") {
            let first := add(add(cells, 32), shl(5, add(mul(row, columns), column)))
            mcopy(first, add(values, 32), shl(5, mload(values)))
        }
    }

    /// @dev Runs the table, and stores where it is.
    function _closeSheet(Sheet memory sheet) internal returns (Results memory results) {
        Recipe memory recipe = sheet.recipe;
        results = recipe.draft.run(true);
        // The token must take the difference of any two balances, or pay could be left uncollectable.
        bool fits = results.valueOf(0, recipe.balance).bound() <= MAX_CREDIT_BOUND / 2;
        require(fits || !_isBacked(), BalanceFull(sheet.fullest));
        BatchRecord storage batch = _batches[sheet.number];
        (batch.table, batch.run, batch.blockNumber) = (results.id, sheet.run, uint32(block.number));
        (batch.isItemised, batch.isReversal) = (sheet.isItemised, recipe.reverses);

        eint net = results.valueOf(0, recipe.net);
        (address[] memory accounts, uint16[] memory indexes) = (sheet.accounts, sheet.indexes);
        for (uint256 row; row < accounts.length; ++row) {
            emit Posted(sheet.run, accounts[row], indexes[row], recipe.reverses, _inRow(net, row));
        }
        _book(sheet, results);
    }

    function _book(Sheet memory sheet, Results memory results) private {
        eint[] memory books = new eint[](sheet.recipe.books.length);
        for (uint256 i; i < books.length; ++i) {
            books[i] = results.valueOf(sheet.recipe.books[i]);
        }
        _setKeptTreasury(books[TREASURY]);
        ++_duesVersion;
        RunRecord storage run = _runs[sheet.run];
        uint24 payments =
            sheet.recipe.reverses ? run.payments - 1 : run.payments + uint24(sheet.rows);
        emit Batched(sheet.run, results.id, run.payDate);
        emit Booked(sheet.run, run.bookedAt, payments, books);
        (run.payments, run.bookedAt, run.batch) = (payments, uint32(block.number), sheet.number);
    }

    function _takeSums(Sheet memory sheet, address account, WorkerRecord storage worker)
        private
        returns (eint[] memory sums)
    {
        (uint16 year, uint32 place, eint balance) = (worker.year, worker.place, eint.wrap(0));
        if (year != 0) {
            bool needsSaving;
            if (place == 0) {
                (sums, needsSaving) = (_recallSums(account, year), _isBacked());
            } else {
                Source memory source = sheet.sources[(place >> 8) % 8];
                if (source.batch != place >> 8) _find(source, place);
                (sums, needsSaving) = (source.sums, source.needsSaving);
                _moveTo(sums, place);
            }
            balance = sums[BALANCE];
            if (balance.bound() > sheet.bound) {
                (sheet.fullest, sheet.bound) = (account, balance.bound());
            }
            if (needsSaving) _saveFunded(account, place, balance);
            if (year == _year) return sums;
            Year storage record = _years[account][year];
            if (place != 0) (record.last, record.count) = (place, worker.entries);
        }
        sums = sheet.zeros;
        sums[BALANCE] = _orZero(balance);
        (worker.year, worker.entries) = (_year, 0);
    }

    /// @dev Stores a worker's funded balance, unless `_fundedBalance` will find it behind the new row.
    function _saveFunded(address account, uint32 place, eint balance) private {
        uint24 run = _lastRunOf(account);
        if (run > _fundedRuns) _holdings[account].funded = _fundedBalance(account);
        else if (place == 0 || run <= _unbackedRuns) _keepFunded(account, balance);
    }

    function _find(Source memory source, uint32 place) private view {
        uint24 run = _batchAt(place).run;
        (source.batch, source.sums) = (place >> 8, _sumsAt(place));
        source.needsSaving = _isBacked() && (run > _fundedRuns || run <= _unbackedRuns);
    }

    /// @dev Turns the handles of a batch's row into those of the row at `place`.
    function _moveTo(eint[] memory sums, uint32 place) private pure {
        assembly ("memory-safe") {
            for { let row := add(sums, add(shl(5, SUMS), 23)) } gt(row, add(sums, 32)) {} {
                mstore8(row, place)
                row := sub(row, 32)
            }
        }
    }

    function _inRow(eint value, uint256 row) private pure returns (eint) {
        // forge-lint: disable-next-line(unsafe-typecast)
        return eint.wrap(Tables.inRow(eint.unwrap(value), uint8(row)));
    }

    /// @dev A reader gets it with its grant, and proved. docs/runs-and-debts.md has the format.
    function _labelOf(uint24 number, bool reverses) private view returns (bytes32) {
        RunRecord storage run = _runs[number];
        uint8 flags = (run.isItemised ? 1 : 0) | (reverses ? 2 : 0) | (run.offCycle != 0 ? 4 : 0);
        return bytes32(
            abi.encodePacked(
                number, run.payDate, run.first, run.last, run.year, flags, run.offCycle
            )
        );
    }
}
