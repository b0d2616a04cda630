// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Restores} from "../lib/Restores.sol";
import {Signatures} from "../lib/Signatures.sol";
import {Revivals} from "./Revivals.sol";
import {Holder, Link} from "./Types.sol";
import {WorkerKeys} from "./WorkerKeys.sol";

/// @title Workers who are hired before they have a key
/// @notice Such a worker is hired at an address for which nobody has a key, so nobody reads its pay
/// or moves it. The employer gives it a link, whose key can do one thing, once: name the address
/// that takes the worker over.
abstract contract Links is Revivals {
    struct NewLink {
        address account;
        /// @dev Only for a worker's first link. Its address must follow from this, or an employer
        /// could give itself a link to any worker, and to the tokens of any address.
        bytes32 seed;
        address key;
        bytes5 salt;
    }

    bytes32 private constant CLAIM_TYPE = keccak256("PayrollClaim(address account,address owner)");

    event LinkSet(address indexed account, address key);
    event LinkClaimed(address indexed account, address owner);

    error NotLinkable(address account);
    error WrongLink();
    error LinkWasClaimed(uint40 claimedAt);
    error KeyHasPay(address key);

    /// @notice Gives each worker a link, in place of any earlier one. Whoever has claimed is
    /// skipped, so that one claim stops no other link.
    function setLinks(NewLink[] calldata links) external approved {
        _checkBatch(links.length);
        ++_termsVersion;
        for (uint256 i; i < links.length; ++i) {
            (address account, address key) = (links[i].account, links[i].key);
            Link storage link = _links[account];
            bool isKeyless = link.key != address(0) || account == _keyless(links[i].seed);
            bool isHired = _workers[account].salaries != 0;
            require(isKeyless && isHired && key != address(0), NotLinkable(account));
            if (link.claimedAt != 0) continue;
            (link.key, link.salt, link.era) = (key, links[i].salt, _era());
            emit LinkSet(account, key);
        }
    }

    /// @notice Makes the caller a worker's owner, as `recover` does.
    /// @param signature The link's, over the worker and the caller. So nobody who sees it can use it.
    /// @param consent As for `setKeys`.
    function claimLink(
        address account,
        bytes calldata signature,
        address reader,
        bytes calldata consent
    ) external {
        (Link storage link, address owner) = (_links[account], _sender());
        require(link.claimedAt == 0, LinkWasClaimed(link.claimedAt));
        bytes32 digest = Signatures.digest(keccak256(abi.encode(CLAIM_TYPE, account, owner)));
        require(_isOpen(link) && Signatures.signer(digest, signature) == link.key, WrongLink());
        require(owner != link.key && reader != link.key, WorkerKeys.InvalidKey(link.key));
        // An address finds only one worker of a firm by itself.
        require(_accountOf(owner) == address(0), KeyHasPay(owner));
        // forge-lint: disable-next-line(unsafe-typecast)
        link.claimedAt = uint40(block.timestamp);
        _workers[account].recovery = owner;
        _renew(_workerNamings[account]);
        emit LinkClaimed(account, owner);

        // Those two are in another module.
        address outer = _actor;
        _actor = owner;
        WorkerKeys(address(this)).recover(account, reader, consent);
        WorkerKeys(address(this)).declareKey(account, Holder.Worker);
        _actor = outer;
    }

    /// @return links The key is zero for a worker who was hired at an address of its own.
    /// @return areOpen Whether each can be claimed now.
    function linksOf(address[] calldata accounts)
        external
        view
        returns (Link[] memory links, bool[] memory areOpen)
    {
        (links, areOpen) = (new Link[](accounts.length), new bool[](accounts.length));
        for (uint256 i; i < accounts.length; ++i) {
            (links[i], areOpen[i]) = (_links[accounts[i]], _isOpen(_links[accounts[i]]));
        }
    }

    function _isOpen(Link storage link) private view returns (bool) {
        return link.key != address(0) && link.claimedAt == 0 && link.era == _era();
    }

    /// @dev A change of the firm's keys voids every link, since whoever leaves may know them. So does
    /// a restore of the ledger, since a lost block may have replaced or claimed one.
    function _era() private view returns (uint56) {
        // forge-lint: disable-next-line(unsafe-typecast)
        return uint56(Restores.mark()) + _keyChanges[address(this)];
    }

    function _keyless(bytes32 seed) private view returns (address) {
        return address(uint160(uint256(keccak256(abi.encode(CLAIM_TYPE, address(this), seed)))));
    }
}
