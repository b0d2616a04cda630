// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Veil, eint} from "../../src/Veil.sol";
import {Bindings} from "../../src/payroll/Bindings.sol";
import {Disclosures} from "../../src/payroll/Disclosures.sol";
import {NET, Run} from "../../src/payroll/Types.sol";
import {vm} from "../support/Test.sol";
import {Office} from "./Office.sol";

/// @dev What auditors and tax authorities really see: the limbs, and not only their value.
/// forge-config: default.isolate = true
/// forge-config: default.fuzz.runs = 32
contract FirmDisclosuresTest is Office {
    function test_aTaxAuthorityCannotTellTheSalaryFromTheBonusAndReadsUntilRevoked() public {
        eint[] memory slip;
        for (uint256 month = 1; month <= 12; ++month) {
            slip = _pay(month, ANN, month == 12 ? 730_000 : 0);
        }
        eint[] memory figures = _showTaxes(2027, _taxCarries(2027));
        _assertShowsOnly(figures[0], 6_730_000 * 10_000);
        for (uint256 i; i < slip.length; ++i) {
            vm.assertFalse(_canRead(slip[i], OUTSIDER));
        }
        // What the firm opened on the way holds no advance.
        vm.assertFalse(
            _canRead(slip[TO_DATE + NET], address(this))
                || _canRead(slip[BALANCE_LINE], address(this))
        );
        vm.prank(BOSS);
        firm.revokeAccess(OUTSIDER);
        vm.assertFalse(_canRead(figures[0], OUTSIDER) || _canRead(figures[3], OUTSIDER));
    }

    function testFuzz_anAuditorSeesLimbsThatFollowFromTheValuesAlone(
        uint32[2] memory bonuses,
        uint48 deposit
    ) public {
        _do(_depositing(_newKey(), deposit, false));
        _advance(LIMIT, 0);
        _setSalary(SALARY / 2, 10_000);
        _pay(1, ANN, bonuses[0]);
        _pay(1, BOB, bonuses[1]);

        eint[] memory shown = _showRun();
        int256 cents = int256(SALARY / 2 + SALARY + bonuses[0] + bonuses[1]);
        int256[6] memory rates = [int256(10_000), 2_200, 500, 620, 400, NET_RATE];
        for (uint256 i; i < rates.length; ++i) {
            _assertShowsOnly(shown[i], cents * rates[i]);
        }
        _assertShowsOnly(shown[6], (int256(uint256(deposit)) - cents) * 10_000);
    }

    function test_anAuditorReadsAnItemisedRunUntilAnyOfficerRevokesThat() public {
        eint[] memory slip = _pay(_day(0), _items(ANN, [uint32(1), 2, 3, 4, 5, 600, 7, 8], 0));
        eint[] memory figures = _showRun();
        _assertShowsOnly(figures[7], 600 * 10_000);
        eint total = firm.runOf(1).books[NET];
        vm.assertFalse(_canRead(slip[NET], OUTSIDER) || _canRead(total, OUTSIDER));
        vm.assertFalse(executor.canUse(eint.unwrap(figures[NET]), OUTSIDER));
        vm.prank(BOSS);
        firm.revokeAccess(OUTSIDER);
        vm.assertFalse(_canRead(figures[0], OUTSIDER) || _canRead(figures[9], OUTSIDER));
        vm.assertTrue(_canRead(total, address(this)));
    }

    function test_anyEarlierYearsTaxesCanBeDisclosedIfItHadPay() public {
        _pay(1, ANN, 1);
        _pay(2, ANN, 2);
        _startYear(2028);
        _pay(3, ANN, 4);
        _startYear(2029);
        _startYear(2030);
        _setSalary(1, 0);
        _pay(4, ANN, 8);

        uint16[3] memory paidIn = [2027, 2028, 2030];
        int24[3] memory cents = [int24(1_000_003), 500_004, 9];
        int16[4] memory rates = [int16(10_000), 2_200, 500, 620];
        for (uint256 i; i < paidIn.length; ++i) {
            eint[] memory shown = _showTaxes(paidIn[i], _taxCarries(paidIn[i]));
            for (uint256 j; j < rates.length; ++j) {
                _assertShowsOnly(shown[j], int256(cents[i]) * rates[j]);
            }
        }
        _refuse(
            abi.encodeCall(Disclosures.showYear, (2029, _only(ANN))),
            Disclosures.NotPaidInYear.selector
        );
        _refuse(_taxGrant(OUTSIDER, 2029, _taxCarries(2028)), Disclosures.NotPaidInYear.selector);
    }

    function testFuzz_noCarriesLetTheEmployerChangeAFigure(uint256 seed) public {
        _pay(1, ANN, 7);
        _pay(2, ANN, 0);
        Disclosures.Carries[] memory carries = _taxCarries(2027);
        for (uint256 i; i < carries[1].inputs.length; ++i) {
            carries[1].inputs[i] = _seal(uint32(seed >> 32 * i), 4, Bindings.firm());
        }
        vm.assertEq(_open(_showTaxes(2027, carries)[1], OUTSIDER), 1_000_007 * 2_200);
    }

    function test_carriesOfAnotherSumDiscloseNothing() public {
        _pay(1, ANN, 0);
        Disclosures.Carries[] memory carries = _runCarries();
        _pay(1, BOB, 0);
        _refuse(_runGrant(carries), Disclosures.StaleCarries.selector);
        carries = _runCarries();
        carries[0].inputs = new bytes[](0);
        _refuse(_runGrant(carries), Veil.WrongCarryCount.selector);
    }

    function test_aGrantThatWasApprovedBeforeARevocationDoesNotLandAfterIt() public {
        _pay(1, ANN, 0);
        bytes memory totals = _approved(_runGrant(_runCarries()));
        bytes memory taxes = _approved(_taxGrant(OUTSIDER, 2027, _taxCarries(2027)));
        vm.prank(BOSS);
        firm.revokeAccess(OUTSIDER);
        _fails(OUTSIDER, totals, Disclosures.RevokedMeanwhile.selector);
        _fails(OUTSIDER, taxes, Disclosures.RevokedMeanwhile.selector);
        vm.assertTrue(_canRead(_showRun()[0], OUTSIDER));
    }

    function test_theFirmCannotRevokeAWorkerOrItself() public {
        eint[] memory slip = _pay(1, ANN, 0);
        address[4] memory insiders = [ANN, address(firm), address(this), BOSS];
        for (uint256 i; i < insiders.length; ++i) {
            _refuse(
                _taxGrant(insiders[i], 2027, _taxCarries(2027)), Disclosures.NotAnOutsider.selector
            );
            vm.prank(BOSS);
            firm.revokeAccess(insiders[i]);
        }
        vm.assertTrue(_canRead(slip[TO_DATE], ANN));
        vm.assertEq(_netOf(2), 500_000 * NET_RATE);
    }

    function _runGrant(Disclosures.Carries[] memory carries) private view returns (bytes memory) {
        Disclosures.Outsider memory auditor =
            Disclosures.Outsider(OUTSIDER, firm.revocationsOf(OUTSIDER));
        return abi.encodeCall(Disclosures.grantAuditor, (auditor, 1, carries));
    }

    function _taxGrant(address to, uint16 year, Disclosures.Carries[] memory carries)
        private
        pure
        returns (bytes memory)
    {
        return abi.encodeCall(
            Disclosures.grantTaxAuthority, (Disclosures.Outsider(to, 0), ANN, year, carries)
        );
    }

    function _showRun() private returns (eint[] memory figures) {
        _do(_runGrant(_runCarries()));
        (, figures) = abi.decode(_event(Disclosures.AuditorGranted.selector), (uint32, eint[]));
    }

    function _showTaxes(uint16 year, Disclosures.Carries[] memory carries)
        private
        returns (eint[] memory figures)
    {
        _do(_taxGrant(OUTSIDER, year, carries));
        (, figures) = abi.decode(_event(Disclosures.TaxAuthorityGranted.selector), (uint16, eint[]));
    }

    function _runCarries() private returns (Disclosures.Carries[] memory carries) {
        Run memory run = firm.runOf(1);
        carries = new Disclosures.Carries[](run.isItemised ? 10 : 7);
        for (uint256 i; i < carries.length; ++i) {
            carries[i] = _carriesOf(run.books[i]);
        }
    }

    function _taxCarries(uint16 year) private returns (Disclosures.Carries[] memory carries) {
        firm.showYear(year, _only(ANN));
        eint[] memory sums = firm.sumsOf(ANN, year);
        carries = new Disclosures.Carries[](4);
        for (uint256 i; i < carries.length; ++i) {
            carries[i] = _carriesOf(sums[1 + i]);
        }
    }

    function _carriesOf(eint sum) private returns (Disclosures.Carries memory) {
        return Disclosures.Carries(
            sum, _sealAll(_carries(sum, address(this)), sum.width() - 1, Bindings.firm())
        );
    }

    /// @dev Every limb but the last is a byte, and a value can be written so in only one way.
    function _assertShowsOnly(eint shown, int256 value) private {
        int256[8] memory limbs = _openLimbs(shown, OUTSIDER);
        vm.assertEq(_open(shown, OUTSIDER), value);
        for (uint256 i; i + 1 < shown.width(); ++i) {
            vm.assertEq(limbs[i], value >> 8 * i & 0xff);
        }
    }
}
