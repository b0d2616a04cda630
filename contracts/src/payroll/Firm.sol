// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Carried} from "./Carried.sol";
import {Collecting} from "./Collecting.sol";
import {Credit} from "./Credit.sol";
import {Disclosures} from "./Disclosures.sol";
import {Founding} from "./Founding.sol";
import {Fundings} from "./Fundings.sol";
import {Memos} from "./Memos.sol";
import {Offices} from "./Offices.sol";
import {Payments} from "./Payments.sol";
import {Reissues} from "./Reissues.sol";
import {Reserves} from "./Reserves.sol";
import {Reversals} from "./Reversals.sol";
import {Secrets} from "./Secrets.sol";
import {Staffing} from "./Staffing.sol";
import {Views} from "./Views.sol";
import {WorkerKeys} from "./WorkerKeys.sol";

/// @title One firm's confidential payroll
/// @notice A firm is a `Proxy` for the name "payroll", and this is all that it answers to. It is too
/// large for one contract, so it is deployed as the modules below, from the last to the first.
abstract contract Firm is
    Founding,
    Offices,
    Payments,
    Views,
    Secrets,
    Carried,
    Memos,
    Credit,
    Fundings,
    Staffing,
    Reserves,
    Disclosures,
    Reversals,
    Reissues,
    WorkerKeys,
    Collecting
{
    /// @notice What the last module answers to a call that none of them knows.
    error UnknownFunction();
}

/// @title A part of a firm's code, which passes every call that it does not know to the next
/// @dev The first module's code names all the others, so releasing it releases them at once.
abstract contract Module {
    address private immutable _next;

    error UnknownFunction();

    /// @param next The hash of the next module's creation code and argument, or zero for the last. The
    /// same factory creates them all, with a salt of zero. So these hashes are the same on every network,
    /// and a client needs only the first to know where all the code must be.
    constructor(bytes32 next) {
        bytes32 hash = keccak256(abi.encodePacked(hex"ff", msg.sender, bytes32(0), next));
        _next = next == 0 ? address(0) : address(uint160(uint256(hash)));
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

contract FirmOffice is Founding, Offices, Module {
    constructor(bytes32 next) Module(next) {}
}

contract FirmPayments is Payments, Reversals, Module {
    constructor(bytes32 next) Module(next) {}
}

contract FirmViews is Views, Secrets, Carried, Memos, Module {
    constructor(bytes32 next) Module(next) {}
}

contract FirmMoney is Fundings, Module {
    constructor(bytes32 next) Module(next) {}
}

contract FirmStaff is Credit, Staffing, Reserves, Module {
    constructor(bytes32 next) Module(next) {}
}

contract FirmReaders is Disclosures, Reissues, Collecting, Module {
    constructor(bytes32 next) Module(next) {}
}

contract FirmKeys is WorkerKeys, Module {
    constructor(bytes32 next) Module(next) {}
}
