// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Network} from "./support/Network.sol";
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

    function keptConstant(uint64 value) external returns (bytes32 handle) {
        executor.allow(handle = executor.constantOf(value), address(this));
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
