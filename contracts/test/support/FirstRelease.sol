// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {vm} from "./Test.sol";

/// @dev What tests ask of a firm of the first release.
interface OldFirm {
    struct Hire {
        address worker;
        bytes salary;
        bytes limit;
    }

    function hire(uint16 checkedNetRate, uint64 rehireUpTo, Hire[] calldata hires) external;
    function dismiss(address account) external;
    function termsVersion() external view returns (uint256);
}

function oldFirmsCode() view returns (bytes memory) {
    return vm.parseBytes(vm.readFile("released/b170554/Payroll.bin"));
}
