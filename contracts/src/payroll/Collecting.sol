// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {eint} from "../Veil.sol";
import {Sums} from "./Sums.sol";
import {BALANCE, Holding, WorkerRecord} from "./Types.sol";

/// @title Moving a worker's pay into the token
/// @notice A payment only adds to the worker's balance here. So payday takes no operation for the
/// token, and one `collect` serves any number of payments.
abstract contract Collecting is Sums {
    /// @param amount The worker's reader may read it.
    event Collected(address indexed account, address indexed to, eint amount);

    /// @notice Adds all net pay that is paid and not collected, if there is any, to the tokens that a
    /// worker can spend.
    /// @dev Only the worker may. A stranger could otherwise send the money to a key that is lost, or
    /// make the worker's spends stale.
    function collect(address account, address to) external backed {
        WorkerRecord storage worker = _own(account);
        (eint funded, eint collected) = _recallUncollected(account);
        if (_isSame(funded, collected)) return;

        _checkRecipient(to);
        _holdings[account].collected = funded;
        if (collected.isInitialized()) _lend(collected);
        address reader = worker.reader == address(0) ? to : _readerOf(account);
        eint amount = _token.collect(to, _lend(funded), collected, reader);
        emit Collected(account, to, amount);
    }

    /// @notice Grants a worker's present reader both balances of `uncollectedOf`.
    function showUncollected(address account) external backed {
        _readFor(account);
        (eint funded, eint collected) = _recallUncollected(account);
        _show(funded, _readerOf(account));
        _show(collected, _readerOf(account));
    }

    /// @notice `collect` would credit `to` the difference of these two balances. Each is on a
    /// payslip, or is unset for zero.
    function uncollectedOf(address account)
        external
        view
        backed
        returns (eint funded, eint collected, address to)
    {
        return (_fundedOf(account), _holdings[account].collected, _ownerOf(account));
    }

    function _fundedOf(address account) private view returns (eint) {
        if (!_isAllPaid(account)) return _fundedBalance(account);
        if (_lastRunOf(account) <= _unbackedRuns) return _holdings[account].funded;
        return _sumsOf(account, _workers[account].year)[BALANCE];
    }

    /// @dev Both balances, ready for use now and later.
    function _recallUncollected(address account) private returns (eint funded, eint collected) {
        (WorkerRecord storage worker, Holding storage holding) =
            (_workers[account], _holdings[account]);
        if (worker.place == 0 && _isAllPaid(account)) {
            _keepFunded(account, _recallSums(account, worker.year)[BALANCE]);
            return (holding.funded, holding.collected);
        }
        return (_fundedOf(account), holding.collected);
    }
}
