// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Program, Term, eint} from "../Veil.sol";
import {Backing} from "./Backing.sol";
import {Bindings} from "./Bindings.sol";
import {Idempotency} from "./Idempotency.sol";
import {MICROS_PER_CENT, Withdrawal} from "./Types.sol";

/// @title Deposits and withdrawals
abstract contract Treasury is Backing, Idempotency {
    /// @dev Up to $2.8 trillion, in cents.
    uint8 internal constant TOTAL_LIMBS = 6;

    event Deposited(eint treasury, bool isWhole);
    event DepositsTaken(eint treasury);
    event WithdrawalRequested(address indexed to, eint treasury);

    error HasToken();

    /// @notice Adds cents to the treasury of a firm without a token, once for each key. They are
    /// taken on trust.
    /// @param isWhole They replace the treasury instead, which corrects a mistaken deposit.
    function deposit(bytes32 idempotencyKey, bytes calldata cents, bool isWhole) external approved {
        require(!_isBacked(), HasToken());
        _markDone(address(this), idempotencyKey);
        Program memory p;
        Term sum = _micros(p, idempotencyKey, cents);
        _setTreasury(p.runFor(isWhole ? sum : p.add(p.load(_treasury), sum)));
        emit Deposited(_treasury, isWhole);
    }

    /// @notice Adds to the treasury what anyone has wrapped or transferred to this firm's address.
    /// @dev It makes a funding stale, so no stranger may.
    function takeDeposits() external clerical backed {
        eint amount = _token.take();
        if (!amount.isInitialized()) return;
        _setTreasury(_treasury.add(amount));
        emit DepositsTaken(_treasury);
    }

    /// @notice Takes cents from the treasury, which the next funding credits to `to`, once for each
    /// key. It calls off a withdrawal that is not funded yet, so one that was too large blocks nothing.
    function withdraw(bytes32 idempotencyKey, address to, bytes calldata cents)
        external
        approved
        backed
    {
        _checkNotDone(address(this), idempotencyKey);
        _checkPayee(to);
        Program memory p;
        Term amount = _micros(p, idempotencyKey, cents);
        _setTreasury(p.runFor(p.sub(p.add(p.load(_treasury), p.load(_withdrawal.amount)), amount)));
        _withdrawal = Withdrawal(to, idempotencyKey, p.valueOf(amount).allowThis());
        _awaitsFunding = true;
        emit WithdrawalRequested(to, _treasury);
    }

    /// @notice The block in which a key took effect, or 0. Reverts if it never can, because its reference
    /// was used for another amount. The account of a deposit or a withdrawal is the firm.
    function doneAt(address account, bytes32 idempotencyKey) external view returns (uint64) {
        return _doneAt(account, idempotencyKey);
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
