// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Rosters} from "../committees/Rosters.sol";
import {Restores} from "../lib/Restores.sol";
import {Proxies} from "../upgrades/Proxies.sol";
import {PermanentGrants} from "./PermanentGrants.sol";

/// @title Who gives out quotas, and who pays for whom
/// @notice The key nodes can replace the registrar. There is no delay, since a registrar decides only
/// priority, and a thief of its key does harm for as long as it counts.
abstract contract Registrar is PermanentGrants {
    /// @custom:storage-location erc7201:veilpay.registrar
    struct Seat {
        address key;
        uint64 replacements;
        mapping(uint64 round => mapping(address keyNode => address)) nominees;
    }

    bytes32 private constant SEAT_SLOT = keccak256(
        abi.encode(uint256(keccak256("veilpay.registrar")) - 1)
    ) & ~bytes32(uint256(0xff));

    event QuotaSet(address indexed sponsor, uint64 capacityMs, uint64 refillMsPerSecond);
    event PricesSet(Prices prices);
    event SponsorNamed(address indexed app, address indexed sponsor);
    event SponsorshipSet(address indexed app, address indexed sponsor, bool isAgreed);
    event Nominated(address indexed keyNode, address indexed key);
    event Replaced(address indexed key);

    error NotRegistrar(address account);
    error ZeroPrice();
    error NotKeyNode(address account);
    error StaleNomination(uint64 round);
    error InvalidNominee(address key);

    modifier onlyRegistrar() {
        require(msg.sender == registrar() && _hasQuotas, NotRegistrar(msg.sender));
        _;
    }

    /// @notice Gives `sponsor` a full bucket. With no refill it is a quota given once, and with no
    /// capacity it is none.
    function setQuota(address sponsor, uint64 capacityMs, uint64 refillMsPerSecond)
        public
        onlyRegistrar
    {
        _quotas[sponsor] = Quota(capacityMs, refillMsPerSecond, capacityMs, uint64(block.timestamp));
        emit QuotaSet(sponsor, capacityMs, refillMsPerSecond);
    }

    /// @notice The same, but it leaves a quota that `sponsor` has by then as it is.
    function offerQuota(address sponsor, uint64 capacityMs, uint64 refillMsPerSecond) external {
        if (quotaOf(sponsor).capacityMs == 0) setQuota(sponsor, capacityMs, refillMsPerSecond);
    }

    function setPrices(Prices calldata next) external onlyRegistrar {
        require(next.addMs != 0 && next.mulMs != 0 && next.inputMs != 0, ZeroPrice());
        (_addMs, _mulMs, _inputMs) = (next.addMs, next.mulMs, next.inputMs);
        emit PricesSet(next);
    }

    /// @notice Asks `sponsor` to pay for the caller's programs. It counts once `sponsor` agrees.
    function nameSponsor(address sponsor) external {
        (_apps[msg.sender].namedSponsor, _apps[msg.sender].hasNamed) = (sponsor, true);
        emit SponsorNamed(msg.sender, sponsor);
    }

    /// @notice Agrees, or no longer agrees, to pay for `app`. It counts while `app` names the caller.
    function setSponsorship(address app, bool isAgreed) external {
        _hasAgreed[msg.sender][app] = isAgreed;
        emit SponsorshipSet(app, msg.sender, isAgreed);
    }

    /// @notice Replaces the caller's earlier nomination. `key` takes over once a threshold of the
    /// sitting key nodes name it. Naming the present key only takes the earlier one back.
    /// @param seen The `round`, so that a nomination that was held up cannot count later.
    function nominate(address key, uint64 seen) external {
        (Seat storage seat, Rosters committees) =
            (_seat(), Rosters(Proxies.ownReleases().committees()));
        require(committees.roleOf(msg.sender) == Rosters.Role.KeyNode, NotKeyNode(msg.sender));
        if (key == seat.key) {
            delete seat.nominees[round()][msg.sender];
            return;
        }
        require(key != address(0) && key != address(this) && _hasQuotas, InvalidNominee(key));
        require(seen == round(), StaleNomination(round()));
        seat.nominees[seen][msg.sender] = key;
        emit Nominated(msg.sender, key);

        (, Rosters.Ceremony memory keyNodes) = committees.sitting();
        uint256 count;
        for (uint256 i; i < keyNodes.roster.members.length; ++i) {
            if (seat.nominees[seen][keyNodes.roster.members[i]] == key) ++count;
        }
        if (count < keyNodes.roster.threshold) return;
        // The first executor obeys the old key for ever.
        (seat.key, _inheritsQuotas) = (key, false);
        ++seat.replacements;
        emit Replaced(key);
    }

    /// @notice With the zero address there are no quotas, and every program is covered.
    function registrar() public view returns (address) {
        return _seat().key;
    }

    function prices() external view returns (uint32 addMs, uint32 mulMs, uint32 inputMs) {
        return (_addMs, _mulMs, _inputMs);
    }

    /// @notice Nominations count only in their own round. A replacement begins the next. So does a
    /// restore of the ledger, since a lost block may have taken any of them back.
    function round() public view returns (uint64) {
        return _seat().replacements + Restores.mark();
    }

    // Quotas are off unless a registrar is named. Gain: a stranger's work is best effort and waits
    // behind payslips; `Committee` in devnet/localnet has the figures. Why off: somebody has to say
    // who is an employer. Turn on: for any network that strangers can reach. It cannot be added
    // later. See journal/best-effort.md and journal/bugs/free-sponsors.md.
    function _seatRegistrar(address key) internal {
        (_seat().key, _hasQuotas, _inheritsQuotas) = (key, key != address(0), _hasFirst);
        (_addMs, _mulMs, _inputMs) = _hasFirst ? Registrar(_first).prices() : (5, 25, 50);
    }

    /// @dev Apart from the rest, which the executor's other module shares and may append to.
    function _seat() private pure returns (Seat storage seat) {
        bytes32 slot = SEAT_SLOT;
        assembly ("memory-safe") {
            seat.slot := slot
        }
    }
}
