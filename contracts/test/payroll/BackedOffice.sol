// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {eint} from "../../src/Veil.sol";
import {Bindings} from "../../src/payroll/Bindings.sol";
import {Treasury} from "../../src/payroll/Treasury.sol";
import {Run} from "../../src/payroll/Types.sol";
import {TestDollar} from "../../src/token/TestDollar.sol";
import {Token} from "../../src/token/Token.sol";
import {Releases} from "../../src/upgrades/Releases.sol";
import {vm} from "../support/Test.sol";
import {Tokens} from "../support/Tokens.sol";
import {Office, Witness} from "./Office.sol";

/// @dev The same firm, backed by a token. Its treasury starts empty, and so lacks Ann's reserve.
abstract contract BackedOffice is Office {
    /// @dev Micro-dollars.
    int256 internal constant CENT = 10_000;

    TestDollar internal dollar;
    Token internal token;

    function _release(address payroll) internal virtual override returns (Releases releases) {
        (address[] memory codes, bytes memory code) = (new address[](2), _artifact("Token"));
        codes[0] = payroll;
        assembly {
            mstore(add(codes, 64), create(0, add(code, 32), mload(code)))
        }
        releases = _releases(_listOf("payroll", "token"), codes);
        dollar = new TestDollar(address(0), address(this));
        dollar.topUp(_only(address(this)), 2 ** 63);
        token = Token(_proxy(releases, "token", abi.encode(dollar)));
        dollar.approve(address(token), type(uint256).max);
        backing = abi.encode(token, _payees(0));
    }

    function _proxy(Releases releases, bytes32 name, bytes memory own) internal returns (address) {
        return
            appRegistry.create(_artifact("Proxy"), abi.encode(decryption, releases, name, own), 0);
    }

    function _payee(uint256 number) internal pure returns (address) {
        return address(uint160(0x7a00 + number));
    }

    function _payees(uint256 first) internal pure returns (address[6] memory payees) {
        for (uint256 i; i < payees.length; ++i) {
            payees[i] = _payee(first + i);
        }
    }

    function _deposit(int256 micros) internal {
        token.wrap(_newKey(), address(firm), uint64(uint256(micros)));
        firm.takeDeposits();
    }

    function _withdrawing(bytes32 key, address to, uint256 cents) internal returns (bytes memory) {
        return abi.encodeCall(Treasury.withdraw, (key, to, _seal(cents, 6, Bindings.deposit(key))));
    }

    /// @dev The treasury, less the reserves.
    function _free() internal returns (int256) {
        return _treasury() - _reserved();
    }

    function _reserved() internal returns (int256) {
        eint reserved = firm.summary().reserved;
        return reserved.isInitialized() ? _open(reserved, firmsReader) : int256(0);
    }

    /// @dev The true ones, if that is not negative.
    function _witnesses() internal returns (Witness[] memory witnesses) {
        (int256[7] memory due, uint256 regular, uint256 itemised) =
            ([int256(0), 0, 0, 0, 0, 0, 0], 0, 0);
        for (uint24 number = firm.summary().runs; number > firm.summary().fundedRuns; --number) {
            Run memory run = _runOf(number);
            if (run.payments == 0) continue;
            if (run.isItemised) itemised = 6;
            else (regular, due[0]) = (1, due[0] + _open(run.books[0], firmsReader) / CENT);
            for (uint256 i = 1; i < 7 && run.isItemised; ++i) {
                due[i] += _open(run.books[i < 5 ? i : i + 2], firmsReader);
            }
        }
        uint256 reserves = firm.summary().reserved.bound() > 255 ? 1 : 0;
        witnesses = new Witness[](1 + regular + itemised + reserves);
        witnesses[0] = Witness(uint64(uint256(_free())), 8);
        if (reserves == 1) witnesses[witnesses.length - 1] = Witness(uint256(_reserved()), 8);
        if (regular == 1) witnesses[1] = Witness(uint256(due[0]), 6);
        for (uint256 i = 1; i <= itemised; ++i) {
            witnesses[regular + i] = Witness(uint256(due[i]), 8);
        }
    }

    function _requestFunding() internal returns (eint[] memory) {
        return _requestFunding(_witnesses());
    }

    function _fund() internal virtual override returns (int256 deposited) {
        if (_free() < 0) _deposit(deposited = -_free());
        _send(_finalizing(_requestFunding()));
    }

    /// @dev Gives what that added to the worker's tokens.
    function _collect(address account) internal returns (int256) {
        int256 before = _tokens(account);
        vm.prank(account);
        firm.collect(account, account);
        _assertRelayable();
        return _tokens(account) - before;
    }

    /// @dev A spend of the available balance, which is a transfer if `to` is not the owner.
    function _spend(address owner, address to, int256 micros) internal returns (bytes32 key) {
        key = _newKey();
        Token.Proof memory proof;
        (proof.balance, proof.carries) = (token.confidentialBalanceOf(owner), new bytes[](4));
        int256 had = proof.balance.isInitialized() ? _open(proof.balance, owner) : int256(0);
        proof.rest = _sealForToken(uint256(had - micros), 8, owner);
        for (uint256 i; i < 4; ++i) {
            proof.carries[i] = _sealForToken(0, 7, owner);
        }
        bytes memory amount = _sealForToken(uint256(micros), 8, owner);
        vm.prank(owner);
        eint check = to == owner
            ? token.unwrap(key, to, uint64(uint256(micros)), proof)
            : token.confidentialTransfer(key, to, amount, proof);
        _assertRelayable();
        token.finalize(owner, check, _attest(check));
        _assertRelayable();
    }

    function _sealForToken(uint256 value, uint8 limbs, address owner)
        internal
        returns (bytes memory)
    {
        return _sealFor(address(token), value, limbs, owner);
    }

    /// @dev The latest call took no more gas than a relayer gives one.
    function _assertRelayable() internal view {
        vm.assertLe(vm.lastCallGas().used, 2_000_000);
    }

    /// @dev Waits until the payees can have what is set aside for them.
    function _remitAll() internal {
        for (uint256 i; i < 6; ++i) {
            uint256 opensAt = firm.remittableAt(_payee(i));
            if (opensAt > block.timestamp) vm.warp(opensAt);
            if (opensAt != 0) firm.remit(_payee(i));
        }
    }

    /// @dev As their owner reads them. No part may be negative.
    function _tokens(address owner) internal returns (int256 sum) {
        eint[] memory parts = Tokens.credits(token, owner);
        sum = Tokens.deposited(token, owner);
        for (uint256 i; i <= parts.length; ++i) {
            eint part = i < parts.length ? parts[i] : token.confidentialBalanceOf(owner);
            int256 value = part.isInitialized() ? _open(part, owner) : int256(0);
            vm.assertTrue(value >= 0);
            sum += value;
        }
    }
}
