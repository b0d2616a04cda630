// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {eint} from "../Veil.sol";
import {Header, Table} from "./Tables.sol";

/// @notice The part of the Executor that the library calls.
interface IExecutor {
    function run(
        bytes calldata code,
        bytes calldata operands,
        bytes[] calldata inputs,
        bool isSponsored
    ) external returns (bytes memory);
    function runTable(Table calldata table, bool isSponsored)
        external
        returns (bytes23 id, bytes memory shapes);
    function shareTables(address account) external;
    function keptOf(bytes23 id, uint8 row, uint8 first, uint8 count)
        external
        view
        returns (eint[] memory);
    function recallRows(Header calldata header, eint[] calldata handles) external;
    function hasKept(address app, bytes32 name) external view returns (bool);
    function input(bytes calldata data, address sender, uint8 limbs) external returns (bytes32);
    function constantOf(uint64 value) external returns (bytes32);
    function add(bytes32 a, bytes32 b) external returns (bytes32);
    function sub(bytes32 a, bytes32 b) external returns (bytes32);
    function neg(bytes32 a) external returns (bytes32);
    function mul(bytes32 a, uint16 k) external returns (bytes32);
    function fold(bytes32 a) external returns (bytes32);
    function markAwaited(bytes32 a) external;
    function keep(bytes32 name, eint[] calldata handles) external;
    function recall(bytes32 name, eint[] calldata handles) external;
    function nameSponsor(address sponsor) external;
    function allowReadForever(eint[] calldata handles, address reader) external;
    function allow(bytes32 handle, address account) external;
    function allowRead(bytes32 handle, address account) external;
    function allowTransient(bytes32 handle, address account) external;
    function revoke(bytes32 handle, address account) external;
    function makePublic(bytes32 handle) external;
    function canUse(bytes32 handle, address account) external view returns (bool);
    function isPublic(bytes32 handle) external view returns (bool);
}

/// @notice The part of the Decryption contract that the library calls.
interface IDecryption {
    function executor() external view returns (address);
    function hasTables() external view returns (bool);
    function checkSignatures(bytes32 handle, int256 value, bytes calldata signatures) external view;
}

/// @notice The part of the AppRegistry that the library calls.
interface IAppRegistry {
    function decryption() external view returns (address);
    function originOf(address app) external view returns (address creator, bytes32 codeHash);
}
