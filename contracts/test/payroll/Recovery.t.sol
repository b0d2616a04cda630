// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {eint} from "../../src/Veil.sol";
import {Approvals} from "../../src/payroll/Approvals.sol";
import {Bindings} from "../../src/payroll/Bindings.sol";
import {Credit} from "../../src/payroll/Credit.sol";
import {Reissues} from "../../src/payroll/Reissues.sol";
import {Repeats} from "../../src/payroll/Repeats.sol";
import {Holder, Officers, Payment} from "../../src/payroll/Types.sol";
import {WorkerKeys} from "../../src/payroll/WorkerKeys.sol";
import {Balances} from "../../src/token/Balances.sol";
import {Token} from "../../src/token/Token.sol";
import {vm} from "../support/Test.sol";
import {Tokens} from "../support/Tokens.sol";
import {BackedOffice} from "./BackedOffice.sol";

/// @dev What follows a worker or an employer to a new key, and what does not.
/// forge-config: default.isolate = true
contract FirmRecoveryTest is BackedOffice {
    address private constant SPARE = address(0x5ba4e);

    function test_aRecoveryBringsBackEveryTokenOfTheLostKey() public {
        _pay(0, ANN, 0);
        _fund();
        _collect(ANN);
        Tokens.applyAll(token, ANN);
        _spend(ANN, BOB, 10e6);
        for (uint256 i = 1; i <= 14; ++i) {
            _advance(1, LIMIT - i);
        }
        token.wrap("gift", ANN, 5);
        int256 had = _tokens(ANN);
        _recover(ANN, ANN, SPARE);
        _assertRelayable();
        token.wrap("late", ANN, 7);
        vm.prank(SPARE);
        firm.recoverTokens(ANN, ANN, SPARE, 12);

        vm.assertEq(_tokens(ANN), 0);
        Tokens.applyAll(token, SPARE);
        _spend(SPARE, SPARE, had + 7);
        vm.assertEq(int256(dollar.balanceOf(SPARE)), had + 7);
    }

    function test_nobodyGetsTheTokensOfAKeyThatWasNotTheWorkersOwn() public {
        (address reader, address wallet) = (vm.addr(9), address(dollar));
        token.wrap("a", reader, 5);
        token.wrap("b", BOB, 5);
        _hire(wallet, SALARY, 0);
        bytes memory naming = abi.encodeCall(WorkerKeys.setKeys, (wallet, reader, SPARE, ""));
        _fails(wallet, naming, WorkerKeys.InvalidKey.selector);
        vm.prank(wallet);
        firm.setKeys(wallet, reader, SPARE, _consentToRead(9, wallet, wallet));
        vm.prank(SPARE);
        firm.recover(wallet, SPARE, "");
        // Bob stands in for Ann, and hands her back.
        _recover(ANN, ANN, BOB);
        _recover(ANN, BOB, OUTSIDER);

        _fails(
            SPARE,
            abi.encodeCall(WorkerKeys.recoverTokens, (wallet, reader, SPARE, 12)),
            WorkerKeys.InvalidKey.selector
        );
        _fails(
            OUTSIDER,
            abi.encodeCall(WorkerKeys.recoverTokens, (ANN, BOB, OUTSIDER, 12)),
            WorkerKeys.InvalidKey.selector
        );
        vm.expectPartialRevert(Balances.NotAFirm.selector);
        token.handOver(BOB, OUTSIDER, 12);
        vm.assertTrue(_tokens(reader) == 5 && _tokens(BOB) == 5);
    }

    function test_whoeverStandsInKeepsWhatItHoldsWhenItHandsAWorkerBack() public {
        address[3] memory keys = [OUTSIDER, BOSS, SPARE];
        address owner = ANN;
        for (uint256 i; i < keys.length; ++i) {
            token.wrap(_newKey(), keys[i], 5);
            if (i == 0) Tokens.applyAll(token, OUTSIDER);
            _recover(ANN, owner, keys[i]);
            owner = keys[i];
        }
        _recover(ANN, SPARE, vm.addr(9));
        vm.assertTrue(_tokens(OUTSIDER) == 5 && _tokens(BOSS) == 5 && _tokens(SPARE) == 5);
        vm.assertTrue(_tokens(vm.addr(9)) == 0);
        vm.assertFalse(firm.canRecoverTokens(ANN, OUTSIDER) || firm.canRecoverTokens(ANN, BOSS));
    }

    function test_aHelperOfTwoWorkersHandsOneBackWithoutTheOthersTokens() public {
        token.wrap("bob's", BOB, 7);
        _recover(ANN, ANN, SPARE);
        _recover(BOB, BOB, SPARE);
        _recover(ANN, SPARE, OUTSIDER);
        vm.assertTrue(_tokens(SPARE) == 7 && !firm.canRecoverTokens(ANN, SPARE));
    }

    function test_tokensFollowAWorkerThroughEveryKeyThatIsDeclaredItsOwn() public {
        token.wrap("first", ANN, 5);
        address owner = ANN;
        for (uint256 i = 1; i <= 12; ++i) {
            _recover(ANN, owner, vm.addr(100 + i));
            _assertRelayable();
            _declare(ANN, owner = vm.addr(100 + i), Holder.Worker);
            token.wrap(_newKey(), owner, 1);
            Tokens.applyAll(token, owner);
        }
        _spend(owner, owner, 17);
        vm.assertEq(dollar.balanceOf(owner), 17);

        token.wrap("own", owner, 3);
        _declare(ANN, owner, Holder.Helper);
        _recover(ANN, owner, SPARE);
        vm.assertTrue(_tokens(owner) == 3 && !firm.canRecoverTokens(ANN, owner));
    }

    function test_aUsedReferenceFollowsTheTokensAndAThiefWithTheOldKeyCanUseUpNoOther() public {
        _use(ANN, "rent");
        _recover(ANN, ANN, SPARE);
        _declare(ANN, SPARE, Holder.Worker);
        _use(SPARE, "car");
        _recover(ANN, SPARE, OUTSIDER);
        vm.expectPartialRevert(Token.KeyUsed.selector);
        _use(OUTSIDER, "rent");
        vm.expectPartialRevert(Token.KeyUsed.selector);
        _use(OUTSIDER, "car");
        _use(ANN, "next");
        _use(SPARE, "next");
        _use(OUTSIDER, "next");

        // A helper hands no tokens back, and yet the worker must not pay its rent again.
        _recover(ANN, OUTSIDER, vm.addr(9));
        vm.assertEq(token.formerUserOf(vm.addr(9), "rent"), ANN);
    }

    function test_aKeyThatIsInUseAgainKeepsWhatItGets() public {
        _recover(ANN, ANN, SPARE);
        vm.roll(vm.getBlockNumber() + 1);
        token.wrap("found", ANN, 5);
        Tokens.applyAll(token, ANN);
        _fails(
            SPARE,
            abi.encodeCall(WorkerKeys.recoverTokens, (ANN, ANN, SPARE, 12)),
            WorkerKeys.InvalidKey.selector
        );
    }

    function test_aKeyThatDepositsIsInUse() public {
        _recover(ANN, ANN, SPARE);
        vm.roll(vm.getBlockNumber() + 1);
        token.wrap("gift", ANN, 5);
        vm.assertTrue(firm.canRecoverTokens(ANN, ANN));
        _use(ANN, "savings");
        vm.assertFalse(firm.canRecoverTokens(ANN, ANN));
    }

    function test_aKeyThatCollectsOrDrawsForAnotherWorkerIsInUse() public {
        _pay(0, BOB, 0);
        _fund();
        _recover(ANN, ANN, SPARE);
        _recover(BOB, BOB, ANN);
        _recover(ANN, SPARE, BOB);
        vm.roll(vm.getBlockNumber() + 1);
        vm.prank(ANN);
        firm.collect(BOB, ANN);
        vm.assertTrue(!firm.canRecoverTokens(ANN, ANN) && firm.canRecoverTokens(BOB, BOB));
        Credit.AdvanceRequest memory request = _request(1, LIMIT - 1);
        vm.prank(BOB);
        firm.requestAdvance(request);
        vm.assertFalse(firm.canRecoverTokens(BOB, BOB));
    }

    function test_aTakeoverMovesNothingThatAnEarlierKeyHasGotSince() public {
        _recover(ANN, ANN, SPARE);
        token.wrap("gift", ANN, 5);
        _recover(ANN, SPARE, OUTSIDER);
        vm.assertEq(_tokens(ANN), 5);
    }

    function test_aHiredKeyThatSignsForAWalletIsLikeAnyOtherSigner() public {
        address wallet = address(dollar);
        vm.prank(ANN);
        firm.setKeys(ANN, ANN, wallet, "");
        vm.prank(wallet);
        firm.recover(ANN, ANN, "");
        token.wrap("savings", ANN, 5);
        bytes memory consent = _consentToRead(9, ANN, wallet);
        vm.prank(wallet);
        firm.setKeys(ANN, vm.addr(9), ANN, consent);
        vm.assertTrue(_tokens(ANN) == 5 && !firm.canRecoverTokens(ANN, ANN));

        vm.prank(ANN);
        firm.recover(ANN, ANN, "");
        _recover(ANN, ANN, SPARE);
        vm.assertEq(_tokens(SPARE), 5);
    }

    function test_aChoiceThatARelayerHeldUpDoesNotReplaceALaterOne() public {
        bytes memory held =
            _relayed(ANN, ANN_KEY, abi.encodeCall(WorkerKeys.setKeys, (ANN, ANN, OUTSIDER, "")));
        vm.prank(ANN);
        firm.setKeys(ANN, ANN, SPARE, "");
        _fails(OUTSIDER, held, Approvals.NotSignedBy.selector);
    }

    function test_aRecoveryAddressMustBeAbleToHelp() public {
        address[3] memory useless = [ANN, address(firm), address(token)];
        for (uint256 i; i < useless.length; ++i) {
            _fails(
                ANN,
                abi.encodeCall(WorkerKeys.setKeys, (ANN, ANN, useless[i], "")),
                WorkerKeys.InvalidKey.selector
            );
        }
    }

    function test_aNewReaderGetsNoAdvanceThatWasAskedForBefore() public {
        _fund();
        eint open = _ask(_request(LIMIT, 0));
        vm.prank(ANN);
        firm.setKeys(ANN, vm.addr(9), address(0), _consentToRead(9, ANN, ANN));
        _assertUnsettled(open, Credit.StaleHeadroom.selector);
    }

    function test_aWorkersSecretIsKeptOnceFromTheEmployerAndForTheSpare() public {
        for (uint256 value = 5; value < 7; ++value) {
            bytes memory half = _seal(value, 8, Bindings.worker(ANN));
            vm.prank(ANN);
            firm.keepSecret(ANN, [half, half]);
        }
        _recover(ANN, ANN, SPARE);
        vm.assertEq(_open(firm.secretOf(ANN)[1], SPARE), 5);
        vm.assertFalse(_canRead(firm.secretOf(ANN)[1], address(this)));
    }

    function test_aNewEmployerGetsEveryLineOfAnEarlierRegisterAndNoOtherInput() public {
        Payment[] memory payments = new Payment[](2);
        eint bonus = _pay(0, ANN, 123)[14];
        payments[0] = _last();
        _pay(_day(0), _items(BOB, [uint32(1), 2, 3, 4, 5, 6, 7, 8], 0));
        payments[1] = _last();
        _setSalary(SALARY + 1, 0);
        _do(_handover(Officers(vm.addr(77), address(0), SPARE), [uint256(77), 0]));
        vm.assertFalse(_canRead(bonus, SPARE));
        vm.prank(SPARE);
        firm.showPayments(2027, new uint16[](2), payments);
        vm.assertTrue(
            _open(bonus, SPARE) == 123 && _open(firm.salaryAt(ANN, 1), SPARE) == int256(SALARY)
        );
        eint[] memory lines = _posting(BOB).inputs;
        _assertGrantedAsOneList(lines, SPARE);
        for (uint256 i; i < 8; ++i) {
            vm.assertEq(_open(lines[i], SPARE), int256(i + 1));
        }
        vm.assertFalse(_canRead(_posting(BOB).payslip[5], SPARE));

        payments[0].account = OUTSIDER;
        _fails(
            SPARE,
            abi.encodeCall(Reissues.showPayments, (2027, new uint16[](2), payments)),
            Repeats.UnknownPayment.selector
        );
    }

    function _use(address owner, bytes32 key) private {
        vm.prank(owner);
        token.wrap(key, BOB, 0);
    }

    function _declare(address account, address key, Holder holder) private {
        vm.prank(key);
        firm.declareKey(account, holder);
    }

    function _recover(address account, address owner, address spare) private {
        vm.prank(owner);
        firm.setKeys(account, owner, spare, "");
        vm.prank(spare);
        firm.recover(account, spare, "");
    }
}
