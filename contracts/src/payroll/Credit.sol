// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Program, Term, eint} from "../Veil.sol";
import {Restores} from "../lib/Restores.sol";
import {Bindings} from "./Bindings.sol";
import {Coverage} from "./Coverage.sol";
import {Idempotency} from "./Idempotency.sol";
import {AMOUNT_LIMBS, Advance, MICROS_PER_CENT, WHOLE, WorkerRecord} from "./Types.sol";

/// @title Advances against an encrypted credit limit
/// @notice A worker splits the headroom into a `draw` and a `remainder`, both unsigned, and the key
/// nodes publish what is left over. If that is zero the draw was within the limit, and a zero is all
/// that anyone has learned. Nobody draws until the net salary is proved to cover the limit.
abstract contract Credit is Coverage, Idempotency {
    struct AdvanceRequest {
        address account;
        /// @dev It is used up by settling.
        bytes32 idempotencyKey;
        /// @dev As `creditOf` gave them. Were the headroom stale, the check would publish the difference
        /// of two secrets. The version alone does not name it: after a reorganization the same version
        /// can stand for another headroom.
        uint48 creditVersion;
        eint headroom;
        /// @dev In cents, encrypted for `Bindings.worker`.
        bytes draw;
        bytes remainder;
    }

    uint16 private constant MAX_ADVANCES_BETWEEN_PAYS = 256;

    /// @param check Publicly decryptable. Settling needs the key nodes' word that it is zero.
    event AdvanceRequested(address indexed account, eint indexed check, uint48 creditVersion);
    event AdvanceSettled(address indexed account, eint indexed check, eint draw, eint headroom);

    error NoCredit(address account);
    error StaleHeadroom(uint48 currentVersion);
    error TooManyAdvances();
    error UnknownAdvance(eint check);
    error AdvanceExpired();
    error DebtInInstalments();
    error LimitNotCovered();
    error LimitNotFunded();

    /// @notice Asks for an advance. A worker without gas has this relayed.
    function requestAdvance(AdvanceRequest calldata request) external returns (eint check) {
        WorkerRecord storage worker = _own(request.account);
        _checkNotDone(request.account, request.idempotencyKey);
        (uint48 version, eint headroom) = creditOf(request.account);
        require(
            request.creditVersion == version && _isSame(request.headroom, headroom),
            StaleHeadroom(version)
        );
        checkCredit(request.account);
        if (_isBacked()) _token.noteActive(_ownerOf(request.account));

        Advance memory advance;
        (advance.account, advance.creditVersion) = (request.account, version);
        advance.expiresAt = uint40(block.timestamp + REQUEST_LIFETIME);
        advance.idempotencyKey = request.idempotencyKey;
        advance.isSponsored = _sponsorRequests(worker, 1);
        _takeSplit(advance, request, _readerOf(request.account));
        check = _publishCheck(advance, headroom);
        _requests[_idOfRequest(check)] = advance;
        emit AdvanceRequested(request.account, check, version);
    }

    /// @notice Pays out a requested advance, once. Anyone may bring the signatures within an hour,
    /// and the worker however long they took.
    /// @dev The treasury is charged by the pay that repays the advance, or by a dismissal. Were it
    /// charged here, the employer could read each advance from it.
    function settleAdvance(eint check, bytes calldata signatures) external {
        Advance memory advance = _requests[_idOfRequest(check)];
        require(advance.account != address(0), UnknownAdvance(check));
        bool isInTime = block.timestamp <= advance.expiresAt;
        require(isInTime || _sender() == _ownerOf(advance.account), AdvanceExpired());
        WorkerRecord storage worker = _workers[advance.account];
        // Of two draws on one headroom, the first to settle makes the other stale.
        require(advance.creditVersion == worker.creditVersion, StaleHeadroom(worker.creditVersion));
        check.checkSignatures(0, signatures);
        delete _requests[_idOfRequest(check)];

        // The sum of the draws is the same value. But its limbs would give the draws away, and the
        // next pay would have to cover the work of every one of them.
        Program memory p;
        Term owed = p.mul(p.sub(p.load(worker.limit), p.load(advance.remainder)), MICROS_PER_CENT);
        p.run(advance.isSponsored);
        // The salary or the rates may have changed, and a pay may have been prepared without this debt.
        require(_coversAll(advance.account, worker.limit), LimitNotCovered());
        if (_isBacked()) {
            // It may have been requested before the firm had a token.
            require(_holdings[advance.account].reservedBy != 0, LimitNotFunded());
            _payOut(_ownerOf(advance.account), _drawn(worker, p.valueOf(owed)));
        }

        worker.owed = _keep(p.valueOf(owed), _readerOf(advance.account));
        (worker.headroom, worker.drawnUnder) = (advance.remainder, worker.limit);
        worker.shareOwed = WHOLE;
        if (worker.advances++ == 0) ++_debtors;
        _voidRequests(worker);
        _markDone(advance.account, advance.idempotencyKey);
        emit AdvanceSettled(advance.account, check, advance.draw, advance.remainder);
    }

    /// @notice Reverts with the reason, if a worker cannot ask for an advance now. The worker can
    /// cure the last of them, `LimitNotCovered`, with `claimCover`.
    function checkCredit(address account) public view {
        WorkerRecord storage worker = _employed(account);
        require(!_isMoving, StillMoving());
        require(worker.limit.isInitialized(), NoCredit(account));
        if (_isBacked()) {
            uint64 reservedBy = _holdings[account].reservedBy;
            require(reservedBy != 0 && reservedBy <= _fundingCount, LimitNotFunded());
        }
        require(worker.advances < MAX_ADVANCES_BETWEEN_PAYS, TooManyAdvances());
        // A debt grows only until a pay has repaid some, and only while the next is known to cover it.
        require(
            worker.advances == 0 || worker.shareOwed == WHOLE
                && _coversAll(account, worker.drawnUnder),
            DebtInInstalments()
        );
        require(!_isSame(worker.limit, _endedLimits[account]), NoCredit(account));
        _checkNoRepaymentDue(account);
        require(_coversAll(account, worker.limit), LimitNotCovered());
    }

    /// @notice The limit less what was drawn, in cents. Unset if the worker has no limit.
    /// `checkCredit` says whether any of it can be drawn.
    function creditOf(address account) public view returns (uint48 creditVersion, eint headroom) {
        WorkerRecord storage worker = _workers[account];
        return (worker.creditVersion, worker.advances == 0 ? worker.limit : worker.headroom);
    }

    /// @notice The worker whose own request or claim a check is, while that is open. Otherwise zero.
    function requesterOf(eint check) external view returns (address account) {
        account = _requests[_idOfRequest(check)].account;
        return account == address(0) ? _claimants[check] : account;
    }

    /// @dev A restore of the ledger voids every request that is open.
    function _idOfRequest(eint check) private view returns (bytes32) {
        return eint.unwrap(check) ^ bytes32(uint256(Restores.mark()));
    }

    function _coversAll(address account, eint limit) private view returns (bool) {
        return _shareCovered(_salaryOf(account), limit, _netRate()) >= WHOLE;
    }

    /// @dev In micro-dollars, for a fifth of the work of multiplying the draw. It builds on the
    /// advance before, so it is best effort, or the firm's quota could have to pay for that one.
    function _drawn(WorkerRecord storage worker, eint owed) private returns (eint) {
        if (worker.advances == 0) return owed;
        Program memory p;
        Term growth = p.sub(p.load(owed), p.load(worker.owed));
        p.run(false);
        return p.valueOf(growth);
    }

    /// @dev A program of its own, so that the remainder builds on no earlier advance.
    function _takeSplit(Advance memory advance, AdvanceRequest calldata request, address reader)
        private
    {
        Program memory p;
        Term drawn = p.fromExternal(request.draw, AMOUNT_LIMBS);
        Term left = p.fromExternal(request.remainder, AMOUNT_LIMBS);
        p.bindSenders(Bindings.worker(request.account));
        p.run(advance.isSponsored);
        advance.draw = p.valueOf(drawn).allowReadForever(reader);
        advance.remainder = _keep(p.valueOf(left), reader);
    }

    /// @dev Unfolded, the limbs of an honest zero would show the carries of the split.
    function _publishCheck(Advance memory advance, eint headroom) private returns (eint) {
        Program memory p;
        Term left = p.sub(p.load(headroom), p.load(advance.draw));
        Term check = p.fold(p.sub(left, p.load(advance.remainder)));
        p.run(advance.isSponsored);
        return p.valueOf(check).makePubliclyDecryptable();
    }
}
