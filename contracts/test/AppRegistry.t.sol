// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {AppRegistry} from "../src/AppRegistry.sol";
import {Veil} from "../src/Veil.sol";
import {Network} from "./support/Network.sol";
import {vm} from "./support/Test.sol";

contract Owned {
    address public immutable owner;

    error TooLarge();

    constructor(address decryption, uint16 size) {
        Veil.connect(decryption);
        owner = Veil.creator();
        require(size <= 10_000, TooLarge());
    }
}

contract AppRegistryTest is Network {
    address private constant ANN = address(0xa);

    function test_the_record_names_the_code_and_the_creator_whom_the_app_knows() public {
        vm.prank(ANN);
        address app = _create(address(decryption), 100, 0);
        (address creator, bytes32 codeHash) = appRegistry.originOf(app);
        vm.assertTrue(creator == ANN && Owned(app).owner() == ANN);
        vm.assertEq(codeHash, keccak256(type(Owned).creationCode));
    }

    function test_repeating_a_creation_gives_the_same_app() public {
        address app = _create(address(decryption), 100, 0);
        vm.assertTrue(_create(address(decryption), 100, 0) == app);
        vm.assertTrue(_create(address(decryption), 100, "another") != app);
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
        vm.expectPartialRevert(Owned.TooLarge.selector);
        _create(address(decryption), 10_001, 0);
    }

    function _create(address network, uint16 size, bytes32 salt) private returns (address) {
        bytes memory arguments = abi.encode(network, size);
        return appRegistry.create(type(Owned).creationCode, arguments, salt);
    }
}
