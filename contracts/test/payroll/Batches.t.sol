// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {eint} from "../../src/Veil.sol";
import {Approvals} from "../../src/payroll/Approvals.sol";
import {Bindings} from "../../src/payroll/Bindings.sol";
import {Coverage} from "../../src/payroll/Coverage.sol";
import {Credit} from "../../src/payroll/Credit.sol";
import {Hints} from "../../src/payroll/Hints.sol";
import {Payments} from "../../src/payroll/Payments.sol";
import {Posting} from "../../src/payroll/Posting.sol";
import {Staffing} from "../../src/payroll/Staffing.sol";
import {Claim, Cover, Worker} from "../../src/payroll/Types.sol";
import {vm} from "../support/Test.sol";
import {BackedOffice} from "./BackedOffice.sol";

/// @dev The dearest batch of each kind, against the gas that the client's `batching.rs` allows it.
/// forge-config: default.isolate = true
contract FirmBatchesTest is BackedOffice {
    uint256 internal constant STAFF = 12;

    event log_named_uint(string key, uint256 value);

    /// @dev All were paid last year, and owe an advance of which a pay is proved to cover half.
    function setUp() public override {
        super.setUp();
        for (uint256 i; i < STAFF; ++i) {
            _hire(_worker(i), SALARY, LIMIT);
            _pay(0, _worker(i), 0);
        }
        _startYear(2028);
        _payWeeks();
        for (uint256 i; i < STAFF; ++i) {
            this.borrow(_worker(i));
        }
        _setRates(9_000, 0, 0, 0);
    }

    function test_regularPayThatBeginsAYearAndInstalments() public {
        _assertEachTakesAtMost(_payingAll(false), 600_000);
    }

    function test_itemisedPayThatBeginsAYearAndInstalments() public {
        _assertEachTakesAtMost(_payingAll(true), 1_300_000);
    }

    function test_aProposalsPayLateInTheYearWhoseSumsComeBesideIt() public {
        (Posting.Payment[] memory payments, Hints.Hint[] memory hints) =
            (new Posting.Payment[](STAFF), new Hints.Hint[](STAFF));
        for (uint256 day = 400; day < 412; ++day) {
            for (uint256 i; i < STAFF; ++i) {
                payments[i] = _bonus(_day(day), _worker(i), 0);
                bytes memory sums = abi.encodePacked(firm.sumsOf(_worker(i), 0));
                hints[i] = Hints.Hint(_worker(i), abi.decode(sums, (eint[8])));
            }
            bytes memory step =
                _approved(abi.encodeCall(Payments.pay, (_day(day), false, 0, payments)));
            _send(this.withSums(step, hints));
            vm.assertLe(vm.lastCallGas().used / STAFF, day < 402 ? 600_000 : 400_000);
        }
    }

    function test_hiresWithLimitsAndTheLongestNames() public {
        Staffing.Terms[] memory hires = new Staffing.Terms[](STAFF);
        Staffing.NewProfile[] memory profiles = new Staffing.NewProfile[](STAFF);
        for (uint256 i; i < STAFF; ++i) {
            address account = _worker(STAFF + i);
            hires[i] = Staffing.Terms(account, _term(account, SALARY), _term(account, LIMIT));
            address sender = Bindings.profile(account);
            bytes memory text = new bytes(392);
            for (uint256 j; j < text.length; ++j) {
                text[j] = 0xff;
            }
            profiles[i] =
                Staffing.NewProfile(account, [_seal(1, 8, sender), _seal(2, 8, sender)], text);
        }
        _do(abi.encodeCall(Staffing.hire, (hires, 0)));
        uint256 left = 1_250_000 - vm.lastCallGas().used / STAFF;
        _assertEachTakesAtMost(abi.encodeCall(Staffing.setProfiles, (profiles)), left);
    }

    function test_newSalariesAndLimitsUnderDebts() public {
        Staffing.Terms[] memory terms = new Staffing.Terms[](STAFF);
        for (uint256 i; i < STAFF; ++i) {
            terms[i] = Staffing.Terms(_worker(i), _term(_worker(i), 1), _term(_worker(i), 1));
        }
        _assertEachTakesAtMost(abi.encodeCall(Staffing.setTerms, (terms)), 600_000);
    }

    function test_dismissalsDuringInstalments() public {
        _do(_payingAll(false));
        _releaseHolds();
        _fund();
        address[] memory accounts = new address[](STAFF);
        for (uint256 i; i < STAFF; ++i) {
            accounts[i] = _worker(i);
        }
        _assertEachTakesAtMost(abi.encodeCall(Staffing.dismiss, (accounts)), 480_000);
    }

    function test_aStepCanRefuseToPassOverADebtThatIsNew() public {
        eint net = _netOfItems(_items(_day(400), _worker(0), [uint32(1), 0, 0, 0, 0, 0, 0, 0], 0));
        firm.checkCovers(_only(ANN), net.listOf());
        bytes memory check = abi.encodeCall(Coverage.checkCovers, (_only(_worker(0)), net.listOf()));
        _fails(OUTSIDER, check, Coverage.CoverMissing.selector);
    }

    function withSums(bytes calldata data, Hints.Hint[] calldata hints)
        external
        pure
        returns (bytes memory)
    {
        (
            Approvals.Approval memory approval,
            bytes[2] memory signatures,
            Approvals.Step memory step
        ) = abi.decode(data[4:], (Approvals.Approval, bytes[2], Approvals.Step));
        return abi.encodeCall(Approvals.executeWithSums, (approval, signatures, step, hints));
    }

    /// @dev A call of its own, so that its memory is freed.
    function borrow(address account) external {
        (Worker memory worker, eint salary) = firm.workerOf(account);
        _cover(account, Claim(salary, worker.limit, Cover(10_000, 2_000)), _blank());
        Credit.AdvanceRequest memory request;
        (request.account, request.idempotencyKey) = (account, _newKey());
        (request.creditVersion, request.headroom) = firm.creditOf(account);
        request.draw = _seal(1, 4, Bindings.worker(account));
        request.remainder = _seal(LIMIT - 1, 4, Bindings.worker(account));
        vm.prank(account);
        _settle(firm.requestAdvance(request));
    }

    function _payWeeks() internal virtual {}

    function _payingAll(bool isItemised) private returns (bytes memory) {
        Posting.Payment[] memory payments = new Posting.Payment[](STAFF);
        for (uint256 i; i < STAFF; ++i) {
            payments[i] = isItemised ? _coveredItems(_worker(i)) : _bonus(_day(400), _worker(i), 0);
            (payments[i].sums, payments[i].note) =
            (firm.sumsOf(_worker(i), 0), _encrypt(0, 1, ANN, ANN));
        }
        return abi.encodeCall(Payments.payHeld, (_day(400), isItemised, 1, payments));
    }

    function _coveredItems(address account) private returns (Posting.Payment memory payment) {
        payment = _items(_day(400), account, [uint32(LIMIT / 2), 1, 1, 1, 1, 1, 1, 1], 0);
        (Worker memory worker,) = firm.workerOf(account);
        Coverage.CoverProof memory proof;
        (proof.pay, proof.period) = (payment.inputs[0], _day(400));
        _cover(account, Claim(_netOfItems(payment), worker.limit, Cover(5_000, 10_000)), proof);
    }

    function _netOfItems(Posting.Payment memory payment) private view returns (eint) {
        return
            _handleOf(address(firm), payment.inputs[0], 4, Bindings.pay(_day(400), payment.account));
    }

    /// @dev The claim must leave no slack.
    function _cover(address account, Claim memory claim, Coverage.CoverProof memory proof) private {
        proof.slack = _seal(0, 6, Bindings.firm());
        proof.carries = _sealAll(new bytes[](2), 5, Bindings.firm());
        eint check = firm.claimCover(account, claim, proof);
        firm.confirmCover(check, _attest(check));
    }

    function _assertEachTakesAtMost(bytes memory call, uint256 allowed) private {
        _do(call);
        uint256 each = vm.lastCallGas().used / STAFF;
        emit log_named_uint("for each worker", each);
        vm.assertLe(each, allowed);
    }

    function _worker(uint256 number) internal pure returns (address) {
        return vm.addr(1_000 + number);
    }
}

/// @dev The same batches, after 51 payments to each worker in that year.
/// forge-config: default.isolate = true
contract FirmLateBatchesTest is FirmBatchesTest {
    /// @dev A call of its own, so that its memory is freed.
    function payDay(uint256 day) external {
        Posting.Payment[] memory payments = new Posting.Payment[](STAFF);
        for (uint256 i; i < STAFF; ++i) {
            payments[i] = _bonus(_day(day), _worker(i), 0);
            payments[i].sums = firm.sumsOf(_worker(i), 0);
        }
        _do(abi.encodeCall(Payments.pay, (_day(day), false, 1, payments)));
        _fund();
    }

    function _payWeeks() internal override {
        for (uint256 week; week < 51; ++week) {
            this.payDay(366 + 7 * week);
        }
    }
}
