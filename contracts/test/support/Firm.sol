// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {eint} from "../../src/Veil.sol";
import {Payroll} from "../../src/apps/Payroll.sol";
import {Covers} from "../../src/apps/payroll/Covers.sol";
import {PayRuns} from "../../src/apps/payroll/PayRuns.sol";
import {Staff} from "../../src/apps/payroll/Staff.sol";
import {Network} from "./Network.sol";
import {Vm, vm} from "./Test.sol";

/// @dev A firm whose employer is the test itself, with Ann and Bob on its books.
abstract contract Firm is Network {
    address internal constant ANN = address(0xa);
    address internal constant BOB = address(0xb);
    address internal constant OUTSIDER = address(0x0ddba11);
    uint256 internal constant SALARY = 500_000;
    uint256 internal constant LIMIT = 100_000;
    /// @dev What the firm's rates leave of a cent, in micro-dollars.
    int256 internal constant NET_RATE = 10_000 - 2_200 - 500 - 620 - 400;

    Payroll internal payroll;
    uint256 private _keysUsed;

    function setUp() public {
        vm.recordLogs();
        bytes memory arguments = abi.encode(decryption, PayRuns.Rates(2_200, 500, 620, 400), 2027);
        // The bytes that ship, which `artifacts.sh` compiles with other settings than the tests have.
        bytes memory code = vm.parseBytes(vm.readFile("artifacts/Payroll.bin"));
        payroll = Payroll(appRegistry.create(code, arguments, 0));
        executor.setSponsorship(address(payroll), true);
        _hire(ANN, SALARY, _encrypt(LIMIT));
        _hire(BOB, SALARY, "");
        _coverLimit();
        _evaluate();
        vm.recordLogs();
    }

    function _hire(address worker, uint256 salary, bytes memory limit) internal {
        Staff.Hire[] memory hires = new Staff.Hire[](1);
        hires[0] = Staff.Hire(worker, _encrypt(salary), limit);
        payroll.hire(0, type(uint64).max, hires);
    }

    /// @dev Proves first that the new salary covers `share` of the debt's limit, or of the present one.
    function _setSalary(uint256 salary, uint16 share) internal {
        bytes memory input = _encrypt(salary);
        if (share != 0) _prove(_future(input, share), input);
        payroll.setSalary(payroll.termsVersion(), ANN, input);
    }

    function _netRate() internal view returns (uint16) {
        (uint16 federal, uint16 state, uint16 social, uint16 retirement) = payroll.rates();
        return 10_000 - federal - state - social - retirement;
    }

    /// @dev A claim about Ann's salary and limit.
    function _present(uint16 share, uint16 netRate) internal view returns (Covers.Claim memory) {
        Staff.Worker memory ann = payroll.workerOf(ANN);
        return Covers.Claim(ann.salary, ann.limit, Covers.Cover(share, netRate));
    }

    /// @dev The same for a salary that is yet to be set. Making its handle here lets the test open it.
    function _future(bytes memory salary, uint16 share)
        internal
        returns (Covers.Claim memory claim)
    {
        claim = _present(share, _netRate());
        if (payroll.workerOf(ANN).advances != 0) claim.limit = payroll.workerOf(ANN).drawnUnder;
        vm.prank(address(payroll));
        claim.salary = eint.wrap(executor.input(salary, address(this), 4));
    }

    function _coverLimit() internal {
        Covers.Claim memory claim = _present(10_000, _netRate());
        if (payroll.shareCovered(claim.salary, claim.limit, _netRate()) < 10_000) {
            _prove(claim, "");
        }
    }

    function _prove(Covers.Claim memory claim, bytes memory newSalary) internal {
        eint check = _claim(address(this), claim, newSalary, uint256(_slackOf(claim)));
        payroll.confirmCover(check, _attest(check));
    }

    function _slackOf(Covers.Claim memory claim) internal returns (int256) {
        return _valueOf(claim.salary) * int32(uint32(claim.cover.netRate)) - _valueOf(claim.limit)
            * int32(uint32(claim.cover.share));
    }

    function _claim(
        address sender,
        Covers.Claim memory claim,
        bytes memory newSalary,
        uint256 slack
    ) internal returns (eint) {
        return _claimFor(ANN, sender, claim, newSalary, slack);
    }

    function _claimFor(
        address worker,
        address sender,
        Covers.Claim memory claim,
        bytes memory newSalary,
        uint256 slack
    ) internal returns (eint) {
        int256[8] memory limbs = _times(
            _bytesOf(uint256(_valueOf(claim.salary))), claim.cover.netRate
        );
        int256[8] memory owed = _times(_bytesOf(uint256(_valueOf(claim.limit))), claim.cover.share);
        for (uint256 i; i < limbs.length; ++i) {
            limbs[i] -= owed[i] + _bytesOf(slack)[i];
        }
        bytes[] memory carries = _carries(limbs, 6, 2);
        vm.prank(sender);
        return payroll.claimCover(worker, claim, newSalary, _encrypt(slack), carries);
    }

    function _send(uint32 run, address[] memory workers, uint256 bonus) internal {
        bytes[] memory bonuses = new bytes[](workers.length);
        for (uint256 i; i < workers.length; ++i) {
            bonuses[i] = _encrypt(bonus);
        }
        payroll.pay(run, workers, bonuses);
    }

    function _pay(uint32 run, address worker, uint256 bonus)
        internal
        returns (PayRuns.Payslip memory slip, uint256 newHandles)
    {
        _evaluate();
        _send(run, _only(worker), bonus);
        Vm.Log[] memory logs;
        (logs, newHandles) = _evaluate();
        for (uint256 i; i < logs.length; ++i) {
            if (logs[i].topics[0] == PayRuns.Paid.selector) {
                (,, slip) = abi.decode(logs[i].data, (uint64, uint64, PayRuns.Payslip));
            }
        }
    }

    function _newKey() internal returns (bytes32) {
        return keccak256(abi.encode(++_keysUsed));
    }

    function _requestAdvance(uint256 draw, uint256 remainder) internal returns (eint) {
        return _requestAdvance(_newKey(), draw, remainder);
    }

    function _requestAdvance(bytes32 key, uint256 draw, uint256 remainder) internal returns (eint) {
        _coverLimit();
        (uint64 version, eint headroom) = payroll.creditOf(ANN);
        vm.prank(ANN);
        return payroll.requestAdvance(key, version, headroom, _encrypt(draw), _encrypt(remainder));
    }

    function _advance(uint256 draw, uint256 remainder) internal {
        eint check = _requestAdvance(draw, remainder);
        payroll.settleAdvance(check, _attest(check));
    }

    /// @dev What later pays have yet to take from Ann, or all of her debt once she is dismissed.
    function _leftToRepay() internal returns (int256) {
        Staff.Worker memory ann = payroll.workerOf(ANN);
        if (ann.advances == 0) return 0;
        return _open(ann.owed, ANN) / 10_000 * int32(ann.employed ? uint32(ann.shareOwed) : 10_000);
    }

    /// @dev Discloses a run to the outsider, and returns the seven figures that it may open.
    function _showRun(uint32 run) internal returns (eint[7] memory figures) {
        payroll.grantAuditor(OUTSIDER, payroll.revocationsOf(OUTSIDER), run, _runCarries(run));
        (, figures) = abi.decode(_lastEvent(), (uint32, eint[7]));
    }

    /// @dev Discloses a worker's year to the outsider, and returns the four figures.
    function _showTaxes(address worker, uint16 year) internal returns (eint[4] memory figures) {
        payroll.grantTaxAuthority(
            OUTSIDER,
            payroll.revocationsOf(OUTSIDER),
            year,
            _only(worker),
            _taxCarries(worker, year)
        );
        (, figures) = abi.decode(_lastEvent(), (uint16, eint[4]));
    }

    function _runCarries(uint32 run) internal returns (Payroll.Carries[] memory carries) {
        PayRuns.Run memory record = payroll.runOf(run);
        eint[7] memory sums = abi.decode(abi.encode(record.totals, record.treasury), (eint[7]));
        carries = new Payroll.Carries[](sums.length);
        for (uint256 i; i < sums.length; ++i) {
            carries[i] = Payroll.Carries(sums[i], _carries(sums[i], address(this)));
        }
    }

    function _taxCarries(address worker, uint16 year)
        internal
        returns (Payroll.Carries[] memory carries)
    {
        payroll.prepareTaxes(year, _only(worker));
        eint[4] memory sums = payroll.taxesOf(worker, year);
        carries = new Payroll.Carries[](sums.length);
        for (uint256 i; i < sums.length; ++i) {
            carries[i] = Payroll.Carries(sums[i], _carries(sums[i], address(this)));
        }
    }

    function _lastEvent() internal returns (bytes memory) {
        (Vm.Log[] memory logs,) = _evaluate();
        return logs[logs.length - 1].data;
    }

    function _only(address worker) internal pure returns (address[] memory workers) {
        workers = new address[](1);
        workers[0] = worker;
    }
}
