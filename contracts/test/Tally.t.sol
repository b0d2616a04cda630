// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Rosters} from "../src/committees/Rosters.sol";
import {Tally} from "../src/apps/Tally.sol";
import {Network} from "./support/Network.sol";
import {vm} from "./support/Test.sol";

/// forge-config: default.isolate = true
contract TallyTest is Network {
    uint64 private constant DEADLINE = 1_000;

    address[] private members = [address(0xa), address(0xb), address(0xc), address(0xd)];
    Tally private tally;

    function setUp() public {
        tally = new Tally(address(decryption), members, DEADLINE);
    }

    function testFuzz_theTrueSumAloneIsRevealed(uint32[4] memory amounts) public {
        vm.recordLogs();
        int256 sum;
        for (uint256 i; i < 4; ++i) {
            _contribute(members[i], amounts[i]);
            sum += int256(uint256(amounts[i]));
        }
        tally.close();
        bytes memory signatures = _attest(tally.sealedTotal());

        vm.expectPartialRevert(Rosters.UnknownSigner.selector);
        tally.reveal(sum + 1, signatures);
        tally.reveal(sum, signatures);
        vm.assertEq(tally.total(), sum);
    }

    function test_onlyMembersContributeAndOnlyOnce() public {
        _contribute(members[0], 1);
        vm.expectPartialRevert(Tally.NotInvited.selector);
        _contribute(members[0], 1);
        vm.expectPartialRevert(Tally.NotInvited.selector);
        _contribute(address(0xbad), 1);
    }

    function test_itClosesOnceAfterTheDeadlineWithThreeContributions() public {
        _contribute(members[0], 1);
        _contribute(members[1], 1);
        vm.expectPartialRevert(Tally.StillOpen.selector);
        tally.close();
        vm.warp(DEADLINE + 1);
        vm.expectPartialRevert(Tally.TooFewContributions.selector);
        tally.close();

        _contribute(members[2], 1);
        tally.close();
        vm.expectPartialRevert(Tally.AlreadyClosed.selector);
        _contribute(members[3], 1);
        vm.expectPartialRevert(Tally.AlreadyClosed.selector);
        tally.close();
    }

    function _contribute(address member, uint256 amount) private {
        vm.prank(member);
        tally.contribute(_encrypt(amount, 4, address(tally), member));
    }
}
