// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {eint} from "../Veil.sol";
import {Backing} from "./Backing.sol";
import {MovementKind, WHOLE, WorkerRecord} from "./Types.sol";

/// @title How a debt of advances ends
/// @notice A pay repays only the share of a debt that it is proved to cover, and the rest stays owed.
/// That share is public, so what is left of a debt would show the whole of it. Instalments therefore
/// count only once the last is paid. A dismissal before then hands them back, and the employer, who
/// may then read the debt, bears all of it.
abstract contract Debts is Backing {
    /// @notice Like an advance, the worker gets `amount` outside any payslip.
    event InstalmentsReturned(address indexed account, eint amount);
    event DebtCharged(address indexed account, eint owed, eint treasury);

    /// @dev The basis points of `limit` that `pay` is known to cover at `netRate`.
    function _shareCovered(eint pay, eint limit, uint16 netRate) internal view returns (uint256) {
        (uint256 share, uint256 provedAt) = (_covers[pay][limit].share, _covers[pay][limit].netRate);
        return provedAt == 0 ? 0 : share * netRate / provedAt;
    }

    /// @dev Takes from a debt what `netRate` of `pay` is known to cover.
    function _repay(WorkerRecord storage worker, eint pay, uint16 netRate, uint24 run)
        internal
        returns (uint16 share, eint amount)
    {
        uint256 covered = _shareCovered(pay, worker.drawnUnder, netRate);
        share = covered < worker.shareOwed ? uint16(covered) : worker.shareOwed;
        if (share == 0) return (0, amount);
        amount = share == WHOLE ? worker.owed : _shareOfDebt(worker, share).allowThis();
        worker.shareOwed -= share;
        if (worker.shareOwed == 0) (worker.advances, _debtors) = (0, _debtors - 1);
        if (run > worker.repaidIn) worker.repaidIn = run;
        _voidRequests(worker);
    }

    /// @dev Undoes `_repay`. Nothing else has changed the debt since, as `_checkNoRepaymentDue` sees to.
    function _restoreDebt(WorkerRecord storage worker, uint16 share) internal {
        if (worker.advances == 0) (worker.advances, _debtors) = (1, _debtors + 1);
        worker.shareOwed += share;
        _voidRequests(worker);
    }

    /// @dev An advance is a part of the next gross pay, handed out early. Now there will be none.
    function _chargeDebt(address account) internal {
        WorkerRecord storage worker = _workers[account];
        --_debtors;
        if (worker.shareOwed != WHOLE) {
            eint withheld = _shareOfDebt(worker, WHOLE - worker.shareOwed);
            emit InstalmentsReturned(account, withheld.allowReadForever(_readerOf(account)));
            if (_isBacked()) _payOut(_ownerOf(account), withheld);
        }
        _moveTreasury(MovementKind.Debt, account, _treasury.sub(worker.owed));
        emit DebtCharged(account, worker.owed.allowReadForever(_officers.reader), _treasury);
    }

    /// @dev Cents times basis points are micro-dollars, so the parts add up exactly.
    function _shareOfDebt(WorkerRecord storage worker, uint16 share) private returns (eint) {
        return worker.limit.sub(worker.headroom).mul(share);
    }
}
