// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Rosters} from "./committees/Rosters.sol";

/// @title The executor's registrar, whose key the key nodes can replace
/// @notice The executor names its registrar for good, so it names this. There is no delay, since a
/// registrar decides only priority, and a thief of its key does harm for as long as it counts.
contract Registrar {
    Rosters public immutable committees;
    address public registrarKey;
    /// @notice How often the key has been replaced.
    uint32 public replacements;
    mapping(uint32 replacements => mapping(address keyNode => address)) public nomineeOf;

    event Nominated(address indexed keyNode, address indexed key);
    event Replaced(address indexed key);

    error NotRegistrar(address account);
    error NotKeyNode(address account);
    error StaleNomination(uint32 replacements);
    error NoNominee();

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
    /// sitting key nodes name it.
    /// @param seen The `replacements` so far, so that a nomination that was held up cannot count later.
    function nominate(address key, uint32 seen) external {
        require(committees.roleOf(msg.sender) == Rosters.Role.KeyNode, NotKeyNode(msg.sender));
        require(key != address(0), NoNominee());
        if (key == registrarKey) {
            delete nomineeOf[seen][msg.sender];
            return;
        }
        require(seen == replacements, StaleNomination(replacements));
        nomineeOf[seen][msg.sender] = key;
        emit Nominated(msg.sender, key);

        (, Rosters.Ceremony memory keyNodes) = committees.sitting();
        uint256 count;
        for (uint256 i; i < keyNodes.roster.members.length; ++i) {
            if (nomineeOf[seen][keyNodes.roster.members[i]] == key) ++count;
        }
        if (count < keyNodes.roster.threshold) return;
        (registrarKey, replacements) = (key, seen + 1);
        emit Replaced(key);
    }
}
