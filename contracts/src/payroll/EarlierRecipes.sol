// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Program, Term, eint} from "../Veil.sol";
import {Recipes} from "./Recipe.sol";
import {AMOUNTS, EXTRAS, GROSS, MICROS_PER_CENT, NET, Rates} from "./Types.sol";

/// @title The lines of a payment, as the code from before tables computed them
/// @notice Each gives the six amounts, with the net before repayment, then the bonus and any extras.
/// @dev A handle follows from its operations and their order of operands, so these can never change.
library EarlierRecipes {
    function regular(Program memory p, Rates memory rates, eint salary, eint bonus)
        internal
        pure
        returns (Term[] memory lines)
    {
        lines = new Term[](AMOUNTS + 1);
        Term cents = p.add(p.load(salary), lines[AMOUNTS] = p.load(bonus));
        uint16[NET] memory factors =
            [MICROS_PER_CENT, rates.federal, rates.state, rates.social, rates.retirement];
        for (uint256 i; i < NET; ++i) {
            lines[i] = p.mul(cents, factors[i]);
        }
        Term tax = p.add(p.add(lines[1], lines[2]), lines[3]);
        lines[NET] = p.sub(p.sub(lines[GROSS], tax), lines[4]);
    }

    function itemised(Program memory p, eint[] memory inputs)
        internal
        pure
        returns (Term[] memory lines)
    {
        lines = new Term[](AMOUNTS + 1 + EXTRAS);
        Term net = lines[GROSS] = p.mul(p.load(inputs[0]), MICROS_PER_CENT);
        for (uint256 i = 1; i < 8; ++i) {
            Term line = lines[i < NET ? i : i + 2] = p.mul(p.load(inputs[i]), MICROS_PER_CENT);
            if (i < 7) lines[GROSS] = p.add(lines[GROSS], line);
            else lines[NET] = p.add(net, line);
        }
        lines[AMOUNTS] = p.sub(p.load(inputs[8]), p.asEint(Recipes.BONUS_OFFSET));
    }
}
