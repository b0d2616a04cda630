// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

/// @notice A best-effort program, and the core-milliseconds that it takes to cover it and all the
/// best-effort work beneath it. Every right to use a handle carries one.
/// @dev The amount (28 bits), the program's block (32) and its index there (20). That is small
/// enough to share a slot with any kind of right, so an operand's debt costs no further read.
type Debt is uint80;

using Debts for Debt global;

// What the results of a covered program carry.
Debt constant NO_DEBT = Debt.wrap(0);

library Debts {
    /// @notice Amounts saturate here, at 74 core-hours, and no quota can then pay them.
    uint256 internal constant UNAFFORDABLE_MS = 2 ** 28 - 1;

    /// @dev It would take a block of several billion gas.
    error TooManyPrograms();

    function create(uint256 amount, uint256 blockNumber_, uint256 index_)
        internal
        pure
        returns (Debt)
    {
        require(blockNumber_ < 2 ** 32 && index_ < 2 ** 20, TooManyPrograms());
        if (amount > UNAFFORDABLE_MS) amount = UNAFFORDABLE_MS;
        return Debt.wrap(uint80(amount << 52 | blockNumber_ << 20 | index_));
    }

    function amountMs(Debt debt) internal pure returns (uint256) {
        return Debt.unwrap(debt) >> 52;
    }

    function blockNumber(Debt debt) internal pure returns (uint32) {
        return uint32(Debt.unwrap(debt) >> 20);
    }

    function index(Debt debt) internal pure returns (uint256) {
        return Debt.unwrap(debt) & 0xfffff;
    }

    /// @notice The program as events name it: its block times 2^32, plus its index. Zero for none.
    function programId(Debt debt) internal pure returns (uint64) {
        return uint64(uint256(blockNumber(debt)) << 32 | index(debt));
    }

    function programIds(Debt[] memory debts) internal pure returns (uint64[] memory ids) {
        ids = new uint64[](debts.length);
        for (uint256 i; i < ids.length; ++i) {
            ids[i] = programId(debts[i]);
        }
    }

    /// @notice The smaller debt. Of two programs that made one handle, either will do.
    function min(Debt a, Debt b) internal pure returns (Debt) {
        return Debt.unwrap(a) < Debt.unwrap(b) ? a : b;
    }

    /// @notice An empty set, into which `room` debts can be inserted.
    function withRoom(uint256 room) internal pure returns (Debt[] memory set) {
        set = new Debt[](room);
        assembly ("memory-safe") {
            mstore(set, 0)
        }
    }

    /// @param debt Widened, because a narrow type may bring dirty high bits into assembly.
    function insert(Debt[] memory set, uint256 debt) internal pure {
        assembly ("memory-safe") {
            let last := add(set, shl(5, mload(set)))
            let item := last
            for {} and(gt(item, set), iszero(eq(mload(item), debt))) {} { item := sub(item, 32) }
            if eq(item, set) {
                mstore(add(last, 32), debt)
                mstore(set, add(mload(set), 1))
            }
        }
    }
}
