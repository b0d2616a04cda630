// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {eint} from "../../src/Veil.sol";
import {Backing} from "../../src/payroll/Backing.sol";
import {Bindings} from "../../src/payroll/Bindings.sol";
import {Founding} from "../../src/payroll/Founding.sol";
import {Payees} from "../../src/payroll/Payees.sol";
import {Officers, Period} from "../../src/payroll/Types.sol";
import {vm} from "../support/Test.sol";
import {Tokens} from "../support/Tokens.sol";
import {BackedOffice} from "./BackedOffice.sol";
import {Witness} from "./Office.sol";

contract FirmPayeesTest is BackedOffice {
    int256 private constant FEDERAL = int256(SALARY) * 2_200;

    function test_aLatecomersShareReachesAPayeeOnlyInOneSumWithOthers() public {
        _pay(0, ANN, 0);
        _fund();
        vm.assertEq(Tokens.credits(token, _payee(0)).length, 0);
        _setRates(1_000, 0, 0, 0);
        _pay(1, ANN, 0);
        _pay(1, BOB, 0);
        _fund();
        vm.assertEq(Tokens.credits(token, _payee(0)).length, 1);
        vm.assertEq(_tokens(_payee(0)), FEDERAL + 2 * int256(SALARY) * 1_000);
        vm.assertEq(uint256(firm.remittableAt(_payee(0))), 0);
    }

    function test_aShareBesideAPaymentOfZeroWaitsThoughItsFundingLooksLikeAnyOther() public {
        _payInParts("lone", [uint256(123_400), 0], 123_400);
        _payInParts("both", [uint256(100), 200], 0);
        vm.assertEq(Tokens.credits(token, _payee(0)).length, 2);
        vm.assertEq(_tokens(_payee(0)), 300 * 2_200);
        _pay(0, ANN, 0);
        _pay(0, BOB, 0);
        _fund();
        vm.assertEq(_tokens(_payee(0)), 123_700 * 2_200 + 2 * FEDERAL);
        vm.assertEq(uint256(firm.remittableAt(_payee(0))), 0);
    }

    function test_aLineThatIsKeptApartWaitsAloneAndGoesWithTheNextSum() public {
        _deposit(100_000e6);
        for (uint256 day; day < 3; ++day) {
            _pay(day, ANN, 0);
            _pay(day, BOB, 0);
            (eint basis, uint8 apart) = (firm.summary().treasury, day < 2 ? 1 : 0);
            bytes memory inputs = _sealBatch(_witnesses(), Bindings.firm());
            _send(_finalizing(firm.requestFunding(basis, inputs, false, apart)));
            vm.assertEq(Tokens.credits(token, _payee(0)).length, uint256(1 - apart));
            vm.assertEq(Tokens.credits(token, _payee(1)).length, day + 1);
        }
        vm.assertEq(_tokens(_payee(0)), 6 * FEDERAL);
    }

    function test_aShareWaitsItsOwnTimeWhateverHasWaitedBeforeIt() public {
        _payInParts("both", [uint256(100), 200], 0);
        vm.warp(36 days);
        _pay(0, ANN, 0);
        _fund();
        _fails(OUTSIDER, abi.encodeCall(Payees.remit, (_payee(0))), Payees.NotRemittable.selector);
        vm.assertEq(_tokens(_payee(0)), 300 * 2_200);
        vm.assertEq(uint256(firm.remittableAt(_payee(0))), 71 days);
    }

    function test_noPartThatWaitsIsMoreThanWasWithheld() public {
        _deposit(100_000e6);
        _pay(0, ANN, 0);
        _fails(BOSS, _finalizing(_requestInParts(_witnesses(), 1)), UNKNOWN_SIGNER);
    }

    function test_noEmployerKeepsAShareBackOrRedirectsIt() public {
        _pay(0, ANN, 0);
        _fund();
        uint256 opensAt = firm.remittableAt(_payee(0));
        vm.warp(opensAt - 1);
        _pay(1, ANN, 0);
        _fund();
        _do(abi.encodeCall(Founding.setPayees, (_payees(6))));
        _pay(2, ANN, 0);
        _pay(2, BOB, 0);
        _fund();
        bytes memory remit = abi.encodeCall(Payees.remit, (_payee(0)));
        _fails(OUTSIDER, remit, Payees.NotRemittable.selector);
        vm.warp(opensAt);
        _send(remit);
        _fails(OUTSIDER, remit, Payees.NotRemittable.selector);
        vm.assertTrue(_tokens(_payee(0)) == 2 * FEDERAL && _tokens(_payee(6)) == 2 * FEDERAL);
    }

    function test_aPayeeThatBecomesAWalletStopsPayUntilItIsReplacedAndStopsNoHandover() public {
        vm.etch(_payee(3), hex"00");
        _refuse(_paying(_day(0), _bonus(BOB, 0)), Backing.InvalidPayee.selector);
        _do(_handover(Officers(vm.addr(77), address(0), address(this)), [uint256(77), 0]));
        signers[0] = 77;
        _do(abi.encodeCall(Founding.setPayees, (_payees(6))));
        vm.assertEq(_pay(0, BOB, 0).length, 15);
    }

    function test_theEmployerItselfAndThePayeesOfAFirmOfOneWaitForNothing() public {
        address[6] memory payees = _payees(0);
        payees[1] = BOSS;
        _do(abi.encodeCall(Founding.setPayees, (payees)));
        _pay(0, ANN, 0);
        _fund();
        vm.assertEq(_tokens(BOSS), int256(SALARY) * 500);
        _do(_dismissal(BOB));
        _pay(1, ANN, 0);
        _fund();
        vm.assertEq(_tokens(_payee(0)), 2 * FEDERAL);
    }

    function _payInParts(bytes32 name, uint256[2] memory bonuses, uint256 waiting) private {
        _deposit(100_000e6);
        Period memory period = Period(NEW_YEAR, NEW_YEAR, name);
        _pay(period, _bonus(ANN, bonuses[0]));
        _pay(period, _bonus(BOB, bonuses[1]));
        Witness[] memory witnesses = _witnesses();
        witnesses[1].value -= waiting;
        _send(_finalizing(_requestInParts(witnesses, waiting)));
    }

    function _requestInParts(Witness[] memory witnesses, uint256 waiting)
        private
        returns (eint[] memory)
    {
        Witness[] memory all = new Witness[](witnesses.length + 1);
        for (uint256 i; i < all.length; ++i) {
            all[i] = i < witnesses.length ? witnesses[i] : Witness(waiting, 6);
        }
        bytes memory inputs = _sealBatch(all, Bindings.firm());
        return firm.requestFunding(firm.summary().treasury, inputs, true, 0);
    }
}
