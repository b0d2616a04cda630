// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Signatures} from "./lib/Signatures.sol";

/// @title The operators and the key nodes
/// @notice Fixed at deployment. There is no owner, so there is nobody to bribe or to phish.
contract Committees {
    enum Role {
        None,
        Operator,
        KeyNode
    }

    struct Seat {
        Role role;
        uint8 index;
    }

    uint256 public constant MAX_MEMBERS = 64;

    /// @notice How many operators must agree on a ciphertext.
    uint8 public immutable operatorQuorum;
    /// @notice How many key nodes it takes to decrypt.
    uint8 public immutable keyThreshold;
    uint8 public immutable keyNodeCount;

    address[] private _operators;
    address[] private _keyNodes;
    bytes32[] private _sealingKeys;
    mapping(address account => Seat) private _seats;

    error UnsafeThreshold(Role role, uint256 threshold, uint256 members);
    error InvalidMember(address account);
    error InvalidSealingKeys();
    error NotKeyNode(address account);
    error MalformedSignatures();
    error TooFewSignatures(uint256 given, uint256 needed);
    error SignersNotAscending();
    error UnknownSigner(address signer);

    constructor(
        address[] memory operators_,
        uint8 operatorQuorum_,
        address[] memory keyNodes_,
        bytes32[] memory sealingKeys_,
        uint8 keyThreshold_
    ) {
        _seat(Role.Operator, operators_, operatorQuorum_);
        _seat(Role.KeyNode, keyNodes_, keyThreshold_);

        // Whoever held the secret of two sealing keys would be dealt two shares.
        require(sealingKeys_.length == keyNodes_.length, InvalidSealingKeys());
        for (uint256 i; i < sealingKeys_.length; ++i) {
            require(sealingKeys_[i] != 0, InvalidSealingKeys());
            for (uint256 j; j < i; ++j) {
                require(sealingKeys_[i] != sealingKeys_[j], InvalidSealingKeys());
            }
        }

        operatorQuorum = operatorQuorum_;
        keyThreshold = keyThreshold_;
        keyNodeCount = uint8(keyNodes_.length);
        _operators = operators_;
        _keyNodes = keyNodes_;
        _sealingKeys = sealingKeys_;
    }

    function operators() external view returns (address[] memory) {
        return _operators;
    }

    function keyNodes() external view returns (address[] memory) {
        return _keyNodes;
    }

    /// @notice The X25519 keys to which dealers seal each key node's share.
    function sealingKeys() external view returns (bytes32[] memory) {
        return _sealingKeys;
    }

    function keyNodeIndex(address account) external view returns (uint8) {
        Seat memory seat = _seats[account];
        require(seat.role == Role.KeyNode, NotKeyNode(account));
        return seat.index;
    }

    /// @notice Reverts unless a quorum of distinct members of one committee signed `digest`.
    /// @param signatures Concatenated in ascending order of signer, which rules out repeats.
    function checkQuorum(Role role, bytes32 digest, bytes calldata signatures) external view {
        require(signatures.length % Signatures.LENGTH == 0, MalformedSignatures());
        uint256 given = signatures.length / Signatures.LENGTH;
        uint256 needed = role == Role.Operator ? operatorQuorum : keyThreshold;
        require(given >= needed, TooFewSignatures(given, needed));

        address previous;
        for (uint256 start; start < signatures.length; start += Signatures.LENGTH) {
            address signer = Signatures.signer(digest, signatures[start:start + Signatures.LENGTH]);
            require(role != Role.None && _seats[signer].role == role, UnknownSigner(signer));
            require(signer > previous, SignersNotAscending());
            previous = signer;
        }
    }

    /// @dev With a threshold above two thirds, any two quorums share more members than may be
    /// missing from one. So liars who are too few to stall the committee cannot split it either.
    function _seat(Role role, address[] memory members, uint256 threshold) private {
        uint256 size = members.length;
        require(
            size <= MAX_MEMBERS && threshold <= size && 3 * threshold > 2 * size,
            UnsafeThreshold(role, threshold, size)
        );
        for (uint256 i; i < size; ++i) {
            address member = members[i];
            require(member != address(0) && _seats[member].role == Role.None, InvalidMember(member));
            _seats[member] = Seat(role, uint8(i));
        }
    }
}
