// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {eint} from "../../src/Veil.sol";
import {IERC1271, Signatures} from "../../src/lib/Signatures.sol";
import {Approvals} from "../../src/payroll/Approvals.sol";
import {Bindings} from "../../src/payroll/Bindings.sol";
import {Credit} from "../../src/payroll/Credit.sol";
import {Disclosures} from "../../src/payroll/Disclosures.sol";
import {Firm} from "../../src/payroll/Firm.sol";
import {Founding} from "../../src/payroll/Founding.sol";
import {Offices} from "../../src/payroll/Offices.sol";
import {Reissues} from "../../src/payroll/Reissues.sol";
import {Reversals} from "../../src/payroll/Reversals.sol";
import {Staffing} from "../../src/payroll/Staffing.sol";
import {State} from "../../src/payroll/State.sol";
import {NET, Officers, Payment, Profile, Rates} from "../../src/payroll/Types.sol";
import {WorkerKeys} from "../../src/payroll/WorkerKeys.sol";
import {Vm, vm} from "../support/Test.sol";
import {Office} from "./Office.sol";

contract OwnedWallet is IERC1271 {
    address private immutable _owner;

    constructor(address owner) {
        _owner = owner;
    }

    function isValidSignature(bytes32 hash, bytes calldata signature)
        external
        view
        returns (bytes4)
    {
        return Signatures.signer(hash, signature) == _owner
            ? this.isValidSignature.selector
            : bytes4(0);
    }
}

