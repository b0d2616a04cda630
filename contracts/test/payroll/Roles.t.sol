// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {eint} from "../../src/Veil.sol";
import {Approvals} from "../../src/payroll/Approvals.sol";
import {Bindings} from "../../src/payroll/Bindings.sol";
import {Carried} from "../../src/payroll/Carried.sol";
import {Collecting} from "../../src/payroll/Collecting.sol";
import {Coverage} from "../../src/payroll/Coverage.sol";
import {Credit} from "../../src/payroll/Credit.sol";
import {Disclosures} from "../../src/payroll/Disclosures.sol";
import {EarlierReaders} from "../../src/payroll/EarlierReaders.sol";
import {EarlierSums} from "../../src/payroll/EarlierSums.sol";
import {Founding} from "../../src/payroll/Founding.sol";
import {Fundings} from "../../src/payroll/Fundings.sol";
import {Holds} from "../../src/payroll/Holds.sol";
import {Links} from "../../src/payroll/Links.sol";
import {Memos} from "../../src/payroll/Memos.sol";
import {Movements} from "../../src/payroll/Movements.sol";
import {Offices} from "../../src/payroll/Offices.sol";
import {Payees} from "../../src/payroll/Payees.sol";
import {Payments} from "../../src/payroll/Payments.sol";
import {Reissues} from "../../src/payroll/Reissues.sol";
import {Reserves} from "../../src/payroll/Reserves.sol";
import {Reversals} from "../../src/payroll/Reversals.sol";
import {Secrets} from "../../src/payroll/Secrets.sol";
import {Staffing} from "../../src/payroll/Staffing.sol";
import {State} from "../../src/payroll/State.sol";
import {Treasury} from "../../src/payroll/Treasury.sol";
import {Claim, Holder, Officers, Payment} from "../../src/payroll/Types.sol";
import {WorkerKeys} from "../../src/payroll/WorkerKeys.sol";
import {Balances} from "../../src/token/Balances.sol";
import {Keys} from "../../src/token/Keys.sol";
import {Token} from "../../src/token/Token.sol";
import {Upgradeable} from "../../src/upgrades/Upgradeable.sol";
import {vm} from "../support/Test.sol";
import {BackedOffice} from "./BackedOffice.sol";

