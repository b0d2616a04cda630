// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Committees} from "./Committees.sol";

/// @title The broadcast channel of dealerless key generation
/// @notice Every key node deals, checks the dealings of the others, and confirms the public keys
/// that it derived. The key becomes active when all confirm the same bytes in one attempt, and
/// then nothing changes again. A bad node can delay this, but cannot force a key on the others.
contract KeyGeneration {
    struct Attempt {
        uint8 dealings;
        mapping(uint8 index => uint64 blockNumber) dealtAt;
        mapping(uint8 index => bytes) dealingOf;
        mapping(uint8 index => bool) confirmed;
        mapping(bytes32 keysHash => uint8) confirmations;
    }

    /// @dev More than an honest dealing needs. A dealing too long to read could not be checked.
    uint256 private constant MAX_DEALING_BYTES_PER_NODE = 256;

    Committees public immutable committees;
    /// @notice The attempt under way, or the one that succeeded. The first is 0.
    uint32 public attempt;
    /// @notice The network key and then each public share, 32 bytes each. Empty until active.
    bytes public publicKeys;

    uint8 private immutable _size;
    mapping(uint32 attempt => Attempt) private _attempts;

    event Dealt(uint32 indexed attempt, uint8 dealer);
    event Confirmed(uint32 indexed attempt, uint8 index, bytes32 keysHash);
    event Restarted(uint32 indexed attempt, uint8 index);
    event Activated(uint32 indexed attempt, bytes publicKeys);

    error AlreadyActive();
    error WrongAttempt(uint32 current);
    error AlreadyDealt();
    error MalformedDealing();
    error DealingsMissing();
    error AlreadyConfirmed();
    error MalformedPublicKeys();

    constructor(Committees committees_) {
        committees = committees_;
        _size = committees_.keyNodeCount();
    }

    function deal(uint32 attempt_, bytes calldata dealing) external {
        (Attempt storage current, uint8 index) = _takePart(attempt_);
        require(current.dealtAt[index] == 0, AlreadyDealt());
        require(
            dealing.length > 0 && dealing.length <= MAX_DEALING_BYTES_PER_NODE * _size,
            MalformedDealing()
        );
        current.dealtAt[index] = uint64(block.number);
        current.dealingOf[index] = dealing;
        ++current.dealings;
        emit Dealt(attempt_, index);
    }

    function confirm(uint32 attempt_, bytes calldata publicKeys_) external {
        (Attempt storage current, uint8 index) = _takePart(attempt_);
        require(current.dealings == _size, DealingsMissing());
        require(!current.confirmed[index], AlreadyConfirmed());
        require(publicKeys_.length == 32 * (uint256(_size) + 1), MalformedPublicKeys());

        bytes32 keysHash = keccak256(publicKeys_);
        current.confirmed[index] = true;
        emit Confirmed(attempt_, index, keysHash);
        if (++current.confirmations[keysHash] == _size) {
            publicKeys = publicKeys_;
            emit Activated(attempt_, publicKeys_);
        }
    }

    /// @notice Abandons an attempt. It is named, so that many complaints cause one restart.
    function restart(uint32 attempt_) external {
        (, uint8 index) = _takePart(attempt_);
        attempt = attempt_ + 1;
        emit Restarted(attempt_, index);
    }

    /// @notice The block of each key node's dealing, or 0 if it has not dealt.
    function dealtAt(uint32 attempt_) external view returns (uint64[] memory blockNumbers) {
        blockNumbers = new uint64[](_size);
        for (uint8 i; i < _size; ++i) {
            blockNumbers[i] = _attempts[attempt_].dealtAt[i];
        }
    }

    /// @notice A key node's dealing, or nothing if it has not dealt.
    /// @dev Every start of a key node rebuilds its share from these. They are in storage, and not
    /// in a log, because a ledger may prune old logs, and the key would be lost with them.
    function dealingOf(uint32 attempt_, uint8 index) external view returns (bytes memory) {
        return _attempts[attempt_].dealingOf[index];
    }

    function hasConfirmed(uint32 attempt_, uint8 index) external view returns (bool) {
        return _attempts[attempt_].confirmed[index];
    }

    function _takePart(uint32 attempt_) private view returns (Attempt storage, uint8 index) {
        require(publicKeys.length == 0, AlreadyActive());
        require(attempt_ == attempt, WrongAttempt(attempt));
        return (_attempts[attempt_], committees.keyNodeIndex(msg.sender));
    }
}
