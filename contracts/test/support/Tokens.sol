// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {eint} from "../../src/Veil.sol";
import {Token} from "../../src/token/Token.sol";
import {vm} from "./Test.sol";

/// @dev What a token's client does with an account's credits.
library Tokens {
    function credits(Token token, address owner) internal view returns (eint[] memory all) {
        (,, all) = token.creditsOf(owner, 0, type(uint256).max);
    }

    function deposited(Token token, address owner) internal view returns (int256) {
        (uint64 units,,) = token.creditsOf(owner, 0, 0);
        return int256(uint256(units));
    }

    /// @dev Applies `count` credits from position `first`.
    function applySome(Token token, address owner, uint256 first, uint256 count) internal {
        (,, eint[] memory page) = token.creditsOf(owner, first, count);
        (uint256[] memory positions, eint[] memory picked) =
            (new uint256[](page.length), new eint[](page.length));
        for (uint256 i; i < page.length; ++i) {
            (positions[i], picked[i]) = (first + page.length - 1 - i, page[page.length - 1 - i]);
        }
        vm.prank(owner);
        token.applyPending(positions, picked);
    }

    function applyAll(Token token, address owner) internal {
        applySome(token, owner, 0, 32);
    }
}
