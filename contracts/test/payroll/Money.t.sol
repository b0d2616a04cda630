// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Veil, eint} from "../../src/Veil.sol";
import {Backing} from "../../src/payroll/Backing.sol";
import {Bindings} from "../../src/payroll/Bindings.sol";
import {Collecting} from "../../src/payroll/Collecting.sol";
import {Credit} from "../../src/payroll/Credit.sol";
import {Founding} from "../../src/payroll/Founding.sol";
import {Fundings} from "../../src/payroll/Fundings.sol";
import {Idempotency} from "../../src/payroll/Idempotency.sol";
import {Payments} from "../../src/payroll/Payments.sol";
import {Reversals} from "../../src/payroll/Reversals.sol";
import {State} from "../../src/payroll/State.sol";
import {Treasury} from "../../src/payroll/Treasury.sol";
import {WorkerKeys} from "../../src/payroll/WorkerKeys.sol";
import {Balances} from "../../src/token/Balances.sol";
import {Token} from "../../src/token/Token.sol";
import {Releases} from "../../src/upgrades/Releases.sol";
import {vm} from "../support/Test.sol";
import {Tokens} from "../support/Tokens.sol";
import {BackedOffice} from "./BackedOffice.sol";
import {Witness} from "./Office.sol";

/// @dev Code that asks a token for money. It can run behind a proxy, or leave any code in its place.
contract Minter {
    constructor(address, bytes memory disguise) {
        assembly {
            if mload(disguise) { return(add(disguise, 32), mload(disguise)) }
        }
    }

    function initialize(address decryption, address, bytes calldata) external {
        Veil.connect(decryption);
    }

    function mint(Token token) external {
        token.credit(msg.sender, Veil.asEint(1).allowTransient(address(token)));
    }
}

