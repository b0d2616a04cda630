// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Term, eint} from "../Veil.sol";
import {Draft} from "../lib/Drafts.sol";
import {
    AMOUNT_LIMBS,
    BOOKS,
    EXTRAS,
    GROSS,
    MICROS_PER_CENT,
    NET,
    Rates,
    SUMS,
    TREASURY
} from "./Types.sol";

/// @notice A table of payments while it is written, and the steps that others refer to.
struct Recipe {
    Draft draft;
    /// @dev It runs a payment again, with its inputs as columns, and subtracts it from all sums.
    bool reverses;
    /// @dev After a repayment.
    Term net;
    Term balance;
    /// @dev What a row adds to each of the books, or takes from the treasury.
    Term[] postings;
    Term[] books;
    Term lost;
}

/// @title The operations of a payment
/// @notice A row's columns are what it pays beside its inputs, the repayment, the worker's sums, and
/// in a reversal, the inputs. The first is the salary, or an itemised net that stands alone.
/// @dev Stored tables are read through `Layouts`, so the order of kept steps can never change.
library Recipes {
    /// @notice In cents: the net, the four withholdings, garnishments, other deductions, reimbursements,
    /// and how much of the gross is a bonus. The net is before reimbursements and before an advance is repaid.
    uint256 internal constant ITEMISED_INPUTS = 9;
    /// @notice An itemised bonus comes raised by this, since recovering an earlier one makes it negative.
    uint64 internal constant BONUS_OFFSET = 2 ** 31;
    uint256 internal constant FIRST_SUM = 2;

    uint256 private constant PAY = 0;
    uint256 private constant REPAYMENT = 1;
    uint256 private constant REIMBURSEMENT = 7;

    function columns(bool isItemised, bool reverses) internal pure returns (uint256 count) {
        count = FIRST_SUM + (isItemised ? SUMS + EXTRAS : SUMS);
        if (reverses) count += isItemised ? ITEMISED_INPUTS : 1;
    }

    /// @notice Salary and bonus at the firm's rates. With the books, that is 27 operations.
    function regular(Recipe memory recipe, Rates memory rates, eint zero) internal pure {
        (Draft memory t, Term[] memory postings) = (recipe.draft, new Term[](BOOKS));
        Term bonus = _input(recipe, FIRST_SUM + SUMS, zero);
        Term cents = t.add(t.column(PAY), bonus);
        uint16[5] memory factors =
            [MICROS_PER_CENT, rates.federal, rates.state, rates.social, rates.retirement];
        for (uint256 i; i < factors.length; ++i) {
            postings[i] = _show(t, t.mul(cents, factors[i]));
        }
        Term tax = t.add(t.add(postings[1], postings[2]), postings[3]);
        postings[NET] = t.sub(t.sub(postings[GROSS], tax), postings[4]);
        postings[TREASURY] = postings[GROSS];
        _register(t, _show(t, bonus));
        _sum(recipe, postings, bonus);
    }

    /// @notice A payment whose figures the firm's own payroll system has worked out. Each is unsigned,
    /// and the gross is their sum. Were the net a difference, an employer could mint money with it.
    function itemised(Recipe memory recipe, eint zero) internal pure {
        (Draft memory t, Term[] memory postings) = (recipe.draft, new Term[](BOOKS + EXTRAS));
        Term[ITEMISED_INPUTS] memory inputs;
        for (uint256 i; i < inputs.length; ++i) {
            inputs[i] = _input(recipe, FIRST_SUM + SUMS + EXTRAS + i, zero);
            if (i != 0) _register(t, inputs[i]);
        }
        Term net = t.mul(_register(t, t.add(inputs[0], t.column(PAY))), MICROS_PER_CENT);
        for (uint256 i = 1; i <= REIMBURSEMENT; ++i) {
            postings[_lineOf(i)] = _show(t, t.mul(inputs[i], MICROS_PER_CENT));
        }
        Term gross = net;
        for (uint256 i = 1; i < REIMBURSEMENT; ++i) {
            gross = t.add(gross, postings[_lineOf(i)]);
        }
        postings[GROSS] = _show(t, gross);
        postings[NET] = t.add(net, postings[_lineOf(REIMBURSEMENT)]);
        postings[TREASURY] = t.add(gross, postings[_lineOf(REIMBURSEMENT)]);
        _sum(recipe, postings, _show(t, t.sub(inputs[8], t.asEint(BONUS_OFFSET))));
    }

    /// @notice Sums the rows, and posts that once to the run's books. Those get the net before
    /// repayment: the employer knows every gross pay, so a total after it would show the debts.
    /// @param lost How many due payments have a proof that failed.
    /// @param refused For a reversal, whether its payment is one of them.
    function book(Recipe memory recipe, eint[] memory books, eint lost, eint refused)
        internal
        pure
    {
        Draft memory t = recipe.draft;
        recipe.books = new Term[](books.length);
        // A run begins with zeros, and the executor checks the right to each value that is loaded.
        Term first = t.load(books[0]);
        for (uint256 i; i < books.length; ++i) {
            (Term start, Term part) = (_loadOr(t, books[i], books[0], first), recipe.postings[i]);
            bool subtracts = recipe.reverses != (i == TREASURY);
            recipe.books[i] = _register(t, subtracts ? t.drain(start, part) : t.total(start, part));
        }
        // A reversal has no inputs, so its own step is zero.
        (Term own, Term before) = (_register(t, t.refused()), _loadOr(t, lost, books[0], first));
        recipe.lost = _register(
            t,
            recipe.reverses
                ? t.sub(before, t.load(refused))
                : t.add(before, t.mul(own, uint16(t.table.accounts.length)))
        );
    }

    function _loadOr(Draft memory t, eint value, eint known, Term loaded)
        private
        pure
        returns (Term)
    {
        return eint.unwrap(value) == eint.unwrap(known) ? loaded : t.load(value);
    }

    function _sum(Recipe memory recipe, Term[] memory postings, Term bonus) private pure {
        Draft memory t = recipe.draft;
        Term net = recipe.net = _show(t, t.sub(postings[NET], t.column(REPAYMENT)));
        t.markAwaited(net);
        recipe.balance = _post(recipe, 0, net);
        for (uint256 i; i <= NET; ++i) {
            _post(recipe, 1 + i, i == NET ? net : postings[i]);
        }
        _post(recipe, SUMS - 1, bonus);
        for (uint256 i = BOOKS; i < postings.length; ++i) {
            _post(recipe, SUMS + i - BOOKS, postings[i]);
        }
        t.endRows();
        recipe.postings = postings;
    }

    function _post(Recipe memory recipe, uint256 sum, Term part) private pure returns (Term) {
        Draft memory t = recipe.draft;
        Term before = t.column(FIRST_SUM + sum);
        return _show(t, recipe.reverses ? t.sub(before, part) : t.add(before, part));
    }

    /// @dev Only a step can be kept and granted, so a column is made one.
    function _input(Recipe memory recipe, uint256 column, eint zero) private pure returns (Term) {
        Draft memory t = recipe.draft;
        return recipe.reverses ? t.add(t.column(column), t.load(zero)) : t.input(AMOUNT_LIMBS);
    }

    /// @dev Puts a step on the payslip.
    function _show(Draft memory t, Term step) private pure returns (Term) {
        return t.allowRows(t.keep(step));
    }

    /// @dev Lets the firm read a step.
    function _register(Draft memory t, Term step) private pure returns (Term) {
        return t.allowReader(t.keep(step));
    }

    function _lineOf(uint256 input) private pure returns (uint256) {
        return input < NET ? input : BOOKS + input - NET;
    }
}

