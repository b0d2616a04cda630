// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Checkpoints} from "../Checkpoints.sol";
import {Debt, Debts, NO_DEBT} from "../lib/Debt.sol";

/// @title Which programs the operators compute first
/// @notice A program is covered if its sponsor's quota can pay for it, and for the best-effort work
/// that it builds on. Otherwise it is best effort: it pays nothing, and waits for idle workers.
/// Nothing reverts for want of quota. The registrar decides priority, and can do nothing else.
abstract contract Quotas {
    /// @notice A bucket of core-milliseconds.
    struct Quota {
        uint64 capacityMs;
        uint64 refillMsPerSecond;
        uint64 availableMs;
        /// @dev The Unix second at which `availableMs` held.
        uint64 updatedAt;
    }

    /// @notice In core-milliseconds. A fold costs as much as a multiplication, and every other
    /// operation that is not named here as much as an addition.
    struct Prices {
        uint32 addMs;
        uint32 mulMs;
        uint32 inputMs;
    }

    /// @notice Who is charged for the key nodes' work on a handle.
    struct Grantor {
        address account;
        bool hasQuota;
    }

    /// @dev Which of 224 consecutive best-effort programs of one block have been paid for.
    struct Payments {
        uint224 paid;
        uint32 writes;
    }

    struct App {
        address namedSponsor;
        bool hasNamed;
        /// @dev From one, once it has run a table.
        uint32 number;
    }

    /// @dev Best-effort programs are numbered within their block, and the first executor's from zero.
    uint32 private constant SECOND_EXECUTORS_INDEXES = 2 ** 19;

    // All that every program reads shares one slot, which is never zero.
    uint32 internal _addMs;
    uint32 internal _mulMs;
    uint32 internal _inputMs;
    /// @dev Without quotas every program is covered.
    bool internal _hasQuotas;
    bool internal _hasFirst;
    /// @dev Whether a sponsor without a bucket here starts from the one it has in the first executor.
    bool internal _inheritsQuotas;
    /// @dev The latest block with a best-effort program, and how many it has.
    uint64 private _countedBlock;
    uint32 private _bestEffortCount;
    uint32 internal _appCount;

    /// @dev The executor that an upgraded network began with. It answers to the same views.
    address internal _first;
    Checkpoints public checkpoints;
    /// @notice No earlier block holds an event of this contract.
    uint64 public deployedAt;

    mapping(address account => App) internal _apps;
    mapping(address sponsor => mapping(address app => bool)) internal _hasAgreed;
    mapping(address sponsor => Quota) internal _quotas;
    mapping(uint256 blockNumber => mapping(uint256 group => Payments)) private _payments;

    function namedSponsorOf(address app) public view returns (address) {
        App storage it = _apps[app];
        return it.hasNamed || !_hasFirst ? it.namedSponsor : Quotas(_first).namedSponsorOf(app);
    }

    function hasAgreedToSponsor(address sponsor, address app) public view returns (bool) {
        return
            _hasAgreed[sponsor][app] || _hasFirst && Quotas(_first).hasAgreedToSponsor(sponsor, app);
    }

    /// @notice Whose quota pays for `app`: the account that it names if that agrees, or else itself.
    function sponsorOf(address app) public view returns (address) {
        address named = namedSponsorOf(app);
        return named != address(0) && hasAgreedToSponsor(named, app) ? named : app;
    }

    /// @notice The bucket as it stands now.
    function quotaOf(address sponsor) public view returns (Quota memory quota) {
        quota = _quotas[sponsor];
        if (quota.capacityMs == 0 && _inheritsQuotas) return Quotas(_first).quotaOf(sponsor);
        uint256 available =
            quota.availableMs + (block.timestamp - quota.updatedAt) * quota.refillMsPerSecond;
        quota.availableMs = available < quota.capacityMs ? uint64(available) : quota.capacityMs;
        quota.updatedAt = uint64(block.timestamp);
    }

    /// @notice Who is charged when a handle that `app` granted is read.
    function grantorOf(address app) public view returns (Grantor memory) {
        address sponsor = sponsorOf(app);
        bool hasQuota = !_hasQuotas || _quotas[sponsor].capacityMs != 0 || _inheritsQuotas
            && quotaOf(sponsor).capacityMs != 0;
        return Grantor(hasQuota ? sponsor : app, hasQuota);
    }

    /// @dev Handles and inputs name a network's first executor, so they mean the same in both.
    function _domain() internal view returns (address) {
        return _hasFirst ? _first : address(this);
    }

    /// @dev A mark puts reads ahead at every key node, so each beyond one for an operation costs an
    /// addition.
    function _costOf(uint256 operations, uint256 multiplications, uint256 inputs, uint256 marks)
        internal
        view
        returns (uint256)
    {
        uint256 additions = (marks > operations ? marks : operations) - multiplications - inputs;
        return additions * _addMs + multiplications * _mulMs + inputs * _inputMs;
    }

    /// @dev Decides a program's tier, and returns the debt that its results carry.
    /// @param parents The distinct debts on the rights to its operands.
    function _charge(address sponsor, bool isSponsored, uint256 costMs, Debt[] memory parents)
        internal
        returns (Debt)
    {
        if (!_hasQuotas) return NO_DEBT;

        bool[] memory isOwed = new bool[](parents.length);
        for (uint256 i; i < parents.length; ++i) {
            isOwed[i] = _isOwed(parents[i]);
            if (isOwed[i]) costMs += parents[i].amountMs();
        }
        bool isCovered = isSponsored && _spend(sponsor, costMs);
        for (uint256 i; i < parents.length; ++i) {
            if (isOwed[i]) _notePayment(parents[i], isCovered);
        }
        return isCovered ? NO_DEBT : Debts.create(costMs, block.number, _nextIndex());
    }

    function _spend(address sponsor, uint256 costMs) private returns (bool isAffordable) {
        Quota memory quota = quotaOf(sponsor);
        if (costMs > quota.availableMs || costMs >= Debts.UNAFFORDABLE_MS) return false;
        quota.availableMs -= uint64(costMs);
        _quotas[sponsor] = quota;
        return true;
    }

    /// @dev Work that a checkpoint records is done, so there is nothing left to pay for.
    function _isOwed(Debt debt) private view returns (bool) {
        (Payments storage payments, uint224 bit) = _paymentOf(debt);
        if (payments.paid & bit != 0) return false;
        return
            debt.blockNumber() == block.number
                || !checkpoints.isBestEffortRecorded(debt.blockNumber());
    }

    /// @dev A best-effort program writes the slot too. Otherwise a transaction that was estimated
    /// while the bucket was empty would run out of gas once it had refilled. A parent in this
    /// very block is one that no estimate has seen.
    function _notePayment(Debt debt, bool isPaid) private {
        if (!isPaid && debt.blockNumber() == block.number) return;
        (Payments storage payments, uint224 bit) = _paymentOf(debt);
        unchecked {
            ++payments.writes;
        }
        if (isPaid) payments.paid |= bit;
    }

    function _paymentOf(Debt debt) private view returns (Payments storage, uint224 bit) {
        uint256 index = debt.index();
        return (_payments[debt.blockNumber()][index / 224], uint224(1 << (index % 224)));
    }

    function _nextIndex() private returns (uint32 index) {
        index = _countedBlock == block.number ? _bestEffortCount : 0;
        (_countedBlock, _bestEffortCount) = (uint64(block.number), index + 1);
        if (_hasFirst) index += SECOND_EXECUTORS_INDEXES;
    }
}
