// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {AppRegistry} from "../src/AppRegistry.sol";
import {Payroll} from "../src/apps/Payroll.sol";
import {PayRuns} from "../src/apps/payroll/PayRuns.sol";
import {Network} from "./support/Network.sol";
import {vm} from "./support/Test.sol";

contract AppRegistryTest is Network {
    address private constant ANN = address(0xa);

    function test_the_record_names_the_code_and_the_creator_who_is_the_employer() public {
        vm.prank(ANN);
        address firm = _create(address(decryption), 100, 0);
        (address creator, bytes32 codeHash) = appRegistry.originOf(firm);
        vm.assertTrue(creator == ANN && Payroll(firm).employer() == ANN);
        vm.assertEq(codeHash, keccak256(type(Payroll).creationCode));
    }

    function test_repeating_a_creation_gives_the_same_app() public {
        address firm = _create(address(decryption), 100, 0);
        vm.assertTrue(_create(address(decryption), 100, 0) == firm);
        vm.assertTrue(_create(address(decryption), 100, "another") != firm);
    }

    function test_nobody_can_take_the_address_of_anothers_app() public {
        vm.prank(ANN);
        address anns = _create(address(decryption), 100, 0);
        vm.assertTrue(_create(address(decryption), 100, 0) != anns);
    }

    function test_an_app_cannot_be_wired_to_another_network() public {
        vm.expectPartialRevert(AppRegistry.WrongNetwork.selector);
        _create(address(0xbad), 100, 0);
    }

    function test_a_constructors_refusal_reaches_the_creator() public {
        vm.expectPartialRevert(PayRuns.RatesAboveWholePay.selector);
        _create(address(decryption), 10_001, 0);
    }

    function _create(address network, uint16 federal, bytes32 salt) private returns (address) {
        bytes memory arguments = abi.encode(network, PayRuns.Rates(federal, 0, 0, 0), 2027);
        return appRegistry.create(type(Payroll).creationCode, arguments, salt);
    }
}
