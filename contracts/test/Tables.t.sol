// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {eint} from "../src/Veil.sol";
import {Interpreter} from "../src/executor/Interpreter.sol";
import {TableInterpreter} from "../src/executor/TableInterpreter.sol";
import {Handles} from "../src/lib/Handles.sol";
import {Table, Tables} from "../src/lib/Tables.sol";
import {Sample} from "./support/Sample.sol";
import {TableEvent, TableTrace} from "./support/TableTrace.sol";
import {Vm, vm} from "./support/Test.sol";

/// @dev What a table computes, how its results are named, and what it is refused and charged.
contract TablesTest is Sample {
    function setUp() public {
        vm.roll(10);
        vm.recordLogs();
        _setQuota(address(this), 1e9, 0);
        _keepZero();
        _evaluate();
    }

    function test_eachRowHasItsOwnValuesAndALaterTableBuildsOnThem() public {
        bytes memory first = _ran(_sample(5));
        Table memory table = _sample(3);
        table.cells = abi.encode(_at(first, 4, BALANCE), zero, _at(first, 0, BALANCE));
        table.shared = abi.encode(_at(first, FOOTER, TOTAL));
        bytes memory second = _ran(table);
        vm.assertEq(_open(_at(second, 0, BALANCE), _account(0)), 312 + 300);
        vm.assertEq(_open(_at(second, 1, BALANCE), _account(1)), 303);
        vm.assertEq(_open(_at(second, 2, BALANCE), _account(2)), 300 + 306);
        vm.assertEq(_open(_at(second, FOOTER, TOTAL), OFFICE), 3 * 510 + 3 * 303);

        bytes32[] memory kept = executor.keptOf(bytes23(second), 1, 0, 255);
        vm.assertEq(kept.length, 2);
        vm.assertEq(executor.keptOf(bytes23(second), 1, 0, 1).length, 1);
        vm.assertEq(executor.keptOf(bytes23(second), 1, 1, 9)[0], kept[1]);
        vm.assertEq(kept[0], _handle(second, 1, BALANCE));
        vm.assertEq(kept[1], _handle(second, FOOTER, TOTAL));
        (address app, uint64 blockNumber, uint8 rows) = executor.tableOf(bytes23(second));
        vm.assertTrue(app == address(this) && blockNumber == 10 && rows == 3);
        vm.assertEq(_valueOf(eint.wrap(executor.add(kept[0], kept[0]))), 606);
    }

    function test_aSkippedRowsInputGoesToNoOtherRow() public {
        Table memory table = _sample(2);
        (table.inputs, table.skipped) = (_amounts(5, true), 0x15);
        bytes memory ran = _ran(table);
        vm.assertEq(_open(_at(ran, 0, AMOUNT), OFFICE), 101);
        vm.assertEq(_open(_at(ran, 1, AMOUNT), OFFICE), 103);
        table.skipped = 0x25;
        _refuse(table, Interpreter.MalformedProgram.selector);
    }

    function test_aCheckIsPublicAndNobodysToUse() public {
        Table memory table = _sample(2);
        table.code = bytes.concat(table.code, hex"0b" hex"0a0004");
        eint check = _at(_ran(table), FOOTER, 5);
        vm.assertTrue(check.bound() == 0 && check.width() == 1);
        decryption.checkSignatures(eint.unwrap(check), 0, _attest(check));
        vm.assertFalse(executor.canUse(eint.unwrap(check), address(this)));
        vm.assertFalse(executor.isPublic(Tables.inRow(eint.unwrap(check), 0)));
        vm.assertFalse(executor.isPublic(eint.unwrap(check) ^ bytes32(uint256(6 << 56))));

        table.inputs = _amounts(2, false);
        vm.assertEq(_open(_at(_ran(table), FOOTER, 5), address(0)), 1);
        table.kept |= 1 << 5;
        _refuse(table, Interpreter.MalformedProgram.selector);
        (table.kept, table.code) = (0, bytes.concat(table.code, hex"040005"));
        _refuse(table, Interpreter.MalformedProgram.selector);
    }

    function test_onlyACheckShowsAnythingOfBoth() public {
        Table memory table = _sample(2);
        bytes memory code = bytes.concat(table.code, hex"0b" hex"0c00030004" hex"0c00050004");
        (table.code, table.inputs) = (bytes.concat(code, hex"0a0006"), _amounts(2, false));
        bytes memory ran = _ran(table);
        vm.assertEq(_open(_at(ran, FOOTER, 7), address(0)), 1);
        vm.assertFalse(executor.isPublic(_handle(ran, FOOTER, 5)));
        vm.assertFalse(executor.canUse(_handle(ran, FOOTER, 5), address(this)));

        bytes[4] memory others =
            [bytes(hex"040005"), hex"0201000006", hex"0c00000004", hex"0a00060c00040007"];
        for (uint256 i; i < others.length; ++i) {
            table.code = bytes.concat(code, others[i]);
            _refuse(table, Interpreter.MalformedProgram.selector);
        }
        (table.code, table.kept) = (code, 1 << 5);
        _refuse(table, Interpreter.MalformedProgram.selector);
        (table.kept, table.readerGrants) = (0, 1 << 6);
        _refuse(table, Interpreter.MalformedProgram.selector);
    }

    function test_anyChangeOfATableGivesOtherHandles() public {
        bytes memory original = abi.encode(_sample(2));
        bytes32 one = executor.constantOf(1);
        bytes23[16] memory ids;
        for (uint256 i; i < ids.length; ++i) {
            Table memory it = abi.decode(original, (Table));
            if (i == 1) it.code[6] = 0x04;
            if (i == 2) it.shared = abi.encode(one);
            if (i == 3) it.cells = abi.encode(zero, one);
            if (i == 4) it.cells = abi.encode(one, zero);
            if (i == 5) (it.accounts[0], it.accounts[1]) = (it.accounts[1], it.accounts[0]);
            if (i == 6) (it.notes = new bytes[](2))[1] = "a note";
            if (i == 7) it.inputs = _amounts(2, true);
            if (i == 8) it.label = "a label";
            if (i == 9) it.kept |= 1;
            if (i == 10) it.marked = 0;
            if (i == 11) it.rowGrants |= 1;
            if (i == 12) it.reader = address(1);
            if (i == 13) it.readerGrants = 0;
            if (i == 14) (it.inputs, it.skipped) = (_amounts(3, true), 1);
            if (i == 15) it.code[12] = 0x09;
            (ids[i],) = executor.runTable(it, true);
            for (uint256 j; j < i; ++j) {
                vm.assertTrue(ids[i] != ids[j]);
            }
        }
        (bytes23 again,) = executor.runTable(abi.decode(original, (Table)), true);
        vm.assertEq(again, ids[0]);
    }

    function test_anotherAppGainsNothingByRunningTheSameTable() public {
        Table memory table;
        (table.code, table.rowSteps, table.kept) = (hex"010000000000000007", 1, 1);
        table.accounts = new address[](1);
        bytes32 own = _handle(_ran(table), 0, 0);
        vm.prank(OFFICE);
        vm.assertTrue(_handle(_ran(table), 0, 0) != own);
        vm.assertFalse(executor.canUse(own, OFFICE));
    }

    function test_inputsForAnotherSenderOrNumberOfRowsAreRefused() public {
        Table memory table = _sample(17);
        table.sender = OFFICE;
        _refuse(table, TableInterpreter.ForeignInput.selector);
        (table.sender, table.inputs) = (address(0), _amounts(16, true));
        _refuse(table, TableInterpreter.ForeignInput.selector);
        table.inputs = "";
        _refuse(table, TableInterpreter.ForeignInput.selector);
        table.inputs = _amounts(17, true);
        table.inputs[70] ^= 0x01;
        _refuse(table, TableInterpreter.ForeignInput.selector);
    }

    function test_codeThatNamesWhatItMayNotIsRefused() public {
        bytes[10] memory footers = [
            bytes(hex"040002"), // a row's step
            hex"040200", // a column
            hex"040003", // itself
            hex"040101", // a shared value that is not there
            hex"040300",
            hex"0801000100", // a total of what no row has
            hex"0800020002", // a total that starts from a row's step
            hex"070100", // a mark
            hex"0d",
            hex"020100" // cut short
        ];
        Table memory table = _sample(2);
        for (uint256 i; i < footers.length; ++i) {
            table.code = bytes.concat(ROW, footers[i]);
            _refuse(table, Interpreter.MalformedProgram.selector);
        }
        table = _sample(2);
        table.rowSteps = 4;
        _refuse(table, Interpreter.MalformedProgram.selector);
        (table.rowSteps, table.rowGrants) = (3, 1 << TOTAL);
        _refuse(table, Interpreter.MalformedProgram.selector);
        (table.rowGrants, table.kept) = (0, 1 << 4);
        _refuse(table, Interpreter.MalformedProgram.selector);
        (table.kept, table.cells) = (0, abi.encode(zero));
        _refuse(table, Interpreter.MalformedProgram.selector);
        _refuse(_sample(256), Interpreter.ProgramTooLong.selector);
    }

    function test_noTableMakesNodesExpandOperationsThatTookNoGas() public {
        Table memory table;
        (table.shared, table.accounts, table.rowSteps) = (abi.encode(zero), new address[](128), 128);
        for (uint256 step; step < 128; ++step) {
            table.code = bytes.concat(table.code, hex"040100");
        }
        table.kept = type(uint128).max;
        bytes32[] memory kept = executor.keptOf(bytes23(_ran(table)), 0, 0, 255);
        for (uint256 step; step < 128; ++step) {
            vm.assertTrue(executor.canUse(kept[step], address(this)));
            vm.assertFalse(executor.canUse(kept[step] ^ bytes32(uint256(128 << 56)), address(this)));
        }
        (table.kept, table.label) = (0, "none kept");
        _ran(table);
        vm.assertLe(200 * 128 * 128, vm.lastCallGas().used);
        table.accounts = new address[](129);
        _refuse(table, Interpreter.ProgramTooLong.selector);
        (table.accounts, table.code) = (new address[](1), bytes.concat(table.code, hex"0b"));
        _refuse(table, Interpreter.ProgramTooLong.selector);
    }

    function testFuzz_aBoundHoldsForEveryRowAndIsRoundedUpOnlyALittle(
        uint16[3] memory k,
        uint8 wide
    ) public {
        bytes32 cell = executor.mul(executor.mul(executor.constantOf(255), k[0]), k[1]);
        Table memory table = _sample(7);
        table.cells = "";
        for (uint256 row; row < 7; ++row) {
            table.cells = bytes.concat(table.cells, row == wide % 7 ? cell : zero);
        }
        table.code = abi.encodePacked(ROW, hex"0801000002" hex"050003", k[2]);
        table.kept |= 1 << 4;
        bytes memory ran = _ran(table);
        uint256 exact = eint.wrap(cell).bound() + 3 * 255;
        _assertRounded(_at(ran, 0, BALANCE).bound(), exact);
        _assertRounded(_at(ran, FOOTER, TOTAL).bound(), 7 * _at(ran, 0, BALANCE).bound());
        exact = uint256(_at(ran, FOOTER, TOTAL).bound()) * (k[2] % 256 + k[2] / 256);
        _assertRounded(_at(ran, FOOTER, 4).bound(), exact == 0 ? 1 : exact);
        vm.assertTrue(executor.canUse(_handle(ran, FOOTER, 4), address(this)));
        vm.assertEq(uint256(_at(ran, 0, BALANCE).width()), 4);
    }

    function test_aTotalThatCouldNotBeDecodedIsRefused() public {
        Table memory table = _sample(2);
        bytes32 large = executor.fold(executor.constantOf(2 ** 40 - 1));
        large = executor.add(large, large);
        (table.code, table.kept) = (bytes.concat(ROW, hex"0801000200"), 0);
        table.cells = abi.encode(zero, large);
        vm.assertEq(uint256(_at(_ran(table), FOOTER, TOTAL).bound()), 2 ** 42 - 4);
        table.shared = abi.encode(executor.constantOf(5));
        _refuse(table, Handles.BoundOverflow.selector);
    }

    function test_aTableIsChargedForEveryRowAndItsDebtIsPassedOn() public {
        uint256 costMs = 4 * (50 + 25 + 5 + 5);
        _setQuota(address(this), uint64(costMs - 1), 0);
        bytes memory first = _ran(_sample(4));
        uint64 id = _event().programId;
        vm.assertEq(id, uint256(10 << 32));

        Table memory table = _sample(4);
        table.shared = abi.encode(_at(first, FOOTER, TOTAL));
        _setQuota(address(this), uint64(2 * costMs - 1), 0);
        _ran(table);
        TableEvent memory ran = _event();
        vm.assertTrue(ran.programId == id + 1 && ran.buildsOn.length == 1 && ran.buildsOn[0] == id);

        _setQuota(address(this), uint64(2 * costMs), 0);
        bytes memory covered = _ran(table);
        vm.assertEq(uint256(_event().programId), 0);
        vm.assertEq(uint256(executor.quotaOf(address(this)).availableMs), 0);
        executor.neg(_handle(covered, 0, BALANCE));
        vm.assertEq(_latest().buildsOn.length, 0);
    }

    function _event() private returns (TableEvent memory) {
        (Vm.Log[] memory logs,) = _evaluate();
        return TableTrace.decode(logs[logs.length - 1]);
    }

    function _assertRounded(uint256 bound, uint256 exact) private pure {
        vm.assertLe(exact, bound);
        vm.assertLe(bound, exact + (exact >> 16));
    }

    function _refuse(Table memory table, bytes4 reason) private {
        vm.expectPartialRevert(reason);
        executor.runTable(table, true);
    }

    function _registrar() internal pure override returns (address) {
        return REGISTRAR;
    }
}
