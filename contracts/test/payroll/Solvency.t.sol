// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Credit} from "../../src/payroll/Credit.sol";
import {Founding} from "../../src/payroll/Founding.sol";
import {Reversals} from "../../src/payroll/Reversals.sol";
import {Staffing} from "../../src/payroll/Staffing.sol";
import {Treasury} from "../../src/payroll/Treasury.sol";
import {Period, Rates, Worker} from "../../src/payroll/Types.sol";
import {vm} from "../support/Test.sol";
import {Tokens} from "../support/Tokens.sol";
import {BackedOffice} from "./BackedOffice.sol";
import {Pay} from "./Office.sol";

/// @dev It knows nothing of how a firm accounts. It has everybody take out all that they can, and
/// counts the tokens.
contract FirmSolvencyTest is BackedOffice {
    uint256 private constant STEPS = 38;

    bytes32 private _dice;
    uint256 private _today;
    /// @dev A call that reverses each payment that was made.
    bytes[] private _reversals;

    /// forge-config: default.fuzz.runs = 12
    function testFuzz_theAssetHeldEqualsAllClaimsOnTokenAndFirmAfterEveryStep(bytes32 seed) public {
        _dice = seed;
        for (uint256 i; i < STEPS; ++i) {
            this.step();
            _evaluate();
            uint256 snapshot = vm.snapshotState();
            this.runOnTheFirm();
            this.windUp();
            _evaluate();
            vm.revertToState(snapshot);
        }
        this.windUp();
        this.cashOut();
    }

    /// @dev Like the next two, a call of its own, so that its memory is freed. Any may be refused.
    function step() external {
        (uint256 kind, address worker) = (_roll(25), _roll(4) == 0 ? BOB : ANN);
        if (kind < 4) {
            _tryPay(worker);
        } else if (kind < 8) {
            _fund();
        } else if (kind < 11) {
            _tryAdvance(false);
        } else if (kind < 13) {
            _tryReversal();
        } else if (kind == 13) {
            _attempt(_newLimit(_roll(2 * LIMIT)));
        } else if (kind == 14) {
            _cutSalary();
        } else if (kind == 15) {
            _attempt(_withdrawing(_newKey(), BOSS, _roll(LIMIT)));
        } else if (kind == 16) {
            _deposit(int256(_roll(SALARY)) * CENT);
        } else if (kind == 17) {
            _dismissOrTakeBack(worker);
        } else if (kind == 18) {
            _attempt(abi.encodeCall(Founding.startYear, (firm.summary().year + 1)));
        } else if (kind > 19) {
            _harass(kind - 20, worker);
        } else {
            _attempt(abi.encodeCall(Founding.setRates, (Rates(uint16(_roll(4_000)), 0, 620, 1))));
        }
    }

    /// @dev With no further deposit, all that can be taken out is there.
    function runOnTheFirm() external {
        _tryAdvance(true);
        _collect(ANN);
        _collect(BOB);
        if (_free() >= 0) _emptyTreasury();
        _tryAdvance(true);
        vm.assertTrue(_allTokens() <= int256(dollar.balanceOf(address(token))));
    }

    /// @dev Once the employer has made good what is due, and has closed the firm, nothing is left over.
    function windUp() external {
        _fund();
        _attempt(_dismissal(ANN));
        _attempt(_dismissal(BOB));
        _emptyTreasury();
        vm.assertEq(_allTokens(), int256(dollar.balanceOf(address(token))));
    }

    /// @dev Every owner turns all that it has into the asset, in calls that a relayer would pay for.
    function cashOut() external {
        address[3] memory parties = [ANN, BOB, BOSS];
        for (uint256 i; i < 9; ++i) {
            address owner = i < 3 ? parties[i] : _payee(i - 3);
            do {
                Tokens.applyAll(token, owner);
                _assertRelayable();
            } while (Tokens.credits(token, owner).length != 0);
            _spend(owner, owner, _tokens(owner));
        }
        vm.assertEq(dollar.balanceOf(address(token)), 0);
    }

    /// @dev A payment of nothing, which is taken back or funded.
    function payNothing(address account) external {
        Period memory period = Period(NEW_YEAR, NEW_YEAR, _newKey());
        if (!_attempt(_paying(period, _bonus(account, 0)))) return;
        _remember(account);
        (Worker memory worker,) = firm.workerOf(account);
        if (_roll(8) == 0) _do(abi.encodeCall(Reversals.reverse, (worker.entries - 1, _last())));
        _evaluate();
    }

    /// @dev What a hostile employer or a stranger can do to others.
    function _harass(uint256 kind, address worker) private {
        address victim = _roll(3) == 0 ? address(firm) : worker;
        (Worker memory record,) = firm.workerOf(worker);
        uint256 due = firm.summary().runs - firm.summary().fundedRuns;
        for (uint256 i; i < 12; ++i) {
            if (kind == 0) token.wrap(_newKey(), victim, uint64(_roll(2)) * 10_000);
            if (kind == 1) _spend(OUTSIDER, victim, 0);
            if (kind == 2) this.payNothing(worker);
        }
        if (kind == 3 && record.isEmployed && due < 32) _hold(++_today, worker);
        if (kind == 4) _callOff();
    }

    function _callOff() private {
        _attempt(
            abi.encodeCall(Treasury.callOffWithdrawal, (firm.pendingWithdrawal().idempotencyKey))
        );
    }

    function _fund() internal override returns (int256) {
        _releaseHolds();
        firm.takeDeposits();
        return super._fund();
    }

    function _emptyTreasury() private {
        _fund();
        _do(_withdrawing(_newKey(), BOSS, uint256(_free() / CENT)));
        vm.assertEq(_fund(), 0);
    }

    function _allTokens() private returns (int256 sum) {
        _collect(ANN);
        _collect(BOB);
        _remitAll();
        sum = _tokens(ANN) + _tokens(BOB) + _tokens(BOSS);
        for (uint256 i; i < 6; ++i) {
            sum += _tokens(_payee(i));
        }
    }

    function _tryPay(address account) private {
        uint32[8] memory lines;
        for (uint256 i; i < 8; ++i) {
            lines[i] = uint32(_roll(SALARY));
        }
        Pay memory pay = _roll(3) == 0 ? _items(account, lines, 0) : _bonus(account, lines[0]);
        Pay[] memory pays = new Pay[](_roll(3) == 0 ? 2 : 1);
        pays[0] = Pay(account == ANN ? BOB : ANN, pay.cents, "", "");
        pays[pays.length - 1] = pay;
        if (!_attempt(_paying(_day(++_today), pays))) return;
        _remember(account);
        (Worker memory worker,) = firm.workerOf(account);
        _reversals.push(abi.encodeCall(Reversals.reverse, (worker.entries - 1, _last())));
    }

    function _tryReversal() private {
        uint256 back = 1 + _roll(2);
        if (_reversals.length >= back) _attempt(_reversals[_reversals.length - back]);
    }

    function _tryAdvance(bool takesAll) private {
        if (!_ann().isEmployed || _slackOf(_present(10_000, _netRate())) < 0) return;
        _coverLimit();
        if (!_try(abi.encodeCall(Credit.checkCredit, (ANN))) || _headroom() < 0) return;
        uint256 headroom = uint256(_headroom());
        uint256 draw = takesAll ? headroom : _roll(headroom + 1);
        _advance(draw, headroom - draw);
    }

    /// @dev A debt is then repaid in instalments.
    function _cutSalary() private {
        if (!_ann().isEmployed || _ann().advances == 0) return;
        _setSalary(uint256(_valueOf(_ann().drawnUnder)), 4_000);
    }

    function _dismissOrTakeBack(address account) private {
        if (_attempt(_dismissal(account)) && _roll(2) == 0) return;
        _attempt(abi.encodeCall(Staffing.closeDebt, (account)));
        _attempt(_hiring(account, SALARY, LIMIT));
    }

    function _attempt(bytes memory call) private returns (bool) {
        return _try(_approved(call));
    }

    function _roll(uint256 sides) private returns (uint256) {
        return uint256(_dice = keccak256(abi.encode(_dice))) % sides;
    }
}
