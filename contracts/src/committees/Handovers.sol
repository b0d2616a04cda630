// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {CodeStore} from "../lib/CodeStore.sol";
import {Restores} from "../lib/Restores.sol";
import {Signatures} from "../lib/Signatures.sol";
import {Ceremonies} from "./Ceremonies.sol";

/// @title How a ceremony comes back that ended in blocks which a restore of the ledger has lost
abstract contract Handovers is Ceremonies {
    using CodeStore for address[];

    /// @notice The proof that a ceremony has ended, which key nodes keep outside the ledger.
    struct Handover {
        /// @dev Its dealers are only those whose dealings count.
        Ceremony ceremony;
        uint64 mark;
        bytes[] dealings;
        /// @dev Of a quorum of those who handed the key over, and of those who took it.
        bytes[2] signatures;
        /// @dev The new members'. Nobody signs them, and each member can register another.
        string[] urls;
    }

    bytes32 private constant HANDOVER_TYPE =
        keccak256("KeyHandover(bytes32 seats,bytes32 outcome)");

    error NotLost();

    /// @notice Publishes a signature for a `Handover`. Dealers sign who gets the key, before they
    /// leave. New members also sign the outcome, and only once it is final that they sit.
    function endorse(uint32 serial_, bool isOfOutcome, bytes calldata signature) external {
        require(signature.length == Signatures.LENGTH, MalformedSignatures());
        endorsementOf[serial_][msg.sender][isOfOutcome] = signature;
    }

    /// @notice Publishes a key node's word that the `vouchedCode` has been released. A backup from
    /// before that release has no `reseat`. With a quorum's word, the ledger runs that code's.
    function vouch(bytes calldata signature) external {
        require(signature.length == Signatures.LENGTH, MalformedSignatures());
        (_vouchedCode, voucherOf[msg.sender]) = (vouchedCode(), signature);
    }

    /// @notice Seats those to whom the sitting key nodes had handed the key in blocks that a restore
    /// has lost. Anyone may. Those who left may have destroyed their keys, so nothing else could.
    function reseat(Handover calldata handover) external {
        Ceremony calldata ceremony = handover.ceremony;
        uint32 epoch = ceremony.roster.epoch;
        require(handover.mark < Restores.mark() && ceremony.previous == _keyEpoch, NotLost());
        bytes32 seats = _hashOfSeats(handover.mark, ceremony);
        _takeEndorsements(epoch, seats, 0, handover.signatures[0]);
        bool isTrusted = roleOf[msg.sender] == Role.KeyNode;

        Ceremony memory copy = ceremony;
        _vacateOperatorsSeats(copy.roster);
        _assignRoles(Role.KeyNode, copy.roster);
        _ceremonies[epoch] = copy;
        (_keyEpoch, markOf[epoch], _readyAt, _isDealing) = (epoch, handover.mark, 0, false);
        if (serial < epoch) serial = epoch;
        _takeEndorsements(epoch, seats, _takeDealings(handover), handover.signatures[1]);

        isTrusted = isTrusted || roleOf[msg.sender] == Role.KeyNode;
        for (uint256 seat; seat < ceremony.dealingKeys.length; ++seat) {
            Card storage card = cardOf[ceremony.roster.members[seat]];
            card.dealingKey = ceremony.dealingKeys[seat];
            if (isTrusted && bytes(card.url).length == 0) _setUrl(card, handover.urls[seat]);
        }
    }

    /// @notice It stays through later releases, since those who have left cannot vouch again.
    function vouchedCode() public view returns (address) {
        return _vouchedCode != address(0) ? _vouchedCode : releases.codeOf("committees");
    }

    /// @dev Nobody has two seats, so any of these who is an operator had left in a lost block. Its
    /// seat goes to an address that nobody holds, until the key nodes replace that.
    function _vacateOperatorsSeats(Roster memory keyNodes) private {
        Roster memory next = Roster(0, _operators.threshold, _operators.members);
        for (uint256 seat; seat < next.members.length; ++seat) {
            for (uint256 i; i < keyNodes.members.length; ++i) {
                if (next.members[seat] != keyNodes.members[i]) continue;
                next.members[seat] = address(uint160(uint256(keyNodes.epoch) << 32 | seat));
                next.epoch = keyNodes.epoch;
            }
        }
        if (next.epoch != 0) _seatOperators(next);
    }

    function _takeDealings(Handover calldata handover) private returns (bytes32 outcome) {
        Ceremony calldata ceremony = handover.ceremony;
        bytes memory dealers = new bytes(ceremony.dealers.length);
        bytes32 dealings;
        for (uint256 i; i < dealers.length; ++i) {
            uint8 dealer = ceremony.dealers[i];
            dealers[i] = bytes1(dealer);
            dealings = keccak256(abi.encode(dealings, keccak256(handover.dealings[i])));
            delete _dealings[ceremony.roster.epoch][dealer];
            _dealings[ceremony.roster.epoch][dealer].write(handover.dealings[i]);
        }
        return keccak256(abi.encode(keccak256(dealers), keccak256(ceremony.publicKeys), dealings));
    }

    function _hashOfSeats(uint64 mark, Ceremony calldata next) private view returns (bytes32) {
        return keccak256(
            abi.encode(mark, next.previous, keccak256(publicKeys()), next.roster, next.dealingKeys)
        );
    }

    /// @dev Checks that the sitting key nodes gave them, and publishes them again for later members.
    function _takeEndorsements(
        uint32 epoch,
        bytes32 seats,
        bytes32 outcome,
        bytes calldata signatures
    ) private {
        bytes32 digest = Signatures.digest(keccak256(abi.encode(HANDOVER_TYPE, seats, outcome)));
        checkQuorum(Role.KeyNode, digest, signatures);
        for (uint256 start; start < signatures.length; start += Signatures.LENGTH) {
            bytes calldata signature = signatures[start:start + Signatures.LENGTH];
            endorsementOf[epoch][Signatures.signer(digest, signature)][outcome != 0] = signature;
        }
    }
}
