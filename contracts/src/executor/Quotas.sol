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

    /// @notice With the zero address there are no quotas, and every program is covered.
    address public immutable registrar;
    Checkpoints public immutable checkpoints;

    Prices public prices = Prices(5, 25, 50);
    /// @dev The latest block with a best-effort program, and how many it has. They share the slot
    /// of `deployedAt`, which is never zero, so no program pays for a new slot.
    uint64 private _countedBlock;
    uint32 private _bestEffortCount;
    /// @notice No earlier block holds an event of this contract.
    /// @dev In storage, so that the contract's code is the same in whichever block it is created.
    uint64 public deployedAt = uint64(block.number);

    mapping(address app => address) public namedSponsorOf;
    mapping(address sponsor => mapping(address app => bool)) public hasAgreedToSponsor;

    mapping(address sponsor => Quota) private _quotas;
    mapping(uint256 blockNumber => mapping(uint256 group => Payments)) private _payments;

    event QuotaSet(address indexed sponsor, uint64 capacityMs, uint64 refillMsPerSecond);
    event PricesSet(Prices prices);
    event SponsorNamed(address indexed app, address indexed sponsor);
    event SponsorshipSet(address indexed app, address indexed sponsor, bool isAgreed);

    error NotRegistrar(address account);
    error ZeroPrice();

    modifier onlyRegistrar() {
        require(msg.sender == registrar && registrar != address(0), NotRegistrar(msg.sender));
        _;
    }

    // Quotas are off unless a registrar is named. Gain: a stranger's work is best effort and waits
    // behind payslips; `Committee` in devnet/localnet has the figures. Why off: somebody has to say
    // who is an employer. Turn on: for any network that strangers can reach. It cannot be added
    // later. See journal/best-effort.md and journal/bugs/free-sponsors.md.
    constructor(address registrar_, Checkpoints checkpoints_) {
        registrar = registrar_;
        checkpoints = checkpoints_;
    }

    /// @notice Gives `sponsor` a full bucket. With no refill it is a quota given once, and with no
    /// capacity it is none.
    function setQuota(address sponsor, uint64 capacityMs, uint64 refillMsPerSecond)
        public
        onlyRegistrar
    {
        _quotas[sponsor] = Quota(capacityMs, refillMsPerSecond, capacityMs, uint64(block.timestamp));
        emit QuotaSet(sponsor, capacityMs, refillMsPerSecond);
    }

    /// @notice The same, but it leaves a quota that `sponsor` has by then as it is.
    function offerQuota(address sponsor, uint64 capacityMs, uint64 refillMsPerSecond) external {
        if (_quotas[sponsor].capacityMs == 0) setQuota(sponsor, capacityMs, refillMsPerSecond);
    }

    function setPrices(Prices calldata next) external onlyRegistrar {
        require(next.addMs != 0 && next.mulMs != 0 && next.inputMs != 0, ZeroPrice());
        prices = next;
        emit PricesSet(next);
    }

    /// @notice Asks `sponsor` to pay for the caller's programs. It counts once `sponsor` agrees.
    function nameSponsor(address sponsor) external {
        namedSponsorOf[msg.sender] = sponsor;
        emit SponsorNamed(msg.sender, sponsor);
    }

    /// @notice Agrees, or no longer agrees, to pay for `app`. It counts while `app` names the caller.
    function setSponsorship(address app, bool isAgreed) external {
        hasAgreedToSponsor[msg.sender][app] = isAgreed;
        emit SponsorshipSet(app, msg.sender, isAgreed);
    }

    /// @notice Whose quota pays for `app`: the account that it names if that agrees, or else itself.
    function sponsorOf(address app) public view returns (address) {
        address named = namedSponsorOf[app];
        return named != address(0) && hasAgreedToSponsor[named][app] ? named : app;
    }

    /// @notice The bucket as it stands now.
    function quotaOf(address sponsor) public view returns (Quota memory quota) {
        quota = _quotas[sponsor];
        uint256 available =
            quota.availableMs + (block.timestamp - quota.updatedAt) * quota.refillMsPerSecond;
        quota.availableMs = available < quota.capacityMs ? uint64(available) : quota.capacityMs;
        quota.updatedAt = uint64(block.timestamp);
    }

    /// @notice Who is charged when a handle that `app` granted is read.
    function grantorOf(address app) public view returns (Grantor memory) {
        address sponsor = sponsorOf(app);
        bool hasQuota = registrar == address(0) || _quotas[sponsor].capacityMs != 0;
        return Grantor(hasQuota ? sponsor : app, hasQuota);
    }

    /// @dev A mark puts reads ahead at every key node, so each beyond one for an operation costs an
    /// addition.
    function _costOf(uint256 operations, uint256 multiplications, uint256 inputs, uint256 marks)
        internal
        view
        returns (uint256)
    {
        Prices memory price = prices;
        uint256 additions = (marks > operations ? marks : operations) - multiplications - inputs;
        return additions * price.addMs + multiplications * price.mulMs + inputs * price.inputMs;
    }

    /// @dev Decides a program's tier, and returns the debt that its results carry.
    /// @param parents The distinct debts on the rights to its operands.
    function _charge(address sponsor, bool isSponsored, uint256 costMs, Debt[] memory parents)
        internal
        returns (Debt)
    {
        if (registrar == address(0)) return NO_DEBT;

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
    }
}
