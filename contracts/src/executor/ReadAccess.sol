// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Debt} from "../lib/Debt.sol";
import {Reads} from "../lib/Reads.sol";
import {Header, RowProof, Tables} from "../lib/Tables.sol";
import {Loans} from "./Loans.sol";
import {PermanentGrants} from "./PermanentGrants.sol";
import {RowGrants} from "./RowGrants.sol";

/// @title Who may read what
/// @notice On an upgraded network each answer covers the first executor's grants too.
abstract contract ReadAccess is PermanentGrants {
    struct Access {
        bool isAllowed;
        /// @dev Allowed by the reader's permanent grants alone.
        bool isPermanent;
        /// @dev Anyone may read every one of the handles.
        bool isPublic;
        /// @dev One for each handle, or none if the read is not allowed.
        Grantor[] grantors;
    }

    /// @notice Lets the caller use, until the transaction ends, steps of its own table that it has
    /// not kept. They must be granted by the table's rule, since operators vote for no others.
    function recallRows(Header memory header, bytes32[] calldata handles) external {
        bytes23 id = Tables.id(header, _domain());
        (uint32 app,,, Debt debt) = _tables[id].head();
        uint256 shown = header.kept | header.rowGrants | header.readerGrants;
        for (uint256 i; i < handles.length; ++i) {
            bool isShown = Tables.has(header, id, handles[i], shown);
            require(
                app != 0 && header.app == msg.sender && isShown, NotAllowed(handles[i], msg.sender)
            );
        }
        Loans.setAbsent(handles, msg.sender, Loans.create(debt, 0));
    }

    /// @notice All zeros for a table that was never run. Its `TableRan` is in that block.
    function tableOf(bytes23 id)
        external
        view
        returns (address app, uint64 blockNumber, uint8 rows)
    {
        uint32 number;
        (number, blockNumber, rows,) = _tables[id].head();
        app = _appNumbered[number];
    }

    function isPublic(bytes32 handle) public view returns (bool) {
        return
            _publisherOf(handle) != address(0) || _hasFirst && ReadAccess(_first).isPublic(handle);
    }

    /// @notice The contract that granted `reader` this very list for ever, or zero. It could use
    /// every handle of the list at the time, which `canUse` does not show for a kept list.
    function appThatGranted(address reader, bytes32[] calldata list)
        public
        view
        returns (address app)
    {
        app = _permanent[_key(reader, list)];
        if (app == address(0) && _hasFirst) app = ReadAccess(_first).appThatGranted(reader, list);
    }

    /// @notice Whether `account` may decrypt `handle` without showing a list.
    function canRead(bytes32 handle, address account) external view returns (bool) {
        (address app,, address publisher) = _grantOn(handle, account);
        return app != address(0) || publisher != address(0);
    }

    /// @notice Whether `reader` may decrypt all of `handles`, and on whose account.
    /// @dev Loans and kept lists do not count: they leave no event that could justify a release.
    /// @param grants Lists that `reader` may have been granted for ever. One that it was not counts
    /// for nothing. A list of one handle, and `handles` itself, need not be shown. A table's
    /// grant is shown as two lists, which `RowGrants` describes.
    function accessOf(address reader, bytes32[] calldata handles, bytes32[][] calldata grants)
        external
        view
        returns (Access memory access)
    {
        if (!Reads.isWellFormed(handles, grants)) return access;
        address[] memory apps = new address[](handles.length);
        if (handles.length > 1) _cover(apps, reader, handles, handles);
        for (uint256 i; i < grants.length; ++i) {
            if (i + 1 < grants.length && RowGrants.isHead(grants[i])) {
                _coverByRule(apps, reader, handles, grants[i], grants[i + 1]);
                ++i;
            } else {
                _cover(apps, reader, handles, grants[i]);
            }
        }

        return _complete(apps, reader, handles);
    }

    /// @dev Looks for another grant of each handle that no list covers.
    function _complete(address[] memory apps, address reader, bytes32[] calldata handles)
        private
        view
        returns (Access memory none)
    {
        address[] memory publishers = new address[](apps.length);
        (bool arePermanent, bool arePublic) = (true, true);
        for (uint256 i; i < apps.length; ++i) {
            if (apps[i] != address(0)) {
                arePublic = arePublic && isPublic(handles[i]);
                continue;
            }
            bool isPermanent;
            (apps[i], isPermanent, publishers[i]) = _grantOn(handles[i], reader);
            if (apps[i] == address(0) && publishers[i] == address(0)) return none;
            arePermanent = arePermanent && isPermanent;
            arePublic = arePublic && publishers[i] != address(0);
        }
        // No grant may get the request that all share taken as one that is not public.
        if (reader == Reads.ANYONE && !arePublic) return none;
        return Access(true, arePermanent, arePublic, _grantorsOf(apps, publishers));
    }

    /// @dev Anyone can add public handles to a read of its own, so those are charged to whoever
    /// granted the rest. Their publishers must still have a quota for the read to be covered.
    /// @param apps For each handle, the contract that granted it, or zero if it is only public.
    function _grantorsOf(address[] memory apps, address[] memory publishers)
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
            grantors[i] = grantorOf(publishers[i]);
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
        address app = appThatGranted(reader, list);
        if (app == address(0)) return;
        for (uint256 i; i < handles.length; ++i) {
            if (apps[i] == address(0) && Reads.contains(list, handles[i])) apps[i] = app;
        }
    }

    /// @dev The same for a table's rule.
    function _coverByRule(
        address[] memory apps,
        address reader,
        bytes32[] calldata handles,
        bytes32[] calldata head,
        bytes32[] calldata shapes
    ) private view {
        (Header memory header, RowProof memory proof) = RowGrants.decode(head, shapes);
        bytes23 id = Tables.id(header, _domain());
        if (_tables[id].words[0] == 0) return;
        for (uint256 i; i < handles.length; ++i) {
            if (apps[i] == address(0) && Tables.grants(header, id, reader, handles[i], proof)) {
                apps[i] = header.app;
            }
        }
    }

    /// @dev The contract that granted `reader` this one handle and the one that made it public, or zeros.
    function _grantOn(bytes32 handle, address reader)
        private
        view
        returns (address app, bool isPermanent, address publisher)
    {
        app = _permanent[keccak256(abi.encodePacked(reader, handle))];
        (isPermanent, publisher) = (app != address(0), _publisherOf(handle));
        if (!isPermanent) app = _holdings[handle][reader].firstGrantor;
        if (!_hasFirst || Tables.isInTable(handle)) return (app, isPermanent, publisher);

        bytes32[] memory only = new bytes32[](1);
        only[0] = handle;
        Access memory old = ReadAccess(_first).accessOf(reader, only, new bytes32[][](0));
        if (!old.isAllowed) return (app, isPermanent, publisher);
        // The first executor names no contract, so that one's sponsor has to stand for it.
        address sponsor = old.grantors[0].account;
        if (old.isPublic && publisher == address(0)) publisher = sponsor;
        if (old.isPermanent && !isPermanent) return (sponsor, true, publisher);
        if (app == address(0) && !old.isPublic) app = sponsor;
    }

    /// @dev In this executor alone. A table's checks are public by themselves.
    function _publisherOf(bytes32 handle) private view returns (address) {
        // forge-lint: disable-next-line(unsafe-typecast)
        bytes23 id = bytes23(handle);
        if (!Tables.isInTable(handle) || !_tables[id].hasCheck(handle)) return _publishers[handle];
        (uint32 number,,,) = _tables[id].head();
        return _appNumbered[number];
    }
}
