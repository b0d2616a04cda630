// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {eint} from "../../src/Veil.sol";
import {Credit} from "../../src/payroll/Credit.sol";
import {Founding} from "../../src/payroll/Founding.sol";
import {Fundings} from "../../src/payroll/Fundings.sol";
import {Staffing} from "../../src/payroll/Staffing.sol";
import {State} from "../../src/payroll/State.sol";
import {Releases} from "../../src/upgrades/Releases.sol";
import {vm} from "../support/Test.sol";
import {BackedOffice} from "./BackedOffice.sol";
import {Office} from "./Office.sol";

/// @dev A firm that has only kept books takes a token.
contract AdoptionTest is BackedOffice {
    int256 private constant NET_PAY = int256(SALARY) * NET_RATE;

    function test_neitherTheTreasuryNorEarlierPayBecomesMoney() public {
        _do(_depositing(_newKey(), 1e9, false));
        _pay(0, ANN, 7);
        _pay(0, BOB, 7);
        _fund();
        bytes memory ofTheBooks = _finalizing(_requestFunding(uint256(_treasury())));
        _do(_adopting(address(token)));
        vm.assertEq(_treasury(), 0);
        _fails(BOSS, ofTheBooks, Fundings.StaleTreasury.selector);
        (eint funded, eint collected,) = firm.uncollectedOf(BOB);
        vm.assertEq(eint.unwrap(funded), eint.unwrap(collected));
        vm.assertEq(_collect(ANN), 0);

        _pay(1, ANN, 0);
        _pay(1, BOB, 0);
        _reverse(1, _last());
        vm.assertTrue(_collect(ANN) == 0 && _collect(BOB) == 0);
        _startYear(2028);
        vm.assertTrue(_collect(ANN) == NET_PAY && _collect(BOB) == 0);
        _pay(400, BOB, 0);
        _fund();
        vm.assertEq(_collect(BOB), NET_PAY);
        vm.assertEq(int256(dollar.balanceOf(address(token))), int256(2 * SALARY + LIMIT) * CENT);
    }

    /// forge-config: default.isolate = true
    function test_nobodyDrawsOnAnEarlierLimitOrRequestUntilItIsSetAsideAndFunded() public {
        Staffing.Terms[] memory hires = new Staffing.Terms[](100);
        for (uint160 i; i < hires.length; ++i) {
            address account = address(1000 + i);
            hires[i] = Staffing.Terms(account, _term(account, 1), _term(account, 0));
        }
        _do(abi.encodeCall(Staffing.hire, (hires, 0)));
        eint early = _ask(_request(LIMIT, 0));
        _do(_adopting(address(token)));
        // What the client gives such a step.
        vm.assertLe(vm.lastCallGas().used, 1_200_000 + 100 * 120_000);
        vm.assertTrue(firm.summary().unreserved == 2 && _fund() == 0);
        _assertUnsettled(early, Credit.LimitNotFunded.selector);
        _assertCannotDraw(Credit.LimitNotFunded.selector);

        _do(_adopting(address(token)));
        _do(_adopting(address(token)));
        _assertUnsettled(early, Credit.StaleHeadroom.selector);
        _assertCannotDraw(Credit.LimitNotFunded.selector);
        vm.assertEq(_fund(), int256(LIMIT) * CENT);
        _advance(LIMIT, 0);
        vm.assertEq(_tokens(ANN), int256(dollar.balanceOf(address(token))));
    }

    function test_aLaterCallFreesNoReserveThatADebtMayComeBackTo() public {
        Staffing.Terms[] memory hires = new Staffing.Terms[](100);
        for (uint160 i; i < hires.length; ++i) {
            hires[i] = Staffing.Terms(address(1000 + i), _term(address(1000 + i), 1), "");
        }
        _do(abi.encodeCall(Staffing.hire, (hires, 0)));
        _do(_adopting(address(token)));
        _do(_newLimit(LIMIT));
        _fund();
        _coverLimit();
        _advance(LIMIT, 0);
        _do(_newLimit(0));
        _pay(0, ANN, 0);
        _do(_adopting(address(token)));
        _reverse(0, _last());
        _do(_withdrawing(_newKey(), BOSS, uint256(_free() / CENT)));
        _fund();
        vm.assertEq(_tokens(ANN) + _tokens(BOSS), int256(dollar.balanceOf(address(token))));
    }

    function test_allThatIsDueOrOwedMustEndFirst() public {
        _advance(1, LIMIT - 1);
        _advance(1, LIMIT - 2);
        _refuse(_adopting(address(token)), Founding.DebtsOutstanding.selector);
        _pay(0, ANN, 0);
        _refuse(_adopting(address(token)), Founding.RunsDue.selector);
        _reverse(0, _last());
        _fund();
        _refuse(_adopting(address(token)), Founding.DebtsOutstanding.selector);
        _do(_dismissal(ANN));
        _do(_adopting(address(token)));
        vm.assertEq(_free(), 0);
    }

    function test_onlyItsOfficersGiveAFirmOneGenuineTokenForGood() public {
        _fails(BOSS, _adopting(address(token)), State.NotApproved.selector);
        _refuse(_adopting(address(dollar)), Founding.NotAToken.selector);
        _refuse(_adopting(address(firm)), Founding.NotAToken.selector);
        _do(_adopting(address(token)));
        _deposit(5);
        _do(_adopting(address(token)));
        vm.assertEq(_treasury(), 5);
        _refuse(_adopting(address(0)), Founding.OtherToken.selector);
    }

    function _adopting(address which) private pure returns (bytes memory) {
        return abi.encodeCall(Founding.adoptToken, (which, _payees(0)));
    }

    function _release(address payroll) internal override returns (Releases releases) {
        releases = super._release(payroll);
        backing = "";
    }

    function _fund() internal override returns (int256) {
        return firm.summary().token == address(0) ? Office._fund() : super._fund();
    }
}
