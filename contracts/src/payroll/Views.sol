// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {eint} from "../Veil.sol";
import {CODE_VERSION} from "../upgrades/Upgradeable.sol";
import {State} from "./State.sol";
import {Officers, PAYEES, Profile, Rates, Withdrawal, Worker, WorkerRecord} from "./Types.sol";

/// @title What anyone can read of a firm
abstract contract Views is State {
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
            WorkerRecord storage worker = _workers[member.account = _members[first + i]];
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

    /// @notice For each worker what `workerOf` gives, and its `unsummedOf`.
    function workersOf(address[] calldata accounts)
        external
        view
        returns (Worker[] memory workers, eint[] memory salaries, uint16[] memory unsummed)
    {
        workers = new Worker[](accounts.length);
        (salaries, unsummed) = (new eint[](accounts.length), new uint16[](accounts.length));
        for (uint256 i; i < accounts.length; ++i) {
            (workers[i], salaries[i]) = workerOf(accounts[i]);
            unsummed[i] = _unsummed(accounts[i]);
        }
    }

    function workerOf(address account) public view returns (Worker memory worker, eint salary) {
        WorkerRecord storage it = _workers[account];
        (worker.isEmployed, worker.year, worker.entries) = (it.isEmployed, it.year, it.entries);
        (worker.salaries, worker.paidAt, salary) = (it.salaries, it.paidAt, _salaryOf(account));
        (worker.paidFrom, worker.paidUntil) = (it.paidFrom, it.paidUntil);
        (worker.advances, worker.shareOwed, worker.repaidIn) =
        (it.advances, it.shareOwed, it.repaidIn);
        (worker.sponsoredRequests, worker.creditVersion) = (it.sponsoredRequests, it.creditVersion);
        (worker.recovery, worker.limit, worker.headroom) = (it.recovery, it.limit, it.headroom);
        (worker.owed, worker.drawnUnder) = (it.owed, it.drawnUnder);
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
}
