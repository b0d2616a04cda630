// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Restores} from "../lib/Restores.sol";
import {Rosters} from "./Rosters.sol";

/// @title How an absent or lying operator's seat passes to a spare
/// @notice Each key node marks what it finds, and a threshold of marks make the swap. Operators have
/// no say. A swap keeps the quorum and the epoch, and voids no approval.
/// @dev `Committees` has no room for this, and delegates the calls that it does not know.
contract Spares is Rosters {
    /// @notice Who sits and who stands by, as of one block.
    struct Lineup {
        /// @dev It is another after any change of either list, and after a restore of the ledger.
        bytes32 id;
        uint32 swaps;
        Roster operators;
        /// @dev In the order in which they get seats.
        address[] spares;
        /// @dev By key node's seat. Those that no longer count are empty.
        Marks[] marks;
    }

    /// @notice Marks lapse, so that a key node which has died accuses nobody who has come back.
    uint256 public constant MARK_LIFETIME = 120;
    /// @notice After a restore every operator has to be started again by hand.
    uint256 public constant BLOCKS_AFTER_RESTORE = 3600;

    event Marked(address indexed keyNode, Marks marks);
    event Swapped(
        uint256 indexed seat, address indexed leaver, address indexed spare, bool hasLied
    );

    error StaleLineup();
    error InvalidExpiry();
    error JustRestored();

    /// @notice Replaces the caller's marks, and makes every swap that has a threshold of them.
    function mark(Marks calldata marks) external {
        require(roleOf[msg.sender] == Role.KeyNode, NotKeyNode(msg.sender));
        require(
            marks.expiresAt >= block.timestamp
                && marks.expiresAt <= block.timestamp + MARK_LIFETIME,
            InvalidExpiry()
        );
        require(
            Restores.mark() == 0 || block.number >= Restores.height() + BLOCKS_AFTER_RESTORE,
            JustRestored()
        );
        _marksOf[msg.sender] = marks;
        Lineup memory present = lineup();
        require(marks.lineup == present.id, StaleLineup());
        emit Marked(msg.sender, marks);
        if (_swapMarked(present)) _seat(present);
    }

    function lineup() public view returns (Lineup memory present) {
        (present.swaps, present.operators) = (swaps, _operators);
        present.spares = _withRole(_spares, Role.Spare);
        present.id = keccak256(abi.encode(swaps, _operators, present.spares, Restores.mark()));
        address[] storage keyNodes = _rosterOf(Role.KeyNode).members;
        present.marks = new Marks[](keyNodes.length);
        for (uint256 i; i < keyNodes.length; ++i) {
            Marks storage marks = _marksOf[keyNodes[i]];
            if (marks.lineup == present.id && marks.expiresAt >= block.timestamp) {
                present.marks[i] = marks;
            }
        }
    }

    /// @dev Liars go first. As in any change, a quorum stays.
    function _swapMarked(Lineup memory present) private returns (bool) {
        Roster memory operators = present.operators;
        uint256 needed = _rosterOf(Role.KeyNode).threshold;
        uint256 room = operators.members.length - operators.threshold;
        uint256 left = room;
        uint256 next;
        for (uint256 turn; turn < 2 * operators.members.length && left > 0; ++turn) {
            uint256 seat = turn % operators.members.length;
            (uint256 against, uint256 lying,) = _count(present.marks, seat);
            // More than may be bad, so an honest one holds the proof.
            bool hasLied = lying > present.marks.length - needed;
            if (against < needed || hasLied != (turn == seat)) continue;
            for (; next < present.spares.length; ++next) {
                (,, uint256 ready) = _count(present.marks, next);
                if (ready >= needed) break;
            }
            if (next == present.spares.length) break;
            _swap(seat, operators.members[seat], present.spares[next++], hasLied);
            --left;
        }
        return left < room;
    }

    function _swap(uint256 seat, address leaver, address spare, bool hasLied) private {
        _operators.members[seat] = spare;
        (roleOf[spare], roleOf[leaver]) = (Role.Operator, hasLied ? Role.None : Role.Spare);
        isBarred[leaver] = hasLied;
        ++swaps;
        emit Swapped(seat, leaver, spare, hasLied);

        // A change that waits for its delay must not undo the swap.
        if (_readyAt == 0 || _latest.role != Role.Operator) return;
        address[] storage scheduled = _latest.members;
        uint256 place = type(uint256).max;
        for (uint256 i; i < scheduled.length; ++i) {
            if (scheduled[i] == spare) return;
            if (scheduled[i] == leaver) place = i;
        }
        if (place < scheduled.length) scheduled[place] = spare;
    }

    /// @dev Those who were only absent go to the back of the line.
    function _seat(Lineup memory former) private {
        _spares = _withRole(former.spares, Role.Spare);
        address[] memory absent = _withRole(former.operators.members, Role.Spare);
        for (uint256 i; i < absent.length; ++i) {
            _spares.push(absent[i]);
        }
        _revise();
        emit Seated(Role.Operator, _operators.epoch, _operators.threshold, _operators.members);
    }

    /// @dev The key nodes that mark the seat at `index` at all, and as lying, and the spare as ready.
    function _count(Marks[] memory all, uint256 index)
        private
        pure
        returns (uint256 against, uint256 lying, uint256 ready)
    {
        for (uint256 i; i < all.length; ++i) {
            Marks memory marks = all[i];
            against += (marks.absent | marks.lying) >> index & 1;
            lying += marks.lying >> index & 1;
            ready += marks.ready >> index & 1;
        }
    }

    function _withRole(address[] memory accounts, Role role)
        private
        view
        returns (address[] memory found)
    {
        found = new address[](accounts.length);
        uint256 count;
        for (uint256 i; i < accounts.length; ++i) {
            if (roleOf[accounts[i]] == role) found[count++] = accounts[i];
        }
        assembly ("memory-safe") {
            mstore(found, count)
        }
    }
}
