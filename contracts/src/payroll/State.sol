// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Veil, eint} from "../Veil.sol";
import {Restores} from "../lib/Restores.sol";
import {Signatures} from "../lib/Signatures.sol";
import {Storage} from "./Storage.sol";
import {Movement, MovementKind, Rates, WHOLE, WorkerRecord} from "./Types.sol";

/// @title The checks and look-ups that all of a firm's modules share
abstract contract State is Storage {
    uint256 internal constant MAX_BATCH = 200;
    /// @dev Anyone can finish a request, so one that its sender gave up on must not last.
    uint256 internal constant REQUEST_LIFETIME = 1 hours;
    uint256 internal constant MAX_NOTE_SIZE = 1_024;
    /// @dev Room for a thousand renewals of its secret. Reading it takes about two million gas.
    uint256 internal constant MAX_PROFILE_SIZE = 32_768;

    // The roles, as bits. An officer decides, and a reader does not. Only whoever may read a value may
    // give a witness for it, since a false witness publishes the value.
    uint256 internal constant EMPLOYER = 1;
    uint256 private constant APPROVER = 2;
    uint256 internal constant READER = 4;
    uint256 internal constant OFFICERS = EMPLOYER | APPROVER;
    uint256 internal constant WITNESSES = EMPLOYER | READER;
    uint256 internal constant INSIDERS = OFFICERS | READER;

    error NotApproved();
    error NotAnOfficer(address sender);
    error NotTheWorker(address sender);
    error NotEmployed(address account);
    error BatchOutOfRange(uint256 size);
    error LengthMismatch();
    error TextTooLong();
    error StaleTerms();
    error ReaderOutdated();
    error StillMoving();
    error RepaymentDue(address account);

    /// @dev For what only a step of an approval may do.
    modifier approved() {
        _checkApproved();
        _;
    }

    /// @dev For what any one of `roles` may do alone. A step of an approval may do it too.
    modifier only(uint256 roles) {
        _checkRole(roles);
        _;
    }

    function _sender() internal view returns (address) {
        return msg.sender == address(this) ? _actor : msg.sender;
    }

    function _checkApproved() private view {
        require(_sender() == address(this), NotApproved());
    }

    function _checkRole(uint256 roles) internal view {
        address sender = _sender();
        require(sender == address(this) || _rolesOf(sender) & roles != 0, NotAnOfficer(sender));
        // Whoever makes them, the reader's calls grant it something.
        require(roles & READER == 0 || !_hasEarlierReader(), ReaderOutdated());
    }

    function _rolesOf(address key) internal view returns (uint256 roles) {
        if (key == address(0)) return 0;
        if (key == _officers.employer) roles |= EMPLOYER;
        if (key == _officers.approver) roles |= APPROVER;
        if (key == _officers.reader) roles |= READER;
    }

    /// @dev See `EarlierReaders`.
    function _hasEarlierReader() internal view returns (bool) {
        return !_hasNamedReader[address(this)] && !Signatures.hasKey(_officers.employer);
    }

    function _hasEarlierReader(address account) internal view returns (bool) {
        (address reader, address owner) = (_workers[account].reader, _ownerOf(account));
        return reader != address(0) && reader != owner && !_workers[account].hasNamedReader
            && !Signatures.hasKey(owner);
    }

    /// @dev An earlier choice may be held up at a relayer, and must not land after this one.
    function _voidRelayed() internal {
        if (msg.sender != address(this)) ++_nonces[msg.sender];
    }

    /// @dev The version as approvals and consents name it, so that a restore of the ledger voids them.
    function _signedVersion() internal view returns (uint64) {
        return _termsVersion + Restores.mark();
    }

    /// @dev Whether any run that is due has a payment which was not reversed.
    function _hasPaymentsDue() internal view returns (bool) {
        for (uint24 run = _runCount; run > _fundedRuns; --run) {
            if (_runs[run].payments != 0) return true;
        }
        return false;
    }

    function _stop(uint24 run) internal {
        _hold(run);
        (_holds[run].isStopped, _releasedUntil) = (true, 0);
        ++_duesVersion;
    }

    function _hold(uint24 run) internal {
        (_runs[run].isFree, _holds[run].isFree) = (false, false);
    }

    function _isFree(uint24 run) internal view returns (bool) {
        return _runs[run].isFree || _holds[run].isFree;
    }

    function _ratesOf(uint24 run) internal view returns (Rates memory) {
        uint256 all = _runs[run].rates;
        if (all == 0) return _runs[run].earlierRates;
        // forge-lint: disable-next-line(unsafe-typecast)
        return Rates(uint16(all >> 48), uint16(all >> 32), uint16(all >> 16), uint16(all));
    }

    /// @dev The worker's record, if the caller is its owner.
    function _own(address account) internal view returns (WorkerRecord storage worker) {
        worker = _workers[account];
        require(worker.salaries != 0 && _sender() == _ownerOf(account), NotTheWorker(_sender()));
    }

    /// @dev The same for a call that only grants something, which its reader may make too.
    function _readFor(address account) internal view returns (WorkerRecord storage) {
        return _sender() == _readerOf(account) ? _workers[account] : _own(account);
    }

    function _ownerOf(address account) internal view returns (address) {
        return _workers[account].owner == address(0) ? account : _workers[account].owner;
    }

    function _readerOf(address account) internal view returns (address) {
        WorkerRecord storage worker = _workers[account];
        (address reader, bool isNamed) = (worker.reader, worker.hasNamedReader);
        if (reader == address(0)) return account;
        return !isNamed && _hasEarlierReader(account) ? _ownerOf(account) : reader;
    }

    /// @dev The worker that an address was hired as or has recovered, or zero.
    function _accountOf(address owner) internal view returns (address) {
        return _workers[owner].salaries != 0 ? owner : _recovered[owner];
    }

    function _employed(address account) internal view returns (WorkerRecord storage worker) {
        worker = _workers[account];
        require(worker.isEmployed, NotEmployed(account));
    }

    /// @dev See `EarlierSums`.
    function _unsummed(address account) internal view returns (uint16) {
        WorkerRecord storage worker = _workers[account];
        return worker.place != 0 ? 0 : worker.entries - _years[account][worker.year].summed;
    }

    function _salaryOf(address account) internal view returns (eint) {
        return _salaries[account][_workers[account].salaries];
    }

    /// @dev The number of the salary for a period that begins on `day`, or 0 if the worker had none yet.
    function _salaryOn(address account, uint16 day) internal view returns (uint16 number) {
        number = _workers[account].salaries;
        while (day < _latestSalaryDay && day < _salaryDays[account][number]) --number;
    }

    /// @dev What the rates leave of a pay, in basis points.
    function _netRate() internal view returns (uint16) {
        Rates memory rates = _rates;
        return WHOLE - rates.federal - rates.state - rates.social - rates.retirement;
    }

    /// @dev A reversal brings back what its payment repaid, so until then the debt must stay as it is.
    function _checkNoRepaymentDue(address account) internal view {
        require(_workers[account].repaidIn <= _fundedRuns, RepaymentDue(account));
    }

    /// @dev A request for an advance names the version, so none that is pending can settle now.
    function _voidRequests(WorkerRecord storage worker) internal {
        ++worker.creditVersion;
    }

    function _setTreasury(eint next) internal {
        _setKeptTreasury(_keep(next, _officers.reader));
    }

    /// @dev The same, for a change that the firm's history lists.
    function _moveTreasury(MovementKind kind, address party, eint next) internal {
        _record(kind, party, next, _treasury);
        _setTreasury(next);
    }

    function _record(MovementKind kind, address party, eint plus, eint minus) internal {
        _movements.push(Movement(kind, uint40(block.timestamp), party, plus, minus));
    }

    /// @dev For one that a table has kept and granted.
    function _setKeptTreasury(eint next) internal {
        (_treasury, _requestedAt, _releasedUntil) = (next, 0, 0);
    }

    /// @dev Readies a value for storage: the firm may use it later, and `reader` may read it for ever.
    function _keep(eint value, address reader) internal returns (eint) {
        return value.allowThis().allowReadForever(reader);
    }

    /// @dev Grants a stored value to a key that is new, unless the value is unset.
    function _show(eint value, address reader) internal {
        if (value.isInitialized()) value.allowReadForever(reader);
    }

    function _input(bytes calldata input, uint8 limbs, address sender) internal returns (eint) {
        return Veil.fromExternal(input, limbs, sender);
    }

    function _checkBatch(uint256 size) internal pure {
        require(size != 0 && size <= MAX_BATCH, BatchOutOfRange(size));
    }

    function _isSame(eint a, eint b) internal pure returns (bool) {
        return eint.unwrap(a) == eint.unwrap(b);
    }

    function _repeat(eint value, uint256 count) internal pure returns (eint[] memory list) {
        list = new eint[](count);
        for (uint256 i; i < count; ++i) {
            list[i] = value;
        }
    }

    function _slice(eint[] memory list, uint256 start, uint256 count)
        internal
        pure
        returns (eint[] memory part)
    {
        require(start + count <= list.length, LengthMismatch());
        part = new eint[](count);
        assembly ("memory-safe") {
            mcopy(add(part, 32), add(list, shl(5, add(start, 1))), shl(5, count))
        }
    }
}
