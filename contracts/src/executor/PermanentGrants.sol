// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Reads} from "../lib/Reads.sol";
import {AccessList} from "./AccessList.sol";

/// @title The grants that nobody can revoke
/// @notice A permanent grant covers a list of handles in one slot, so whoever checks it must be
/// shown the list. Once final it holds at every later block of every fork.
/// @dev Both of the executor's modules end their variables with these. A later release only appends.
abstract contract PermanentGrants is AccessList {
    mapping(bytes32 readerAndList => address grantor) internal _permanent;
    mapping(bytes32 handle => address) internal _publishers;

    /// @param app The contract that granted, for which `grantor` is charged.
    event GrantedForever(address indexed reader, address app, Grantor grantor, bytes32[] handles);
    event MadePublic(bytes32 handle);

    error ListOutOfRange(uint256 length);

    /// @notice Lets `reader` decrypt `handles`, for ever.
    function allowReadForever(bytes32[] calldata handles, address reader) external {
        require(Reads.fits(handles), ListOutOfRange(handles.length));
        for (uint256 i; i < handles.length; ++i) {
            _requireUse(handles[i]);
        }
        bytes32 key = _key(reader, handles);
        if (_permanent[key] != address(0)) return;
        _permanent[key] = msg.sender;
        emit GrantedForever(reader, msg.sender, grantorOf(msg.sender), handles);
    }

    /// @notice Lets anyone decrypt `handle`, for ever. It lets nobody compute on it.
    function makePublic(bytes32 handle) external {
        _requireUse(handle);
        if (_publishers[handle] != address(0)) return;
        _publishers[handle] = msg.sender;
        emit MadePublic(handle);
    }

    function _key(address reader, bytes32[] calldata list) internal pure returns (bytes32) {
        return keccak256(abi.encodePacked(reader, list));
    }
}
