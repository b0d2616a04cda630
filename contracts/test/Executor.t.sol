// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Checkpoints} from "../src/Checkpoints.sol";
import {Executor} from "../src/Executor.sol";
import {AccessList} from "../src/executor/AccessList.sol";
import {Interpreter} from "../src/executor/Interpreter.sol";
import {Handles} from "../src/lib/Handles.sol";
import {Deployer} from "./support/Deployer.sol";
import {vm} from "./support/Test.sol";

/// @dev `setUp` is one transaction and each test another, so transient rights end between them.
contract ExecutorTest {
    address private constant STRANGER = address(0xbad);
    address private constant FRIEND = address(0xf00);

    Executor private executor = new Deployer().newExecutor(address(0), Checkpoints(address(0)));
    bytes32 private kept;
    bytes32 private dropped;

    function setUp() public {
        kept = executor.input("kept", address(this), 4);
        executor.allow(kept, address(this));
        executor.allowTransient(kept, FRIEND);
        dropped = executor.neg(kept);
    }

    function test_transientRightsEndWithTheTransaction() public view {
        vm.assertTrue(executor.canUse(kept, address(this)));
        vm.assertFalse(executor.canUse(dropped, address(this)));
        vm.assertFalse(executor.canUse(kept, FRIEND));
    }

    function test_aTransientRightAllowsComputingButNotDecrypting() public {
        executor.allowTransient(kept, FRIEND);
        vm.prank(FRIEND);
        executor.neg(kept);
        vm.assertFalse(executor.canRead(kept, FRIEND));
    }

    function test_aStrangerCanDoNothingWithAHandle() public {
        _assertPowerless(STRANGER, kept);
    }

    function test_theRegistrarCanNeitherReadNorUseAHandle() public {
        address registrar = address(0x4e6);
        executor = new Deployer().newExecutor(registrar, Checkpoints(address(0)));
        vm.startPrank(registrar);
        executor.setQuota(registrar, 1_000, 0);
        executor.setQuota(address(this), 1_000, 0);
        vm.stopPrank();
        setUp();
        vm.assertFalse(executor.canRead(kept, registrar));
        _assertPowerless(registrar, kept);
    }

    function test_aReaderCanNeitherComputeNorGrant() public {
        executor.allowRead(kept, FRIEND);
        vm.assertTrue(executor.canRead(kept, FRIEND));
        _assertPowerless(FRIEND, kept);
    }

    function test_aPermanentReaderCanNeitherComputeNorGrant() public {
        bytes32[] memory list = new bytes32[](1);
        list[0] = kept;
        executor.allowReadForever(list, FRIEND);
        vm.assertTrue(executor.canRead(kept, FRIEND));
        _assertPowerless(FRIEND, kept);
    }

    function test_aPublicHandleCanBeReadButNotUsed() public {
        executor.makePublic(kept);
        vm.assertTrue(executor.canRead(kept, STRANGER));
        _assertPowerless(STRANGER, kept);
    }

    function testFuzz_anInventedHandleIsNoOperand(bytes32 handle) public {
        vm.assume(handle != kept);
        _assertPowerless(address(this), handle);
    }

    function test_repeatingAnotherContractsOperationGivesAnotherHandle() public {
        executor.allow(dropped = executor.neg(kept), address(this));
        executor.allow(kept, FRIEND);
        vm.startPrank(FRIEND);
        vm.assertTrue(executor.neg(kept) != dropped);
        vm.assertFalse(executor.canUse(dropped, FRIEND));
    }

    function test_aCopiedInputGivesAnotherHandle() public {
        vm.assertEq(executor.input("kept", address(this), 4), kept);
        vm.assertTrue(executor.input("kept", STRANGER, 4) != kept);
        vm.assertTrue(executor.input("kept", address(this), 5) != kept);
        vm.prank(STRANGER);
        vm.assertTrue(executor.input("kept", address(this), 4) != kept);
        vm.assertFalse(executor.canUse(kept, STRANGER));
    }

    function test_aHandleDoesNotDependOnTheBlock() public {
        vm.roll(1_000);
        vm.warp(2_000);
        vm.assertEq(executor.neg(kept), dropped);
    }

    function testFuzz_anInputHasOneToEightLimbs(uint8 limbs) public {
        if (limbs == 0 || limbs > 8) vm.expectPartialRevert(Handles.WidthOutOfRange.selector);
        executor.input("", address(this), limbs);
    }

    function test_anOversizedInputIsRefused() public {
        vm.expectPartialRevert(Interpreter.InputTooLong.selector);
        executor.input(new bytes(1537), address(this), 4);
    }

    /// @dev Multiplies until refused: the refusal must come exactly when decoding would fail.
    function testFuzz_everyHandleThatExistsCanBeDecoded(uint16[8] calldata factors) public {
        (bytes32 handle, uint256 limbs, uint256 bound) = (kept, 4, 255);
        for (uint256 i; i < factors.length; ++i) {
            limbs += factors[i] < 256 ? 0 : 1;
            bound *= factors[i] % 256 + factors[i] / 256;
            bool isDecodable = limbs <= 8 && bound <= 2 ** 42;
            try executor.mul(handle, factors[i]) returns (bytes32 product) {
                vm.assertTrue(isDecodable);
                vm.assertEq(uint56(uint256(product)), limbs << 48 | bound);
                handle = product;
            } catch {
                vm.assertFalse(isDecodable);
                return;
            }
        }
    }

    function test_aSumOrAFoldPastTheBoundIsRefused() public {
        bytes32 full = executor.constantOf(1);
        for (uint256 i; i < 42; ++i) {
            full = executor.add(full, full);
        }
        bytes32 one = executor.constantOf(1);
        vm.expectRevert(abi.encodeWithSelector(Handles.BoundOverflow.selector, 2 ** 42 + 1));
        executor.sub(full, one);

        bytes32 wide = executor.input("", address(this), 6);
        vm.expectPartialRevert(Handles.BoundOverflow.selector);
        executor.fold(wide);
    }

    function _assertPowerless(address account, bytes32 handle) private {
        vm.startPrank(account);
        bytes32 own = executor.constantOf(1);
        bytes32[] memory list = new bytes32[](2);
        (list[0], list[1]) = (own, handle);
        bytes[13] memory calls = [
            abi.encodeCall(executor.add, (own, handle)),
            abi.encodeCall(executor.add, (handle, own)),
            abi.encodeCall(executor.sub, (own, handle)),
            abi.encodeCall(executor.sub, (handle, own)),
            abi.encodeCall(executor.neg, (handle)),
            abi.encodeCall(executor.mul, (handle, 1)),
            abi.encodeCall(executor.fold, (handle)),
            abi.encodeCall(executor.allow, (handle, account)),
            abi.encodeCall(executor.allowRead, (handle, account)),
            abi.encodeCall(executor.allowTransient, (handle, account)),
            abi.encodeCall(executor.markAwaited, (handle)),
            abi.encodeCall(executor.allowReadForever, (list, account)),
            abi.encodeCall(executor.makePublic, (handle))
        ];
        bytes memory refusal =
            abi.encodeWithSelector(AccessList.NotAllowed.selector, handle, account);
        for (uint256 i; i < calls.length; ++i) {
            (bool succeeded, bytes memory reason) = address(executor).call(calls[i]);
            vm.assertFalse(succeeded);
            vm.assertEq(keccak256(reason), keccak256(refusal));
        }
    }
}
