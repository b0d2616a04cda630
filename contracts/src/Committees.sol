// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Handovers} from "./committees/Handovers.sol";
import {Spares} from "./committees/Spares.sol";
import {Restores} from "./lib/Restores.sol";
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
/// A restore of the ledger voids every approval, and the change under way, which a lost block may
/// have called off.
contract Committees is Handovers, Upgradeable {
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

    uint256 public constant MAX_OPERATORS = 64;
    /// @notice A dealing to more would not fit Ethereum's cap on a transaction's gas.
    uint256 public constant MAX_KEY_NODES = 32;
    /// @notice With six bad seats of 20 and six bad spares, the bad are still short of a quorum.
    uint256 public constant MAX_SPARES = 6;

    event Approved(address indexed keyNode, bytes32 indexed id, Change change);
    event Withdrawn(address indexed keyNode);
    event Scheduled(uint32 indexed serial, bytes32 indexed id, uint64 readyAt);
    event Executed(uint32 indexed serial);

    error InvalidDealingKeys();
    error TooManyLeave(uint256 mustStay);
    error TooManySpares(uint256 most);
    error MalformedChange();
    error NotFixedCode(address code);
    error NoFoundingKey();
    error NothingToExecute();
    error TooEarly(uint64 readyAt);
    error NotRegistered(address account);

    /// @dev It is this contract's only creation, so its address follows from this one's.
    constructor() {
        new Spares();
    }

    /// @notice The calls of `Spares`.
    fallback() external {
        bytes32 hash =
            keccak256(abi.encodePacked(hex"d694", releases.codeOf("committees"), hex"01"));
        address spares = address(uint160(uint256(hash)));
        assembly ("memory-safe") {
            let data := mload(0x40)
            calldatacopy(data, 0, calldatasize())
            let isDone := delegatecall(gas(), spares, data, calldatasize(), 0, 0)
            returndatacopy(data, 0, returndatasize())
            if iszero(isDone) { revert(data, returndatasize()) }
            return(data, returndatasize())
        }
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
                && (change.role != Role.KeyNode || dealingKeys[i] != 0);
            // Nothing is asked of a sitting member, or one could stop every change.
            require(isRegistered || roleOf[member] != Role.None, NotRegistered(member));
        }
        Roster memory roster = Roster(serial, change.threshold, change.members);
        if (change.role == Role.Operator) {
            // Seats may have passed to spares during the delay.
            _checkOperators(change.members, change.threshold);
            _seatOperators(roster);
        }
        if (change.role == Role.Spare) _admit(change.members);
        if (change.role == Role.KeyNode) _beginCeremony(roster, dealingKeys);
        for (uint256 i; i < change.names.length; ++i) {
            releases.release(change.names[i], change.codes[i]);
        }
    }

    /// @notice For `Succession`. Creates a contract, and lists its address under `name`.
    function create(bytes32 name, bytes memory initCode) external {
        require(msg.sender == releases.codeOf("succession"));
        address created;
        assembly ("memory-safe") {
            created := create2(0, add(initCode, 32), mload(initCode), 0)
            if iszero(created) { revert(0, 0) }
        }
        releases.release(name, created);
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

    /// @notice The change numbered `serial`.
    function latestChange() external view returns (Change memory) {
        return _latest;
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

        if (change.role == Role.Operator) return _checkOperators(change.members, change.threshold);
        if (change.role == Role.KeyNode) {
            _checkRoster(Role.KeyNode, change.members, change.threshold, MAX_KEY_NODES);
            return;
        }
        // Bad seats and bad spares together must stay short of a quorum.
        uint256 most = 2 * _operators.threshold - _operators.members.length - 1;
        if (most > MAX_SPARES) most = MAX_SPARES;
        require(change.members.length <= most, TooManySpares(most));
        _checkMembers(Role.Spare, change.members);
    }

    function _checkOperators(address[] memory members, uint256 threshold) private view {
        uint256 staying = _checkRoster(Role.Operator, members, threshold, MAX_OPERATORS);
        // So a quorum that has every ciphertext remains, and those who leave are no quorum to a key
        // node that has yet to see the change.
        require(staying >= _operators.threshold, TooManyLeave(_operators.threshold));
    }

    /// @dev One that has got a seat during the delay keeps it.
    function _admit(address[] memory spares) private {
        for (uint256 i; i < _spares.length; ++i) {
            if (roleOf[_spares[i]] == Role.Spare) roleOf[_spares[i]] = Role.None;
        }
        for (uint256 i; i < spares.length; ++i) {
            if (roleOf[spares[i]] == Role.None && !isBarred[spares[i]]) {
                roleOf[spares[i]] = Role.Spare;
            }
        }
        _spares = spares;
        _revise();
    }
}
