// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Program, Veil, eint} from "../Veil.sol";
import {MAX_CREDIT_BOUND} from "../token/Token.sol";
import {Bindings} from "./Bindings.sol";
import {Recipe, Recipes} from "./Recipe.sol";
import {Sums} from "./Sums.sol";
import {AMOUNTS, BALANCE, EXTRAS, Period, Run, SUMS, TREASURY, Year} from "./Types.sol";

/// @title Running a recipe on a worker's sums and a run's books, forwards or backwards
abstract contract Posting is Sums {
    struct Payment {
        address account;
        /// @dev The bonus, or `Recipes.ITEMISED_INPUTS`. They are encrypted for `Bindings.pay`.
        bytes[] inputs;
        /// @dev What `sumsOf` gives for the worker's latest year. It saves gas, and may be stale or empty.
        eint[] sums;
        /// @dev Such as the hours and the rate, encrypted under the secret of the worker's profile.
        bytes note;
    }

    struct Batch {
        Period period;
        bool isItemised;
        uint24 run;
        Recipe recipe;
        eint[] books;
    }

    /// @param previousBookedAt The block of the run's `Booked` before this one, or 0.
    /// @param books The firm's reader is granted them as one list.
    event Booked(uint24 indexed run, uint40 previousBookedAt, uint32 payments, eint[] books);

    error UnknownPayment();
    error BalanceFull(address account);

    /// @dev For a payment that was made, to be run again.
    function _batchOf(uint24 number, bool reverses) internal view returns (Batch memory batch) {
        require(number != 0, UnknownPayment());
        Run storage run = _runs[number];
        batch.period = Period(run.first, run.last, run.offCycle);
        (batch.run, batch.isItemised) = (number, run.isItemised);
        batch.recipe =
            run.isItemised ? Recipes.itemised(reverses) : Recipes.regular(run.rates, reverses);
    }

    /// @dev Runs the worker's program, and returns the payslip.
    function _compute(
        Batch memory batch,
        Payment calldata payment,
        eint[] memory terms,
        eint[] memory sums,
        bool isSponsored
    ) internal returns (eint[] memory) {
        Recipe memory recipe = batch.recipe;
        require(payment.inputs.length == recipe.inputs.length, LengthMismatch());
        Recipes.bindInputs(recipe, payment.inputs, Bindings.pay(batch.period, payment.account));
        Program memory p = recipe.program;
        p.bind(recipe.salaryAndRepayment, terms);
        p.bind(recipe.sumsBefore, sums);
        p.run(isSponsored);
        return p.valuesOf(recipe.payslip);
    }

    /// @dev Posts a payment to the worker's sums of the present year and to the batch's books.
    /// @param storesSums Whether the new sums do not follow from the worker's entries.
    function _post(
        Batch memory batch,
        Payment calldata payment,
        eint[] memory terms,
        eint[] memory sums,
        bool storesSums
    ) internal returns (eint[] memory slip) {
        address account = payment.account;
        require(payment.note.length <= MAX_NOTE_SIZE, TextTooLong());
        if (batch.isItemised) sums = _join(sums, _recallExtras(account, _year));
        slip = _compute(batch, payment, terms, sums, true);
        Veil.allowReadForever(slip, _readerOf(account));
        Veil.keep(_listName("sums", account, _year), sums = _slice(slip, AMOUNTS, SUMS));
        // The token must take the difference of any two balances, or pay could be left uncollectable.
        require(sums[BALANCE].bound() <= MAX_CREDIT_BOUND / 2 || !_isBacked(), BalanceFull(account));
        if (batch.isItemised) {
            eint[] memory extras = _slice(slip, slip.length - EXTRAS, EXTRAS);
            Veil.keep(_listName("extras", account, _year), extras);
            sums = _join(sums, extras);
        }
        if (storesSums) _store(account, sums);
        _book(batch);
    }

    /// @dev What an `Entry` keeps of the inputs that the recipe last ran on.
    function _digestOfInputs(Recipe memory recipe) internal pure returns (bytes25) {
        return _digestOf(recipe.program.valuesOf(recipe.inputs));
    }

    function _digestOf(eint[] memory inputs) internal pure returns (bytes25) {
        return
            bytes25(
                inputs.length == 1 ? eint.unwrap(inputs[0]) : keccak256(abi.encodePacked(inputs))
            );
    }

    /// @dev Inside a batch the books need only transient rights. Just the last ones are stored.
    function _closeBatch(Batch memory batch, uint32 payments) internal {
        (Run storage run, eint[] memory books) = (_runs[batch.run], batch.books);
        Veil.keep(_listName("run", address(0), batch.run), books);
        Veil.allowReadForever(books, _officers.reader);
        _setTreasury(books[TREASURY]);
        ++_duesVersion;
        for (uint256 i; i < books.length; ++i) {
            run.books[i] = books[i];
        }
        emit Booked(batch.run, run.bookedAt, payments, books);
        (run.payments, run.bookedAt) = (payments, uint40(block.number));
    }

    function _book(Batch memory batch) private {
        Recipe memory recipe = batch.recipe;
        Program memory p = recipe.booking;
        p.bind(recipe.posted, recipe.program.valuesOf(recipe.postings));
        p.bind(recipe.booksBefore, batch.books);
        p.run();
        for (uint256 i; i < batch.books.length; ++i) {
            batch.books[i] = p.valueOf(recipe.books[i]);
        }
    }

    function _store(address account, eint[] memory sums) private {
        Year storage record = _years[account][_year];
        for (uint256 i; i < sums.length; ++i) {
            record.sums[i] = sums[i];
        }
        record.summed = _workers[account].entries;
    }

    function _join(eint[] memory a, eint[] memory b) private pure returns (eint[] memory both) {
        both = new eint[](a.length + b.length);
        for (uint256 i; i < both.length; ++i) {
            both[i] = i < a.length ? a[i] : b[i - a.length];
        }
    }
}
