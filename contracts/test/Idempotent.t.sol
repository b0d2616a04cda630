// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {eint} from "../src/Veil.sol";
import {Advances} from "../src/apps/payroll/Advances.sol";
import {Idempotent} from "../src/apps/payroll/Idempotent.sol";
import {Firm} from "./support/Firm.sol";
import {vm} from "./support/Test.sol";

contract IdempotentTest is Firm {
    function test_aDepositIsMadeOnceForEachKey() public {
        payroll.fund("january", _encrypt(100));
        bytes memory again = _encrypt(100);
        _expectAlreadyDone();
        payroll.fund("january", again);
        payroll.fund("february", again);
    }

    function test_aReferenceTakesOneAmount() public {
        payroll.fund(bytes32(bytes.concat(bytes16("january"), bytes16("$100"))), _encrypt(100));
        bytes memory other = _encrypt(250);
        vm.expectRevert(abi.encodeWithSignature("ReferenceUsed(uint64)", block.number));
        payroll.fund(bytes32(bytes.concat(bytes16("january"), bytes16("$250"))), other);
    }

    function test_aRepeatedRestartDoesNotUndoWhatCameBetween() public {
        payroll.restartTreasury("statement", _encrypt(100));
        _pay(1, ANN, 0);
        bytes memory again = _encrypt(100);
        _expectAlreadyDone();
        payroll.restartTreasury("statement", again);
    }

    function test_aSettledAdvanceIsNotRequestedAgainEvenAfterAPay() public {
        eint check = _requestAdvance("rent", 100, LIMIT - 100);
        payroll.settleAdvance(check, _attest(check));
        _pay(1, ANN, 0);
        (uint64 version, eint headroom) = payroll.creditOf(ANN);
        _expectAlreadyDone();
        vm.prank(ANN);
        payroll.requestAdvance("rent", version, headroom, "", "");
    }

    function test_anUnsettledAdvanceMayBeRequestedAgainAndOnlyOneSettles() public {
        eint first = _requestAdvance("rent", 100, LIMIT - 100);
        eint second = _requestAdvance("rent", 100, LIMIT - 100);
        payroll.settleAdvance(second, _attest(second));
        bytes memory signatures = _attest(first);
        (uint64 version,) = payroll.creditOf(ANN);
        vm.expectRevert(abi.encodeWithSelector(Advances.StaleHeadroom.selector, version));
        payroll.settleAdvance(first, signatures);
    }

    function test_aWorkerCannotUseUpTheEmployersKey() public {
        eint check = _requestAdvance("january", 100, LIMIT - 100);
        payroll.settleAdvance(check, _attest(check));
        payroll.fund("january", _encrypt(100));
    }

    function _expectAlreadyDone() private {
        vm.expectRevert(abi.encodeWithSelector(Idempotent.AlreadyDone.selector, block.number));
    }
}
