// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Approvals} from "./Approvals.sol";
import {Credit} from "./Credit.sol";
import {Disclosures} from "./Disclosures.sol";
import {Founding} from "./Founding.sol";
import {Payments} from "./Payments.sol";
import {Reversals} from "./Reversals.sol";
import {Staffing} from "./Staffing.sol";
import {Treasury} from "./Treasury.sol";
import {Views} from "./Views.sol";
import {WorkerKeys} from "./WorkerKeys.sol";

/// @title One firm's confidential payroll
/// @notice A firm is a `Proxy` for the name "payroll", and this is all that it answers to. It is too
/// large for one contract, so it is deployed as the modules below, from the last to the first.
abstract contract Firm is
    Founding,
    Approvals,
    Payments,
    Views,
    Credit,
    Treasury,
    Staffing,
    Disclosures,
    Reversals,
    WorkerKeys
{}

/// @title A part of a firm's code, which passes every call that it does not know to the next
/// @dev The first module's code names all the others, so releasing it releases them at once.
abstract contract Module {
    address private immutable _next;

    error UnknownFunction();

    /// @param next Zero for the last module.
    constructor(address next) {
        _next = next;
    }

    fallback() external {
        address next = _next;
        require(next.code.length != 0, UnknownFunction());
        assembly {
            calldatacopy(0, 0, calldatasize())
            let succeeded := delegatecall(gas(), next, 0, calldatasize(), 0, 0)
            returndatacopy(0, 0, returndatasize())
            if iszero(succeeded) { revert(0, returndatasize()) }
            return(0, returndatasize())
        }
    }
}

contract FirmOffice is Founding, Approvals, Treasury, Module {
    constructor(address next) Module(next) {}
}

contract FirmPayments is Payments, Reversals, Module {
    constructor(address next) Module(next) {}
}

contract FirmViews is Views, Module {
    constructor(address next) Module(next) {}
}

contract FirmStaff is Credit, Staffing, Module {
    constructor(address next) Module(next) {}
}

contract FirmReaders is Disclosures, WorkerKeys, Module {
    constructor(address next) Module(next) {}
}
