// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Program, Term, Veil, eint} from "../../Veil.sol";

/// @title Running programs as the first release did
/// @notice Clients know a firm of that release by its very bytes, so it takes any input unchecked.
library Unchecked {
    function run(Program memory p) internal {
        p.runUnchecked(true);
    }

    function runFor(Program memory p, Term term) internal returns (eint) {
        run(p);
        return p.valueOf(term);
    }

    function normalize(eint a, bytes[] calldata carries) internal returns (eint) {
        require(carries.length == a.carryInputs(), Veil.WrongCarryCount(a.carryInputs()));
        if (carries.length == 0) return a;
        Program memory p;
        return runFor(p, p.normalize(p.load(a), a.width(), carries));
    }
}
