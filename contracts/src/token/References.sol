// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Program, Term, eint} from "../Veil.sol";
import {Balances} from "./Balances.sol";
import {Lineage} from "./Lineage.sol";
import {QuotaReserve} from "./QuotaReserve.sol";

/// @title The secret from which an account's idempotency keys follow
/// @notice Those keys are public, and the references behind them are easy to guess. So clients mix in
/// a secret. The token keeps it, since a repeat must find the same key from any machine, with a new
/// reader, and after a recovery.
abstract contract References is Balances {
    using Lineage for Lineage.Former[];
    using QuotaReserve for QuotaReserve.Rights;

    uint8 private constant SECRET_LIMBS = 8;

    error NotADepositor(address key);

    /// @notice Keeps a secret for good, unless there is one, and grants the caller the one that is kept.
    /// @param account The caller, or a firm whose officer it is. All of them deposit under one secret.
    function keepSecret(address account, bytes[2] calldata halves) external {
        address caller = _owner();
        require(account == caller || _isDepositor(account, caller), NotADepositor(caller));
        Secret storage secret = _secrets[account];
        if (secret.keptAt == 0) {
            Program memory p;
            Term high = p.fromExternal(halves[0], SECRET_LIMBS);
            Term low = p.fromExternal(halves[1], SECRET_LIMBS);
            p.bindSenders(caller);
            p.run(_reserve.admit(caller));
            (secret.halves, secret.keptAt) = ([p.valueOf(high), p.valueOf(low)], block.number);
        }
        _keep(secret.halves[0], caller);
        _keep(secret.halves[1], caller);
    }

    /// @return own Unset until `keepSecret`.
    /// @return inherited Those that the account's former keys had when they were handed over.
    function secretsOf(address account)
        public
        view
        returns (eint[2] memory own, eint[2][] memory inherited)
    {
        Lineage.Former[] memory formers = _formers[account].latest();
        (own, inherited) = (_secrets[account].halves, new eint[2][](formers.length));
        uint256 count;
        for (uint256 i; i < formers.length; ++i) {
            Secret storage secret = _secrets[formers[i].key];
            if (secret.keptAt == 0 || secret.keptAt >= formers[i].until) continue;
            inherited[count++] = secret.halves;
        }
        assembly ("memory-safe") {
            mstore(inherited, count)
        }
    }

    /// @dev Grants them all to an account and its reader.
    function _showSecrets(address account) internal {
        (eint[2] memory own, eint[2][] memory inherited) = secretsOf(account);
        for (uint256 half; half < 2; ++half) {
            _showReader(own[half], account);
            for (uint256 i; i < inherited.length; ++i) {
                _keep(inherited[i][half], account);
            }
        }
    }
}
