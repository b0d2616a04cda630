// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Program, Term} from "../Veil.sol";
import {
    AMOUNTS,
    AMOUNT_LIMBS,
    BALANCE,
    BONUSES,
    BOOKS,
    EXTRAS,
    GROSS,
    MICROS_PER_CENT,
    NET,
    Rates,
    SUMS,
    TREASURY
} from "./Types.sol";

/// @notice The programs of a payment. They are built once for a batch, and run for each worker.
/// @dev The run's books are a program of their own. Otherwise each worker's sums would carry the
/// best-effort debt of all who were paid before it, and a firm over its quota could never catch up.
struct Recipe {
    Program program;
    Term[] inputs;
    /// @dev Where the code names the sender of each input.
    uint256[] senders;
    Term[] salaryAndRepayment;
    Term[] sumsBefore;
    Term[] payslip;
    /// @dev What the payment adds to each of the books, or takes from the treasury. Then its net.
    Term[] postings;
    Program booking;
    Term[] posted;
    Term[] booksBefore;
    Term[] books;
}

/// @title The operations of a payment
library Recipes {
    /// @notice In cents: the net, the four withholdings, garnishments, other deductions, reimbursements,
    /// and how much of the gross is a bonus. The net is before reimbursements and before an advance is repaid.
    uint256 internal constant ITEMISED_INPUTS = 9;
    /// @notice An itemised bonus comes raised by this, since recovering an earlier one makes it negative.
    uint64 internal constant BONUS_OFFSET = 2 ** 31;

    uint256 private constant REIMBURSEMENT = 7;

    /// @notice The 27 operations of salary and bonus at the firm's rates. Its one input is the bonus.
    function regular(Rates memory rates, bool reverses)
        internal
        view
        returns (Recipe memory recipe)
    {
        _begin(recipe, 1, 0);
        (Program memory p, Term[] memory postings) = (recipe.program, recipe.postings);
        Term cents = p.add(recipe.salaryAndRepayment[0], recipe.inputs[0]);
        uint16[5] memory factors =
            [MICROS_PER_CENT, rates.federal, rates.state, rates.social, rates.retirement];
        for (uint256 i; i < factors.length; ++i) {
            postings[i] = p.mul(cents, factors[i]);
        }
        Term tax = p.add(p.add(postings[1], postings[2]), postings[3]);
        postings[NET] = p.sub(p.sub(postings[GROSS], tax), postings[4]);
        postings[TREASURY] = postings[GROSS];
        _finish(recipe, recipe.inputs[0], reverses);
    }

    /// @notice A payment whose figures the firm's own payroll system has worked out. Each is unsigned,
    /// and the gross is their sum. Were the net a difference, an employer could mint money with it.
    function itemised(bool reverses) internal view returns (Recipe memory recipe) {
        _begin(recipe, ITEMISED_INPUTS, EXTRAS);
        (Program memory p, Term[] memory postings) = (recipe.program, recipe.postings);
        Term net = p.mul(recipe.inputs[0], MICROS_PER_CENT);
        Term gross = net;
        Term line;
        for (uint256 i = 1; i <= REIMBURSEMENT; ++i) {
            line = postings[i < NET ? i : BOOKS + i - NET] = p.mul(
                recipe.inputs[i], MICROS_PER_CENT
            );
            if (i != REIMBURSEMENT) gross = p.add(gross, line);
        }
        postings[GROSS] = gross;
        postings[NET] = p.add(net, line);
        postings[TREASURY] = p.add(gross, line);
        _finish(recipe, p.sub(recipe.inputs[8], p.asEint(BONUS_OFFSET)), reverses);
    }

    /// @notice Gives a recipe one worker's inputs.
    function bindInputs(Recipe memory recipe, bytes[] calldata inputs, address sender)
        internal
        pure
    {
        for (uint256 i; i < inputs.length; ++i) {
            recipe.program.bindInput(i, inputs[i]);
            recipe.program.bindSender(recipe.senders[i], sender);
        }
    }

    function _begin(Recipe memory recipe, uint256 inputs, uint256 extras) private view {
        Program memory p = recipe.program;
        recipe.salaryAndRepayment = p.parameters(2);
        recipe.sumsBefore = p.parameters(SUMS + extras);
        recipe.payslip = new Term[](AMOUNTS + SUMS + 1 + 2 * extras);
        recipe.postings = new Term[](BOOKS + extras + 1);
        recipe.books = new Term[](BOOKS + extras);
        (recipe.inputs, recipe.senders) = (new Term[](inputs), new uint256[](inputs));
        for (uint256 i; i < inputs; ++i) {
            recipe.inputs[i] = p.fromExternal("", AMOUNT_LIMBS);
            recipe.senders[i] = p.code.length;
        }
    }

    /// @dev The books get the net before repayment. The employer knows every gross pay, so a total
    /// after it would show the debts.
    function _finish(Recipe memory recipe, Term bonus, bool reverses) private pure {
        (Program memory p, Term[] memory slip) = (recipe.program, recipe.payslip);
        (Term[] memory postings, Term[] memory sums) = (recipe.postings, recipe.sumsBefore);
        Term net = postings[postings.length - 1] = p.sub(
            postings[NET], recipe.salaryAndRepayment[1]
        );
        p.markAwaited(net);
        slip[AMOUNTS + BALANCE] = _post(p, sums[BALANCE], net, reverses);
        for (uint256 i; i < AMOUNTS; ++i) {
            slip[i] = i == NET ? net : postings[i];
            slip[AMOUNTS + 1 + i] = _post(p, sums[1 + i], slip[i], reverses);
        }
        slip[AMOUNTS + BONUSES] = _post(p, sums[BONUSES], bonus, reverses);
        slip[AMOUNTS + SUMS] = bonus;
        for (uint256 i = SUMS; i < sums.length; ++i) {
            slip[AMOUNTS + 1 + i] = postings[BOOKS + i - SUMS];
            slip[AMOUNTS + 1 + i + EXTRAS] = _post(p, sums[i], slip[AMOUNTS + 1 + i], reverses);
        }
        _book(recipe, reverses);
    }

    function _book(Recipe memory recipe, bool reverses) private pure {
        (Program memory p, Term[] memory books) = (recipe.booking, recipe.books);
        Term[] memory posted = recipe.posted = p.parameters(books.length + 1);
        Term[] memory before = recipe.booksBefore = p.parameters(books.length);
        // A program that marks something tells the scheduler that its other values can wait.
        p.markAwaited(posted[books.length]);
        for (uint256 i; i < books.length; ++i) {
            books[i] = _post(p, before[i], posted[i], reverses != (i == TREASURY));
        }
    }

    function _post(Program memory p, Term sum, Term part, bool subtracts)
        private
        pure
        returns (Term)
    {
        return subtracts ? p.sub(sum, part) : p.add(sum, part);
    }
}
