// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Veil, eint} from "../Veil.sol";
import {PayRuns} from "./payroll/PayRuns.sol";
import {Unchecked} from "./payroll/Unchecked.sol";

/// @title One firm's confidential payroll
/// @notice Created by the employer through the app registry, and written only against the Veil
/// library. `Staff` holds the terms, `Covers` and `Advances` the credit and `PayRuns` the payments.
/// This file adds what outsiders may see.
/// @dev An outsider is never granted one of the firm's sums, whose limbs would give away salaries
/// and bonuses, but a normalized copy. The employer supplies the carries, and cannot change a value.
contract Payroll is PayRuns {
    /// @notice What `Veil.normalize` needs for one sum.
    struct Carries {
        /// @dev The handle that the employer opened to find them.
        eint sum;
        bytes[] inputs;
    }

    /// @notice Keeps a revocation within Ethereum's cap on gas, however much was disclosed.
    uint256 public constant MAX_REVOKED_AT_ONCE = 800;

    /// @notice The block of the latest `AuditorGranted` of a run, or 0.
    mapping(address auditor => mapping(uint32 run => uint256)) public runDisclosedAt;
    /// @notice The block of the latest `TaxAuthorityGranted` of a worker's year, or 0.
    mapping(address authority => mapping(address worker => mapping(uint16 year => uint256))) public
        taxesDisclosedAt;

    /// @notice How often a reader was revoked. A grant names this, so one that was signed before a
    /// revocation and held up on its way cannot land after it.
    mapping(address reader => uint256) public revocationsOf;

    /// @dev The employer never chooses the handles to revoke. It could otherwise revoke a worker's
    /// payslip, or the rights that this contract needs to go on paying.
    mapping(address reader => eint[]) private _disclosed;
    mapping(address subject => uint64[]) private _disclosureBlocks;

    /// @param figures The six totals, then the treasury.
    event AuditorGranted(
        address indexed auditor, uint32 indexed run, uint32 workersPaid, eint[7] figures
    );
    /// @param figures In the order of `taxesOf`.
    event TaxAuthorityGranted(
        address indexed authority, address indexed worker, uint16 year, eint[4] figures
    );
    /// @param remaining How many handles the reader still holds. Call again until it is zero.
    event AccessRevoked(address indexed reader, uint256 remaining);

    error NotAnOutsider(address reader);
    error EmptyRun(uint32 run);
    error NotPaidInYear(address worker, uint16 year);
    error StaleCarries();
    error RevokedMeanwhile();

    /// @param decryption The network's Decryption contract.
    constructor(address decryption, Rates memory rates_, uint16 year_)
        PayRuns(decryption, rates_, year_)
    {}

    /// @notice Lets an auditor read a run's six totals and the treasury after it, as they now stand.
    /// @param carries For those seven, in that order.
    function grantAuditor(
        address auditor,
        uint256 revocations,
        uint32 run,
        Carries[] calldata carries
    ) external onlyEmployer {
        _checkGrant(auditor, revocations);
        uint32 workersPaid = _runs[run].workersPaid;
        require(workersPaid != 0, EmptyRun(run));
        eint[] memory sums = _recallRun(run);
        eint[7] memory figures;
        require(carries.length == figures.length, LengthMismatch());
        for (uint256 i; i < figures.length; ++i) {
            figures[i] = _disclose(sums[i], carries[i], auditor);
        }
        runDisclosedAt[auditor][run] = block.number;
        _noteDisclosure(address(this));
        emit AuditorGranted(auditor, run, workersPaid, figures);
    }

    /// @notice Lets the employer read `taxesOf` these workers, each as one list, to find the carries for a tax
    /// authority. They are sums of its own salaries and bonuses, and no advance enters them.
    function prepareTaxes(uint16 year_, address[] calldata workers) external onlyEmployer {
        _checkBatch(workers.length);
        for (uint256 i; i < workers.length; ++i) {
            Veil.allowReadForever(_paidTaxes(workers[i], year_), employer);
        }
    }

    /// @notice Lets a tax authority read these workers' gross pay and three taxes for a year, as
    /// they now stand.
    /// @param carries Four for each worker, in the order of `taxesOf`.
    function grantTaxAuthority(
        address authority,
        uint256 revocations,
        uint16 year_,
        address[] calldata workers,
        Carries[] calldata carries
    ) external onlyEmployer {
        _checkGrant(authority, revocations);
        _checkBatch(workers.length);
        require(carries.length == 4 * workers.length, LengthMismatch());
        for (uint256 i; i < workers.length; ++i) {
            eint[] memory sums = _paidTaxes(workers[i], year_);
            eint[4] memory figures;
            for (uint256 j; j < figures.length; ++j) {
                figures[j] = _disclose(sums[j], carries[4 * i + j], authority);
            }
            taxesDisclosedAt[authority][workers[i]][year_] = block.number;
            _noteDisclosure(workers[i]);
            emit TaxAuthorityGranted(authority, workers[i], year_, figures);
        }
    }

    /// @notice Withdraws what an auditor or a tax authority was granted, and voids grants on their way.
    function revokeAccess(address reader) external onlyEmployer {
        ++revocationsOf[reader];
        eint[] storage handles = _disclosed[reader];
        for (uint256 i; i < MAX_REVOKED_AT_ONCE && handles.length != 0; ++i) {
            handles[handles.length - 1].revoke(reader);
            handles.pop();
        }
        _noteDisclosure(address(this));
        emit AccessRevoked(reader, handles.length);
    }

    /// @notice How many grants to `reader` are left to revoke.
    function disclosedTo(address reader) external view returns (uint256) {
        return _disclosed[reader].length;
    }

    /// @notice Where a client finds events without searching the ledger. For a worker, the blocks
    /// of its `TaxAuthorityGranted`. For this contract, those of `AuditorGranted` and `AccessRevoked`.
    /// A block is listed once for each event.
    function disclosureBlocks(address subject) external view returns (uint64[] memory) {
        return _disclosureBlocks[subject];
    }

    function _noteDisclosure(address subject) private {
        _disclosureBlocks[subject].push(uint64(block.number));
    }

    /// @dev A pay batch or a reorganization may have changed the sum since the employer opened it.
    function _disclose(eint sum, Carries calldata carries, address reader)
        private
        returns (eint figure)
    {
        require(eint.unwrap(carries.sum) == eint.unwrap(sum), StaleCarries());
        figure = Unchecked.normalize(sum, carries.inputs).allowRead(reader);
        _disclosed[reader].push(figure);
    }

    /// @dev `taxesOf`, ready for use.
    function _paidTaxes(address account, uint16 year_) private returns (eint[] memory sums) {
        require(taxesOf(account, year_)[0].isInitialized(), NotPaidInYear(account, year_));
        eint[] memory all = _recallSums(account, year_);
        sums = new eint[](4);
        (sums[0], sums[1], sums[2], sums[3]) = (all[1], all[2], all[3], all[4]);
    }

    /// @dev What insiders may read is granted for ever, so a revocation would only seem to work.
    function _checkGrant(address reader, uint256 revocations) private view {
        require(revocations == revocationsOf[reader], RevokedMeanwhile());
        bool isInsider = reader == employer || reader == address(this)
            || _workers[reader].salary.isInitialized();
        require(!isInsider, NotAnOutsider(reader));
    }
}
