// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {eint} from "../../src/Veil.sol";
import {Bindings} from "../../src/payroll/Bindings.sol";
import {Disclosures} from "../../src/payroll/Disclosures.sol";
import {Holds} from "../../src/payroll/Holds.sol";
import {Reissues} from "../../src/payroll/Reissues.sol";
import {Repeats} from "../../src/payroll/Repeats.sol";
import {Reversals} from "../../src/payroll/Reversals.sol";
import {BONUSES, Entry, GROSS, NET, Officers, Payment, Posting} from "../../src/payroll/Types.sol";
import {vm} from "../support/Test.sol";
import {Tokens} from "../support/Tokens.sol";
import {EarlierOffice} from "./EarlierOffice.sol";

/// @dev A firm and a token that paid without tables until a release. Bob was paid in two years, and has
/// collected once. A run of each kind is due and held, in which Ann has repaid an advance. An auditor
/// reads the first run, and a tax office Bob's first year.
/// forge-config: default.isolate = true
contract FirmSwitchTest is EarlierOffice {
    int256 private constant NET_PAY = int256(SALARY) * NET_RATE;
    int256 private constant ITEMS = 1_007 * CENT;
    address private constant SPARE = address(0x5ba4e);

    Payment[] private _bobs;
    eint[] private _firstSlip;
    eint[] private _secondSlip;
    eint[] private _disclosed;
    Payment private _anns;
    eint private _annsNet;

    function setUp() public override {
        super.setUp();
        _deposit(100_000e6);
        _firstSlip = _pay(0, BOB, 700);
        _bobs.push(_last());
        _fund();
        vm.prank(BOB);
        _send(
            abi.encodeWithSignature("collect(address,address,bytes32[])", BOB, BOB, new eint[](0))
        );
        _secondSlip = _payItems(1);
        _disclose(1, 2027);
        _startYear(2028);
        _pay(400, BOB, 0);
        _fund();
        _advance(300, LIMIT - 300);
        _annsNet = _pay(401, ANN, 5)[NET];
        _anns = _last();
        _payItems(401);
        uint24[] memory runs = new uint24[](2);
        (runs[0], runs[1]) = (4, 5);
        vm.prank(BOSS);
        firm.hold(runs);
        _evaluate();
        _releaseThisCode();
    }

    function test_aHeldRunStaysHeldTakesRowsAndIsFundedWithThem() public {
        _payItems(402);
        eint[] memory slip = _pay(_day(401), _items(_hired(), [uint32(1), 0, 0, 0, 0, 0, 0, 0], 0));
        vm.assertTrue(slip.length == 21 && firm.runOf(5).payments == 2 && firm.summary().runs == 6);
        vm.assertEq(_open(firm.runOf(5).books[NET], firmsReader), ITEMS + CENT);
        vm.assertEq(_collect(BOB), NET_PAY + ITEMS);
        _fails(BOSS, _finalizing(_requestFunding()), Holds.RunHeld.selector);
        _releaseHolds();
        _fund();
        vm.assertEq(_collect(BOB), 2 * ITEMS);
        vm.assertEq(_collect(ANN), NET_PAY + 5 * NET_RATE - 300 * CENT);
        Tokens.applyAll(token, BOB);
        _spend(BOB, BOB, 2 * NET_PAY + 700 * NET_RATE + 3 * ITEMS);
    }

    function test_newRowsGoOnFromTheOldSumsOfTheYear() public {
        _pay(402, BOB, 9);
        _payItems(403);
        eint[] memory slip = _posting(BOB).payslip;
        vm.assertEq(_open(slip[TO_DATE + NET], BOB), 2 * NET_PAY + 9 * NET_RATE + 2 * ITEMS);
        vm.assertEq(_open(slip[18], BOB), 2 * 5 * CENT);
        (, Posting[] memory rows,, uint16 earlier) = firm.postingsOf(BOB, 0, type(uint256).max, 9);
        vm.assertTrue(earlier == 2 && rows.length == 2 && rows[0].index == 2);
        (Entry[] memory entries,) = firm.entriesOf(BOB, 2028);
        vm.assertTrue(entries.length == 4 && entries[1].run == 5 && entries[2].run == 6);
        for (uint256 day = 400; day < 404; ++day) {
            vm.assertEq(firm.standingsFor(_day(day), _only(BOB))[0].index, day - 400);
        }
        vm.assertEq(_pay(0, BOB, 0).length, 0);
        vm.assertEq(_open(firm.sumsOf(BOB, 2027)[1 + NET], BOB), NET_PAY + 700 * NET_RATE + ITEMS);
    }

    function test_anOldPaymentIsReversedOnItsVeryInputsAndItsDebtIsRepaidByARow() public {
        Payment memory items = _bobs[2];
        for (uint256 i; i < 9; ++i) {
            Payment memory other = _bobs[2];
            other.inputs[i] = _seal(1e9, 4, Bindings.pay(_day(401), BOB));
            _refuse(abi.encodeCall(Reversals.reverse, (1, other)), Repeats.UnknownPayment.selector);
        }
        _refuse(abi.encodeCall(Reversals.reverse, (1, _of(BOB))), Repeats.UnknownPayment.selector);
        int256 treasury = _treasury();
        vm.prank(ANN);
        firm.reissue(2028, 0, _anns);
        (,, eint[] memory lines) =
            abi.decode(_event(Reissues.Reissued.selector), (uint16, uint16, eint[]));
        vm.assertEq(eint.unwrap(lines[NET]), eint.unwrap(_annsNet));
        vm.assertEq(_open(_reverse(1, items)[TO_DATE + NET], BOB), NET_PAY);
        vm.assertEq(_open(_reverse(0, _anns)[BALANCE_LINE], ANN), 0);
        vm.assertEq(_treasury(), treasury + int256(SALARY + 5 + 1_028) * CENT);
        vm.assertEq(_leftToRepay(), 300 * CENT);
        vm.assertEq(_netOf(401), NET_PAY - 300 * CENT);
        _fails(BOSS, _finalizing(_requestFunding()), Holds.RunHeld.selector);
        _releaseHolds();
        _fund();
        vm.assertTrue(_collect(ANN) == NET_PAY - 300 * CENT && _collect(BOB) == NET_PAY + ITEMS);
    }

    function test_outsidersReadWhatTheyDidUntilRevokedAndAreGrantedOldAndNewFigures() public {
        vm.assertEq(_open(_disclosed[0], OUTSIDER), int256(SALARY + 700) * CENT);
        vm.assertEq(_open(_disclosed[1], OUTSIDER), int256(SALARY + 700 + 1_021) * CENT);
        _pay(402, BOB, 0);
        _disclose(1, 2027);
        _disclose(6, 2028);
        vm.assertEq(_open(_disclosed[3], OUTSIDER), int256(SALARY + 700 + 1_021) * CENT);
        vm.assertEq(_open(_disclosed[4], OUTSIDER), int256(SALARY) * CENT);
        vm.assertEq(_open(_disclosed[5], OUTSIDER), int256(2 * SALARY + 1_021) * CENT);
        vm.prank(BOSS);
        firm.revokeAccess(OUTSIDER);
        for (uint256 i; i < _disclosed.length; ++i) {
            vm.assertFalse(_canRead(_disclosed[i], OUTSIDER));
        }
    }

    function test_aWorkersNewKeyAndANewEmployerAreGrantedTheOldFigures() public {
        vm.assertEq(_open(_firstSlip[NET], BOB), NET_PAY + 700 * NET_RATE);
        vm.prank(BOB);
        firm.setKeys(BOB, BOB, SPARE, "");
        vm.startPrank(SPARE);
        firm.recover(BOB, SPARE, "");
        firm.reissueYear(BOB, 2027);
        for (uint16 i; i < 2; ++i) {
            firm.reissue(2027, i, _bobs[i]);
            (,, eint[] memory lines) =
                abi.decode(_event(Reissues.Reissued.selector), (uint16, uint16, eint[]));
            eint[] memory slip = i == 0 ? _firstSlip : _secondSlip;
            for (uint256 j; j < lines.length; ++j) {
                vm.assertEq(eint.unwrap(lines[j]), eint.unwrap(slip[j < 6 ? j : j + 8]));
            }
            vm.assertEq(_open(lines[NET], SPARE), i == 0 ? NET_PAY + 700 * NET_RATE : ITEMS);
        }
        vm.stopPrank();
        vm.assertEq(_open(firm.extrasOf(BOB, 2027)[0], SPARE), 5 * CENT);
        vm.assertEq(_tokens(SPARE), NET_PAY + 700 * NET_RATE);

        int256 treasury = _treasury();
        _do(_handover(Officers(vm.addr(77), address(0), firmsReader = OUTSIDER), [uint256(77), 0]));
        Payment[] memory payments = new Payment[](1);
        payments[0] = _bobs[0];
        vm.startPrank(OUTSIDER);
        firm.showRun(1);
        firm.showYear(2027, _only(BOB));
        firm.showPayments(2027, new uint16[](1), payments);
        vm.assertTrue(_treasury() == treasury && _open(_firstSlip[14], OUTSIDER) == 700);
        vm.assertEq(_open(firm.runOf(1).books[GROSS], OUTSIDER), int256(SALARY + 700) * CENT);
        vm.assertEq(_open(firm.sumsOf(BOB, 2027)[BONUSES], OUTSIDER), 700);
    }

    function _payItems(uint256 day) private returns (eint[] memory slip) {
        slip = _pay(_day(day), _items(BOB, [uint32(1_000), 1, 2, 3, 4, 5, 6, 7], 0));
        _bobs.push(_last());
    }

    function _hired() private returns (address) {
        _hire(SPARE, SALARY, 0);
        return SPARE;
    }

    /// @dev A run to an auditor and Bob's year to a tax office, who are one. Notes the gross of each.
    function _disclose(uint24 run, uint16 year) private {
        Disclosures.Outsider memory outsider = Disclosures.Outsider(OUTSIDER, 0);
        Disclosures.Carries[] memory carries = new Disclosures.Carries[](7);
        for (uint256 i; i < 7; ++i) {
            carries[i] = _anyCarries(_runOf(run).books[i]);
        }
        _do(abi.encodeCall(Disclosures.grantAuditor, (outsider, run, carries)));
        (, eint[] memory figures) =
            abi.decode(_event(Disclosures.AuditorGranted.selector), (uint32, eint[]));
        _disclosed.push(figures[0]);
        carries = new Disclosures.Carries[](4);
        for (uint256 i; i < 4; ++i) {
            carries[i] = _anyCarries(firm.sumsOf(BOB, year)[1 + i]);
        }
        _do(abi.encodeCall(Disclosures.grantTaxAuthority, (outsider, BOB, year, carries)));
        (, figures) = abi.decode(_event(Disclosures.TaxAuthorityGranted.selector), (uint16, eint[]));
        _disclosed.push(figures[0]);
    }

    function _anyCarries(eint sum) private returns (Disclosures.Carries memory) {
        bytes[] memory zeros = new bytes[](sum.carryInputs());
        return Disclosures.Carries(sum, _sealAll(zeros, sum.width() - 1, Bindings.firm()));
    }

    function _earlierCode() internal pure override returns (string memory, string[] memory list) {
        list = new string[](6);
        (list[0], list[1], list[2]) = ("Readers", "Staff", "Money");
        (list[3], list[4], list[5]) = ("Views", "Payments", "Office");
        return ("45467612", list);
    }
}