contract FirmMoneyTest is BackedOffice {
    int256 private constant NET_PAY = int256(SALARY) * NET_RATE;
    int256 private constant RESERVE = int256(LIMIT) * CENT;

    function test_aWorkerIsPaidCollectsAndUnwrapsAndEachPayeeGetsItsShare() public {
        _deposit(20_000e6);
        _pay(0, ANN, 12_345);
        _pay(_day(0), _items(BOB, [uint32(100), 1, 2, 3, 4, 5, 6, 7], 0));
        vm.assertTrue(_collect(ANN) == 0 && _tokens(_payee(0)) == 0);
        _fund();
        _remitAll();

        int256[6] memory rates = [int256(2_200), 500, 620, 400, 0, 0];
        for (uint256 i; i < 6; ++i) {
            vm.assertEq(_tokens(_payee(i)), 512_345 * rates[i] + int256(i + 1) * CENT);
        }
        vm.assertEq(_treasury(), 20_000e6 - (512_345 + 128) * CENT);
        vm.assertEq(_reserved(), RESERVE);
        vm.assertTrue(_collect(BOB) == 107 * CENT && _collect(BOB) == 0);
        vm.assertEq(_collect(ANN), 512_345 * NET_RATE);
        vm.assertFalse(_canRead(token.confidentialBalanceOf(ANN), address(this)));
        vm.assertEq(Tokens.credits(token, ANN).length, 0);

        vm.startPrank(ANN);
        Token.Proof memory proof;
        (proof.balance, proof.carries) = (token.confidentialBalanceOf(ANN), new bytes[](2));
        proof.rest = _encrypt(0, 8, address(token), ANN);
        proof.carries[0] = proof.carries[1] = _encrypt(0, 7, address(token), ANN);
        eint check = token.unwrap("all", ANN, uint64(uint256(512_345 * NET_RATE)), proof);
        token.finalize(ANN, check, _attest(check));
        vm.assertEq(int256(dollar.balanceOf(ANN)), 512_345 * NET_RATE);
    }

    function test_aPayeeSeesLimbsThatFollowFromTheTotalAlone() public {
        bytes32[2] memory seen;
        for (uint256 i; i < 2; ++i) {
            uint256 snapshot = vm.snapshotState();
            _pay(0, ANN, i == 0 ? 255 : 0);
            _pay(0, BOB, i == 0 ? 255 : 510);
            _pay(_day(1), _items(ANN, [0, i == 0 ? uint32(255) : 0, 0, 0, 0, 0, 0, 0], 0));
            _pay(_day(1), _items(BOB, [0, i == 0 ? uint32(255) : 510, 0, 0, 0, 0, 0, 0], 0));
            _fund();
            seen[i] =
                keccak256(abi.encode(_openLimbs(Tokens.credits(token, _payee(0))[0], _payee(0))));
            vm.revertToState(snapshot);
        }
        vm.assertEq(seen[0], seen[1]);
    }

    function test_onlyAGenuineFirmTakesOrCredits() public {
        Minter code = new Minter(address(0), "");
        Releases own = new Releases(_listOf("payroll"), _only(address(code)), "");
        Minter proxy = Minter(_proxy(own, "payroll", ""));
        vm.expectPartialRevert(Balances.NotAFirm.selector);
        proxy.mint(token);

        address[4] memory callers = [BOSS, address(proxy), _copyOf(address(firm)), address(token)];
        eint treasury = firm.summary().treasury;
        for (uint256 i; i < callers.length; ++i) {
            vm.startPrank(callers[i]);
            vm.expectPartialRevert(Balances.NotAFirm.selector);
            token.credit(BOSS, treasury);
            vm.expectPartialRevert(Balances.NotAFirm.selector);
            token.take();
        }
    }

    function test_aFirmNamesOnlyAGenuineTokenAndPayeesThatCanBeCredited() public {
        address code = address(new Minter(address(0), ""));
        address foreign = _proxy(new Releases(_listOf("token"), _only(code), ""), "token", "");
        address[5] memory tokens =
            [address(0), address(dollar), address(firm), foreign, _copyOf(address(token))];
        bytes memory proxy = _artifact("Proxy");
        for (uint256 i; i < tokens.length; ++i) {
            backing = abi.encode(tokens[i], _payees(0));
            vm.expectPartialRevert(Founding.NotAToken.selector);
            appRegistry.create(proxy, _founding(address(0)), 0);
        }
        address[6] memory payees = _payees(0);
        for (uint256 i; i < 2; ++i) {
            payees[5] = i == 0 ? address(0) : address(token);
            _refuse(abi.encodeCall(Founding.setPayees, (payees)), Backing.InvalidPayee.selector);
            _refuse(_withdrawing("key", payees[5], 1), Backing.InvalidPayee.selector);
        }
    }

    function test_noDepositIsTakenOnTrustOrTwiceAndNoStrangerMakesAFundingStale() public {
        _refuse(_depositing(_newKey(), 1, false), Treasury.HasToken.selector);
        _refuse(_depositing(_newKey(), 1, true), Treasury.HasToken.selector);
        _deposit(RESERVE + 5);
        firm.takeDeposits();
        bytes memory finalize = _finalizing(_requestFunding());
        token.wrap("gift", address(firm), 7);
        _fails(OUTSIDER, abi.encodeCall(Treasury.takeDeposits, ()), State.NotAnOfficer.selector);
        _send(finalize);
        firm.takeDeposits();
        vm.assertEq(_free(), 12);
    }

    function test_aFundingWithAnyFalseOrMissingWitnessPaysNobody() public {
        _deposit(20_000e6);
        _pay(0, ANN, 0);
        _pay(_day(0), _items(BOB, [uint32(100), 1, 2, 3, 4, 5, 6, 7], 0));
        for (uint256 i; i < 9; ++i) {
            Witness[] memory witnesses = _witnesses();
            witnesses[i].value = 1e12;
            _fails(BOSS, _finalizing(_requestFunding(witnesses)), UNKNOWN_SIGNER);
        }
        _fails(BOSS, _requesting(_alone(uint256(_free()))), Veil.ForeignInput.selector);
        eint[] memory checks = _requestFunding();
        vm.assertEq(checks.length, 1);
        _fails(BOSS, _finalizing(new eint[](0)), Fundings.StaleTreasury.selector);
        _send(_finalizing(checks));
        _fails(BOSS, _finalizing(checks), Fundings.StaleTreasury.selector);
    }

    function test_whateverChangesBetweenAProofAndItsFinalizationVoidsIt() public {
        _deposit(20_000e6);
        _pay(0, ANN, 0);
        bytes memory finalize = _finalizing(_requestFunding());
        bytes[5] memory changes = [
            _paying(_day(0), _bonus(BOB, 0)),
            abi.encodeCall(Reversals.reverse, (0, _last())),
            _newLimit(LIMIT + 1),
            _withdrawing("key", BOSS, 1),
            _dismissal(ANN)
        ];
        for (uint256 i; i < changes.length; ++i) {
            uint256 snapshot = vm.snapshotState();
            _do(changes[i]);
            _fails(BOSS, finalize, Fundings.StaleTreasury.selector);
            vm.revertToState(snapshot);
        }
        _refuse(abi.encodeCall(Founding.setPayees, (_payees(6))), Founding.RunsDue.selector);
        _send(finalize);
        _refuse(changes[1], Reversals.NotDue.selector);
    }

    function test_aProofDoesNotOutliveAFundingAndShowingItAgainBringsNoTreasuryBack() public {
        _fund();
        bytes memory empty = _sealBatch(_witnesses(), Bindings.firm());
        _send(_finalizing(firm.requestFunding(firm.summary().treasury, empty, false, 0)));
        (eint basis, bytes memory old) = (firm.summary().treasury, _finalizing(_requestFunding()));
        _send(_finalizing(firm.requestFunding(basis, empty, false, 0)));
        vm.assertFalse(eint.unwrap(firm.summary().treasury) == eint.unwrap(basis));
        _fails(BOSS, old, Fundings.StaleTreasury.selector);
    }

    function test_paidPayIsCollectedWhateverTheEmployerDoesNext() public {
        _pay(0, BOB, 0);
        _fund();
        vm.assertEq(_collect(BOB), NET_PAY);
        _pay(1, BOB, 0);
        _fund();
        _pay(2, BOB, 1);
        _startYear(2028);
        _pay(400, BOB, 2);
        _reverse(0, _last());
        _pay(_day(401), _items(BOB, [uint32(9), 0, 0, 0, 0, 0, 0, 0], 0));
        _do(_dismissal(BOB));
        vm.prank(BOSS);
        firm.revokeAccess(address(token));
        vm.assertTrue(_free() < 0);
        vm.assertEq(_collect(BOB), 2 * NET_PAY + NET_RATE);
        _fund();
        vm.assertEq(_collect(BOB), 9 * CENT);
    }

    function test_onlyItsOwnerCollectsForAWorkerAndTheMoneyGoesToAKey() public {
        _pay(0, ANN, 0);
        _fund();
        bytes memory collect = abi.encodeCall(Collecting.collect, (ANN, ANN));
        _fails(BOSS, collect, State.NotTheWorker.selector);
        _refuse(collect, State.NotTheWorker.selector);

        address wallet = address(dollar);
        vm.prank(ANN);
        firm.setKeys(ANN, ANN, wallet, "");
        _fails(
            wallet,
            abi.encodeCall(WorkerKeys.recover, (ANN, wallet, "")),
            WorkerKeys.InvalidKey.selector
        );
        vm.prank(wallet);
        firm.recover(ANN, vm.addr(9), _consentToRead(9, ANN, wallet));
        _fails(OUTSIDER, _relayed(ANN, ANN_KEY, collect), State.NotTheWorker.selector);
        vm.prank(wallet);
        firm.collect(ANN, wallet);
        vm.assertTrue(_tokens(wallet) == NET_PAY && _tokens(ANN) + _tokens(vm.addr(9)) == 0);
    }

    function test_anAdvanceIsMoneyFromAFundedReserveAndTheTreasuryShowsNothingOfIt() public {
        _assertCannotDraw(Credit.LimitNotFunded.selector);
        vm.assertEq(_fund(), RESERVE);
        eint treasury = firm.summary().treasury;
        _advance(30_000, 70_000);
        _advance(5, 69_995);
        vm.assertEq(_tokens(ANN), 30_005 * CENT);
        vm.assertEq(eint.unwrap(firm.summary().treasury), eint.unwrap(treasury));

        _pay(0, ANN, 0);
        _assertCannotDraw(State.RepaymentDue.selector);
        _fund();
        _collect(ANN);
        vm.assertEq(_tokens(ANN), NET_PAY);
        eint pending = _ask(_request(LIMIT, 0));
        _do(_newLimit(1));
        _assertUnsettled(pending, Credit.StaleHeadroom.selector);
        _assertCannotDraw(Credit.LimitNotFunded.selector);
        vm.assertEq(_free(), RESERVE - CENT);
    }

    function test_aLimitThatIsCutUnderADebtFreesNothingAndADismissalFreesAllButTheDebt() public {
        _fund();
        _advance(80_000, 20_000);
        _do(_newLimit(1));
        vm.assertEq(_free(), -CENT);
        _setSalary(50_000, 2_500);
        _pay(0, ANN, 0);
        _fund();
        _do(_dismissal(ANN));
        vm.assertEq(_free(), 20_001 * CENT);
        // The instalment came back, so she has her whole net pay beside the advance.
        _collect(ANN);
        vm.assertEq(_tokens(ANN), 80_000 * CENT + 50_000 * NET_RATE);
    }

    function test_aWithdrawalIsPaidOnceAndOnlyFromWhatIsFree() public {
        _deposit(RESERVE + 100 * CENT);
        bytes memory call = _withdrawing("a", BOSS, 101);
        _fails(address(this), call, State.NotApproved.selector);
        _do(call);
        _fails(BOSS, _finalizing(_requestFunding()), UNKNOWN_SIGNER);
        _refuse(_withdrawing("b", BOSS, 60), Treasury.WithdrawalWaiting.selector);
        _do(abi.encodeCall(Treasury.callOffWithdrawal, ("a")));
        _do(_withdrawing("b", BOSS, 60));
        vm.assertTrue(_fund() == 0 && _fund() == 0);
        vm.assertTrue(_tokens(BOSS) == 60 * CENT && _free() == 40 * CENT);
        _refuse(_withdrawing("b", BOSS, 1), Idempotency.AlreadyDone.selector);
    }

    function test_noMoreRunsAreDueThanOneTransactionCanFund() public {
        for (uint256 day; day < 32; ++day) {
            this.payItemised(day);
        }
        _refuse(_paying(_day(32), _bonus(BOB, 0)), Payments.TooManyRunsDue.selector);
        _requestFunding();
        vm.assertLe(vm.lastCallGas().used, 2 ** 23);
    }

    /// @dev A call of its own, so that its memory is freed.
    function payItemised(uint256 day) external {
        _pay(_day(day), _items(BOB, [uint32(1), 1, 1, 1, 1, 1, 1, 1], 0));
    }

    /// @dev The registry's record is of another constructor, and the code is the very same.
    function _copyOf(address genuine) private returns (address copy) {
        copy =
            appRegistry.create(type(Minter).creationCode, abi.encode(decryption, genuine.code), 0);
        vm.assertEq(copy.codehash, genuine.codehash);
    }
}
