// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Results, Term, eint} from "../Veil.sol";
import {Draft, Drafts} from "../lib/Drafts.sol";
import {Restores} from "../lib/Restores.sol";
import {Sums} from "./Sums.sol";
import {
    BOOKS,
    FUNDED_TREASURY,
    GROSS,
    MICROS_LIMBS,
    MICROS_PER_CENT,
    PAYEES,
    POOLED,
    RESERVES,
    SHARES,
    TOTAL_LIMBS,
    TREASURY,
    WAITING,
    WITHHOLDINGS
} from "./Types.sol";

/// @title Asking for a funding: the proof that the treasury covers all that is due
/// @notice A payment leaves the treasury at once, whose sign the contract cannot see. The firm shows that
/// it is not negative with an unsigned input of the same value, and the key nodes sign that the
/// difference is zero. A backed firm shows what it has withheld in the same way. Its payees are
/// credited from those inputs, since the limbs of a run's totals would give salaries away.
/// All differences are joined into one check, so a funding takes one read and one quorum.
abstract contract Requests is Sums {
    using Drafts for Results;

    /// @dev The footer of a table, while it is written.
    struct Proof {
        Draft draft;
        Term[] witnesses;
        Term treasury;
        /// @dev Counts the failed proofs of due payments, and of the witnesses. Their inputs are zeros,
        /// so the differences would show the treasury. Unless it is zero, the check is just this.
        Term lost;
        /// @dev The gross of all regular pay that is due. Unset if there is none, or no token.
        Term regular;
        /// @dev What each payee gets of all itemised pay that is due. Empty likewise.
        Term[] itemised;
        /// @dev What must be zero.
        Term[] differences;
        Term check;
        Funding funding;
    }

    /// @param checks Publicly decryptable. `finalizeFunding` needs the key nodes' word that each is zero.
    /// Earlier releases had several, and this one has one.
    event FundingRequested(eint[] checks);

    function _takeWitnesses(Proof memory proof, bytes memory widths) internal pure {
        proof.witnesses = new Term[](widths.length);
        for (uint256 i; i < widths.length; ++i) {
            proof.witnesses[i] = proof.draft.input(uint8(widths[i]));
        }
    }

    /// @param posted The run whose `books` are steps of this very table, or 0.
    function _findDue(Proof memory proof, uint24 posted, Term[] memory books, Term lost) internal {
        Draft memory t = proof.draft;
        proof.treasury = posted == 0 ? t.load(_treasury) : books[TREASURY];
        proof.lost = lost;
        if (!_isBacked()) return;

        // A table has too few steps for the sums over 32 runs.
        (eint regular, eint[] memory itemised) = _sumOfRuns(posted);
        if (regular.isInitialized()) proof.regular = t.load(regular);
        if (books.length == BOOKS) proof.regular = _sum(t, proof.regular, books[GROSS]);
        if (itemised.length == 0 && books.length <= BOOKS) return;
        proof.itemised = new Term[](PAYEES);
        for (uint256 i; i < PAYEES; ++i) {
            if (itemised.length != 0) proof.itemised[i] = t.load(itemised[i]);
            if (books.length > BOOKS) {
                proof.itemised[i] = _sum(t, proof.itemised[i], books[_line(i)]);
            }
        }
    }

    /// @dev The limbs of each witness that `requestFunding` takes.
    function _widthsOf(Proof memory proof, bool isInParts)
        internal
        view
        returns (bytes memory widths)
    {
        (uint256 regular, uint256 lines) = (_isSet(proof.regular) ? 1 : 0, proof.itemised.length);
        uint256 count = _countDifferences(proof);
        widths = new bytes(count + (isInParts ? regular + (lines == 0 ? 0 : WITHHOLDINGS) : 0));
        for (uint256 i; i < widths.length; ++i) {
            bool isInCents = regular == 1 && (i == 1 || i == count);
            widths[i] = bytes1(isInCents ? TOTAL_LIMBS : MICROS_LIMBS);
        }
    }

    function _prove(Proof memory proof, bool isInParts, uint8 linesApart) internal view {
        // Any share of a funding in parts may be zero.
        proof.funding.linesApart = isInParts ? type(uint8).max : linesApart;
        proof.funding.reader = bytes12(bytes20(_officers.reader));
        Term[] memory left = proof.differences = new Term[](_countDifferences(proof));
        _proveTreasury(proof);
        if (_isSet(proof.regular) || proof.itemised.length != 0) _proveShares(proof, isInParts);
        Term all = left[0];
        for (uint256 i = 1; i < left.length; ++i) {
            all = proof.draft.both(all, left[i]);
        }
        proof.check = proof.draft.check(proof.draft.both(all, proof.lost));
    }

    /// @dev The treasury must be the one that the table has read, or left.
    function _request(Proof memory proof, Results memory results)
        internal
        returns (eint[] memory checks)
    {
        checks = results.valueOf(proof.check).listOf();
        (Funding memory next, Funding storage funding) =
            (proof.funding, _fundings[_idOfFunding(checks, _treasury)]);
        (funding.steps, funding.linesApart, funding.reader, funding.first) =
        (next.steps, next.linesApart, next.reader, next.first);
        for (uint256 i; i < PAYEES; ++i) {
            if (next.pools[i].isInitialized()) funding.pools[i] = next.pools[i];
        }
        (_requestedAt, _wantedAt) = (uint40(block.number), uint40(block.timestamp));
        (_requestedOn, _requestMark) = (_treasury, uint56(Restores.mark()));
        emit FundingRequested(checks);
    }

    /// @dev The inputs take the treasury's place, so that its bound starts afresh.
    function _proveTreasury(Proof memory proof) private view {
        (Draft memory t, Term[] memory left) = (proof.draft, proof.differences);
        (Term funded, eint reserved) = (proof.witnesses[0], _reserved);
        left[0] = t.sub(proof.treasury, funded);
        if (reserved.isInitialized()) {
            Term reserves = t.load(reserved);
            left[0] = t.sub(left[0], reserves);
            if (reserved.bound() > 255) {
                Term copy = proof.witnesses[left.length - 1];
                left[left.length - 1] = t.sub(reserves, copy);
                reserves = _result(proof, RESERVES, t.allowReader(copy));
            }
            funded = t.add(reserves, funded);
        }
        _result(proof, FUNDED_TREASURY, t.allowReader(funded));
    }

    /// @dev A sum is its witness and its part that waits. Both are unsigned, so neither is more than it.
    function _proveShares(Proof memory proof, bool isInParts) private view {
        (Draft memory t, Term[] memory left) = (proof.draft, proof.differences);
        (uint256 first, uint256 parts) = (_isSet(proof.regular) ? 2 : 1, left.length - 1);
        for (uint256 i = 1; i < first + proof.itemised.length; ++i) {
            Term shown = proof.witnesses[i];
            if (isInParts && i < first + WITHHOLDINGS) {
                shown = t.add(shown, proof.witnesses[parts + i]);
            }
            left[i] = i < first
                ? t.sub(proof.regular, t.mul(shown, MICROS_PER_CENT))
                : t.sub(proof.itemised[i - first], shown);
        }
        Term all;
        for (uint256 i; i < PAYEES; ++i) {
            Term share = _shareOf(proof, 1, i);
            if (!_isSet(share)) continue;
            all = _sum(t, all, _withPool(proof, i, _result(proof, SHARES + i, share)));
            if (isInParts && i < WITHHOLDINGS) {
                _result(proof, WAITING + i, _shareOf(proof, parts + 1, i));
            }
        }
        // So the check cannot be opened until the shares are computed. A payee is credited unasked, and
        // would otherwise have to wait for a stranger's backlog to read its own balance.
        if (_isSet(all)) left[1] = t.sub(t.add(left[1], all), all);
    }

    /// @dev What a payee gets of the witnesses from `start` on. The rates cannot change while a payment is due.
    function _shareOf(Proof memory proof, uint256 start, uint256 payee)
        private
        view
        returns (Term share)
    {
        if (_isSet(proof.regular)) {
            uint16 rate;
            // The rates lie in one slot, from its lowest bits up, and the other two payees have none.
            assembly ("memory-safe") {
                rate := and(shr(shl(4, payee), sload(_rates.slot)), 0xffff)
            }
            if (rate != 0) share = proof.draft.mul(proof.witnesses[start], rate);
            ++start;
        }
        if (proof.itemised.length != 0) {
            share = _sum(proof.draft, share, proof.witnesses[start + payee]);
        }
    }

    function _withPool(Proof memory proof, uint256 payee, Term share) private view returns (Term) {
        if (proof.funding.linesApart >> payee & 1 == 1) return share;
        eint pool = proof.funding.pools[payee] = _poolOf(_payees[payee], payee);
        if (!pool.isInitialized()) return share;
        return _result(proof, POOLED + payee, proof.draft.add(proof.draft.load(pool), share));
    }

    function _result(Proof memory proof, uint256 position, Term step) private pure returns (Term) {
        // forge-lint: disable-next-line(unsafe-typecast)
        proof.funding.steps |= uint144(Term.unwrap(step) << 8 * position);
        return proof.draft.keep(step);
    }

    function _countDifferences(Proof memory proof) private view returns (uint256) {
        return
            (_isSet(proof.regular) ? 2 : 1) + proof.itemised.length
                + (_reserved.bound() > 255 ? 1 : 0);
    }

    function _sumOfRuns(uint24 leftOut) private returns (eint regular, eint[] memory itemised) {
        for (uint24 run = _runCount; run > _fundedRuns; --run) {
            if (run == leftOut || _runs[run].payments == 0) continue;
            eint[] memory books = _recallBooks(run);
            if (!_runs[run].isItemised) {
                regular = _plus(regular, books[GROSS]);
                continue;
            }
            if (itemised.length == 0) itemised = new eint[](PAYEES);
            for (uint256 i; i < PAYEES; ++i) {
                itemised[i] = _plus(itemised[i], books[_line(i)]);
            }
        }
    }

    /// @dev Where an itemised run's books have a payee's line.
    function _line(uint256 payee) private pure returns (uint256) {
        return payee < WITHHOLDINGS ? GROSS + 1 + payee : BOOKS + payee - WITHHOLDINGS;
    }

    function _sum(Draft memory t, Term sum, Term part) private pure returns (Term) {
        return _isSet(sum) ? t.add(sum, part) : part;
    }

    function _isSet(Term term) private pure returns (bool) {
        return Term.unwrap(term) != 0;
    }
}
