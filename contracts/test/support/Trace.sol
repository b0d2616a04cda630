// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {ProgramRuns} from "../../src/executor/ProgramRuns.sol";
import {Op} from "../../src/lib/Handles.sol";
import {Vm} from "./Test.sol";

/// @dev `a` and `b` are the handles of the operands, or zero. `number` is a constant or a factor.
struct Step {
    Op op;
    bytes32 a;
    bytes32 b;
    uint256 number;
    bytes input;
    bytes32 result;
}

struct Ran {
    address app;
    address sponsor;
    uint64 id;
    uint64[] buildsOn;
    bytes32[] results;
    Step[] steps;
}

/// @dev Reads the executor's events as an operator does. It reverts on one that does not decode.
library Trace {
    struct Event {
        address app;
        address sponsor;
        uint64 id;
        uint64[] buildsOn;
        bytes code;
        bytes operands;
        bytes[] inputs;
        bytes results;
    }

    struct Reader {
        Event raw;
        bytes32[] operands;
        bytes32[] results;
        uint256 position;
        uint256 operations;
        uint256 inputs;
    }

    function programs(Vm.Log[] memory logs) internal pure returns (Ran[] memory all) {
        all = new Ran[](logs.length);
        uint256 count;
        for (uint256 i; i < logs.length; ++i) {
            if (logs[i].topics[0] == ProgramRuns.ProgramRan.selector) {
                all[count++] = decode(logs[i].data);
            }
        }
        assembly ("memory-safe") {
            mstore(all, count)
        }
    }

    function decode(bytes memory data) internal pure returns (Ran memory ran) {
        // The event's data is the encoding of a struct, but for the offset in front.
        Event memory raw = abi.decode(abi.encodePacked(uint256(32), data), (Event));
        ran = Ran(raw.app, raw.sponsor, raw.id, raw.buildsOn, words(raw.results), new Step[](0));
        Reader memory reader = Reader(raw, words(raw.operands), ran.results, 0, 0, 0);
        require(_take(reader, 1) == 1);
        uint256 count;
        while (reader.position < raw.code.length) {
            _step(reader);
            ++count;
        }
        require(reader.operations == ran.results.length && reader.inputs == raw.inputs.length);

        (reader, ran.steps) =
        (Reader(raw, reader.operands, ran.results, 1, 0, 0), new Step[](count));
        for (uint256 i; i < count; ++i) {
            ran.steps[i] = _step(reader);
        }
    }

    function words(bytes memory packed) internal pure returns (bytes32[] memory) {
        require(packed.length % 32 == 0);
        return abi.decode(abi.encodePacked(uint256(32), packed.length / 32, packed), (bytes32[]));
    }

    function _step(Reader memory reader) private pure returns (Step memory step) {
        Op op = step.op = Op(_take(reader, 1));
        if (op == Op.Input) {
            _take(reader, 21);
            step.input = reader.raw.inputs[reader.inputs++];
        } else if (op == Op.Constant) {
            step.number = _take(reader, 8);
        } else {
            step.a = _value(reader);
            if (op == Op.Add || op == Op.Sub) step.b = _value(reader);
            if (op == Op.Mul) step.number = _take(reader, 2);
        }
        if (op != Op.Mark) step.result = reader.results[reader.operations++];
    }

    function _value(Reader memory reader) private pure returns (bytes32) {
        uint256 name = _take(reader, 2);
        return name < reader.operations ? reader.results[name] : reader.operands[name - 256];
    }

    function _take(Reader memory reader, uint256 size) private pure returns (uint256 number) {
        for (uint256 i; i < size; ++i) {
            number = number << 8 | uint8(reader.raw.code[reader.position++]);
        }
    }
}
