// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Decryption} from "../src/Decryption.sol";
import {Executor} from "../src/Executor.sol";
import {eint} from "../src/Veil.sol";
import {Table, Tables} from "../src/lib/Tables.sol";
import {Network} from "./support/Network.sol";
import {Requests} from "./support/Requests.sol";
import {vm} from "./support/Test.sol";
import {Upgraded} from "./support/Upgraded.sol";

/// @dev A request fits the gas that `gas_of` in `nodes/gateway/src/relayer.rs` gives it. Each handle is
/// from another sponsored contract.
abstract contract RequestGas is Network {
    function grantAs(address app, uint256 listed) external returns (bytes32[] memory list) {
        _sponsor(app);
        list = new bytes32[](listed == 0 ? 1 : listed);
        for (uint64 i; i < list.length; ++i) {
            list[i] = executor.constantOf(i);
        }
        if (listed == 0) executor.makePublic(list[0]);
        else executor.allowReadForever(list, vm.addr(1));
        vm.stopPrank();
    }

    /// @dev Each handle is last in a list of its own, or is public.
    function _ofLists(uint256 count, uint256 listed)
        internal
        returns (Decryption.SignedRequest memory request)
    {
        request.handles = new bytes32[](count);
        request.grants = new bytes32[][](listed == 0 ? 0 : count);
        for (uint256 i; i < count; ++i) {
            bytes32[] memory list = this.grantAs(address(uint160(0x1000 + i)), listed);
            request.handles[i] = list[list.length - 1];
            if (listed != 0) request.grants[i] = list;
        }
    }

    function _sponsor(address app) internal {
        address sponsor = address(~uint160(app));
        _setQuota(sponsor, 1e9, 0);
        vm.prank(sponsor);
        executor.setSponsorship(app, true);
        vm.startPrank(app);
        executor.nameSponsor(sponsor);
    }

    function _assertFits(Decryption to, Decryption.SignedRequest memory request) internal {
        Decryption.SignedRequest[] memory batch = new Decryption.SignedRequest[](1);
        (request.reader, request.expiry, batch[0]) = (vm.addr(1), 100, request);
        bytes32 id = _digest(address(decryption), Requests.hashOf(request));
        // The signature on a pair is the dearer kind.
        bytes32 pair = keccak256(abi.encode(Requests.PAIR_TYPE, id, Requests.hashOf(request)));
        request.signature =
            abi.encodePacked(_sign(1, _digest(address(decryption), pair)), uint8(1), id);
        to.submit(batch);
        uint256 used = vm.lastCallGas().used;

        (uint256 handles, uint256 listed) = (request.handles.length, 0);
        for (uint256 i; i < request.grants.length; ++i) {
            listed += request.grants[i].length;
        }
        uint256 limit = 80_000 + 20_000 * handles + 10_000 * request.grants.length + 1_400 * listed
            + 100 * handles * (listed + handles);
        for (uint256 i; i < handles; ++i) {
            if (Tables.isInTable(request.handles[i])) limit += 50_000;
        }
        if (address(to) != address(decryption)) limit += 40_000 + 30_000 * handles;
        vm.assertLe(used - 21_000, limit);
        vm.assertTrue(to.requestedAt(id) != 0);
    }

    function _registrar() internal pure virtual override returns (address) {
        return REGISTRAR;
    }
}

/// forge-config: default.isolate = true
/// forge-config: default.fuzz.runs = 32
contract RequestGasTest is RequestGas {
    function testFuzz_aRequestFitsTheGatewaysLimit(uint8 count, uint8 listed) public {
        _assertFits(decryption, _ofLists(count % 32 + 1, listed % 33));
    }

    function test_aCheckAtTheEndOfTheLongestTable() public {
        Table memory table = _longest(127);
        table.code = bytes.concat(table.code, hex"0a007e");
        (table.rowSteps, table.kept) = (0, 2 ** 127 - 1);
        _sponsor(address(0x1000));
        (bytes23 id, bytes memory shapes) = executor.runTable(table, true);
        vm.stopPrank();
        Decryption.SignedRequest memory request;
        request.handles = _listOf(Tables.handle(id, shapes, Tables.FOOTER, 127));
        _assertFits(decryption, request);
    }

    function test_aWholeRowOfWhichOnlyTheLastProofHolds() public {
        vm.recordLogs();
        Table memory table = _longest(32);
        (table.rowSteps, table.rowGrants) = (32, 2 ** 32 - 1);
        (table.accounts = new address[](255))[0] = vm.addr(1);
        (bytes23 id, bytes memory shapes) = executor.runTable(table, true);
        Decryption.SignedRequest memory request;
        (request.handles, request.grants) = (new bytes32[](32), new bytes32[][](32));
        for (uint8 i; i < 32; ++i) {
            request.handles[i] = Tables.handle(id, shapes, 0, i);
        }
        for (uint8 i; i < 16; ++i) {
            eint ofRow = eint.wrap(Tables.handle(id, shapes, 15 - i, 0));
            (request.grants[2 * i], request.grants[2 * i + 1]) = _rowGrants(ofRow);
        }
        _assertFits(decryption, request);
    }

    function _longest(uint256 steps) private pure returns (Table memory table) {
        table.accounts = new address[](1);
        for (uint256 step; step < steps; ++step) {
            table.code = bytes.concat(table.code, hex"010000000000000007");
        }
    }

    function testFuzz_aRequestForRowsOfTables(uint8 count) public {
        vm.recordLogs();
        Table memory table;
        (table.code, table.rowSteps, table.rowGrants) = (hex"010000000000000007", 1, 1);
        (table.accounts = new address[](9))[0] = vm.addr(1);
        Decryption.SignedRequest memory request;
        request.handles = new bytes32[](count % 16 + 1);
        request.grants = new bytes32[][](2 * request.handles.length);
        for (uint256 i; i < request.handles.length; ++i) {
            _sponsor(address(uint160(0x1000 + i)));
            (bytes23 id, bytes memory shapes) = executor.runTable(table, true);
            vm.stopPrank();
            request.handles[i] = Tables.handle(id, shapes, 0, 0);
            (request.grants[2 * i], request.grants[2 * i + 1]) =
                _rowGrants(eint.wrap(request.handles[i]));
        }
        _assertFits(decryption, request);
    }
}

/// forge-config: default.isolate = true
/// forge-config: default.fuzz.runs = 32
contract UpgradedRequestGasTest is RequestGas, Upgraded {
    function testFuzz_aRequestOnGrantsOfTheFirstExecutor(uint8 count, uint8 listed) public {
        Decryption.SignedRequest memory request = _ofLists(count % 32 + 1, listed % 33);
        _createSecondExecutor();
        _assertFits(secondDecryption, request);
    }

    function _deployExecutor() internal override(Network, Upgraded) returns (Executor, Decryption) {
        return super._deployExecutor();
    }

    function _registrar() internal pure override(Network, RequestGas) returns (address) {
        return REGISTRAR;
    }
}
