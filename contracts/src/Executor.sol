// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Checkpoints} from "./Checkpoints.sol";
import {IAppRegistry, IDecryption} from "./Veil.sol";
import {ProgramRuns} from "./executor/ProgramRuns.sol";
import {ReadAccess} from "./executor/ReadAccess.sol";
import {Registrar} from "./executor/Registrar.sol";
import {TableRuns} from "./executor/TableRuns.sol";
import {Module} from "./upgrades/Module.sol";
import {Proxy} from "./upgrades/Proxy.sol";
import {Releases} from "./upgrades/Releases.sol";
import {Upgradeable} from "./upgrades/Upgradeable.sol";

/// @title Symbolic execution of encrypted arithmetic
/// @notice It computes nothing. It names the results of programs and tables, keeps the access list,
/// and tells the operators what to do.
/// @dev It is a `Proxy` for the name "executor", and this is all that it answers to. It is too large
/// for one contract, so it is deployed as the modules below, from the last to the first.
abstract contract Executor is ProgramRuns, TableRuns, ReadAccess, Registrar {}

/// @dev All that a payday calls.
contract ExecutorRuns is ProgramRuns, TableRuns, Module {
    constructor(bytes32 next) Module(next) {}
}

contract ExecutorViews is ReadAccess, Registrar, Upgradeable, Module {
    constructor(bytes32 next) Module(next) {}

    /// @param arguments The registrar and the checkpoints. Then the app registry if the network has an
    /// executor already, and else zero.
    function _initialize(address, Releases, bytes calldata arguments) internal override {
        address key;
        (key, checkpoints, _registry) = abi.decode(arguments, (address, Checkpoints, IAppRegistry));
        deployedAt = uint64(block.number);
        if (address(_registry) != address(0)) {
            (_hasFirst, _first) = (true, IDecryption(_registry.decryption()).executor());
            _proxyCodeHash = keccak256(type(Proxy).creationCode);
        }
        _seatRegistrar(key);
    }
}
