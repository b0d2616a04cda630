// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Restores} from "./Restores.sol";

/// @notice Who controls an account, who may take over, and which keys read for it.
/// @dev `crates/protocol/src/account.rs` describes each field. No contract uses this format yet.
struct Entry {
    address controller;
    address spare;
    Reader[] readers;
}

struct Reader {
    address key;
    address app;
    uint64 expiresAt;
    uint64 restoreMark;
}

/// @title What follows from an account's entry
library Entries {
    /// @notice An entry allows reads until this many blocks after the one that replaced it,
    /// and only of what was granted before that one.
    uint256 internal constant REMOVAL_BLOCKS = 40;

    /// @notice All that a key node keeps of an entry.
    function hash(Entry memory entry) internal pure returns (bytes32) {
        return keccak256(abi.encode(entry));
    }

    /// @notice Whether `key` may now read what `app` has granted to the account.
    /// @param replacedIn The block that last replaced the entry, or zero if it is the present one.
    function letsRead(
        Entry memory entry,
        uint256 replacedIn,
        uint256 grantedIn,
        address key,
        address app
    ) internal view returns (bool) {
        bool hasEnded = replacedIn != 0
            && (grantedIn >= replacedIn || block.number >= replacedIn + REMOVAL_BLOCKS);
        if (hasEnded || key == address(0)) return false;
        for (uint256 i; i < entry.readers.length; ++i) {
            if (entry.readers[i].key == key && _reads(entry.readers[i], app)) return true;
        }
        return key == entry.controller;
    }

    function _reads(Reader memory reader, address app) private view returns (bool) {
        return (reader.app == address(0) || reader.app == app)
            && (reader.expiresAt == 0 || block.timestamp < reader.expiresAt)
            && reader.restoreMark == Restores.mark();
    }
}
