// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Wallet} from "../../lab/Wallet.sol";
import {eint} from "../../src/Veil.sol";
import {Collecting} from "../../src/payroll/Collecting.sol";
import {Founding} from "../../src/payroll/Founding.sol";
import {State} from "../../src/payroll/State.sol";
import {Holder, Officers} from "../../src/payroll/Types.sol";
import {WorkerKeys} from "../../src/payroll/WorkerKeys.sol";
import {Keys} from "../../src/token/Keys.sol";
import {Token} from "../../src/token/Token.sol";
import {vm} from "../support/Test.sol";
import {Tokens} from "../support/Tokens.sol";
import {BackedOffice} from "./BackedOffice.sol";

/// @dev It has no signature at all, as a Safe that approves a message on the chain.
contract ApprovingWallet {
    mapping(bytes32 => bool) private _isApproved;

    function approve(bytes32 hash) external {
        _isApproved[hash] = true;
    }

    function isValidSignature(bytes32 hash, bytes calldata) external view returns (bytes4) {
        return _isApproved[hash] ? msg.sig : bytes4(0);
    }
}

/// @dev A contract wallet holds its own money, and its reader only reads.
/// forge-config: default.isolate = true
contract FirmWalletsTest is BackedOffice {
    uint256 private constant SIGNER_KEY = 7;
    int256 private constant NET_PAY = int256(SALARY) * NET_RATE;
    address private constant SPARE = address(0x5ba4e);

    address private wallet = address(new Wallet(vm.addr(SIGNER_KEY)));

    function setUp() public override {
        super.setUp();
        _hire(wallet, SALARY, 0);
        _pay(0, wallet, 0);
        _fund();
    }

    function test_payGoesToTheWalletAndEachNewReaderSeesWhatCameBefore() public {
        _collect(wallet);
        token.wrap("savings", OUTSIDER, 7);
        Tokens.applyAll(token, OUTSIDER);
        _spend(OUTSIDER, wallet, 7);
        _pay(2, wallet, 0);
        _fund();
        for (uint256 key = 9; key <= 10; ++key) {
            address reader = _name(key);
            vm.assertEq(_open(token.confidentialBalanceOf(wallet), reader), NET_PAY);
            vm.assertFalse(_canRead(Tokens.credits(token, wallet)[0], reader));
            token.showCredits(wallet, 0);
            vm.assertEq(_open(Tokens.credits(token, wallet)[0], reader), 7);
            vm.prank(reader);
            firm.showUncollected(wallet);
            (eint funded, eint collected,) = firm.uncollectedOf(wallet);
            vm.assertEq(_open(funded, reader) - _open(collected, reader), NET_PAY);
        }
        _collect(wallet);
        eint latest = token.confidentialBalanceOf(wallet);
        vm.assertTrue(_canRead(latest, vm.addr(10)) && !_canRead(latest, vm.addr(9)));
        vm.assertEq(_tokens(vm.addr(9)) + _tokens(vm.addr(10)), 0);
    }

    function test_aReaderCanMoveNothingAndNameNobody() public {
        address reader = _name(9);
        bytes4 refusal = State.NotTheWorker.selector;
        _fails(reader, abi.encodeCall(Collecting.collect, (wallet, reader)), refusal);
        _fails(reader, abi.encodeCall(WorkerKeys.setKeys, (wallet, reader, reader, "")), refusal);
        _fails(reader, abi.encodeCall(WorkerKeys.declareKey, (wallet, Holder.Helper)), refusal);
        bytes memory call = abi.encodeCall(Keys.setReader, (OUTSIDER));
        bytes memory signature = _sign(9, _digestOf(wallet, call));
        vm.expectPartialRevert(Token.NotSignedBy.selector);
        token.relay(wallet, call, type(uint64).max, signature);
        vm.prank(reader);
        vm.expectPartialRevert(Keys.NotTheWallet.selector);
        token.moveToWallet(wallet, 12);
    }

    function test_aWalletsCallIsRelayedOnceWithItsSignatureOrItsApprovalOnTheChain() public {
        bytes memory call = abi.encodeCall(Keys.setReader, (OUTSIDER));
        bytes memory signature = _sign(SIGNER_KEY, _digestOf(wallet, call));
        token.relay(wallet, call, type(uint64).max, signature);
        vm.expectPartialRevert(Token.NotSignedBy.selector);
        token.relay(wallet, call, type(uint64).max, signature);

        ApprovingWallet other = new ApprovingWallet();
        vm.expectPartialRevert(Token.NotSignedBy.selector);
        token.relay(address(other), call, type(uint64).max, "");
        other.approve(_digestOf(address(other), call));
        token.relay(address(other), call, type(uint64).max, "");
        vm.assertTrue(
            token.readerOf(wallet) == OUTSIDER && token.readerOf(address(other)) == OUTSIDER
        );
    }

    function test_aWalletSpendsAndItsNextReaderCanTellWhatItSent() public {
        _collect(wallet);
        Tokens.applyAll(token, wallet);
        _name(9);
        bytes32 key = _spend(wallet, BOB, 5);
        address reader = _name(10);
        token.showMovement(wallet, key);
        vm.assertEq(_open(token.movementOf(wallet, key).amount, reader), 5);
        _spend(wallet, wallet, NET_PAY - 5);
        vm.assertEq(int256(dollar.balanceOf(wallet)), NET_PAY - 5);
    }

    function test_aSpareTakesAWalletsTokensAndNoneOfItsReaders() public {
        address reader = _name(9);
        token.wrap("savings", reader, 5);
        _collect(wallet);
        Tokens.applyAll(token, wallet);
        for (uint256 i; i < 12; ++i) {
            _spend(OUTSIDER, wallet, 0);
        }
        address spare = address(new Wallet(SPARE));
        vm.prank(wallet);
        firm.setKeys(wallet, reader, spare, "");
        vm.prank(spare);
        token.setReader(OUTSIDER);
        bytes memory consent = _consentToRead(10, wallet, spare);
        vm.prank(spare);
        firm.recover(wallet, vm.addr(10), consent);
        _assertRelayable();
        vm.assertTrue(_tokens(spare) == NET_PAY && _tokens(reader) == 5);
        vm.assertFalse(firm.canRecoverTokens(wallet, reader));
    }

    function test_aWalletThatStandsInKeepsItsOwnTokens() public {
        token.wrap("savings", wallet, 5);
        vm.prank(BOB);
        firm.setKeys(BOB, BOB, wallet, "");
        bytes memory consent = _consentToRead(9, BOB, wallet);
        vm.startPrank(wallet);
        firm.recover(BOB, vm.addr(9), consent);
        firm.setKeys(BOB, vm.addr(9), SPARE, "");
        vm.startPrank(SPARE);
        firm.recover(BOB, SPARE, "");
        vm.assertTrue(_tokens(wallet) == 5 && !firm.canRecoverTokens(BOB, wallet));
    }

    function test_aWalletThatEmploysGetsWhatIsWithheldWhoeverReadsForIt() public {
        _do(abi.encodeCall(Founding.setPayees, ([BOSS, BOSS, BOSS, BOSS, BOSS, BOSS])));
        _do(_handover(Officers(wallet, address(0), OUTSIDER), [SIGNER_KEY, 0]));
        signers[0] = SIGNER_KEY;
        vm.prank(wallet);
        firm.nameReader(address(this));
        _pay(0, BOB, 0);
        _fund();
        vm.assertEq(_tokens(wallet), int256(SALARY) * (10_000 - NET_RATE));
        vm.assertTrue(_canRead(Tokens.credits(token, wallet)[0], address(this)));
        vm.assertEq(_tokens(OUTSIDER) + _tokens(address(this)), 0);
    }

    function _name(uint256 key) private returns (address reader) {
        bytes memory consent = _consentToRead(key, wallet, wallet);
        reader = vm.addr(key);
        vm.prank(wallet);
        firm.setKeys(wallet, reader, address(0), consent);
    }

    function _digestOf(address signer, bytes memory call) private view returns (bytes32) {
        bytes32 kind =
            keccak256("TokenCall(address signer,bytes call,uint256 nonce,uint64 expiresAt)");
        bytes memory fields =
            abi.encode(kind, signer, keccak256(call), token.nonceOf(signer), type(uint64).max);
        return _digest(address(token), keccak256(fields));
    }
}
