// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {IAppRegistry, eint} from "../Veil.sol";
import {Proxies} from "../upgrades/Proxies.sol";
import {IERC20} from "./Assets.sol";
import {Credits} from "./Credits.sol";
import {Lineage} from "./Lineage.sol";
import {QuotaReserve} from "./QuotaReserve.sol";

/// @notice A firm, as a deposit sees it.
interface IDepositors {
    function isDepositor(address key) external view returns (bool);
}

/// @title All that a token stores, and what its parts share
/// @dev A later release only appends to these variables.
abstract contract Balances {
    enum Kind {
        None,
        Wrap,
        Transfer,
        Unwrap
    }

    /// @notice What an account did under one key.
    struct Movement {
        Kind kind;
        address to;
        /// @dev Zero for a transfer, whose amount is secret.
        uint64 shown;
        eint amount;
    }

    struct Spend {
        Movement movement;
        bytes32 key;
        eint balance;
        eint rest;
        uint64 expiresAt;
    }

    struct Secret {
        eint[2] halves;
        /// @dev The block, or zero.
        uint256 keptAt;
    }

    /// @dev So many credits are applied, shown or taken in one call, within what a relayer pays for.
    uint256 internal constant CREDITS_PER_CALL = 32;

    IERC20 public asset;
    /// @notice It is public, since wrapping and unwrapping show their amounts.
    uint64 public totalSupply;
    /// @notice The available balance. Unset until there was one.
    mapping(address account => eint) public confidentialBalanceOf;
    mapping(address account => Credits) internal _pending;
    /// @dev Were there one for each account, its processes could replace each other's for ever.
    mapping(address account => mapping(bytes32 id => Spend)) internal _spends;
    mapping(address account => mapping(bytes32 key => Movement)) internal _done;

    IAppRegistry internal _registry;
    mapping(address signer => uint256) internal _nonces;
    /// @dev What was wrapped for an account, and is pending too.
    mapping(address account => uint64) internal _deposited;
    /// @notice Whether `deposit` has taken effect with these arguments.
    mapping(address to => mapping(bytes32 key => mapping(uint64 amount => bool))) public
        isDeposited;
    /// @notice Which of a firm's officers, or of their signers, has made a `deposit` under a key.
    mapping(address firm => mapping(bytes32 key => address)) public depositorOf;
    /// @notice The latest block in which an account moved money, or asked a firm for some. Its key was not lost then.
    mapping(address account => uint256) public activeAt;
    mapping(address account => bool) internal _wasHandedOver;
    /// @notice How much of an unwrap did not arrive, because the asset has begun to take a fee.
    mapping(address account => mapping(bytes32 key => uint64)) public feeOf;
    mapping(address account => Lineage.Former[]) internal _formers;
    /// @dev The block of each movement that an account made after it was handed over.
    mapping(address account => mapping(bytes32 key => uint256)) internal _lateAt;
    QuotaReserve.Rights internal _reserve;
    /// @notice The contract wallet whose tokens a key has said that it holds. If several, the token itself.
    /// Such a key may be public, so it can do nothing here.
    mapping(address key => address) public dedicatedTo;
    /// @notice The key that is granted an account's values too, or zero. It moves nothing.
    mapping(address account => address) public readerOf;
    mapping(address account => Secret) internal _secrets;
    /// @notice The time at which a movement took effect. Zero for one under earlier code.
    mapping(address account => mapping(bytes32 key => uint256)) public movedAt;

    /// @dev For whom the token is calling itself.
    address internal transient _signer;

    /// @notice `from` is zero for wraps, once they are applied, and `to` for an unwrap.
    event ConfidentialTransfer(address indexed from, address indexed to, eint indexed amount);

    error Frozen(address key);
    error InvalidRecipient(address to);
    error NotAFirm(address caller);
    error StaleCredits();

    modifier onlyFirm() {
        require(_isFirm(msg.sender), NotAFirm(msg.sender));
        _;
    }

    function _isFirm(address account) internal view returns (bool) {
        return Proxies.isGenuine(account, _registry, Proxies.ownReleases(), "payroll");
    }

    /// @dev Whether `key` is or was an officer of a firm.
    function _isDepositor(address firm, address key) internal view returns (bool) {
        return firm.code.length != 0 && _isFirm(firm) && IDepositors(firm).isDepositor(key);
    }

    function _owner() internal view returns (address owner) {
        owner = msg.sender == address(this) ? _signer : msg.sender;
        require(dedicatedTo[owner] == address(0), Frozen(owner));
    }

    function _credit(address from, address to, eint amount) internal {
        _creditKept(from, to, amount.allowThis());
    }

    /// @dev For an amount that the token may use later.
    function _creditKept(address from, address to, eint amount) internal {
        _showReader(amount, to);
        _pending[to].push(amount.allowReadForever(to));
        emit ConfidentialTransfer(from, to, amount);
    }

    /// @dev The last credit takes its place.
    function _remove(address account, uint256 position) internal returns (eint) {
        require(position < _pending[account].length, StaleCredits());
        return _pending[account].remove(position);
    }

    /// @dev Readies a value for storage: the token may use it later, and an account and its reader may read it.
    function _keep(eint value, address account) internal returns (eint) {
        _showReader(value.allowThis(), account);
        return value.allowReadForever(account);
    }

    function _showReader(eint value, address account) internal {
        address reader = readerOf[account];
        if (reader != address(0) && value.isInitialized()) value.allowReadForever(reader);
    }
}
