// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Program, Term, Veil, eint} from "../src/Veil.sol";

/// @title The benchmark's load that is not payroll
/// @notice Deep chains, a hot account, grants that are revoked, and inputs that are not valid.
/// Anyone may sum its amounts and read the sum, so it keeps no secrets: do not copy it.
contract Workbench {
    uint8 private constant LIMBS = 4;
    uint256 private constant LINKS_PER_PROGRAM = 64;

    address private immutable _owner;
    eint[] private _amounts;
    mapping(address firm => mapping(uint32 chain => eint)) private _chains;
    mapping(uint32 account => eint) private _accounts;

    event ChainSummed(uint32 chain, eint sum);
    event AccountChanged(uint32 account, eint balance);

    error NotOwner(address account);

    modifier onlyOwner() {
        require(msg.sender == _owner, NotOwner(msg.sender));
        _;
    }

    /// @dev A firm pays for what it sends. The owner pays for all else, and for every read.
    modifier onSendersQuota() {
        Veil.nameSponsor(msg.sender);
        _;
        Veil.nameSponsor(_owner);
    }

    constructor(address decryption) {
        Veil.connect(decryption);
        Veil.nameSponsor(msg.sender);
        _owner = msg.sender;
    }

    /// @notice Appends to the stored amounts, which the other functions pick by index.
    function store(bytes[] calldata inputs) external onlyOwner {
        for (uint256 i; i < inputs.length; ++i) {
            _amounts.push(Veil.fromExternal(inputs[i], LIMBS).allowThis());
        }
    }

    /// @notice Adds stored amounts to the caller's chain, one after another.
    /// @param start The input that the chain starts from, or empty to carry on.
    function extendChain(uint32 chain, bytes calldata start, uint16[] calldata picks, bool isLast)
        external
        onSendersQuota
    {
        eint sum = start.length == 0 ? _chains[msg.sender][chain] : Veil.fromExternal(start, LIMBS);
        for (uint256 i; i < picks.length;) {
            Program memory p;
            Term link = p.load(sum);
            do {
                link = p.add(link, p.load(_amounts[picks[i]]));
            } while (++i < picks.length && i % LINKS_PER_PROGRAM != 0);
            sum = p.runFor(link);
        }
        _chains[msg.sender][chain] = sum.allowThis();
        if (isLast) emit ChainSummed(chain, sum.allowRead(msg.sender));
    }

    function openAccount(uint32 account, bytes calldata balance) external onlyOwner {
        _setBalance(account, Veil.fromExternal(balance, LIMBS));
    }

    /// @notice One addition, by anyone, into an account that the owner can read.
    function deposit(uint32 account, uint16 pick) external onSendersQuota {
        _setBalance(account, _accounts[account].add(_amounts[pick]));
    }

    function grant(address auditor, uint16[] calldata picks) external onlyOwner {
        for (uint256 i; i < picks.length; ++i) {
            _amounts[picks[i]].allowRead(auditor);
        }
    }

    function grantForever(address auditor, uint16 pick) external onlyOwner {
        _amounts[pick].allowReadForever(auditor);
    }

    function revoke(address auditor, uint16[] calldata picks) external onlyOwner {
        for (uint256 i; i < picks.length; ++i) {
            _amounts[picks[i]].revoke(auditor);
        }
    }

    /// @notice Lets the sender read whatever the operators make of these bytes.
    function echo(bytes calldata input) external {
        eint.wrap(Veil._executor().input(input, msg.sender, LIMBS)).allowRead(msg.sender);
    }

    function _setBalance(uint32 account, eint balance) private {
        _accounts[account] = balance.allowThis().allowRead(_owner);
        emit AccountChanged(account, balance);
    }
}
