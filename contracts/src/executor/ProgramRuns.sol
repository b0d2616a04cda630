// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Debt, Debts} from "../lib/Debt.sol";
import {Op} from "../lib/Handles.sol";
import {Frame, Interpreter} from "./Interpreter.sol";
import {Loans} from "./Loans.sol";
import {PermanentGrants} from "./PermanentGrants.sol";

/// @title Programs
/// @notice It checks each operand against the access list, derives the handle of each operation's
/// result, and tells the operators what to do in one event.
abstract contract ProgramRuns is PermanentGrants {
    /// @dev How code names a program's first two operands.
    uint16 private constant FIRST = 256;
    uint16 private constant SECOND = 257;

    /// @param sponsor Whose quota paid, or could not. `app` itself if it ran unsponsored.
    /// @param id Zero if the program is covered. Otherwise its block times 2^32, plus its index among
    /// the best-effort programs of that block.
    /// @param buildsOn The ids on the rights to its operands, whether or not they are paid for.
    /// @param results One for each operation.
    event ProgramRan(
        address app,
        address sponsor,
        uint64 id,
        uint64[] buildsOn,
        bytes code,
        bytes operands,
        bytes[] inputs,
        bytes results
    );

    /// @notice Runs a program, and lends the caller its results until the transaction ends.
    /// @param code `Interpreter` gives the format.
    /// @param isSponsored If false, the program leaves the quota alone and is best effort.
    function run(bytes memory code, bytes memory operands, bytes[] memory inputs, bool isSponsored)
        public
        returns (bytes memory)
    {
        Debt[] memory parents = _requireUseOfAll(operands);
        Frame memory frame = Interpreter.interpret(_domain(), code, operands, inputs);
        address sponsor = isSponsored ? sponsorOf(msg.sender) : msg.sender;
        uint256 costMs =
            _costOf(frame.results.length / 32, frame.multiplications, inputs.length, frame.marks);
        Debt debt = _charge(sponsor, isSponsored, costMs, parents);
        Loans.setAll(frame.results, msg.sender, Loans.create(debt, Loans.nextSerial()));
        _announce(sponsor, debt.programId(), parents, code, frame);
        return frame.results;
    }

    // Programs of one step

    /// @notice Takes in a ciphertext with its proof.
    /// @dev The caller may name any `sender`. The proof is checked against the caller as well, so
    /// a contract can only misattribute inputs that were made for itself.
    function input(bytes calldata data, address sender, uint8 limbs) external returns (bytes32) {
        bytes[] memory inputs = new bytes[](1);
        inputs[0] = data;
        bytes memory code = abi.encodePacked(Interpreter.VERSION, Op.Input, limbs, sender);
        return bytes32(run(code, "", inputs, true));
    }

    function constantOf(uint64 value) external returns (bytes32) {
        return _runStep(abi.encodePacked(Op.Constant, value), "");
    }

    function add(bytes32 a, bytes32 b) external returns (bytes32) {
        return _runStep(abi.encodePacked(Op.Add, FIRST, SECOND), abi.encode(a, b));
    }

    function sub(bytes32 a, bytes32 b) external returns (bytes32) {
        return _runStep(abi.encodePacked(Op.Sub, FIRST, SECOND), abi.encode(a, b));
    }

    function neg(bytes32 a) external returns (bytes32) {
        return _runStep(abi.encodePacked(Op.Neg, FIRST), abi.encode(a));
    }

    function mul(bytes32 a, uint16 k) external returns (bytes32) {
        return _runStep(abi.encodePacked(Op.Mul, FIRST, k), abi.encode(a));
    }

    function fold(bytes32 a) external returns (bytes32) {
        return _runStep(abi.encodePacked(Op.Fold, FIRST), abi.encode(a));
    }

    /// @notice Tells the operators that somebody waits for `a`.
    function markAwaited(bytes32 a) external {
        _runStep(abi.encodePacked(Op.Mark, FIRST), abi.encode(a));
    }

    function _runStep(bytes memory step, bytes memory operands) private returns (bytes32) {
        return
            bytes32(
                run(abi.encodePacked(Interpreter.VERSION, step), operands, new bytes[](0), true)
            );
    }

    function _announce(
        address sponsor,
        uint64 id,
        Debt[] memory parents,
        bytes memory code,
        Frame memory frame
    ) private {
        uint64[] memory ids = Debts.programIds(parents);
        emit ProgramRan(
            msg.sender, sponsor, id, ids, code, frame.operands, frame.inputs, frame.results
        );
    }
}
