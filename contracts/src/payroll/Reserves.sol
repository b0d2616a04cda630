// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {eint} from "../Veil.sol";
import {Bindings} from "./Bindings.sol";
import {Debts} from "./Debts.sol";
import {AMOUNT_LIMBS, WHOLE, WorkerRecord} from "./Types.sol";

/// @title Setting no more aside than a worker can come to owe
/// @notice Under a debt, that is the larger of its limit and the one that the debt was drawn under. The
/// contract cannot compare them, so it sets both aside until the firm has proved that less will do.
/// @dev A trimmed reserve needs no funding of its own: the one before it covered all that can be owed.
abstract contract Reserves is Debts {
    event ReserveTrimmed(address indexed account);

    error ReserveNotProved(address account);

    /// @notice Sets other amounts aside for these workers.
    /// @param reserves In cents, encrypted for `Bindings.terms`. `claimCover` must have proved each,
    /// as if it were a salary, to cover all of both limits.
    function trimReserves(address[] calldata accounts, bytes[] calldata reserves)
        external
        only(OFFICERS)
    {
        require(accounts.length == reserves.length, LengthMismatch());
        eint cents;
        for (uint256 i; i < accounts.length; ++i) {
            (address account, WorkerRecord storage worker) = (accounts[i], _workers[accounts[i]]);
            if (!_hasSurplus(account)) continue;
            eint next = _input(reserves[i], AMOUNT_LIMBS, Bindings.terms(account));
            bool coversBoth = _shareCovered(next, worker.limit, WHOLE) >= WHOLE
                && _shareCovered(next, worker.drawnUnder, WHOLE) >= WHOLE;
            require(coversBoth, ReserveNotProved(account));
            cents = _trim(account, next.allowThis(), cents);
        }
        _chargeReserves(cents);
    }

    /// @notice Sets only their limits aside for those of these workers whose debts are repaid for good.
    function freeReserves(address[] calldata accounts) external only(INSIDERS) {
        eint cents;
        for (uint256 i; i < accounts.length; ++i) {
            address account = accounts[i];
            if (_mayOwe(account) || !_hasSurplus(account)) continue;
            cents = _trim(account, _workers[account].limit, cents);
        }
        _chargeReserves(cents);
    }

    /// @notice Those of `count` members, from position `first`, for whom less would do.
    /// @param mayOwe Those for `trimReserves`, or else those for `freeReserves`.
    function surplusReserves(uint256 first, uint256 count, bool mayOwe)
        external
        view
        returns (address[] memory accounts)
    {
        accounts = new address[](count);
        uint256 found;
        for (uint256 i = first; i < first + count && i < _members.length; ++i) {
            address account = _members[i];
            if (_hasSurplus(account) && _mayOwe(account) == mayOwe) accounts[found++] = account;
        }
        assembly ("memory-safe") {
            mstore(accounts, found)
        }
    }

    function _hasSurplus(address account) private view returns (bool) {
        eint reserve = _holdings[account].reserve;
        if (!reserve.isInitialized() || _isSame(reserve, _workers[account].limit)) return false;
        // A sum of two limits has a bound above an input's.
        return reserve.bound() > 255 || !_mayOwe(account);
    }

    /// @dev A reversal would bring back a debt whose repayment is only due.
    function _mayOwe(address account) private view returns (bool) {
        return _workers[account].advances != 0 || _workers[account].repaidIn > _fundedRuns;
    }

    /// @param cents Like the result, as for `_reserve`.
    function _trim(address account, eint next, eint cents) private returns (eint) {
        cents = _release(account, cents);
        _holdings[account].reserve = next;
        emit ReserveTrimmed(account);
        return cents.add(next);
    }
}
