// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Program, Term} from "../../Veil.sol";

/// @notice The program of a payment. It is built once for a batch, and run for each worker. Its one
/// input is the bonus.
struct Recipe {
    Program program;
    // Parameters
    Term[] salaryAndOwed;
    /// @dev The balance, the six amounts to date and the bonuses to date.
    Term[] sumsBefore;
    /// @dev The run's six totals and the treasury.
    Term[] booksBefore;
    // Results
    /// @dev The six amounts, and then the new sums.
    Term[] payslip;
    Term[] books;
}

/// @title The 27 operations of a payment
library Recipes {
    uint256 private constant GROSS = 0;
    uint256 private constant FEDERAL = 1;
    uint256 private constant STATE = 2;
    uint256 private constant SOCIAL = 3;
    uint256 private constant RETIREMENT = 4;
    uint256 private constant NET = 5;

    /// @param factors What turns cents into each amount but the net.
    function build(uint8 bonusLimbs, uint16[5] memory factors)
        internal
        view
        returns (Recipe memory recipe)
    {
        Program memory p = recipe.program;
        Term[] memory terms = recipe.salaryAndOwed = p.parameters(2);
        Term[] memory sums = recipe.sumsBefore = p.parameters(8);
        Term[] memory books = recipe.booksBefore = p.parameters(7);
        Term[] memory slip = recipe.payslip = new Term[](14);
        recipe.books = new Term[](7);

        Term bonus = p.fromExternal("", bonusLimbs);
        Term cents = p.add(terms[0], bonus);
        for (uint256 i; i < factors.length; ++i) {
            slip[i] = p.mul(cents, factors[i]);
        }
        Term tax = p.add(p.add(slip[FEDERAL], slip[STATE]), slip[SOCIAL]);
        Term earned = p.sub(p.sub(slip[GROSS], tax), slip[RETIREMENT]);
        slip[NET] = p.sub(earned, terms[1]);
        p.markAwaited(slip[NET]);

        slip[6] = p.add(sums[0], slip[NET]);
        for (uint256 i; i <= NET; ++i) {
            slip[7 + i] = p.add(sums[1 + i], slip[i]);
            // The employer knows every gross pay, so a total after repayment would show the debts.
            recipe.books[i] = p.add(books[i], i == NET ? earned : slip[i]);
        }
        slip[13] = p.add(sums[7], bonus);
        recipe.books[6] = p.sub(books[6], slip[GROSS]);
    }
}
