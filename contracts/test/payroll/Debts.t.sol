// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {eint} from "../../src/Veil.sol";
import {Bindings} from "../../src/payroll/Bindings.sol";
import {Coverage} from "../../src/payroll/Coverage.sol";
import {Credit} from "../../src/payroll/Credit.sol";
import {Debts} from "../../src/payroll/Debts.sol";
import {Staffing} from "../../src/payroll/Staffing.sol";
import {State} from "../../src/payroll/State.sol";
import {Claim, Cover, GROSS, NET} from "../../src/payroll/Types.sol";
import {vm} from "../support/Test.sol";
import {Office, Pay} from "./Office.sol";

/// @dev No debt vanishes, and the employer reads one only by bearing all of it.
/// forge-config: default.isolate = true
/// forge-config: default.fuzz.runs = 64
contract FirmDebtsTest is Office {
    // The books of the random history, in micro-dollars.
    int256 private _owed;
    /// @dev The whole of the debt, of which `_owed` is left.
    int256 private _drawn;
    int256 private _paidOut;
    int256 private _withheld;
    int256 private _deposited;

    function test_aDismissalChargesAndShowsTheDebtWhichMustBeClosedOnceBeforeANewHire() public {
        bytes memory closing = abi.encodeCall(Staffing.closeDebt, (ANN));
        _advance(60_000, 40_000);
        vm.assertFalse(_canRead(_ann().owed, address(this)));
        _refuse(closing, Staffing.NoDebt.selector);
        _dismissAnnWhoDrew(60_000, 0);
        _refuse(_hiring(ANN, SALARY, LIMIT), Staffing.StillOwes.selector);
        _do(closing);
        _refuse(closing, Staffing.NoDebt.selector);
    }

    function test_aRunsBooksHaveTheSameLimbsWhateverWasAdvanced() public {
        Pay memory payment = _bonus(ANN, 0);
        uint256 snapshot = vm.snapshotState();
        _pay(_day(1), payment);
        bytes32 withoutDebt = _limbsOfBooks();
        vm.revertToState(snapshot);
        _advance(60_000, 40_000);
        _pay(_day(1), payment);
        vm.assertEq(_limbsOfBooks(), withoutDebt);
    }

    function _limbsOfBooks() private returns (bytes32 hash) {
        for (uint256 i; i < 7; ++i) {
            eint total = firm.runOf(1).books[i];
            int256[8] memory limbs = _openLimbs(total, address(this));
            hash = keccak256(abi.encode(hash, limbs, total.width(), total.bound()));
        }
    }

    function test_aDebtDoesNotShowTheAdvancesThatMadeIt() public {
        _advance(60_000, 40_000);
        int256[8] memory once = _openLimbs(_ann().owed, ANN);
        _pay(1, ANN, 0);
        _fund();
        _advance(25_000, 75_000);
        _advance(35_000, 40_000);
        vm.assertEq(
            keccak256(abi.encode(_openLimbs(_ann().owed, ANN))), keccak256(abi.encode(once))
        );
    }

    /// @dev Whatever left the treasury is with Ann or was withheld, but for the advances that later pays
    /// will repay. Both sides send any terms and any claims, and confirm those late and in any order.
    function testFuzz_everyAdvanceLeavesTheTreasuryOnceAndNoNetPayIsNegative(uint256 seed) public {
        eint[32] memory checks;
        for (uint256 step = 1; step < checks.length; ++step) {
            uint256 pick = (seed = uint256(keccak256(abi.encode(seed)))) >> 8;
            if (seed % 10 == 0) {
                _setSalary(pick % SALARY, 0);
            } else if (seed % 10 == 1) {
                _do(_newLimit(pick % (2 * LIMIT)));
            } else if (seed % 10 == 2) {
                _setRates(uint16(pick % 10_001), 0, 0, 0);
            } else if (seed % 10 == 3) {
                checks[step] = _claimAnything(pick);
            } else if (seed % 10 < 7) {
                _tryConfirming(checks[pick % step]);
                _tryDrawing(pick >> 32);
            } else if (seed % 10 < 9) {
                _payAndCount(step, pick % 4 == 0);
            } else {
                _dismissAndTakeBack();
            }
            vm.assertEq(_leftToRepay(), _owed);
            vm.assertEq(_deposited - _treasury(), _balance(ANN) + _paidOut + _withheld - _owed);
        }
    }

    function test_aDebtIsRepaidInTheInstalmentsThatTheEmployerSchedules() public {
        _advance(LIMIT, 0);
        _do(_newLimit(50_000));
        _setSalary(80_000, 4_000);
        _coverLimit();
        uint16[4] memory shares = [4_000, 4_000, 2_000, 0];
        for (uint256 day; day < shares.length; ++day) {
            if (shares[day] != 0) _assertCannotDraw(Credit.DebtInInstalments.selector);
            else firm.checkCredit(ANN);
            vm.assertEq(_netOf(day), 80_000 * NET_RATE - int256(LIMIT * shares[day]));
            _fund();
        }
    }

    function test_aDebtThatIsPartlyRepaidDoesNotGrowEvenAfterARaise() public {
        _advance(60_000, 40_000);
        _setSalary(SALARY, 4_000);
        _pay(0, ANN, 0);
        _fund();
        _setSalary(SALARY, 10_000);
        _assertCannotDraw(Credit.DebtInInstalments.selector);
    }

    function test_aPendingDrawDoesNotPutADebtOnASalaryThatChangedUnderIt() public {
        _advance(60_000, 40_000);
        eint pending = _ask(_request(0, 40_000));
        _setSalary(1, 0);
        _assertUnsettled(pending, Credit.StaleHeadroom.selector);
    }

    function test_anUnprovedCutStopsARequestMakesNoNetPayNegativeAndErasesNothing() public {
        eint pending = _ask(_request(LIMIT, 0));
        _evaluate();
        uint256 snapshot = vm.snapshotState();
        _setSalary(42_000, 0);
        _assertUnsettled(pending, Credit.LimitNotCovered.selector);
        vm.revertToState(snapshot);
        _settle(pending);
        _setSalary(42_000, 0);
        vm.assertEq(_netOf(1), 42_000 * NET_RATE);
        _do(_dismissal(ANN));
        vm.assertEq(_treasury(), -int256(42_000 + LIMIT) * 10_000);
    }

    function test_aDrawBetweenTheApprovalAndTheNewSalaryIsRepaidWhole() public {
        Coverage.CoverProof memory proof;
        proof.pay = _term(ANN, 200_000);
        _prove(_future(proof, Bindings.terms(ANN), Cover(10_000, _netRate())), proof);
        bytes memory cut =
            _approved(abi.encodeCall(Staffing.setTerms, (_terms(ANN, proof.pay, ""))));
        _advance(LIMIT, 0);
        _send(cut);
        vm.assertEq(_netOf(1), 200_000 * NET_RATE - int256(LIMIT) * 10_000);
    }

    function test_aDismissalBeforeTheLastBasisPointCostsTheWholeDebt() public {
        _advance(61_234, LIMIT - 61_234);
        _setSalary(SALARY, 9_999);
        _pay(1, ANN, 0);
        _dismissAnnWhoDrew(61_234, 1);
    }

    /// @dev Whatever the employer schedules, it either reads nothing or bears all that was drawn.
    function testFuzz_noInstalmentsMakeADebtCheaperToRead(uint256 draw, uint16[3] memory shares)
        public
    {
        draw %= LIMIT + 1;
        _advance(draw, LIMIT - draw);
        for (uint256 day; day < shares.length; ++day) {
            _setSalary(SALARY, shares[day] % 6_000);
            _pay(day, ANN, 0);
        }
        _dismissAnnWhoDrew(_ann().advances == 0 ? 0 : draw, shares.length);
    }

    function test_nobodyDrawsUnderALimitThatIsAboveTheNetSalaryByACent() public {
        uint256 net = SALARY * _netRate() / 10_000;
        _do(_newLimit(net + 1));
        _assertUnproved(_claim(ANN, _present(10_000, _netRate()), _blank(), 0));
        _assertCannotDraw(Credit.LimitNotCovered.selector);
        _do(_newLimit(net));
        _advance(net, 0);
        vm.assertEq(_netOf(1), 0);
    }

    function testFuzz_aClaimIsProvedOnlyIfTrueAndThenShowsOnlyZeros(
        uint32[2] memory terms,
        uint16 share,
        uint16 rate,
        uint48 anySlack
    ) public {
        _setSalary(terms[0], 0);
        _do(_newLimit(terms[1]));
        Claim memory claim = _present(share %= 10_001, rate = rate % 10_000 + 1);
        if (_slackOf(claim) < 0) return _assertUnproved(_claim(ANN, claim, _blank(), anySlack));
        eint check = _claim(ANN, claim, _blank(), uint256(_slackOf(claim)));
        vm.assertEq(keccak256(abi.encode(_openLimbs(check, OUTSIDER))), keccak256(new bytes(256)));
        firm.confirmCover(check, _attest(check));
        vm.assertEq(firm.shareCovered(claim.pay, claim.limit, rate), share);
    }

    /// @dev Any share and rate that the types allow, and any carries: a false claim is never zero,
    /// and a true one never promises more than the pay at any later rates.
    function testFuzz_noCarriesAndNoFactorsProveMoreThanIsTrue(
        uint32[2] memory terms,
        uint16[3] memory factors,
        uint48 slack,
        uint40[2] memory anyCarries
    ) public {
        _setSalary(terms[0], 0);
        _do(_newLimit(terms[1]));
        Claim memory claim = _present(factors[0], factors[1] | 1);
        int256 truth = _slackOf(claim);
        if (truth >= 0 && slack & 1 == 0) slack = uint48(uint256(truth));
        Coverage.CoverProof memory proof;
        (proof.slack, proof.carries) = (_seal(slack, 6, Bindings.firm()), new bytes[](2));
        for (uint256 i; i < 2; ++i) {
            proof.carries[i] = _seal(anyCarries[i], 5, Bindings.firm());
        }
        eint check = firm.claimCover(ANN, claim, proof);
        vm.assertEq(_open(check, OUTSIDER), truth - int256(uint256(slack)));
        _tryConfirming(check);
        vm.assertLe(
            terms[1] * firm.shareCovered(claim.pay, claim.limit, factors[2]),
            uint256(terms[0]) * factors[2]
        );
    }

    function test_aCoverAtTheNewRatesKeepsTheWholeDebtDueAndAWeakerOneChangesNothing() public {
        _advance(LIMIT, 0);
        _prove(_present(10_000, _netRate() - 10), _blank());
        _setRates(2_200, 510, 620, 400);
        _prove(_present(0, 1), _blank());
        vm.assertEq(_netOf(1), int256(SALARY) * (NET_RATE - 10) - int256(LIMIT) * 10_000);
        _fund();
        firm.checkCredit(ANN);
    }

    function test_aClaimAboutOtherTermsOrFromAStrangerPublishesNothing() public {
        Claim memory claim = _present(1, 1);
        (, eint bobs) = firm.workerOf(BOB);
        _assertRefused(BOB, claim, "", State.NotAnOfficer.selector);
        _assertRefused(ANN, claim, _term(ANN, 1), State.NotAnOfficer.selector);
        _assertRefused(BOSS, claim, _term(ANN, 1), State.StaleTerms.selector);
        _assertRefused(ANN, _present(1, 0), "", Coverage.UnknownClaim.selector);
        _assertRefused(ANN, Claim(claim.pay, bobs, claim.cover), "", State.StaleTerms.selector);
        _assertRefused(ANN, Claim(bobs, claim.limit, claim.cover), "", State.StaleTerms.selector);
        _setSalary(1, 0);
        _assertRefused(BOSS, claim, "", State.StaleTerms.selector);
    }

    /// @dev The treasury loses what the employer reads, and Ann has all of it beside her pays.
    function _dismissAnnWhoDrew(uint256 cents, uint256 pays) private {
        _fund();
        (int256 before, eint owed) = (_treasury(), _ann().owed);
        int256 returned = _dismissAnn();
        int256 lost = before - _treasury();
        vm.assertEq(lost, int256(cents) * 10_000);
        vm.assertEq(_canRead(owed, address(this)) ? _valueOf(owed) : int256(0), lost);
        vm.assertEq(
            _balance(ANN) + _valueOf(owed) + returned, int256(pays * SALARY) * NET_RATE + lost
        );
    }

    /// @return The instalments that went back to her.
    function _dismissAnn() private returns (int256) {
        _evaluate();
        _do(_dismissal(ANN));
        eint returned = eint.wrap(bytes32(_event(Debts.InstalmentsReturned.selector)));
        vm.assertFalse(_canRead(returned, address(this)));
        return returned.isInitialized() ? _open(returned, ANN) : int256(0);
    }

    function _dismissAndTakeBack() private {
        int256 returned = _dismissAnn();
        vm.assertEq(returned, _owed == 0 ? int256(0) : _drawn - _owed);
        (_paidOut, _owed) = (_paidOut + returned, 0);
        if (_ann().advances != 0) _do(abi.encodeCall(Staffing.closeDebt, (ANN)));
        _hire(ANN, SALARY, LIMIT);
    }

    function _payAndCount(uint256 day, bool isReversed) private {
        eint[] memory slip = _pay(day, ANN, 0);
        int256 net = _open(slip[NET], ANN);
        int256 earned = _open(slip[GROSS], ANN) / 10_000 * int16(_netRate());
        vm.assertTrue(net >= 0 && net <= earned && earned - net <= _owed);
        if (isReversed) {
            _reverse(_ann().entries - 1, _last());
        } else {
            (_owed, _withheld) =
            (_owed - (earned - net), _withheld + _valueOf(slip[GROSS]) - earned);
        }
        _deposited += _fund();
    }

    function _claimAnything(uint256 pick) private returns (eint check) {
        Claim memory claim = _present(uint16(pick % 12_000), uint16(pick >> 32) % 1e4 + 1);
        if (_ann().advances != 0) claim.limit = _ann().drawnUnder;
        int256 slack = _slackOf(claim);
        check = _claim(address(this), claim, _blank(), uint256(slack < 0 ? -slack : slack));
        if (pick >> 64 & 1 == 0) _tryConfirming(check);
    }

    function _tryConfirming(eint check) private {
        if (check.isInitialized()) {
            _try(abi.encodeCall(Coverage.confirmCover, (check, _attest(check))));
        }
    }

    function _tryDrawing(uint256 pick) private {
        if (_netRate() == 0 || _headroom() < 0 || _slackOf(_present(10_000, _netRate())) < 0) {
            return;
        }
        _coverLimit();
        if (!_try(abi.encodeCall(Credit.checkCredit, (ANN)))) return;
        uint256 most = uint256(_headroom());
        uint256 draw = pick % 2 == 0 ? most : pick % (most + 1);
        _advance(draw, most - draw);
        _paidOut += int256(draw) * 10_000;
        _drawn = _owed += int256(draw) * 10_000;
    }

    function _assertUnproved(eint check) private {
        _fails(ANN, abi.encodeCall(Coverage.confirmCover, (check, _attest(check))), UNKNOWN_SIGNER);
    }

    function _assertRefused(address sender, Claim memory claim, bytes memory pay, bytes4 refusal)
        private
    {
        Coverage.CoverProof memory proof;
        address prover = sender == ANN ? Bindings.worker(ANN) : Bindings.firm();
        (proof.pay, proof.slack) = (pay, _seal(0, 6, prover));
        proof.carries = _sealAll(new bytes[](2), 5, prover);
        _fails(sender, abi.encodeCall(Coverage.claimCover, (ANN, claim, proof)), refusal);
    }
}
