// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {vm} from "../support/Test.sol";
import {Tokens} from "../support/Tokens.sol";
import {BackedOffice} from "./BackedOffice.sol";

/// @dev A program is covered exactly if it lowers the bucket, which here does not refill.
contract TokenQuotaTest is BackedOffice {
    uint64 private constant CAPACITY_MS = 20_000;

    function setUp() public override {
        super.setUp();
        _setQuota(address(token), CAPACITY_MS, 0);
    }

    function test_aStrangerLeavesHalfOfATokensQuotaToThoseWhoWerePaid() public {
        _setQuota(executor.sponsorOf(address(firm)), 1e9, 0);
        _payAnn();
        _spendOften(OUTSIDER);
        uint256 left = _left();
        vm.assertLe(CAPACITY_MS / 2 - 500, left);

        Tokens.applyAll(token, ANN);
        this.send(ANN);
        vm.assertLe(_left() + 400, left);
        // Nor can one worker use the rest up.
        _spendOften(ANN);
        vm.assertLe(left - 8 * 500, _left());
    }

    function test_aFirmWithoutAQuotaGivesNobodyARightToTheOtherHalf() public {
        _payAnn();
        _spendOften(OUTSIDER);
        uint256 left = _left();
        Tokens.applyAll(token, ANN);
        this.send(ANN);
        vm.assertTrue(_left() == left && left > 500);
    }

    function send(address from) external {
        _spend(from, BOB, 0);
    }

    function _payAnn() private {
        _pay(0, ANN, 0);
        _fund();
        _collect(ANN);
    }

    function _spendOften(address from) private {
        for (uint256 i; i < 45; ++i) {
            this.send(from);
        }
    }

    function _left() private view returns (uint256) {
        return executor.quotaOf(address(token)).availableMs;
    }

    function _registrar() internal pure override returns (address) {
        return REGISTRAR;
    }
}
