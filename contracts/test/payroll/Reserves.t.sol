// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {eint} from "../../src/Veil.sol";
import {Bindings} from "../../src/payroll/Bindings.sol";
import {Coverage} from "../../src/payroll/Coverage.sol";
import {Fundings} from "../../src/payroll/Fundings.sol";
import {Reserves} from "../../src/payroll/Reserves.sol";
import {Claim, Cover} from "../../src/payroll/Types.sol";
import {vm} from "../support/Test.sol";
import {BackedOffice} from "./BackedOffice.sol";

/// @dev Ann has drawn all of her limit.
contract FirmReservesTest is BackedOffice {
    function setUp() public override {
        super.setUp();
        _fund();
        _advance(LIMIT, 0);
    }

    /// forge-config: default.fuzz.runs = 16
    function testFuzz_theLargerLimitStaysSetAsideUntilTheDebtIsRepaidForGood(uint256 limit) public {
        limit = limit % 3 * LIMIT;
        _do(_newLimit(limit));
        uint256 larger = limit < LIMIT ? LIMIT : limit;
        vm.assertEq(firm.surplusReserves(0, 9, true).length, 1);
        _do(_trimming(larger));
        vm.assertEq(_reserved(), int256(larger) * CENT);
        vm.assertEq(firm.surplusReserves(0, 9, true).length, 0);

        firm.freeReserves(_only(ANN));
        _pay(0, ANN, 0);
        firm.freeReserves(_only(ANN));
        vm.assertEq(_reserved(), int256(larger) * CENT);
        _fund();
        firm.freeReserves(firm.surplusReserves(0, 9, false));
        vm.assertEq(_reserved(), int256(limit) * CENT);
        vm.assertEq(firm.surplusReserves(0, 9, false).length, 0);
    }

    function test_noReserveFallsBelowEitherLimit() public {
        _do(_newLimit(LIMIT / 2));
        _fails(BOSS, _trimming(LIMIT - 1), Reserves.ReserveNotProved.selector);
        _do(_newLimit(2 * LIMIT));
        _fails(BOSS, _trimming(2 * LIMIT - 1), Reserves.ReserveNotProved.selector);
    }

    function test_trimmingVoidsAFundingThatWouldBringTheOldReservesBack() public {
        _do(_newLimit(LIMIT));
        _deposit(int256(LIMIT) * CENT);
        (bytes memory funding, bytes memory call) =
            (_finalizing(_requestFunding()), _trimming(LIMIT));
        vm.prank(BOSS);
        _send(call);
        vm.assertLe(32 * uint256(vm.lastCallGas().used), 2 ** 24);
        _fails(OUTSIDER, funding, Fundings.StaleTreasury.selector);
    }

    /// @dev With all proofs that are true of it.
    function _trimming(uint256 cents) private returns (bytes memory) {
        Coverage.CoverProof memory proof;
        proof.pay = _term(ANN, cents);
        Claim memory claim = _future(proof, Bindings.terms(ANN), Cover(10_000, 10_000));
        eint[2] memory limits = [_ann().limit, _ann().drawnUnder];
        for (uint256 i; i < 2; ++i) {
            claim.limit = limits[i];
            if (_slackOf(claim) >= 0) _prove(claim, proof);
        }
        return abi.encodeCall(Reserves.trimReserves, (_only(ANN), _one(proof.pay)));
    }
}
