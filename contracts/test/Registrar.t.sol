// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Rosters} from "../src/committees/Rosters.sol";
import {Registrar} from "../src/executor/Registrar.sol";
import {Restores} from "../src/lib/Restores.sol";
import {Council} from "./support/Council.sol";
import {vm} from "./support/Test.sol";

contract RegistrarTest is Council {
    address private constant STOLEN = address(0x5701e);
    address private constant NEXT = address(0x2e87);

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
        require(executor.quotaOf(address(this)).capacityMs == 2);
    }

    function test_onlyPresentNominationsOfThoseWhoSitCount() public {
        uint256 threshold = _found();
        vm.expectPartialRevert(Registrar.NotKeyNode.selector);
        executor.nominate(NEXT, 0);
        _nominate(NEXT, 0, 2);
        _nominate(STOLEN, 1, 2);
        _enact(_replace(Rosters.Role.KeyNode, 0, 1));
        _holdCeremony();
        _nominate(NEXT, 2, threshold + 1);
        require(executor.registrar() == STOLEN);
        _nominate(NEXT, 0, 1);
        require(executor.registrar() == NEXT);

        vm.prank(_sitting(Rosters.Role.KeyNode).members[0]);
        vm.expectPartialRevert(Registrar.StaleNomination.selector);
        executor.nominate(STOLEN, 0);
    }

    function test_aRestoreVoidsEveryNomination() public {
        uint256 threshold = _found();
        _nominate(NEXT, 0, threshold - 1);
        vm.etch(Restores.MARK, hex"5f545f5260205ff3");
        vm.store(Restores.MARK, 0, bytes32(uint256(2 ** 50)));
        _nominate(NEXT, threshold - 1, threshold);
        require(executor.registrar() == STOLEN);
        _nominate(NEXT, 0, threshold - 1);
        require(executor.registrar() == NEXT && executor.round() == 2 ** 50 + 1);
    }

    function test_aKeyThatComesBackMeetsNoneOfItsOldNominations() public {
        uint256 threshold = _found();
        _nominate(NEXT, 0, threshold);
        _nominate(STOLEN, 0, threshold);
        _nominate(NEXT, 0, 1);
        require(executor.registrar() == STOLEN);
    }

    function test_neitherNobodyNorTheContractItselfCanBeNamed() public {
        _found();
        address[2] memory keys = [address(0), address(executor)];
        for (uint256 i; i < keys.length; ++i) {
            vm.prank(_sitting(Rosters.Role.KeyNode).members[0]);
            vm.expectPartialRevert(Registrar.InvalidNominee.selector);
            executor.nominate(keys[i], 0);
        }
    }

    function _found() private returns (uint256 threshold) {
        _holdCeremony();
        return _sitting(Rosters.Role.KeyNode).threshold;
    }

    function _nominate(address key, uint256 first, uint256 end) private {
        address[] memory nodes = _sitting(Rosters.Role.KeyNode).members;
        uint64 round = executor.round();
        for (uint256 seat = first; seat < end; ++seat) {
            vm.prank(nodes[seat]);
            executor.nominate(key, round);
        }
    }

    function _grantAs(address key, uint64 capacityMs) private {
        vm.prank(key);
        executor.setQuota(address(this), capacityMs, 0);
    }

    function _registrar() internal pure override returns (address) {
        return STOLEN;
    }
}
