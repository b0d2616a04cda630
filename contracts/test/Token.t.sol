// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Veil, eint} from "../src/Veil.sol";
import {Rosters} from "../src/committees/Rosters.sol";
import {Assets} from "../src/token/Assets.sol";
import {Balances} from "../src/token/Balances.sol";
import {TestDollar} from "../src/token/TestDollar.sol";
import {Token} from "../src/token/Token.sol";
import {Proxy} from "../src/upgrades/Proxy.sol";
import {Releases} from "../src/upgrades/Releases.sol";
import {Network} from "./support/Network.sol";
import {Vm, vm} from "./support/Test.sol";
import {Tokens} from "./support/Tokens.sol";

/// @dev It keeps a fee of each transfer, makes a call during one, or refuses them all.
contract OddDollar is TestDollar {
    uint256 public fee;
    bool public isFrozen;
    address private _callee;
    bytes private _call;

    constructor(address holder) TestDollar(address(0), holder) {}

    function behave(uint256 fee_, bool isFrozen_, address callee, bytes calldata call) external {
        (fee, isFrozen, _callee, _call) = (fee_, isFrozen_, callee, call);
    }

    function _move(address from, address to, uint256 amount) internal override {
        require(!isFrozen);
        super._move(from, to, amount - fee);
        address callee = _callee;
        if (callee == address(0)) return;
        _callee = address(0);
        (bool succeeded,) = callee.call(_call);
        require(succeeded);
    }
}

/// @dev Its `transfer` says false, whether it pays or not.
contract SourDollar {
    uint8 public constant decimals = 6;
    mapping(address account => uint256) public balanceOf;
    bool private _pays;

    function pay() external {
        _pays = true;
    }

    function transferFrom(address, address to, uint256 amount) external returns (bool) {
        balanceOf[to] += amount;
        return true;
    }

    function transfer(address to, uint256 amount) external returns (bool) {
        if (_pays) {
            (balanceOf[msg.sender], balanceOf[to]) = (balanceOf[msg.sender] - amount, amount);
        }
        return false;
    }
}

