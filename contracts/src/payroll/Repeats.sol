// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Program, Term, eint} from "../Veil.sol";
import {Bindings} from "./Bindings.sol";
import {Layouts} from "./Recipe.sol";
import {Sums} from "./Sums.sol";
import {AMOUNT_LIMBS, Entry, Payment, Period, RunRecord} from "./Types.sol";

/// @title Finding a payment again, and the inputs that it had
abstract contract Repeats is Sums {
    error UnknownPayment();

    function _paymentAt(address account, uint16 year, uint16 index)
        internal
        view
        returns (Entry memory entry, uint32 place)
    {
        (entry, place) = _entryAt(account, year, index);
        require(entry.run != 0, UnknownPayment());
    }

    /// @dev Ready for use. The firm kept no right to the inputs of a payment from before tables, so
    /// it takes them in again, as best-effort work.
    function _inputsOf(Entry memory entry, uint32 place, Payment calldata payment)
        internal
        returns (eint[] memory inputs)
    {
        if (place != 0) {
            (eint[] memory kept, bool isItemised) = _keptAt(place);
            return Layouts.inputs(kept, isItemised);
        }
        require(payment.inputs.length != 0, UnknownPayment());
        Program memory p;
        Term[] memory terms = new Term[](payment.inputs.length);
        for (uint256 i; i < terms.length; ++i) {
            terms[i] = p.fromExternal(payment.inputs[i], AMOUNT_LIMBS);
        }
        RunRecord storage run = _runs[entry.run];
        p.bindSenders(Bindings.pay(Period(run.first, run.last, run.offCycle), payment.account));
        p.run(false);
        inputs = p.valuesOf(terms);
        bytes32 digest =
            inputs.length == 1 ? eint.unwrap(inputs[0]) : keccak256(abi.encodePacked(inputs));
        // forge-lint: disable-next-line(unsafe-typecast)
        require(bytes25(digest) == entry.inputs, UnknownPayment());
    }
}
