// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {eint} from "../src/Veil.sol";
import {Advances} from "../src/apps/payroll/Advances.sol";
import {PayRuns} from "../src/apps/payroll/PayRuns.sol";
import {Staff} from "../src/apps/payroll/Staff.sol";
import {Firm} from "./support/Firm.sol";
import {vm} from "./support/Test.sol";

/// @dev Ann's random working life, against books in plaintext that foretell every figure. The
/// employer sets any terms and proves any part of what they cover, and draws settle late.
/// forge-config: default.isolate = true
/// forge-config: default.fuzz.runs = 32
contract HistoriesTest is Firm {
    uint256 private _seed;

    // In cents.
    uint256 private _salary = SALARY;
    uint256 private _limit = LIMIT;
    uint256 private _drawn;
    // In micro-dollars.
    uint256 private _balance;
    uint256 private _withheld;
    uint256 private _spent;
    uint256 private _instalments;
    uint256 private _netToDate;

    bool private _isEmployed = true;
    /// @dev In basis points. Zero if there is no debt.
    uint256 private _shareLeft;

    eint private _request;
    uint256 private _requested;
    /// @dev Every handle that shows an advance, but for the debts that a dismissal has charged.
    eint[] private _secrets;

    function testFuzz_everyFigureOfAnyHistoryEqualsThePlainBooks(uint256 seed) public {
        _seed = seed;
        _payAnn(0);
        for (uint32 step = 1; step < 48; ++step) {
            _move(step);
            _checkBooks();
        }
        for (uint256 i; i < _secrets.length; ++i) {
            vm.assertFalse(_canRead(_secrets[i], address(this)) || _canRead(_secrets[i], OUTSIDER));
        }
    }

    function _move(uint32 step) private {
        uint256 move = _pick(16);
        if (move == 0) return _settle();
        if (!_isEmployed) return _shareLeft != 0 ? _close() : _rehire();
        if (_instalments != 0 && move < 5 || move == 1) return _dismiss();
        if (move < 8 && _canDraw()) return _draw();
        if (move < 7 || move == 8) return _changeSalary();
        if (move == 9) return _changeLimit();
        if (move == 10) return _changeRates();
        if (move == 11) return _startYear();
        _payAnn(step);
    }

    function _checkBooks() private {
        Staff.Worker memory ann = payroll.workerOf(ANN);
        vm.assertEq(_open(payroll.treasury(), address(this)), -int256(_spent));
        vm.assertEq(_open(ann.balance, ANN), int256(_balance));
        (, eint headroom) = payroll.creditOf(ANN);
        vm.assertEq(_open(headroom, ANN), int256(_limit) - int256(_drawn));
        _secrets.push(ann.balance);

        // No money appears or vanishes: only what an employed worker has yet to repay is not charged.
        uint256 toRepay = _isEmployed ? _drawn * _shareLeft : 0;
        vm.assertEq(_spent + toRepay, _balance + _withheld);
        vm.assertEq(ann.advances != 0, _shareLeft != 0);
        if (_shareLeft == 0) return;
        vm.assertEq(_open(ann.owed, ANN), int256(_drawn * 10_000));
        vm.assertEq(_canRead(ann.owed, address(this)), !_isEmployed);
        _secrets.push(headroom);
    }

    function _dismiss() private {
        eint owed = payroll.workerOf(ANN).owed;
        bool couldRead = _canRead(owed, address(this));
        payroll.dismiss(ANN);
        if (_shareLeft == 0) vm.assertEq(_canRead(owed, address(this)), couldRead);
        _spent += _drawn * 10_000;
        _balance += _instalments;
        (_isEmployed, _instalments) = (false, 0);
    }

    function _close() private {
        vm.expectPartialRevert(Staff.StillOwes.selector);
        _hire(ANN, SALARY, "");
        payroll.closeDebt(ANN);
        (_drawn, _shareLeft) = (0, 0);
    }

    function _rehire() private {
        (_isEmployed, _salary) = (true, _amount());
        _limit = _pick(_salary * _netRate() / 10_000 + 1);
        _hire(ANN, _salary, _encrypt(_limit));
    }

    function _changeSalary() private {
        Staff.Worker memory ann = payroll.workerOf(ANN);
        uint256 limit = uint256(_valueOf(_shareLeft == 0 ? ann.limit : ann.drawnUnder));
        _salary = _amount();
        uint256 most = _salary * _netRate() / (limit + 1);
        _setSalary(_salary, uint16(_pick((most < 10_000 ? most : 10_000) + 1)));
    }

    /// @dev It may fall below what was drawn, or rise above the salary.
    function _changeLimit() private {
        _limit = _pick(4) == 0 ? 0 : _pick(_salary + 1);
        payroll.setLimit(payroll.termsVersion(), ANN, _limit == 0 ? bytes("") : _encrypt(_limit));
    }

    function _changeRates() private {
        payroll.setRates(payroll.termsVersion(), PayRuns.Rates(uint16(_pick(9_000)), 1, 20, 300));
    }

    function _startYear() private {
        payroll.startYear(payroll.year() + 1, payroll.latestRun());
        _netToDate = 0;
    }

    function _canDraw() private view returns (bool) {
        if (_drawn > _limit || _limit * 10_000 > _salary * _netRate()) return false;
        try payroll.checkCredit(ANN) {
            return true;
        } catch (bytes memory reason) {
            return bytes4(reason) == Advances.LimitNotCovered.selector;
        }
    }

    function _draw() private {
        _requested = _pick(_limit - _drawn + 1);
        _request = _requestAdvance(_requested, _limit - _drawn - _requested);
        if (_pick(4) != 0) _settle();
    }

    /// @dev A request that was overtaken may be refused. One that is taken must fit the books.
    function _settle() private {
        if (!_request.isInitialized()) return;
        try payroll.settleAdvance(_request, _attest(_request)) {
            vm.assertTrue(_isEmployed && _instalments == 0);
            _drawn += _requested;
            _balance += _requested * 10_000;
            _shareLeft = 10_000;
            vm.assertLe(_drawn, _limit);
        } catch (bytes memory reason) {
            vm.assertTrue(bytes4(reason) == Advances.StaleHeadroom.selector);
        }
        _request = eint.wrap(0);
    }

    function _payAnn(uint32 run) private {
        Staff.Worker memory ann = payroll.workerOf(ANN);
        uint256 share = payroll.shareCovered(ann.salary, ann.drawnUnder, _netRate());
        if (share > _shareLeft) share = _shareLeft;
        uint256 cents = _salary + _pick(2) * _amount();
        // This underflows if the net pay is negative.
        uint256 net = cents * _netRate() - _drawn * share;
        _instalments += _drawn * share;
        if ((_shareLeft -= share) == 0) (_drawn, _instalments) = (0, 0);
        _spent += cents * 10_000;
        _withheld += cents * (10_000 - _netRate());
        _balance += net;
        _netToDate += net;

        (PayRuns.Payslip memory slip,) = _pay(run, ANN, cents - _salary);
        vm.assertEq(_open(slip.amounts.net, ANN), int256(net));
        vm.assertEq(_open(slip.yearToDate.net, ANN), int256(_netToDate));
        vm.assertEq(_open(slip.balance, ANN), int256(_balance));
        vm.assertEq(_open(payroll.runOf(run).totals.net, address(this)), int256(cents * _netRate()));
        _secrets.push(slip.amounts.net);
        _secrets.push(slip.yearToDate.net);
        if (_pick(8) != 0) return;
        vm.assertEq(_open(_showRun(run)[6], OUTSIDER), -int256(_spent));
        _showTaxes(ANN, payroll.year());
    }

    function _amount() private returns (uint256) {
        return _pick(_pick(4) == 0 ? 2 ** 32 : 2 * SALARY);
    }

    function _pick(uint256 count) private returns (uint256) {
        _seed = uint256(keccak256(abi.encode(_seed)));
        return _seed % count;
    }
}
