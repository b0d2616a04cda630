// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {CodeStore} from "./lib/CodeStore.sol";
import {Restores} from "./lib/Restores.sol";
import {Signatures} from "./lib/Signatures.sol";
import {Releases} from "./upgrades/Releases.sol";
import {Upgradeable} from "./upgrades/Upgradeable.sol";

/// @notice The contract that made the key of a network of the first release.
interface IFoundingKey {
    function publicKeys() external view returns (bytes memory);
}

/// @title The operators and the key nodes, and the one rule by which a network changes
/// @notice There is no owner. A threshold of key nodes approve a change, and a delay passes. So many
/// can already read everything and sign any value, so nobody new is trusted.
///
/// New key nodes get their shares in a ceremony: sitting ones deal to every new seat, whether it is
/// present or not, and the epoch begins once a threshold of the new ones confirm the same keys.
///
/// A restore of the ledger voids every approval, and the change under way, which a lost block may
/// have called off. A ceremony that had ended in a lost block is brought back by `reseat`.
contract Committees is Upgradeable {
    using CodeStore for address[];

    enum Role {
        None,
        Operator,
        KeyNode
    }

    struct Founders {
        address[] operators;
        uint8 operatorQuorum;
        address[] keyNodes;
        bytes32[] dealingKeys;
        uint8 keyThreshold;
        uint32 delay;
        /// @dev Zero, unless the network has its key already.
        IFoundingKey foundingKey;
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
    uint256 public constant MAX_OPERATORS = 64;
    /// @notice A dealing to more would not fit Ethereum's cap on a transaction's gas.
    uint256 public constant MAX_KEY_NODES = 32;
    uint256 private constant MAX_URL_BYTES = 256;
    uint256 private constant PARCEL_BYTES = 1_904;

    Releases public releases;
    /// @notice The seconds from a change's approval until it can be executed.
    uint32 public delay;
    /// @notice How many changes have been approved.
    uint32 public serial;
    uint32 private _keyEpoch;
    uint64 private _readyAt;
    bool private _isDealing;
    Change private _latest;
    Roster private _operators;
    mapping(address account => Role) public roleOf;
    mapping(address account => Card) public cardOf;
    /// @notice The `idOf` the change that a key node stands behind.
    mapping(address keyNode => bytes32) public approvalOf;
    mapping(uint32 serial => mapping(address keyNode => bytes32 keysHash)) public confirmationOf;
    mapping(uint32 serial => Ceremony) private _ceremonies;
    mapping(uint32 serial => mapping(uint8 dealer => address[])) private _dealings;
    /// @notice The `Restores.mark` under which a change was approved.
    mapping(uint32 serial => uint64) public markOf;
    /// @notice A signature for a `Handover`, which whoever uses it must check.
    mapping(uint32 serial => mapping(address keyNode => mapping(bool isOfOutcome => bytes))) public
        endorsementOf;
    address[][] private _formerOperators;

    event Registered(address indexed account, bytes32 dealingKey, string url);
    event Approved(address indexed keyNode, bytes32 indexed id, Change change);
    event Withdrawn(address indexed keyNode);
    event Scheduled(uint32 indexed serial, bytes32 indexed id, uint64 readyAt);
    event Executed(uint32 indexed serial);
    event Dealt(uint32 indexed serial, uint8 dealer);
    event Confirmed(uint32 indexed serial, address keyNode, bytes32 keysHash);
    event Seated(Role indexed role, uint32 indexed epoch, uint8 threshold, address[] members);

    error UnsafeThreshold(Role role, uint256 threshold, uint256 members);
    error InvalidMember(address account);
    error InvalidDealingKeys();
    error TooManyLeave(uint256 mustStay);
    error MalformedChange();
    error NotFixedCode(address code);
    error NoFoundingKey();
    error UrlTooLong();
    error NotKeyNode(address account);
    error StaleSerial(uint32 current);
    error NothingToExecute();
    error TooEarly(uint64 readyAt);
    error NotRegistered(address account);
    error NoCeremony();
    error AlreadyDealt();
    error MalformedDealing();
    error DealingsMissing();
    error MalformedPublicKeys();
    error AnotherKey();
    error NotLost();
    error MalformedSignatures();
    error TooFewSignatures(uint256 given, uint256 needed);
    error SignersNotAscending();
    error UnknownSigner(address signer);

    // Changes

    /// @notice Anyone may. A ceremony deals to the key that each seat had when it began.
    function register(bytes32 dealingKey, string calldata url) external {
        cardOf[msg.sender].dealingKey = dealingKey;
        _setUrl(cardOf[msg.sender], url);
        emit Registered(msg.sender, dealingKey, url);
    }

    /// @notice Replaces the caller's earlier approval. The one that reaches the threshold starts the
    /// delay, and ends whatever change was under way, so nothing needs a time-out.
    /// @param id The `idOf` the change, so that an approval that was held up cannot count later.
    function approve(bytes32 id, Change calldata change) external {
        require(roleOf[msg.sender] == Role.KeyNode, NotKeyNode(msg.sender));
        require(id == idOf(change), StaleSerial(serial));
        _check(change);
        approvalOf[msg.sender] = id;
        emit Approved(msg.sender, id, change);
        Roster storage keyNodes = _rosterOf(Role.KeyNode);
        if (!_agree(keyNodes, approvalOf, id)) return;

        // A refresh gives nobody anything new, and may be urgent.
        bool isRefresh = change.role == Role.KeyNode && change.threshold == keyNodes.threshold
            && keccak256(abi.encode(change.members)) == keccak256(abi.encode(keyNodes.members));
        _latest = change;
        (_readyAt, _isDealing) = (uint64(block.timestamp + (isRefresh ? 0 : delay)), false);
        markOf[++serial] = Restores.mark();
        emit Scheduled(serial, id, _readyAt);
    }

    /// @notice Takes back an approval of a change that has not reached the threshold.
    function withdraw() external {
        delete approvalOf[msg.sender];
        emit Withdrawn(msg.sender);
    }

    /// @notice Anyone may, once the delay has passed and every newcomer has registered.
    function execute() external {
        require(readyAt() != 0, NothingToExecute());
        require(block.timestamp >= _readyAt, TooEarly(_readyAt));
        _readyAt = 0;
        emit Executed(serial);

        Change memory change = _latest;
        bytes32[] memory dealingKeys = new bytes32[](change.members.length);
        for (uint256 i; i < dealingKeys.length; ++i) {
            address member = change.members[i];
            dealingKeys[i] = cardOf[member].dealingKey;
            bool isRegistered = bytes(cardOf[member].url).length != 0
                && (change.role == Role.Operator || dealingKeys[i] != 0);
            // Nothing is asked of a sitting member, or one could stop every change.
            require(isRegistered || roleOf[member] != Role.None, NotRegistered(member));
        }
        Roster memory roster = Roster(serial, change.threshold, change.members);
        if (change.role == Role.Operator) _seatOperators(roster);
        if (change.role == Role.KeyNode) _beginCeremony(roster, dealingKeys);
        for (uint256 i; i < change.names.length; ++i) {
            releases.release(change.names[i], change.codes[i]);
        }
    }

    /// @notice It is another once any change has been approved, either committee has changed, or the
    /// ledger has been restored.
    function idOf(Change calldata change) public view returns (bytes32) {
        return keccak256(abi.encode(serial, _operators.epoch, _keyEpoch, change, Restores.mark()));
    }

    /// @notice All that says whether a node has something to do, as of one block.
    function progress() external view returns (uint32, uint64, bool) {
        return (serial, readyAt(), isDealing());
    }

    /// @notice From when the latest change can be executed. Zero once it has been, or is void.
    function readyAt() public view returns (uint64) {
        return _isVoid() ? 0 : _readyAt;
    }

    /// @notice Whether the ceremony numbered `serial` is under way.
    function isDealing() public view returns (bool) {
        return _isDealing && !_isVoid();
    }

    /// @notice The change numbered `serial`.
    function latestChange() external view returns (Change memory) {
        return _latest;
    }

    // Ceremonies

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

    /// @notice Publishes a signature for a `Handover`. Dealers sign who gets the key, before they
    /// leave. New members also sign the outcome, and only once it is final that they sit.
    function endorse(uint32 serial_, bool isOfOutcome, bytes calldata signature) external {
        require(signature.length == Signatures.LENGTH, MalformedSignatures());
        endorsementOf[serial_][msg.sender][isOfOutcome] = signature;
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

    /// @notice An upgraded network's epoch 0 has no dealers: the founding contracts have its dealings.
    function ceremonyOf(uint32 serial_) external view returns (Ceremony memory) {
        return _ceremonies[serial_];
    }

    /// @dev Every start of a key node rebuilds its share from these. They are in the state, and not
    /// in a log, because a ledger may prune old logs, and the key would be lost with them.
    function dealingOf(uint32 serial_, uint8 dealer) external view returns (bytes memory) {
        return _dealings[serial_][dealer].read();
    }

    // Who sits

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

        address previous;
        for (uint256 start; start < signatures.length; start += Signatures.LENGTH) {
            address signer = Signatures.signer(digest, signatures[start:start + Signatures.LENGTH]);
            require(role != Role.None && roleOf[signer] == role, UnknownSigner(signer));
            require(signer > previous, SignersNotAscending());
            previous = signer;
        }
    }

    function _initialize(address, Releases releases_, bytes calldata arguments) internal override {
        Founders memory founders = abi.decode(arguments, (Founders));
        (releases, delay) = (releases_, founders.delay);
        bool hasKey = address(founders.foundingKey) != address(0);
        _checkRoster(Role.Operator, founders.operators, founders.operatorQuorum, MAX_OPERATORS);
        _seatOperators(Roster(0, founders.operatorQuorum, founders.operators));
        // The first release allowed as many key nodes as operators.
        uint256 most = hasKey ? MAX_OPERATORS : MAX_KEY_NODES;
        _checkRoster(Role.KeyNode, founders.keyNodes, founders.keyThreshold, most);

        // Whoever held the secret of two dealing keys would be dealt two shares.
        bytes32[] memory keys = founders.dealingKeys;
        require(keys.length == founders.keyNodes.length, InvalidDealingKeys());
        for (uint256 i; i < keys.length; ++i) {
            require(keys[i] != 0, InvalidDealingKeys());
            for (uint256 j; j < i; ++j) {
                require(keys[i] != keys[j], InvalidDealingKeys());
            }
            // The first release's keys are on another curve, so its founders have to register.
            if (!hasKey) cardOf[founders.keyNodes[i]].dealingKey = keys[i];
        }
        Roster memory roster = Roster(0, founders.keyThreshold, founders.keyNodes);
        _assignRoles(Role.KeyNode, roster);
        _beginCeremony(roster, keys);
        if (!hasKey) return;
        (_ceremonies[0].publicKeys, _isDealing) = (founders.foundingKey.publicKeys(), false);
        require(publicKeys().length != 0, NoFoundingKey());
    }

    /// @dev A new key is known to its dealers together, and takes as many as its own threshold. So
    /// those who will hold it deal it, and not a sitting committee of perhaps another size.
    function _beginCeremony(Roster memory roster, bytes32[] memory dealingKeys) private {
        uint32 dealers = _ceremonies[_keyEpoch].publicKeys.length == 0 ? serial : _keyEpoch;
        _ceremonies[serial] = Ceremony(roster, dealers, dealingKeys, new uint8[](0), "");
        _isDealing = true;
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

    function _setUrl(Card storage card, string calldata url) private {
        require(bytes(url).length <= MAX_URL_BYTES, UrlTooLong());
        card.url = url;
    }

    /// @dev The making of the key goes on, since there is nothing to guard yet.
    function _isVoid() private view returns (bool) {
        return markOf[serial] != Restores.mark() && _ceremonies[_keyEpoch].publicKeys.length != 0;
    }

    function _seatOperators(Roster memory roster) private {
        if (roster.epoch != 0) _formerOperators.push(_operators.members);
        _assignRoles(Role.Operator, roster);
        _operators = roster;
    }

    function _assignRoles(Role role, Roster memory next) private {
        address[] storage leaving = _rosterOf(role).members;
        for (uint256 i; i < leaving.length; ++i) {
            roleOf[leaving[i]] = Role.None;
        }
        for (uint256 i; i < next.members.length; ++i) {
            roleOf[next.members[i]] = role;
        }
        emit Seated(role, next.epoch, next.threshold, next.members);
    }

    function _check(Change calldata change) private view {
        require(change.names.length == change.codes.length, MalformedChange());
        require((change.role == Role.None) == (change.names.length != 0), MalformedChange());
        for (uint256 i; i < change.codes.length; ++i) {
            // An account that delegates by EIP-7702 could swap its code after the approval.
            bytes memory code = change.codes[i].code;
            require(code.length != 0 && code[0] != 0xef, NotFixedCode(change.codes[i]));
        }
        if (change.role == Role.None) {
            return require(change.members.length == 0, MalformedChange());
        }

        bool isOfOperators = change.role == Role.Operator;
        uint256 most = isOfOperators ? MAX_OPERATORS : MAX_KEY_NODES;
        uint256 staying = _checkRoster(change.role, change.members, change.threshold, most);
        // So a quorum that has every ciphertext remains, and those who leave are no quorum to a key
        // node that has yet to see the change.
        require(
            !isOfOperators || staying >= _operators.threshold, TooManyLeave(_operators.threshold)
        );
    }

    /// @dev With a threshold above two thirds, any two quorums share more members than may be
    /// missing from one. So liars who are too few to stall the committee cannot split it either.
    function _checkRoster(Role role, address[] memory members, uint256 threshold, uint256 most)
        private
        view
        returns (uint256 staying)
    {
        uint256 size = members.length;
        require(
            size <= most && threshold <= size && 3 * threshold > 2 * size,
            UnsafeThreshold(role, threshold, size)
        );
        for (uint256 i; i < size; ++i) {
            address member = members[i];
            if (roleOf[member] == role) {
                ++staying;
            } else {
                require(member != address(0) && roleOf[member] == Role.None, InvalidMember(member));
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
    ) private view returns (bool) {
        uint256 count;
        for (uint256 i; i < roster.members.length; ++i) {
            if (said[roster.members[i]] == subject) ++count;
        }
        return count >= roster.threshold;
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

    function _rosterOf(Role role) private view returns (Roster storage) {
        return role == Role.Operator ? _operators : _ceremonies[_keyEpoch].roster;
    }
}
