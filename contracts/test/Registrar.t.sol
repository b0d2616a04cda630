// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Executor} from "../src/Executor.sol";
import {Registrar} from "../src/Registrar.sol";
import {Rosters} from "../src/committees/Rosters.sol";
import {Council} from "./support/Council.sol";
import {vm} from "./support/Test.sol";

contract RegistrarTest is Council {
    address private constant STOLEN = address(0x5701e);
    address private constant NEXT = address(0x2e87);

    Registrar private _seat;
    Executor private _governed;

    function test_aThresholdOfKeyNodesTakesAStolenRegistrarsPowerAway() public {
        uint256 threshold = _found();
        _nominate(NEXT, 0, threshold - 1);
        _nominate(NEXT, 0, 1);
        _grantAs(STOLEN, 1);
        vm.expectPartialRevert(Registrar.NotRegistrar.selector);
        _grantAs(NEXT, 2);

        _nominate(NEXT, threshold - 1, threshold + 1);
        _grantAs(NEXT, 2);
        vm.expectPartialRevert(Registrar.NotRegistrar.selector);
        _grantAs(STOLEN, 3);
        require(_governed.quotaOf(address(this)).capacityMs == 2);
    }

    function test_onlyPresentNominationsOfThoseWhoSitCount() public {
        uint256 threshold = _found();
        vm.expectPartialRevert(Registrar.NotKeyNode.selector);
        _seat.nominate(NEXT, 0);
        _nominate(NEXT, 0, 2);
        _nominate(STOLEN, 1, 2);
        _enact(_replace(Rosters.Role.KeyNode, 0, 1));
        _holdCeremony();
        _nominate(NEXT, 2, threshold + 1);
        require(_seat.registrarKey() == STOLEN);
        _nominate(NEXT, 0, 1);
        require(_seat.registrarKey() == NEXT);

        vm.prank(_sitting(Rosters.Role.KeyNode).members[0]);
        vm.expectPartialRevert(Registrar.StaleNomination.selector);
        _seat.nominate(STOLEN, 0);
    }

    function _found() private returns (uint256 threshold) {
        _holdCeremony();
        _seat = new Registrar(committees, STOLEN);
        _governed = new Executor(address(_seat), checkpoints);
        return _sitting(Rosters.Role.KeyNode).threshold;
    }

    function _nominate(address key, uint256 first, uint256 end) private {
        address[] memory nodes = _sitting(Rosters.Role.KeyNode).members;
        for (uint256 seat = first; seat < end; ++seat) {
            vm.prank(nodes[seat]);
            _seat.nominate(key, 0);
        }
    }

    function _grantAs(address key, uint64 capacityMs) private {
        vm.prank(key);
        _seat.forward(
            address(_governed), abi.encodeCall(_governed.setQuota, (address(this), capacityMs, 0))
        );
    }
}
