// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Decryption} from "../src/Decryption.sol";
import {eint} from "../src/Veil.sol";
import {Payroll} from "../src/apps/Payroll.sol";
import {Covers} from "../src/apps/payroll/Covers.sol";
import {PayRuns} from "../src/apps/payroll/PayRuns.sol";
import {Staff} from "../src/apps/payroll/Staff.sol";
import {Firm} from "./support/Firm.sol";
import {Requests} from "./support/Requests.sol";
import {vm} from "./support/Test.sol";

/// @dev Whole transactions, with their calldata and before refunds, on a network with a registrar.
/// `forge test --mc GasTest -vv` prints the figures.
/// forge-config: default.isolate = true
/// forge-config: default.fuzz.runs = 32
contract GasTest is Firm {
    uint256 private constant FIRST_PAYMENT_GAS = 443_000;
    uint256 private constant LATER_PAYMENT_GAS = 253_000;
    /// @dev What `apps/payroll/src/contract.rs` allows each, beside 700,000 for the batch.
    uint256 private constant CLIENTS_PAYMENT_GAS = 695_000;
    /// @dev That of a real input of four limbs.
    uint256 private constant INPUT_BYTES = 992;
    uint64 private constant AMPLE_MS = 1e9;

    address[] private workers;
    uint256 private inputsMade;

    event log_named_uint(string key, uint256 value);

    function test_aPaymentInABatchOf50IsWithinItsBudget() public {
        _assertPayments(50, 0);
    }

    function test_aPaymentInABatchOf25IsWithinItsBudget() public {
        _assertPayments(25, 0);
    }

    function test_aPaymentInABatchOf200IsWithinItsBudget() public {
        _assertPayments(200, 0);
    }

    /// @dev Each of these batches begins a run, which takes nine new slots.
    function test_aSmallBatchCostsLittleMoreThanItsPayments() public {
        _assertPayments(5, 350_000);
    }

    /// @dev 11,460 of the first batch are the checkpoints' proxy (journal/upgrades.md).
    function test_aBatchOfOneCostsLittleMoreThanItsPayment() public {
        vm.assertLe(_assertPayments(1, 414_000), 400_000 + LATER_PAYMENT_GAS);
    }

    function test_aBatchTakesTheSameGasInEitherTier() public {
        _assertTiersAlike(true);
    }

    function test_aBatchThatBuildsOnBestEffortWorkTakesTheSameGasInEitherTier() public {
        _assertTiersAlike(false);
    }

    /// @dev The worst case: little other gas, and operands that are each owed for in another block.
    function test_payingDebtsTakesNoMoreGasThanLeavingThem() public {
        bytes memory code = hex"01";
        bytes32[] memory operands = new bytes32[](20);
        for (uint16 i; i < operands.length; ++i) {
            operands[i] = this.keptConstant(i);
            code = abi.encodePacked(code, hex"04", 256 + i);
            vm.roll(vm.getBlockNumber() + 1);
        }
        uint256 snapshot = vm.snapshotState();
        executor.run(code, abi.encodePacked(operands), new bytes[](0), true);
        uint256 bestEffort = _used("20 debts, left");
        vm.revertToState(snapshot);
        _setQuota(address(this), AMPLE_MS, 0);
        executor.run(code, abi.encodePacked(operands), new bytes[](0), true);
        _assertClose(bestEffort, _used("20 debts, paid"), 2, 0);
    }

    function test_oneOperationTakesTheSameGasInEitherTier() public {
        executor.constantOf(1);
        uint256 bestEffort = _used("a constant, best effort");
        _setQuota(address(this), AMPLE_MS, 0);
        executor.constantOf(1);
        _assertClose(bestEffort, _used("a constant, covered"), 0, 3_000);
    }

    /// @dev `apps/payroll/src/contract.rs` sets these limits.
    function test_theOtherCallsOfAPayrollFitTheClientsLimits() public {
        _setQuota(address(this), AMPLE_MS, 0);
        Staff.Hire[] memory hires = new Staff.Hire[](20);
        for (uint256 i; i < hires.length; ++i) {
            hires[i] = Staff.Hire(address(uint160(0x1000 + i)), _input(), _input());
        }
        payroll.hire(0, 0, hires);
        vm.assertLe(_used("hiring 20 with a limit"), 20 * 400_000);
        payroll.fund(_newKey(), _input());
        vm.assertLe(_used("a deposit"), 600_000);

        (uint64 version, eint headroom) = payroll.creditOf(ANN);
        (bytes memory draw, bytes memory rest) = (_input(), _input());
        vm.prank(ANN);
        payroll.requestAdvance(_newKey(), version, headroom, draw, rest);
        vm.assertLe(_used("requesting an advance"), 600_000);
        _pay(1, ANN, 0);
        eint check = _requestAdvance(1, LIMIT - 1);
        payroll.settleAdvance(check, _attest(check));
        vm.assertLe(_used("settling it"), 600_000);

        bytes memory salary = _input();
        Covers.Claim memory claim = _future(salary, 0);
        bytes[] memory carries = new bytes[](2);
        (carries[0], carries[1]) = (_input(), _input());
        payroll.claimCover(ANN, claim, salary, _input(), carries);
        vm.assertLe(_used("claiming a cover"), 600_000);
        _prove(_future(salary = _encrypt(SALARY), 10_000), salary);
        vm.assertLe(_used("confirming one"), 600_000);
    }

    /// @dev Ethereum caps a transaction at 2^24, and refunds hide up to a fifth of what one needs.
    function test_theLargestRevocationFitsEthereumsCapOnATransaction() public {
        for (uint160 i; i < 10; ++i) {
            workers.push(address(0x1000 + i));
            _hire(workers[i], i, "");
        }
        _send(1, workers, 0);
        for (uint256 i; i < workers.length; ++i) {
            _showTaxes(workers[i], 2027);
        }
        payroll.revokeAccess(OUTSIDER);
        uint256 used = _used("revoking 40 figures");
        uint256 largest = used * payroll.MAX_REVOKED_AT_ONCE() / 40;
        vm.assertLe(largest * 5 / 4 + 500_000, 2 ** 24);
    }

    /// @dev The client grants eight workers at a time. Daily pay makes each figure need a third input.
    function test_aTaxGrantForWorkersWhoArePaidDailyFitsEthereumsCap() public {
        workers.push(ANN);
        for (uint32 run = 1; run <= 366; ++run) {
            _payAll(run);
        }
        eint[4] memory sums = payroll.taxesOf(ANN, 2027);
        Payroll.Carries[] memory carries = new Payroll.Carries[](sums.length);
        for (uint256 i; i < sums.length; ++i) {
            carries[i] = Payroll.Carries(sums[i], new bytes[](3));
            for (uint256 j; j < 3; ++j) {
                carries[i].inputs[j] = _input();
            }
        }
        payroll.grantTaxAuthority(OUTSIDER, 0, 2027, workers, carries);
        vm.assertLe(8 * _used("a tax grant for one") * 5 / 4, 2 ** 24);
    }

    /// @dev A year's first payment stays within 625,000 with it.
    function test_anInstalmentIsWithinItsBudget() public {
        _setQuota(address(this), AMPLE_MS, 0);
        workers.push(ANN);
        _payAll(1);
        uint256 plain = _payAll(2);
        _advance(1, LIMIT - 1);
        payroll.setRates(payroll.termsVersion(), PayRuns.Rates(9_000, 0, 0, 0));
        uint256 extra = _payAll(3) - plain;
        emit log_named_uint("an instalment adds", extra);
        vm.assertLe(extra, 625_000 - FIRST_PAYMENT_GAS - 27_500);
    }

    /// @dev A client estimates a dismissal, perhaps before there is a debt, and adds 500,000.
    function test_theDearestDismissalFitsTheClientsSpareGas() public {
        _advance(1, LIMIT - 1);
        _setSalary(SALARY, 5_000);
        _pay(1, ANN, 0);
        payroll.dismiss(ANN);
        vm.assertLe(_used("a dismissal during instalments"), 500_000);
    }

    function test_theDearestBatchOfTheDefaultSizeFitsTheClientsLimit() public {
        _assertDearestBatchFits(23);
    }

    function test_theDearestBatchOfOneFitsTheClientsLimit() public {
        _assertDearestBatchFits(1);
    }

    /// @dev The pages add a quarter to an estimate, and every worker may draw before the batch lands.
    function test_advancesThatSettleAfterAnEstimateFitThePagesMargin() public {
        _hireAll(15);
        for (uint256 i; i < workers.length; ++i) {
            _giveCredit(workers[i]);
        }
        _setQuota(address(this), AMPLE_MS, 0);
        _payAll(2);
        uint256 snapshot = vm.snapshotState();
        uint256 estimate = _payAll(3);
        vm.revertToState(snapshot);
        _setQuota(address(this), 0, 0);
        for (uint256 i; i < workers.length; ++i) {
            _draw(workers[i]);
        }
        uint256 used = _payAll(3);
        emit log_named_uint("the estimate", estimate);
        emit log_named_uint("with advances", used);
        vm.assertLe(used, estimate * 5 / 4);
    }

    /// @dev `gas_of` in `nodes/gateway/src/desk/limits.rs` is this sum. Each handle is from another
    /// sponsored contract, and is last in a list of its own or has a revocable grant.
    function testFuzz_aRequestFitsTheGatewaysLimit(uint8 count, uint8 listed) public {
        (count, listed) = (count % 32 + 1, listed % 33);
        Decryption.SignedRequest[] memory batch = new Decryption.SignedRequest[](1);
        Decryption.SignedRequest memory request = batch[0];
        (request.reader, request.expiry) = (vm.addr(1), 100);
        request.handles = new bytes32[](count);
        request.grants = new bytes32[][](listed == 0 ? 0 : count);
        for (uint256 i; i < count; ++i) {
            bytes32[] memory list = this.grantAs(address(uint160(0x1000 + i)), listed);
            request.handles[i] = list[list.length - 1];
            if (listed != 0) request.grants[i] = list;
        }
        bytes32 id = _digest(address(decryption), Requests.hashOf(request));
        // The signature on a pair is the dearer kind.
        bytes32 pair = keccak256(abi.encode(Requests.PAIR_TYPE, id, Requests.hashOf(request)));
        request.signature =
            abi.encodePacked(_sign(1, _digest(address(decryption), pair)), uint8(1), id);
        decryption.submit(batch);

        (uint256 handles, uint256 lists) = (count, request.grants.length);
        uint256 limit = 50_000 + 20_000 * handles + 10_000 * lists + 1_400 * lists * listed + 100
            * handles * (lists * listed + handles);
        // What a batch adds for itself is more than the 21,000 of a transaction.
        vm.assertLe(vm.lastCallGas().used, limit + 25_000);
        vm.assertTrue(decryption.requestedAt(id) != 0);
    }

    function keptConstant(uint64 value) external returns (bytes32 handle) {
        executor.allow(handle = executor.constantOf(value), address(this));
    }

    function grantAs(address app, uint256 listed) external returns (bytes32[] memory list) {
        executor.setSponsorship(app, true);
        vm.startPrank(app);
        executor.nameSponsor(address(this));
        list = new bytes32[](listed == 0 ? 1 : listed);
        for (uint64 i; i < list.length; ++i) {
            list[i] = executor.constantOf(i);
        }
        if (listed == 0) executor.makePublic(list[0]);
        else executor.allowReadForever(list, vm.addr(1));
        vm.stopPrank();
    }

    /// @return The gas of a later batch.
    function _assertPayments(uint256 size, uint256 batchGas) private returns (uint256) {
        _setQuota(address(this), AMPLE_MS, 0);
        _hireAll(size);
        (uint256 first, uint256 later) = (_payAll(1), _payAll(2));
        payroll.startYear(2028, 2);
        uint256 january = _payAll(3);
        emit log_named_uint("a first payment", first / size);
        emit log_named_uint("a later payment", later / size);
        emit log_named_uint("the first of a later year", january / size);
        vm.assertLe(first, batchGas + size * FIRST_PAYMENT_GAS);
        vm.assertLe(later, batchGas + size * LATER_PAYMENT_GAS);
        // It reads the old year's sums, and takes new slots for the new year's.
        vm.assertLe(january, first + size * 27_500);
        return later;
    }

    /// @dev The bucket covers all of the batch, a part of it, or none.
    function _assertTiersAlike(bool isHiredInQuota) private {
        _setQuota(address(this), isHiredInQuota ? AMPLE_MS : 1, 0);
        _hireAll(10);
        uint256[3] memory used;
        uint64[3] memory buckets = [AMPLE_MS, 1_500, 1];
        for (uint256 i; i < used.length; ++i) {
            uint256 snapshot = vm.snapshotState();
            _setQuota(address(this), buckets[i], 0);
            used[i] = _payAll(1);
            vm.revertToState(snapshot);
        }
        _assertClose(used[0], used[1], 3, 0);
        _assertClose(used[0], used[2], 3, 0);
    }

    function _hireAll(uint256 size) private {
        Staff.Hire[] memory hires = new Staff.Hire[](size);
        for (uint256 i; i < size; ++i) {
            workers.push(vm.addr(0x1000 + i));
            hires[i] = Staff.Hire(workers[i], _input(), "");
        }
        payroll.hire(0, 0, hires);
    }

    /// @dev All that makes a payment dear at once: an instalment, a new year, a new group of runs,
    /// a period's second run, and best-effort work of another block under every operand.
    function _assertDearestBatchFits(uint32 size) private {
        _hireAll(size);
        bytes[] memory bonuses = new bytes[](size);
        for (uint256 i; i < size; ++i) {
            _giveCredit(workers[i]);
            _draw(workers[i]);
            bonuses[i] = _input();
        }
        payroll.setRates(payroll.termsVersion(), PayRuns.Rates(9_000, 0, 0, 0));
        payroll.startYear(2028, payroll.latestRun());
        _send(2, _only(BOB), 0);
        vm.roll(vm.getBlockNumber() + 1);
        for (uint64 bucket; bucket <= AMPLE_MS; bucket += AMPLE_MS) {
            uint256 snapshot = vm.snapshotState();
            _setQuota(address(this), bucket, 0);
            payroll.payFromFile(
                32, PayRuns.PayFile("a", size), PayRuns.Start(2, 2, "b", true), workers, bonuses
            );
            vm.assertLe(_used("the dearest batch"), 700_000 + size * CLIENTS_PAYMENT_GAS);
            vm.revertToState(snapshot);
        }
    }

    /// @dev A pay, a salary and a limit, each in a block of its own.
    function _giveCredit(address account) private {
        vm.roll(vm.getBlockNumber() + 1);
        _send(1, _only(account), 0);
        vm.roll(vm.getBlockNumber() + 1);
        payroll.setSalary(payroll.termsVersion(), account, _encrypt(SALARY));
        vm.roll(vm.getBlockNumber() + 1);
        payroll.setLimit(payroll.termsVersion(), account, _encrypt(LIMIT));
        Staff.Worker memory worker = payroll.workerOf(account);
        Covers.Claim memory claim =
            Covers.Claim(worker.salary, worker.limit, Covers.Cover(10_000, _netRate()));
        eint check = _claimFor(account, address(this), claim, "", uint256(_slackOf(claim)));
        payroll.confirmCover(check, _attest(check));
    }

    function _draw(address account) private {
        (uint64 version, eint headroom) = payroll.creditOf(account);
        vm.roll(vm.getBlockNumber() + 1);
        (bytes memory draw, bytes memory rest) = (_encrypt(LIMIT), _encrypt(0));
        vm.prank(account);
        eint check = payroll.requestAdvance(_newKey(), version, headroom, draw, rest);
        vm.roll(vm.getBlockNumber() + 1);
        payroll.settleAdvance(check, _attest(check));
    }

    function _payAll(uint32 run) private returns (uint256) {
        vm.roll(vm.getBlockNumber() + 1);
        bytes[] memory bonuses = new bytes[](workers.length);
        for (uint256 i; i < bonuses.length; ++i) {
            bonuses[i] = _input();
        }
        payroll.pay(run, workers, bonuses);
        return vm.lastCallGas().used;
    }

    function _input() private returns (bytes memory input) {
        bytes32 word = bytes32(++inputsMade);
        while (input.length < INPUT_BYTES) {
            input = bytes.concat(input, word = keccak256(abi.encode(word)));
        }
    }

    function _used(string memory what) private returns (uint256 used) {
        used = vm.lastCallGas().used;
        emit log_named_uint(what, used);
    }

    function _assertClose(uint256 a, uint256 b, uint256 percent, uint256 slack) private {
        emit log_named_uint("one tier", a);
        emit log_named_uint("the other", b);
        vm.assertLe(a > b ? a - b : b - a, (a < b ? a : b) * percent / 100 + slack);
    }

    function _registrar() internal pure override returns (address) {
        return REGISTRAR;
    }
}
