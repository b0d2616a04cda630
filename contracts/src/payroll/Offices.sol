// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Signatures} from "../lib/Signatures.sol";
import {Typos} from "../lib/Typos.sol";
import {Approvals} from "./Approvals.sol";
import {Revivals} from "./Revivals.sol";
import {Officers} from "./Types.sol";

/// @title Changing a firm's officers and its reader, also after a key is lost
/// @notice A new reader is granted the treasury and the firm's secret, and can ask for the rest. An old
/// one keeps what it was granted. Every change voids the approvals that are on their way.
abstract contract Offices is Approvals, Revivals {
    bytes32 private constant OFFICE_TYPE = keccak256(
        "PayrollOffice(address employer,address approver,address reader,uint64 termsVersion)"
    );

    event OfficersChanged(Officers officers);
    event SpareNamed(address indexed officer, address spare, bool takesTokens);

    error InvalidOfficers();
    error InvalidSpare(address spare);
    error SpareNotNamed(address spare);
    error NotTheSpare(address sender);
    error NothingToFetch();

    /// @param consents Signatures of the new employer and approver. Without them a mistyped address
    /// would end the firm, and a stranger's firm could pose as anybody's. The employer's names the
    /// reader, and the approver's has zero in its place.
    function setOfficers(Officers calldata next, bytes[2] calldata consents) external approved {
        _checkSignature(next.employer, _consentTo(next, next.reader), consents[0]);
        if (next.approver != address(0)) {
            _checkSignature(next.approver, _consentTo(next, address(0)), consents[1]);
        }
        if (next.reader != _officers.reader) _callOffWithdrawal();
        _seat(next);
    }

    /// @notice Replaces the reader, which for a contract wallet reads at the token too. It takes no
    /// second approval, since the employer can show anybody what its reader reads.
    function nameReader(address reader) external only(EMPLOYER) {
        _voidRelayed();
        _seat(Officers(_officers.employer, _officers.approver, reader));
        _nameAtToken(_officers.employer, reader);
    }

    /// @notice Names the address that may take the caller's office at any time, or zero.
    /// Under a second approver it counts only once the other officer agrees. Otherwise the thief of one
    /// key could lock its officer out, where both could have replaced that key.
    /// @param takesTokens It then gets all of the employer's tokens too. An approver's never move.
    function nameSpare(address spare, bool takesTokens) external only(OFFICERS) {
        address officer = _sender();
        require(officer != address(this), NotAnOfficer(officer));
        bool isUseless = _rolesOf(spare) & OFFICERS != 0 || Typos.means(spare, address(this))
            || _isBacked() && spare == address(_token);
        require(!isUseless, InvalidSpare(spare));
        _voidRelayed();
        takesTokens = takesTokens && officer == _officers.employer;
        _waitingSpares[officer] = Spare(spare, takesTokens);
        _officerNamings[officer].opensAt = 0;
        bool isSettled = spare == _spares[officer].key && !doubtOfSpare(officer).predatesRestore;
        if (isSettled || spare == address(0) || _officers.approver == address(0)) {
            _confirmSpare(officer);
        }
    }

    /// @notice Agrees to the spare that the caller's fellow officer has named.
    function agreeToSpare(address spare) external only(OFFICERS) {
        require(_sender() != address(this), NotAnOfficer(address(this)));
        address other = _sender() == _officers.employer ? _officers.approver : _officers.employer;
        require(spare != address(0) && _waitingSpares[other].key == spare, SpareNotNamed(spare));
        _confirmSpare(other);
    }

    /// @notice Puts the caller in the place of the officer who named it, or announces that (`Revivals`).
    /// @param reader The firm's from now on. An approver's spare has no say in that.
    function takeOver(address officer, address reader) external {
        (Spare memory spare, Officers memory next) = (_spares[officer], _officers);
        require(Typos.means(spare.key, _sender()), NotTheSpare(_sender()));
        if (!_servesNotice(_officerNamings[officer], _runCount)) return;
        if (officer == next.approver) {
            require(!_hasEarlierReader(), ReaderOutdated());
            next.approver = _sender();
            return _seat(next);
        }
        _seat(Officers(_sender(), next.approver, reader));
        _nameAtToken(_sender(), reader);
        if (!spare.takesTokens || !_isBacked()) return;
        (, uint256 credits,) = _token.creditsOf(officer, 0, 0);
        (_takeover.former, _leftAt[address(this)][officer]) = (officer, block.number);
        _fetch(credits == 0 ? 1 : credits);
    }

    /// @notice Hands the employer more of the credits that the key which it replaced had then.
    function fetchCredits() external only(WITNESSES) {
        require(creditsToFetch() != 0, NothingToFetch());
        _fetch(_takeover.credits);
    }

    /// @notice How many are left. None are taken from a key that is in use again.
    function creditsToFetch() public view returns (uint256) {
        bool isOver = _takeover.credits == 0 || _isInUseAgain(address(this), _takeover.former);
        return isOver ? 0 : _takeover.credits;
    }

    function spareOf(address officer) external view returns (address named, address waiting) {
        return (_spares[officer].key, _waitingSpares[officer].key);
    }

    /// @notice Only both officers' keys begin a run, so each new one ends an announcement.
    function doubtOfSpare(address officer) public view returns (Doubt memory doubt) {
        if (_spares[officer].key != address(0)) return _doubt(_officerNamings[officer], _runCount);
    }

    function _confirmSpare(address officer) private {
        Spare memory spare = _spares[officer] = _waitingSpares[officer];
        delete _waitingSpares[officer];
        _renew(_officerNamings[officer]);
        emit SpareNamed(officer, spare.key, spare.takesTokens);
    }

    function _fetch(uint256 credits) private {
        _takeover.credits = _token.handOver(_takeover.former, _officers.employer, credits);
    }

    function _seat(Officers memory next) private {
        require(next.employer != next.approver && next.reader != address(0), InvalidOfficers());
        Officers memory old = _officers;
        if (_hasEarlierReader()) {
            _payEmployerInReadersPlace();
            _earlierReaders[address(this)] = old.reader;
        }
        (_officers, _hasNamedReader[address(this)]) = (next, true);
        if (old.employer != next.employer) _replaceEmployer(old.employer);
        if (old.approver != next.approver) _dismissOfficer(old.approver);
        ++_termsVersion;
        ++_keyChanges[address(this)];
        delete _workerSecrets[address(this)];
        _show(_treasury, next.reader);
        _show(_reserved, next.reader);
        _show(_withdrawal.amount, next.reader);
        _show(_profiles[address(this)].secret[0], next.reader);
        _show(_profiles[address(this)].secret[1], next.reader);
        emit OfficersChanged(next);
    }

    /// @dev What would go to the employer follows it to its next key, since the old one may be lost.
    /// A withdrawal that waits was not asked for by the new key, so it is called off.
    function _replaceEmployer(address old) private {
        _dismissOfficer(old);
        delete _takeover;
        _callOffWithdrawal();
        _replacePayee(old, _officers.employer);
    }

    function _dismissOfficer(address officer) private {
        _depositors.push(officer);
        delete _spares[officer];
        delete _waitingSpares[officer];
    }

    function _consentTo(Officers calldata next, address reader) private view returns (bytes32) {
        return Signatures.digest(
            keccak256(
                abi.encode(OFFICE_TYPE, next.employer, next.approver, reader, _signedVersion())
            )
        );
    }
}
