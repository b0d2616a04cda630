// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Veil, eint} from "../../Veil.sol";

/// @title A firm's workers and their terms
/// @notice Inputs are in cents. Everything derived from them is in micro-dollars (cents times basis
/// points), so nothing is ever rounded.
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

    struct Worker {
        bool employed;
        /// @dev The year that `yearToDate` and `bonusToDate` belong to.
        uint16 year;
        /// @dev Advances settled since the last pay.
        uint16 advances;
        /// @dev Raised by every change of headroom.
        uint64 creditVersion;
        /// @dev The block of the latest payslip, or 0.
        uint64 paidAt;
        /// @dev In cents, for each run.
        eint salary;
        /// @dev In cents. Unset if the worker has no credit.
        eint limit;
        /// @dev In cents. Like `owed`, it has a meaning only while `advances` is not zero.
        eint headroom;
        /// @dev The employer may read it once the worker is dismissed.
        eint owed;
        eint balance;
        Amounts yearToDate;
        /// @dev In cents.
        eint bonusToDate;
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

    address public immutable employer;

    mapping(address account => Worker) internal _workers;

    event Hired(address indexed worker, eint salary, eint limit);
    event SalaryChanged(address indexed worker, eint salary);
    event LimitChanged(address indexed worker, eint limit);
    event Dismissed(address indexed worker);

    error NotEmployer(address account);
    error NotEmployed(address account);
    error AlreadyEmployed(address account);
    error BatchOutOfRange(uint256 size);

    modifier onlyEmployer() {
        require(msg.sender == employer, NotEmployer(msg.sender));
        _;
    }

    constructor() {
        employer = Veil.creator();
    }

    /// @notice Hires workers. One who comes back keeps the balance, and the debt, of before.
    function hire(Hire[] calldata hires) external onlyEmployer {
        _checkBatch(hires.length);
        for (uint256 i; i < hires.length; ++i) {
            address account = hires[i].worker;
            Worker storage worker = _workers[account];
            require(!worker.employed, AlreadyEmployed(account));
            worker.employed = true;
            if (worker.advances != 0) _resumeDebt(worker, account);
            worker.salary = _takeTerm(hires[i].salary, account);
            if (hires[i].limit.length != 0 || worker.limit.isInitialized()) {
                _setLimit(worker, account, hires[i].limit);
            }
            emit Hired(account, worker.salary, worker.limit);
        }
    }

    function setSalary(address account, bytes calldata salary) external onlyEmployer {
        Worker storage worker = _employed(account);
        worker.salary = _takeTerm(salary, account);
        emit SalaryChanged(account, worker.salary);
    }

    /// @notice Changes a credit limit; an empty one is zero. What is already drawn counts against it.
    function setLimit(address account, bytes calldata limit) external onlyEmployer {
        Worker storage worker = _employed(account);
        _setLimit(worker, account, limit);
        emit LimitChanged(account, worker.limit);
    }

    /// @notice Ends pay and credit. The worker can still read every payslip. Advances that no pay
    /// has repaid are charged to the treasury, and the employer may read their sum.
    function dismiss(address account) external onlyEmployer {
        Worker storage worker = _employed(account);
        worker.employed = false;
        ++worker.creditVersion;
        emit Dismissed(account);
        if (worker.advances != 0) _chargeDebt(worker, account);
    }

    function workerOf(address account) external view returns (Worker memory) {
        return _workers[account];
    }

    function areEmployed(address[] calldata accounts) external view returns (bool[] memory are) {
        are = new bool[](accounts.length);
        for (uint256 i; i < accounts.length; ++i) {
            are[i] = _workers[accounts[i]].employed;
        }
    }

    /// @dev A worker who owes advances has left.
    function _chargeDebt(Worker storage worker, address account) internal virtual;

    /// @dev A worker who owes advances is back.
    function _resumeDebt(Worker storage worker, address account) internal virtual;

    function _employed(address account) internal view returns (Worker storage worker) {
        worker = _workers[account];
        require(worker.employed, NotEmployed(account));
    }

    /// @dev Readies a value for storage: this contract may use it later, and `reader` may read it.
    function _keep(eint value, address reader) internal returns (eint) {
        return value.allowThis().allowRead(reader);
    }

    function _checkBatch(uint256 size) internal pure {
        require(size != 0 && size <= MAX_BATCH, BatchOutOfRange(size));
    }

    function _setLimit(Worker storage worker, address account, bytes calldata input) private {
        eint limit = input.length == 0 ? _keep(Veil.asEint(0), account) : _takeTerm(input, account);
        if (worker.advances != 0) {
            // May go below zero, and then no draw can match it.
            worker.headroom = _keep(worker.headroom.add(limit).sub(worker.limit), account);
        }
        worker.limit = limit;
        ++worker.creditVersion;
    }

    function _takeTerm(bytes calldata input, address account) private returns (eint) {
        return _keep(Veil.fromExternal(input, AMOUNT_LIMBS), account).allowRead(employer);
    }
}
