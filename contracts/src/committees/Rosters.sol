// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Signatures} from "../lib/Signatures.sol";
import {Releases} from "../upgrades/Releases.sol";

/// @title Who sits in each committee, and whether a quorum of them has signed
/// @dev It has the variables of every part of `Committees`, since their order must never change.
abstract contract Rosters {
    enum Role {
        None,
        Operator,
        KeyNode,
        Spare
    }

    /// @notice Either a new roster for `role`, or, with no role, new code for some names.
    struct Change {
        Role role;
        address[] members;
        uint8 threshold;
        bytes32[] names;
        address[] codes;
    }

    /// @notice What a node says of itself.
    struct Card {
        bytes32 dealingKey;
        string url;
    }

    struct Roster {
        /// @dev The serial of the change that seated it.
        uint32 epoch;
        uint8 threshold;
        address[] members;
    }

    struct Ceremony {
        Roster roster;
        /// @dev The epoch whose members deal: the ceremony's own if it makes the key.
        uint32 previous;
        bytes32[] dealingKeys;
        /// @dev Their seats, in the order in which they dealt.
        uint8[] dealers;
        /// @dev The network key and then each public share, 32 bytes each. Empty until confirmed.
        bytes publicKeys;
    }

    /// @notice What one key node finds. Each number has a bit for each seat, or for each spare.
    struct Marks {
        /// @dev The `id` of the lineup that the bits refer to.
        bytes32 lineup;
        uint64 absent;
        uint64 lying;
        uint64 ready;
        uint64 expiresAt;
    }

    uint256 private constant MAX_URL_BYTES = 256;

    Releases public releases;
    /// @notice The seconds from a change's approval until it can be executed.
    uint32 public delay;
    /// @notice How many changes have been approved.
    uint32 public serial;
    uint32 internal _keyEpoch;
    uint64 internal _readyAt;
    bool internal _isDealing;
    Change internal _latest;
    Roster internal _operators;
    mapping(address account => Role) public roleOf;
    mapping(address account => Card) public cardOf;
    /// @notice The `idOf` the change that a key node stands behind.
    mapping(address keyNode => bytes32) public approvalOf;
    mapping(uint32 serial => mapping(address keyNode => bytes32 keysHash)) public confirmationOf;
    mapping(uint32 serial => Ceremony) internal _ceremonies;
    mapping(uint32 serial => mapping(uint8 dealer => address[])) internal _dealings;
    /// @notice The `Restores.mark` under which a change was approved.
    mapping(uint32 serial => uint64) public markOf;
    /// @notice A signature for a `Handover`, which whoever uses it must check.
    mapping(uint32 serial => mapping(address keyNode => mapping(bool isOfOutcome => bytes))) public
        endorsementOf;
    address[][] internal _formerOperators;
    address internal _vouchedCode;
    /// @notice A key node's signature for the `vouchedCode`, which whoever uses it must check.
    mapping(address keyNode => bytes) public voucherOf;
    /// @dev Only those count whose role still says so.
    address[] internal _spares;
    mapping(address keyNode => Marks) internal _marksOf;
    /// @notice It has lost a seat for lying, and never gets another.
    mapping(address account => bool) public isBarred;
    /// @notice How many seats have passed to spares.
    uint32 public swaps;
    /// @notice It changes with all that a running node must take in within an epoch: a swap, the
    /// spares, and a member's URL. It is zero until the first of those.
    bytes32 public revision;

    event Registered(address indexed account, bytes32 dealingKey, string url);
    event Seated(Role indexed role, uint32 indexed epoch, uint8 threshold, address[] members);

    error UnsafeThreshold(Role role, uint256 threshold, uint256 members);
    error InvalidMember(address account);
    error UrlTooLong();
    error NotKeyNode(address account);
    error StaleSerial(uint32 current);
    error MalformedSignatures();
    error TooFewSignatures(uint256 given, uint256 needed);
    error SignersNotAscending();
    error UnknownSigner(address signer);

    /// @notice Anyone may. A ceremony deals to the key that each seat had when it began.
    function register(bytes32 dealingKey, string calldata url) external {
        Card storage card = cardOf[msg.sender];
        bool hasMoved = keccak256(bytes(card.url)) != keccak256(bytes(url));
        if (hasMoved && roleOf[msg.sender] != Role.None) _revise();
        card.dealingKey = dealingKey;
        _setUrl(card, url);
        emit Registered(msg.sender, dealingKey, url);
    }

    /// @notice Of the sitting key nodes. Empty until the first ceremony has ended.
    function publicKeys() public view returns (bytes memory) {
        return _ceremonies[_keyEpoch].publicKeys;
    }

    function epochs() external view returns (uint32 operators, uint32 keyNodes) {
        return (_operators.epoch, _keyEpoch);
    }

    /// @notice All that changes with an epoch, as of one block.
    function sitting() external view returns (Roster memory operators, Ceremony memory keyNodes) {
        return (_operators, _ceremonies[_keyEpoch]);
    }

    /// @notice Each roster that has been replaced, the oldest first. Those of the key nodes are in
    /// their ceremonies.
    function formerOperators() external view returns (address[][] memory) {
        return _formerOperators;
    }

    /// @notice Reverts unless a quorum of distinct, sitting members of one committee signed `digest`.
    /// @param signatures Concatenated in ascending order of signer, which rules out repeats.
    function checkQuorum(Role role, bytes32 digest, bytes calldata signatures) public view {
        require(signatures.length % Signatures.LENGTH == 0, MalformedSignatures());
        uint256 given = signatures.length / Signatures.LENGTH;
        uint256 needed = _rosterOf(role).threshold;
        require(given >= needed, TooFewSignatures(given, needed));

        bool isSeat = role == Role.Operator || role == Role.KeyNode;
        address previous;
        for (uint256 start; start < signatures.length; start += Signatures.LENGTH) {
            address signer = Signatures.signer(digest, signatures[start:start + Signatures.LENGTH]);
            require(isSeat && roleOf[signer] == role, UnknownSigner(signer));
            require(signer > previous, SignersNotAscending());
            previous = signer;
        }
    }

    function _setUrl(Card storage card, string calldata url) internal {
        require(bytes(url).length <= MAX_URL_BYTES, UrlTooLong());
        card.url = url;
    }

    /// @dev No two forks share a revision, unless they share the block before it.
    function _revise() internal {
        revision = keccak256(abi.encode(revision, blockhash(block.number - 1), msg.sender));
    }

    function _seatOperators(Roster memory roster) internal {
        if (roster.epoch != 0) _formerOperators.push(_operators.members);
        _assignRoles(Role.Operator, roster);
        _operators = roster;
    }

    function _assignRoles(Role role, Roster memory next) internal {
        address[] storage leaving = _rosterOf(role).members;
        for (uint256 i; i < leaving.length; ++i) {
            roleOf[leaving[i]] = Role.None;
        }
        for (uint256 i; i < next.members.length; ++i) {
            roleOf[next.members[i]] = role;
        }
        emit Seated(role, next.epoch, next.threshold, next.members);
    }

    /// @dev With a threshold above two thirds, any two quorums share more members than may be
    /// missing from one. So liars who are too few to stall the committee cannot split it either.
    function _checkRoster(Role role, address[] memory members, uint256 threshold, uint256 most)
        internal
        view
        returns (uint256 staying)
    {
        uint256 size = members.length;
        require(
            size <= most && threshold <= size && 3 * threshold > 2 * size,
            UnsafeThreshold(role, threshold, size)
        );
        return _checkMembers(role, members);
    }

    function _checkMembers(Role role, address[] memory members)
        internal
        view
        returns (uint256 staying)
    {
        for (uint256 i; i < members.length; ++i) {
            address member = members[i];
            Role present = roleOf[member];
            if (present == role) {
                ++staying;
            } else {
                bool isFree =
                    present == Role.None || (present == Role.Spare && role == Role.Operator);
                require(isFree && member != address(0) && !isBarred[member], InvalidMember(member));
            }
            for (uint256 j; j < i; ++j) {
                require(member != members[j], InvalidMember(member));
            }
        }
    }

    function _agree(
        Roster storage roster,
        mapping(address => bytes32) storage said,
        bytes32 subject
    ) internal view returns (bool) {
        uint256 count;
        for (uint256 i; i < roster.members.length; ++i) {
            if (said[roster.members[i]] == subject) ++count;
        }
        return count >= roster.threshold;
    }

    function _rosterOf(Role role) internal view returns (Roster storage) {
        return role == Role.Operator ? _operators : _ceremonies[_keyEpoch].roster;
    }
}
