// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {eint} from "../Veil.sol";
import {Backing} from "./Backing.sol";
import {PAYEES, Rates, WITHHOLDINGS} from "./Types.sol";

/// @title Crediting what was withheld, without showing a payee one worker's pay
/// @notice The rates are public, so a payee can work out the gross behind its credit. Each funding sets
/// the payees' shares aside for good. They are credited once they are sums over several workers, or
/// over the whole staff. An employer could put that off for ever, so the wait is bounded.
abstract contract Payees is Backing {
    /// @dev A monthly payday comes within it.
    uint256 private constant MAX_WAIT = 35 days;
    /// @dev A firm that has hired more than these is taken to have several workers.
    uint256 private constant MAX_MEMBERS_COUNTED = 32;

    error NotRemittable(uint40 opensAt);

    /// @notice Credits a payee what has waited too long for a funding of several workers. Anyone may.
    function remit(address payee) external {
        Pool memory pool = _pools[payee];
        require(pool.opensAt != 0 && pool.opensAt <= block.timestamp, NotRemittable(pool.opensAt));
        delete _pools[payee];
        for (uint256 i; i < PAYEES; ++i) {
            if (pool.lines[i].isInitialized()) _payOut(payee, pool.lines[i]);
        }
    }

    /// @notice From when `remit` works, in Unix seconds. Zero if nothing is set aside for this payee.
    function remittableAt(address payee) external view returns (uint40) {
        return _pools[payee].opensAt;
    }

    /// @dev What each payee may be credited with this funding, or unset if that adds nothing. Of a
    /// funding in parts this may be zero, so what has waited must not go with it.
    function _shares(Funding memory funding) internal returns (eint[PAYEES] memory shares) {
        shares = _sharesOf(funding.regular, funding.itemised);
        if (funding.waitingRegular.isInitialized() || funding.waitingItemised.length != 0) {
            return shares;
        }
        for (uint256 i; i < PAYEES; ++i) {
            if (shares[i].isInitialized()) {
                shares[i] = _plus(_pools[_payees[i]].lines[i], shares[i]);
            }
        }
    }

    /// @dev The runs that it is for must still be due.
    function _remit(Funding memory funding) internal {
        eint[PAYEES] memory shares = _shares(funding);
        eint[PAYEES] memory waiting = _sharesOf(funding.waitingRegular, funding.waitingItemised);
        (bool isSummed, address purse) = (_paysSeveralOrAll(), _purseOf(_officers));
        for (uint256 i; i < PAYEES; ++i) {
            (eint share, eint rest, address payee) = (shares[i], waiting[i], _payees[i]);
            if (!share.isInitialized()) continue;
            if (rest.isInitialized()) rest = _plus(_pools[payee].lines[i], rest);
            // A garnishment or another deduction is no share of the gross, and so shows nothing of it.
            if (i >= WITHHOLDINGS || payee == purse) {
                (share, rest) = (_plus(rest, share), eint.wrap(0));
            } else if (!isSummed) {
                (share, rest) = (eint.wrap(0), _plus(rest, share));
            }
            if (share.isInitialized()) _payOut(payee, share);
            if (rest.isInitialized()) _setAside(_pools[payee], i, rest);
            else _clear(_pools[payee], i);
        }
    }

    function _plus(eint sum, eint part) internal returns (eint) {
        return sum.isInitialized() ? sum.add(part) : part;
    }

    /// @dev The rates cannot change while a payment is due.
    function _sharesOf(eint regular, eint[] memory itemised)
        private
        returns (eint[PAYEES] memory shares)
    {
        Rates memory r = _rates;
        uint16[PAYEES] memory rates = [r.federal, r.state, r.social, r.retirement, 0, 0];
        for (uint256 i; i < PAYEES; ++i) {
            if (regular.isInitialized() && rates[i] != 0) shares[i] = regular.mul(rates[i]);
            if (i < itemised.length) shares[i] = _plus(shares[i], itemised[i]);
        }
    }

    function _setAside(Pool storage pool, uint256 line, eint sum) private {
        pool.lines[line] = sum.allowThis();
        if (pool.opensAt == 0) pool.opensAt = uint40(block.timestamp + MAX_WAIT);
    }

    /// @dev A run pays each of its workers once.
    function _paysSeveralOrAll() private view returns (bool) {
        for (uint24 run = _runCount; run > _fundedRuns; --run) {
            if (_runs[run].payments > 1) return true;
        }
        return !_hasSeveralWorkers();
    }

    function _hasSeveralWorkers() private view returns (bool) {
        if (_members.length > MAX_MEMBERS_COUNTED) return true;
        uint256 staff;
        for (uint256 i; i < _members.length && staff < 2; ++i) {
            if (_workers[_members[i]].isEmployed) ++staff;
        }
        return staff == 2;
    }

    function _clear(Pool storage pool, uint256 line) private {
        if (!pool.lines[line].isInitialized()) return;
        pool.lines[line] = eint.wrap(0);
        for (uint256 i; i < PAYEES; ++i) {
            if (pool.lines[i].isInitialized()) return;
        }
        pool.opensAt = 0;
    }
}
