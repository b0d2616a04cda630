// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {eint} from "../../src/Veil.sol";
import {Bindings} from "../../src/payroll/Bindings.sol";
import {Coverage} from "../../src/payroll/Coverage.sol";
import {Founding} from "../../src/payroll/Founding.sol";
import {Fundings} from "../../src/payroll/Fundings.sol";
import {Idempotency} from "../../src/payroll/Idempotency.sol";
import {Repeats} from "../../src/payroll/Repeats.sol";
import {Reversals} from "../../src/payroll/Reversals.sol";
import {State} from "../../src/payroll/State.sol";
import {Claim, Cover, GROSS, NET, Payment, Period, Rates, Run} from "../../src/payroll/Types.sol";
import {vm} from "../support/Test.sol";
import {Office, Pay} from "./Office.sol";

/// @dev Itemised payments, reversals, and the funding that ends the time for those.
/// forge-config: default.isolate = true
/// forge-config: default.fuzz.runs = 32
contract FirmCorrectionsTest is Office {
    // The plain books of the random history: the six amounts, the bonus and the three extras.
    int256[10] private _toDate;
    int256 private _net;
    int256 private _held;
    int256[10][] private _dueLines;
    bytes[] private _dueCalls;

    /// @dev Both kinds, on and off cycle, among reversals, raises, new rates and new years.
    function testFuzz_everyFigureOfAnyHistoryEqualsThePlainBooks(uint256 seed) public {
        for (uint16 step; step < 24; ++step) {
            uint256 pick = (seed = uint256(keccak256(abi.encode(seed)))) >> 8;
            Period memory period = _day(step);
            if (pick % 3 == 0) period.offCycle = bytes32(seed);
            if (seed % 16 < 6) _payRegular(period, uint32(pick >> 8));
            else if (seed % 16 < 9) _payItemised(period, seed);
            else if (seed % 16 < 12) _reverseAny(pick);
            else if (seed % 16 < 14) _setSalary(uint32(pick), 0);
            else _closeAndChange(pick);
            vm.assertEq(_treasury(), _held);
            vm.assertEq(_balance(ANN), _net);
        }
    }

    function test_aPaidBonusIsRecoveredFromLaterPay() public {
        _pay(0, ANN, 90_000);
        _fund();
        _refuse(abi.encodeCall(Reversals.reverse, (0, _last())), Reversals.NotDue.selector);
        uint32[8] memory lines = [uint32(257_480), 90_200, 20_500, 25_420, 16_400, 0, 0, 0];
        eint[] memory slip = _pay(_day(1), _items(ANN, lines, -90_000));
        vm.assertEq(_open(slip[GROSS], ANN), 410_000 * 10_000);
        vm.assertEq(_open(slip[BONUS_TO_DATE], ANN), 0);
        vm.assertEq(_open(slip[TO_DATE + NET], ANN), 1_000_000 * NET_RATE);
    }

    function test_onlyTheVeryPaymentIsReversedAndOnlyOnce() public {
        _pay(0, BOB, 5);
        Payment memory bobs = _last();
        _pay(0, ANN, 5);
        Payment memory paid = _last();
        Payment memory other = Payment(ANN, bobs.inputs, "");
        _refuse(abi.encodeCall(Reversals.reverse, (0, other)), Repeats.UnknownPayment.selector);
        _refuse(abi.encodeCall(Reversals.reverse, (0, _of(ANN))), Repeats.UnknownPayment.selector);
        _refuse(abi.encodeCall(Reversals.reverse, (1, paid)), Repeats.UnknownPayment.selector);
        _reverse(0, paid);
        _pay(0, ANN, 5);
        _refuse(abi.encodeCall(Reversals.reverse, (0, paid)), Reversals.AlreadyReversed.selector);
        _refuse(abi.encodeCall(Reversals.reverse, (1, paid)), Repeats.UnknownPayment.selector);
        _reverse(0, bobs);
        vm.assertEq(firm.runOf(1).payments, 1);
        vm.assertEq(_open(firm.runOf(1).books[GROSS], address(this)), 500_005 * 10_000);

        _pay(_day(1), _items(ANN, [uint32(1), 2, 3, 4, 5, 6, 7, 8], 0));
        _refuse(abi.encodeCall(Reversals.reverse, (2, paid)), Repeats.UnknownPayment.selector);
    }

    function test_neitherAResendNorASecondTabBringsAReversedPaymentBack() public {
        bytes memory mistake = _paying(_day(0), _bonus(ANN, 1e9));
        (bytes memory first, bytes memory second) = (_approved(mistake), _approved(mistake));
        _send(first);
        _remember(ANN);
        _reverse(0, _last());
        _send(first);
        _fails(OUTSIDER, second, State.StaleTerms.selector);
        vm.assertEq(_balance(ANN), 0);
    }

    /// @dev Each is a job of its own, and whoever has seen both may send them in either order.
    function test_aReversalAndItsNewPayNeverSwapPlaces() public {
        _pay(0, ANN, 1e9);
        bytes memory reversal = abi.encodeCall(Reversals.reverse, (0, _last()));
        (bytes memory held, bytes memory early) =
            (_approved(reversal), _approved(_paying(_day(0), _bonus(ANN, 5))));
        _do(reversal);
        _fails(OUTSIDER, early, State.StaleTerms.selector);
        _pay(0, ANN, 5);
        _fails(OUTSIDER, held, State.StaleTerms.selector);
        _refuse(reversal, Reversals.AlreadyReversed.selector);
        vm.assertEq(_balance(ANN), 500_005 * NET_RATE);
    }

    function test_aReaderAlonePaysJustWhatWasApprovedAndCovered() public {
        _do(_depositing(_newKey(), SALARY, false));
        _pay(0, ANN, 0);
        bytes memory unsent = _approved(_paying(_day(0), _bonus(BOB, 0)));
        vm.assertEq(firm.summary().officers.reader, address(this));
        _fund();
        vm.assertTrue(firm.summary().fundedRuns == 1 && _treasury() == 0);
        vm.assertTrue(_balance(ANN) == 500_000 * NET_RATE && _balance(BOB) == 0);

        _send(unsent);
        eint[] memory checks = _requestFunding(0);
        vm.assertFalse(_try(_finalizing(checks)));
        vm.assertTrue(firm.summary().fundedRuns == 1 && firm.summary().runs == 2);
    }

    function test_aReversalBringsBackTheDebtWhichStaysAsItIsUntilThen() public {
        _advance(60_000, 40_000);
        _pay(0, ANN, 0);
        _assertCannotDraw(State.RepaymentDue.selector);
        _refuse(_newLimit(1), State.RepaymentDue.selector);
        _refuse(_dismissal(ANN), State.RepaymentDue.selector);
        eint[] memory slip = _reverse(0, _last());
        vm.assertFalse(_canRead(slip[NET], address(this)) || _canRead(_ann().owed, address(this)));
        vm.assertTrue(
            _leftToRepay() == 60_000 * 10_000 && _headroom() == 40_000 && _treasury() == 0
        );

        _setSalary(SALARY, 6_000);
        _pay(0, ANN, 0);
        Payment memory instalment = _last();
        _pay(1, ANN, 0);
        _reverse(1, instalment);
        vm.assertEq(_leftToRepay(), 60_000 * 6_000);
        _pay(0, ANN, 0);
        vm.assertEq(_balance(ANN), 1_000_000 * NET_RATE - 60_000 * 10_000);
        _fund();
        _advance(LIMIT, 0);
    }

    function test_anItemisedPaymentRepaysOnlyWhatItsNetIsProvedToCoverOfTheLimit() public {
        _advance(60_000, 40_000);
        uint32[8] memory lines = [uint32(25_000), 0, 0, 0, 0, 0, 0, 0];
        vm.assertEq(_open(_pay(_day(0), _items(ANN, lines, 0))[NET], ANN), 25_000 * 10_000);

        Pay memory payment = _withOwnNet(_day(1), _items(ANN, lines, 0));
        Coverage.CoverProof memory proof;
        (proof.pay, proof.period) = (payment.net, _day(1));
        Claim memory claim = _future(proof, Bindings.pay(_day(1), ANN), Cover(2_501, 10_000));
        eint check = _claim(address(this), claim, proof, 0);
        vm.assertFalse(_try(abi.encodeCall(Coverage.confirmCover, (check, _attest(check)))));
        claim.cover.share = 2_500;
        _prove(claim, proof);
        eint[] memory slip = _pay(_day(1), payment);
        vm.assertEq(_open(slip[NET], ANN), 10_000 * 10_000);
        vm.assertEq(_leftToRepay(), 45_000 * 10_000);
        vm.assertEq(_open(firm.runOf(2).books[NET], address(this)), 25_000 * 10_000);
        for (uint256 i; i < slip.length; ++i) {
            vm.assertFalse(_canRead(slip[i], address(this)));
        }
    }

    function testFuzz_aTreasuryThatIsShortFundsNothing(uint64 free) public {
        _do(_depositing(_newKey(), SALARY - 1, false));
        _pay(0, ANN, 0);
        eint[] memory checks = _requestFunding(free);
        vm.assertFalse(_try(_finalizing(checks)));
    }

    function test_aProofFundsOnlyTheTreasuryThatItWasMadeForAndShowsOnlyZeros() public {
        _do(_depositing(_newKey(), SALARY + 77_777, false));
        _pay(0, ANN, 0);
        bytes memory request = _requesting(_alone(777_770_000));
        eint[] memory checks = _requestFunding(777_770_000);
        vm.assertEq(
            keccak256(abi.encode(_openLimbs(checks[0], OUTSIDER))), keccak256(new bytes(256))
        );
        bytes memory finalize = _finalizing(checks);

        uint256 snapshot = vm.snapshotState();
        _pay(0, BOB, 0);
        _fails(OUTSIDER, finalize, Fundings.StaleTreasury.selector);
        _fails(BOSS, request, Fundings.StaleTreasury.selector);
        vm.revertToState(snapshot);
        _send(finalize);
        _pay(0, BOB, 0);
        _fails(OUTSIDER, finalize, Fundings.StaleTreasury.selector);
        vm.assertTrue(firm.summary().fundedRuns == 1 && firm.summary().runs == 2);
    }

    function test_aDepositIsMadeOnceForEachReferenceWhichTakesOneAmount() public {
        bytes32 key = bytes32(bytes.concat(bytes16("january"), bytes16("$100")));
        _do(_depositing(key, 100, true));
        _pay(1, ANN, 0);
        _refuse(_depositing(key, 100, true), Idempotency.AlreadyDone.selector);
        _refuse(_depositing(key, 100, false), Idempotency.AlreadyDone.selector);
        _refuse(_depositing("january", 250, false), Idempotency.ReferenceUsed.selector);
        _do(_depositing("february", 100, false));
    }

    function _payRegular(Period memory period, uint32 bonus) private {
        (, eint salary) = firm.workerOf(ANN);
        int256[10] memory lines;
        int256 cents = (lines[6] = int64(uint64(bonus)))
            + (period.offCycle == 0 ? _valueOf(salary) : int256(0));
        Rates memory r = firm.summary().rates;
        uint16[6] memory factors = [10_000, r.federal, r.state, r.social, r.retirement, _netRate()];
        for (uint256 i; i < 6; ++i) {
            lines[i] = cents * int16(factors[i]);
        }
        _enter(period, _bonus(ANN, bonus), lines);
    }

    function _payItemised(Period memory period, uint256 seed) private {
        uint32[8] memory cents;
        int256[10] memory lines;
        uint8[8] memory places = [5, 1, 2, 3, 4, 7, 8, 9];
        for (uint256 i; i < 8; ++i) {
            int256 micros = lines[places[i]] = int256(uint256(cents[i] = uint32(seed >> 32 * i)))
                * 10_000;
            lines[i < 7 ? GROSS : NET] += micros;
        }
        _enter(period, _items(ANN, cents, lines[6] = int32(uint32(seed >> 9))), lines);
    }

    function _enter(Period memory period, Pay memory payment, int256[10] memory lines) private {
        _compare(_pay(period, payment), lines, 1);
        _dueLines.push(lines);
        _dueCalls.push(abi.encode(_ann().entries - 1, _last()));
        Run memory run = firm.runOf(firm.summary().runs);
        for (uint256 i; i < (run.isItemised ? 10 : 7); ++i) {
            vm.assertEq(_open(run.books[i], address(this)), i == 6 ? _held : lines[i]);
        }
    }

    function _reverseAny(uint256 pick) private {
        if (_dueCalls.length == 0 || _dueCalls[pick %= _dueCalls.length].length == 0) return;
        (uint16 index, Payment memory payment) = abi.decode(_dueCalls[pick], (uint16, Payment));
        delete _dueCalls[pick];
        _compare(_reverse(index, payment), _dueLines[pick], -1);
    }

    function _closeAndChange(uint256 pick) private {
        _held += _fund();
        delete _dueCalls;
        delete _dueLines;
        if (pick % 2 == 0) return _setRates(uint16(pick >> 8) % 5_000, uint8(pick >> 24), 620, 0);
        _do(abi.encodeCall(Founding.startYear, (firm.summary().year + 1)));
        delete _toDate;
    }

    function _compare(eint[] memory slip, int256[10] memory lines, int256 sign) private {
        _net += sign * lines[NET];
        _held -= sign * (lines[GROSS] + lines[9]);
        for (uint256 i; i < (slip.length == 15 ? 7 : 10); ++i) {
            vm.assertEq(_open(slip[i < 6 ? i : 8 + i], ANN), lines[i]);
            vm.assertEq(
                _open(slip[i < 7 ? TO_DATE + i : 11 + i], ANN), _toDate[i] += sign * lines[i]
            );
        }
    }
}
