// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {eint} from "../src/Veil.sol";
import {Firm} from "./support/Firm.sol";
import {vm} from "./support/Test.sol";

/// forge-config: default.isolate = true
/// forge-config: default.fuzz.runs = 64
contract AttacksTest is Firm {
    eint[] private _checks;
    bytes[] private _signatures;
    mapping(eint check => uint256) private _drawOf;

    /// @dev Ann keeps every check and signature, and sends the same inputs again, so that old
    /// handles come back. Meanwhile she is paid, dismissed, hired anew and given other limits.
    function testFuzz_noHistoryOfReplaysDrawsPastTheLimit(uint256 seed) public {
        uint256 limit = LIMIT;
        uint256 drawn;
        for (uint32 step; step < 40; ++step) {
            seed = uint256(keccak256(abi.encode(seed)));
            uint256 move = seed % 16;
            uint256 pick = seed >> 8;
            uint256 halves = pick % 3 * LIMIT / 2;
            if (move < 6) {
                _keepCheck(halves, (pick >> 8) % 3 * LIMIT / 2);
            } else if (move < 13 && _checks.length != 0) {
                uint256 draw = _trySettling(pick % _checks.length);
                drawn += draw;
                vm.assertTrue(draw == 0 || drawn <= limit);
            } else if (move == 13) {
                _pay(step, ANN, 0);
                drawn = 0;
            } else if (move == 14) {
                payroll.setLimit(payroll.termsVersion(), ANN, abi.encode(limit = halves));
            } else if (move == 15) {
                payroll.dismiss(ANN);
                if (payroll.workerOf(ANN).advances != 0) payroll.closeDebt(ANN);
                drawn = 0;
                _hire(ANN, SALARY, abi.encode(limit = halves));
            }
            (, eint headroom) = payroll.creditOf(ANN);
            vm.assertEq(_open(headroom, ANN), int256(limit) - int256(drawn));
            vm.assertFalse(_canRead(headroom, OUTSIDER));
        }
    }

    /// @dev Pins what the threat model says: for an hour, a request is the worker's last word.
    function test_aStrangerCanSettleAnAdvanceThatItsWorkerAbandoned() public {
        eint check = _requestAdvance(LIMIT, 0);
        _pay(1, ANN, 0);
        bytes memory signatures = _attest(check);
        vm.prank(OUTSIDER);
        payroll.settleAdvance(check, signatures);
        vm.assertEq(uint256(payroll.workerOf(ANN).advances), 1);
    }

    function _keepCheck(uint256 draw, uint256 remainder) private {
        _coverLimit();
        (uint64 version, eint headroom) = payroll.creditOf(ANN);
        vm.prank(ANN);
        eint check = payroll.requestAdvance(
            _newKey(), version, headroom, abi.encode(draw), abi.encode(remainder)
        );
        _checks.push(check);
        _signatures.push(_attest(check));
        _drawOf[check] = draw;
    }

    function _trySettling(uint256 index) private returns (uint256 draw) {
        try payroll.settleAdvance(_checks[index], _signatures[index]) {
            return _drawOf[_checks[index]];
        } catch {}
    }
}
