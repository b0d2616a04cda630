// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {IAppRegistry, Veil, eint} from "../Veil.sol";
import {Token} from "../token/Token.sol";
import {Proxies} from "../upgrades/Proxies.sol";
import {Releases} from "../upgrades/Releases.sol";
import {Upgradeable} from "../upgrades/Upgradeable.sol";
import {Backing} from "./Backing.sol";
import {PaidDays} from "./PaidDays.sol";
import {MovementKind, Officers, PAYEES, Rates, WHOLE, WorkerRecord} from "./Types.sol";

/// @notice The part of the first release's Payroll that a move reads.
interface IFirstPayroll {
    struct Member {
        address account;
        /// @dev Unset for a worker who was dismissed.
        eint salary;
        eint owed;
    }

    function employer() external view returns (address);
    function year() external view returns (uint16);
    function latestRun() external view returns (uint32);
    function termsVersion() external view returns (uint256);
    function members(uint256 first, uint256 count) external view returns (Member[] memory);
}

/// @title Beginning a firm or moving an old one, and its rates, token, payees and year
abstract contract Founding is Backing, Upgradeable {
    uint256 private constant MEMBERS_PER_CHECK = 1_000;
    uint256 private constant RESERVES_PER_CALL = 100;
    /// @dev The arguments of a firm without a token. The rates take four words.
    uint256 private constant BOOKS_ONLY_SIZE = 7 * 32;

    event RatesChanged(Rates rates);
    event YearStarted(uint16 year);
    /// @param firstDay The first that this firm may pay for.
    event Moved(address indexed predecessor, uint16 firstDay);
    event TokenAdopted(address indexed token);

    error InvalidFounding();
    error NotAToken(address token);
    error RatesAboveWholePay();
    error YearNotNext(uint16 current);
    error RunsDue();
    error OtherToken(address token);
    error DebtsOutstanding(uint32 debtors);
    error NotMoving();
    error NotMoved();
    error FirstDayTooLate(uint16 latest);
    error StillInOldFirm(address account);

    /// @notice The rates of regular pay. They cannot change while a run is due.
    function setRates(Rates calldata next) external approved {
        _changeBetweenRuns();
        _setRates(next);
    }

    /// @notice Who gets what is withheld. They cannot change while a run is due.
    function setPayees(address[PAYEES] calldata next) external approved backed {
        _changeBetweenRuns();
        _setPayees(next);
    }

    /// @notice Has a firm that only keeps books pay in a token from now on, and sets the limits of its
    /// next 100 members aside. Nothing that was taken on trust becomes money: the treasury starts at
    /// zero, and earlier pay cannot be collected.
    /// @param payees Only the first call uses them.
    function adoptToken(address token, address[PAYEES] calldata payees) external approved {
        if (!_isBacked()) {
            require(!_isMoving, StillMoving());
            // Their repayments would refill reserves that never paid them.
            require(_debtors == 0, DebtsOutstanding(_debtors));
            _changeBetweenRuns();
            _back(_registry, Proxies.ownReleases(), token, payees);
            (_unbackedRuns, _unreserved) = (_runCount, uint32(_members.length));
            // No proof that was made of the books may be finalized now.
            ++_fundingCount;
            _emptyTreasury();
            _shareTables();
            emit TokenAdopted(token);
        }
        require(token == address(_token), OtherToken(address(_token)));
        eint cents;
        for (uint256 i; i < RESERVES_PER_CALL && _unreserved != 0; ++i) {
            address account = _members[--_unreserved];
            WorkerRecord storage worker = _workers[account];
            if (!worker.isEmployed || !worker.limit.isInitialized()) continue;
            _endedLimits[account] = eint.wrap(0);
            // Its limit was set since. A debt may come back to that reserve, which must not shrink.
            if (_holdings[account].reservedBy != 0) continue;
            _voidRequests(worker);
            cents = _reserve(account, cents);
        }
        _chargeReserves(cents);
    }

    /// @notice Each worker's year to date starts from zero at the next payment.
    /// @dev There is no way back, so no year may be skipped by a slip.
    function startYear(uint16 next) external approved {
        require(next == uint256(_year) + 1, YearNotNext(_year));
        _changeBetweenRuns();
        emit YearStarted(_year = next);
    }

    /// @notice Notes that this firm has the predecessor's staff. A move that is run again then knows
    /// that whoever is gone from the predecessor was dismissed by the move, and still works here.
    /// @param oldTermsVersion The predecessor's, as of the copy.
    function markStaffCopied(uint64 oldTermsVersion) external approved {
        require(IFirstPayroll(_move.predecessor).termsVersion() == oldTermsVersion, StaleTerms());
        _move.isStaffCopied = true;
    }

    /// @notice Checks that the next 1,000 members of the predecessor are dismissed, which is all that
    /// stops it from paying. After the last, this firm can pay and lend, in the predecessor's tax year.
    /// @param firstDay Everyone is paid for the days before it.
    function finishMove(uint16 firstDay) external approved {
        require(_isMoving, NotMoving());
        IFirstPayroll old = IFirstPayroll(_move.predecessor);
        uint64 version = uint64(old.termsVersion());
        // Somebody who was checked may have been hired again.
        if (version != _move.termsVersion) (_move.checked, _move.termsVersion) = (0, version);

        IFirstPayroll.Member[] memory page = old.members(_move.checked, MEMBERS_PER_CHECK);
        for (uint256 i; i < page.length; ++i) {
            require(!page[i].salary.isInitialized(), StillInOldFirm(page[i].account));
        }
        _move.checked += uint24(page.length);
        if (page.length == MEMBERS_PER_CHECK) return;

        (_isMoving, _year) = (false, old.year());
        _setFirstDay(firstDay);
    }

    /// @notice Corrects the day that `finishMove` was given.
    function correctFirstDay(uint16 firstDay) external approved {
        require(_move.predecessor != address(0) && !_isMoving, NotMoved());
        _setFirstDay(firstDay);
    }

    /// @notice What the predecessor pays from this block on may be for days that this firm pays too.
    /// Only `correctFirstDay` accounts for such pay.
    function predecessorUnaccountedFrom() external view returns (uint64) {
        if (_firstDayGivenAt != 0) return _firstDayGivenAt;
        // It can have paid since the move only if it has hired since.
        bool isClosed = IFirstPayroll(_move.predecessor).termsVersion() == _move.termsVersion;
        return isClosed ? type(uint64).max : 1;
    }

    /// @dev The creator is the employer. A predecessor only restricts this firm, so it is for clients,
    /// which add up the figures of both, to check that it is a genuine payroll.
    /// @param arguments The rates, the year, the reader, and the predecessor or zero. A backed firm's
    /// go on with its token and its payees.
    function _initialize(address decryption, Releases releases, bytes calldata arguments)
        internal
        override
    {
        (Rates memory rates, uint16 year, address reader, address predecessor) =
            abi.decode(arguments, (Rates, uint16, address, address));
        _officers = Officers(Veil.creator(), address(0), reader);
        _hasNamedReader[address(this)] = true;
        require(year >= 1970 && reader != address(0), InvalidFounding());
        if (predecessor != address(0)) {
            require(IFirstPayroll(predecessor).employer() == _officers.employer, InvalidFounding());
            (_move.predecessor, _isMoving) = (predecessor, true);
        }
        _backFromTheStart(releases, arguments);
        Veil.connectForTables(decryption);
        Veil.nameSponsor(_officers.employer);
        if (_isBacked()) _shareTables();
        _zero = Veil.asEint(0).allowThis();
        _yearZero = _zero.neg().allowThis();
        _runZero = _yearZero.neg().allowThis();
        _emptyTreasury();
        _setRates(rates);
        emit YearStarted(_year = year);
    }

    function _backFromTheStart(Releases releases, bytes calldata arguments) private {
        if (arguments.length > BOOKS_ONLY_SIZE) {
            (address token, address[PAYEES] memory payees) =
                abi.decode(arguments[BOOKS_ONLY_SIZE:], (address, address[6]));
            _back(IAppRegistry(msg.sender), releases, token, payees);
        } else {
            _registry = IAppRegistry(msg.sender);
        }
    }

    /// @dev A token is lent every balance and advance, so a false one would show them to its maker.
    function _back(
        IAppRegistry registry,
        Releases releases,
        address token,
        address[PAYEES] memory payees
    ) private {
        require(Proxies.isGenuine(token, registry, releases, "token"), NotAToken(token));
        _token = Token(token);
        _setPayees(payees);
    }

    /// @dev A period may reach a month into the next tax year.
    function _setFirstDay(uint16 firstDay) private {
        uint256 latest = PaidDays.newYear(uint256(IFirstPayroll(_move.predecessor).year()) + 1) + 31;
        require(firstDay <= latest, FirstDayTooLate(uint16(latest)));
        ++_termsVersion;
        _firstDayGivenAt = uint64(block.number);
        emit Moved(_move.predecessor, _firstDay = firstDay);
    }

    function _emptyTreasury() private {
        MovementKind kind =
            _treasury.isInitialized() ? MovementKind.Correction : MovementKind.Founded;
        _moveTreasury(kind, address(0), _runZero.neg());
    }

    /// @dev So all of a run has one year and one set of rates, and so has its reversal. Runs whose
    /// payments were all reversed need no funding, and are closed here.
    function _changeBetweenRuns() private {
        require(!_hasPaymentsDue(), RunsDue());
        _fundedRuns = _runCount;
        ++_termsVersion;
    }

    function _setRates(Rates memory next) private {
        uint256 withheld = uint256(next.federal) + next.state + next.social + next.retirement;
        require(withheld <= WHOLE, RatesAboveWholePay());
        _rates = next;
        emit RatesChanged(next);
    }
}
