// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Rosters} from "../../src/committees/Rosters.sol";
import {Network} from "./Network.sol";
import {vm} from "./Test.sol";

/// @dev Plays the key nodes' part in changes and ceremonies. The contract looks at no cryptography.
abstract contract Council is Network {
    uint160 private _newcomers;

    function _sitting(Rosters.Role role) internal view returns (Rosters.Roster memory) {
        (Rosters.Roster memory operators, Rosters.Ceremony memory last) = committees.sitting();
        return role == Rosters.Role.Operator ? operators : last.roster;
    }

    /// @dev Gives `count` seats, from `first` on, to newcomers who have registered.
    function _replace(Rosters.Role role, uint256 first, uint256 count)
        internal
        returns (Rosters.Change memory change)
    {
        Rosters.Roster memory roster = _sitting(role);
        (change.role, change.members, change.threshold) = (role, roster.members, roster.threshold);
        for (uint256 seat = first; seat < first + count; ++seat) {
            change.members[seat] = address(0x1000 + ++_newcomers);
            vm.prank(change.members[seat]);
            committees.register(bytes32(uint256(0x1000 + _newcomers)), "https://newcomer.example");
        }
    }

    function _approve(Rosters.Change memory change, uint256 first, uint256 count) internal {
        (bytes32 id, address[] memory nodes) =
            (committees.idOf(change), _sitting(Rosters.Role.KeyNode).members);
        for (uint256 seat = first; seat < first + count; ++seat) {
            vm.prank(nodes[seat]);
            committees.approve(id, change);
        }
    }

    function _enact(Rosters.Change memory change) internal {
        _approve(change, 0, _sitting(Rosters.Role.KeyNode).threshold);
        vm.warp(committees.readyAt());
        committees.execute();
    }

    function _dealing(uint256 dealer) internal view returns (bytes memory dealing) {
        Rosters.Roster memory next = committees.ceremonyOf(committees.serial()).roster;
        dealing = new bytes(32 * uint256(next.threshold) + 1_904 * next.members.length);
        for (uint256 i; i < dealing.length; i += 97) {
            dealing[i] = bytes1(uint8(dealer + i));
        }
    }

    function _deal(uint256 first, uint256 count) internal {
        uint32 serial = committees.serial();
        address[] memory nodes =
        committees.ceremonyOf(committees.ceremonyOf(serial).previous).roster.members;
        for (uint256 seat = first; seat < first + count; ++seat) {
            bytes memory dealing = _dealing(seat);
            vm.prank(nodes[seat]);
            committees.deal(serial, dealing);
        }
    }

    function _keys(bytes32 networkKey, bytes32 firstShare) internal view returns (bytes memory) {
        uint256 size = committees.ceremonyOf(committees.serial()).roster.members.length;
        return bytes.concat(networkKey, firstShare, new bytes(32 * (size - 1)));
    }

    function _confirm(bytes memory keys, uint256 first, uint256 count) internal {
        uint32 serial = committees.serial();
        address[] memory nodes = committees.ceremonyOf(serial).roster.members;
        for (uint256 seat = first; seat < first + count; ++seat) {
            vm.prank(nodes[seat]);
            committees.confirm(serial, keys);
        }
    }

    function _holdCeremony() internal {
        _deal(0, 9);
        _confirm(_keys("key", bytes32(uint256(committees.serial()))), 0, 9);
    }
}
