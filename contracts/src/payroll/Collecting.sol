// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {eint} from "../Veil.sol";
import {Sums} from "./Sums.sol";
import {BALANCE, Holding} from "./Types.sol";

/// @title Moving a worker's pay into the token
/// @notice A payment only adds to the worker's balance here. So payday takes no operation for the
/// token, and one `collect` serves any number of payments.
abstract contract Collecting is Sums {
    /// @param amount The token lets `to` read it.
    event Collected(address indexed account, address indexed to, eint amount);

    /// @notice Credits a worker all net pay that is paid and not collected, if there is any.
    /// @dev Only the worker may. A stranger could otherwise send the money to a key that is lost.
    /// @param sums What `sumsOf` gives for the worker's latest year. It only saves gas.
    function collect(address account, eint[] calldata sums) external backed {
        uint16 year = _own(account).year;
        if (_isAllPaid(account)) _keepFunded(account, _recallSums(account, year, sums)[BALANCE]);
        Holding storage holding = _holdings[account];
        (eint funded, eint collected) = (holding.funded, holding.collected);
        if (_isSame(funded, collected)) return;

        address to = _checkCanSpend(account);
        holding.collected = funded;
        eint amount = collected.isInitialized() ? funded.sub(collected) : funded;
        _payOut(to, amount);
        emit Collected(account, to, amount);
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
        return (funded, holding.collected, _recipientOf(account));
    }
}
