// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {eint} from "../../src/Veil.sol";
import {Credit} from "../../src/payroll/Credit.sol";
import {Reversals} from "../../src/payroll/Reversals.sol";
import {Staffing} from "../../src/payroll/Staffing.sol";
import {NET, Payment} from "../../src/payroll/Types.sol";
import {Releases} from "../../src/upgrades/Releases.sol";
import {Network} from "../support/Network.sol";
import {TableEvent} from "../support/TableTrace.sol";
import {vm} from "../support/Test.sol";
import {BackedOffice} from "./BackedOffice.sol";
import {Office, Pay, Witness} from "./Office.sol";

/// @dev Gas and quota, on a network with a registrar. Gas is that of whole transactions, with their calldata.
/// `forge test --mc FirmCostsTest -vv` prints the figures.
/// forge-config: default.isolate = true
contract FirmCostsTest is Office {
    uint64 private constant QUOTA_MS = 1e9;
    /// @dev An input, five multiplications and 21 additions. Then a multiplication and two additions
    /// for the batch, which count its payments if its proof has failed.
    uint256 private constant PAYMENT_MS = 280 + 35;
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

    function test_aRunInTwoBatchesWithAFundingOfItsOwnIsWithinItsBudgets() public {
        vm.assertLe(_report("a hire", _hireStaff(false) / STAFF), 235_000);
        uint256 first = _payStaff(0, false);
        _report("a first payment, approved", first / STAFF);
        vm.assertLe(
            _report("and funded", (first + _report("funding", _funding())) / STAFF), 132_000
        );
        vm.assertLe(_report("a later payment", _payStaff(1, false) / STAFF), 90_000);
        for (uint256 day = 2; day < 11; ++day) {
            _payStaff(day, false);
        }
        vm.assertLe(_report("a twelfth that is due", _payStaff(11, false) / STAFF), 93_000);
        _startYear(2028);
        vm.assertLe(_report("the first of a later year", _payStaff(12, false) / STAFF), 117_000);
    }

    function test_theOtherCallsAreWithinTheirBudgets() public {
        vm.assertLe(
            _report("a hire with a limit", _hireStaff(true) / STAFF), 400_000 + _gasOfBacking()
        );
        vm.assertLe(_report("a first itemised payment", _payStaff(0, true) / STAFF), 225_000);
        vm.assertLe(_report("a later one", _payStaff(1, true) / STAFF), 235_000);
        eint check = _claim(ANN, _present(1, 1), _blank(), SALARY - LIMIT);
        vm.assertLe(_report("claiming a cover", _used()), 600_000);
        check = _ask(_request(1, LIMIT - 1));
        vm.assertLe(_report("requesting an advance", _used()), 600_000);
        _settle(check);
        vm.assertLe(_report("settling it", _used()), 600_000);
        _do(_paying(_day(0), _bonus(ANN, 0)));
        vm.assertLe(_report("a run of one, who repays", _used()), 850_000);
        _remember(ANN);
        _do(abi.encodeCall(Reversals.reverse, (0, _last())));
        vm.assertLe(_report("its reversal", _used()), 850_000);
    }

    function test_aBatchTakesNoMoreGasIfTheQuotaHasRefilledSinceItsEstimate() public {
        _hireStaff(false);
        uint256 snapshot = vm.snapshotState();
        uint256 covered = _payStaff(0, false);
        vm.revertToState(snapshot);
        _setQuota(BOSS, 1, 0);
        vm.assertLe(covered, _payStaff(0, false) * 101 / 100);
    }

    function test_aPaymentAndItsReadsAreChargedToTheEmployer() public {
        eint[] memory slip = _pay(2, ANN, 0);
        vm.assertEq(_spentMs(), PAYMENT_MS);
        vm.assertEq(_accessOf(slip[NET], ANN).grantors[0].account, BOSS);
    }

    function test_aFirmWithNoQuotaStillPaysAndCatchesUpOnceItsBacklogIsRecorded() public {
        _hireStaff(false);
        _setQuota(BOSS, 0, 0);
        for (uint256 day; day < 2; ++day) {
            _payStaff(day, false);
            _pay(day, ANN, 0);
        }
        _setQuota(BOSS, uint64(PAYMENT_MS), 0);
        _do(_paying(_day(2), _bonus(ANN, 0)));
        vm.assertTrue(_latestTable().programId != 0);
        _record(vm.getBlockNumber());
        vm.roll(vm.getBlockNumber() + 1);
        _do(_paying(_day(3), _bonus(ANN, 0)));
        vm.assertEq(_latestTable().programId, 0);
        vm.assertEq(_balance(ANN), 2_000_000 * NET_RATE);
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
        Payment memory paid = _last();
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
        _do(_paying(_day(day), _bonus(ANN, 0)));
        TableEvent memory ran = _latestTable();
        vm.assertTrue(ran.programId == 0 && ran.sponsor == BOSS);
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

    function _payStaff(uint256 day, bool isItemised) private returns (uint256 gas) {
        bytes[] memory calls = new bytes[](2);
        for (uint256 batch; batch < 2; ++batch) {
            Pay[] memory payments = new Pay[](batch == 0 ? 25 : STAFF - 25);
            for (uint256 i; i < payments.length; ++i) {
                address account = vm.addr(1_000 + 25 * batch + i);
                uint32[8] memory lines;
                payments[i] = isItemised ? _items(account, lines, 0) : _bonus(account, 0);
            }
            calls[batch] = _paying(_day(day), payments);
        }
        (calls,) = _approve(calls);
        for (uint256 batch; batch < 2; ++batch) {
            _send(calls[batch]);
            gas += _used();
        }
    }

    function _depositAndShow() internal virtual returns (Witness[] memory) {
        _do(_depositing(_newKey(), 1e10, false));
        return _alone(uint256(_treasury()));
    }

    /// @dev What a hire may take to set a limit aside.
    function _gasOfBacking() internal pure virtual returns (uint256) {
        return 0;
    }

    function _funding() private returns (uint256 gas) {
        eint[] memory checks = _requestFunding(_depositAndShow());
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

    function _depositAndShow() internal override returns (Witness[] memory) {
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
