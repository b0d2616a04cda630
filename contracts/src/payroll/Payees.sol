// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {eint} from "../Veil.sol";
import {Tables} from "../lib/Tables.sol";
import {Backing} from "./Backing.sol";
import {PAYEES, POOLED, SHARES, WAITING, WITHHOLDINGS} from "./Types.sol";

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
        require(_payOverdue(payee), NotRemittable(remittableAt(payee)));
    }

    /// @notice From when `remit` works, in Unix seconds. Zero if nothing is set aside for this payee.
    function remittableAt(address payee) public view returns (uint40 first) {
        uint40[PAYEES] memory opensAt = _pools[payee].opensAt;
        for (uint256 i; i < PAYEES; ++i) {
            if (first == 0 || opensAt[i] != 0 && opensAt[i] < first) first = opensAt[i];
        }
    }

    /// @notice A bit for each withholding of which something is set aside for its present payee.
    function linesWaiting() external view returns (uint8 lines) {
        for (uint256 i; i < WITHHOLDINGS; ++i) {
            if (_pools[_payees[i]].opensAt[i] != 0) lines |= uint8(1 << i);
        }
    }

    /// @dev The runs that it is for must still be due.
    function _remit(Funding storage funding, eint[] memory results) internal {
        if (_hasEarlierReader()) _payEmployerInReadersPlace();
        // Or a share that is set aside now would not wait at all.
        for (uint256 i; i < WITHHOLDINGS && !_hasNoPools; ++i) {
            _payOverdue(_payees[i]);
        }
        bool isSummed = _paysSeveralOrAll();
        eint[PAYEES] memory credits;
        address[PAYEES] memory payees;
        for (uint256 i; i < PAYEES; ++i) {
            (eint share, eint rest) = (results[SHARES + i], eint.wrap(0));
            if (!share.isInitialized()) continue;
            if (i < WITHHOLDINGS) rest = results[WAITING + i];
            address payee = _payees[i];
            eint pool = _poolOf(payee, i);
            bool isLone = !rest.isInitialized() && funding.linesApart >> i & 1 == 1;
            if (rest.isInitialized()) {
                rest = _plus(pool, rest);
            } else if (isLone) {
                rest = pool;
            } else if (pool.isInitialized()) {
                // The payee may have changed since the request, or have had what was overdue.
                share = _isSame(pool, funding.pools[i]) ? results[POOLED + i] : pool.add(share);
            }
            // A garnishment or another deduction is no share of the gross, and so shows nothing of it.
            if (i >= WITHHOLDINGS || payee == _officers.employer) {
                (share, rest) = (_plus(rest, share), eint.wrap(0));
            } else if (isLone || !isSummed) {
                (share, rest) = (eint.wrap(0), _plus(rest, share));
            }
            if (share.isInitialized()) (payees[i], credits[i]) = (payee, _lend(share));
            if (rest.isInitialized()) _setAside(_pools[payee], i, rest);
            else if (pool.isInitialized()) _clear(_pools[payee], i);
        }
        _token.creditAll(payees, credits);
        if (!_hasNoPools) _hasNoPools = _arePoolsEmpty();
    }

    function _arePoolsEmpty() private view returns (bool) {
        for (uint256 i; i < PAYEES; ++i) {
            if (remittableAt(_payees[i]) != 0) return false;
        }
        return true;
    }

    function _payOverdue(address payee) private returns (bool hasPaid) {
        Pool storage pool = _pools[payee];
        for (uint256 i; i < WITHHOLDINGS; ++i) {
            if (pool.opensAt[i] == 0 || pool.opensAt[i] > block.timestamp) continue;
            eint sum = pool.lines[i];
            _clear(pool, i);
            _payOut(payee, sum);
            hasPaid = true;
        }
    }

    function _setAside(Pool storage pool, uint256 line, eint sum) private {
        _hasNoPools = false;
        pool.lines[line] = Tables.isInTable(eint.unwrap(sum)) ? sum : sum.allowThis();
        if (pool.opensAt[line] == 0) pool.opensAt[line] = uint40(block.timestamp + MAX_WAIT);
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
        (pool.lines[line], pool.opensAt[line]) = (eint.wrap(0), 0);
    }
}
