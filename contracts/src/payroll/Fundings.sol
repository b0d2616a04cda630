// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Program, Term, eint} from "../Veil.sol";
import {Restores} from "../lib/Restores.sol";
import {Bindings} from "./Bindings.sol";
import {Holds} from "./Holds.sol";
import {Payees} from "./Payees.sol";
import {Sums} from "./Sums.sol";
import {Treasury} from "./Treasury.sol";
import {BOOKS, GROSS, MICROS_PER_CENT, PAYEES, WITHHOLDINGS, Withdrawal} from "./Types.sol";

/// @title The proof that turns due payments into paid ones
/// @notice A payment leaves the treasury at once, whose sign the contract cannot see. The firm shows that
/// it is not negative with an unsigned input of the same value, and the key nodes publish the
/// difference, which is zero. A backed firm shows what it has withheld in the same way. Its payees
/// are credited from those inputs, since the limbs of a run's totals would give salaries away.
abstract contract Fundings is Sums, Treasury, Holds, Payees {
    /// @notice A value, shown again. All of it is encrypted for `Bindings.firm`.
    struct Witness {
        bytes value;
        /// @dev Those of the difference, as for `Veil.normalize` with a width of eight.
        bytes[] carries;
    }

    /// @param checks Publicly decryptable. `finalizeFunding` needs the key nodes' word that each is zero.
    event FundingRequested(eint[] checks);
    /// @param runs All runs up to this one are paid.
    event Funded(uint24 runs, eint treasury);

    error StaleTreasury();

    /// @notice Has it checked that the treasury covers all that is due.
    /// @param basis The treasury that was opened. A proof that met another would publish a difference.
    /// @param witnesses The first is of the treasury less the reserves, in micro-dollars. A backed firm
    /// goes on with the gross of its due regular runs, in six limbs of cents, and then with each payee's
    /// line of its due itemised runs, in micro-dollars. A kind of run that has no payment due is left
    /// out. The reserves come last if their bound is above an input's, so that it starts afresh.
    function requestFunding(eint basis, Witness[] calldata witnesses)
        external
        only(WITNESSES)
        returns (eint[] memory)
    {
        return _request(basis, witnesses, _split(new bytes[](0), 0));
    }

    /// @notice The same, where payments of zero may make one worker's pay look like a sum of several.
    /// @param waiting For the regular gross and each itemised withholding that has a witness, the part
    /// that the witness leaves out, in the same form. It is set aside as a lone worker's share is.
    /// Nobody else can tell whether these are zero. It may be empty.
    /// @param linesApart If it is, a bit for each withholding that waits as a whole.
    function requestFundingInParts(
        eint basis,
        Witness[] calldata witnesses,
        bytes[] memory waiting,
        uint8 linesApart
    ) external only(WITNESSES) returns (eint[] memory) {
        return _request(basis, witnesses, _split(waiting, linesApart));
    }

    /// @notice Makes every due payment a paid one, and credits the payees, unless more than deposits has
    /// changed the treasury, or a run is held. Anyone may, within an hour of a request or a release,
    /// and the officers and their reader however long the signatures took.
    /// @dev The input takes the treasury's place, so that its bound starts afresh.
    function finalizeFunding(eint[] calldata checks, bytes[] calldata signatures) public {
        bytes32 id = _idOf(checks);
        Funding memory funding = _fundings[id];
        bool isUnchanged = _isSame(funding.basis, _treasury);
        require(
            isUnchanged || _requestedAt != 0 && _isSame(funding.basis, _requestedOn),
            StaleTreasury()
        );
        _checkReleased();
        require(signatures.length == checks.length, LengthMismatch());
        for (uint256 i; i < checks.length; ++i) {
            checks[i].checkSignatures(0, signatures[i]);
        }
        delete _fundings[id];
        (_fundingCount, _awaitsFunding) = (_fundingCount + 1, false);
        if (funding.reserved.isInitialized()) {
            _reserved = _keep(funding.reserved, _officers.reader);
        }
        // Clients watch the handle, so it is new in either case.
        _setTreasury(isUnchanged ? _plus(_reserved, funding.free) : _treasury.add(_zero));
        if (_isBacked()) {
            _remit(funding);
            _payWithdrawal();
        }
        emit Funded(_fundedRuns = _runCount, _treasury);
    }

    /// @notice Both in one transaction, so that the release cannot lapse while it waits to be final.
    function releaseAndFinalize(uint64 version, eint[] calldata checks, bytes[] calldata signatures)
        external
    {
        release(version);
        finalizeFunding(checks, signatures);
    }

    function _request(eint basis, Witness[] calldata witnesses, Funding memory funding)
        private
        returns (eint[] memory checks)
    {
        require(_isSame(basis, _treasury), StaleTreasury());
        uint256 first = funding.regular.isInitialized() ? 2 : 1;
        uint256 end = first + funding.itemised.length;
        require(witnesses.length == end + (_reserved.bound() > 255 ? 1 : 0), LengthMismatch());

        (funding.basis, checks) = (basis, new eint[](witnesses.length));
        (checks[0], funding.free) =
            _restate(_reserved.isInitialized() ? basis.sub(_reserved) : basis, witnesses[0], false);
        if (first == 2) {
            (checks[1], funding.regular) = _restate(funding.regular, witnesses[1], true);
        }
        for (uint256 i = first; i < end; ++i) {
            (checks[i], funding.itemised[i - first]) =
                _restate(funding.itemised[i - first], witnesses[i], false);
        }
        if (end < checks.length) {
            (checks[end], funding.reserved) = _restate(_reserved, witnesses[end], false);
        }
        if (end > 1) checks[1] = _restingOn(checks[1], _shares(funding));
        for (uint256 i; i < checks.length; ++i) {
            checks[i].makePubliclyDecryptable();
        }
        (_fundings[_idOf(checks)], _requestedAt) = (funding, uint40(block.number));
        (_wantedAt, _requestedOn) = (uint40(block.timestamp), basis);
        _requestMark = uint56(Restores.mark());
        emit FundingRequested(checks);
    }

    /// @dev What is left of each sum has an unsigned witness, so no part can be more than its sum.
    function _split(bytes[] memory waiting, uint8 linesApart)
        private
        returns (Funding memory funding)
    {
        if (_isBacked()) (funding.regular, funding.itemised) = _due();
        // Any share of a funding in parts may be zero.
        funding.linesApart = waiting.length == 0 ? linesApart : type(uint8).max;
        if (waiting.length == 0) return funding;
        uint256 first = funding.regular.isInitialized() ? 1 : 0;
        funding.waitingItemised = new eint[](funding.itemised.length == 0 ? 0 : WITHHOLDINGS);
        require(waiting.length == first + funding.waitingItemised.length, LengthMismatch());
        if (first == 1) {
            funding.waitingRegular = _input(waiting[0], TOTAL_LIMBS, Bindings.firm()).allowThis();
            funding.regular = funding.regular.sub(funding.waitingRegular.mul(MICROS_PER_CENT));
        }
        for (uint256 i; i < funding.waitingItemised.length; ++i) {
            eint part = _input(waiting[first + i], MICROS_LIMBS, Bindings.firm());
            funding.waitingItemised[i] = part.allowThis();
            funding.itemised[i] = funding.itemised[i].sub(part);
        }
    }

    /// @dev A firm can bring an earlier treasury's handle back, by showing the same input again. Only
    /// between two fundings does that handle stand for all that is due.
    function _idOf(eint[] memory checks) private view returns (bytes32) {
        return keccak256(abi.encodePacked(_fundingCount + Restores.mark(), checks));
    }

    function _due() private returns (eint regular, eint[] memory itemised) {
        for (uint24 run = _runCount; run > _fundedRuns; --run) {
            if (_runs[run].payments == 0) continue;
            eint[] memory books = _recallBooks(run);
            if (!_runs[run].isItemised) {
                regular = _plus(regular, books[GROSS]);
                continue;
            }
            if (itemised.length == 0) itemised = new eint[](PAYEES);
            for (uint256 i; i < PAYEES; ++i) {
                uint256 line = i < WITHHOLDINGS ? GROSS + 1 + i : BOOKS + i - WITHHOLDINGS;
                itemised[i] = _plus(itemised[i], books[line]);
            }
        }
    }

    function _restate(eint value, Witness calldata witness, bool isInCents)
        private
        returns (eint check, eint copy)
    {
        Program memory p;
        Term input = p.fromExternal(witness.value, isInCents ? TOTAL_LIMBS : MICROS_LIMBS);
        Term left = p.sub(p.load(value), isInCents ? p.mul(input, MICROS_PER_CENT) : input);
        left = p.normalize(left, MICROS_LIMBS, witness.carries);
        p.bindSenders(Bindings.firm());
        check = p.runFor(left);
        copy = p.valueOf(input).allowThis();
    }

    /// @dev The same value, which cannot be opened until the shares are computed. A payee is credited
    /// unasked, and would otherwise have to wait for a stranger's backlog to read its own balance.
    function _restingOn(eint check, eint[PAYEES] memory shares) private returns (eint) {
        Program memory p;
        Term sum = p.add(p.load(check), p.load(_zero));
        for (uint256 i; i < PAYEES; ++i) {
            if (!shares[i].isInitialized()) continue;
            Term share = p.load(shares[i]);
            sum = p.sub(p.add(sum, share), share);
        }
        return p.runFor(sum);
    }

    function _payWithdrawal() private {
        Withdrawal memory withdrawal = _withdrawal;
        if (withdrawal.to == address(0)) return;
        delete _withdrawal;
        _markDone(address(this), withdrawal.idempotencyKey);
        _payOut(withdrawal.to, withdrawal.amount);
    }
}
