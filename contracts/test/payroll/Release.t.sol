// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {eint} from "../../src/Veil.sol";
import {AccessList} from "../../src/executor/AccessList.sol";
import {EarlierSums} from "../../src/payroll/EarlierSums.sol";
import {Firm} from "../../src/payroll/Firm.sol";
import {Founding} from "../../src/payroll/Founding.sol";
import {Fundings} from "../../src/payroll/Fundings.sol";
import {Holds} from "../../src/payroll/Holds.sol";
import {Idempotency} from "../../src/payroll/Idempotency.sol";
import {Staffing} from "../../src/payroll/Staffing.sol";
import {Rates, Worker} from "../../src/payroll/Types.sol";
import {Token} from "../../src/token/Token.sol";
import {OldFirm, oldFirmsCode} from "../support/FirstRelease.sol";
import {vm} from "../support/Test.sol";
import {Tokens} from "../support/Tokens.sol";
import {EarlierOffice} from "./EarlierOffice.sol";

/// @dev A firm and a token that the code of 0.2.0 has made and used, and then this code.
contract FirmReleaseTest is EarlierOffice {
    address private constant SPARE = address(0x5ba4e);
    int256 private constant NET_PAY = int256(SALARY) * NET_RATE;

    /// @dev Bob has collected a pay and lost his key. Ann has uncollected pay and a debt.
    /// One withdrawal was paid and one waits, and a run is due.
    function setUp() public override {
        super.setUp();
        token.wrap("first", address(firm), 100_000e6);
        firm.takeDeposits();
        _pay(0, ANN, 0);
        _pay(0, BOB, 0);
        _do(_withdrawing("paid", BOSS, 100));
        _fund();
        _advance(300, LIMIT - 300);
        vm.startPrank(BOB);
        _send(abi.encodeWithSignature("collect(address,bytes32[])", BOB, new eint[](0)));
        _send(abi.encodeWithSignature("setKeys(address,address,address)", BOB, BOB, SPARE));
        vm.startPrank(SPARE);
        _send(abi.encodeWithSignature("recover(address,address)", BOB, SPARE));
        vm.stopPrank();
        _do(_withdrawing("waits", OUTSIDER, 700));
        _pay(1, BOB, 0);
        token.wrap("second", address(firm), 5e6);
        token.wrap("gift", ANN, 9);
        _evaluate();
    }

    function test_aKeyThatWasRecoveredUnderEarlierCodeKeepsItsTokensOnceItIsUsed() public {
        _releaseThisCode();
        vm.assertTrue(firm.canRecoverTokens(BOB, BOB));
        Tokens.applyAll(token, BOB);
        vm.assertFalse(firm.canRecoverTokens(BOB, BOB));
    }

    function test_aWalletThatRecoveredUnderEarlierCodeGetsWhatWasCreditedToIt() public {
        address wallet = address(dollar);
        vm.startPrank(ANN);
        _send(abi.encodeWithSignature("setKeys(address,address,address)", ANN, ANN, wallet));
        vm.startPrank(wallet);
        _send(abi.encodeWithSignature("recover(address,address)", ANN, wallet));
        vm.stopPrank();
        _releaseThisCode();
        token.wrap("instalments", wallet, 5);
        bytes memory consent = _consentToRead(9, ANN, wallet);
        vm.prank(wallet);
        firm.setKeys(ANN, vm.addr(9), address(0), consent);
        Tokens.applyAll(token, wallet);
        vm.assertEq(_open(token.confidentialBalanceOf(wallet), vm.addr(9)), 5);
    }

    function test_everyFigureIsTheSameAndWhatWasDoneStaysDone() public {
        bytes32 before = _figures();
        _releaseThisCode();
        vm.assertEq(_figures(), before);
        _refuse(_withdrawing("paid", BOSS, 100), Idempotency.AlreadyDone.selector);
        vm.assertEq(_pay(0, ANN, 0).length, 0);
        vm.assertTrue(_collect(ANN) == NET_PAY && _collect(ANN) == 0);
        vm.expectPartialRevert(Token.KeyUsed.selector);
        token.deposit("first", address(firm), 100_000e6);
    }

    function test_whatWasDueIsHeldAndAllMoneyCanBeTakenOut() public {
        eint request = _ask(_request(5, LIMIT - 305));
        (bytes memory funding, bytes memory step) =
            (_finalizing(_requestFunding()), _approved(_dismissal(ANN)));
        _releaseThisCode();
        _settle(request);
        _fails(OUTSIDER, funding, Fundings.StaleTreasury.selector);
        funding = _finalizing(_requestFunding());
        _fails(OUTSIDER, funding, Holds.RunHeld.selector);
        _releaseHolds();
        _send(funding);
        _send(step);
        firm.takeDeposits();
        _do(_withdrawing("rest", BOSS, uint256(_free() / CENT)));
        vm.assertEq(_fund(), 0);
        _collect(ANN);
        vm.startPrank(SPARE);
        firm.collect(BOB, SPARE);
        firm.recoverTokens(BOB, BOB, SPARE, 12);
        vm.stopPrank();
        _remitAll();

        address[4] memory parties = [ANN, SPARE, BOSS, OUTSIDER];
        for (uint256 i; i < 8; ++i) {
            address owner = i < 4 ? parties[i] : _payee(i - 4);
            Tokens.applyAll(token, owner);
            _spend(owner, owner, _tokens(owner));
        }
        vm.assertEq(dollar.balanceOf(address(token)), 0);
        vm.assertEq(int256(dollar.balanceOf(ANN)), NET_PAY + 305 * CENT + 9);
        vm.assertEq(int256(dollar.balanceOf(SPARE)), 2 * NET_PAY);
        vm.assertEq(int256(dollar.balanceOf(OUTSIDER)), 700 * CENT);
    }

    function test_aHugeProfileThatEarlierCodeStoredStopsNoPayslip() public {
        Staffing.NewProfile[] memory profiles = new Staffing.NewProfile[](1);
        (profiles[0].account, profiles[0].text) = (ANN, new bytes(300_000));
        _do(abi.encodeCall(Staffing.setProfiles, (profiles)));
        _releaseThisCode();
        vm.assertEq(firm.profilesOf{gas: 100_000}(_only(ANN))[0].text.length, 0);
    }

    function test_aWaitingWithdrawalCanBeReadAndCalledOff() public {
        _releaseThisCode();
        firm.showFunds();
        vm.assertEq(_open(firm.pendingWithdrawal().amount, address(this)), 700 * CENT);
        int256 before = _treasury();
        vm.prank(BOSS);
        firm.callOffWithdrawal("waits");
        vm.assertEq(_treasury(), before + 700 * CENT);
    }

    function test_payThatWasBuriedUnderPaymentsIsSummedUpWithOrWithoutTheLogs() public {
        for (uint256 day = 2; day < 102; ++day) {
            this.pay(day);
        }
        _fund();
        eint[] memory sums = firm.sumsOf(ANN, 0);
        _releaseThisCode();
        _fails(
            OUTSIDER,
            abi.encodeCall(EarlierSums.sumUp, (ANN, firm.sumsOf(BOB, 0))),
            AccessList.NotKept.selector
        );
        for (uint256 calls = 1; calls < 3; ++calls) {
            _evaluate();
            uint256 snapshot = vm.snapshotState();
            for (uint256 i; i < calls; ++i) {
                firm.sumUp(ANN, calls == 1 ? sums : new eint[](0));
                _assertRelayable();
            }
            vm.assertEq(_collect(ANN), 101 * NET_PAY - 300 * CENT);
            vm.revertToState(snapshot);
        }
    }

    /// @dev A call of its own, so that its memory is freed.
    function pay(uint256 day) external {
        _pay(day, ANN, 0);
        if (day % 25 == 0) _fund();
    }

    function test_aFirmThatEarlierCodeMovedDoubtsAllOldPayOnceItsPredecessorHires() public {
        bytes memory code = oldFirmsCode();
        vm.prank(BOSS);
        OldFirm old =
            OldFirm(appRegistry.create(code, abi.encode(decryption, Rates(0, 0, 0, 0), 2027), 0));
        backing = "";
        _found(address(old));
        _do(abi.encodeCall(Founding.finishMove, (NEW_YEAR)));
        _releaseThisCode();
        vm.assertEq(firm.predecessorUnaccountedFrom(), type(uint64).max);

        OldFirm.Hire[] memory hires = new OldFirm.Hire[](1);
        hires[0].worker = ANN;
        vm.startPrank(BOSS);
        old.hire(0, 0, hires);
        old.dismiss(ANN);
        vm.stopPrank();
        vm.assertEq(firm.predecessorUnaccountedFrom(), 1);
        vm.roll(100);
        _do(abi.encodeCall(Founding.correctFirstDay, (NEW_YEAR)));
        vm.assertEq(firm.predecessorUnaccountedFrom(), 100);
    }

    function _earlierCode() internal pure override returns (string memory, string[] memory list) {
        list = new string[](5);
        (list[0], list[1], list[2], list[3], list[4]) =
        ("Readers", "Staff", "Views", "Payments", "Office");
        return ("4cd33282", list);
    }

    function _releaseThisCode() internal override {
        _fails(BOSS, abi.encodeCall(Holds.dues, ()), Firm.UnknownFunction.selector);
        super._releaseThisCode();
    }

    function _figures() private view returns (bytes32) {
        bytes memory all = abi.encode(firm.summary(), firm.pendingWithdrawal(), firm.payees());
        all = abi.encode(all, _runOf(1), _runOf(2), firm.members(0, 9));
        all = abi.encode(
            all, token.totalSupply(), token.asset(), token.movementOf(address(this), "gift")
        );
        for (uint256 i; i < 2; ++i) {
            address account = i == 0 ? ANN : BOB;
            (Worker memory worker,) = firm.workerOf(account);
            (eint funded, eint collected,) = firm.uncollectedOf(account);
            all = abi.encode(all, worker, firm.sumsOf(account, 0), funded, collected);
        }
        return keccak256(all);
    }
}
