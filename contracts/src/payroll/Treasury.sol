// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Program, Term, eint} from "../Veil.sol";
import {Bindings} from "./Bindings.sol";
import {Idempotency} from "./Idempotency.sol";
import {MICROS_PER_CENT} from "./Types.sol";

/// @title Deposits, and the proof that turns due payments into paid ones
/// @notice A payment leaves the treasury at once, whose sign the contract cannot see. The firm shows that
/// it is not negative with an unsigned input of the same value, and the key nodes publish the
/// difference, which is zero.
abstract contract Treasury is Idempotency {
    /// @dev Up to $2.8 trillion, in cents.
    uint8 private constant DEPOSIT_LIMBS = 6;
    uint8 private constant TREASURY_LIMBS = 8;

    event Deposited(eint treasury, bool isWhole);
    /// @param check Publicly decryptable. `finalizeFunding` needs the key nodes' word that it is zero.
    event FundingRequested(eint indexed check);
    /// @param runs All runs up to this one are paid.
    event Funded(uint24 runs, eint treasury);

    error StaleTreasury();

    /// @notice Adds cents to the treasury, once for each key. They are taken on trust.
    /// @param isWhole They replace the treasury instead, which corrects a mistaken deposit.
    function deposit(bytes32 idempotencyKey, bytes calldata cents, bool isWhole) external approved {
        _markDone(address(this), idempotencyKey);
        Program memory p;
        Term sum = p.fromExternal(cents, DEPOSIT_LIMBS);
        p.bindSenders(Bindings.deposit(idempotencyKey));
        sum = p.mul(sum, MICROS_PER_CENT);
        _setTreasury(p.runFor(isWhole ? sum : p.add(p.load(_treasury), sum)));
        emit Deposited(_treasury, isWhole);
    }

    /// @notice Has it checked that the treasury covers all that is due.
    /// @param basis The treasury that was opened. A proof that met another would publish a difference.
    /// @param free Its value in micro-dollars. Like the carries, it is encrypted for `Bindings.firm`.
    /// @param carries Those of the difference, as for `Veil.normalize`.
    function requestFunding(eint basis, bytes calldata free, bytes[] calldata carries)
        external
        clerical
        returns (eint check)
    {
        require(_isSame(basis, _treasury), StaleTreasury());
        Program memory p;
        Term rest = p.fromExternal(free, TREASURY_LIMBS);
        Term left = p.normalize(p.sub(p.load(basis), rest), TREASURY_LIMBS, carries);
        p.bindSenders(Bindings.firm());
        check = p.runFor(left);
        _fundings[check] = Funding(basis, p.valueOf(rest).allowThis());
        emit FundingRequested(check.makePubliclyDecryptable());
    }

    /// @notice Makes every due payment a paid one, unless the treasury has changed. Anyone may.
    /// @dev The input takes the treasury's place, so that its bound starts afresh.
    function finalizeFunding(eint check, bytes calldata signatures) external {
        Funding memory funding = _fundings[check];
        require(_isSame(funding.basis, _treasury), StaleTreasury());
        check.checkSignatures(0, signatures);
        delete _fundings[check];
        _setTreasury(funding.free);
        emit Funded(_fundedRuns = _runCount, funding.free);
    }

    /// @notice The block in which a key took effect, or 0. Reverts if it never can, because its reference
    /// was used for another amount. A deposit's account is the firm.
    function doneAt(address account, bytes32 idempotencyKey) external view returns (uint64) {
        return _doneAt(account, idempotencyKey);
    }
}
