// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {eint} from "../../src/Veil.sol";
import {Collecting} from "../../src/payroll/Collecting.sol";
import {Links} from "../../src/payroll/Links.sol";
import {Reissues} from "../../src/payroll/Reissues.sol";
import {State} from "../../src/payroll/State.sol";
import {Holder, Link, Worker} from "../../src/payroll/Types.sol";
import {WorkerKeys} from "../../src/payroll/WorkerKeys.sol";
import {vm} from "../support/Test.sol";
import {BackedOffice} from "./BackedOffice.sol";

/// @dev Cy is hired without a key, and has a link.
/// forge-config: default.isolate = true
contract FirmLinksTest is BackedOffice {
    bytes32 private constant CLAIM_TYPE = keccak256("PayrollClaim(address account,address owner)");
    uint256 private constant LINK_KEY = 21;
    uint256 private constant PHONE_KEY = 22;

    address private cy;
    address private phone = vm.addr(PHONE_KEY);

    event log_named_uint(string key, uint256 value);

    function setUp() public override {
        super.setUp();
        cy = _keyless("cy");
        _hire(cy, SALARY, 0);
        _do(_linking(cy, "cy", LINK_KEY));
    }

    function test_payFromBeforeTheClaimReachesTheWorkerWithoutGas() public {
        _pay(0, cy, 0);
        _fund();
        token.wrap("gift", cy, 5);
        _send(_relayed(phone, PHONE_KEY, _claiming(LINK_KEY, phone)));
        _assertRelayable();
        _send(_relayed(phone, PHONE_KEY, abi.encodeCall(Collecting.collect, (cy, phone))));
        vm.assertEq(_tokens(phone), int256(SALARY) * NET_RATE + 5);

        (Worker memory worker, eint salary) = firm.workerOf(cy);
        vm.assertTrue(worker.reader == phone && worker.recovery == address(0));
        vm.assertEq(_open(salary, phone), int256(SALARY));
        vm.assertTrue(firm.holderOf(cy, phone) == Holder.Worker);
        (Link[] memory links, bool[] memory areOpen) = firm.linksOf(_only(cy));
        vm.assertTrue(links[0].claimedAt == block.timestamp && !areOpen[0]);
    }

    function test_aLinksKeyCanOnlyClaimAndOnlyForAnotherKey() public {
        _pay(0, cy, 0);
        _fund();
        address link = vm.addr(LINK_KEY);
        _fails(link, _claiming(LINK_KEY, link), WorkerKeys.InvalidKey.selector);
        bytes[6] memory calls = [
            abi.encodeCall(Collecting.collect, (cy, link)),
            abi.encodeCall(WorkerKeys.setKeys, (cy, link, OUTSIDER, "")),
            abi.encodeCall(WorkerKeys.recover, (cy, link, "")),
            abi.encodeCall(WorkerKeys.declareKey, (cy, Holder.Worker)),
            abi.encodeCall(Reissues.reissue, (2027, 0, _of(cy))),
            abi.encodeCall(Reissues.reissueYear, (cy, 2027))
        ];
        for (uint256 i; i < 2 * calls.length; ++i) {
            if (i == calls.length) _claimLink();
            _fails(link, calls[i % calls.length], State.NotTheWorker.selector);
        }
    }

    function test_aSignatureServesOnlyTheKeyThatItNames() public {
        _fails(OUTSIDER, _claiming(LINK_KEY, phone), Links.WrongLink.selector);
        _fails(phone, _claiming(PHONE_KEY, phone), Links.WrongLink.selector);
        _fails(ANN, _claiming(LINK_KEY, ANN), Links.KeyHasPay.selector);
        bytes memory unsigned = abi.encodeCall(Links.claimLink, (ANN, "", phone, ""));
        _fails(phone, unsigned, Links.WrongLink.selector);
    }

    function test_theEmployerReplacesALinkUntilItIsClaimedAndCanDoNothingAfter() public {
        _do(_linking(cy, 0, 31));
        _fails(phone, _claiming(LINK_KEY, phone), Links.WrongLink.selector);
        vm.prank(phone);
        _send(_claiming(31, phone));

        _do(_dismissal(cy));
        _hire(cy, SALARY, 0);
        _do(_linking(cy, "cy", 32));
        _fails(BOSS, _claiming(32, BOSS), Links.LinkWasClaimed.selector);
        _fails(BOSS, _claiming(31, BOSS), Links.LinkWasClaimed.selector);
        (Worker memory worker,) = firm.workerOf(cy);
        vm.assertEq(worker.owner, phone);
    }

    function test_nobodyWithAnAddressOfItsOwnGetsALink() public {
        _refuse(_linking(ANN, "cy", 31), Links.NotLinkable.selector);
        _refuse(_linking(_keyless("dee"), "dee", 31), Links.NotLinkable.selector);
        // Nor does another firm's worker, whose address may have been sent tokens.
        backing = "";
        _found(address(0));
        _hire(cy, SALARY, 0);
        _refuse(_linking(cy, "cy", 31), Links.NotLinkable.selector);
    }

    function test_aRestoreVoidsALinkUntilItIsReplaced() public {
        _markRestored();
        _fails(phone, _claiming(LINK_KEY, phone), Links.WrongLink.selector);
        _do(_linking(cy, 0, LINK_KEY));
        _claimLink();
        (Worker memory worker,) = firm.workerOf(cy);
        vm.assertEq(worker.owner, phone);
    }

    function test_whoeverLeavesTheFirmKnowsOnlyVoidLinks() public {
        vm.prank(BOSS);
        firm.nameSpare(OUTSIDER, false);
        vm.prank(OUTSIDER);
        firm.takeOver(BOSS, OUTSIDER);
        _fails(BOSS, _claiming(LINK_KEY, BOSS), Links.WrongLink.selector);
    }

    function test_aPaymentCostsNoMoreAfterTheClaim() public {
        _pay(0, cy, 0);
        _fund();
        bytes memory step = _approved(_paying(_day(1), _bonus(cy, 0)));
        uint256 state = vm.snapshotState();
        _send(step);
        uint256 before = vm.lastCallGas().used;
        vm.revertToState(state);
        _claimLink();
        _send(step);
        uint256 later = vm.lastCallGas().used;
        emit log_named_uint("before the claim", before);
        emit log_named_uint("after it", later);
        // One branch, where a read of another slot would be 2,100.
        vm.assertLe(later, before + 100);
    }

    function test_aLinkTakesNoMoreGasThanTheClientAllowsIt() public {
        Links.NewLink[] memory links = new Links.NewLink[](20);
        for (uint256 i; i < links.length; ++i) {
            bytes32 seed = keccak256(abi.encode(i));
            links[i] = Links.NewLink(_keyless(seed), seed, vm.addr(100 + i), 0xffffffffff);
            _hire(links[i].account, SALARY, 0);
        }
        _do(_linking(cy, 0, 31));
        uint256 step = vm.lastCallGas().used;
        _do(abi.encodeCall(Links.setLinks, (links)));
        vm.assertLe(vm.lastCallGas().used, step + 35_000 * links.length);
    }

    function _claimLink() private {
        vm.prank(phone);
        _send(_claiming(LINK_KEY, phone));
    }

    function _claiming(uint256 link, address owner) private view returns (bytes memory) {
        bytes32 digest = _digest(address(firm), keccak256(abi.encode(CLAIM_TYPE, cy, owner)));
        return abi.encodeCall(Links.claimLink, (cy, _sign(link, digest), owner, ""));
    }

    function _linking(address account, bytes32 seed, uint256 key)
        private
        pure
        returns (bytes memory)
    {
        Links.NewLink[] memory links = new Links.NewLink[](1);
        links[0] = Links.NewLink(account, seed, vm.addr(key), 0);
        return abi.encodeCall(Links.setLinks, (links));
    }

    function _keyless(bytes32 seed) private view returns (address) {
        return address(uint160(uint256(keccak256(abi.encode(CLAIM_TYPE, firm, seed)))));
    }
}
