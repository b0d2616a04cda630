// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Typos} from "../../src/lib/Typos.sol";
import {State} from "../../src/payroll/State.sol";
import {WorkerKeys} from "../../src/payroll/WorkerKeys.sol";
import {Keys} from "../../src/token/Keys.sol";
import {vm} from "../support/Test.sol";
import {BackedOffice} from "./BackedOffice.sol";

/// @dev Who may take over an address that was mistyped.
/// forge-config: default.isolate = true
contract FirmTyposTest is BackedOffice {
    address private constant CY = 0x6813Eb9362372EEF6200f3b1dbC3f819671cBA69;

    function test_payToAMistypedAddressReachesTheKeyThatWasMeantAndNoOther() public {
        address typed = _mistyped(0x100);
        _hire(typed, SALARY, 0);
        _pay(0, typed, 0);
        _fund();
        _cannotRecover(typed, BOSS);
        _cannotRecover(typed, _mistyped(0x011));

        vm.prank(CY);
        firm.recover(typed, CY, "");
        vm.prank(CY);
        firm.collect(typed, CY);
        vm.assertEq(_tokens(CY), int256(SALARY) * NET_RATE);
    }

    function test_aMistypedSpareRecoversAndTheKeyThatItReplacedCannotComeBack() public {
        address typed = _mistyped(0x5a << 152);
        _hire(typed, SALARY, 0);
        vm.prank(CY);
        firm.recover(typed, CY, "");
        vm.prank(CY);
        firm.setKeys(typed, CY, address(uint160(vm.addr(9)) ^ 1), "");
        vm.prank(vm.addr(9));
        firm.recover(typed, vm.addr(9), "");
        _cannotRecover(typed, CY);
        _cannotRecover(ANN, ANN);
    }

    function test_tokensAtAMistypedAddressGoOnlyToTheKeyOrTheFirmThatWasMeant() public {
        (address typed, address typedFirm) = (_mistyped(7), address(uint160(address(firm)) ^ 7));
        token.wrap("a", typed, 5);
        token.wrap("b", typedFirm, 9);
        vm.prank(CY);
        token.claim(typed, CY, 12);
        vm.assertEq(_tokens(CY), 5);
        token.claim(typedFirm, address(firm), 12);
        (uint64 arrived,,) = token.creditsOf(address(firm), 0, 0);
        vm.assertTrue(arrived == 9 && _tokens(typed) == 0 && _tokens(typedFirm) == 0);

        _cannotClaim(BOSS, CY, BOSS);
        _cannotClaim(BOSS, CY, typed);
        _cannotClaim(BOSS, CY, address(firm));
        _cannotClaim(CY, CY, CY);
        _cannotClaim(typedFirm, address(firm), typedFirm);
    }

    function testFuzz_anyTwoWrongDigitsAreATypoAndNoThree(address key, uint8 first, uint8 change)
        public
        pure
    {
        uint160 typed = uint160(key);
        for (uint256 wrong = 1; wrong <= 3; ++wrong) {
            typed ^= uint160(uint256(change % 15 + 1) << 4 * ((first + 13 * wrong) % 40));
            vm.assertTrue(Typos.means(address(typed), key) == (wrong <= 2 && typed != 0));
        }
    }

    function _cannotClaim(address sender, address typed, address to) private {
        vm.prank(sender);
        vm.expectPartialRevert(Keys.NotMeant.selector);
        token.claim(typed, to, 12);
    }

    function _cannotRecover(address account, address key) private {
        bytes memory call = abi.encodeCall(WorkerKeys.recover, (account, key, ""));
        _fails(key, call, State.NotTheWorker.selector);
    }

    function _mistyped(uint160 change) private pure returns (address) {
        return address(uint160(CY) ^ change);
    }
}