/// @dev Every cell of the table of roles and calls in docs/threat-model.md. `surface.mjs` sees that no
/// call is left out.
contract FirmRolesTest is BackedOffice {
    uint256 private constant APPROVER_KEY = 7;
    uint256 private constant READER_KEY = 8;
    uint256 private constant STRANGER_KEY = 9;

    Claim private claim;

    function setUp() public override {
        super.setUp();
        claim = _present(0, 1);
        Officers memory next = Officers(BOSS, vm.addr(APPROVER_KEY), vm.addr(READER_KEY));
        _do(_handover(next, [BOSS_KEY, APPROVER_KEY]));
        signers[1] = APPROVER_KEY;
    }

    function test_onlyAnOfficerDecidesAnythingAlone() public {
        bytes[8] memory calls = [
            abi.encodeCall(Fundings.releaseAndFinalize, (0, new eint[](0), new bytes[](0))),
            abi.encodeCall(Holds.hold, (new uint24[](0))),
            abi.encodeCall(Reserves.trimReserves, (new address[](0), new bytes[](0))),
            abi.encodeCall(Approvals.cancel, (0)),
            abi.encodeCall(Approvals.voidApprovals, ()),
            abi.encodeCall(Disclosures.revokeAccess, (OUTSIDER)),
            abi.encodeCall(Holds.release, (0)),
            abi.encodeCall(Treasury.callOffWithdrawal, (0))
        ];
        for (uint256 i; i < calls.length; ++i) {
            _assertRow(calls[i], State.NotAnOfficer.selector, [true, true, false, false, false]);
        }
    }

    function test_onlyWhoMayReadAValueGivesAWitnessForIt() public {
        bytes memory inputs = _sealBatch(_alone(0), Bindings.firm());
        bytes memory call =
            abi.encodeCall(Fundings.requestFunding, (firm.summary().treasury, inputs, false, 0));
        _assertRow(call, State.NotAnOfficer.selector, [true, false, true, false, false]);
        call = abi.encodeCall(Coverage.claimCover, (ANN, claim, _blank()));
        _assertRow(call, State.NotAnOfficer.selector, [true, false, true, true, false]);
        call = abi.encodeCall(Coverage.claimCover, (BOB, claim, _blank()));
        _assertRow(call, State.NotAnOfficer.selector, [true, false, true, false, false]);
    }

    function test_anyInsiderTakesDepositsAndShowsTheReaderWhatItMayRead() public {
        bytes[11] memory calls = [
            abi.encodeCall(Staffing.showSalaries, (_only(BOB), 0)),
            abi.encodeCall(Movements.showMovements, (new uint256[](0))),
            abi.encodeCall(Reissues.shareTerms, (new address[](0), 0, true, OUTSIDER)),
            abi.encodeCall(Reissues.sharePayment, (0, _of(ANN), OUTSIDER)),
            abi.encodeCall(Reserves.freeReserves, (_only(ANN))),
            abi.encodeCall(Treasury.takeDeposits, ()),
            abi.encodeCall(Fundings.showFunds, ()),
            abi.encodeCall(Staffing.showTerms, (_only(BOB))),
            abi.encodeCall(Disclosures.showRun, (1)),
            abi.encodeCall(Disclosures.showYear, (2027, _only(BOB))),
            abi.encodeCall(Reissues.showPayments, (2027, new uint16[](0), new Payment[](0)))
        ];
        for (uint256 i; i < calls.length; ++i) {
            _assertRow(calls[i], State.NotAnOfficer.selector, [true, true, true, false, false]);
        }
    }

    function test_anyInsiderKeepsAMemoWhichStaysUntilItIsErased() public {
        Memos.Memo[] memory memos = new Memos.Memo[](4);
        (memos[0], memos[1]) = (Memos.Memo("a", "first"), Memos.Memo("a", "second"));
        (memos[2], memos[3]) = (Memos.Memo("b", "first"), Memos.Memo("b", 0));
        bytes memory call = abi.encodeCall(Memos.keepMemos, (memos));
        _assertRow(call, State.NotAnOfficer.selector, [true, true, true, false, false]);
        vm.prank(BOSS);
        firm.keepMemos(memos);
        bytes32[] memory keys = new bytes32[](2);
        (keys[0], keys[1]) = ("a", "b");
        vm.assertEq(firm.memosOf(keys)[0], bytes32("first"));
        vm.assertEq(firm.memosOf(keys)[1], bytes32(0));
    }

    function test_theEmployersSideMakesTheKeyOfProposalsAndOnlyAnOfficerPassesItOn() public {
        bytes[2] memory halves;
        bytes memory call = abi.encodeCall(Secrets.keepProposalKey, (halves));
        _assertRow(call, State.NotAnOfficer.selector, [true, false, true, false, false]);
        call = abi.encodeCall(Secrets.showProposalKey, (OUTSIDER));
        _assertRow(call, State.NotAnOfficer.selector, [true, true, false, false, false]);
    }

    function test_onlyAnOfficerNamesADepositor() public {
        bytes memory call = abi.encodeCall(Treasury.addDepositor, (OUTSIDER));
        _assertRow(call, State.NotAnOfficer.selector, [true, true, false, false, false]);
    }

    function test_nobodyChangesTheFirmAlone() public {
        bytes4[27] memory calls = [
            Links.setLinks.selector,
            Staffing.hire.selector,
            Staffing.setTerms.selector,
            Staffing.dismiss.selector,
            Staffing.closeDebt.selector,
            Staffing.endCredit.selector,
            Staffing.dateSalaries.selector,
            Staffing.setProfiles.selector,
            Staffing.renewProfiles.selector,
            Payments.pay.selector,
            Payments.payAndRequestFunding.selector,
            Reversals.reverse.selector,
            Treasury.deposit.selector,
            Treasury.deduct.selector,
            Treasury.withdraw.selector,
            Treasury.withdrawMicros.selector,
            Founding.setRates.selector,
            Founding.setPayees.selector,
            Founding.adoptToken.selector,
            Founding.startYear.selector,
            Founding.markStaffCopied.selector,
            Founding.finishMove.selector,
            Founding.correctFirstDay.selector,
            Offices.setOfficers.selector,
            Approvals.setSponsor.selector,
            Disclosures.grantAuditor.selector,
            Disclosures.grantTaxAuthority.selector
        ];
        for (uint256 i; i < calls.length; ++i) {
            _assertAllGet(calls[i], State.NotApproved.selector);
        }
    }

    function test_eachSideAloneCarriesWhatItKnewOfThePredecessor() public {
        bytes memory call = abi.encodeCall(Carried.carryBooks, (_only(ANN), new bytes[](1)));
        _assertRow(call, State.NotAnOfficer.selector, [true, false, false, false, false]);
        call = abi.encodeCall(Carried.carryOwn, (ANN, "text"));
        _assertRow(call, State.NotTheWorker.selector, [false, false, false, true, false]);
    }

    function test_onlyItsOwnerActsForAWorker() public {
        bytes[2] memory halves;
        bytes[9] memory calls = [
            abi.encodeCall(Collecting.showUncollected, (ANN)),
            abi.encodeCall(Collecting.collect, (ANN, ANN)),
            abi.encodeCall(Credit.requestAdvance, (_request(0, 0))),
            abi.encodeCall(WorkerKeys.setKeys, (ANN, ANN, OUTSIDER, "")),
            abi.encodeCall(WorkerKeys.recoverTokens, (ANN, BOB, ANN, 0)),
            abi.encodeCall(WorkerKeys.declareKey, (ANN, Holder.Worker)),
            abi.encodeCall(WorkerKeys.keepSecret, (ANN, halves)),
            abi.encodeCall(Reissues.reissue, (2027, 0, _of(ANN))),
            abi.encodeCall(Reissues.reissueYear, (ANN, 2027))
        ];
        for (uint256 i; i < calls.length; ++i) {
            _assertRow(calls[i], State.NotTheWorker.selector, [false, false, false, true, false]);
            _refuse(calls[i], State.NotTheWorker.selector);
        }
    }

    function test_eachOfficerNamesItsSpareAndTheEmployerTheReader() public {
        bytes memory call = abi.encodeCall(Offices.nameSpare, (OUTSIDER, false));
        _assertRow(call, State.NotAnOfficer.selector, [true, true, false, false, false]);
        _refuse(call, State.NotAnOfficer.selector);
        call = abi.encodeCall(Offices.agreeToSpare, (OUTSIDER));
        _assertRow(call, State.NotAnOfficer.selector, [true, true, false, false, false]);
        _refuse(call, State.NotAnOfficer.selector);
        call = abi.encodeCall(Offices.nameReader, (vm.addr(READER_KEY)));
        _assertRow(call, State.NotAnOfficer.selector, [true, false, false, false, false]);
    }

    function test_onlyTheEmployersSideFetchesTokensAndNoRoleIsASpareAsSuch() public {
        bytes memory call = abi.encodeCall(EarlierReaders.moveSharedTokens, (OUTSIDER, 0));
        _assertRow(call, State.NotAnOfficer.selector, [true, false, true, false, false]);
        call = abi.encodeCall(Offices.fetchCredits, ());
        _assertRow(call, State.NotAnOfficer.selector, [true, false, true, false, false]);
        _assertAllGet(Offices.takeOver.selector, Offices.NotTheSpare.selector);
        _assertAllGet(WorkerKeys.recover.selector, State.NotTheWorker.selector);
        _assertAllGet(Upgradeable.initialize.selector, Upgradeable.AlreadyInitialized.selector);
    }

    function test_whatAnyoneMaySendIsJudgedByItsArgumentsAlone() public {
        _assertAllGet(Approvals.execute.selector, Approvals.UnknownStep.selector);
        _assertAllGet(Links.claimLink.selector, Links.WrongLink.selector);
        _assertAllGet(Approvals.relay.selector, Approvals.Expired.selector);
        _assertAllGet(Fundings.finalizeFunding.selector, Fundings.StaleTreasury.selector);
        _assertAllGet(Coverage.confirmCover.selector, Coverage.UnknownClaim.selector);
        _assertAllGet(Credit.settleAdvance.selector, Credit.UnknownAdvance.selector);
        _assertAllGet(Payees.remit.selector, Payees.NotRemittable.selector);
        vm.prank(OUTSIDER);
        _send(abi.encodeCall(EarlierSums.sumUp, (ANN, new eint[](0))));
    }

    function test_noRoleHasTheFirmsRightsInItsToken() public {
        bytes4[8] memory calls = [
            Token.creditAll.selector,
            Token.collect.selector,
            Keys.handOverFromReader.selector,
            Token.take.selector,
            Token.credit.selector,
            Keys.handOver.selector,
            Keys.setReaderOf.selector,
            Keys.noteActive.selector
        ];
        uint256[5] memory keys = _keys();
        for (uint256 i; i < calls.length * keys.length; ++i) {
            vm.prank(vm.addr(keys[i % keys.length]));
            (, bytes memory reason) =
                address(token).call(bytes.concat(calls[i / keys.length], new bytes(512)));
            vm.assertEq(bytes32(bytes4(reason)), bytes32(Balances.NotAFirm.selector));
        }
    }

    function test_anEmployersConsentHoldsOnlyForTheReaderThatItNames() public {
        bytes memory call = _handover(Officers(vm.addr(77), address(0), OUTSIDER), [uint256(77), 0]);
        // The last byte of the reader.
        call[4 + 3 * 32 - 1] ^= 0x01;
        _refuse(call, Approvals.NotSignedBy.selector);
        call[4 + 3 * 32 - 1] ^= 0x01;
        _do(call);
    }

    function test_noApprovalLastsMoreThanDays() public {
        vm.warp(100 days);
        bytes memory step = _approved(_dismissal(BOB));
        vm.warp(95 days);
        _fails(OUTSIDER, step, Approvals.LastsTooLong.selector);
        vm.warp(97 days);
        _send(step);
    }

    function test_eitherOfficerVoidsAllThatIsOnItsWay() public {
        bytes memory step = _approved(_dismissal(BOB));
        vm.prank(vm.addr(APPROVER_KEY));
        firm.voidApprovals();
        _fails(OUTSIDER, step, State.StaleTerms.selector);
    }

    /// @dev Arguments that are all zeros decode as empty ones.
    function _assertAllGet(bytes4 call, bytes4 refusal) private {
        _assertRow(bytes.concat(call, new bytes(512)), refusal, [false, false, false, false, false]);
    }

    function _keys() private pure returns (uint256[5] memory) {
        return [BOSS_KEY, APPROVER_KEY, READER_KEY, ANN_KEY, STRANGER_KEY];
    }

    /// @param mayCall For the employer, the approver, the reader, Ann and a stranger, directly and relayed alike.
    function _assertRow(bytes memory call, bytes4 refusal, bool[5] memory mayCall) private {
        uint256[5] memory keys = _keys();
        for (uint256 i; i < 2 * keys.length; ++i) {
            (address caller, bool isRelayed) = (vm.addr(keys[i / 2]), i % 2 == 1);
            bytes memory data = isRelayed ? _relayed(caller, keys[i / 2], call) : call;
            vm.prank(isRelayed ? BOSS : caller);
            (bool succeeded, bytes memory reason) = address(firm).call(data);
            vm.assertEq(succeeded || bytes4(reason) != refusal, mayCall[i / 2]);
        }
    }
}
