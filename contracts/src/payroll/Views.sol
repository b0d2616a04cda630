// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {eint} from "../Veil.sol";
import {CODE_VERSION} from "../upgrades/Upgradeable.sol";
import {Bindings} from "./Bindings.sol";
import {PaidDays} from "./PaidDays.sol";
import {Sums} from "./Sums.sol";
import {
    EXTRAS,
    Entry,
    Officers,
    PAYEES,
    Period,
    Profile,
    Rates,
    Run,
    SUMS,
    Withdrawal,
    Worker,
    Year
} from "./Types.sol";

/// @title What anyone can read of a firm
abstract contract Views is Sums {
    struct Summary {
        Officers officers;
        Rates rates;
        uint16 year;
        uint64 termsVersion;
        uint256 members;
        uint24 runs;
        /// @dev Later runs are due.
        uint24 fundedRuns;
        eint treasury;
        address predecessor;
        bool isMoving;
        bool isStaffCopied;
        /// @dev The first that ordinary pay may be for.
        uint16 firstDay;
        /// @dev Zero for a firm that only keeps books.
        address token;
        /// @dev A reserve or a withdrawal waits for a funding, even if no run does.
        bool awaitsFunding;
        /// @dev The part of the treasury that is set aside for advances. Unset if none ever was.
        eint reserved;
        /// @dev The members that `adoptToken` has yet to go through.
        uint32 unreserved;
    }

    struct Member {
        address account;
        /// @dev Unset for a worker who was dismissed.
        eint salary;
        /// @dev Set only for a dismissed worker who left a debt.
        eint owed;
    }

    /// @notice What a worker has had for one period.
    struct Standing {
        /// @dev Under any period. For off-cycle pay, all of its days or none.
        uint16 daysPaid;
        /// @dev The payment for this very period. Its run is 0 if there is none.
        Entry entry;
        uint16 index;
    }

    error ProgramOutdated();

    /// @notice That of its code, which it can also be asked directly.
    function codeVersion() external pure returns (uint256) {
        return CODE_VERSION;
    }

    function summary() external view returns (Summary memory s) {
        (s.officers, s.rates, s.year, s.termsVersion) = (_officers, _rates, _year, _signedVersion());
        (s.members, s.runs, s.fundedRuns) = (_members.length, _runCount, _fundedRuns);
        (s.treasury, s.predecessor) = (_treasury, _move.predecessor);
        (s.isMoving, s.isStaffCopied, s.firstDay) = (_isMoving, _move.isStaffCopied, _firstDay);
        (s.token, s.awaitsFunding) = (address(_token), _awaitsFunding);
        (s.reserved, s.unreserved) = (_reserved, _unreserved);
    }

    function payees() external view returns (address[PAYEES] memory) {
        return _payees;
    }

    function pendingWithdrawal() external view returns (Withdrawal memory) {
        return _withdrawal;
    }

    /// @notice At most `count` of those who were ever hired, in that order, from position `first`.
    function members(uint256 first, uint256 count) external view returns (Member[] memory page) {
        uint256 left = _members.length - first;
        page = new Member[](count < left ? count : left);
        for (uint256 i; i < page.length; ++i) {
            Member memory member = page[i];
            Worker storage worker = _workers[member.account = _members[first + i]];
            if (worker.isEmployed) member.salary = _salaryOf(member.account);
            else if (worker.advances != 0) member.owed = worker.owed;
        }
    }

    /// @notice For each address, the worker that it was hired as or has recovered, or zero.
    function accountsOf(address[] calldata owners)
        external
        view
        returns (address[] memory accounts)
    {
        accounts = new address[](owners.length);
        for (uint256 i; i < owners.length; ++i) {
            accounts[i] = _accountOf(owners[i]);
        }
    }

    /// @notice How many runs the firm had when it first hired each of these. Zero if 0.2.0 hired it.
    function hiredAfter(address[] calldata accounts) external view returns (uint24[] memory runs) {
        runs = new uint24[](accounts.length);
        for (uint256 i; i < accounts.length; ++i) {
            runs[i] = _hiredAfter[accounts[i]];
        }
    }

    function workerOf(address account) external view returns (Worker memory worker, eint salary) {
        (worker, salary) = (_workers[account], _salaryOf(account));
        (worker.owner, worker.reader) = (_ownerOf(account), _readerOf(account));
    }

    /// @param number As an `Entry` gives it.
    function salaryAt(address account, uint16 number) external view returns (eint) {
        return _salaries[account][number];
    }

    /// @notice The keys beside the officers' under which the token may keep a deposit's reference: all
    /// who have left office, and those of `addDepositor`. Zero stands for no approver.
    function depositors() external view returns (address[] memory) {
        return _depositors;
    }

    /// @notice Whether a deposit of this key uses its reference up for the whole firm.
    function isDepositor(address key) external view returns (bool found) {
        found = _rolesOf(key) & OFFICERS != 0;
        for (uint256 i = _depositors.length; i != 0 && !found; --i) {
            found = _depositors[i - 1] == key;
        }
    }

    function ownProfile() external view returns (Profile memory) {
        return _profiles[address(this)];
    }

    /// @dev A client that knows of no renewals would erase earlier secrets, and use references anew.
    /// Each of its jobs begins with the firm's profile, so that is then left to `ownProfile`.
    function profilesOf(address[] calldata accounts) external view returns (Profile[] memory page) {
        page = new Profile[](accounts.length);
        for (uint256 i; i < accounts.length; ++i) {
            require(accounts[i] != address(this) || !_hasRenewed, ProgramOutdated());
            Profile storage profile = _profiles[accounts[i]];
            page[i].secret = profile.secret;
            // The code of 0.2.0 stored any size. No client wrote such a text, and it must stop no payslip.
            if (profile.text.length <= MAX_PROFILE_SIZE) page[i].text = profile.text;
        }
    }

    function runOf(uint24 number) external view returns (Run memory) {
        return _runs[number];
    }

    /// @notice A worker's payments in a year, in the order that they were made.
    function entriesOf(address account, uint16 year)
        external
        view
        returns (Entry[] memory entries, bool[] memory areReversed)
    {
        Year storage record = _years[account][year];
        entries = new Entry[](_countEntries(account, year));
        areReversed = new bool[](entries.length);
        for (uint256 i; i < entries.length; ++i) {
            (entries[i], areReversed[i]) = (record.entries[i], record.isReversed[i]);
        }
    }

    /// @notice A worker's balance, and its six amounts and bonuses, after its last payment of a year.
    /// Empty if there was none. Year 0 is the latest in which it was paid.
    function sumsOf(address account, uint16 year) external view returns (eint[] memory sums) {
        if (year == 0) year = _workers[account].year;
        if (_years[account][year].entries[0].run != 0) return _sumsOf(account, year);
    }

    /// @notice A worker's garnishments, other deductions and reimbursements in a year.
    function extrasOf(address account, uint16 year) external view returns (eint[] memory) {
        return _storedSums(_years[account][year], SUMS, EXTRAS);
    }

    function standingsOf(Period calldata period, address[] calldata accounts)
        external
        view
        returns (Standing[] memory page)
    {
        page = new Standing[](accounts.length);
        uint256 until = uint256(period.last) + 1;
        for (uint256 i; i < accounts.length; ++i) {
            address account = accounts[i];
            if (period.offCycle == 0) {
                page[i].daysPaid = uint16(
                    PaidDays.count(_workers[account], _unpaidDays[account], period.first, until)
                );
            } else if (_isPaidOffCycle[account][period.offCycle]) {
                page[i].daysPaid = uint16(until - period.first);
            }
            if (page[i].daysPaid != 0) _findEntry(period, account, page[i]);
        }
    }

    /// @dev Entries are in the order of their runs, but for runs that were due together. So the search
    /// begins at the period's last run, and an old period costs little more than the latest.
    function _findEntry(Period calldata period, address account, Standing memory found)
        private
        view
    {
        mapping(bool => uint24) storage latest = _latestRunOf[Bindings.key(period)];
        uint24 run = latest[true] > latest[false] ? latest[true] : latest[false];
        if (run == 0) return;
        uint16 year = _runs[run].year;
        _searchBack(period, account, year, _countUpTo(account, year, run), found);
        if (found.entry.run != 0) return;
        _searchBack(period, account, year, _countEntries(account, year), found);
    }

    function _searchBack(
        Period calldata period,
        address account,
        uint16 year,
        uint16 index,
        Standing memory found
    ) private view {
        for (; year >= _runs[1].year; index = _countEntries(account, --year)) {
            Year storage record = _years[account][year];
            while (index != 0) {
                Run storage run = _runs[record.entries[--index].run];
                bool isFor = run.offCycle == period.offCycle
                    && (period.offCycle != 0
                        || run.first == period.first
                        && run.last == period.last);
                if (isFor && !record.isReversed[index]) {
                    (found.entry, found.index) = (record.entries[index], index);
                    return;
                }
            }
        }
    }

    function _countEntries(address account, uint16 year) private view returns (uint16) {
        return _countUpTo(account, year, type(uint24).max);
    }

    /// @dev By bisection, how many of a year's entries come before those of runs after this one.
    function _countUpTo(address account, uint16 year, uint24 run) private view returns (uint16) {
        (Year storage record, Worker storage worker) = (_years[account][year], _workers[account]);
        if (year == worker.year && _isUpTo(record, worker.entries, run)) return worker.entries;
        (uint256 count, uint256 step) = (0, 32);
        while (_isUpTo(record, count + step, run)) count += step;
        while ((step /= 2) != 0) if (_isUpTo(record, count + step, run)) count += step;
        return uint16(count);
    }

    function _isUpTo(Year storage record, uint256 count, uint24 run) private view returns (bool) {
        if (count == 0) return true;
        uint24 last = record.entries[count - 1].run;
        return last != 0 && last <= run;
    }
}
