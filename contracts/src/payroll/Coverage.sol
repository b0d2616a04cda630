// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Program, Term, eint} from "../Veil.sol";
import {Bindings} from "./Bindings.sol";
import {Debts} from "./Debts.sol";
import {AMOUNT_LIMBS, Claim, Cover, Period, WorkerRecord} from "./Types.sol";

/// @title Proofs of how much of a credit limit one pay covers
/// @notice A pay repays no more of a debt than was proved here, so no net pay is negative whatever
/// a client sends. The cipher cannot compare, but inputs are proved to be unsigned. So the prover
/// supplies the `slack` in `pay * netRate = limit * share + slack`, and the key nodes publish
/// the difference of the two sides, which is zero. No proof uses the debt itself.
///
/// A cover speaks of two handles, whose values never change. So it holds for ever, and it can be
/// proved before the salary is set, or the payment made, that will need it.
abstract contract Coverage is Debts {
    struct CoverProof {
        /// @dev The input of a salary that is yet to be set, or of an itemised net. Empty for the present salary.
        bytes pay;
        /// @dev What that net is for. All zeros for a salary.
        Period period;
        /// @dev With the carries, encrypted for `Bindings.worker` or `Bindings.firm`, by who sends them.
        bytes slack;
        /// @dev Two inputs of five limbs, as for `Veil.normalize`. The difference is too wide to fold,
        /// and without them its limbs would give the terms away.
        bytes[] carries;
    }

    /// @dev Further requests are best effort, and a pay builds only on the last advance. So at the
    /// default prices a worker can cost the firm's quota less than a core-second for each pay.
    uint8 private constant SPONSORED_REQUESTS_BETWEEN_PAYS = 4;
    /// @dev A claim takes nearly the work of two advances.
    uint8 private constant REQUESTS_PER_CLAIM = 2;
    /// @dev Cents times basis points.
    uint8 private constant SLACK_LIMBS = 6;

    /// @param check Publicly decryptable. `confirmCover` needs the key nodes' word that it is zero.
    event CoverClaimed(address indexed account, eint indexed check);
    event CoverProved(eint indexed pay, eint indexed limit, uint16 share, uint16 netRate);

    error UnknownClaim();
    error CoverMissing(address account);

    /// @notice Has a claim about a worker's terms checked. A false one publishes something of them, so
    /// only the employer or its reader may make one, or the worker about its present salary.
    /// @param claim Its limit is the worker's, or the one that the debt was drawn under. It names
    /// both handles, since a proof that met other terms would publish a difference of secrets.
    function claimCover(address account, Claim calldata claim, CoverProof calldata proof)
        external
        returns (eint check)
    {
        WorkerRecord storage worker = _employed(account);
        bool isWorkers = _sender() == _ownerOf(account) && proof.pay.length == 0;
        if (!isWorkers) _checkRole(WITNESSES);
        require(claim.cover.netRate != 0 && proof.carries.length == 2, UnknownClaim());
        bool isOwn = _isSame(claim.limit, worker.limit) || _isSame(claim.limit, worker.drawnUnder);
        require(isOwn, StaleTerms());

        Program memory p;
        (Term pay, Term left) = _difference(p, account, claim, proof, isWorkers);
        p.run(!isWorkers || _sponsorRequests(worker, REQUESTS_PER_CLAIM));
        require(_isSame(claim.pay, p.valueOf(pay)), StaleTerms());

        check = p.valueOf(left).makePubliclyDecryptable();
        _claims[check] = claim;
        if (isWorkers) _claimants[check] = account;
        emit CoverClaimed(account, check);
    }

    /// @notice Records a claim as proved, unless more is known already. Anyone may, at any time.
    function confirmCover(eint check, bytes calldata signatures) external {
        Claim storage claim = _claims[check];
        Cover memory cover = claim.cover;
        require(cover.netRate != 0, UnknownClaim());
        check.checkSignatures(0, signatures);
        delete _claimants[check];
        Cover storage known = _covers[claim.pay][claim.limit];
        if (uint256(cover.share) * known.netRate >= uint256(known.share) * cover.netRate) {
            (known.share, known.netRate) = (cover.share, cover.netRate);
            emit CoverProved(claim.pay, claim.limit, cover.share, cover.netRate);
        }
    }

    /// @notice The basis points of `limit` that `pay` is known to cover at `netRate`.
    function shareCovered(eint pay, eint limit, uint16 netRate) external view returns (uint256) {
        return _shareCovered(pay, limit, netRate);
    }

    /// @notice Reverts if one of these workers has a debt of which its pay is not proved to cover any
    /// share, be it zero. A step begins with it, so that no pay passes over an advance that is new.
    function checkCovers(address[] calldata accounts, eint[] calldata pays) external view {
        require(accounts.length == pays.length, LengthMismatch());
        for (uint256 i; i < accounts.length; ++i) {
            WorkerRecord storage worker = _workers[accounts[i]];
            bool isKnown = worker.advances == 0 || _covers[pays[i]][worker.drawnUnder].netRate != 0;
            require(isKnown, CoverMissing(accounts[i]));
        }
    }

    /// @dev Counts a worker's requests against what the firm's quota pays for, if that has room.
    function _sponsorRequests(WorkerRecord storage worker, uint8 count) internal returns (bool) {
        if (worker.sponsoredRequests + count > SPONSORED_REQUESTS_BETWEEN_PAYS) return false;
        worker.sponsoredRequests += count;
        return true;
    }

    function _difference(
        Program memory p,
        address account,
        Claim calldata claim,
        CoverProof calldata proof,
        bool isWorkers
    ) private view returns (Term pay, Term left) {
        pay = proof.pay.length == 0
            ? p.load(_salaryOf(account))
            : p.fromExternal(proof.pay, AMOUNT_LIMBS);
        uint256 endOfPay = p.code.length;
        left = p.mul(pay, claim.cover.netRate);
        left = p.sub(left, p.mul(p.load(claim.limit), claim.cover.share));
        left = p.sub(left, p.fromExternal(proof.slack, SLACK_LIMBS));
        left = p.normalize(left, SLACK_LIMBS, proof.carries);
        p.bindSenders(isWorkers ? Bindings.worker(account) : Bindings.firm());
        if (proof.pay.length != 0) p.bindSender(endOfPay, _senderOfPay(account, proof.period));
    }

    function _senderOfPay(address account, Period calldata period) private pure returns (address) {
        return period.last == 0 ? Bindings.terms(account) : Bindings.pay(period, account);
    }
}
