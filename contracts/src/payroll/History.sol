// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Veil, eint} from "../Veil.sol";
import {Backing} from "./Backing.sol";
import {Layouts} from "./Recipe.sol";
import {BatchRecord, Entry, WorkerRecord, Year} from "./Types.sol";

/// @title Finding a worker's postings in the state, even on a ledger that has pruned its logs
/// @notice A posting is a table's row. The worker's record names the latest, and each names the one
/// before, in a fifth of a slot. A slot of its own would cost a third of a payment's gas.
/// Every eighth payment is marked, so that no number of later ones makes it dearer to find.
abstract contract History is Backing {
    /// @dev A posting, and how many of its year's payments were made up to it.
    struct Cursor {
        uint32 place;
        uint16 count;
    }

    uint256 internal constant MARK_EVERY = 8;

    /// @dev It differs among workers, so that those of one batch are not all marked at once.
    function _markOffset(address account) internal pure returns (uint256) {
        return uint160(account) % MARK_EVERY;
    }

    /// @dev A year's last posting. Its place is zero if the year has none in a table.
    function _endOf(address account, uint16 year) internal view returns (Cursor memory) {
        WorkerRecord storage worker = _workers[account];
        if (worker.year == year) return Cursor(worker.place, worker.entries);
        Year storage record = _years[account][year];
        return Cursor(record.last, record.count);
    }

    /// @dev That of a mark, or the year's end if there is no such mark.
    function _markOf(address account, uint16 year, uint256 mark)
        internal
        view
        returns (Cursor memory)
    {
        uint32 place = _years[account][year].marks[mark];
        if (place == 0) return _endOf(account, year);
        // forge-lint: disable-next-line(unsafe-typecast)
        return Cursor(place, uint16(mark * MARK_EVERY - _markOffset(account) + 1));
    }

    /// @dev Goes to the posting before, which may be of an earlier year.
    function _back(Cursor memory cursor) internal view {
        if (!_batchAt(cursor.place).isReversal) --cursor.count;
        cursor.place = _placeBefore(cursor.place);
    }

    function _isIn(Cursor memory cursor, uint16 year) internal view returns (bool) {
        return cursor.place != 0 && _runs[_batchAt(cursor.place).run].year == year;
    }

    /// @return entry Its run is 0 if there is no such payment.
    /// @return place Zero for one from before tables.
    function _entryAt(address account, uint16 year, uint256 index)
        internal
        view
        returns (Entry memory entry, uint32 place)
    {
        entry = _years[account][year].entries[index];
        if (entry.run != 0) return (entry, 0);
        uint256 mark = (index + _markOffset(account) + MARK_EVERY - 1) / MARK_EVERY;
        Cursor memory cursor = _markOf(account, year, mark);
        if (cursor.place == 0 || index >= cursor.count) return (entry, 0);
        while (cursor.count > index + 1 || _batchAt(cursor.place).isReversal) _back(cursor);
        return (_entryOf(account, year, cursor), cursor.place);
    }

    /// @param cursor At a payment.
    function _entryOf(address account, uint16 year, Cursor memory cursor)
        internal
        view
        returns (Entry memory)
    {
        BatchRecord storage batch = _batchAt(cursor.place);
        uint256 rowAndStep = (cursor.place & 0xff) << 8 | Layouts.firstInput(batch.isItemised);
        return Entry(
            // forge-lint: disable-next-line(unsafe-typecast)
            batch.table | bytes25(uint200(rowAndStep)),
            batch.run,
            _detailOf(cursor.place),
            _years[account][year].shares[cursor.count - 1]
        );
    }

    function _batchAt(uint32 place) internal view returns (BatchRecord storage) {
        return _batches[place >> 8];
    }

    function _placeBefore(uint32 place) internal view returns (uint32) {
        return uint32(_batchAt(place).links[place & 0xff] >> 16);
    }

    /// @dev The number of the salary that a posting paid, or the index of the payment that it reversed.
    function _detailOf(uint32 place) internal view returns (uint16) {
        return uint16(_batchAt(place).links[place & 0xff]);
    }

    /// @dev All that a posting's table keeps of its row and its footer, for `Layouts`.
    function _keptAt(uint32 place) internal view returns (eint[] memory kept, bool isItemised) {
        BatchRecord storage batch = _batchAt(place);
        // forge-lint: disable-next-line(unsafe-typecast)
        return (Veil.keptOf(batch.table, uint8(place)), batch.isItemised);
    }

    /// @dev Some of those.
    function _keptAt(uint32 place, uint256 first, uint256 count)
        internal
        view
        returns (eint[] memory)
    {
        // forge-lint: disable-next-line(unsafe-typecast)
        return Veil.keptOf(_batchAt(place).table, uint8(place), uint8(first), uint8(count));
    }
}
