// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Wallet} from "../../lab/Wallet.sol";
import {eint} from "../../src/Veil.sol";
import {Approvals} from "../../src/payroll/Approvals.sol";
import {Bindings} from "../../src/payroll/Bindings.sol";
import {Collecting} from "../../src/payroll/Collecting.sol";
import {Credit} from "../../src/payroll/Credit.sol";
import {Disclosures} from "../../src/payroll/Disclosures.sol";
import {Founding} from "../../src/payroll/Founding.sol";
import {Holds} from "../../src/payroll/Holds.sol";
import {Reissues} from "../../src/payroll/Reissues.sol";
import {Reserves} from "../../src/payroll/Reserves.sol";
import {Reversals} from "../../src/payroll/Reversals.sol";
import {Treasury} from "../../src/payroll/Treasury.sol";
import {Officers, Rates} from "../../src/payroll/Types.sol";
import {WorkerKeys} from "../../src/payroll/WorkerKeys.sol";
import {oldFirmsCode} from "../support/FirstRelease.sol";
import {vm} from "../support/Test.sol";
import {Tokens} from "../support/Tokens.sol";
import {BackedOffice} from "./BackedOffice.sol";

/// @dev One story for each pair of features. Every party tries every action of it, and after each
/// the figures must be those of plain books. Keys change while a debt, a hold and uncollected pay are open.
contract FirmFeaturesTest is BackedOffice {
    uint256 private constant MOVED = 1;
    uint256 private constant TOKEN = 2;
    uint256 private constant WALLETS = 4;
    uint256 private constant APPROVER = 8;
    uint256 private constant HANDED_OVER = 16;
    uint256 private constant RECOVERED = 32;

    // The parties go by their keys. The boss and Ann are the first two.
    uint256 private constant CFO = 3;
    uint256 private constant HEIR = 4;
    uint256 private constant HEIRS_READER = 5;
    uint256 private constant SPARE = 6;
    uint256 private constant ANNS_READER = 7;
    uint256 private constant STRANGER = 8;
    /// @dev The test, which has no key.
    uint256 private constant FIRST_READER = 9;
    /// @dev Added to a wallet's number, it gives its signer's key.
    uint256 private constant SIGNER = 100;

    // Who has each role now.
    uint256 private employer = BOSS_KEY;
    uint256 private approver;
    uint256 private reader = FIRST_READER;
    uint256 private worker = ANN_KEY;

    // The plain books, in micro-dollars.
    bool private isBacked;
    int256 private treasury;
    int256 private setAside;
    int256 private debt;
    int256 private annsNet;
    int256 private annsTokens;
    int256 private gross;

    function test_noneAndAll() public {
        _tell(0);
        _tell(2 * RECOVERED - 1);
    }

    function test_eachAloneAndEachPair() public {
        for (uint256 one = MOVED; one <= RECOVERED; one *= 2) {
            for (uint256 other = one; other <= RECOVERED; other *= 2) {
                _tell(one | other);
            }
        }
    }

    /// @dev Like the next three, a call of its own, so that its memory is freed.
    function begin(uint256 features) external {
        isBacked = features & TOKEN != 0;
        if (features & MOVED != 0 || !isBacked) _foundAnew(features & MOVED != 0);
        if (isBacked) setAside = int256(LIMIT) * CENT;
        if (features & WALLETS != 0) {
            _makeWallet(BOSS_KEY);
            _makeWallet(CFO);
            _makeWallet(HEIR);
            _makeWallet(ANN_KEY);
        }
        uint256 eyes = features & WALLETS != 0 ? ANNS_READER : ANN_KEY;
        bytes memory consent = _consentToRead(eyes, ANN, ANN);
        _byWorker(abi.encodeCall(WorkerKeys.setKeys, (ANN, _party(eyes), _party(SPARE), consent)));
        if (features & APPROVER != 0) _appoint(employer, CFO, reader);

        treasury = 50_000e6;
        if (isBacked) token.wrap("first", address(firm), 50_000e6);
        if (isBacked) _byInsiders(abi.encodeCall(Treasury.takeDeposits, ()));
        else _byApproval(_depositing("first", 5_000_000, false));
        _payBoth(1, 7);
        _finish();
        _draw(30_000);
    }

    function changeKeys(uint256 features) external {
        _payOne(2, BOB, 999_999);
        uint24[] memory runs = new uint24[](1);
        runs[0] = 2;
        _byOfficers(abi.encodeCall(Holds.hold, (runs)));
        bytes memory heldUp = _approved(_dismissal(BOB));
        if (features & HANDED_OVER != 0) _appoint(HEIR, approver, HEIRS_READER);
        else _byOfficers(abi.encodeCall(Approvals.voidApprovals, ()));
        vm.assertFalse(_try(heldUp));
        if (features & RECOVERED == 0) return;
        _by([SPARE, 0, 0], abi.encodeCall(WorkerKeys.recover, (ANN, _party(SPARE), "")));
        worker = SPARE;
        _byWorker(abi.encodeCall(Reissues.reissueYear, (ANN, 2027)));
    }

    function goOn() external {
        _book(BOB, -int256(SALARY + 999_999));
        _byApproval(abi.encodeCall(Reversals.reverse, (1, _last())));
        _byApproval(_paying(_day(1), _bonus(ANN, 5)));
        _byInsiders(abi.encodeCall(Disclosures.showRun, (1)));
        vm.assertEq(_open(firm.runOf(1).books[0], firmsReader), int256(2 * SALARY + 7) * CENT);
        _draw(1);
        if (isBacked) setAside += 40_000 * CENT;
        _byApproval(_newLimit(40_000));
        _payBoth(2, 0);
        _finish();
        if (isBacked) setAside = 40_000 * CENT;
        _byInsiders(abi.encodeCall(Reserves.freeReserves, (_only(ANN))));
        _byApproval(abi.encodeCall(Founding.startYear, (2028)));
        setAside = 0;
        _byApproval(_dismissal(ANN));
    }

    function windUp() external {
        bytes memory all = _seal(uint256(treasury), 8, Bindings.deposit("all"));
        treasury = 0;
        _byApproval(abi.encodeCall(Treasury.withdrawMicros, ("all", OUTSIDER, all)));
        _finish();
        annsTokens += annsNet;
        (address to,) = firm.keysOf(ANN);
        _byWorker(abi.encodeCall(Collecting.collect, (ANN, to)));
        vm.assertEq(_collect(BOB), int256(2 * SALARY) * NET_RATE);
        vm.assertEq(_tokens(_payee(0)), gross / CENT * 2_200);
        address[5] memory parties = [ANN, _party(SPARE), _party(ANNS_READER), BOB, OUTSIDER];
        for (uint256 i; i < 9; ++i) {
            address owner = i < 5 ? parties[i] : _payee(i - 5);
            // A key that is lost spends nothing.
            if (_tokens(owner) == 0 || owner == ANN && worker == SPARE) continue;
            Tokens.applyAll(token, owner);
            _spend(owner, owner, _tokens(owner));
        }
        vm.assertEq(dollar.balanceOf(address(token)), 0);
    }

    /// @dev Leaves no trace, and says whether the call would succeed.
    function attempt(address sender, bytes calldata data) external returns (bool succeeded) {
        _evaluate();
        uint256 snapshot = vm.snapshotState();
        vm.prank(sender);
        succeeded = _try(data);
        vm.getRecordedLogs();
        vm.revertToState(snapshot);
    }

    function _tell(uint256 features) private {
        uint256 snapshot = vm.snapshotState();
        this.begin(features);
        this.changeKeys(features);
        this.goOn();
        if (isBacked) this.windUp();
        _evaluate();
        vm.revertToState(snapshot);
    }

    function _foundAnew(bool isMoved) private {
        (address old, bytes memory code) = (address(0), oldFirmsCode());
        if (isMoved) {
            vm.prank(BOSS);
            old = appRegistry.create(code, abi.encode(decryption, Rates(0, 0, 0, 0), 2027), 0);
        }
        backing = "";
        _found(old);
        _hire(ANN, SALARY, LIMIT);
        _hire(BOB, SALARY, 0);
        _coverLimit();
        if (isMoved) _do(abi.encodeCall(Founding.finishMove, (NEW_YEAR)));
        if (isBacked) _do(abi.encodeCall(Founding.adoptToken, (address(token), _payees(0))));
    }

    function _appoint(uint256 boss, uint256 second, uint256 eyes) private {
        Officers memory next = Officers(_party(boss), _party(second), _party(eyes));
        firmsReader = next.reader;
        _byApproval(_handover(next, [_keyOf(boss), _keyOf(second)]));
        (employer, approver, reader) = (boss, second, eyes);
    }

    function _payBoth(uint256 day, uint256 annsBonus) private {
        _payOne(day, ANN, annsBonus);
        _payOne(day, BOB, 0);
    }

    function _payOne(uint256 day, address account, uint256 bonus) private {
        _book(account, int256(SALARY + bonus));
        _byApproval(_paying(_day(day), _bonus(account, bonus)));
        _remember(account);
    }

    function _book(address account, int256 cents) private {
        (treasury, gross) = (treasury - cents * CENT, gross + cents * CENT);
        if (account == ANN) (annsNet, debt) = (annsNet + cents * NET_RATE - debt, 0);
    }

    function _finish() private {
        bytes memory request = _requesting(isBacked ? _witnesses() : _alone(uint256(treasury)));
        eint[] memory checks = abi.decode(_by([employer, reader, 0], request), (eint[]));
        _byOfficers(abi.encodeCall(Holds.release, (firm.dues().version)));
        _byAnyone(_finalizing(checks));
    }

    function _draw(uint256 cents) private {
        uint256 left = LIMIT - uint256(debt / CENT) - cents;
        bytes memory request = abi.encodeCall(Credit.requestAdvance, (_request(cents, left)));
        eint check = abi.decode(_by([worker, 0, 0], request), (eint));
        debt += int256(cents) * CENT;
        if (isBacked) annsTokens += int256(cents) * CENT;
        _byAnyone(abi.encodeCall(Credit.settleAdvance, (check, _attest(check))));
    }

    /// @dev No other party's signature stands in for either officer's.
    function _byApproval(bytes memory call) private {
        uint256[2] memory officers = [employer, approver];
        for (uint256 i; i < 2 && officers[i] != 0; ++i) {
            for (uint256 party; party < FIRST_READER; ++party) {
                signers = [_keyOf(employer), _keyOf(approver)];
                signers[i] = _keyOf(party);
                if (party != officers[i]) _refuse(call, Approvals.NotSignedBy.selector);
            }
        }
        _tryAll([uint256(0), 0, 0], call);
        signers = [_keyOf(employer), _keyOf(approver)];
        _do(call);
        _compare();
    }

    function _byOfficers(bytes memory call) private {
        _by([employer, approver, 0], call);
        _compare();
    }

    function _byInsiders(bytes memory call) private {
        _by([reader, employer, approver], call);
        _compare();
    }

    function _byWorker(bytes memory call) private {
        _by([worker, 0, 0], call);
        _compare();
    }

    function _byAnyone(bytes memory call) private {
        vm.prank(_party(STRANGER));
        _send(call);
        _compare();
    }

    /// @dev Makes the call as the first of those who alone may.
    function _by(uint256[3] memory allowed, bytes memory call)
        private
        returns (bytes memory answer)
    {
        _tryAll(allowed, call);
        vm.prank(_party(allowed[0]));
        (, answer) = address(firm).call(call);
    }

    function _tryAll(uint256[3] memory allowed, bytes memory call) private {
        for (uint256 party = 1; party <= FIRST_READER; ++party) {
            bool may = party == allowed[0] || party == allowed[1] || party == allowed[2];
            vm.assertEq(this.attempt(_party(party), call), may);
            if (party == FIRST_READER) continue;
            vm.assertEq(this.attempt(OUTSIDER, _relayed(_party(party), _keyOf(party), call)), may);
        }
    }

    /// @dev Each figure is opened by the key that should have it now.
    function _compare() private {
        vm.assertEq(_treasury(), treasury);
        vm.assertEq(_reserved(), setAside);
        vm.assertEq(_leftToRepay(), debt);
        vm.assertEq(
            _tokens(ANN) + _tokens(_party(SPARE)) + _tokens(_party(ANNS_READER)), annsTokens
        );
        vm.assertFalse(_canRead(firm.summary().treasury, _party(CFO)));
        if (debt != 0) vm.assertFalse(_canRead(_ann().owed, firmsReader));
        if (annsNet == 0) return;
        eint balance = firm.sumsOf(ANN, 0)[0];
        vm.assertEq(_open(balance, _ann().reader), annsNet);
        vm.assertFalse(_canRead(balance, firmsReader));
    }

    function _makeWallet(uint256 party) private {
        vm.etch(_party(party), address(new Wallet(vm.addr(SIGNER + party))).code);
    }

    function _party(uint256 number) private view returns (address) {
        return number == 0 ? address(0) : number == FIRST_READER ? address(this) : vm.addr(number);
    }

    function _keyOf(uint256 party) private view returns (uint256) {
        return _party(party).code.length == 0 ? party : SIGNER + party;
    }
}
