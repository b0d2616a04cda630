// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Decryption} from "../src/Decryption.sol";
import {Network} from "./support/Network.sol";
import {Requests} from "./support/Requests.sol";
import {vm} from "./support/Test.sol";

/// @dev The network's own calls, as whole transactions and before refunds, with a registrar.
/// `forge test --mc GasTest -vv` prints the figures. A firm's are in `payroll/Costs.t.sol`.
/// forge-config: default.isolate = true
/// forge-config: default.fuzz.runs = 32
contract GasTest is Network {
    uint64 private constant AMPLE_MS = 1e9;

    event log_named_uint(string key, uint256 value);

    /// @dev The worst case: little other gas, and operands that are each owed for in another block.
    function test_payingDebtsTakesNoMoreGasThanLeavingThem() public {
        bytes memory code = hex"01";
        bytes32[] memory operands = new bytes32[](20);
        for (uint16 i; i < operands.length; ++i) {
            operands[i] = this.keptConstant(i);
            code = abi.encodePacked(code, hex"04", 256 + i);
            vm.roll(vm.getBlockNumber() + 1);
        }
        uint256 snapshot = vm.snapshotState();
        executor.run(code, abi.encodePacked(operands), new bytes[](0), true);
        uint256 bestEffort = _used("20 debts, left");
        vm.revertToState(snapshot);
        _setQuota(address(this), AMPLE_MS, 0);
        executor.run(code, abi.encodePacked(operands), new bytes[](0), true);
        _assertClose(bestEffort, _used("20 debts, paid"), 2, 0);
    }

    function test_oneOperationTakesTheSameGasInEitherTier() public {
        executor.constantOf(1);
        uint256 bestEffort = _used("a constant, best effort");
        _setQuota(address(this), AMPLE_MS, 0);
        executor.constantOf(1);
        _assertClose(bestEffort, _used("a constant, covered"), 0, 3_000);
    }

    /// @dev `gas_of` in `nodes/gateway/src/desk/limits.rs` is this sum. Each handle is from another
    /// sponsored contract, and is last in a list of its own or has a revocable grant.
    function testFuzz_aRequestFitsTheGatewaysLimit(uint8 count, uint8 listed) public {
        (count, listed) = (count % 32 + 1, listed % 33);
        Decryption.SignedRequest[] memory batch = new Decryption.SignedRequest[](1);
        Decryption.SignedRequest memory request = batch[0];
        (request.reader, request.expiry) = (vm.addr(1), 100);
        request.handles = new bytes32[](count);
        request.grants = new bytes32[][](listed == 0 ? 0 : count);
        for (uint256 i; i < count; ++i) {
            bytes32[] memory list = this.grantAs(address(uint160(0x1000 + i)), listed);
            request.handles[i] = list[list.length - 1];
            if (listed != 0) request.grants[i] = list;
        }
        bytes32 id = _digest(address(decryption), Requests.hashOf(request));
        // The signature on a pair is the dearer kind.
        bytes32 pair = keccak256(abi.encode(Requests.PAIR_TYPE, id, Requests.hashOf(request)));
        request.signature =
            abi.encodePacked(_sign(1, _digest(address(decryption), pair)), uint8(1), id);
        decryption.submit(batch);

        (uint256 handles, uint256 lists) = (count, request.grants.length);
        uint256 limit = 50_000 + 20_000 * handles + 10_000 * lists + 1_400 * lists * listed + 100
            * handles * (lists * listed + handles);
        // What a batch adds for itself is more than the 21,000 of a transaction.
        vm.assertLe(vm.lastCallGas().used, limit + 25_000);
        vm.assertTrue(decryption.requestedAt(id) != 0);
    }

    function keptConstant(uint64 value) external returns (bytes32 handle) {
        executor.allow(handle = executor.constantOf(value), address(this));
    }

    function grantAs(address app, uint256 listed) external returns (bytes32[] memory list) {
        executor.setSponsorship(app, true);
        vm.startPrank(app);
        executor.nameSponsor(address(this));
        list = new bytes32[](listed == 0 ? 1 : listed);
        for (uint64 i; i < list.length; ++i) {
            list[i] = executor.constantOf(i);
        }
        if (listed == 0) executor.makePublic(list[0]);
        else executor.allowReadForever(list, vm.addr(1));
        vm.stopPrank();
    }

    function _used(string memory what) private returns (uint256 used) {
        used = vm.lastCallGas().used;
        emit log_named_uint(what, used);
    }

    function _assertClose(uint256 a, uint256 b, uint256 percent, uint256 slack) private {
        emit log_named_uint("one tier", a);
        emit log_named_uint("the other", b);
        vm.assertLe(a > b ? a - b : b - a, (a < b ? a : b) * percent / 100 + slack);
    }

    function _registrar() internal pure override returns (address) {
        return REGISTRAR;
    }
}
