// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Program, Term, eint} from "../../Veil.sol";
import {Staff} from "./Staff.sol";

/// @title Proofs of how much of a credit limit one pay covers
/// @notice A pay repays no more of a debt than was proved here, so no net pay is negative whatever
/// a client sends. The cipher cannot compare, but inputs are proved to be unsigned. So the prover
/// supplies the `slack` in `salary * netRate = limit * share + slack`, and the key nodes publish
/// the difference of the two sides, which is zero.
///
/// A cover speaks of two handles, whose values never change. So it holds for ever, no change of
/// terms has to withdraw it, and it can be proved before the change that will need it.
abstract contract Covers is Staff {
    /// @notice What `netRate` leaves of a salary is at least `share` of a limit. In basis points.
    struct Cover {
        uint16 share;
        uint16 netRate;
    }

    struct Claim {
        eint salary;
        eint limit;
        Cover cover;
    }

    /// @dev Cents times basis points.
    uint8 private constant SLACK_LIMBS = 6;
    /// @dev A claim takes nearly the work of two advances.
    uint8 private constant REQUESTS_PER_CLAIM = 2;

    mapping(eint check => Claim) private _claims;
    mapping(eint salary => mapping(eint limit => Cover)) private _covers;

    /// @param check Publicly decryptable. `confirmCover` needs the key nodes' word that it is zero.
    event CoverClaimed(address indexed worker, eint indexed check);
    event CoverProved(eint indexed salary, eint indexed limit, uint16 share, uint16 netRate);

    error UnknownClaim();

    /// @notice Has a claim about a worker's terms checked. It is for that worker and the employer,
    /// who may both read the terms: a false claim publishes something of them.
    /// @param claim Its limit is the worker's, or the one that the debt was drawn under. It names
    /// both handles, since a proof that met other terms would publish a difference of secrets.
    /// @param newSalary The input of a salary that is yet to be set, or empty for the present one.
    /// @param carries Two inputs of five limbs, as for `Veil.normalize`. The difference is too wide
    /// to fold, and without them its limbs would give the terms away.
    function claimCover(
        address account,
        Claim calldata claim,
        bytes calldata newSalary,
        bytes calldata slack,
        bytes[] calldata carries
    ) external returns (eint check) {
        if (msg.sender != account) _checkEmployer();
        require(claim.cover.netRate != 0 && carries.length == 2, UnknownClaim());
        Worker storage worker = _employed(account);

        Program memory p;
        Term salary =
            newSalary.length == 0 ? p.load(worker.salary) : p.fromExternal(newSalary, AMOUNT_LIMBS);
        Term left = p.sub(
            p.mul(salary, claim.cover.netRate), p.mul(p.load(claim.limit), claim.cover.share)
        );
        left = p.sub(left, p.fromExternal(slack, SLACK_LIMBS));
        left = p.normalize(left, SLACK_LIMBS, carries);
        p.runUnchecked(msg.sender == employer || _sponsorRequests(worker, REQUESTS_PER_CLAIM));
        require(
            _isSame(claim.salary, p.valueOf(salary))
                && (_isSame(claim.limit, worker.limit) || _isSame(claim.limit, worker.drawnUnder)),
            StaleTerms()
        );

        check = p.valueOf(left).makePubliclyDecryptable();
        _claims[check] = claim;
        emit CoverClaimed(account, check);
    }

    /// @notice Records a claim as proved, unless more is known already. Anyone may, at any time.
    function confirmCover(eint check, bytes calldata signatures) external {
        Claim storage claim = _claims[check];
        Cover memory cover = claim.cover;
        require(cover.netRate != 0, UnknownClaim());
        check.checkSignatures(0, signatures);
        Cover storage known = _covers[claim.salary][claim.limit];
        if (uint256(cover.share) * known.netRate >= uint256(known.share) * cover.netRate) {
            (known.share, known.netRate) = (cover.share, cover.netRate);
            emit CoverProved(claim.salary, claim.limit, cover.share, cover.netRate);
        }
    }

    /// @notice The basis points of `limit` that `salary` is known to cover at `netRate`.
    function shareCovered(eint salary, eint limit, uint16 netRate) public view returns (uint256) {
        Cover storage cover = _covers[salary][limit];
        return cover.netRate == 0 ? 0 : uint256(cover.share) * netRate / cover.netRate;
    }

    /// @dev Counts a worker's requests against what the firm's quota pays for, if that has room.
    function _sponsorRequests(Worker storage worker, uint8 count) internal virtual returns (bool);

    function _isSame(eint a, eint b) internal pure returns (bool) {
        return eint.unwrap(a) == eint.unwrap(b);
    }
}
