// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Veil, eint} from "../Veil.sol";

/// @title A confidential tally
/// @notice Named members each add one secret number, and only the sum is ever published: pledges
/// to a fund, say, or what a trade spends on something. It shows the whole life of a value, from
/// an encrypted input to a plaintext that the contract has checked.
contract Tally {
    enum Standing {
        Outsider,
        Invited,
        Contributed
    }

    uint8 public constant LIMBS = 4;
    /// @notice With fewer contributions, the sum would tell a member what another gave.
    uint256 public constant MIN_CONTRIBUTIONS = 3;
    /// @notice The fold of more than 1,024 inputs of four limbs would overflow its bound.
    uint256 public constant MAX_MEMBERS = 1_024;

    uint256 public immutable members;
    /// @notice After this Unix second the tally can close without those who stayed away.
    uint64 public immutable deadline;

    mapping(address account => Standing) public standingOf;
    uint256 public contributions;
    /// @notice Publicly decryptable once the tally is closed, and unset until then.
    eint public sealedTotal;
    bool public isRevealed;
    int256 public total;

    eint private _sum;

    event Contributed(address indexed member, eint amount);
    event Closed(eint sealedTotal);
    event Revealed(int256 total);

    error InvalidMembers();
    error NotInvited(address account);
    error AlreadyClosed();
    error StillOpen();
    error TooFewContributions();
    error AlreadyRevealed();

    constructor(address decryption, address[] memory members_, uint64 deadline_) {
        Veil.connect(decryption);
        members = members_.length;
        deadline = deadline_;
        require(members >= MIN_CONTRIBUTIONS && members <= MAX_MEMBERS, InvalidMembers());
        for (uint256 i; i < members; ++i) {
            require(standingOf[members_[i]] == Standing.Outsider, InvalidMembers());
            standingOf[members_[i]] = Standing.Invited;
        }
    }

    function contribute(bytes calldata input) external {
        require(!sealedTotal.isInitialized(), AlreadyClosed());
        require(standingOf[msg.sender] == Standing.Invited, NotInvited(msg.sender));
        standingOf[msg.sender] = Standing.Contributed;
        ++contributions;

        eint amount = Veil.fromExternal(input, LIMBS).allowRead(msg.sender);
        _sum = _sum.add(amount).allowThis();
        emit Contributed(msg.sender, amount);
    }

    /// @notice Publishes the sum. It happens once: two published sums would give away their difference.
    function close() external {
        require(!sealedTotal.isInitialized(), AlreadyClosed());
        require(contributions == members || block.timestamp > deadline, StillOpen());
        require(contributions >= MIN_CONTRIBUTIONS, TooFewContributions());
        sealedTotal = _sum.fold().makePubliclyDecryptable();
        emit Closed(sealedTotal);
    }

    /// @notice Brings the decrypted sum onto the ledger, on the word of the key nodes.
    function reveal(int256 total_, bytes calldata signatures) external {
        require(sealedTotal.isInitialized(), StillOpen());
        require(!isRevealed, AlreadyRevealed());
        sealedTotal.checkSignatures(total_, signatures);
        isRevealed = true;
        total = total_;
        emit Revealed(total_);
    }
}
