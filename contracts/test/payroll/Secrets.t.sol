// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {eint} from "../../src/Veil.sol";
import {Bindings} from "../../src/payroll/Bindings.sol";
import {Secrets} from "../../src/payroll/Secrets.sol";
import {Staffing} from "../../src/payroll/Staffing.sol";
import {State} from "../../src/payroll/State.sol";
import {Officers} from "../../src/payroll/Types.sol";
import {vm} from "../support/Test.sol";
import {BackedOffice} from "./BackedOffice.sol";

contract FirmSecretsTest is BackedOffice {
    function test_theKeyOfProposalsIsKeptOnceAndEndsWithItsOfficers() public {
        _appoint(7);
        eint first = _keepKey(5);
        vm.assertEq(_open(_keepKey(6), vm.addr(7)), 5);
        vm.assertFalse(_canRead(first, OUTSIDER));

        _appoint(9);
        eint second = _keepKey(6);
        vm.assertEq(_open(second, vm.addr(9)), 6);
        vm.assertFalse(_canRead(second, vm.addr(7)) || _canRead(first, vm.addr(9)));
        vm.assertEq(firm.keyChangesOf(_only(address(firm)))[0], uint256(2));
    }

    function test_noStepKeepsAKeyForTheOfficersThatItAppoints() public {
        bytes memory half = _seal(5, 8, Bindings.worker(address(firm)));
        _refuse(
            abi.encodeCall(Secrets.keepProposalKey, ([half, half])), State.NotAnOfficer.selector
        );
    }

    function test_ofTwoRenewalsOnlyTheFirstCountsAndItVoidsOnlyALoneEmployersApprovals() public {
        (bytes memory first, bytes memory second) = (_renewal("", "a"), _renewal("", "b"));
        _send(first);
        _fails(OUTSIDER, second, State.StaleTerms.selector);

        _appoint(7);
        (first, second) = (_renewal("a", "c"), _renewal("a", "d"));
        _send(first);
        _send(second);
        vm.assertEq(bytes32(firm.profilesOf(_only(ANN))[0].text), bytes32("c"));
    }

    function _renewal(bytes memory from, bytes memory to) private returns (bytes memory) {
        Staffing.NewProfile[] memory profiles = new Staffing.NewProfile[](1);
        bytes32[] memory replaced = new bytes32[](1);
        (profiles[0].account, profiles[0].text, replaced[0]) = (ANN, to, keccak256(from));
        return _approved(abi.encodeCall(Staffing.renewProfiles, (profiles, replaced)));
    }

    function _appoint(uint256 key) private {
        _do(_handover(Officers(BOSS, vm.addr(key), vm.addr(8)), [BOSS_KEY, key]));
        signers[1] = key;
    }

    function _keepKey(uint64 value) private returns (eint) {
        bytes memory half = _seal(value, 8, Bindings.worker(address(firm)));
        vm.prank(BOSS);
        firm.keepProposalKey([half, half]);
        return firm.secretOf(address(firm))[1];
    }
}
