// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {eint} from "../../src/Veil.sol";
import {References} from "../../src/token/References.sol";
import {vm} from "../support/Test.sol";
import {BackedOffice} from "./BackedOffice.sol";

/// @dev The secrets that key the token's references.
/// forge-config: default.isolate = true
contract TokenReferencesTest is BackedOffice {
    address private constant SPARE = address(0x5ba7e);
    address private constant READER = address(0x7eade7);

    function test_theFirstSecretStaysAndOnlyItsAccountAndItsReadersOpenIt() public {
        _keep(ANN, ANN, 7);
        _keep(ANN, ANN, 9);
        (eint[2] memory own,) = token.secretsOf(ANN);
        vm.assertTrue(_open(own[0], ANN) == 7 && _open(own[1], ANN) == 8);
        vm.assertFalse(_canRead(own[0], BOSS) || _canRead(own[1], READER));
        vm.prank(ANN);
        token.setReader(READER);
        vm.assertTrue(_canRead(own[0], READER) && _canRead(own[1], READER));
    }

    function test_anHeirOpensWhatItsFormerKeyHadThenAndKeepsItsOwnFromThatKey() public {
        _keep(ANN, ANN, 7);
        _keep(SPARE, SPARE, 20);
        vm.roll(block.number + 1);
        vm.startPrank(address(firm));
        token.handOver(ANN, SPARE, 0);
        token.handOver(OUTSIDER, SPARE, 0);
        vm.stopPrank();
        _keep(OUTSIDER, OUTSIDER, 30);
        (eint[2] memory own, eint[2][] memory inherited) = token.secretsOf(SPARE);
        vm.assertEq(inherited.length, 1);
        vm.assertTrue(_open(inherited[0][0], SPARE) == 7 && _open(inherited[0][1], SPARE) == 8);
        vm.assertFalse(_canRead(own[0], ANN));
    }

    function test_aFirmsSecretIsOnlyForItsOfficers() public {
        bytes[2] memory halves = _halves(OUTSIDER, 1);
        vm.expectPartialRevert(References.NotADepositor.selector);
        vm.prank(OUTSIDER);
        token.keepSecret(address(firm), halves);
        vm.expectPartialRevert(References.NotADepositor.selector);
        vm.prank(OUTSIDER);
        token.keepSecret(ANN, halves);
        _keep(address(firm), BOSS, 7);
        (eint[2] memory own,) = token.secretsOf(address(firm));
        vm.assertEq(_open(own[0], BOSS), 7);
    }

    function _keep(address account, address caller, uint256 value) private {
        bytes[2] memory halves = _halves(caller, value);
        vm.prank(caller);
        token.keepSecret(account, halves);
    }

    function _halves(address caller, uint256 value) private returns (bytes[2] memory) {
        return [_sealForToken(value, 8, caller), _sealForToken(value + 1, 8, caller)];
    }
}
