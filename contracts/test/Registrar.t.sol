// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Rosters} from "../src/committees/Rosters.sol";
import {Council} from "./support/Council.sol";
import {vm} from "./support/Test.sol";

contract RegistrarTest is Council {
    error StillTheRegistrar();

    // Known issue: registrar-cannot-be-replaced
    function test_expectedToFail_theKeyNodesCanTakeAStolenRegistrarsPowerAway() public {
        _holdCeremony();
        Rosters.Change memory change;
        (change.names, change.codes) = (new bytes32[](1), new address[](1));
        (change.names[0], change.codes[0]) = ("registrar", address(this));
        _enact(change);
        vm.expectPartialRevert(StillTheRegistrar.selector);
        this.assertGrantsNoQuota();
    }

    function assertGrantsNoQuota() external {
        vm.prank(_registrar());
        try executor.setQuota(address(0xbad), 1, 1) {
            revert StillTheRegistrar();
        } catch {}
    }

    function _registrar() internal pure override returns (address) {
        return address(0x5701e);
    }
}
