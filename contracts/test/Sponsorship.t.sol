// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {eint} from "../src/Veil.sol";
import {PayRuns} from "../src/apps/payroll/PayRuns.sol";
import {Firm} from "./support/Firm.sol";
import {vm} from "./support/Test.sol";
import {Ran} from "./support/Trace.sol";

/// @dev A payroll on its employer's quota.
/// forge-config: default.isolate = true
contract SponsorshipTest is Firm {
    uint64 private constant QUOTA_MS = 1_000_000;
    /// @dev An input, five multiplications and 21 additions.
    uint256 private constant PAYMENT_MS = 280;

    function test_aPaymentAndItsReadsAreChargedToTheEmployer() public {
        _settleOldDebts();
        (PayRuns.Payslip memory slip,) = _pay(2, ANN, 0);
        vm.assertEq(_spentMs(), PAYMENT_MS);
        vm.assertEq(_accessOf(slip.amounts.net, ANN).grantors[0].account, address(this));
    }

    function test_aFirmWithNoQuotaStillPays() public {
        (PayRuns.Payslip memory slip,) = _pay(1, ANN, 0);
        _advance(1, LIMIT - 1);
        (slip,) = _pay(2, ANN, 0);
        vm.assertEq(_open(slip.balance, ANN), 1_000_000 * NET_RATE);
    }

    function test_aWorkerCostsTheFirmLessThanACoreSecondForEachPay() public {
        _settleOldDebts();
        for (uint256 i; i < 20; ++i) {
            _requestAdvance(1, 1);
        }
        eint leftPending = _requestAdvance(0, LIMIT);
        _payCovered(2);
        vm.assertLe(_spentMs(), PAYMENT_MS + 1_000);

        _setQuota(address(this), QUOTA_MS, 0);
        payroll.settleAdvance(leftPending, _attest(leftPending));
        for (uint256 i = 1; i < payroll.MAX_ADVANCES_BETWEEN_PAYS(); ++i) {
            _advance(0, LIMIT);
        }
        _payCovered(3);
        vm.assertLe(_spentMs(), PAYMENT_MS + 1_000);
    }

    function test_claimsCountAgainstWhatAWorkerMayCostTheFirm() public {
        _settleOldDebts();
        for (uint256 i; i < 20; ++i) {
            _claim(ANN, _present(1, 1), "", 0);
            vm.assertEq(_latest().id == 0, i < 2);
        }
        _advance(0, LIMIT);
        _payCovered(2);
        vm.assertLe(_spentMs(), PAYMENT_MS + 1_000);
    }

    function test_theFirstFewAdvancesAfterEachPayAreCovered() public {
        for (uint32 run = 2; run < 4; ++run) {
            _setQuota(address(this), QUOTA_MS, 0);
            _payCovered(run);
            for (uint256 i; i <= payroll.SPONSORED_REQUESTS_BETWEEN_PAYS(); ++i) {
                _advance(0, LIMIT);
                vm.assertEq(_latest().id == 0, i < payroll.SPONSORED_REQUESTS_BETWEEN_PAYS());
            }
        }
    }

    /// @dev The firm was set up before it had a quota.
    function _settleOldDebts() private {
        _setQuota(address(this), QUOTA_MS, 0);
        _record(vm.getBlockNumber());
        vm.roll(vm.getBlockNumber() + 1);
    }

    function _payCovered(uint32 run) private {
        _send(run, _only(ANN), 0);
        Ran memory ran = _latest();
        vm.assertTrue(ran.id == 0 && ran.sponsor == address(this));
    }

    function _spentMs() private view returns (uint256) {
        return QUOTA_MS - executor.quotaOf(address(this)).availableMs;
    }

    function _registrar() internal pure override returns (address) {
        return REGISTRAR;
    }
}
