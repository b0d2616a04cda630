// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {eint} from "../src/Veil.sol";
import {AccessList} from "../src/executor/AccessList.sol";
import {ReadAccess} from "../src/executor/ReadAccess.sol";
import {Header, Table, Tables} from "../src/lib/Tables.sol";
import {Sample} from "./support/Sample.sol";
import {vm} from "./support/Test.sol";

/// @dev Who may read and use a table's values. The table was run in an earlier transaction.
contract TableGrantsTest is Sample {
    address private constant STRANGER = address(0xbad);
    uint8 private constant ROWS = 11;

    bytes private ran;

    function setUp() public {
        vm.recordLogs();
        _keepZero();
        Table memory table = _sample(ROWS);
        (table.notes = new bytes[](ROWS))[3] = "sealed";
        ran = _ran(table);
        _evaluate();
    }

    function test_anAccountReadsTheGrantedStepsOfItsOwnRowAndNoMore() public {
        for (uint8 row; row < ROWS; ++row) {
            ReadAccess.Access memory access = _accessOf(_at(ran, row, BALANCE), _account(row));
            vm.assertTrue(access.isAllowed && access.isPermanent && !access.isPublic);
            vm.assertEq(access.grantors[0].account, address(this));
            vm.assertFalse(_canRead(_at(ran, row, AMOUNT), _account(row)));
            vm.assertFalse(_canRead(_at(ran, row, BALANCE), _account((row + 1) % ROWS)));
            vm.assertFalse(_canRead(_at(ran, FOOTER, TOTAL), _account(row)));
            vm.assertTrue(_canRead(_at(ran, row, AMOUNT), OFFICE));
            vm.assertFalse(_canRead(_at(ran, row, BALANCE), OFFICE));
            // A total's partial sums would give each row's value away.
            vm.assertFalse(_canRead(_at(ran, row, TOTAL), OFFICE));
        }
        vm.assertFalse(_canRead(_at(ran, ROWS, AMOUNT), OFFICE));
    }

    function test_oneRowsProofOpensNoOtherRow() public {
        bytes32[][] memory grants = new bytes32[][](2);
        (grants[0], grants[1]) = _rowGrants(_at(ran, 2, BALANCE));
        bytes32[] memory handles = _listOf(_handle(ran, 2, BALANCE), _handle(ran, 3, BALANCE));
        vm.assertFalse(executor.accessOf(_account(2), handles, grants).isAllowed);
        handles[1] = _handle(ran, 2, TRIPLE);
        vm.assertTrue(executor.accessOf(_account(2), handles, grants).isAllowed);
    }

    function testFuzz_aChangedProofOrHandleAllowsNothingNewAndNeverReverts(uint8 word, uint8 bit)
        public
    {
        bytes32[][] memory grants = new bytes32[][](2);
        (grants[0], grants[1]) = _rowGrants(_at(ran, 3, BALANCE));
        bytes32[] memory changed = _listOf(_handle(ran, 3, BALANCE) ^ bytes32(1 << bit));
        vm.assertFalse(executor.accessOf(_account(3), changed, grants).isAllowed);

        bytes32[] memory list = grants[word % 8 == 0 ? 1 : 0];
        list[word / 8 % list.length] ^= bytes32(1 << bit);
        for (uint8 step; step < BALANCE; ++step) {
            bytes32[] memory secret = _listOf(_handle(ran, step == AMOUNT ? 3 : 2, step));
            vm.assertFalse(executor.accessOf(_account(3), secret, grants).isAllowed);
        }
    }

    function test_aTableThatWasNeverRunGrantsNothing() public {
        Header memory header = _headerOf(_at(ran, 0, BALANCE));
        bytes32[][] memory grants = new bytes32[][](2);
        (grants[0], grants[1]) = _rowGrants(_at(ran, FOOTER, TOTAL));
        (header.reader, grants[0][8]) = (STRANGER, bytes32(uint256(uint160(STRANGER))));
        grants[0][0] = Tables.id(header, address(executor));
        bytes32[] memory madeUp =
            _listOf(Tables.handle(header, bytes23(grants[0][0]), FOOTER, TOTAL));
        vm.assertFalse(executor.accessOf(STRANGER, madeUp, grants).isAllowed);
        vm.assertFalse(
            executor.accessOf(STRANGER, _listOf(_handle(ran, FOOTER, TOTAL)), grants).isAllowed
        );
        vm.expectPartialRevert(AccessList.NotAllowed.selector);
        executor.recallRows(header, madeUp);
    }

    function testFuzz_onlyTheVeryHandlesThatWereKeptCanBeUsed(uint8 row, uint8 step, uint8 bit)
        public
        view
    {
        step %= 4;
        bool isKept = step == BALANCE && row < ROWS || step == TOTAL && row == FOOTER;
        vm.assertEq(executor.canUse(_handle(ran, row, step), address(this)), isKept);
        vm.assertFalse(executor.canUse(_handle(ran, row, step), STRANGER));
        vm.assertFalse(executor.canUse(_handle(ran, row, step), _account(row)));
        bytes32 changed = _handle(ran, FOOTER, TOTAL) ^ bytes32(1 << bit);
        vm.assertFalse(executor.canUse(changed, address(this)));
    }

    function test_aCellIsCheckedEvenBelowOneThatIsAllowed() public {
        bytes32 kept = _handle(ran, 0, BALANCE);
        bytes32 total = _handle(ran, FOOTER, TOTAL);
        bytes32[2][5] memory columns = [
            [kept, Tables.inRow(kept, ROWS)],
            [kept, Tables.inRow(kept, FOOTER)],
            [kept, kept ^ bytes32(uint256(1))],
            [total, Tables.inRow(total, 0)],
            [zero, Tables.inRow(zero, uint8(zero[23]) ^ 1)]
        ];
        Table memory table = _sample(2);
        for (uint256 i; i < columns.length; ++i) {
            table.cells = abi.encode(columns[i]);
            vm.expectRevert(
                abi.encodeWithSelector(AccessList.NotAllowed.selector, columns[i][1], this)
            );
            executor.runTable(table, true);
        }
    }

    function test_aGrantOfOneRowIsNoGrantOfTheRowsBelow() public {
        executor.allow(_handle(ran, 0, BALANCE), STRANGER);
        Table memory table;
        (table.code, table.rowSteps, table.accounts) = (hex"040200", 1, new address[](2));
        table.cells = abi.encode(_at(ran, 0, BALANCE), _at(ran, 1, BALANCE));
        vm.startPrank(STRANGER);
        vm.expectPartialRevert(AccessList.NotAllowed.selector);
        executor.runTable(table, true);
        vm.stopPrank();
        executor.shareTables(STRANGER);
        vm.prank(STRANGER);
        vm.assertEq(_valueOf(_at(_ran(table), 1, 0)), -303);
        vm.assertFalse(executor.canUse(_handle(ran, 0, TRIPLE), STRANGER));
    }

    function test_theAppGrantsAndRevokesAStepThatItDidNotKeepByShowingTheHeader() public {
        (eint triple, bytes32[] memory list) =
            (_at(ran, 4, TRIPLE), _listOf(_handle(ran, 4, TRIPLE)));
        Header memory header = _headerOf(triple);
        vm.expectPartialRevert(AccessList.NotAllowed.selector);
        executor.allowRead(list[0], STRANGER);
        vm.prank(STRANGER);
        vm.expectPartialRevert(AccessList.NotAllowed.selector);
        executor.recallRows(header, list);

        executor.recallRows(header, list);
        executor.allowRead(list[0], STRANGER);
        vm.assertEq(_open(triple, STRANGER), 312);
        vm.assertFalse(_accessOf(triple, STRANGER).isPermanent);
        executor.revoke(list[0], STRANGER);
        vm.assertFalse(_canRead(triple, STRANGER));
    }
}
