// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {eint} from "../../src/Veil.sol";
import {Bindings} from "../../src/payroll/Bindings.sol";
import {Coverage} from "../../src/payroll/Coverage.sol";
import {Credit} from "../../src/payroll/Credit.sol";
import {Fundings} from "../../src/payroll/Fundings.sol";
import {Idempotency} from "../../src/payroll/Idempotency.sol";
import {Payments} from "../../src/payroll/Payments.sol";
import {Staffing} from "../../src/payroll/Staffing.sol";
import {State} from "../../src/payroll/State.sol";
import {Claim, Cover, Period} from "../../src/payroll/Types.sol";
import {vm} from "../support/Test.sol";
import {Office, Pay} from "./Office.sol";

/// forge-config: default.isolate = true
/// forge-config: default.fuzz.runs = 64
contract FirmCreditTest is Office {
    eint[] private _checks;
    mapping(eint check => uint256) private _drawOf;

    function testFuzz_advancesAreRepaidByTheNextPayAlone(uint256 first, uint256 second) public {
        first %= LIMIT + 1;
        second %= LIMIT - first + 1;
        _advance(first, LIMIT - first);
        _advance(second, LIMIT - first - second);
        vm.assertEq(
            _open(abi.decode(_event(Credit.AdvanceSettled.selector), (eint)), ANN), int256(second)
        );
        int256 drawn = int256(first + second);
        vm.assertEq(_headroom(), int256(LIMIT) - drawn);
        vm.assertEq(_netOf(1), 500_000 * NET_RATE - drawn * 10_000);
        vm.assertEq(_headroom(), int256(LIMIT));
        vm.assertEq(_netOf(2), 500_000 * NET_RATE);
    }

    function testFuzz_aSplitThatDoesNotAddUpNeverSettles(uint32 draw, uint32 remainder) public {
        vm.assume(uint256(draw) + remainder != LIMIT);
        _assertUnsettled(_ask(_request(draw, remainder)), UNKNOWN_SIGNER);
    }

    function test_theZeroOfAnotherDrawSettlesProvesAndFundsNothing() public {
        eint honest = _ask(_request(1, LIMIT - 1));
        bytes memory zero = _attest(honest);
        _fails(
            ANN,
            abi.encodeCall(Credit.settleAdvance, (_ask(_request(LIMIT + 1, 0)), zero)),
            UNKNOWN_SIGNER
        );
        _fails(
            ANN,
            abi.encodeCall(Coverage.confirmCover, (honest, zero)),
            Coverage.UnknownClaim.selector
        );
        _fails(
            ANN,
            abi.encodeCall(Fundings.finalizeFunding, (honest.listOf(), _one(zero))),
            Fundings.StaleTreasury.selector
        );
    }

    function test_ofTwoDrawsOnOneHeadroomOneSettlesOnce() public {
        eint first = _ask(_request(LIMIT, 0));
        eint second = _ask(_request(LIMIT, 0));
        _settle(second);
        _assertUnsettled(first, Credit.StaleHeadroom.selector);
        _assertUnsettled(second, Credit.UnknownAdvance.selector);
        // The pay brings back the very handle that `first` split.
        _pay(1, ANN, 0);
        _assertUnsettled(first, Credit.StaleHeadroom.selector);
    }

    function test_aDrawOnAStaleHeadroomPublishesNothing() public {
        Credit.AdvanceRequest memory old = _request(1, 1);
        _do(_newLimit(2 * LIMIT));
        Credit.AdvanceRequest memory fresh = _request(1, 1);
        (old.headroom, fresh.headroom) = (fresh.headroom, old.headroom);
        _fails(ANN, abi.encodeCall(Credit.requestAdvance, (old)), Credit.StaleHeadroom.selector);
        _fails(ANN, abi.encodeCall(Credit.requestAdvance, (fresh)), Credit.StaleHeadroom.selector);
    }

    function test_aNewLimitCountsWhatIsDrawnAndVoidsPendingDraws() public {
        _advance(60_000, 40_000);
        eint pending = _ask(_request(40_000, 0));
        _do(_newLimit(50_000));
        vm.assertEq(_headroom(), -10_000);
        _assertUnsettled(pending, Credit.StaleHeadroom.selector);
    }

    function test_dismissalVoidsPendingDrawsButNotTheDebt() public {
        _advance(60_000, 40_000);
        eint pending = _ask(_request(40_000, 0));
        _do(_dismissal(ANN));
        _assertUnsettled(pending, Credit.StaleHeadroom.selector);
        vm.assertEq(_leftToRepay(), 60_000 * 10_000);
        _do(abi.encodeCall(Staffing.closeDebt, (ANN)));
        _hire(ANN, SALARY, LIMIT);
        _assertUnsettled(pending, Credit.StaleHeadroom.selector);
        vm.assertEq(_headroom(), int256(LIMIT));
    }

    /// @dev Pins what the threat model says: for an hour, a request is the worker's last word.
    function test_aPayWithNothingToRepayLeavesADrawPendingForAnyoneToSettle() public {
        eint check = _ask(_request(1, LIMIT - 1));
        _pay(1, ANN, 0);
        bytes memory signatures = _attest(check);
        vm.prank(OUTSIDER);
        firm.settleAdvance(check, signatures);
        // Nor does the reversal of that pay touch the debt.
        _reverse(0, _last());
        vm.assertEq(_leftToRepay(), 10_000);
    }

    function test_aRequestExpiresAfterAnHourAndNothingRenewsIt() public {
        vm.warp(1 days);
        Credit.AdvanceRequest memory request = _request(LIMIT, 0);
        eint check = _ask(request);
        vm.warp(1 days + 1 hours + 1);
        _fails(BOB, abi.encodeCall(Credit.requestAdvance, (request)), State.NotTheWorker.selector);
        _ask(_request(LIMIT, 0));
        _assertUnsettled(check, Credit.AdvanceExpired.selector);
        _pay(1, ANN, 0);
        _do(_dismissal(ANN));
        _hire(ANN, SALARY, LIMIT);
        _assertUnsettled(check, Credit.AdvanceExpired.selector);

        check = _ask(_request(LIMIT, 0));
        vm.warp(1 days + 2 hours + 1);
        _settle(check);
    }

    function test_aWorkerSettlesItsOwnRequestHoweverSlowFinalityIs() public {
        eint check = _ask(_request(LIMIT, 0));
        bytes memory settle = abi.encodeCall(Credit.settleAdvance, (check, _attest(check)));
        vm.warp(block.timestamp + 12 hours);
        _fails(BOSS, settle, Credit.AdvanceExpired.selector);
        vm.prank(ANN);
        _send(settle);
        vm.assertEq(_headroom(), 0);
    }

    function test_aWorkerWithoutALimitHasNoCreditEvenIfItOnceHad() public {
        _do(_dismissal(ANN));
        _hire(ANN, SALARY, 0);
        _assertCannotDraw(Credit.NoCredit.selector);
    }

    function test_aSettledReferenceIsUsedUpForItsWorkerAlone() public {
        Credit.AdvanceRequest memory request = _request(100, LIMIT - 100);
        request.idempotencyKey = "rent";
        eint first = _ask(request);
        request.draw = _request(100, 0).draw;
        _settle(_ask(request));
        _assertUnsettled(first, Credit.StaleHeadroom.selector);
        _pay(1, ANN, 0);
        (request.creditVersion, request.headroom) = firm.creditOf(ANN);
        _fails(
            ANN, abi.encodeCall(Credit.requestAdvance, (request)), Idempotency.AlreadyDone.selector
        );
        _do(_depositing("rent", 100, false));
    }

    /// @dev Wherever the firm takes an input of four limbs, it either refuses this one or counts zero.
    function test_anEmployerCannotHaveAWorkersDrawTakenAsAnythingThatItCanRead() public {
        Credit.AdvanceRequest memory request = _request(61_234, LIMIT - 61_234);
        _settle(_ask(request));
        Payments.Batch memory batch = _batch(Period(0, 0, "worker"), _bonus(ANN, 0));
        batch.inputs = request.draw;
        if (_try(_approved(_paying(batch)))) vm.assertEq(_treasury(), 0);
        Pay memory pay = _items(ANN, [uint32(0), 0, 0, 0, 0, 0, 0, 0], 0);
        pay.net = request.draw;
        if (_try(_approved(_paying(Period(0, 0, "worker"), pay)))) vm.assertEq(_treasury(), 0);

        Coverage.CoverProof memory proof;
        (proof.pay, proof.slack) = (request.draw, _seal(0, 6, Bindings.firm()));
        proof.carries = _sealAll(new bytes[](2), 5, Bindings.firm());
        Claim memory claim = Claim(
            _handleOf(address(firm), request.draw, 4, Bindings.worker(ANN)),
            _ann().limit,
            Cover(0, 1)
        );
        vm.assertFalse(_try(abi.encodeCall(Coverage.claimCover, (ANN, claim, proof))));
        if (_try(_approved(abi.encodeCall(Staffing.setTerms, (_terms(ANN, request.draw, "")))))) {
            vm.assertEq(_open(firm.members(0, 1)[0].salary, address(this)), 0);
        }
    }

    /// @dev Ann keeps every check and signature, and sends the same inputs again, so that old
    /// handles come back. Meanwhile she is paid, dismissed, hired anew and given other limits.
    function testFuzz_noHistoryOfReplaysDrawsPastTheLimit(uint256 seed) public {
        (uint256 limit, uint256 drawn) = (LIMIT, 0);
        bytes[3][2] memory halves;
        for (uint256 i; i < 3; ++i) {
            (halves[0][i], halves[1][i]) =
            (_request(i * LIMIT / 2, 0).draw, _term(ANN, i * LIMIT / 2));
        }
        for (uint256 step; step < 40; ++step) {
            uint256 pick = (seed = uint256(keccak256(abi.encode(seed)))) >> 8;
            if (seed % 16 < 6) {
                _keepCheck(halves[0][pick % 3], halves[0][(pick >> 8) % 3]);
            } else if (seed % 16 < 13 && _checks.length != 0) {
                uint256 draw = _trySettling(_checks[pick % _checks.length]);
                drawn += draw;
                vm.assertTrue(draw == 0 || drawn <= limit);
            } else if (seed % 16 == 13) {
                _pay(step, ANN, 0);
                if (pick % 3 == 0) _reverse(_ann().entries - 1, _last());
                else drawn = 0;
                _fund();
            } else if (seed % 16 >= 14) {
                _changeLimit(halves[1][pick % 3], seed % 16 == 15);
                (limit, drawn) = (pick % 3 * LIMIT / 2, seed % 16 == 15 ? 0 : drawn);
            }
            vm.assertEq(_headroom(), int256(limit) - int256(drawn));
            vm.assertFalse(_canRead(_ann().headroom, OUTSIDER));
        }
    }

    function _changeLimit(bytes memory limit, bool isByNewHire) private {
        if (!isByNewHire) return _do(abi.encodeCall(Staffing.setTerms, (_terms(ANN, "", limit))));
        _do(_dismissal(ANN));
        if (_ann().advances != 0) _do(abi.encodeCall(Staffing.closeDebt, (ANN)));
        _do(abi.encodeCall(Staffing.hire, (_terms(ANN, _term(ANN, SALARY), limit), 0)));
    }

    function _keepCheck(bytes memory draw, bytes memory remainder) private {
        Credit.AdvanceRequest memory request = _request(0, 0);
        (request.draw, request.remainder) = (draw, remainder);
        _checks.push(_ask(request));
        _drawOf[_checks[_checks.length - 1]] = uint256(bytes32(draw));
    }

    function _trySettling(eint check) private returns (uint256) {
        return
            _try(abi.encodeCall(Credit.settleAdvance, (check, _attest(check)))) ? _drawOf[check] : 0;
    }
}
