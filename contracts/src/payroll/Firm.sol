// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Module} from "../upgrades/Module.sol";
import {Carried} from "./Carried.sol";
import {Collecting} from "./Collecting.sol";
import {Credit} from "./Credit.sol";
import {Disclosures} from "./Disclosures.sol";
import {EarlierSums} from "./EarlierSums.sol";
import {Founding} from "./Founding.sol";
import {Fundings} from "./Fundings.sol";
import {Links} from "./Links.sol";
import {Memos} from "./Memos.sol";
import {Movements} from "./Movements.sol";
import {Offices} from "./Offices.sol";
import {Payments} from "./Payments.sol";
import {Records} from "./Records.sol";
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
    Records,
    EarlierSums,
    Secrets,
    Carried,
    Memos,
    Movements,
    Links,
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

contract FirmOffice is Founding, Offices, Module {
    constructor(bytes32 next) Module(next) {}
}

contract FirmPayments is Payments, Module {
    constructor(bytes32 next) Module(next) {}
}

contract FirmMoney is Fundings, Module {
    constructor(bytes32 next) Module(next) {}
}

contract FirmReaders is Disclosures, Collecting, Module {
    constructor(bytes32 next) Module(next) {}
}

contract FirmViews is Views, Secrets, Carried, Memos, Movements, Links, Module {
    constructor(bytes32 next) Module(next) {}
}

contract FirmRecords is Records, EarlierSums, Module {
    constructor(bytes32 next) Module(next) {}
}

contract FirmStaff is Credit, Staffing, Reserves, Module {
    constructor(bytes32 next) Module(next) {}
}

contract FirmCorrections is Reversals, Module {
    constructor(bytes32 next) Module(next) {}
}

contract FirmKeys is Reissues, WorkerKeys, Module {
    constructor(bytes32 next) Module(next) {}
}
