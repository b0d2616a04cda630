// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Veil, eint} from "../src/Veil.sol";
import {Payroll} from "../src/apps/Payroll.sol";
import {Firm} from "./support/Firm.sol";
import {vm} from "./support/Test.sol";

/// @dev What auditors and tax authorities really see: the limbs, and not only their value.
/// forge-config: default.isolate = true
/// forge-config: default.fuzz.runs = 32
contract DisclosuresTest is Firm {
    uint256 private constant FIFTY_DOLLARS = 5_000;

    /// @dev The figures that `restartTreasury` gives. Four inputs carry limbs of up to 127 * 255^4.
    function test_aTreasuryCanBeShownFor19MillionPaymentsAndPaidFromFor150() public {
        uint256 before = payroll.treasury().bound();
        _pay(1, ANN, 0);
        uint256 growth = payroll.treasury().bound() - before;
        vm.assertLe(19e6 * growth, 127 * 255 ** 4);
        vm.assertLe(150e6 * growth, 2 ** 42);
    }

    function test_aTaxAuthorityCannotTellTheSalaryFromTheBonus() public {
        uint256 bonus = 730_000;
        for (uint32 run = 1; run <= 12; ++run) {
            _pay(run, ANN, run == 12 ? bonus : 0);
        }
        int256[8] memory seen = _openLimbs(_showTaxes(ANN, 2027)[0], OUTSIDER);

        // The attack: try each salary, and keep those whose twelve pays add up to the limbs seen.
        uint256 cents = 12 * SALARY + bonus;
        for (uint256 salary = FIFTY_DOLLARS; 12 * salary <= cents; salary += FIFTY_DOLLARS) {
            int256[8] memory sums = _times(_bytesOf(salary), 12);
            for (uint256 i; i < 8; ++i) {
                sums[i] += _bytesOf(cents - 12 * salary)[i];
            }
            vm.assertFalse(_areEqual(_times(sums, 10_000), seen));
        }
        _assertShowsOnly(_showTaxes(ANN, 2027)[0], int256(cents) * 10_000);
    }

    function testFuzz_anAuditorSeesLimbsThatFollowFromTheValuesAlone(
        uint32[2] memory bonuses,
        uint48 deposit
    ) public {
        payroll.fund(_newKey(), _encrypt(deposit));
        _advance(LIMIT, 0);
        _setSalary(SALARY / 2, 10_000);
        _pay(1, ANN, bonuses[0]);
        _pay(1, BOB, bonuses[1]);

        eint[7] memory shown = _showRun(1);
        int256 cents = int256(SALARY / 2 + SALARY + bonuses[0] + bonuses[1]);
        int16[5] memory rates = [int16(10_000), 2_200, 500, 620, 400];
        for (uint256 i; i < rates.length; ++i) {
            _assertShowsOnly(shown[i], cents * rates[i]);
        }
        _assertShowsOnly(shown[5], cents * NET_RATE);
        _assertShowsOnly(shown[6], (int256(uint256(deposit)) - cents) * 10_000);
    }

    function test_anyEarlierYearsTaxesCanBeDisclosed() public {
        _pay(1, ANN, 1);
        _pay(2, ANN, 2);
        payroll.startYear(2028, 2);
        _pay(3, ANN, 4);
        payroll.startYear(2029, 3);
        payroll.startYear(2030, 3);
        _pay(4, ANN, 8);
        _pay(5, ANN, 16);

        uint16[3] memory paidIn = [2027, 2028, 2030];
        int24[3] memory cents = [int24(1_000_003), 500_004, 1_000_024];
        int16[4] memory rates = [int16(10_000), 2_200, 500, 620];
        for (uint256 i; i < paidIn.length; ++i) {
            eint[4] memory shown = _showTaxes(ANN, paidIn[i]);
            for (uint256 j; j < rates.length; ++j) {
                _assertShowsOnly(shown[j], int256(cents[i]) * rates[j]);
            }
        }
    }

    function test_aYearWithoutPayHasNothingToDisclose() public {
        _pay(1, ANN, 0);
        payroll.startYear(2028, 1);
        vm.expectPartialRevert(Payroll.NotPaidInYear.selector);
        payroll.prepareTaxes(2028, _only(ANN));
        vm.expectPartialRevert(Payroll.NotPaidInYear.selector);
        payroll.grantTaxAuthority(OUTSIDER, 0, 2027, _only(BOB), new Payroll.Carries[](4));
    }

    function testFuzz_noCarriesLetTheEmployerChangeAFigure(uint256 seed) public {
        _pay(1, ANN, 7);
        _pay(2, ANN, 0);
        Payroll.Carries[] memory carries = _taxCarries(ANN, 2027);
        for (uint256 i; i < carries[1].inputs.length; ++i) {
            carries[1].inputs[i] = _encrypt(uint32(seed >> 32 * i));
        }
        payroll.grantTaxAuthority(OUTSIDER, 0, 2027, _only(ANN), carries);
        (, eint[4] memory figures) = abi.decode(_lastEvent(), (uint16, eint[4]));
        vm.assertEq(_open(figures[1], OUTSIDER), 1_000_007 * 2_200);
    }

    function test_carriesOfAnotherSumDiscloseNothing() public {
        _pay(1, ANN, 0);
        Payroll.Carries[] memory carries = _runCarries(1);
        _pay(1, BOB, 0);
        vm.expectPartialRevert(Payroll.StaleCarries.selector);
        payroll.grantAuditor(OUTSIDER, 0, 1, carries);

        carries = _runCarries(1);
        carries[0].inputs = new bytes[](0);
        vm.expectPartialRevert(Veil.WrongCarryCount.selector);
        payroll.grantAuditor(OUTSIDER, 0, 1, carries);
    }

    function test_aGrantThatWasMadeBeforeARevocationDoesNotLandAfterIt() public {
        _pay(1, ANN, 0);
        Payroll.Carries[] memory totals = _runCarries(1);
        Payroll.Carries[] memory taxes = _taxCarries(ANN, 2027);
        payroll.revokeAccess(OUTSIDER);
        vm.expectPartialRevert(Payroll.RevokedMeanwhile.selector);
        payroll.grantAuditor(OUTSIDER, 0, 1, totals);
        vm.expectPartialRevert(Payroll.RevokedMeanwhile.selector);
        payroll.grantTaxAuthority(OUTSIDER, 0, 2027, _only(ANN), taxes);
        vm.assertTrue(_canRead(_showRun(1)[0], OUTSIDER));
    }

    /// @dev Every limb but the last is a byte, and a value can be written so in only one way.
    function _assertShowsOnly(eint shown, int256 value) private {
        int256[8] memory limbs = _openLimbs(shown, OUTSIDER);
        vm.assertEq(_open(shown, OUTSIDER), value);
        for (uint256 i; i + 1 < shown.width(); ++i) {
            vm.assertEq(limbs[i], value >> 8 * i & 0xff);
        }
    }

    function _areEqual(int256[8] memory a, int256[8] memory b) private pure returns (bool) {
        return keccak256(abi.encode(a)) == keccak256(abi.encode(b));
    }
}
