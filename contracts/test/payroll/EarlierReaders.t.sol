// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Wallet} from "../../lab/Wallet.sol";
import {eint} from "../../src/Veil.sol";
import {Disclosures} from "../../src/payroll/Disclosures.sol";
import {EarlierReaders} from "../../src/payroll/EarlierReaders.sol";
import {Founding} from "../../src/payroll/Founding.sol";
import {Fundings} from "../../src/payroll/Fundings.sol";
import {Offices} from "../../src/payroll/Offices.sol";
import {State} from "../../src/payroll/State.sol";
import {Holder, NET, Officers} from "../../src/payroll/Types.sol";
import {WorkerKeys} from "../../src/payroll/WorkerKeys.sol";
import {Balances} from "../../src/token/Balances.sol";
import {Keys} from "../../src/token/Keys.sol";
import {Token} from "../../src/token/Token.sol";
import {vm} from "../support/Test.sol";
import {Tokens} from "../support/Tokens.sol";
import {EarlierOffice} from "./EarlierOffice.sol";

/// @dev Wallets whose readers got their money under the code of 45467612, and then this code.
contract FirmEarlierReadersTest is EarlierOffice {
    uint256 private constant OLD_KEY = 9;
    address private constant SPARE = address(0x5ba4e);

    address private wallet = address(new Wallet(BOSS));
    address private other = address(new Wallet(BOSS));
    address private old = vm.addr(OLD_KEY);
    address private next = vm.addr(10);

    function setUp() public override {
        super.setUp();
        token.wrap("withheld", old, 500);
        Tokens.applyAll(token, old);
    }

    function test_aLeakedReaderCanDoNothingWithItsWalletsTokens() public {
        _employ(wallet, true);
        Token.Proof memory proof;
        (proof.balance, proof.carries) = (token.confidentialBalanceOf(old), new bytes[](4));
        proof.rest = _sealFor(address(token), 0, 8, old);
        for (uint256 i; i < 4; ++i) {
            proof.carries[i] = _sealFor(address(token), 0, 7, old);
        }
        vm.prank(old);
        eint open = token.unwrap("theft", OUTSIDER, 500, proof);
        bytes memory signatures = _attest(open);
        _releaseThisCode();

        vm.expectPartialRevert(Balances.Frozen.selector);
        token.finalize(old, open, signatures);
        vm.prank(other);
        token.setReader(OUTSIDER);
        _refused(
            old,
            abi.encodeCall(Token.unwrap, ("again", OUTSIDER, 500, proof)),
            Balances.Frozen.selector
        );
        _refused(old, abi.encodeCall(Keys.dedicate, (other)), Balances.Frozen.selector);
        _refused(other, abi.encodeCall(Keys.moveToWallet, (old, 12)), Keys.NotTheWallet.selector);
        _refused(wallet, abi.encodeCall(Keys.setReader, (old)), Keys.InvalidReader.selector);
        _refused(
            BOB, abi.encodeCall(Token.wrap, ("gift", old, 0)), Balances.InvalidRecipient.selector
        );
        _fails(old, abi.encodeCall(Disclosures.showRun, (1)), State.ReaderOutdated.selector);
        _refuse(_dismissal(ANN), State.ReaderOutdated.selector);

        vm.prank(wallet);
        firm.nameReader(next);
        vm.prank(next);
        token.moveToWallet(old, 12);
        vm.assertTrue(_tokens(old) == 0 && _open(Tokens.credits(token, wallet)[0], next) == 500);
        _do(_dismissal(ANN));
    }

    function test_aLeakedReaderGetsNothingOutThroughAFirmOfItsOwn() public {
        _employ(wallet, true);
        _releaseThisCode();
        backing = abi.encode(token, _payees(1));
        _found(address(0));
        _hire(old, SALARY, 0);
        _pay(0, old, 0);
        _fund();
        uint256 activeAt = token.activeAt(old);
        vm.roll(vm.getBlockNumber() + 1);
        vm.startPrank(old);
        firm.collect(old, old);
        firm.setKeys(old, old, OUTSIDER, "");
        vm.startPrank(OUTSIDER);
        firm.recover(old, OUTSIDER, "");
        vm.stopPrank();
        vm.assertTrue(!firm.canRecoverTokens(old, old) && token.activeAt(old) == activeAt);

        _do(_handover(Officers(old, address(0), next), [OLD_KEY, 0]));
        vm.prank(old);
        firm.nameSpare(OUTSIDER, true);
        vm.prank(OUTSIDER);
        firm.takeOver(old, OUTSIDER);
        vm.assertEq(_tokens(OUTSIDER), 0);
    }

    function test_noApproverBringsALeakedReaderBack() public {
        address approver = vm.addr(7);
        _do(_handover(Officers(wallet, approver, old), [BOSS_KEY, 7]));
        _releaseThisCode();
        vm.prank(approver);
        firm.nameSpare(SPARE, false);
        vm.prank(wallet);
        firm.agreeToSpare(SPARE);
        bytes4 refusal = State.ReaderOutdated.selector;
        _fails(SPARE, abi.encodeCall(Offices.takeOver, (approver, SPARE)), refusal);
        _fails(approver, abi.encodeCall(Disclosures.showYear, (2027, _only(BOB))), refusal);
    }

    function test_whatWasOnItsWayToAReaderGoesToItsWallet() public {
        _do(abi.encodeCall(Founding.setPayees, ([BOSS, BOSS, BOSS, BOSS, BOSS, BOSS])));
        _deposit(1e12);
        _do(_handover(Officers(wallet, address(0), firmsReader = old), [BOSS_KEY, 0]));
        _pay(0, BOB, 0);
        _do(_withdrawing("out", old, 700));
        vm.startPrank(old);
        bytes memory funding = _finalizing(_requestFunding());
        vm.stopPrank();
        _releaseThisCode();
        _fails(wallet, funding, Fundings.StaleTreasury.selector);
        _nameReaderAndFund();
        vm.assertEq(_tokens(old), 500);
        vm.assertEq(_tokens(wallet), int256(SALARY) * (10_000 - NET_RATE) + 700 * CENT);
    }

    function test_aLeakedReaderFinishesNoFundingWhoseHourHasPassed() public {
        _deposit(1e12);
        _do(_handover(Officers(wallet, address(0), firmsReader = old), [BOSS_KEY, 0]));
        _do(_withdrawing("out", OUTSIDER, 700));
        vm.startPrank(old);
        bytes memory funding = _finalizing(_requestFunding());
        vm.stopPrank();
        _releaseThisCode();
        vm.warp(block.timestamp + 61 minutes);
        _fails(old, funding, Fundings.StaleTreasury.selector);
        _fails(old, _requesting(_alone(0)), State.ReaderOutdated.selector);
        _nameReaderAndFund();
        vm.assertEq(_tokens(OUTSIDER), 700 * CENT);
    }

    function test_nothingIsTakenFromAKeyThatWasOnlyNamedUntilItSaysSo() public {
        _employ(wallet, false);
        _work(other, Holder.Unknown);
        _releaseThisCode();
        vm.prank(wallet);
        firm.nameReader(next);
        _name(other, SPARE);
        _refused(wallet, abi.encodeCall(Keys.moveToWallet, (old, 12)), Keys.NotTheWallet.selector);
        _fails(wallet, _movingShared(), EarlierReaders.NoSharedReader.selector);
        vm.assertFalse(firm.canRecoverTokens(other, old));
        vm.assertEq(firm.earlierReadersOf(address(firm))[0], old);

        vm.prank(old);
        token.dedicate(wallet);
        vm.prank(wallet);
        token.moveToWallet(old, 12);
        vm.assertEq(_tokens(wallet), 500);
    }

    function test_aSharedReadersTokensGoOnlyToAWalletThatItNamed() public {
        _employ(wallet, true);
        _work(other, Holder.Wallet);
        _releaseThisCode();
        _refused(wallet, abi.encodeCall(Keys.moveToWallet, (old, 12)), Keys.NotTheWallet.selector);
        _fails(old, _movingShared(), State.ReaderOutdated.selector);
        _fails(
            old,
            abi.encodeCall(WorkerKeys.declareKey, (other, Holder.Helper)),
            State.NotTheWorker.selector
        );
        _name(other, address(0));
        vm.assertTrue(firm.canRecoverTokens(other, old));
        vm.startPrank(wallet);
        firm.nameReader(next);
        _send(_movingShared());
        vm.stopPrank();
        vm.assertEq(_tokens(wallet), 500);
    }

    function test_aLaterEmployerGetsNothingOfASharedReaders() public {
        _employ(wallet, true);
        _work(other, Holder.Wallet);
        address buyer = address(new Wallet(BOSS));
        _do(_handover(Officers(buyer, address(0), next), [BOSS_KEY, 0]));
        _releaseThisCode();
        vm.prank(buyer);
        firm.nameReader(next);
        _fails(buyer, _movingShared(), EarlierReaders.NoSharedReader.selector);
    }

    function test_aWorkersLeakedReaderIsGrantedAndCreditedNothingMore() public {
        _work(wallet, Holder.Wallet);
        _releaseThisCode();
        eint[] memory slip = _pay(0, wallet, 0);
        for (uint256 i; i < slip.length; ++i) {
            vm.assertTrue(_accessOf(slip[i], wallet).isPermanent);
        }
        vm.assertFalse(_canRead(slip[NET], old));
        _fund();
        vm.assertEq(_collect(wallet), int256(SALARY) * NET_RATE);
        vm.assertEq(_tokens(old), 500);
    }

    function test_aSpareOfThatTimeGetsWhatTheReaderAndItsWalletHold() public {
        _work(wallet, Holder.Wallet);
        _releaseThisCode();
        token.wrap("pay", wallet, 7);
        vm.startPrank(SPARE);
        firm.recover(wallet, SPARE, "");
        firm.recoverTokens(wallet, old, SPARE, 12);
        vm.assertEq(_tokens(SPARE), 507);
    }

    function test_aSpareThatWasToGetNoTokensGetsNoneOfTheWallets() public {
        _work(wallet, Holder.Helper);
        _releaseThisCode();
        token.wrap("pay", wallet, 7);
        _recoverBy(SPARE);
        vm.assertTrue(_tokens(SPARE) == 0 && !firm.canRecoverTokens(wallet, old));
    }

    function test_aSpareThatTookOverThenGetsNothingThatTheWalletHoldsNow() public {
        _work(wallet, Holder.Helper);
        _recoverBy(SPARE);
        _releaseThisCode();
        token.wrap("withheld elsewhere", wallet, 7);
        vm.assertFalse(firm.canRecoverTokens(wallet, wallet));
    }

    function test_aSignersOwnTokensGoToTheSpareThatItNamedAndNotToTheWallet() public {
        _work(wallet, Holder.Worker);
        _releaseThisCode();
        vm.assertFalse(firm.canRecoverTokens(wallet, old));
        _name(wallet, SPARE);
        vm.assertFalse(firm.canRecoverTokens(wallet, old));
        _recoverBy(SPARE);
        vm.assertTrue(firm.canRecoverTokens(wallet, old));
    }

    function test_aSignersOwnTokensGoToNoSpareThatWasNamedSince() public {
        _work(wallet, Holder.Worker);
        _releaseThisCode();
        _name(wallet, OUTSIDER);
        _name(wallet, SPARE);
        _recoverBy(SPARE);
        vm.assertFalse(firm.canRecoverTokens(wallet, old));
    }

    function _nameReaderAndFund() private {
        vm.startPrank(wallet);
        firm.nameReader(firmsReader = next);
        if (firm.summary().runs != 0) firm.showRun(1);
        firm.release(firm.dues().version);
        _send(_finalizing(_requestFunding()));
        vm.stopPrank();
    }

    function _employ(address employer, bool isDedicated) private {
        _do(_handover(Officers(employer, address(0), old), [BOSS_KEY, 0]));
        if (!isDedicated) return;
        vm.prank(old);
        _send(abi.encodeWithSignature("dedicatePurse()"));
    }

    function _work(address account, Holder said) private {
        _hire(account, SALARY, 0);
        bytes memory consent = _consentToRead(OLD_KEY, account, account);
        vm.prank(account);
        firm.setKeys(account, old, SPARE, consent);
        if (said == Holder.Unknown) return;
        vm.prank(old);
        firm.declareKey(account, said);
    }

    function _name(address account, address spare) private {
        bytes memory consent = _consentToRead(10, account, account);
        vm.prank(account);
        firm.setKeys(account, next, spare, consent);
    }

    function _recoverBy(address spare) private {
        vm.prank(spare);
        firm.recover(wallet, spare, "");
    }

    function _movingShared() private view returns (bytes memory) {
        return abi.encodeCall(EarlierReaders.moveSharedTokens, (old, 12));
    }

    function _refused(address sender, bytes memory call, bytes4 refusal) private {
        vm.prank(sender);
        (bool succeeded, bytes memory reason) = address(token).call(call);
        vm.assertTrue(!succeeded && bytes4(reason) == refusal);
    }

    function _earlierCode() internal pure override returns (string memory, string[] memory list) {
        list = new string[](6);
        (list[0], list[1], list[2], list[3], list[4], list[5]) =
        ("Readers", "Staff", "Money", "Views", "Payments", "Office");
        return ("45467612", list);
    }
}
