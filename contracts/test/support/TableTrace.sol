// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Quotas} from "../../src/executor/Quotas.sol";
import {Op} from "../../src/lib/Handles.sol";
import {Header, Table, Tables} from "../../src/lib/Tables.sol";
import {Vm} from "./Test.sol";
import {Step, Trace} from "./Trace.sol";

/// @dev The data of a `TableRan`.
struct TableEvent {
    address app;
    address sponsor;
    uint64 programId;
    uint64[] buildsOn;
    Quotas.Grantor grantor;
    bytes shapes;
    Table table;
}

/// @dev Reads a table's event as a node does. In the stand-in for its inputs, each value is the first
/// word of its ciphertext, and the proof fails if the first commitment is zero.
library TableTrace {
    struct Reader {
        bytes23 id;
        TableEvent ran;
        bytes32[] shared;
        bytes32[] cells;
        /// @dev Each step's bytes, at the top of a word.
        uint256[] code;
        Step[] steps;
        uint256 count;
        uint256 limbsTaken;
        bool isRefused;
    }

    bytes13 private constant STEP_SIZES = hex"02090505030503000505030105";

    function decode(Vm.Log memory log) internal pure returns (TableEvent memory) {
        return abi.decode(abi.encodePacked(uint256(32), log.data), (TableEvent));
    }

    function header(TableEvent memory ran) internal pure returns (Header memory it) {
        Table memory table = ran.table;
        it.content = keccak256(
            abi.encode(
                keccak256(table.code),
                keccak256(table.shared),
                keccak256(table.cells),
                keccak256(table.inputs),
                table.sender,
                table.skipped,
                table.marked
            )
        );
        (it.app, it.label, it.rowsRoot) = (ran.app, table.label, Tables.root(leaves(table)));
        (it.rows, it.rowSteps, it.shapes) =
        (uint8(table.accounts.length), table.rowSteps, ran.shapes);
        (it.kept, it.rowGrants) = (table.kept, table.rowGrants);
        (it.reader, it.readerGrants) = (table.reader, table.readerGrants);
        uint256[] memory code = _split(ran);
        for (uint256 step; step < code.length; ++step) {
            if (code[step] >> 248 == 10) it.zeroTests |= 1 << step;
        }
    }

    function noteHashes(Table memory table) internal pure returns (bytes32[] memory hashes) {
        hashes = new bytes32[](table.accounts.length);
        for (uint256 row; row < hashes.length; ++row) {
            hashes[row] = keccak256(table.notes.length == 0 ? bytes("") : table.notes[row]);
        }
    }

    function leaves(Table memory table) internal pure returns (bytes32[] memory nodes) {
        nodes = noteHashes(table);
        for (uint8 row; row < nodes.length; ++row) {
            nodes[row] = Tables.leaf(row, table.accounts[row], nodes[row]);
        }
    }

    /// @dev The two lists by which a read shows a row's grant. The footer has no path.
    /// @param nodes The leaves, which it overwrites.
    function asGrants(
        Header memory it,
        bytes23 id,
        bytes32[] memory nodes,
        uint256 row,
        bytes32 note
    ) internal pure returns (bytes32[] memory, bytes32[] memory) {
        bytes memory words = abi.encode(id, it.app, it.content, it.label, it.rowsRoot);
        words = abi.encodePacked(words, uint240(it.rows), it.rowSteps, uint8(it.shapes.length / 7));
        words = bytes.concat(words, abi.encode(it.kept, it.rowGrants, it.reader, it.readerGrants));
        words = abi.encodePacked(words, it.zeroTests, note);
        for (uint256 count = nodes.length; count > 1 && row < count; count = (count + 1) / 2) {
            if (row ^ 1 < count) words = bytes.concat(words, nodes[row ^ 1]);
            for (uint256 i; i < count; i += 2) {
                nodes[i / 2] = i + 1 < count ? _branch(nodes[i], nodes[i + 1]) : nodes[i];
            }
            row /= 2;
        }
        bytes memory padding = new bytes((32 - it.shapes.length % 32) % 32);
        return (Trace.words(words), Trace.words(bytes.concat(it.shapes, padding)));
    }

    /// @dev Every operation, row by row and then the footer's.
    function steps(bytes23 id, TableEvent memory ran) internal pure returns (Step[] memory all) {
        (Table memory table, Reader memory it) = (ran.table, _reader(id, ran));
        uint8 row;
        for (uint256 inputRow; row < table.accounts.length || table.skipped >> inputRow != 0;) {
            bool isSkipped = table.skipped >> inputRow++ & 1 == 1;
            for (uint8 step; step < table.rowSteps; ++step) {
                if (!isSkipped) _step(it, row, step);
                else if (it.code[step] >> 248 == 0) it.limbsTaken += it.code[step] >> 240;
            }
            if (!isSkipped) ++row;
        }
        for (uint8 step = table.rowSteps; step < it.code.length; ++step) {
            _step(it, Tables.FOOTER, step);
        }
        all = it.steps;
        uint256 count = it.count;
        assembly ("memory-safe") {
            mstore(all, count)
        }
    }

    function inputsLength(uint256 limbs) internal pure returns (uint256 length) {
        uint256 rounds;
        while (1 << rounds < limbs % 64) ++rounds;
        return 96 * limbs + 944 * (limbs / 64) + (limbs % 64 == 0 ? 0 : 560 + 64 * rounds) + 8;
    }

    function _reader(bytes23 id, TableEvent memory ran) private pure returns (Reader memory it) {
        Table memory table = ran.table;
        (it.id, it.ran, it.code) = (id, ran, _split(ran));
        (it.shared, it.cells) = (Trace.words(table.shared), Trace.words(table.cells));
        it.steps = new Step[](table.accounts.length * it.code.length);
        uint256 limbs = table.inputs.length / 96;
        while (limbs != 0 && inputsLength(limbs) != table.inputs.length) --limbs;
        it.isRefused = limbs != 0 && _wordAt(table.inputs, 64 * limbs) == 0;
    }

    function _step(Reader memory it, uint8 row, uint8 index) private pure {
        (uint256 word, Step memory step) = (it.code[index], it.steps[it.count++]);
        uint256 op = word >> 248;
        step.result = Tables.handle(it.id, it.ran.shapes, row, index);
        if (op == 0) {
            step.input =
                abi.encode(it.isRefused ? 0 : _wordAt(it.ran.table.inputs, 64 * it.limbsTaken));
            it.limbsTaken += word >> 240;
        } else if (op == 1 || op == 11) {
            (step.op, step.number) =
            (Op.Constant, op == 1 ? word << 8 >> 192 : it.isRefused ? 1 : 0);
        } else if (op == 8 || op == 9) {
            --it.count;
            _total(it, index);
        } else if (op == 12) {
            // As a fold with two operands.
            (step.op, step.a) = (Op.Fold, _value(it, row, uint16(word >> 232)));
            step.b = _value(it, row, uint16(word >> 216));
        } else {
            (step.op, step.a) = (op == 10 ? Op.Fold : Op(op), _value(it, row, uint16(word >> 232)));
            if (step.op == Op.Mul) step.number = uint16(word >> 216);
            if (op == 2 || op == 3) step.b = _value(it, row, uint16(word >> 216));
        }
    }

    function _total(Reader memory it, uint8 index) private pure {
        (uint256 word, uint256 rows) = (it.code[index], it.ran.table.accounts.length);
        bytes32 sum = _value(it, Tables.FOOTER, uint16(word >> 232));
        for (uint8 row; row < rows; ++row) {
            Step memory step = it.steps[it.count++];
            (step.op, step.a) = (word >> 248 == 8 ? Op.Add : Op.Sub, sum);
            step.b = _value(it, row, uint16(word >> 216));
            sum = step.result = Tables.handle(
                it.id, it.ran.shapes, row == rows - 1 ? Tables.FOOTER : row, index
            );
        }
    }

    function _value(Reader memory it, uint8 row, uint256 name) private pure returns (bytes32) {
        if (name < 256) return Tables.handle(it.id, it.ran.shapes, row, uint8(name));
        if (name < 512) return it.shared[name - 256];
        return it.cells[row * (it.cells.length / it.ran.table.accounts.length) + name - 512];
    }

    function _split(TableEvent memory ran) private pure returns (uint256[] memory code) {
        code = new uint256[](ran.shapes.length / 7);
        for ((uint256 step, uint256 position) = (0, 0); step < code.length; ++step) {
            code[step] = _wordAt(ran.table.code, position);
            position += uint8(STEP_SIZES[code[step] >> 248]);
        }
    }

    function _wordAt(bytes memory data, uint256 position) private pure returns (uint256 word) {
        assembly ("memory-safe") {
            word := mload(add(add(data, 32), position))
        }
    }

    function _branch(bytes32 a, bytes32 b) private pure returns (bytes32) {
        return keccak256(abi.encodePacked(uint8(1), a < b ? a : b, a < b ? b : a));
    }
}
