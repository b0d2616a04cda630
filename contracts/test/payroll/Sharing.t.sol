// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {eint} from "../../src/Veil.sol";
import {Reissues} from "../../src/payroll/Reissues.sol";
import {Repeats} from "../../src/payroll/Repeats.sol";
import {State} from "../../src/payroll/State.sol";
import {Officers, Payment} from "../../src/payroll/Types.sol";
import {vm} from "../support/Test.sol";
import {Office} from "./Office.sol";

contract FirmSharingTest is Office {
    uint256 private constant CFO_KEY = 7;
    address private constant CFOS_READER = address(0xcf0);

    function test_anApproverReadsOnlyTheTermsThatTheEmployerHasShared() public {
        address cfo = _appoint();
        (, eint salary) = firm.workerOf(ANN);
        bytes memory passOn =
            abi.encodeCall(Reissues.shareTerms, (_only(ANN), NEW_YEAR, false, CFOS_READER));
        _fails(cfo, passOn, Reissues.NotShared.selector);
        _fails(OUTSIDER, passOn, State.NotAnOfficer.selector);
        _fails(ANN, passOn, State.NotAnOfficer.selector);

        firm.shareTerms(_only(ANN), NEW_YEAR, false, OUTSIDER);
        vm.assertEq(_open(salary, cfo), int256(SALARY));
        vm.assertFalse(_canRead(salary, OUTSIDER) || _canRead(_ann().limit, cfo));

        vm.prank(cfo);
        firm.shareTerms(_only(ANN), NEW_YEAR, false, CFOS_READER);
        vm.assertEq(_open(salary, CFOS_READER), int256(SALARY));
        passOn = abi.encodeCall(Reissues.shareTerms, (_only(ANN), NEW_YEAR, true, CFOS_READER));
        _fails(cfo, passOn, Reissues.NotShared.selector);
    }

    function test_aSharedPaymentShowsItsVeryInputsAndNotItsNet() public {
        address cfo = _appoint();
        eint[] memory slip = _pay(0, ANN, 700);
        Payment memory paid = _last();
        bytes memory passOn = abi.encodeCall(Reissues.sharePayment, (0, paid, CFOS_READER));
        _fails(cfo, passOn, Reissues.NotShared.selector);
        bytes memory other = abi.encodeCall(Reissues.sharePayment, (1, paid, cfo));
        _fails(BOSS, other, Repeats.UnknownPayment.selector);

        firm.sharePayment(0, paid, OUTSIDER);
        eint bonus = slip[slip.length - 1];
        vm.assertEq(_open(bonus, cfo), 700);
        vm.assertEq(_open(firm.salaryAt(ANN, 1), cfo), int256(SALARY));
        vm.assertFalse(_canRead(slip[5], cfo) || _canRead(bonus, OUTSIDER));
    }

    function _appoint() private returns (address cfo) {
        cfo = vm.addr(CFO_KEY);
        _do(_handover(Officers(BOSS, cfo, address(this)), [BOSS_KEY, CFO_KEY]));
        signers[1] = CFO_KEY;
    }
}
