// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {KnownIssues} from "../support/KnownIssues.sol";
import {vm} from "../support/Test.sol";
import {BackedOffice} from "./BackedOffice.sol";

contract FirmKnownIssuesTest is BackedOffice, KnownIssues {
    // A limit: see docs/limits.md.
    function test_expectedToFail_aStrangerCannotSendTheStepOfACommandThatWasKilled() public {
        bytes memory step = _approved(_dismissal(ANN));
        vm.warp(block.timestamp + 59 minutes);
        vm.prank(OUTSIDER);
        _expectToFail(!_try(step));
    }

    // A limit: see docs/limits.md.
    function test_expectedToFail_aFirmCannotHireSomebodyWhoHasNeverHeardOfIt() public {
        _expectToFail(!_try(_approved(_hiring(OUTSIDER, SALARY, 0))));
    }

    // A limit: see docs/limits.md. No such flaw is known, so the test calls as the firm.
    function test_expectedToFail_aFirmsCodeCannotMoveTheTokensOfSomebodyWhoNeverDealtWithIt()
        public
    {
        token.wrap("savings", OUTSIDER, 700e6);
        vm.prank(address(firm));
        try token.handOver(OUTSIDER, BOSS, 1) {} catch {}
        _expectToFail(_tokens(BOSS) == 0);
    }
}
