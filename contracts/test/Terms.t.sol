// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {PayRuns} from "../src/apps/payroll/PayRuns.sol";
import {Staff} from "../src/apps/payroll/Staff.sol";
import {Firm} from "./support/Firm.sol";
import {vm} from "./support/Test.sol";

/// @dev Changes of terms that land after something else than what their checks saw.
contract TermsTest is Firm {
    uint256 private constant HIRE = 3;

    function test_ofTwoChangesThatWereCheckedTogetherTheSecondReverts() public {
        for (uint256 first; first <= HIRE; ++first) {
            for (uint256 second; second < HIRE; ++second) {
                uint256 version = payroll.termsVersion();
                (bool succeeded, bytes memory reason) = _try(first, version);
                vm.assertTrue(succeeded);
                (succeeded, reason) = _try(second, version);
                vm.assertTrue(!succeeded && bytes4(reason) == Staff.StaleTerms.selector);
            }
        }
    }

    function test_aHireRevertsIfWithholdingRoseSinceItsCheck() public {
        payroll.setRates(payroll.termsVersion(), PayRuns.Rates(2_201, 500, 620, 400));
        (bool succeeded, bytes memory reason) = _try(HIRE, 0);
        vm.assertTrue(!succeeded && bytes4(reason) == Staff.StaleTerms.selector);
    }

    function test_theBatchesOfOneFileDoNotVoidEachOther() public {
        for (uint256 batch; batch < 2; ++batch) {
            (bool succeeded,) = _try(HIRE, 0);
            vm.assertTrue(succeeded);
        }
    }

    function test_aDrawBetweenTheCheckAndTheNewSalaryIsRepaidWhole() public {
        uint256 version = payroll.termsVersion();
        bytes memory salary = _encrypt(200_000);
        _prove(_future(salary, 10_000), salary);
        _advance(LIMIT, 0);
        payroll.setSalary(version, ANN, salary);
        (PayRuns.Payslip memory slip,) = _pay(1, ANN, 0);
        vm.assertEq(_open(slip.amounts.net, ANN), 200_000 * NET_RATE - int256(LIMIT) * 10_000);
    }

    function _try(uint256 change, uint256 version) private returns (bool, bytes memory) {
        Staff.Hire[] memory hires = new Staff.Hire[](1);
        hires[0] = Staff.Hire(vm.addr(payroll.termsVersion()), _encrypt(SALARY), _encrypt(LIMIT));
        bytes[4] memory calls = [
            abi.encodeCall(Staff.setSalary, (version, ANN, _encrypt(SALARY))),
            abi.encodeCall(Staff.setLimit, (version, ANN, _encrypt(LIMIT))),
            abi.encodeCall(PayRuns.setRates, (version, PayRuns.Rates(2_200, 500, 620, 400))),
            abi.encodeCall(Staff.hire, (uint16(uint256(NET_RATE)), 0, hires))
        ];
        return address(payroll).call(calls[change]);
    }
}
