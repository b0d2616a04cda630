// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Executor} from "../src/Executor.sol";
import {Registrar} from "../src/Registrar.sol";
import {Rosters} from "../src/committees/Rosters.sol";
import {Restores} from "../src/lib/Restores.sol";
import {Council} from "./support/Council.sol";
import {KnownIssues} from "./support/KnownIssues.sol";
import {vm} from "./support/Test.sol";

contract RegistrarTest is Council, KnownIssues {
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

    function test_aRestoreVoidsEveryNomination() public {
        uint256 threshold = _found();
        _nominate(NEXT, 0, threshold - 1);
        vm.etch(Restores.MARK, hex"5f545f5260205ff3");
        vm.store(Restores.MARK, 0, bytes32(uint256(2 ** 50)));
        _nominate(NEXT, threshold - 1, threshold);
        require(_seat.registrarKey() == STOLEN);
        _nominate(NEXT, 0, threshold - 1);
        require(_seat.registrarKey() == NEXT && _seat.round() == 2 ** 50 + 1);
    }

    function test_aKeyThatComesBackMeetsNoneOfItsOldNominations() public {
        uint256 threshold = _found();
        _nominate(NEXT, 0, threshold);
        _nominate(STOLEN, 0, threshold);
        _nominate(NEXT, 0, 1);
        require(_seat.registrarKey() == STOLEN);
    }

    function test_neitherNobodyNorTheContractItselfCanBeNamed() public {
        _found();
        address[2] memory keys = [address(0), address(_seat)];
        for (uint256 i; i < keys.length; ++i) {
            vm.prank(_sitting(Rosters.Role.KeyNode).members[0]);
            vm.expectPartialRevert(Registrar.InvalidNominee.selector);
            _seat.nominate(keys[i], 0);
        }
    }

    // Known issue: registrar-cannot-be-replaced
    function test_expectedToFail_anExecutorThatNamesTheKeyItselfHeedsTheKeyNodesToo() public {
        uint256 threshold = _found();
        Executor existing = new Executor(STOLEN, checkpoints);
        _nominate(NEXT, 0, threshold);
        vm.prank(STOLEN);
        try existing.setQuota(STOLEN, 1, 0) {} catch {}
        _expectToFail(existing.quotaOf(STOLEN).capacityMs == 0);
    }

    function _found() private returns (uint256 threshold) {
        _holdCeremony();
        _seat = new Registrar(committees, STOLEN);
        _governed = new Executor(address(_seat), checkpoints);
        return _sitting(Rosters.Role.KeyNode).threshold;
    }

    function _nominate(address key, uint256 first, uint256 end) private {
        address[] memory nodes = _sitting(Rosters.Role.KeyNode).members;
        uint64 round = _seat.round();
        for (uint256 seat = first; seat < end; ++seat) {
            vm.prank(nodes[seat]);
            _seat.nominate(key, round);
        }
    }

    function _grantAs(address key, uint64 capacityMs) private {
        vm.prank(key);
        _seat.forward(
            address(_governed), abi.encodeCall(_governed.setQuota, (address(this), capacityMs, 0))
        );
    }
}
