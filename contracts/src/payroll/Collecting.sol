// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Veil, eint} from "../Veil.sol";
import {Sums} from "./Sums.sol";
import {BALANCE, Holding, Worker, Year} from "./Types.sol";

/// @title Moving a worker's pay into the token
/// @notice A payment only adds to the worker's balance here. So payday takes no operation for the
/// token, and one `collect` serves any number of payments.
abstract contract Collecting is Sums {
    /// @dev Within what a relayer pays for.
    uint16 private constant ENTRIES_PER_CALL = 48;

    /// @param amount The worker's reader may read it.
    event Collected(address indexed account, address indexed to, eint amount);

    /// @notice Credits a worker all net pay that is paid and not collected, if there is any.
    /// @dev Only the worker may. A stranger could otherwise send the money to a key that is lost.
    /// @param sums What `sumsOf` gives for the worker's latest year. It only saves gas.
    function collect(address account, address to, eint[] calldata sums) external backed {
        Worker storage worker = _own(account);
        uint16 year = worker.year;
        if (_isAllPaid(account)) _keepFunded(account, _recallSums(account, year, sums)[BALANCE]);
        Holding storage holding = _holdings[account];
        (eint funded, eint collected) = (holding.funded, holding.collected);
        if (_isSame(funded, collected)) return;

        _checkRecipient(to);
        holding.collected = funded;
        eint amount = collected.isInitialized() ? funded.sub(collected) : funded;
        _token.creditActive(to, amount.allowTransient(address(_token)));
        if (worker.reader != address(0)) _show(amount, _readerOf(account));
        emit Collected(account, to, amount);
    }

    /// @notice Grants a worker's present reader both balances of `uncollectedOf`.
    function showUncollected(address account, eint[] calldata sums) external backed {
        uint16 year = _readFor(account).year;
        if (_isAllPaid(account)) _keepFunded(account, _recallSums(account, year, sums)[BALANCE]);
        _show(_holdings[account].funded, _readerOf(account));
        _show(_holdings[account].collected, _readerOf(account));
    }

    /// @notice Stores a worker's sums. It changes no figure, so anyone may. Only payments that earlier
    /// code made can leave so many unsummed that the views run out of gas.
    /// @param latest The sums on the worker's last payslip. Without them it gets 48 payments further.
    function sumUp(address account, eint[] memory latest) external {
        (uint16 count, uint16 year) = (unsummedOf(account), _workers[account].year);
        if (count == 0) return;
        Year storage record = _years[account][year];
        if (latest.length != 0) {
            Veil.recall(_listName("sums", account, year), latest);
        } else {
            if (count > ENTRIES_PER_CALL) count = ENTRIES_PER_CALL;
            latest = _sumsAfter(account, year, record.summed + count);
        }
        for (uint256 i; i < latest.length; ++i) {
            record.sums[i] = latest[i];
        }
        record.summed += count;
    }

    /// @notice How many of a worker's latest payments must be replayed to find its sums.
    function unsummedOf(address account) public view returns (uint16) {
        Worker storage worker = _workers[account];
        return worker.entries - _years[account][worker.year].summed;
    }

    /// @notice `collect` would credit `to` the difference of these two balances. Each is on a
    /// payslip, or is unset for zero.
    function uncollectedOf(address account)
        external
        view
        backed
        returns (eint funded, eint collected, address to)
    {
        Holding storage holding = _holdings[account];
        funded = _isAllPaid(account) && _lastRunOf(account) > _unbackedRuns
            ? _sumsOf(account, _workers[account].year)[BALANCE]
            : holding.funded;
        return (funded, holding.collected, _ownerOf(account));
    }
}
