// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Rosters} from "./committees/Rosters.sol";
import {Restores} from "./lib/Restores.sol";

/// @title The executor's registrar, whose key the key nodes can replace
/// @notice The executor names its registrar for good, so it names this. There is no delay, since a
/// registrar decides only priority, and a thief of its key does harm for as long as it counts.
/// @dev It can never change, so every release of `Committees` must keep `roleOf` and `sitting`.
contract Registrar {
    Rosters public immutable committees;
    address public registrarKey;
    uint64 private _replacements;
    mapping(uint64 round => mapping(address keyNode => address)) public nomineeOf;

    event Nominated(address indexed keyNode, address indexed key);
    event Replaced(address indexed key);

    error NotRegistrar(address account);
    error NotKeyNode(address account);
    error StaleNomination(uint64 round);
    error InvalidNominee(address key);

    constructor(Rosters committees_, address key) {
        (committees, registrarKey) = (committees_, key);
    }

    /// @param executor Its address follows from this contract's, so the constructor cannot name it.
    function forward(address executor, bytes calldata data) external {
        require(msg.sender == registrarKey, NotRegistrar(msg.sender));
        (bool isDone, bytes memory reason) = executor.call(data);
        assembly ("memory-safe") {
            if iszero(isDone) { revert(add(reason, 32), mload(reason)) }
        }
    }

    /// @notice Replaces the caller's earlier nomination. `key` takes over once a threshold of the
    /// sitting key nodes name it. Naming the present key only takes the earlier one back.
    /// @param seen The `round`, so that a nomination that was held up cannot count later.
    function nominate(address key, uint64 seen) external {
        require(committees.roleOf(msg.sender) == Rosters.Role.KeyNode, NotKeyNode(msg.sender));
        if (key == registrarKey) {
            delete nomineeOf[round()][msg.sender];
            return;
        }
        require(key != address(0) && key != address(this), InvalidNominee(key));
        require(seen == round(), StaleNomination(round()));
        nomineeOf[seen][msg.sender] = key;
        emit Nominated(msg.sender, key);

        (, Rosters.Ceremony memory keyNodes) = committees.sitting();
        uint256 count;
        for (uint256 i; i < keyNodes.roster.members.length; ++i) {
            if (nomineeOf[seen][keyNodes.roster.members[i]] == key) ++count;
        }
        if (count < keyNodes.roster.threshold) return;
        registrarKey = key;
        ++_replacements;
        emit Replaced(key);
    }

    /// @notice Nominations count only in their own round. A replacement begins the next. So does a
    /// restore of the ledger, since a lost block may have taken any of them back.
    function round() public view returns (uint64) {
        return _replacements + Restores.mark();
    }
}
