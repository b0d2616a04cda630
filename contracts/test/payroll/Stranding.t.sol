// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Founding} from "../../src/payroll/Founding.sol";
import {Officers} from "../../src/payroll/Types.sol";
import {vm} from "../support/Test.sol";
import {BackedOffice} from "./BackedOffice.sol";

/// @dev Honest slips that must not leave money where nobody can get at it.
contract StrandingTest is BackedOffice {
    function test_aMistypedLimitUnderADebtCanBeCorrectedWithoutADeposit() public {
        _mistypeALimitUnderADebt();
        _do(_newLimit(LIMIT));
        _pay(0, BOB, 0);
        vm.assertEq(_fund(), 0);
    }

    function test_soItCanAfterAPayThatRepaidTheDebtWasReversed() public {
        _mistypeALimitUnderADebt();
        _pay(0, ANN, 0);
        _reverse(0, _last());
        // Either would do.
        _try(_approved(_newLimit(LIMIT)));
        _try(_approved(_dismissal(ANN)));
        vm.assertEq(_fund(), 0);
    }

    function test_nothingIsWithdrawnOrRemittedToAWalletThatCannotSpend() public {
        address[6] memory payees = _payees(0);
        payees[0] = address(dollar);
        vm.assertFalse(_try(_approved(abi.encodeCall(Founding.setPayees, (payees)))));
        vm.assertFalse(_try(_approved(_withdrawing("key", address(dollar), 1))));
    }

    /// @dev The command line makes the creator every payee that is not named.
    function test_anEmployersOldKeyGetsNoMoreWithholdings() public {
        _do(abi.encodeCall(Founding.setPayees, ([BOSS, BOSS, BOSS, BOSS, BOSS, BOSS])));
        Officers memory next = Officers(vm.addr(77), address(0), address(this));
        _do(_handover(next, [uint256(77), 0]));
        signers[0] = 77;
        _pay(0, BOB, 0);
        _pay(0, ANN, 0);
        _fund();
        vm.assertEq(_tokens(BOSS), 0);
        vm.assertTrue(firm.remittableAt(BOSS) == 0 && _tokens(vm.addr(77)) > 0);
    }

    /// @dev The firm holds $100,000, and sets $1,000,000 aside where it meant $1,000.
    function _mistypeALimitUnderADebt() private {
        _deposit(10_000_000 * CENT);
        _fund();
        _advance(1, LIMIT - 1);
        _do(_newLimit(1_000 * LIMIT));
    }
}
