// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {eint} from "../../src/Veil.sol";
import {Bindings} from "../../src/payroll/Bindings.sol";
import {Credit} from "../../src/payroll/Credit.sol";
import {Fundings} from "../../src/payroll/Fundings.sol";
import {Payments} from "../../src/payroll/Payments.sol";
import {Posting} from "../../src/payroll/Posting.sol";
import {Reversals} from "../../src/payroll/Reversals.sol";
import {Staffing} from "../../src/payroll/Staffing.sol";
import {NET} from "../../src/payroll/Types.sol";
import {Releases} from "../../src/upgrades/Releases.sol";
import {Network} from "../support/Network.sol";
import {vm} from "../support/Test.sol";
import {Ran} from "../support/Trace.sol";
import {BackedOffice} from "./BackedOffice.sol";
import {Office} from "./Office.sol";

/// @dev Gas and quota, on a network with a registrar. Gas is that of whole transactions, with their calldata.
/// `forge test --mc FirmCostsTest -vv` prints the figures.
/// forge-config: default.isolate = true
contract FirmCostsTest is Office {
    uint64 private constant QUOTA_MS = 1e9;
    /// @dev An input, five multiplications and 21 additions.
    uint256 private constant PAYMENT_MS = 280;
    /// @dev The mean firm of `payday-wide`, whose batches have 25.
    uint160 private constant STAFF = 30;

    event log_named_uint(string key, uint256 value);

    function setUp() public virtual override {
        super.setUp();
        _fund();
        // The firm was set up before it had a quota.
        _setQuota(BOSS, QUOTA_MS, 0);
        _record(vm.getBlockNumber());
        vm.roll(vm.getBlockNumber() + 1);
    }

    function test_aFirstPaymentTakesUnder420000GasWithItsApprovalAndFunding() public {
        vm.assertLe(_report("a hire", _hireStaff(false) / STAFF), 260_000);
        uint256 first = _payStaff(0, false, true);
        _report("a first payment, approved", first / STAFF);
        vm.assertLe(
            _report("and funded", (first + _report("funding", _funding())) / STAFF), 420_000
        );
        vm.assertLe(
            _report("a later payment", _payStaff(1, false, true) / STAFF), 300_000 + _gasOfBacking()
        );
        for (uint256 day = 2; day < 11; ++day) {
            _payStaff(day, false, true);
        }
        vm.assertLe(
            _report("a twelfth without its hint", _payStaff(11, false, false) / STAFF), 650_000
        );
        _startYear(2028);
        vm.assertLe(
            _report("the first of a later year", _payStaff(12, false, true) / STAFF),
            380_000 + _gasOfBacking()
        );
    }

    function test_theOtherCallsAreWithinTheirBudgets() public {
        vm.assertLe(
            _report("a hire with a limit", _hireStaff(true) / STAFF), 400_000 + _gasOfBacking()
        );
        vm.assertLe(
            _report("a first itemised payment", _payStaff(0, true, true) / STAFF), 1_200_000
        );
        vm.assertLe(_report("a later one", _payStaff(1, true, true) / STAFF), 950_000);
        eint check = _claim(ANN, _present(1, 1), _blank(), SALARY - LIMIT);
        vm.assertLe(_report("claiming a cover", _used()), 600_000);
        check = _ask(_request(1, LIMIT - 1));
        vm.assertLe(_report("requesting an advance", _used()), 600_000);
        _settle(check);
        vm.assertLe(_report("settling it", _used()), 600_000);
        Posting.Payment memory payment = _bonus(_day(0), ANN, 0);
        _do(_paying(_day(0), payment));
        vm.assertLe(_report("a run of one, who repays", _used()), 1_100_000);
        _do(abi.encodeCall(Reversals.reverse, (0, payment)));
        vm.assertLe(_report("its reversal", _used()), 1_100_000);
    }

    function test_aBatchTakesNoMoreGasIfTheQuotaHasRefilledSinceItsEstimate() public {
        _hireStaff(false);
        uint256 snapshot = vm.snapshotState();
        uint256 covered = _payStaff(0, false, true);
        vm.revertToState(snapshot);
        _setQuota(BOSS, 1, 0);
        vm.assertLe(covered, _payStaff(0, false, true) * 101 / 100);
    }

    function test_aPaymentAndItsReadsAreChargedToTheEmployer() public {
        eint[] memory slip = _pay(2, ANN, 0);
        vm.assertEq(_spentMs(), PAYMENT_MS);
        vm.assertEq(_accessOf(slip[NET], ANN).grantors[0].account, BOSS);
    }

    function test_aFirmWithNoQuotaStillPaysAndEachWorkerCatchesUpAtItsOwnCost() public {
        _hireStaff(false);
        _setQuota(BOSS, 0, 0);
        for (uint256 day; day < 2; ++day) {
            _payStaff(day, false, true);
            _pay(day, ANN, 0);
        }
        _setQuota(BOSS, uint64(3 * PAYMENT_MS), 0);
        _do(_paying(_day(2), _bonus(_day(2), ANN, 0)));
        vm.assertEq(_programs()[0].id, 0);
        vm.assertEq(_balance(ANN), 1_500_000 * NET_RATE);
    }

    function test_aWorkerCostsTheFirmLessThanACoreSecondForEachPayAndItsAdvancesAreCapped() public {
        for (uint256 i; i < 20; ++i) {
            _ask(_request(1, 1));
        }
        eint leftPending = _ask(_request(0, LIMIT));
        _payCoveredForUnderASecond(2);
        _settle(leftPending);
        for (uint256 i = 1; i < 256; ++i) {
            this.drawNothing();
        }
        _assertCannotDraw(Credit.TooManyAdvances.selector);
        _payCoveredForUnderASecond(3);
    }

    function test_claimsCountAgainstWhatAWorkerMayCostTheFirmAndReissuesCostItNothing() public {
        for (uint256 i; i < 20; ++i) {
            _claim(ANN, _present(1, 1), _blank(), 0);
            vm.assertEq(_latest().id == 0, i < 2);
        }
        _advance(0, LIMIT);
        _payCoveredForUnderASecond(2);
        _pay(3, ANN, 0);
        Posting.Payment memory paid = _last();
        vm.prank(ANN);
        firm.reissue(2027, 1, paid);
        _pay(4, ANN, 0);
        vm.assertEq(_spentMs(), 2 * PAYMENT_MS);
    }

    function test_theFirstFewAdvancesAfterEachPayAreCovered() public {
        for (uint256 day; day < 2; ++day) {
            _pay(day, ANN, 0);
            _fund();
            for (uint256 i; i <= 4; ++i) {
                _advance(0, LIMIT);
                vm.assertEq(_programs()[0].id == 0, i < 4);
            }
        }
    }

    /// @dev A call of its own, so that its memory is freed.
    function drawNothing() external {
        _advance(0, LIMIT);
    }

    function _payCoveredForUnderASecond(uint256 day) private {
        _do(_paying(_day(day), _bonus(_day(day), ANN, 0)));
        Ran memory ran = _latest();
        vm.assertTrue(ran.id == 0 && ran.sponsor == BOSS);
        vm.assertLe(_spentMs(), PAYMENT_MS + 1_000);
        _setQuota(BOSS, QUOTA_MS, 0);
    }

    function _hireStaff(bool hasCredit) private returns (uint256) {
        Staffing.Terms[] memory hires = new Staffing.Terms[](STAFF);
        for (uint160 i; i < STAFF; ++i) {
            address account = vm.addr(1_000 + i);
            hires[i] = Staffing.Terms(
                account, _term(account, SALARY), hasCredit ? _term(account, LIMIT) : bytes("")
            );
        }
        _do(abi.encodeCall(Staffing.hire, (hires, 0)));
        return _used();
    }

    function _payStaff(uint256 day, bool isItemised, bool hasHints) private returns (uint256 gas) {
        bytes[] memory calls = new bytes[](2);
        for (uint256 batch; batch < 2; ++batch) {
            Posting.Payment[] memory payments = new Posting.Payment[](batch == 0 ? 25 : STAFF - 25);
            for (uint256 i; i < payments.length; ++i) {
                address account = vm.addr(1_000 + 25 * batch + i);
                uint32[8] memory lines;
                payments[i] = isItemised
                    ? _items(_day(day), account, lines, 0)
                    : _bonus(_day(day), account, 0);
                if (hasHints) payments[i].sums = firm.sumsOf(account, 0);
            }
            calls[batch] = abi.encodeCall(Payments.pay, (_day(day), isItemised, 1, payments));
        }
        (calls,) = _approve(calls);
        for (uint256 batch; batch < 2; ++batch) {
            _send(calls[batch]);
            gas += _used();
        }
    }

    function _depositAndShow() internal virtual returns (Fundings.Witness[] memory) {
        _do(_depositing(_newKey(), 1e10, false));
        return _alone(_witness(uint256(_treasury()), 8));
    }

    /// @dev What a payment may take to keep a funded balance, and a hire to set a limit aside.
    function _gasOfBacking() internal pure virtual returns (uint256) {
        return 0;
    }

    function _funding() private returns (uint256 gas) {
        Fundings.Witness[] memory witnesses = _depositAndShow();
        for (uint256 i; i < witnesses.length; ++i) {
            witnesses[i].carries = _sealAll(new bytes[](2), 7, Bindings.firm());
        }
        eint[] memory checks = firm.requestFunding(firm.summary().treasury, witnesses);
        gas = _used();
        _send(_finalizing(checks));
        gas += _used();
    }

    function _used() internal view returns (uint256) {
        return vm.lastCallGas().used;
    }

    function _report(string memory what, uint256 gas) internal returns (uint256) {
        emit log_named_uint(what, gas);
        return gas;
    }

    function _spentMs() private view returns (uint256) {
        return QUOTA_MS - executor.quotaOf(BOSS).availableMs;
    }

    function _registrar() internal pure virtual override returns (address) {
        return REGISTRAR;
    }
}

/// @dev All the same for a firm with a token.
/// forge-config: default.isolate = true
contract BackedFirmCostsTest is FirmCostsTest, BackedOffice {
    function setUp() public override(FirmCostsTest, Office) {
        super.setUp();
    }

    function test_collectingTakesUnder350000Gas() public {
        for (uint256 day; day < 2; ++day) {
            _pay(day, ANN, 0);
            _fund();
            eint[] memory sums = firm.sumsOf(ANN, 0);
            vm.prank(ANN);
            firm.collect(ANN, ANN, sums);
            vm.assertLe(_report(day == 0 ? "a first collect" : "a later one", _used()), 350_000);
        }
    }

    function _depositAndShow() internal override returns (Fundings.Witness[] memory) {
        _deposit(1e14);
        return _witnesses();
    }

    function _gasOfBacking() internal pure override returns (uint256) {
        return 55_000;
    }

    function _release(address payroll) internal override(Office, BackedOffice) returns (Releases) {
        return super._release(payroll);
    }

    function _fund() internal override(Office, BackedOffice) returns (int256) {
        return super._fund();
    }

    function _registrar() internal pure override(FirmCostsTest, Network) returns (address) {
        return super._registrar();
    }
}
