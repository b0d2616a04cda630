// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {IAppRegistry} from "../Veil.sol";
import {Releases} from "./Releases.sol";

/// @title How one proxy knows what code another runs
library Proxies {
    // Where the deployed code of `Proxy` has its two immutables.
    uint256 private constant RELEASES_OFFSET = 70;
    uint256 private constant NAME_OFFSET = 30;

    /// @notice Whether `account` has only ever run what `releases` has under `name`.
    /// @dev Its code alone would not say what a constructor had put in its storage.
    /// @param registry The one that created the caller, which must itself be a `Proxy`.
    function isGenuine(address account, IAppRegistry registry, Releases releases, bytes32 name)
        internal
        view
        returns (bool)
    {
        (, bytes32 madeFrom) = registry.originOf(account);
        (, bytes32 proxy) = registry.originOf(address(this));
        return madeFrom == proxy && nameOf(account, releases) == name;
    }

    /// @notice The name under which a `Proxy` runs the code of `releases`. Zero if it runs another's.
    function nameOf(address proxy, Releases releases) internal view returns (bytes32) {
        bool isOurs = uint256(_wordAt(proxy, RELEASES_OFFSET)) == uint160(address(releases));
        return isOurs ? _wordAt(proxy, NAME_OFFSET) : bytes32(0);
    }

    /// @notice Whose code the caller runs. It is zero until the caller's constructor has ended.
    function ownReleases() internal view returns (Releases) {
        return Releases(address(uint160(uint256(_wordAt(address(this), RELEASES_OFFSET)))));
    }

    function _wordAt(address account, uint256 offset) private view returns (bytes32 word) {
        assembly ("memory-safe") {
            extcodecopy(account, 0, offset, 32)
            word := mload(0)
        }
    }
}
