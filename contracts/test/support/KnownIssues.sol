// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {vm} from "./Test.sol";

/// @dev For a test of an open bug, which fails once that is fixed.
abstract contract KnownIssues {
    error StillOpen();

    function assertFixed(bool isFixed) external pure {
        require(isFixed, StillOpen());
    }

    function _expectToFail(bool isFixed) internal {
        vm.expectPartialRevert(StillOpen.selector);
        this.assertFixed(isFixed);
    }
}
