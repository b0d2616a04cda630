// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Records} from "../../src/payroll/Records.sol";
import {vm} from "../support/Test.sol";
import {Office} from "./Office.sol";

/// @dev Ann and Bob were paid weekly for three years.
contract FirmStandingsTest is Office {
    function setUp() public override {
        super.setUp();
        for (uint256 week; week < 156; ++week) {
            this.pay(week);
        }
    }

    /// @dev Clients ask about 250 workers at once, and geth gives a call 50 million gas.
    function test_anOldPeriodIsFoundWithinACallsGas() public view {
        uint256 gas = gasleft();
        vm.assertEq(uint256(firm.standingsFor(_day(3), _only(ANN))[0].entry.run), 4);
        uint256 first = gas - gasleft();
        // Bob has batches of his own, so he shares only the code and the runs with her.
        gas = gasleft();
        vm.assertEq(uint256(_standing(3).entry.run), 4);
        vm.assertLe(first + 249 * (gas - gasleft()), 25_000_000);
    }

    function test_everyPaymentIsFoundEvenIfItsRunWasNotTheLatest() public {
        _pay(200, ANN, 0);
        _pay(201, BOB, 0);
        _pay(200, BOB, 0);
        _pay(202, BOB, 0);
        vm.assertTrue(_standing(201).index == 52 && _standing(200).index == 53);
        for (uint256 week; week < 156; ++week) {
            Records.Standing memory found = _standing(week);
            vm.assertTrue(found.entry.run == week + 1 && found.index == week % 52);
        }
    }

    /// @dev A call of its own, so that its memory is freed.
    function pay(uint256 week) external {
        if (week != 0 && week % 52 == 0) _startYear(uint16(2027 + week / 52));
        _pay(week, BOB, 0);
        _pay(week, ANN, 0);
    }

    function _standing(uint256 week) private view returns (Records.Standing memory) {
        return firm.standingsFor(_day(week), _only(BOB))[0];
    }
}
