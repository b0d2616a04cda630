// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Program, Term, eint} from "../Veil.sol";
import {Restores} from "../lib/Restores.sol";
import {Backing} from "./Backing.sol";
import {Bindings} from "./Bindings.sol";
import {Idempotency} from "./Idempotency.sol";
import {MICROS_LIMBS, MICROS_PER_CENT, MovementKind, TOTAL_LIMBS, Withdrawal} from "./Types.sol";

/// @title Deposits and withdrawals
abstract contract Treasury is Backing, Idempotency {
    event Deposited(eint treasury, bool isWhole);
    event Deducted(eint treasury);
    event DepositsTaken(eint treasury);
    event WithdrawalRequested(address indexed to, eint treasury);

    error HasToken();
    error WithdrawalWaiting(bytes32 idempotencyKey);
    error NoSuchWithdrawal();

    /// @notice Adds cents to the treasury of a firm without a token, once for each key. They are
    /// taken on trust.
    /// @param isWhole They replace the treasury instead, which corrects a mistaken deposit.
    function deposit(bytes32 idempotencyKey, bytes calldata cents, bool isWhole) external approved {
        require(!_isBacked(), HasToken());
        _markDone(address(this), idempotencyKey);
        Program memory p;
        Term sum = _micros(p, idempotencyKey, cents);
        eint next = p.runFor(isWhole ? sum : p.add(p.load(_treasury), sum));
        _moveTreasury(isWhole ? MovementKind.Correction : MovementKind.Deposit, address(0), next);
        emit Deposited(_treasury, isWhole);
    }

    /// @notice Takes cents from the treasury of a firm without a token, once for each key. It may go
    /// below zero, as that of a firm which has moved here may have been.
    function deduct(bytes32 idempotencyKey, bytes calldata cents) external approved {
        require(!_isBacked(), HasToken());
        _markDone(address(this), idempotencyKey);
        Program memory p;
        Term sum = _micros(p, idempotencyKey, cents);
        _moveTreasury(MovementKind.Correction, address(0), p.runFor(p.sub(p.load(_treasury), sum)));
        emit Deducted(_treasury);
    }

    /// @notice Adds to the treasury all that was wrapped for this firm, and its latest 32 transfers.
    /// @dev It makes a proof stale that is being prepared, so no stranger may. The first come as one plain
    /// number, and the others are computed already, so nobody can put a backlog beneath the treasury.
    function takeDeposits() external only(INSIDERS) backed {
        (uint64 deposited, eint[] memory credits) = _token.take();
        if (deposited == 0 && credits.length == 0) return;
        Program memory p;
        Term sum = p.load(_treasury);
        if (deposited != 0) sum = p.add(sum, p.asEint(deposited));
        for (uint256 i; i < credits.length; ++i) {
            sum = p.add(sum, p.load(credits[i]));
        }
        eint next = _keep(p.runFor(sum), _officers.reader);
        _record(MovementKind.Deposit, address(0), next, _treasury);
        // A funding that was requested before stays true.
        _treasury = next;
        emit DepositsTaken(_treasury);
    }

    /// @notice Names a key that deposits for an officer, as a wallet's signer does.
    function addDepositor(address key) external only(OFFICERS) {
        _depositors.push(key);
    }

    /// @notice Takes cents from the treasury, which the next funding credits to `to`, once for each
    /// key. One that waits must be called off first, so nobody replaces it unawares.
    function withdraw(bytes32 idempotencyKey, address to, bytes calldata cents)
        external
        approved
        backed
    {
        Program memory p;
        _withdraw(p, idempotencyKey, to, _micros(p, idempotencyKey, cents));
    }

    /// @notice The same in micro-dollars, since anyone can send a firm a part of a cent.
    function withdrawMicros(bytes32 idempotencyKey, address to, bytes calldata micros)
        external
        approved
        backed
    {
        Program memory p;
        Term amount = p.fromExternal(micros, MICROS_LIMBS);
        p.bindSenders(Bindings.deposit(idempotencyKey));
        _withdraw(p, idempotencyKey, to, amount);
    }

    /// @notice Returns the withdrawal that waits under this key to the treasury. Its key stays unused.
    function callOffWithdrawal(bytes32 idempotencyKey) external only(OFFICERS) {
        bool isWaiting =
            _withdrawal.to != address(0) && _withdrawal.idempotencyKey == idempotencyKey;
        require(isWaiting, NoSuchWithdrawal());
        _callOffWithdrawal();
    }

    /// @notice The block in which a key took effect, or 0. Reverts if it never can, because its reference
    /// was used for another amount. The account of a deposit or a withdrawal is the firm.
    function doneAt(address account, bytes32 idempotencyKey) external view returns (uint64) {
        return _doneAt(account, idempotencyKey);
    }

    function _withdraw(Program memory p, bytes32 idempotencyKey, address to, Term amount) private {
        _checkNotDone(address(this), idempotencyKey);
        require(_withdrawal.to == address(0), WithdrawalWaiting(_withdrawal.idempotencyKey));
        _checkPayee(to);
        _setTreasury(p.runFor(p.sub(p.load(_treasury), amount)));
        _withdrawal = Withdrawal(to, idempotencyKey, _keep(p.valueOf(amount), _officers.reader));
        (_withdrawalApproval, _withdrawalMark, _awaitsFunding) = (_approval, Restores.mark(), true);
        ++_duesVersion;
        emit WithdrawalRequested(to, _treasury);
    }

    function _micros(Program memory p, bytes32 idempotencyKey, bytes calldata cents)
        private
        view
        returns (Term)
    {
        Term sum = p.fromExternal(cents, TOTAL_LIMBS);
        p.bindSenders(Bindings.deposit(idempotencyKey));
        return p.mul(sum, MICROS_PER_CENT);
    }
}
