// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Program, Term, Veil, eint} from "../Veil.sol";
import {Bindings} from "./Bindings.sol";
import {Debts} from "./Debts.sol";
import {AMOUNT_LIMBS, Profile, SECRET_LIMBS, WorkerRecord} from "./Types.sol";

/// @title A firm's workers, their terms and their names
abstract contract Staffing is Debts {
    /// @notice In cents, encrypted for `Bindings.terms`.
    struct Terms {
        address account;
        /// @dev For each period.
        bytes salary;
        bytes limit;
    }

    struct NewProfile {
        /// @dev A worker, or the firm.
        address account;
        /// @dev Encrypted for `Bindings.profile`. If they are empty, the secret stays.
        bytes[2] secret;
        bytes text;
    }

    event Hired(address indexed account, eint salary, eint limit);
    event TermsChanged(address indexed account, eint salary, eint limit);
    event CreditEnded(address indexed account);
    event Dismissed(address indexed account);
    event DebtClosed(address indexed account);
    event ProfileChanged(address indexed account);

    error NotHireable(address account);
    error AlreadyEmployed(address account);
    error StillOwes(address account);
    error NoDebt(address account);

    /// @notice Hires workers. An empty limit gives no credit. One who comes back keeps its history and keys.
    /// @dev A debt must be closed first. The treasury has borne it, so no pay may repay it too.
    /// @param paidUntil New workers count as paid for the days before this one, as somebody is who
    /// lost a key and had named no recovery. Mostly 0.
    function hire(Terms[] calldata hires, uint16 paidUntil) external approved {
        _beginChange(hires.length);
        eint reserved;
        for (uint256 i; i < hires.length; ++i) {
            address account = hires[i].account;
            WorkerRecord storage worker = _workers[account];
            require(!worker.isEmployed, AlreadyEmployed(account));
            require(worker.advances == 0, StillOwes(account));
            if (worker.salaries == 0) _enrol(account, paidUntil);
            worker.isEmployed = true;
            require(hires[i].salary.length != 0, Veil.ForeignInput());
            if (hires[i].limit.length == 0) worker.limit = eint.wrap(0);
            reserved = _setTerms(hires[i], reserved);
            emit Hired(account, _salaryOf(account), worker.limit);
        }
        _chargeReserves(reserved);
    }

    /// @notice Changes salaries and limits. One that is empty stays. What is drawn counts against a new
    /// limit. Prove what a new salary covers first: until then it repays nothing of a debt.
    function setTerms(Terms[] calldata changes) external approved {
        _beginChange(changes.length);
        eint reserved;
        for (uint256 i; i < changes.length; ++i) {
            address account = changes[i].account;
            WorkerRecord storage worker = _employed(account);
            reserved = _setTerms(changes[i], reserved);
            emit TermsChanged(account, _salaryOf(account), worker.limit);
        }
        _chargeReserves(reserved);
    }

    /// @notice Says from which day each worker's present salary counts. A period that begins earlier
    /// gets the salary before, whenever it is paid. A new salary without a day takes over this one's.
    function dateSalaries(address[] calldata accounts, uint16[] calldata firstDays)
        external
        approved
    {
        _beginChange(accounts.length);
        require(firstDays.length == accounts.length, LengthMismatch());
        for (uint256 i; i < accounts.length; ++i) {
            _salaryDays[accounts[i]][_employed(accounts[i]).salaries] = firstDays[i];
            if (firstDays[i] > _latestSalaryDay) _latestSalaryDay = firstDays[i];
        }
    }

    /// @notice Lets these workers draw nothing until they get a new limit, or the firm a token. Under a
    /// limit of zero they could still draw zero, and so count as debtors.
    function endCredit(address[] calldata accounts) external approved {
        _beginChange(accounts.length);
        for (uint256 i; i < accounts.length; ++i) {
            _voidRequests(_employed(accounts[i]));
            _endedLimits[accounts[i]] = _workers[accounts[i]].limit;
            emit CreditEnded(accounts[i]);
        }
    }

    /// @notice Ends pay and credit. A worker can still read every payslip. A debt that is not repaid in
    /// full is charged to the treasury in full, and the firm may read it.
    function dismiss(address[] calldata accounts) external approved {
        _beginChange(accounts.length);
        eint reserved;
        for (uint256 i; i < accounts.length; ++i) {
            WorkerRecord storage worker = _employed(accounts[i]);
            _checkNoRepaymentDue(accounts[i]);
            worker.isEmployed = false;
            _voidRequests(worker);
            emit Dismissed(accounts[i]);
            if (worker.advances != 0) _chargeDebt(accounts[i]);
            reserved = _release(accounts[i], reserved);
        }
        _chargeReserves(reserved);
    }

    /// @notice Ends a dismissed worker's debt, as it must before a new hire. The treasury stays
    /// charged: money that the worker handed back is a deposit like any other.
    function closeDebt(address account) external approved {
        WorkerRecord storage worker = _workers[account];
        require(!worker.isEmployed && worker.advances != 0, NoDebt(account));
        (worker.advances, worker.shareOwed) = (0, 0);
        emit DebtClosed(account);
    }

    /// @notice Stores profiles. A worker is granted the secret of its own. The firm's reader is granted
    /// the firm's, from which a client derives all the others.
    function setProfiles(NewProfile[] calldata profiles) external approved {
        _beginChange(profiles.length);
        for (uint256 i; i < profiles.length; ++i) {
            _setProfile(profiles[i]);
        }
    }

    /// @notice The same, for new secrets that follow a change of keys. All proposals of the same
    /// officers renew alike, so the first one does it, and voids no other.
    /// @param replaced The hash of each profile's text. One that has another is left as it is.
    function renewProfiles(NewProfile[] calldata profiles, bytes32[] calldata replaced)
        external
        approved
    {
        _checkBatch(profiles.length);
        require(replaced.length == profiles.length, LengthMismatch());
        // Each command of a lone employer picks a secret of its own.
        if (_officers.approver == address(0)) ++_termsVersion;
        for (uint256 i; i < profiles.length; ++i) {
            bytes32 present = keccak256(_profiles[profiles[i].account].text);
            if (present == replaced[i]) _setProfile(profiles[i]);
        }
    }

    /// @notice Grants a reader that is new what the firm may read of these workers' terms and debts.
    function showTerms(address[] calldata accounts) external only(INSIDERS) {
        for (uint256 i; i < accounts.length; ++i) {
            (WorkerRecord storage worker, address reader) =
                (_workers[accounts[i]], _officers.reader);
            _show(_salaryOf(accounts[i]), reader);
            _show(worker.limit, reader);
            _show(worker.drawnUnder, reader);
            if (!worker.isEmployed && worker.advances != 0) _show(worker.owed, reader);
        }
    }

    /// @notice The same for their salaries of a period that begins on `day`.
    function showSalaries(address[] calldata accounts, uint16 day) external only(INSIDERS) {
        for (uint256 i; i < accounts.length; ++i) {
            _show(_salaries[accounts[i]][_salaryOn(accounts[i], day)], _officers.reader);
        }
    }

    function _beginChange(uint256 size) private {
        _checkBatch(size);
        ++_termsVersion;
    }

    function _setProfile(NewProfile calldata next) private {
        bool isFirms = next.account == address(this);
        require(isFirms || _workers[next.account].salaries != 0, NotEmployed(next.account));
        require(next.text.length <= MAX_PROFILE_SIZE, TextTooLong());
        address reader = isFirms ? _officers.reader : _readerOf(next.account);
        Profile storage profile = _profiles[next.account];
        if (profile.secret[0].isInitialized() && next.secret[0].length != 0) _hasRenewed = true;
        for (uint256 half; half < 2 && next.secret[0].length != 0; ++half) {
            eint secret = _input(next.secret[half], SECRET_LIMBS, Bindings.profile(next.account));
            profile.secret[half] = _keep(secret, reader);
        }
        profile.text = next.text;
        emit ProfileChanged(next.account);
    }

    function _enrol(address account, uint16 paidUntil) private {
        bool isFree = account != address(0) && account != address(this);
        require(isFree && _recovered[account] == address(0), NotHireable(account));
        _members.push(account);
        if (_runCount != 0) _hiredAfter[account] = _runCount;
        _workers[account].paidUntil = paidUntil;
    }

    /// @param reserved Like the result, as for `_reserve`.
    function _setTerms(Terms calldata terms, eint reserved) private returns (eint) {
        Program memory p;
        (Term salary, Term limit) = (Term.wrap(0), Term.wrap(0));
        if (terms.salary.length != 0) salary = p.fromExternal(terms.salary, AMOUNT_LIMBS);
        if (terms.limit.length != 0) limit = p.fromExternal(terms.limit, AMOUNT_LIMBS);
        if (p.operations == 0) return reserved;
        p.bindSenders(Bindings.terms(terms.account));
        p.run();
        (address account, address reader) = (terms.account, _readerOf(terms.account));
        if (Term.unwrap(salary) != 0) _setSalary(account, _grant(p.valueOf(salary), reader));
        if (Term.unwrap(limit) == 0) return reserved;
        return _setLimit(account, _grant(p.valueOf(limit), reader), reserved);
    }

    function _setSalary(address account, eint salary) private {
        WorkerRecord storage worker = _workers[account];
        if (worker.advances != 0) _voidRequests(worker);
        uint16 day = _latestSalaryDay == 0 ? 0 : _salaryDays[account][worker.salaries];
        _salaries[account][++worker.salaries] = salary;
        if (day != 0) _salaryDays[account][worker.salaries] = day;
    }

    function _setLimit(address account, eint limit, eint reserved) private returns (eint) {
        _checkNoRepaymentDue(account);
        WorkerRecord storage worker = _workers[account];
        if (worker.advances != 0) {
            // May go below zero, and then no draw can match it.
            Program memory p;
            Term raised = p.add(p.load(worker.headroom), p.load(limit));
            worker.headroom =
                _keep(p.runFor(p.sub(raised, p.load(worker.limit))), _readerOf(account));
        }
        worker.limit = limit;
        _voidRequests(worker);
        return _reserve(account, reserved);
    }

    /// @dev Both sides may read every salary and every limit.
    function _grant(eint term, address reader) private returns (eint) {
        return _keep(term, reader).allowReadForever(_officers.reader);
    }
}
