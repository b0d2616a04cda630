// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Reads} from "../lib/Reads.sol";
import {AccessList} from "./AccessList.sol";
import {Quotas} from "./Quotas.sol";

/// @title The grants that nobody can revoke, and who may read what
/// @notice A permanent grant covers a list of handles in one slot, so whoever checks it must be
/// shown the list. Once final it holds at every later block of every fork.
abstract contract ReadAccess is AccessList, Quotas {
    struct Access {
        bool isAllowed;
        /// @dev Allowed by the reader's permanent grants alone.
        bool isPermanent;
        /// @dev Anyone may read every one of the handles.
        bool isPublic;
        /// @dev One for each handle, or none if the read is not allowed.
        Grantor[] grantors;
    }

    mapping(bytes32 readerAndList => address grantor) private _permanent;
    mapping(bytes32 handle => address) private _publisherOf;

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
        if (isPublic(handle)) return;
        _publisherOf[handle] = msg.sender;
        emit MadePublic(handle);
    }

    function isPublic(bytes32 handle) public view returns (bool) {
        return _publisherOf[handle] != address(0);
    }

    /// @notice The contract that granted `reader` this very list for ever, or zero. It could use
    /// every handle of the list at the time, which `canUse` does not show for a kept list.
    function appThatGranted(address reader, bytes32[] calldata list)
        external
        view
        returns (address)
    {
        return _permanent[_key(reader, list)];
    }

    /// @notice Whether `account` may decrypt `handle` without showing a list.
    function canRead(bytes32 handle, address account) external view returns (bool) {
        (address app,) = _grantOn(handle, account);
        return app != address(0) || isPublic(handle);
    }

    /// @notice Whether `reader` may decrypt all of `handles`, and on whose account.
    /// @dev Loans and kept lists do not count: they leave no event that could justify a release.
    /// @param grants Lists that `reader` may have been granted for ever. One that it was not counts
    /// for nothing. A list of one handle, and `handles` itself, need not be shown.
    function accessOf(address reader, bytes32[] calldata handles, bytes32[][] calldata grants)
        external
        view
        returns (Access memory access)
    {
        if (!Reads.isWellFormed(handles, grants)) return access;
        address[] memory apps = new address[](handles.length);
        if (handles.length > 1) _cover(apps, reader, handles, handles);
        for (uint256 i; i < grants.length; ++i) {
            _cover(apps, reader, handles, grants[i]);
        }

        (bool arePermanent, bool arePublic) = (true, true);
        for (uint256 i; i < handles.length; ++i) {
            if (apps[i] == address(0)) {
                bool isPermanent;
                (apps[i], isPermanent) = _grantOn(handles[i], reader);
                if (apps[i] == address(0) && !isPublic(handles[i])) return access;
                arePermanent = arePermanent && isPermanent;
            }
            arePublic = arePublic && isPublic(handles[i]);
        }
        // No grant may get the request that all share taken as one that is not public.
        if (reader == Reads.ANYONE && !arePublic) return access;
        return Access(true, arePermanent, arePublic, _grantorsOf(handles, apps));
    }

    /// @dev Anyone can add public handles to a read of its own, so those are charged to whoever
    /// granted the rest. Their publishers must still have a quota for the read to be covered.
    /// @param apps For each handle, the contract that granted it, or zero if it is only public.
    function _grantorsOf(bytes32[] calldata handles, address[] memory apps)
        private
        view
        returns (Grantor[] memory grantors)
    {
        grantors = new Grantor[](apps.length);
        address charged;
        for (uint256 i; i < apps.length; ++i) {
            if (apps[i] == address(0)) continue;
            grantors[i] = i != 0 && apps[i] == apps[i - 1] ? grantors[i - 1] : grantorOf(apps[i]);
            if (charged == address(0)) charged = grantors[i].account;
        }
        for (uint256 i; i < apps.length; ++i) {
            if (apps[i] != address(0)) continue;
            grantors[i] = grantorOf(_publisherOf[handles[i]]);
            if (charged != address(0)) grantors[i].account = charged;
        }
    }

    /// @dev If `list` was granted to `reader`, notes its grantor for each of `handles` that it has.
    function _cover(
        address[] memory apps,
        address reader,
        bytes32[] calldata handles,
        bytes32[] calldata list
    ) private view {
        address app = _permanent[_key(reader, list)];
        if (app == address(0)) return;
        for (uint256 i; i < handles.length; ++i) {
            if (apps[i] == address(0) && Reads.contains(list, handles[i])) apps[i] = app;
        }
    }

    /// @dev The contract that granted `reader` this one handle, or zero.
    function _grantOn(bytes32 handle, address reader)
        private
        view
        returns (address app, bool isPermanent)
    {
        app = _permanent[keccak256(abi.encodePacked(reader, handle))];
        if (app != address(0)) return (app, true);
        return (_holdings[handle][reader].firstGrantor, false);
    }

    function _key(address reader, bytes32[] calldata list) private pure returns (bytes32) {
        return keccak256(abi.encodePacked(reader, list));
    }
}
