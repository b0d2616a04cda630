// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {eint} from "../../src/Veil.sol";
import {Bindings} from "../../src/payroll/Bindings.sol";
import {Coverage} from "../../src/payroll/Coverage.sol";
import {Credit} from "../../src/payroll/Credit.sol";
import {Payments} from "../../src/payroll/Payments.sol";
import {Staffing} from "../../src/payroll/Staffing.sol";
import {Claim, Cover, Worker} from "../../src/payroll/Types.sol";
import {vm} from "../support/Test.sol";
import {BackedOffice} from "./BackedOffice.sol";
import {Pay, Witness} from "./Office.sol";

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
        _assertEachTakesAtMost(_payingAll(false), 430_000);
    }

    function test_itemisedPayThatBeginsAYearAndInstalments() public {
        _assertEachTakesAtMost(_payingAll(true), 600_000);
    }

    function test_laterPayOfWorkersWhoWereEachLastPaidInAnotherBatch() public {
        for (uint256 day = 400; day < 403; ++day) {
            for (uint256 i; i < STAFF; ++i) {
                _pay(day, _worker(i), 0);
            }
        }
        Pay[] memory pays = new Pay[](STAFF);
        for (uint256 i; i < STAFF; ++i) {
            pays[i] = _bonus(_worker(i), 0);
        }
        _assertEachTakesAtMost(_paying(_day(403), pays), 165_000);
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
        Pay memory pay = _items(_worker(0), [uint32(1), 0, 0, 0, 0, 0, 0, 0], 0);
        eint net = _netOfItems(_withOwnNet(_day(400), pay));
        firm.checkCovers(_only(ANN), net.listOf());
        bytes memory check = abi.encodeCall(Coverage.checkCovers, (_only(_worker(0)), net.listOf()));
        _fails(OUTSIDER, check, Coverage.CoverMissing.selector);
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
        Pay[] memory pays = new Pay[](STAFF);
        for (uint256 i; i < STAFF; ++i) {
            pays[i] = isItemised ? _coveredItems(_worker(i)) : _bonus(_worker(i), 0);
            pays[i].note = _encrypt(0, 1, ANN, ANN);
        }
        Payments.Batch memory batch = _batch(_day(400), pays, new Witness[](0));
        batch.isHeld = true;
        return _paying(batch);
    }

    function _coveredItems(address account) private returns (Pay memory pay) {
        pay = _withOwnNet(_day(400), _items(account, [uint32(LIMIT / 2), 1, 1, 1, 1, 1, 1, 1], 0));
        (Worker memory worker,) = firm.workerOf(account);
        Coverage.CoverProof memory proof;
        (proof.pay, proof.period) = (pay.net, _day(400));
        _cover(account, Claim(_netOfItems(pay), worker.limit, Cover(5_000, 10_000)), proof);
    }

    function _netOfItems(Pay memory pay) private view returns (eint) {
        return _handleOf(address(firm), pay.net, 4, Bindings.pay(_day(400), pay.account));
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
        Pay[] memory payments = new Pay[](STAFF);
        for (uint256 i; i < STAFF; ++i) {
            payments[i] = _bonus(_worker(i), 0);
        }
        _do(_paying(_day(day), payments));
        _fund();
    }

    function _payWeeks() internal override {
        for (uint256 week; week < 51; ++week) {
            this.payDay(366 + 7 * week);
        }
    }
}
