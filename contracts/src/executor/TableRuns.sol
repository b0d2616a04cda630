// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Debt, Debts, NO_DEBT} from "../lib/Debt.sol";
import {Handles} from "../lib/Handles.sol";
import {Header, Table, Tables} from "../lib/Tables.sol";
import {Words} from "../lib/Words.sol";
import {Interpreter} from "./Interpreter.sol";
import {PermanentGrants} from "./PermanentGrants.sol";
import {TableFrame, TableInterpreter} from "./TableInterpreter.sol";

/// @title One program on many rows
/// @notice All rows share each step's width and bound, so the ledger's only work for a row is to check
/// its operands. Handles and grants follow from the table's id, and nothing is stored for a row.
abstract contract TableRuns is PermanentGrants {
    /// @dev The event's fields that would not fit on the stack.
    struct Charge {
        address sponsor;
        uint64 programId;
        uint64[] buildsOn;
        Grantor grantor;
        bytes shapes;
    }

    uint256 private constant MAX_SHARED = 256;
    uint256 private constant MAX_COLUMNS = 64;
    uint256 private constant MAX_NOTE_BYTES = 1024;
    /// @dev Every node has to expand a table into its operations, so none may be nearly free.
    uint256 private constant LEAST_GAS_PER_OPERATION = 200;

    /// @param programId As in `ProgramRan`, and so are `sponsor` and `buildsOn`.
    /// @param grantor Who is charged for reads that the table's rule allows.
    /// @param shapes For each step, its width and then its bound in six bytes.
    event TableRan(
        bytes23 indexed id,
        address app,
        address sponsor,
        uint64 programId,
        uint64[] buildsOn,
        Grantor grantor,
        bytes shapes,
        Table table
    );

    /// @notice Runs a table. Only its kept steps are the caller's to use, now and later.
    /// @param isSponsored If false, the table leaves the quota alone and is best effort.
    function runTable(Table calldata table, bool isSponsored)
        external
        returns (bytes23 id, bytes memory shapes)
    {
        uint256 gasAtStart = gasleft();
        TableFrame memory frame;
        Debt[] memory parents = _takeOperands(frame, table);
        TableInterpreter.interpret(frame, table);
        (id, shapes) = (_idOf(frame, table), frame.shapes);
        _announce(id, _chargeAndKeep(id, frame, isSponsored, parents), table);
        while (gasAtStart - gasleft() < frame.operations * LEAST_GAS_PER_OPERATION) {}
    }

    /// @notice Lets `account` use the kept steps of all the caller's tables, past and future, for ever.
    function shareTables(address account) external {
        _isSharedWith[_ownNumber()][account] = true;
    }

    /// @notice The handles of a table's kept steps and checks, in their order: those of `row`, and the
    /// footer's. It gives at most `count`, from position `first`.
    function keptOf(bytes23 id, uint8 row, uint8 first, uint8 count)
        external
        view
        returns (bytes32[] memory)
    {
        return _tables[id].handles(id, row, first, count);
    }

    /// @dev Returns the distinct debts on the caller's rights.
    function _takeOperands(TableFrame memory frame, Table calldata table)
        private
        view
        returns (Debt[] memory parents)
    {
        (uint256 rows, uint256 shared) = (table.accounts.length, table.shared.length / 32);
        require(
            rows != 0 && table.shared.length % 32 == 0 && table.cells.length % (32 * rows) == 0,
            Interpreter.MalformedProgram()
        );
        uint256 columns = table.cells.length / 32 / rows;
        require(
            rows <= Tables.FOOTER && shared <= MAX_SHARED && columns <= MAX_COLUMNS,
            Interpreter.ProgramTooLong()
        );
        (frame.rows, frame.rowSteps) = (rows, table.rowSteps);
        parents = Debts.withRoom(shared + rows * columns);
        frame.shared = _takeColumns(table.shared, shared, parents);
        frame.columns = _takeColumns(table.cells, columns, parents);
    }

    /// @dev Checks the right to each cell, and gives each column's widest shape.
    function _takeColumns(bytes calldata cells, uint256 columns, Debt[] memory parents)
        private
        view
        returns (bytes memory shapes)
    {
        shapes = Words.withRoom(columns);
        unchecked {
            for (uint256 column; column < columns; ++column) {
                Words.push(shapes, bytes32(_takeColumn(cells[32 * column:], 32 * columns, parents)));
            }
        }
    }

    function _takeColumn(bytes calldata cells, uint256 stride, Debt[] memory parents)
        private
        view
        returns (uint256 widest)
    {
        for (uint256 position; position < cells.length;) {
            bytes32 handle;
            assembly ("memory-safe") {
                handle := calldataload(add(cells.offset, position))
            }
            (uint256 rows, Debt debt) = (0, NO_DEBT);
            if (uint256(handle) & Tables.IN_TABLE != 0) {
                (rows, debt) = _keptRight(handle, msg.sender);
            }
            if (rows == 0) debt = _requireUse(handle);
            if (Debt.unwrap(debt) != 0) Debts.insert(parents, Debt.unwrap(debt));
            widest = Handles.widest(widest, uint256(handle));
            // Passes the cells below that are the same value, or the same kept step in another row.
            assembly ("memory-safe") {
                rows := and(rows, 0xff)
                let mask := not(mul(shl(64, 0xff), gt(rows, 0)))
                if iszero(rows) { rows := 256 }
                let end := add(cells.offset, cells.length)
                let next := add(add(cells.offset, position), stride)
                for {} and(lt(next, end), lt(byte(23, calldataload(next)), rows)) {} {
                    if and(xor(calldataload(next), handle), mask) { break }
                    next := add(next, stride)
                }
                position := sub(next, cells.offset)
            }
        }
    }

    function _idOf(TableFrame memory frame, Table calldata table) private view returns (bytes23) {
        Header memory it;
        address domain = _domain();
        it.content = TableInterpreter.checkInputs(frame, table, domain);
        it.content = keccak256(
            abi.encode(
                _hashOf(table.code),
                _hashOf(table.shared),
                _hashOf(table.cells),
                it.content,
                table.sender,
                table.skipped,
                table.marked
            )
        );
        (it.app, it.label, it.rowsRoot) = (msg.sender, table.label, _rowsRoot(table));
        (it.rows, it.rowSteps, it.shapes) = (uint8(frame.rows), table.rowSteps, frame.shapes);
        (it.kept, it.rowGrants, it.zeroTests) = (table.kept, table.rowGrants, frame.checks);
        (it.reader, it.readerGrants) = (table.reader, table.readerGrants);
        return Tables.id(it, domain);
    }

    function _rowsRoot(Table calldata table) private pure returns (bytes32) {
        (address[] calldata accounts, bytes[] calldata notes) = (table.accounts, table.notes);
        require(
            notes.length == 0 || notes.length == accounts.length, Interpreter.MalformedProgram()
        );
        bytes32[] memory leaves = new bytes32[](accounts.length);
        for (uint256 row; row < leaves.length; ++row) {
            bytes32 noteHash = keccak256("");
            if (notes.length != 0) {
                bytes calldata note = notes[row];
                require(note.length <= MAX_NOTE_BYTES, Interpreter.ProgramTooLong());
                noteHash = _hashOf(note);
            }
            // forge-lint: disable-next-line(unsafe-typecast)
            leaves[row] = Tables.leaf(uint8(row), accounts[row], noteHash);
        }
        return Tables.root(leaves);
    }

    function _chargeAndKeep(
        bytes23 id,
        TableFrame memory frame,
        bool isSponsored,
        Debt[] memory parents
    ) private returns (Charge memory it) {
        it.sponsor = isSponsored ? sponsorOf(msg.sender) : msg.sender;
        uint256 costMs = _costOf(frame.operations, frame.multiplications, frame.inputs, 0);
        Debt debt = _charge(it.sponsor, isSponsored, costMs, parents);
        _tables[id].store(frame.words, _ownNumber(), frame.rows, frame.rowSteps, debt);
        (it.programId, it.buildsOn) = (debt.programId(), Debts.programIds(parents));
        (it.grantor, it.shapes) = (grantorOf(msg.sender), frame.shapes);
    }

    function _announce(bytes23 id, Charge memory it, Table calldata table) private {
        emit TableRan(
            id, msg.sender, it.sponsor, it.programId, it.buildsOn, it.grantor, it.shapes, table
        );
    }

    /// @dev An address would take up most of a table's first slot.
    function _ownNumber() private returns (uint32 number) {
        number = _apps[msg.sender].number;
        if (number != 0) return number;
        _apps[msg.sender].number = number = ++_appCount;
        _appNumbered[number] = msg.sender;
    }

    /// @dev Without taking up memory.
    function _hashOf(bytes calldata data) private pure returns (bytes32 hash) {
        assembly ("memory-safe") {
            calldatacopy(mload(0x40), data.offset, data.length)
            hash := keccak256(mload(0x40), data.length)
        }
    }
}