contract TokenTest is Network {
    address private constant ANN = address(0xa11);
    address private constant BOB = address(0xb0b);
    address private constant EVE = address(0xe7e);

    Releases private names;
    OddDollar private dollar;
    Token private token;
    uint256 private _keys;
    mapping(address owner => eint[]) private _checks;

    function setUp() public {
        vm.recordLogs();
        address[] memory codes = new address[](1);
        codes[0] = address(new Token());
        names = new Releases(_listOf("token"), codes, "");
        dollar = new OddDollar(address(this));
        token = _create(address(dollar));
        dollar.approve(address(token), type(uint256).max);
        _give(ANN, 1_000);
    }

    function test_moneyIsWrappedSentAndUnwrappedAndOnlyItsPartiesReadATransfer() public {
        eint check = _transfer(ANN, "rent", BOB, 300, 700);
        vm.assertEq(_holdings(ANN), 1_000);
        for (uint256 i; i < 8; ++i) {
            vm.assertEq(_openLimbs(check, EVE)[i], 0);
        }
        _finalize(ANN, _attest(check));
        vm.assertEq(_holdings(ANN), 700);
        vm.assertEq(_holdings(BOB), 300);
        eint sent = token.movementOf(ANN, "rent").amount;
        vm.assertTrue(_canRead(sent, ANN) && _canRead(sent, BOB) && !_canRead(sent, EVE));
        vm.assertFalse(_canRead(token.confidentialBalanceOf(ANN), BOB));

        Tokens.applyAll(token, BOB);
        _finalize(BOB, _attest(_unwrap(BOB, "cash", EVE, 300, 0)));
        vm.assertEq(dollar.balanceOf(EVE), 300);
        _assertBacked();
    }

    function test_aRelayedCallIsItsSignersOwnOnceAndUntilItExpires() public {
        (address owner, uint64 until) = (vm.addr(5), uint64(block.timestamp + 60));
        token.wrap("pay", owner, 50);
        bytes memory call = abi.encodeCall(Token.applyPending, (new uint256[](0), new eint[](0)));
        token.relay(owner, call, until, _signCall(5, owner, call, until));

        call = _encrypt(20, 8, address(token), owner);
        call = abi.encodeCall(Token.confidentialTransfer, ("a", BOB, call, _proof(owner, 20, 30)));
        _assertNotRelayed(owner, call, until, _signCall(6, owner, call, until));
        _assertNotRelayed(
            address(0),
            abi.encodeCall(Token.applyPending, (new uint256[](0), new eint[](0))),
            until,
            ""
        );
        bytes memory signature = _signCall(5, owner, call, until);
        _assertNotRelayed(owner, bytes.concat(call, hex"00"), until, signature);
        _assertNotRelayed(owner, call, until + 1, signature);
        vm.warp(until + 1);
        _assertNotRelayed(owner, call, until, signature);
        vm.warp(until);
        _evaluate();
        token.relay(owner, call, until, signature);
        (Vm.Log[] memory logs,) = _evaluate();
        eint check = eint.wrap(logs[logs.length - 1].topics[2]);
        _assertNotRelayed(owner, call, until, signature);
        token.finalize(owner, check, _attest(check));
        vm.assertTrue(_holdings(owner) == 30 && _holdings(BOB) == 20);
        vm.assertFalse(_canRead(token.movementOf(owner, "a").amount, address(this)));

        call = abi.encodeCall(Token.wrap, ("b", owner, 0));
        _assertNotRelayed(owner, call, until, _signCall(5, owner, call, until));
    }

    function test_afterItsHourASpendIsRelayedOnlyUnderItsOwnersSignature() public {
        address owner = vm.addr(5);
        _give(owner, 50);
        eint check = _transfer(owner, "a", BOB, 20, 30);
        bytes memory call = abi.encodeCall(Token.finalize, (owner, check, _attest(check)));
        vm.warp(block.timestamp + 12 hours);
        uint64 until = uint64(block.timestamp + 13 hours);
        _assertNotRelayed(vm.addr(6), call, until, _signCall(6, vm.addr(6), call, until));
        token.relay(owner, call, until, _signCall(5, owner, call, until));
        vm.assertEq(_holdings(BOB), 20);
    }

    function test_nobodySpendsMoreThanTheBalanceOrKeepsMoreThanTheRest() public {
        _assertNeverFinal(_transfer(ANN, "a", BOB, 1_001, 0));
        _assertNeverFinal(_transfer(ANN, "a", BOB, 1, 1_000));
        _assertNeverFinal(_unwrap(ANN, "a", BOB, 1_001, 0));
        // The sum wraps to the balance in 64 bits.
        _assertNeverFinal(_transfer(ANN, "a", BOB, 1_001, type(uint64).max));
        _assertBacked();
    }

    function test_anInputOfFormatOneOrOfAnotherSenderIsRefused() public {
        bytes[2] memory wrong = [_encrypt(1), _encrypt(1, 8, address(token), BOB)];
        wrong[0] = bytes.concat(wrong[0], new bytes(1_248 - wrong[0].length));
        for (uint256 i; i < 4; ++i) {
            Token.Proof memory proof = _proof(ANN, 1, 999);
            bytes memory amount = i < 2 ? wrong[i] : _encrypt(1, 8, address(token), ANN);
            if (i >= 2) proof.rest = wrong[i - 2];
            vm.expectPartialRevert(Veil.ForeignInput.selector);
            vm.prank(ANN);
            token.confidentialTransfer("a", BOB, amount, proof);
        }
    }

    function test_pendingCreditsCannotBeSpentAndMakeNoProofStale() public {
        eint check = _transfer(ANN, "a", BOB, 1_000, 0);
        token.wrap("gift", ANN, 5);
        _finalize(ANN, _attest(check));
        _assertNeverFinal(_transfer(ANN, "b", BOB, 5, 0));
        _assertBacked();
    }

    function test_aSpendIsFinalizedOnceAndItsKeyIsThenUsedUp() public {
        bytes memory signatures = _attest(_transfer(ANN, "a", BOB, 300, 700));
        _finalize(ANN, signatures);
        vm.expectPartialRevert(Token.NoSpend.selector);
        _finalize(ANN, signatures);
        Token.Proof memory proof = _proof(ANN, 300, 400);
        vm.expectPartialRevert(Token.KeyUsed.selector);
        vm.prank(ANN);
        token.unwrap("a", BOB, 300, proof);

        token.wrap("a", BOB, 1);
        vm.expectPartialRevert(Token.KeyUsed.selector);
        token.wrap("a", BOB, 1);
    }

    function test_aKeyThatAWrapTookMeanwhileFinalizesNoSpend() public {
        bytes memory signatures = _attest(_transfer(ANN, "a", BOB, 300, 700));
        vm.prank(ANN);
        token.wrap("a", BOB, 0);
        vm.expectPartialRevert(Token.KeyUsed.selector);
        _finalize(ANN, signatures);
    }

    /// forge-config: default.fuzz.runs = 16
    function testFuzz_ofTwoSpendsOfOneBalanceEitherButOnlyOneCanBeFinalized(bool isLater) public {
        Token.Proof memory late = _proof(ANN, 1_000, 0);
        eint winner = _transfer(ANN, "a", BOB, 1_000, 0);
        eint loser = _unwrap(ANN, "b", EVE, 1_000, 0);
        if (isLater) (winner, loser) = (loser, winner);
        (bytes memory first, bytes memory second) = (_attest(winner), _attest(loser));
        vm.expectPartialRevert(Rosters.UnknownSigner.selector);
        token.finalize(ANN, winner, second);
        vm.expectPartialRevert(Token.NoSpend.selector);
        token.finalize(BOB, winner, first);
        token.finalize(ANN, winner, first);
        vm.expectPartialRevert(Token.StaleBalance.selector);
        token.finalize(ANN, loser, second);
        vm.expectPartialRevert(Token.StaleBalance.selector);
        vm.prank(ANN);
        token.unwrap("c", BOB, 1_000, late);
        _assertBacked();
    }

    function test_aSpendEndsWhenTheBalanceChangesOrAnHourHasPassed() public {
        bytes memory signatures = _attest(_transfer(ANN, "a", BOB, 300, 700));
        _give(ANN, 5);
        vm.expectPartialRevert(Token.StaleBalance.selector);
        _finalize(ANN, signatures);

        signatures = _attest(_transfer(ANN, "a", BOB, 300, 705));
        vm.warp(token.spendOf(ANN, _checks[ANN][1]).expiresAt + 1);
        vm.expectPartialRevert(Token.SpendExpired.selector);
        _finalize(ANN, signatures);
    }

    function test_anOwnerFinalizesItsOwnSpendHoweverSlowFinalityIs() public {
        bytes memory signatures = _attest(_transfer(ANN, "a", BOB, 300, 700));
        vm.warp(block.timestamp + 12 hours);
        vm.prank(BOB);
        vm.expectPartialRevert(Token.SpendExpired.selector);
        _finalize(ANN, signatures);
        vm.prank(ANN);
        _finalize(ANN, signatures);
        vm.assertTrue(token.movementOf(ANN, "a").kind == Balances.Kind.Transfer);
    }

    function test_anAssetThatTakesAFeeOrCallsBackMintsNothing() public {
        dollar.behave(1, false, address(0), "");
        vm.expectPartialRevert(Assets.WrongAmountArrived.selector);
        token.wrap("a", BOB, 100);

        // The inner call moves nothing, and would pass any check of the amount.
        dollar.behave(0, false, address(token), abi.encodeCall(Token.wrap, ("b", EVE, 0)));
        vm.expectPartialRevert(Assets.AssetRefused.selector);
        token.wrap("a", BOB, 100);
    }

    function test_aPayoutThatTheAssetRefusesTakesNothing() public {
        bytes memory signatures = _attest(_unwrap(ANN, "a", BOB, 300, 700));
        dollar.behave(0, true, address(0), "");
        vm.expectPartialRevert(Assets.AssetRefused.selector);
        _finalize(ANN, signatures);
        vm.assertEq(_holdings(ANN), 1_000);
    }

    function test_anAssetThatReturnsFalseIsJudgedByWhatItPays() public {
        SourDollar sour = new SourDollar();
        token = _create(address(sour));
        _give(ANN, 1_000);
        bytes memory signatures = _attest(_unwrap(ANN, "a", BOB, 300, 700));
        vm.expectPartialRevert(Assets.AssetRefused.selector);
        _finalize(ANN, signatures);
        sour.pay();
        _finalize(ANN, signatures);
        vm.assertTrue(sour.balanceOf(BOB) == 300 && _holdings(ANN) == 700);
    }

    function test_aFeeThatBeginsAfterTheDepositLocksNothingInAndIsRecorded() public {
        dollar.behave(2, false, address(0), "");
        _finalize(ANN, _attest(_unwrap(ANN, "a", BOB, 300, 700)));
        vm.assertTrue(dollar.balanceOf(BOB) == 298 && token.feeOf(ANN, "a") == 2);
    }

    function test_aDepositCountsOnceWhoeverMakesIt() public {
        vm.prank(EVE);
        token.deposit("january", BOB, 0);
        token.deposit("january", BOB, 50);
        vm.expectPartialRevert(Token.KeyUsed.selector);
        vm.prank(ANN);
        token.deposit("january", BOB, 50);
        vm.assertEq(_holdings(BOB), 50);
    }

    function test_aRestoreOfTheLedgerVoidsSignedCallsAndOpenSpends() public {
        (address owner, uint64 until) = (vm.addr(5), uint64(block.timestamp + 60));
        _give(owner, 50);
        bytes memory call = abi.encodeCall(Token.unwrap, ("a", BOB, 20, _proof(owner, 20, 30)));
        bytes memory signature = _signCall(5, owner, call, until);
        bytes memory signatures = _attest(_transfer(ANN, "a", BOB, 300, 700));
        _markRestored();
        _assertNotRelayed(owner, call, until, signature);
        vm.expectPartialRevert(Token.NoSpend.selector);
        _finalize(ANN, signatures);
        token.relay(owner, call, until, _signCall(5, owner, call, until));
        _finalize(ANN, _attest(_transfer(ANN, "a", BOB, 300, 700)));
    }

    function test_whatWouldBeLostOrWouldNotFitIsRefused() public {
        vm.expectPartialRevert(Balances.InvalidRecipient.selector);
        token.wrap("a", address(0), 1);
        vm.expectPartialRevert(Balances.InvalidRecipient.selector);
        token.wrap("a", address(token), 1);
        vm.expectPartialRevert(Token.SupplyTooLarge.selector);
        token.wrap("a", BOB, type(uint64).max - 999);
        vm.expectPartialRevert(Token.UnfitAsset.selector);
        _create(EVE);
    }

    function test_aTokenIsNoAsset() public {
        vm.expectPartialRevert(Token.UnfitAsset.selector);
        _create(address(token));
    }

    /// @dev Four million credits would take too long, so full sums are planted.
    function test_anAccountThatStrangersFilledStillTakesCreditsAndCanSpendThem() public {
        _give(EVE, 255);
        vm.startPrank(address(token));
        bytes32 full = eint.unwrap(token.confidentialBalanceOf(EVE));
        for (uint256 i; i < 22; ++i) {
            full = executor.add(full, full);
        }
        executor.allow(full, address(token));
        vm.stopPrank();
        bytes32 list = keccak256(abi.encode(BOB, uint256(2)));
        vm.store(address(token), list, bytes32(uint256(200)));
        for (uint256 i; i < 200; ++i) {
            vm.store(address(token), bytes32(uint256(keccak256(abi.encode(list))) + i), full);
        }

        for (uint256 i; i < 3; ++i) {
            token.wrap(bytes32(++_keys), BOB, 255);
        }
        for (uint256 i; i < 4; ++i) {
            Tokens.applyAll(token, BOB);
            vm.assertLe(vm.lastCallGas().used, 1_500_000);
        }
        vm.assertEq(Tokens.credits(token, BOB).length, 72);
        vm.expectPartialRevert(Token.TooManyCredits.selector);
        vm.prank(BOB);
        token.applyPending(new uint256[](1), eint.wrap(full).listOf());
        vm.assertLe(token.confidentialBalanceOf(BOB).bound(), 2 ** 37);
        bytes[] memory carries = new bytes[](4);
        for (uint256 i; i < 4; ++i) {
            carries[i] = _encrypt(0, 7, address(token), BOB);
        }
        Token.Proof memory proof = Token.Proof(
            token.confidentialBalanceOf(BOB), _encrypt(0, 8, address(token), BOB), carries
        );
        vm.prank(BOB);
        token.unwrap("a", BOB, 1, proof);
    }

    /// forge-config: default.fuzz.runs = 24
    function testFuzz_theAssetHeldEqualsAllClaimsAfterEveryStep(uint256 seed) public {
        address[3] memory people = [ANN, BOB, EVE];
        for (uint256 step; step < 16; ++step) {
            seed = uint256(keccak256(abi.encode(seed)));
            (address from, address to) = (people[seed % 3], people[(seed >> 8) % 3]);
            _step((seed >> 16) % 6, from, to, uint64((seed >> 24) % 700), (seed >> 64) % 5 == 0);
            _assertBacked();
        }
    }

    function _step(uint256 kind, address from, address to, uint64 amount, bool cheats) private {
        eint balance = token.confidentialBalanceOf(from);
        uint256 has = balance.isInitialized() ? uint256(_open(balance, from)) : 0;
        uint256 rest = cheats || has < amount ? has : has - amount;
        if (kind == 0) token.wrap(bytes32(++_keys), to, amount);
        if (kind == 1) _transfer(from, bytes32(++_keys), to, amount, rest);
        if (kind == 2) _unwrap(from, bytes32(++_keys), to, amount, rest);
        if (kind == 3) {
            Tokens.applyAll(token, from);
        }
        if (kind < 4 || _checks[from].length == 0) return;
        // The latest, or any that was ever asked for.
        uint256 count = _checks[from].length;
        eint check = _checks[from][kind == 4 ? count - 1 : amount % count];
        Balances.Spend memory spend = token.spendOf(from, check);
        bytes memory signatures = _attest(check);
        if (spend.movement.kind == Balances.Kind.None) {
            vm.expectPartialRevert(Token.NoSpend.selector);
        } else if (eint.unwrap(spend.balance) != eint.unwrap(balance)) {
            vm.expectPartialRevert(Token.StaleBalance.selector);
        } else if (_open(check, EVE) != 0) {
            vm.expectPartialRevert(Rosters.UnknownSigner.selector);
        }
        token.finalize(from, check, signatures);
    }

    /// @dev The owner's latest spend.
    function _finalize(address from, bytes memory signatures) private {
        token.finalize(from, _checks[from][_checks[from].length - 1], signatures);
    }

    function _signCall(uint256 key, address signer, bytes memory call, uint64 until)
        private
        view
        returns (bytes memory)
    {
        bytes32 message =
            keccak256("TokenCall(address signer,bytes call,uint256 nonce,uint64 expiresAt)");
        message =
            keccak256(abi.encode(message, signer, keccak256(call), token.nonceOf(signer), until));
        return _sign(key, _digest(address(token), message));
    }

    function _assertNotRelayed(address signer, bytes memory call, uint64 until, bytes memory signed)
        private
    {
        (bool succeeded,) =
            address(token).call(abi.encodeCall(Token.relay, (signer, call, until, signed)));
        vm.assertFalse(succeeded);
    }

    function _create(address asset) private returns (Token) {
        return Token(address(new Proxy(address(decryption), names, "token", abi.encode(asset))));
    }

    function _give(address to, uint64 amount) private {
        token.wrap(bytes32(++_keys), to, amount);
        Tokens.applyAll(token, to);
    }

    function _transfer(address from, bytes32 key, address to, uint64 amount, uint256 rest)
        private
        returns (eint check)
    {
        (bytes memory input, Token.Proof memory proof) =
            (_encrypt(amount, 8, address(token), from), _proof(from, amount, rest));
        vm.prank(from);
        _checks[from].push(check = token.confidentialTransfer(key, to, input, proof));
    }

    function _unwrap(address from, bytes32 key, address to, uint64 amount, uint256 rest)
        private
        returns (eint check)
    {
        Token.Proof memory proof = _proof(from, amount, rest);
        vm.prank(from);
        _checks[from].push(check = token.unwrap(key, to, amount, proof));
    }

    function _proof(address owner, uint64 amount, uint256 rest)
        private
        returns (Token.Proof memory proof)
    {
        proof.balance = token.confidentialBalanceOf(owner);
        int256[8] memory limbs;
        if (proof.balance.isInitialized()) limbs = _openLimbs(proof.balance, owner);
        for (uint256 i; i < 8; ++i) {
            limbs[i] -= _bytesOf(amount)[i] + _bytesOf(rest)[i];
        }
        (proof.rest, proof.carries) =
        (_encrypt(rest, 8, address(token), owner), _carries(limbs, 8, 1));
        proof.carries[0] = _encrypt(uint256(bytes32(proof.carries[0])), 7, address(token), owner);
    }

    function _assertNeverFinal(eint check) private {
        bytes memory signatures = _attest(check);
        vm.expectPartialRevert(Rosters.UnknownSigner.selector);
        _finalize(ANN, signatures);
    }

    function _holdings(address owner) private returns (int256 sum) {
        eint balance = token.confidentialBalanceOf(owner);
        if (balance.isInitialized()) sum = _open(balance, owner);
        vm.assertTrue(sum >= 0);
        sum += Tokens.deposited(token, owner);
        eint[] memory pending = Tokens.credits(token, owner);
        for (uint256 i; i < pending.length; ++i) {
            sum += _open(pending[i], owner);
        }
    }

    function _assertBacked() private {
        uint256 held = dollar.balanceOf(address(token));
        vm.assertEq(token.totalSupply(), held);
        vm.assertEq(_holdings(ANN) + _holdings(BOB) + _holdings(EVE), int256(held));
    }
}
