// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {eint} from "../../src/Veil.sol";
import {Payments} from "../../src/payroll/Payments.sol";
import {Requests} from "../../src/payroll/Requests.sol";
import {Request} from "../../src/payroll/Types.sol";
import {vm} from "../support/Test.sol";
import {Tokens} from "../support/Tokens.sol";
import {BackedOffice} from "./BackedOffice.sol";
import {Pay, Witness} from "./Office.sol";

/// @dev The gas of a whole payday in a token, on a network with quotas: the approved batch, and the
/// funding that credits four payees. Each transaction counts with its calldata, before refunds.
/// `forge test --mc FirmPaydaysTest -vv` prints the figures.
/// forge-config: default.isolate = true
contract FirmPaydaysTest is BackedOffice {
    event log_named_uint(string key, uint256 value);

    function setUp() public override {
        super.setUp();
        _deposit(1e14);
        _fund();
        _setQuota(BOSS, 1e9, 0);
        _setQuota(address(token), 1e9, 0);
        _record(vm.getBlockNumber());
        vm.roll(vm.getBlockNumber() + 1);
    }

    function test_aPaymentAmongFiftyIsWithinItsBudget() public {
        _assertPaydays(50, 79_500, 70_000, 72_500);
    }

    function test_aPaymentAmongFiveIsWithinItsBudget() public {
        _assertPaydays(5, 332_000, 284_000, 287_000);
    }

    function test_collectingPayToSpendIsWithinItsBudget() public {
        uint256[3] memory gas;
        for (uint256 day; day < 3; ++day) {
            _pay(day, BOB, 0);
            _fund();
            vm.prank(BOB);
            firm.collect(BOB, BOB);
            gas[day] = _report(day == 0 ? "a first collect" : "a later one", vm.lastCallGas().used);
        }
        vm.assertLe(gas[0], 353_000);
        vm.assertLe(gas[2], 238_000);
    }

    /// @dev A call of its own, so that its memory is freed.
    function prepare(uint256 day, uint256 staff) external returns (bytes memory) {
        Pay[] memory pays = new Pay[](staff);
        for (uint256 i; i < staff; ++i) {
            pays[i] = _bonus(vm.addr(1_000 + i), 12_345);
        }
        Witness[] memory witnesses = new Witness[](2);
        witnesses[1] = Witness(staff * (SALARY + 12_345), 6);
        witnesses[0] = Witness(uint256(_free()) - witnesses[1].value * 10_000, 8);
        Request memory request =
            Request(firm.summary().treasury, uint32(staff), hex"0806", false, 0);
        Payments.Batch memory batch = _batch(_day(day), pays, witnesses);
        batch.payDate = uint16(NEW_YEAR + day);
        return _approved(abi.encodeCall(Payments.payAndRequestFunding, (batch, request)));
    }

    /// @dev Likewise.
    function attest() external returns (bytes memory) {
        return _finalizing(abi.decode(_event(Requests.FundingRequested.selector), (eint[])));
    }

    /// @dev The test itself sends each, or it would be no transaction of its own.
    function _payday(uint256 day, uint256 staff) private returns (uint256 gas) {
        _send(this.prepare(day, staff));
        gas = vm.lastCallGas().used;
        _send(this.attest());
        uint256 funding = vm.lastCallGas().used;
        if (day < 2) (_report("  its batch", gas), _report("  its funding", funding));
        gas += funding;
        for (uint256 i; i < 4; ++i) {
            Tokens.applyAll(token, _payee(i));
        }
    }

    /// @dev Later paydays differ by which workers get a mark.
    function _assertPaydays(uint256 staff, uint256 first, uint256 mean, uint256 later) private {
        for (uint256 i; i < staff; ++i) {
            _hire(vm.addr(1_000 + i), SALARY, 0);
        }
        uint256 firstGas = _report("a first payment", _payday(0, staff) / staff);
        (uint256 worst, uint256 sum) = (0, 0);
        for (uint256 day = 1; day <= 10; ++day) {
            uint256 gas = _payday(day, staff) / staff;
            sum += gas;
            if (gas > worst) worst = gas;
        }
        vm.assertLe(_report("a later one, on average", sum / 10), mean);
        vm.assertLe(_report("at worst", worst), later);
        vm.assertLe(firstGas, first);
    }

    function _report(string memory what, uint256 gas) private returns (uint256) {
        emit log_named_uint(what, gas);
        return gas;
    }

    function _registrar() internal pure override returns (address) {
        return REGISTRAR;
    }
}
