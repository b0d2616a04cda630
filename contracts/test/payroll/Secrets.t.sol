// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {eint} from "../../src/Veil.sol";
import {Bindings} from "../../src/payroll/Bindings.sol";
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
