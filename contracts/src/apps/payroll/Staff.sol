// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Program, Term, Veil, eint} from "../../Veil.sol";
import {Unchecked} from "./Unchecked.sol";

/// @title A firm's workers and their terms
/// @notice Inputs are in cents. Everything derived from them is in micro-dollars (cents times basis
/// points), so nothing is ever rounded.
///
/// The employer checks that each limit is within its net salary, or its worker could not draw.
/// Every change names what that check rested on, and reverts if it no longer holds.
abstract contract Staff {
    /// @notice The split of one payment, or of a sum of payments.
    struct Amounts {
        eint gross;
        eint federal;
        eint state;
        eint social;
        eint retirement;
        eint net;
    }

    /// @dev The fields up to `salary` share one slot.
    struct Worker {
        bool employed;
        /// @dev The year of the latest payslip.
        uint16 year;
        /// @dev The advances that make up the debt. Zero if there is none.
        uint16 advances;
        /// @dev Requests for an advance that the firm's quota has paid for since the last pay.
        uint8 sponsoredRequests;
        /// @dev Raised by every change of headroom.
        uint64 creditVersion;
        /// @dev The block of the latest payslip, or 0.
        uint64 paidAt;
        /// @dev A bit for each of the 32 runs from 32 times `runGroup`. Other groups are put away.
        uint32 runGroup;
        uint32 paidRuns;
        /// @dev An advance or a dismissal has changed the balance since the latest payslip.
        bool isBalanceAdvanced;
        /// @dev In cents, for each run.
        eint salary;
        /// @dev In cents. Unset if the worker has no credit.
        eint limit;
        /// @dev In cents. Like `owed`, it has a meaning only while `advances` is not zero.
        eint headroom;
        /// @dev All that was drawn, whatever instalments were withheld. The employer may read it
        /// once the worker is dismissed.
        eint owed;
        /// @dev Before that change. It has a meaning only while `isBalanceAdvanced`.
        eint balanceBefore;
        /// @dev Stored here only while `isBalanceAdvanced`. Otherwise it is one of `_sums`.
        eint balance;
        /// @dev The limit under which the last advance was drawn. It bounds the debt, and the
        /// employer can read it.
        eint drawnUnder;
        /// @dev What no pay has withheld, in basis points of all that was drawn.
        uint16 shareOwed;
        /// @dev The block in which the salary was set, where a client can see if it was rejected.
        uint64 salarySetAt;
    }

    /// @notice Somebody who was ever hired.
    struct Member {
        address account;
        /// @dev Unset for a worker who was dismissed.
        eint salary;
        /// @dev Set only for a dismissed worker who left a debt.
        eint owed;
    }

    /// @notice The terms of a new worker. An empty `limit` gives no credit.
    struct Hire {
        address worker;
        bytes salary;
        bytes limit;
    }

    /// @notice The width of salaries, bonuses, limits and draws: up to $42,949,672.95.
    uint8 public constant AMOUNT_LIMBS = 4;
    uint256 public constant MAX_BATCH = 200;
    uint16 internal constant MICROS_PER_CENT = 10_000;
    uint16 internal constant WHOLE = 10_000;
    uint256 internal constant SUMS = 8;
    uint256 internal constant BALANCE = 0;

    address public immutable employer;

    /// @notice Raised by every hire, and by every change of a salary, a limit or the rates.
    uint256 public termsVersion;

    address[] private _members;
    mapping(address account => Worker) internal _workers;
    /// @dev How the year's latest payslip ends: the balance, the six amounts to date and the bonuses
    /// to date. They are also a kept list, so a payment takes no new slot for the right to them.
    mapping(address account => mapping(uint16 year => eint[SUMS])) internal _sums;

    event Hired(address indexed worker, eint salary, eint limit);
    event SalaryChanged(address indexed worker, eint salary);
    event LimitChanged(address indexed worker, eint limit);
    event Dismissed(address indexed worker);

    error NotEmployer(address account);
    error NotEmployed(address account);
    error AlreadyEmployed(address account);
    error WasDismissed(address account);
    error StillOwes(address account);
    error BatchOutOfRange(uint256 size);
    error StaleTerms();

    modifier onlyEmployer() {
        _checkEmployer();
        _;
    }

    modifier changesTerms(uint256 checkedVersion) {
        require(checkedVersion == termsVersion++, StaleTerms());
        _;
    }

    constructor() {
        employer = Veil.creator();
    }

    // The clients leave `rehireUpTo` off by default. Gain: dismissed workers can be taken back. Not
    // measured. Why off: an old file would undo a dismissal. Turn on: when they really return. See
    // journal/bugs/hire-undoes-dismissal.md.
    /// @notice Hires workers. One who comes back keeps the balance of before.
    /// @dev A debt must be closed first. A dismissal shows it to the employer, who could otherwise
    /// read every advance at no cost, by dismissing and hiring in one block.
    /// @param checkedNetRate What the rates must leave of a pay for these limits to fit. New terms
    /// rest on nothing else, so the batches of a file may land in any order.
    /// @param rehireUpTo A dismissed worker is taken back only if its `salarySetAt` is at most this.
    /// So 0 takes nobody back, and a call that is held up cannot undo the end of a later hire.
    function hire(uint16 checkedNetRate, uint64 rehireUpTo, Hire[] calldata hires)
        external
        onlyEmployer
    {
        _checkBatch(hires.length);
        require(checkedNetRate <= _netRate(), StaleTerms());
        ++termsVersion;
        for (uint256 i; i < hires.length; ++i) {
            address account = hires[i].worker;
            Worker storage worker = _workers[account];
            require(!worker.employed, AlreadyEmployed(account));
            require(worker.salarySetAt <= rehireUpTo, WasDismissed(account));
            require(worker.advances == 0, StillOwes(account));
            if (!worker.salary.isInitialized()) _members.push(account);
            worker.employed = true;
            _setSalary(worker, account, hires[i].salary);
            if (hires[i].limit.length != 0 || worker.limit.isInitialized()) {
                _setLimit(worker, account, hires[i].limit);
            }
            emit Hired(account, worker.salary, worker.limit);
        }
    }

    /// @notice Changes a salary. Prove what it covers first: until then it repays nothing of a debt.
    function setSalary(uint256 checkedVersion, address account, bytes calldata salary)
        external
        onlyEmployer
        changesTerms(checkedVersion)
    {
        Worker storage worker = _employed(account);
        if (worker.advances != 0) _voidRequests(worker);
        _setSalary(worker, account, salary);
        emit SalaryChanged(account, worker.salary);
    }

    /// @notice Changes a credit limit; an empty one is zero. What is already drawn counts against it.
    function setLimit(uint256 checkedVersion, address account, bytes calldata limit)
        external
        onlyEmployer
        changesTerms(checkedVersion)
    {
        Worker storage worker = _employed(account);
        _setLimit(worker, account, limit);
        emit LimitChanged(account, worker.limit);
    }

    /// @notice Ends pay and credit. The worker can still read every payslip. A debt that is not
    /// repaid in full is charged to the treasury in full, and the employer may read it. Any
    /// instalments on it go back to the worker.
    function dismiss(address account) external onlyEmployer {
        Worker storage worker = _employed(account);
        worker.employed = false;
        _voidRequests(worker);
        emit Dismissed(account);
        if (worker.advances != 0) _chargeDebt(worker, account);
    }

    function workerOf(address account) external view returns (Worker memory worker) {
        worker = _workers[account];
        if (!worker.isBalanceAdvanced) worker.balance = _sums[account][worker.year][BALANCE];
    }

    function areEmployed(address[] calldata accounts) external view returns (bool[] memory are) {
        are = new bool[](accounts.length);
        for (uint256 i; i < accounts.length; ++i) {
            are[i] = _workers[accounts[i]].employed;
        }
    }

    /// @notice At most `count` of those who were ever hired, in that order, from position `first`.
    function members(uint256 first, uint256 count) external view returns (Member[] memory page) {
        uint256 left = _members.length - first;
        page = new Member[](count < left ? count : left);
        for (uint256 i; i < page.length; ++i) {
            Member memory member = page[i];
            Worker storage worker = _workers[member.account = _members[first + i]];
            if (worker.employed) member.salary = worker.salary;
            else if (worker.advances != 0) member.owed = worker.owed;
        }
    }

    /// @dev What the rates leave of a pay, in basis points.
    function _netRate() internal view virtual returns (uint16);

    /// @dev A worker who owes advances has left.
    function _chargeDebt(Worker storage worker, address account) internal virtual;

    /// @dev A modifier's code is repeated wherever it is used, and this contract has no room for that.
    function _checkEmployer() internal view {
        require(msg.sender == employer, NotEmployer(msg.sender));
    }

    function _employed(address account) internal view returns (Worker storage worker) {
        worker = _workers[account];
        require(worker.employed, NotEmployed(account));
    }

    /// @dev A request for an advance names the version, so none that is pending can settle now.
    function _voidRequests(Worker storage worker) internal {
        ++worker.creditVersion;
    }

    /// @dev Readies a value for storage: this contract may use it later, and `reader` may read it for ever.
    function _keep(eint value, address reader) internal returns (eint) {
        return value.allowThis().allowReadForever(reader);
    }

    /// @dev A worker's sums for a year in which it was paid, ready for use.
    function _recallSums(address account, uint16 year_) internal returns (eint[] memory sums) {
        eint[SUMS] storage stored = _sums[account][year_];
        sums = new eint[](SUMS);
        for (uint256 i; i < SUMS; ++i) {
            sums[i] = stored[i];
        }
        Veil.recall(_sumsName(account, year_), sums);
    }

    function _sumsName(address account, uint16 year_) internal pure returns (bytes32) {
        return _listName("sums", uint192(uint160(account)) << 16 | year_);
    }

    function _listName(bytes8 kind, uint192 key) internal pure returns (bytes32) {
        return bytes32(kind) | bytes32(uint256(key));
    }

    function _checkBatch(uint256 size) internal pure {
        require(size != 0 && size <= MAX_BATCH, BatchOutOfRange(size));
    }

    function _setSalary(Worker storage worker, address account, bytes calldata input) private {
        Program memory p;
        worker.salary = _keepTerm(p, p.fromExternal(input, AMOUNT_LIMBS), account);
        worker.salarySetAt = uint64(block.number);
    }

    function _setLimit(Worker storage worker, address account, bytes calldata input) private {
        Program memory p;
        eint limit = _keepTerm(
            p, input.length == 0 ? p.asEint(0) : p.fromExternal(input, AMOUNT_LIMBS), account
        );
        if (worker.advances != 0) {
            // May go below zero, and then no draw can match it.
            delete p;
            Term raised = p.add(p.load(worker.headroom), p.load(limit));
            worker.headroom =
                _keep(Unchecked.runFor(p, p.sub(raised, p.load(worker.limit))), account);
        }
        worker.limit = limit;
        _voidRequests(worker);
    }

    /// @dev Both sides may read every salary and every limit.
    function _keepTerm(Program memory p, Term term, address account) private returns (eint) {
        return _keep(Unchecked.runFor(p, term), account).allowReadForever(employer);
    }
}
