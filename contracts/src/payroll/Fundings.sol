// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Term, Veil, eint} from "../Veil.sol";
import {Table} from "../lib/Tables.sol";
import {Bindings} from "./Bindings.sol";
import {Holds} from "./Holds.sol";
import {Payees} from "./Payees.sol";
import {Requests} from "./Requests.sol";
import {Treasury} from "./Treasury.sol";
import {FUNDED_TREASURY, FUNDING_RESULTS, MovementKind, RESERVES, Withdrawal} from "./Types.sol";

/// @title Turning due payments into paid ones
abstract contract Fundings is Requests, Treasury, Holds, Payees {
    /// @param runs All runs up to this one are paid.
    event Funded(uint24 runs, eint treasury);

    error StaleTreasury();

    /// @notice Has it checked that the treasury covers all that is due.
    /// @param basis The treasury that was opened. A proof that met another would publish a difference.
    /// @param inputs The witnesses, under one proof for `Bindings.firm`. The first is of the treasury
    /// less the reserves, in micro-dollars. A backed firm goes on with the gross of its due regular runs,
    /// in six limbs of cents, and then with each payee's line of its due itemised runs. A kind of run
    /// that has no payment due is left out. The reserves follow if their bound is above an input's, so
    /// that it starts afresh.
    /// @param isInParts For where payments of zero may make one worker's pay look like a sum of several.
    /// The inputs then end with the part that its witness leaves out, of the regular gross and of each
    /// itemised withholding. It is set aside as a lone worker's share is, and may be zero unseen.
    /// @param linesApart Otherwise, a bit for each withholding that waits as a whole.
    function requestFunding(eint basis, bytes calldata inputs, bool isInParts, uint8 linesApart)
        external
        only(WITNESSES)
        returns (eint[] memory)
    {
        require(_isSame(basis, _treasury), StaleTreasury());
        Proof memory proof;
        Table memory table = proof.draft.table;
        (table.accounts, table.reader) = (new address[](1), _officers.reader);
        (table.inputs, table.sender) = (inputs, Bindings.firm());
        (eint lost, Term count) = (_lost(), proof.draft.refused());
        if (lost.isInitialized()) count = proof.draft.add(count, proof.draft.load(lost));
        _findDue(proof, 0, new Term[](0), count);
        _takeWitnesses(proof, _widthsOf(proof, isInParts));
        _prove(proof, isInParts, linesApart);
        return _request(proof, proof.draft.run(true));
    }

    /// @notice Makes every due payment a paid one, and credits the payees, unless more than deposits has
    /// changed the treasury, or a run is held. Anyone may, within an hour of a request or a release,
    /// and the officers and their reader however long the signatures took.
    function finalizeFunding(eint[] calldata checks, bytes[] calldata signatures) public {
        eint basis = _treasury;
        Funding storage funding = _fundings[_idOfFunding(checks, basis)];
        if (funding.steps == 0 && _requestedAt != 0) {
            funding = _fundings[_idOfFunding(checks, basis = _requestedOn)];
        }
        require(funding.steps != 0, StaleTreasury());
        _checkReleased();
        require(signatures.length == checks.length, LengthMismatch());
        for (uint256 i; i < checks.length; ++i) {
            checks[i].checkSignatures(0, signatures[i]);
        }
        eint[] memory results = _resultsOf(funding, checks[0]);
        (funding.steps, _fundingCount, _awaitsFunding) = (0, _fundingCount + 1, false);
        if (results[RESERVES].isInitialized()) _reserved = results[RESERVES];
        // Clients watch the handle, so it is new in either case.
        if (_isSame(basis, _treasury)) _setKeptTreasury(results[FUNDED_TREASURY]);
        else _setTreasury(_treasury.add(_zero));
        if (funding.reader != bytes12(bytes20(_officers.reader))) {
            _show(_treasury, _officers.reader);
            _show(_reserved, _officers.reader);
        }
        if (_isBacked()) {
            _remit(funding, results);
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

    /// @notice Grants the reader the treasury, the reserves, `lostPayments` and the amount of the
    /// withdrawal that waits, each by itself. A table's own grant takes logs, which may be pruned.
    function showFunds() external only(INSIDERS) {
        eint[4] memory figures = [_treasury, _reserved, _lost(), _withdrawal.amount];
        for (uint256 i; i < figures.length; ++i) {
            _show(figures[i], _officers.reader);
        }
    }

    /// @param check Any of the funding's, which names its table.
    function _resultsOf(Funding storage funding, eint check)
        private
        view
        returns (eint[] memory results)
    {
        // forge-lint: disable-next-line(unsafe-typecast)
        (bytes23 table, uint256 steps) = (bytes23(eint.unwrap(check)), funding.steps);
        eint[] memory kept = Veil.keptOf(table, 0, funding.first, type(uint8).max);
        results = new eint[](FUNDING_RESULTS);
        unchecked {
            for (uint256 i; steps != 0; (i, steps) = (i + 1, steps >> 8)) {
                if (steps & 0xff == 0) continue;
                uint256 found = kept.length - 1;
                while (uint8(eint.unwrap(kept[found])[24]) != (steps & 0xff) - 1) --found;
                results[i] = kept[found];
            }
        }
    }

    function _payWithdrawal() private {
        if (_withdrawal.to == address(0)) return;
        Withdrawal memory withdrawal = _withdrawal;
        delete _withdrawal;
        _markDone(address(this), withdrawal.idempotencyKey);
        _record(MovementKind.Withdrawal, withdrawal.to, eint.wrap(0), withdrawal.amount);
        _payOut(withdrawal.to, withdrawal.amount);
    }
}