/// @dev Who can do what to a firm, and to a worker.
/// forge-config: default.isolate = true
contract FirmApprovalsTest is Office {
    address private constant SPARE = address(0x5ba4e);

    function test_nothingChangesAFirmButAnApprovalAndOnlyOfficersDoItsChores() public {
        Disclosures.Carries[] memory none;
        bytes[2] memory consents;
        bytes[22] memory calls = [
            _hiring(OUTSIDER, 1, 0),
            _newLimit(1),
            _dismissal(BOB),
            _depositing(0, 1, true),
            _paying(_day(0), _bonus(ANN, 1)),
            abi.encodeCall(Reversals.reverse, (0, _of(ANN))),
            abi.encodeCall(Staffing.closeDebt, (BOB)),
            abi.encodeCall(Staffing.setProfiles, (new Staffing.NewProfile[](1))),
            abi.encodeCall(Founding.setRates, (Rates(0, 0, 0, 0))),
            abi.encodeCall(Founding.startYear, (2028)),
            abi.encodeCall(Founding.markStaffCopied, (0)),
            abi.encodeCall(Founding.finishMove, (0)),
            abi.encodeCall(Offices.setOfficers, (Officers(ANN, BOB, ANN), consents)),
            abi.encodeCall(Approvals.setSponsor, (ANN)),
            abi.encodeCall(Disclosures.grantAuditor, (Disclosures.Outsider(OUTSIDER, 0), 1, none)),
            abi.encodeCall(
                Disclosures.grantTaxAuthority, (Disclosures.Outsider(OUTSIDER, 0), BOB, 2027, none)
            ),
            abi.encodeCall(Disclosures.revokeAccess, (OUTSIDER)),
            abi.encodeCall(Disclosures.showYear, (2027, _only(BOB))),
            abi.encodeCall(Disclosures.showRun, (1)),
            abi.encodeCall(Staffing.showTerms, (_only(BOB))),
            _requesting(_alone(0)),
            abi.encodeCall(Approvals.cancel, (0))
        ];
        for (uint256 i; i < calls.length; ++i) {
            bytes4 refusal = i < 16 ? State.NotApproved.selector : State.NotAnOfficer.selector;
            _fails(ANN, calls[i], refusal);
            _fails(OUTSIDER, _relayed(ANN, ANN_KEY, calls[i]), refusal);
            _fails(
                OUTSIDER, _relayed(address(firm), ANN_KEY, calls[i]), Approvals.NotSignedBy.selector
            );
            if (i < 16) _fails(address(this), calls[i], refusal);
        }
        signers[0] = ANN_KEY;
        _refuse(calls[2], Approvals.NotSignedBy.selector);
    }

    function test_anyoneSendsTheStepsOfOneApprovalInAnyOrderAndEachOnce() public {
        bytes[] memory calls = new bytes[](5);
        for (uint160 i; i < calls.length; ++i) {
            calls[i] = _hiring(address(0x100 + i), SALARY, LIMIT);
        }
        (bytes[] memory steps, bytes32 id) = _approve(calls);
        for (uint32 i; i < steps.length; ++i) {
            vm.assertFalse(firm.isDone(id, i * 3 % 5));
            vm.prank(OUTSIDER);
            _send(steps[i * 3 % 5]);
        }
        _do(_dismissal(address(0x100)));
        _send(steps[0]);
        vm.assertTrue(firm.summary().members == 7 && !firm.members(2, 1)[0].salary.isInitialized());
    }

    /// @dev Only padding and the other approver's empty signature may differ.
    function testFuzz_aStepThatIsChangedAnywhereDoesNothingElse(uint256 position, uint8 flip)
        public
    {
        bytes memory step = _approved(_paying(_day(0), _bonus(ANN, 7)));
        step[position % step.length] ^= bytes1(flip | 1);
        if (!_try(step)) return;
        vm.assertEq(_balance(ANN), 500_007 * NET_RATE);
        vm.assertTrue(firm.runOf(1).first == NEW_YEAR && firm.runOf(1).last == NEW_YEAR);
    }

    function test_anApprovalExpiresCanBeCancelledAndIsForOneFirm() public {
        (bytes[] memory steps, bytes32 id) = _approve(_one(_dismissal(ANN)));
        bytes memory other = _approved(_dismissal(BOB));
        _send(_relayed(BOSS, BOSS_KEY, abi.encodeCall(Approvals.cancel, (id))));
        _fails(OUTSIDER, steps[0], Approvals.Cancelled.selector);
        vm.warp(2 days);
        _fails(OUTSIDER, other, Approvals.Expired.selector);
        bytes memory code = _artifact("Proxy");
        vm.prank(BOSS);
        firm = Firm(appRegistry.create(code, _founding(address(0)), "second"));
        _fails(OUTSIDER, other, Approvals.NotSignedBy.selector);
    }

    function test_ofTwoChangesThatWereCheckedTogetherTheSecondReverts() public {
        bytes[7] memory calls = [
            abi.encodeCall(Staffing.setTerms, (_terms(ANN, _term(ANN, 1), ""))),
            _newLimit(1),
            abi.encodeCall(Founding.setRates, (Rates(0, 0, 0, 0))),
            abi.encodeCall(Founding.startYear, (2028)),
            _hiring(OUTSIDER, SALARY, LIMIT),
            _dismissal(BOB),
            _paying(_day(0), _bonus(ANN, 0))
        ];
        for (uint256 first; first < 6; ++first) {
            bytes[7] memory held;
            for (uint256 second; second < 7; ++second) {
                held[second] = _approved(calls[second]);
            }
            _do(calls[first]);
            for (uint256 second; second < 7; ++second) {
                _fails(OUTSIDER, held[second], State.StaleTerms.selector);
            }
        }
    }

    function test_nothingThatAWorkerDoesVoidsAnApprovedRun() public {
        bytes memory step = _approved(_paying(_day(0), _bonus(ANN, 0)));
        _advance(LIMIT, 0);
        _loseAnnsKey();
        _send(step);
        vm.assertEq(
            _open(firm.sumsOf(ANN, 0)[0], SPARE), 500_000 * NET_RATE - int256(LIMIT) * 10_000
        );
    }

    function test_withASecondApproverNeitherActsAloneNorRemovesTheOther() public {
        _refuse(
            _handover(Officers(BOSS, BOSS, BOSS), [BOSS_KEY, BOSS_KEY]),
            Offices.InvalidOfficers.selector
        );
        _do(_handover(Officers(BOSS, vm.addr(7), address(this)), [BOSS_KEY, 7]));
        bytes memory alone = _handover(Officers(BOSS, address(0), address(this)), [BOSS_KEY, 0]);
        uint256[2][4] memory wrong =
            [[BOSS_KEY, 0], [BOSS_KEY, BOSS_KEY], [uint256(0), 7], [uint256(7), 7]];
        for (uint256 i; i < wrong.length; ++i) {
            signers = wrong[i];
            _refuse(alone, Approvals.NotSignedBy.selector);
        }
        signers = [BOSS_KEY, 7];
        vm.assertEq(_netOf(0), 500_000 * NET_RATE);
    }

    function test_aFirmChangesItsKeysOnlyToOneThatConsentsAndTheOldOnesAreOut() public {
        _setProfile(address(firm), 11);
        _pay(0, ANN, 0);
        Officers memory next = Officers(vm.addr(8), address(0), SPARE);
        _refuse(_handover(next, [BOSS_KEY, 0]), Approvals.NotSignedBy.selector);
        bytes memory held = _approved(_dismissal(BOB));
        _do(_handover(next, [uint256(8), 0]));
        _fails(OUTSIDER, held, Approvals.NotSignedBy.selector);

        vm.startPrank(SPARE);
        firm.showTerms(_only(ANN));
        firm.showRun(1);
        vm.stopPrank();
        vm.assertEq(_open(firm.summary().treasury, SPARE), -500_000 * 10_000);
        vm.assertEq(_open(firm.members(0, 1)[0].salary, SPARE), 500_000);
        vm.assertEq(_open(firm.runOf(1).books[NET], SPARE), 500_000 * NET_RATE);
        vm.assertEq(_open(firm.profilesOf(_only(address(firm)))[0].secret[1], SPARE), 11);
        signers[0] = 8;
        _pay(1, ANN, 0);
        vm.assertFalse(_canRead(firm.runOf(2).books[NET], address(this)));
    }

    function test_aNewReaderIsShownNoDebtOfSomebodyWhoStillWorksHere() public {
        _advance(1, LIMIT - 1);
        firm.showTerms(_only(ANN));
        vm.assertFalse(
            _canRead(_ann().owed, address(this)) || _canRead(_ann().headroom, address(this))
        );
    }

    function test_aContractWalletCanBeTheEmployerOrAWorker() public {
        address wallet = address(new OwnedWallet(vm.addr(9)));
        _do(_handover(Officers(wallet, address(0), address(this)), [uint256(9), 0]));
        _refuse(_dismissal(BOB), Approvals.NotSignedBy.selector);
        signers[0] = 9;
        _hire(wallet = address(new OwnedWallet(ANN)), SALARY, 0);
        bytes memory naming = abi.encodeCall(
            WorkerKeys.setKeys,
            (wallet, vm.addr(10), address(0), _consentToRead(10, wallet, wallet))
        );
        _fails(OUTSIDER, _relayed(wallet, 9, naming), Approvals.NotSignedBy.selector);
        _send(_relayed(wallet, ANN_KEY, naming));
        vm.assertEq(_open(_pay(0, wallet, 0)[NET], vm.addr(10)), 500_000 * NET_RATE);
        // The precompile that echoes a call answers with the very selector that means yes.
        _fails(OUTSIDER, _relayed(address(4), 9, naming), Approvals.NotSignedBy.selector);
    }

    function test_aWorkerDrawsWithoutGasAndNobodyRepeatsOrDelaysWhatItSigned() public {
        bytes memory asking =
            _relayed(ANN, ANN_KEY, abi.encodeCall(Credit.requestAdvance, (_request(1, LIMIT - 1))));
        _evaluate();
        _send(asking);
        (Vm.Log[] memory logs,) = _evaluate();
        _fails(OUTSIDER, asking, Approvals.NotSignedBy.selector);
        _settle(eint.wrap(logs[logs.length - 1].topics[2]));
        vm.assertEq(_headroom(), int256(LIMIT) - 1);

        asking = abi.encodeCall(Credit.requestAdvance, (_request(1, LIMIT - 2)));
        _refuse(asking, State.NotTheWorker.selector);
        asking = _relayed(ANN, ANN_KEY, asking);
        vm.warp(2 hours);
        _fails(OUTSIDER, asking, Approvals.Expired.selector);
    }

    function test_aRecoveryMovesHistoryNamesAndDebts() public {
        _setProfile(ANN, 12);
        eint[] memory first = _pay(_day(0), _items(ANN, [uint32(1), 2, 3, 4, 5, 6, 7, 8], 0));
        Payment memory paid = _last();
        _pay(1, ANN, 0);
        _startYear(2028);
        _advance(60_000, 40_000);
        eint pending = _ask(_request(40_000, 0));
        _loseAnnsKey();

        _assertUnsettled(pending, Credit.StaleHeadroom.selector);
        _assertCannotDraw(State.NotTheWorker.selector);
        vm.assertEq(_leftToRepay(), 60_000 * 10_000);
        vm.assertEq(_open(firm.profilesOf(_only(ANN))[0].secret[0], SPARE), 12);
        vm.startPrank(SPARE);
        firm.reissue(2027, 0, paid);
        firm.reissueYear(ANN, 2027);
        vm.stopPrank();
        vm.assertTrue(_open(first[NET], SPARE) == 90_000 && _open(first[15], SPARE) == 60_000);
        vm.assertEq(_open(firm.sumsOf(ANN, 2027)[1], SPARE), 500_028 * 10_000);
        vm.assertEq(firm.accountsOf(_only(SPARE))[0], ANN);
        vm.assertEq(_pay(1, ANN, 0).length, 0);
        vm.assertFalse(_canRead(_pay(2, ANN, 0)[NET], ANN));
        _refuse(_hiring(SPARE, SALARY, 0), Staffing.NotHireable.selector);
    }

    function test_hiringARecoveryAddressStrandsNoHistory() public {
        vm.prank(ANN);
        firm.setKeys(ANN, ANN, SPARE, "");
        _hire(SPARE, SALARY, 0);
        vm.prank(SPARE);
        firm.recover(ANN, SPARE, "");
        vm.assertEq(_open(_pay(0, ANN, 0)[NET], SPARE), 500_000 * NET_RATE);
        vm.assertEq(firm.accountsOf(_only(SPARE))[0], SPARE);
    }

    function test_nobodyButTheAddressThatAWorkerNamedGetsItsHistory() public {
        _pay(0, ANN, 0);
        bytes[4] memory calls = [
            abi.encodeCall(WorkerKeys.setKeys, (ANN, BOSS, BOSS, "")),
            abi.encodeCall(WorkerKeys.recover, (ANN, BOSS, "")),
            abi.encodeCall(Reissues.reissue, (2027, 0, _last())),
            abi.encodeCall(Reissues.reissueYear, (ANN, 2027))
        ];
        for (uint256 i; i < calls.length; ++i) {
            _refuse(calls[i], State.NotTheWorker.selector);
            _fails(BOSS, calls[i], State.NotTheWorker.selector);
            _fails(
                BOSS,
                abi.encodeCall(Approvals.relay, (address(0), calls[i], 1e9, "")),
                Approvals.NotSignedBy.selector
            );
        }
        // Without a recovery only future pay moves.
        _do(_dismissal(ANN));
        _do(abi.encodeCall(Staffing.hire, (_terms(SPARE, _term(SPARE, SALARY), ""), NEW_YEAR + 1)));
        vm.assertEq(_pay(0, SPARE, 0).length, 0);
        vm.assertEq(_open(_pay(1, SPARE, 0)[BALANCE_LINE], SPARE), 500_000 * NET_RATE);
    }

    function test_aProfilesSecretIsForItsOwnerAlone() public {
        _setProfile(ANN, 12);
        _setProfile(address(firm), 11);
        Profile memory anns = firm.profilesOf(_only(ANN))[0];
        vm.assertEq(keccak256(anns.text), keccak256("sealed"));
        vm.assertFalse(_canRead(anns.secret[0], BOB));
        vm.assertFalse(_canRead(firm.profilesOf(_only(address(firm)))[0].secret[0], ANN));
    }

    function _setProfile(address account, uint256 half) private {
        Staffing.NewProfile[] memory profiles = new Staffing.NewProfile[](1);
        address sender = Bindings.profile(account);
        profiles[0] = Staffing.NewProfile(
            account, [_seal(half, 8, sender), _seal(half, 8, sender)], "sealed"
        );
        _do(abi.encodeCall(Staffing.setProfiles, (profiles)));
    }

    function _loseAnnsKey() private {
        vm.prank(ANN);
        firm.setKeys(ANN, ANN, SPARE, "");
        vm.prank(SPARE);
        firm.recover(ANN, SPARE, "");
    }
}
