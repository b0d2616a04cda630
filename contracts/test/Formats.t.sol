// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Header, RowProof, Tables} from "../src/lib/Tables.sol";
import {vm} from "./support/Test.sol";

interface MoreJson {
    function parseJsonBool(string calldata, string calldata) external pure returns (bool);
    function parseJsonBytes32Array(string calldata, string calldata)
        external
        pure
        returns (bytes32[] memory);
}

/// @dev Stands where the vectors' executor does.
contract TableRules {
    function handle(Header memory header, uint8 row, uint8 step) external view returns (bytes32) {
        return Tables.handle(header, Tables.id(header, address(this)), row, step);
    }

    function grants(Header memory header, address account, bytes32 value, RowProof memory proof)
        external
        view
        returns (bool)
    {
        return Tables.grants(header, Tables.id(header, address(this)), account, value, proof);
    }
}

/// @dev The Rust code is held to the same files by `crates/protocol/tests/format_vectors.rs`.
contract FormatsTest {
    MoreJson private constant MORE = MoreJson(address(vm));
    string private json;

    function test_aTablesHandlesFollowFromItsHeaderAndRows() public {
        (TableRules rules, Header memory header) = _table();
        bytes32[] memory leaves = new bytes32[](header.rows);
        for (uint8 row; row < header.rows; ++row) {
            bytes32 noteHash = keccak256(vm.parseJsonBytes(json, _at("rows", row, "note")));
            leaves[row] = Tables.leaf(row, _address("rows", row, "account"), noteHash);
        }
        vm.assertEq(Tables.root(leaves), header.rowsRoot);
        uint256 i;
        for (; vm.keyExistsJson(json, _at("handles", i, "row")); ++i) {
            uint8 row = uint8(_number("handles", i, "row"));
            bytes32 handle = rules.handle(header, row, uint8(_number("handles", i, "step")));
            vm.assertEq(handle, vm.parseJsonBytes32(json, _at("handles", i, "handle")));
        }
        vm.assertEq(i, 8);
    }

    function test_anAccountReadsOnlyTheGrantedStepsOfItsOwnRows() public {
        (TableRules rules, Header memory header) = _table();
        uint256 i;
        for (; vm.keyExistsJson(json, _at("reads", i, "proof")); ++i) {
            uint256 row = _number("reads", i, "proof");
            RowProof memory proof = RowProof(
                vm.parseJsonBytes32(json, _at("proofs", row, "noteHash")),
                MORE.parseJsonBytes32Array(json, _at("proofs", row, "path"))
            );
            bytes32 value = vm.parseJsonBytes32(json, _at("reads", i, "handle"));
            address account = _address("reads", i, "account");
            vm.assertEq(rules.grants(header, account, value, proof), _isAllowed(i));
        }
        vm.assertEq(i, 19);
    }

    function _table() private returns (TableRules rules, Header memory header) {
        json = vm.readFile("../vectors/tables.json");
        rules = TableRules(vm.parseJsonAddress(json, ".executor"));
        vm.etch(address(rules), type(TableRules).runtimeCode);
        vm.chainId(vm.parseJsonUint(json, ".chainId"));
        header.app = vm.parseJsonAddress(json, ".header.app");
        header.content = vm.parseJsonBytes32(json, ".header.content");
        header.label = vm.parseJsonBytes32(json, ".header.label");
        header.rowsRoot = vm.parseJsonBytes32(json, ".header.rowsRoot");
        header.rows = uint8(vm.parseJsonUint(json, ".header.rows"));
        header.rowSteps = uint8(vm.parseJsonUint(json, ".header.rowSteps"));
        header.shapes = vm.parseJsonBytes(json, ".header.shapes");
        header.kept = vm.parseJsonUint(json, ".header.kept");
        header.rowGrants = vm.parseJsonUint(json, ".header.rowGrants");
        header.reader = vm.parseJsonAddress(json, ".header.reader");
        header.readerGrants = vm.parseJsonUint(json, ".header.readerGrants");
        header.zeroTests = vm.parseJsonUint(json, ".header.zeroTests");
    }

    function _isAllowed(uint256 read) private view returns (bool) {
        return MORE.parseJsonBool(json, _at("reads", read, "isAllowed"));
    }

    function _number(string memory list, uint256 i, string memory field)
        private
        view
        returns (uint256)
    {
        return vm.parseJsonUint(json, _at(list, i, field));
    }

    function _address(string memory list, uint256 i, string memory field)
        private
        view
        returns (address)
    {
        return vm.parseJsonAddress(json, _at(list, i, field));
    }

    function _at(string memory list, uint256 i, string memory field)
        private
        pure
        returns (string memory)
    {
        return string.concat(".", list, "[", vm.toString(i), "].", field);
    }
}