/// @title Where a table of payments has each figure, among the handles that it keeps for a row
library Layouts {
    function payslip(eint[] memory kept, bool isItemised) internal pure returns (eint[] memory) {
        return isItemised
            ? _pick(kept, hex"10090a0b0c12131415161718191a110d0e0f1b1c1d")
            : _pick(kept, hex"0102030405060708090a0b0c0d0e00");
    }

    function inputs(eint[] memory kept, bool isItemised) internal pure returns (eint[] memory) {
        return isItemised ? _pick(kept, hex"080001020304050607") : _pick(kept, hex"00");
    }

    /// @notice The step of the first of those.
    function firstInput(bool isItemised) internal pure returns (uint8) {
        return isItemised ? 9 : 0;
    }

    /// @notice Where the worker's sums begin. Those of the extras follow the eight.
    function sums(bool isItemised) internal pure returns (uint256) {
        return isItemised ? 19 : 7;
    }

    function books(bool isItemised) internal pure returns (uint256) {
        return isItemised ? 30 : 15;
    }

    /// @notice The count of lost payments follows it.
    function refused(bool isItemised) internal pure returns (uint256) {
        return isItemised ? 40 : 22;
    }

    /// @notice Those of a funding may follow.
    function count(bool isItemised) internal pure returns (uint8) {
        return isItemised ? 42 : 24;
    }

    function _pick(eint[] memory kept, bytes memory places)
        private
        pure
        returns (eint[] memory list)
    {
        list = new eint[](places.length);
        for (uint256 i; i < list.length; ++i) {
            list[i] = kept[uint8(places[i])];
        }
    }
}
