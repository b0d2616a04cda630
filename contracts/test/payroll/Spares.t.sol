// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Founding} from "../../src/payroll/Founding.sol";
import {Offices} from "../../src/payroll/Offices.sol";
import {State} from "../../src/payroll/State.sol";
import {Officers} from "../../src/payroll/Types.sol";
import {vm} from "../support/Test.sol";
import {Tokens} from "../support/Tokens.sol";
import {BackedOffice} from "./BackedOffice.sol";

/// @dev An officer loses its key.
/// forge-config: default.isolate = true
contract FirmSparesTest is BackedOffice {
    uint256 private constant APPROVER_KEY = 7;
    uint256 private constant SPARE_KEY = 8;

    address private approver = vm.addr(APPROVER_KEY);
    address private spare = vm.addr(SPARE_KEY);

    function setUp() public override {
        super.setUp();
        _do(abi.encodeCall(Founding.setPayees, ([BOSS, BOSS, BOSS, BOSS, BOSS, BOSS])));
        _do(_handover(Officers(BOSS, approver, address(this)), [BOSS_KEY, APPROVER_KEY]));
        signers[1] = APPROVER_KEY;
        token.wrap("savings", BOSS, 5);
    }

    function test_theEmployersSpareRunsTheFirmUnderTheSameApprover() public {
        _deposit(1e9);
        _do(_withdrawing("out", BOSS, 700));
        bytes memory step = _approved(_dismissal(ANN));
        _takeOver(BOSS, false);
        vm.assertFalse(_try(step));
        vm.assertTrue(_treasury() == 1e9 && firm.payees()[0] == spare && _tokens(BOSS) == 5);
        signers = [SPARE_KEY, 0];
        vm.assertFalse(_try(_approved(_dismissal(ANN))));
        signers[1] = APPROVER_KEY;
        _do(_dismissal(ANN));
        _fails(
            BOSS, abi.encodeCall(Offices.nameSpare, (OUTSIDER, true)), State.NotAnOfficer.selector
        );
    }

    function test_theApproversSpareGetsItsOfficeAndNothingElse() public {
        token.wrap("own", approver, 9);
        _name(approver, true);
        vm.prank(spare);
        firm.takeOver(approver, spare);
        Officers memory found = firm.summary().officers;
        vm.assertTrue(found.employer == BOSS && found.approver == spare);
        vm.assertTrue(found.reader == address(this) && _tokens(approver) == 9);
    }

    function test_theTokensOfThatMomentFollowIfTheEmployerSaidSo() public {
        for (uint256 i; i < 14; ++i) {
            _spend(OUTSIDER, BOSS, 0);
        }
        _takeOver(BOSS, true);
        vm.assertTrue(_tokens(spare) == 5 && firm.creditsToFetch() == 2);
        _spend(OUTSIDER, BOSS, 0);
        firm.fetchCredits();
        vm.assertEq(Tokens.credits(token, spare).length, 14);
        token.wrap("later", BOSS, 7);
        _fails(spare, abi.encodeCall(Offices.fetchCredits, ()), Offices.NothingToFetch.selector);
    }

    function test_noSpareOutlivesItsNamingOrItsOfficer() public {
        bytes memory taking = abi.encodeCall(Offices.takeOver, (BOSS, spare));
        _name(BOSS, true);
        vm.prank(BOSS);
        firm.nameSpare(address(0), true);
        _fails(spare, taking, Offices.NotTheSpare.selector);
        _name(BOSS, true);
        _do(_handover(Officers(approver, BOSS, address(this)), [APPROVER_KEY, BOSS_KEY]));
        _fails(spare, taking, Offices.NotTheSpare.selector);
    }

    function test_oneSpareCannotTakeBothOffices() public {
        _fails(
            BOSS, abi.encodeCall(Offices.nameSpare, (approver, true)), Offices.InvalidSpare.selector
        );
        _name(approver, false);
        _takeOver(BOSS, false);
        _fails(
            spare,
            abi.encodeCall(Offices.takeOver, (approver, spare)),
            Offices.InvalidOfficers.selector
        );
    }

    function test_theThiefOfOneKeyCannotLockItsOfficerOut() public {
        _name(BOSS, true);
        vm.prank(BOSS);
        firm.nameSpare(OUTSIDER, true);
        _fails(
            BOSS, abi.encodeCall(Offices.agreeToSpare, (OUTSIDER)), Offices.SpareNotNamed.selector
        );
        _fails(
            OUTSIDER,
            abi.encodeCall(Offices.takeOver, (BOSS, OUTSIDER)),
            Offices.NotTheSpare.selector
        );
        vm.prank(spare);
        firm.takeOver(BOSS, spare);
        _fails(
            approver,
            abi.encodeCall(Offices.agreeToSpare, (OUTSIDER)),
            Offices.SpareNotNamed.selector
        );
    }

    function _name(address officer, bool takesTokens) private {
        vm.prank(officer);
        firm.nameSpare(spare, takesTokens);
        vm.prank(officer == BOSS ? approver : BOSS);
        firm.agreeToSpare(spare);
    }

    function _takeOver(address officer, bool takesTokens) private {
        _name(officer, takesTokens);
        vm.prank(spare);
        firm.takeOver(officer, address(this));
    }
}
