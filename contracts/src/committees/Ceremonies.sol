// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {CodeStore} from "../lib/CodeStore.sol";
import {Restores} from "../lib/Restores.sol";
import {Rosters} from "./Rosters.sol";

/// @title How key nodes get their shares
/// @notice Sitting ones deal to every new seat, whether it is present or not, and the epoch begins
/// once a threshold of the new ones confirm the same keys.
abstract contract Ceremonies is Rosters {
    using CodeStore for address[];

    uint256 private constant PARCEL_BYTES = 1_904;

    event Dealt(uint32 indexed serial, uint8 dealer);
    event Confirmed(uint32 indexed serial, address keyNode, bytes32 keysHash);

    error NoCeremony();
    error AlreadyDealt();
    error MalformedDealing();
    error DealingsMissing();
    error MalformedPublicKeys();
    error AnotherKey();

    /// @notice Anyone can verify a dealing, and those who confirm do. The ledger only orders them.
    function deal(uint32 serial_, bytes calldata dealing) external {
        Ceremony storage ceremony = _underWay(serial_);
        uint8 dealer = _seatOfSender(_ceremonies[ceremony.previous].roster);
        require(_dealings[serial_][dealer].length == 0, AlreadyDealt());
        Roster storage next = ceremony.roster;
        require(
            dealing.length == 32 * uint256(next.threshold) + PARCEL_BYTES * next.members.length,
            MalformedDealing()
        );
        _dealings[serial_][dealer].write(dealing);
        ceremony.dealers.push(dealer);
        emit Dealt(serial_, dealer);
    }

    /// @notice A new member's word on the keys that the first threshold of valid dealings give.
    function confirm(uint32 serial_, bytes calldata publicKeys_) external {
        Ceremony storage ceremony = _underWay(serial_);
        Ceremony storage previous = _ceremonies[ceremony.previous];
        Roster storage next = ceremony.roster;
        _seatOfSender(next);
        require(ceremony.dealers.length >= previous.roster.threshold, DealingsMissing());
        require(publicKeys_.length == 32 * (next.members.length + 1), MalformedPublicKeys());
        require(
            previous.publicKeys.length == 0 || bytes32(publicKeys_) == bytes32(previous.publicKeys),
            AnotherKey()
        );

        bytes32 keysHash = confirmationOf[serial_][msg.sender] = keccak256(publicKeys_);
        emit Confirmed(serial_, msg.sender, keysHash);
        if (!_agree(next, confirmationOf[serial_], keysHash)) return;
        _assignRoles(Role.KeyNode, next);
        (_keyEpoch, _isDealing) = (serial_, false);
        ceremony.publicKeys = publicKeys_;
    }

    /// @notice Whether the ceremony numbered `serial` is under way.
    function isDealing() public view returns (bool) {
        return _isDealing && !_isVoid();
    }

    /// @notice An upgraded network's epoch 0 has no dealers: the founding contracts have its dealings.
    function ceremonyOf(uint32 serial_) external view returns (Ceremony memory) {
        return _ceremonies[serial_];
    }

    /// @dev Every start of a key node rebuilds its share from these. They are in the state, and not
    /// in a log, because a ledger may prune old logs, and the key would be lost with them.
    function dealingOf(uint32 serial_, uint8 dealer) external view returns (bytes memory) {
        return _dealings[serial_][dealer].read();
    }

    /// @dev A new key is known to its dealers together, and takes as many as its own threshold. So
    /// those who will hold it deal it, and not a sitting committee of perhaps another size.
    function _beginCeremony(Roster memory roster, bytes32[] memory dealingKeys) internal {
        uint32 dealers = _ceremonies[_keyEpoch].publicKeys.length == 0 ? serial : _keyEpoch;
        _ceremonies[serial] = Ceremony(roster, dealers, dealingKeys, new uint8[](0), "");
        _isDealing = true;
    }

    /// @dev The making of the key goes on, since there is nothing to guard yet.
    function _isVoid() internal view returns (bool) {
        return markOf[serial] != Restores.mark() && _ceremonies[_keyEpoch].publicKeys.length != 0;
    }

    function _underWay(uint32 serial_) private view returns (Ceremony storage) {
        require(serial_ == serial, StaleSerial(serial));
        require(isDealing(), NoCeremony());
        return _ceremonies[serial_];
    }

    function _seatOfSender(Roster storage roster) private view returns (uint8) {
        for (uint8 seat; seat < roster.members.length; ++seat) {
            if (roster.members[seat] == msg.sender) return seat;
        }
        revert NotKeyNode(msg.sender);
    }
}
