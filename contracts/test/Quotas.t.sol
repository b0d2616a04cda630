// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Executor} from "../src/Executor.sol";
import {Quotas} from "../src/executor/Quotas.sol";
import {Registrar} from "../src/executor/Registrar.sol";
import {Deployer} from "./support/Deployer.sol";
import {Network} from "./support/Network.sol";
import {vm} from "./support/Test.sol";
import {Ran} from "./support/Trace.sol";

contract QuotasTest is Network {
    address private constant SPONSOR = address(0x5905);
    address private constant OTHER = address(0xf00);
    bytes private constant CONSTANT = hex"01010000000000000001";

    function setUp() public {
        vm.roll(10);
        vm.recordLogs();
    }

    function test_withNoRegistrarEveryProgramIsCoveredAndEveryoneHasQuota() public {
        executor = new Deployer().newExecutor(address(0), checkpoints);
        _run(CONSTANT, false);
        vm.assertEq(_latest().id, 0);
        vm.assertTrue(executor.grantorOf(OTHER).hasQuota);
        vm.expectPartialRevert(Registrar.NotRegistrar.selector);
        vm.prank(address(0));
        executor.setQuota(OTHER, 1, 1);
    }

    function test_onlyTheRegistrarSetsQuotasAndPrices() public {
        vm.expectPartialRevert(Registrar.NotRegistrar.selector);
        executor.setQuota(address(this), 1, 1);
        vm.expectPartialRevert(Registrar.NotRegistrar.selector);
        executor.offerQuota(OTHER, 1, 1);
        vm.expectPartialRevert(Registrar.NotRegistrar.selector);
        executor.setPrices(Quotas.Prices(1, 1, 1));
    }

    function test_eachOperationHasItsPriceAndAProgramCostsAnAdditionAtLeast() public {
        _setQuota(address(this), 1_000, 0);
        bytes32 value = executor.input("", OTHER, 1);
        executor.mul(executor.fold(value), 2);
        executor.markAwaited(value);
        vm.assertEq(_available(), 1_000 - 50 - 25 - 25 - 5);

        _setPrices(1, 10, 100);
        executor.neg(executor.mul(executor.input("", OTHER, 1), 2));
        vm.assertEq(_available(), 895 - 111);
    }

    function test_eachMarkBeyondAProgramsOperationsCostsAnAddition() public {
        _setQuota(address(this), 1_000, 0);
        _run(bytes.concat(CONSTANT, hex"070000"), true);
        vm.assertEq(_available(), 995);
        _run(bytes.concat(CONSTANT, hex"070000070000070000"), true);
        vm.assertEq(_available(), 995 - 15);
    }

    function test_aProgramIsCoveredAsAWholeOrPaysNothing() public {
        _setQuota(address(this), 9, 0);
        _run(bytes.concat(CONSTANT, hex"040000"), true);
        vm.assertTrue(_latest().id != 0 && _available() == 9);
        _run(CONSTANT, true);
        vm.assertTrue(_latest().id == 0 && _available() == 4);
    }

    function test_aBucketRefillsUpToItsCapacity() public {
        _setQuota(address(this), 60, 7);
        executor.input("", OTHER, 1);
        vm.warp(3);
        vm.assertEq(_available(), 24);
        vm.warp(1_000);
        vm.assertEq(_available(), 60);
    }

    function testFuzz_nothingThatTheRegistrarSetsMakesAProgramRevert(
        uint64[2] memory bucket,
        uint32[3] memory prices,
        uint40 time
    ) public {
        _setQuota(address(this), bucket[0], bucket[1]);
        _setPrices(prices[0] | 1, prices[1] | 1, prices[2] | 1);
        vm.warp(uint256(time) + 1);
        executor.neg(executor.mul(executor.input("", OTHER, 1), 2));
    }

    function test_bestEffortProgramsAreNumberedInEachBlockWithoutGaps() public {
        _setQuota(address(this), 5, 0);
        _run(CONSTANT, false);
        _run(CONSTANT, true);
        _run(CONSTANT, true);
        vm.roll(11);
        _run(CONSTANT, true);
        Ran[] memory ran = _programs();
        vm.assertEq(ran[0].id, 10 << 32);
        vm.assertEq(ran[1].id, 0);
        vm.assertEq(ran[2].id, 10 << 32 | 1);
        vm.assertEq(ran[3].id, 11 << 32);
    }

    function test_sponsoringTakesTheConsentOfBothAndEitherEndsIt() public {
        _setQuota(SPONSOR, 100, 0);
        _agree(true);
        _assertSponsor(address(this), false);
        executor.nameSponsor(SPONSOR);
        _assertSponsor(SPONSOR, true);
        _agree(false);
        _assertSponsor(address(this), false);
        _agree(true);
        executor.nameSponsor(address(0));
        _assertSponsor(address(this), false);
        vm.assertEq(executor.quotaOf(SPONSOR).availableMs, 95);
    }

    function test_readsAreChargedToTheAppIfItsSponsorHasNoQuota() public {
        _agree(true);
        executor.nameSponsor(SPONSOR);
        vm.assertEq(executor.grantorOf(address(this)).account, address(this));
        vm.assertFalse(executor.grantorOf(address(this)).hasQuota);
    }

    function test_aDebtIsPaidOnceButAlwaysNamed() public {
        bytes32 owed = executor.mul(executor.input("", OTHER, 1), 2);
        _setQuota(address(this), 79, 0);
        executor.add(owed, owed);
        vm.assertTrue(_latest().id != 0);

        _setQuota(address(this), 85, 0);
        bytes32 clean = executor.add(owed, owed);
        vm.assertEq(_available(), 5);
        executor.sub(owed, clean);
        Ran memory ran = _latest();
        vm.assertTrue(ran.id == 0 && ran.buildsOn.length == 1 && ran.buildsOn[0] == 10 << 32 | 1);
    }

    function test_payingOneProgramPaysNoOtherOfItsBlock() public {
        bytes32[] memory owed = new bytes32[](450);
        for (uint64 i; i < owed.length; ++i) {
            owed[i] = executor.constantOf(i);
        }
        _setQuota(address(this), 4_500, 0);
        for (uint256 i; i < owed.length; ++i) {
            executor.neg(owed[i]);
        }
        vm.assertEq(_available(), 0);
    }

    function test_aDebtEndsWithItsBlocksBestEffortCheckpoint() public {
        bytes32 recorded = executor.input("", OTHER, 1);
        vm.roll(11);
        bytes32 unrecorded = executor.input("", OTHER, 2);
        vm.roll(12);
        _record(10);
        _setQuota(address(this), 100, 0);
        executor.add(recorded, unrecorded);
        vm.assertEq(_latest().buildsOn.length, 2);
        vm.assertEq(_available(), 45);
    }

    function test_aSaturatedDebtIsNeverAffordable() public {
        bytes32 value = executor.constantOf(0);
        for (uint256 i; i < 40; ++i) {
            value = executor.add(executor.neg(value), executor.mul(value, 1));
        }
        _setQuota(address(this), type(uint64).max, 0);
        executor.neg(value);
        vm.assertTrue(_latest().id != 0);
    }

    /// @dev The other account makes a heavy debt, and tries to attach it to this contract's right.
    function test_nobodyCanBurdenARightByGrantingItAgain() public {
        vm.startPrank(OTHER);
        bytes32 value = executor.constantOf(1);
        vm.stopPrank();
        _setQuota(OTHER, 5, 0);
        vm.startPrank(OTHER);
        executor.allow(executor.constantOf(1), address(this));
        _run(CONSTANT, false);
        executor.allow(value, address(this));
        executor.allowTransient(value, address(this));
        vm.stopPrank();
        executor.neg(value);
        vm.assertEq(_latest().buildsOn.length, 0);
    }

    function _assertSponsor(address sponsor, bool hasQuota) private {
        _run(CONSTANT, true);
        Ran memory ran = _latest();
        vm.assertTrue(ran.sponsor == sponsor && (ran.id == 0) == hasQuota);
        Quotas.Grantor memory grantor = executor.grantorOf(address(this));
        vm.assertTrue(grantor.account == sponsor && grantor.hasQuota == hasQuota);
    }

    function _agree(bool isAgreed) private {
        vm.prank(SPONSOR);
        executor.setSponsorship(address(this), isAgreed);
    }

    function _setPrices(uint32 addMs, uint32 mulMs, uint32 inputMs) private {
        vm.prank(REGISTRAR);
        executor.setPrices(Quotas.Prices(addMs, mulMs, inputMs));
    }

    function _available() private view returns (uint256) {
        return executor.quotaOf(address(this)).availableMs;
    }

    function _registrar() internal pure override returns (address) {
        return REGISTRAR;
    }
}
