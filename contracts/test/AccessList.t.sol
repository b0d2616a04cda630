// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Checkpoints} from "../src/Checkpoints.sol";
import {Executor} from "../src/Executor.sol";
import {AccessList} from "../src/executor/AccessList.sol";
import {Right} from "../src/executor/RevocableGrants.sol";
import {Deployer} from "./support/Deployer.sol";
import {vm} from "./support/Test.sol";

contract AccessListTest {
    uint256 private constant PARTIES = 4;
    address private constant FRIEND = address(0xf00);
    address private constant READER = address(0xaaa);

    Executor private executor = new Deployer().newExecutor(address(0), Checkpoints(address(0)));
    bytes32 private handle;

    /// @dev The list as it is specified, with no packing: one right for each account and grantor.
    mapping(address account => mapping(address grantor => Right)) private model;

    function setUp() public {
        handle = executor.constantOf(7);
        executor.allow(handle, address(this));
        model[address(this)][address(this)] = Right.Use;
    }

    function test_onlyTheGrantorRevokes() public {
        executor.allow(handle, FRIEND);
        executor.allowRead(handle, READER);
        vm.startPrank(FRIEND);
        executor.revoke(handle, READER);
        executor.revoke(handle, address(this));
        vm.stopPrank();
        vm.assertTrue(executor.canRead(handle, READER) && executor.canUse(handle, address(this)));

        executor.revoke(handle, READER);
        vm.assertFalse(executor.canRead(handle, READER));
    }

    function test_grantingAndRevokingCannotRemoveAnothersGrant() public {
        executor.allow(handle, FRIEND);
        vm.startPrank(FRIEND);
        executor.allowRead(handle, address(this));
        executor.revoke(handle, address(this));
        vm.assertTrue(executor.canUse(handle, address(this)));
    }

    function test_aGrantCanBeRevokedByOneWhoLostTheHandle() public {
        executor.allowRead(handle, READER);
        executor.revoke(handle, address(this));
        executor.revoke(handle, READER);
        vm.assertFalse(executor.canRead(handle, READER));
    }

    function testFuzz_anyHistoryOfGrantsMatchesThePlainModel(uint256 seed) public {
        vm.recordLogs();
        for (uint256 step; step < 60; ++step) {
            seed = uint256(keccak256(abi.encode(seed)));
            (address grantor, address account) = (_party(seed), _party(seed >> 8));
            // The owner keeps its own grant, or most histories would soon have nothing to do.
            if (grantor == address(this) && account == grantor) continue;
            _step(grantor, account, Right((seed >> 16) % 3));

            Right held = _held(account);
            vm.assertEq(executor.canRead(handle, account), held != Right.None);
            vm.assertEq(executor.canUse(handle, account), held == Right.Use);
            if (held != Right.None) vm.assertTrue(model[account][_charged(account)] != Right.None);
        }
    }

    function _step(address grantor, address account, Right right) private {
        Right old = model[account][grantor];
        bool isRevocation = right == Right.None;
        bool isPermitted = isRevocation || _held(grantor) == Right.Use;
        bool changes = isPermitted && (isRevocation ? old != right : right > old);
        if (changes) model[account][grantor] = right;

        if (!isPermitted) vm.expectPartialRevert(AccessList.NotAllowed.selector);
        vm.prank(grantor);
        if (isRevocation) executor.revoke(handle, account);
        else if (right == Right.Read) executor.allowRead(handle, account);
        else executor.allow(handle, account);
        vm.assertEq(vm.getRecordedLogs().length, changes ? 1 : 0);
    }

    function _charged(address reader) private view returns (address) {
        bytes32[] memory handles = new bytes32[](1);
        handles[0] = handle;
        return executor.accessOf(reader, handles, new bytes32[][](0)).grantors[0].account;
    }

    function _held(address account) private view returns (Right best) {
        for (uint256 i; i < PARTIES; ++i) {
            if (model[account][_party(i)] > best) best = model[account][_party(i)];
        }
    }

    function _party(uint256 i) private view returns (address) {
        return i % PARTIES == 0 ? address(this) : address(uint160(0x100 + i % PARTIES));
    }
}
