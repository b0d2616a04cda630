// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {eint} from "../Veil.sol";
import {PayRuns} from "./payroll/PayRuns.sol";

/// @title One firm's confidential payroll
/// @notice Created by the employer through the app registry, and written only against the Veil
/// library. `Staff` holds the terms, `Advances` the credit and `PayRuns` the payments. This file
/// adds what outsiders may see.
contract Payroll is PayRuns {
    /// @notice Keeps a revocation within a block's gas, however much was disclosed.
    uint256 public constant MAX_REVOKED_AT_ONCE = 2_000;

    /// @dev The employer never names handles. It could otherwise revoke a worker's payslip, or the
    /// rights that this contract needs to go on paying.
    mapping(address reader => eint[]) private _disclosed;

    event AuditorGranted(address indexed auditor, uint32 indexed run);
    event TaxAuthorityGranted(address indexed authority, address[] workers);
    /// @param remaining How many handles the reader still holds. Call again until it is zero.
    event AccessRevoked(address indexed reader, uint256 remaining);

    error NotAnOutsider(address reader);
    error EmptyRun(uint32 run);
    error NeverPaid(address worker);

    /// @param decryption The network's Decryption contract.
    constructor(address decryption, Rates memory rates_, uint16 year_)
        PayRuns(decryption, rates_, year_)
    {}

    /// @notice Lets an auditor read a run's six totals and the treasury after it, as they now stand.
    function grantAuditor(address auditor, uint32 run) external onlyEmployer {
        _checkOutsider(auditor);
        require(_runs[run].workersPaid != 0, EmptyRun(run));
        eint[6] memory totals = _list(_runs[run].totals);
        for (uint256 i; i < totals.length; ++i) {
            _disclose(totals[i], auditor);
        }
        _disclose(_runs[run].treasury, auditor);
        emit AuditorGranted(auditor, run);
    }

    /// @notice Lets a tax authority read these workers' gross pay and three taxes for the year, as
    /// they now stand.
    function grantTaxAuthority(address authority, address[] calldata workers)
        external
        onlyEmployer
    {
        _checkOutsider(authority);
        _checkBatch(workers.length);
        for (uint256 i; i < workers.length; ++i) {
            Worker storage worker = _workers[workers[i]];
            require(worker.yearToDate.gross.isInitialized(), NeverPaid(workers[i]));
            _disclose(worker.yearToDate.gross, authority);
            _disclose(worker.yearToDate.federal, authority);
            _disclose(worker.yearToDate.state, authority);
            _disclose(worker.yearToDate.social, authority);
        }
        emit TaxAuthorityGranted(authority, workers);
    }

    /// @notice Withdraws what an auditor or a tax authority was granted.
    function revokeAccess(address reader) external onlyEmployer {
        eint[] storage handles = _disclosed[reader];
        for (uint256 i; i < MAX_REVOKED_AT_ONCE && handles.length != 0; ++i) {
            handles[handles.length - 1].revoke(reader);
            handles.pop();
        }
        emit AccessRevoked(reader, handles.length);
    }

    /// @notice How many grants to `reader` are left to revoke.
    function disclosedTo(address reader) external view returns (uint256) {
        return _disclosed[reader].length;
    }

    function _disclose(eint value, address reader) private {
        _disclosed[reader].push(value.allowRead(reader));
    }

    /// @dev Insiders hold grants from this contract already, and revoking would take those too.
    function _checkOutsider(address reader) private view {
        bool isInsider = reader == employer || reader == address(this)
            || _workers[reader].salary.isInitialized();
        require(!isInsider, NotAnOutsider(reader));
    }
}
