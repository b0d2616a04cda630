// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Program, Term, eint} from "../../Veil.sol";
import {Covers} from "./Covers.sol";
import {Idempotent} from "./Idempotent.sol";
import {Unchecked} from "./Unchecked.sol";

/// @title Advances against an encrypted credit limit
/// @notice The cipher cannot compare, but inputs are proved to be unsigned. So a worker splits the
/// headroom into a `draw` and a `remainder`, and the key nodes publish what is left over. If that
/// is zero the draw was within the limit, and a zero is all that anyone has learned.
///
/// Nobody draws until the net salary is proved to cover the limit, so the next pay covers the debt.
/// If the salary or the rates change first, a pay repays only the share that it is proved to cover,
/// and the rest stays owed.
///
/// That share is public, so what is left of a debt would show the whole of it. Instalments
/// therefore count only once the last is paid. A dismissal before then hands them back, and the
/// employer, who may then read the debt, bears all of it.
abstract contract Advances is Covers, Idempotent {
    struct Advance {
        address worker;
        uint48 creditVersion;
        uint40 expiresAt;
        bool isSponsored;
        eint draw;
        eint remainder;
        bytes32 idempotencyKey;
    }

    uint16 public constant MAX_ADVANCES_BETWEEN_PAYS = 256;
    /// @notice Further requests are best effort, and a pay builds only on the last advance. So at
    /// the default prices a worker can cost the firm's quota less than a core-second for each pay.
    uint8 public constant SPONSORED_REQUESTS_BETWEEN_PAYS = 4;
    /// @dev Anyone can settle a request, so one that its worker gave up on must not last.
    uint256 private constant REQUEST_LIFETIME = 1 hours;

    mapping(eint check => Advance) private _pending;

    /// @param check Publicly decryptable. Settling needs the key nodes' word that it is zero.
    event AdvanceRequested(address indexed worker, eint indexed check, uint64 creditVersion);
    event AdvanceSettled(address indexed worker, eint indexed check, eint draw, eint headroom);
    event DebtClosed(address indexed worker);

    error NoCredit(address worker);
    error NoDebt(address worker);
    error StaleHeadroom(uint64 currentVersion);
    error TooManyAdvances();
    error UnknownAdvance(eint check);
    error AdvanceExpired();
    error DebtInInstalments();
    error LimitNotCovered();

    /// @notice Asks for `draw` cents, leaving `remainder`. The key is used up by settling.
    /// @dev The worker names the headroom that was split. Were it stale, the check would publish
    /// the difference of two secrets. The version alone does not name it: after a reorganization
    /// the same version can stand for another headroom.
    function requestAdvance(
        bytes32 idempotencyKey,
        uint64 creditVersion,
        eint headroom,
        bytes calldata draw,
        bytes calldata remainder
    ) external returns (eint check) {
        _checkNotDone(msg.sender, idempotencyKey);
        Worker storage worker = _workers[msg.sender];
        require(
            creditVersion == worker.creditVersion && _isSame(headroom, _headroom(worker)),
            StaleHeadroom(worker.creditVersion)
        );
        checkCredit(msg.sender);

        Advance memory advance;
        (advance.worker, advance.creditVersion) = (msg.sender, uint48(creditVersion));
        advance.expiresAt = uint40(block.timestamp + REQUEST_LIFETIME);
        advance.idempotencyKey = idempotencyKey;
        advance.isSponsored = _sponsorRequests(worker, 1);
        _takeSplit(advance, draw, remainder);
        check = _publishCheck(advance, headroom);
        _pending[check] = advance;
        emit AdvanceRequested(msg.sender, check, creditVersion);
    }

    /// @notice Pays out a requested advance, once and within an hour. Anyone may bring the signatures.
    /// @dev The treasury is charged by the pay that repays the advance, or by a dismissal. Were it
    /// charged here, the employer could read each advance from it.
    function settleAdvance(eint check, bytes calldata signatures) external {
        Advance memory advance = _pending[check];
        require(advance.worker != address(0), UnknownAdvance(check));
        require(block.timestamp <= advance.expiresAt, AdvanceExpired());
        Worker storage worker = _workers[advance.worker];
        // Of two draws on one headroom, the first to settle makes the other stale.
        require(advance.creditVersion == worker.creditVersion, StaleHeadroom(worker.creditVersion));
        check.checkSignatures(0, signatures);
        delete _pending[check];

        if (worker.advances == 0) _noteBalance(worker, advance.worker);
        // The sum of the draws is the same value. But its limbs would give the draws away, and the
        // next pay would have to cover the work of every one of them.
        Program memory p;
        Term owed = p.mul(p.sub(p.load(worker.limit), p.load(advance.remainder)), MICROS_PER_CENT);
        _handOut(worker, advance.worker, p, owed, advance.isSponsored);

        worker.owed = _keep(p.valueOf(owed), advance.worker);
        worker.headroom = advance.remainder;
        worker.drawnUnder = worker.limit;
        worker.shareOwed = WHOLE;
        ++worker.advances;
        _voidRequests(worker);
        _markDone(advance.worker, advance.idempotencyKey);
        emit AdvanceSettled(advance.worker, check, advance.draw, advance.remainder);
    }

    /// @notice Ends a dismissed worker's debt, as it must before a new hire. The treasury stays
    /// charged: money that the worker handed back is a deposit like any other.
    function closeDebt(address account) external onlyEmployer {
        Worker storage worker = _workers[account];
        require(!worker.employed && worker.advances != 0, NoDebt(account));
        _clearDebt(worker);
        emit DebtClosed(account);
    }

    /// @notice Reverts with the reason, if a worker cannot ask for an advance now. The worker can
    /// cure the last of them, `LimitNotCovered`, with `claimCover`.
    function checkCredit(address account) public view {
        Worker storage worker = _employed(account);
        require(worker.limit.isInitialized(), NoCredit(account));
        require(worker.advances < MAX_ADVANCES_BETWEEN_PAYS, TooManyAdvances());
        // A debt grows only until the next pay, and only while that is known to cover it.
        require(
            worker.advances == 0 || worker.isBalanceAdvanced
                && _sharePerPay(worker, worker.drawnUnder) >= WHOLE,
            DebtInInstalments()
        );
        require(_sharePerPay(worker, worker.limit) >= WHOLE, LimitNotCovered());
    }

    /// @notice The limit less what was drawn, in cents. Unset if the worker has no limit.
    /// `checkCredit` says whether any of it can be drawn.
    function creditOf(address account) external view returns (uint64 creditVersion, eint headroom) {
        Worker storage worker = _workers[account];
        return (worker.creditVersion, _headroom(worker));
    }

    /// @dev Takes from a debt what one pay is known to cover, and returns that.
    function _repay(Worker storage worker) internal returns (eint) {
        uint256 share = _sharePerPay(worker, worker.drawnUnder);
        if (share >= worker.shareOwed) {
            share = worker.shareOwed;
            _clearDebt(worker);
            if (share == WHOLE) return worker.owed;
        } else {
            worker.shareOwed -= uint16(share);
            _voidRequests(worker);
        }
        Program memory p;
        return Unchecked.runFor(p, _shareOfDebt(p, worker, uint16(share)));
    }

    /// @dev Gives a worker who leaves the instalments that pays have withheld.
    function _returnInstalments(Worker storage worker, address account) internal {
        if (worker.shareOwed == WHOLE) return;
        _noteBalance(worker, account);
        Program memory p;
        _handOut(worker, account, p, _shareOfDebt(p, worker, WHOLE - worker.shareOwed), true);
    }

    function _sponsorRequests(Worker storage worker, uint8 count) internal override returns (bool) {
        if (worker.sponsoredRequests + count > SPONSORED_REQUESTS_BETWEEN_PAYS) return false;
        worker.sponsoredRequests += count;
        return true;
    }

    function _sharePerPay(Worker storage worker, eint limit) private view returns (uint256) {
        return shareCovered(worker.salary, limit, _netRate());
    }

    /// @dev Cents times basis points are micro-dollars, so the parts add up exactly.
    function _shareOfDebt(Program memory p, Worker storage worker, uint16 share)
        private
        view
        returns (Term)
    {
        return p.mul(p.sub(p.load(worker.limit), p.load(worker.headroom)), share);
    }

    /// @dev Makes the present balance the one that `_handOut` adds to.
    function _noteBalance(Worker storage worker, address account) private {
        bool isInSums = !worker.isBalanceAdvanced && worker.year != 0;
        worker.balanceBefore =
            isInSums ? _recallSums(account, worker.year)[BALANCE].allowThis() : worker.balance;
    }

    /// @dev Runs `p`, and leaves the balance at `amount` more than was noted.
    function _handOut(
        Worker storage worker,
        address account,
        Program memory p,
        Term amount,
        bool isSponsored
    ) private {
        Term balance = p.add(p.load(worker.balanceBefore), amount);
        p.runUnchecked(isSponsored);
        worker.balance = _keep(p.valueOf(balance), account);
        worker.isBalanceAdvanced = true;
    }

    /// @dev Brings the headroom back to the limit.
    function _clearDebt(Worker storage worker) private {
        worker.advances = 0;
        _voidRequests(worker);
    }

    /// @dev A program of its own, so that the remainder builds on no earlier advance.
    function _takeSplit(Advance memory advance, bytes calldata draw, bytes calldata remainder)
        private
    {
        Program memory p;
        Term drawn = p.fromExternal(draw, AMOUNT_LIMBS);
        Term left = p.fromExternal(remainder, AMOUNT_LIMBS);
        p.runUnchecked(advance.isSponsored);
        advance.draw = p.valueOf(drawn).allowReadForever(msg.sender);
        advance.remainder = _keep(p.valueOf(left), msg.sender);
    }

    /// @dev Unfolded, the limbs of an honest zero would show the carries of the split.
    function _publishCheck(Advance memory advance, eint headroom) private returns (eint) {
        Program memory p;
        Term left = p.sub(p.load(headroom), p.load(advance.draw));
        Term check = p.fold(p.sub(left, p.load(advance.remainder)));
        p.runUnchecked(advance.isSponsored);
        return p.valueOf(check).makePubliclyDecryptable();
    }

    function _headroom(Worker storage worker) private view returns (eint) {
        return worker.advances == 0 ? worker.limit : worker.headroom;
    }
}
