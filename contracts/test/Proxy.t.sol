// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Veil} from "../src/Veil.sol";
import {Proxy} from "../src/upgrades/Proxy.sol";
import {Releases} from "../src/upgrades/Releases.sol";
import {Upgradeable} from "../src/upgrades/Upgradeable.sol";
import {Network} from "./support/Network.sol";
import {vm} from "./support/Test.sol";

contract Counter is Upgradeable {
    uint256 private immutable _step;
    address public owner;
    uint256 public count;

    error NotOwner();

    constructor(uint256 step) {
        _step = step;
    }

    function raise() external {
        require(msg.sender == owner, NotOwner());
        count += _step;
    }

    function _initialize(address, Releases, bytes calldata arguments) internal override {
        (owner, count) = (Veil.creator(), abi.decode(arguments, (uint256)));
    }
}

contract ProxyTest is Network {
    Releases private names = new Releases(new bytes32[](0), new address[](0), "");
    Counter private counter;

    function setUp() public {
        _release(new Counter(1));
        counter = _create("counter");
    }

    function test_storageOutlivesEachRelease() public {
        counter.raise();
        _release(new Counter(10));
        counter.raise();
        _release(new Counter(100));
        counter.raise();
        vm.assertEq(counter.count(), 5_111);
        vm.expectPartialRevert(Counter.NotOwner.selector);
        vm.prank(address(0xbad));
        counter.raise();
    }

    function test_neitherAProxyNorItsCodeCanBeInitializedLater() public {
        Counter[2] memory targets = [counter, Counter(names.codeOf("counter"))];
        for (uint256 i; i < targets.length; ++i) {
            vm.expectPartialRevert(Upgradeable.AlreadyInitialized.selector);
            targets[i].initialize(address(decryption), names, abi.encode(0));
        }
    }

    function test_whoeverCreatedTheReleasesCannotChangeThem() public {
        vm.expectPartialRevert(Releases.NotCommittees.selector);
        names.release("counter", address(this));
    }

    function test_noProxyIsMadeForANameWithoutCode() public {
        vm.expectPartialRevert(Proxy.UnknownName.selector);
        _create("other");
    }

    function _release(Counter code) private {
        vm.prank(names.committees());
        names.release("counter", address(code));
    }

    function _create(bytes32 name) private returns (Counter) {
        bytes memory arguments = abi.encode(decryption, names, name, abi.encode(5_000));
        return Counter(appRegistry.create(type(Proxy).creationCode, arguments, 0));
    }
}
