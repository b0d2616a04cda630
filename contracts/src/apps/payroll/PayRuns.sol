// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Veil, eint} from "../../Veil.sol";
import {Advances} from "./Advances.sol";

/// @title Paying workers, and the firm's totals
/// @notice A payment is 27 operations. No sum can outgrow its bound in a firm's life: a payment's
/// net has a bound under 2^20, so a run's totals, which start anew
/// each run, hold a million workers, and a worker's balance holds a million payments.
abstract contract PayRuns is Advances {
    /// @notice Public, in basis points of gross pay.
    struct Rates {
        uint16 federal;
        uint16 state;
        uint16 social;
        uint16 retirement;
    }

    struct Payslip {
        Amounts amounts;
        eint balance;
        Amounts yearToDate;
        /// @dev In cents.
        eint bonusToDate;
    }

    /// @notice The file that a run is paid from. All zeros for a run that names none.
    struct PayFile {
        /// @dev Keyed by a secret of the employer, so that nobody can try guesses of the bonuses.
        bytes16 fingerprint;
        uint32 size;
    }

    /// @dev The first four fields share one slot.
    struct Run {
        uint32 workersPaid;
        /// @dev The workers in the run's file. It is finished when that many are paid.
        uint32 size;
        /// @dev The block of the run's first batch.
        uint64 startedAt;
        bytes16 fingerprint;
        Amounts totals;
        /// @dev As it stood after the run's latest batch.
        eint treasury;
    }

    /// @notice The width of a deposit: up to $2.8 trillion.
    uint8 public constant FUNDING_LIMBS = 6;

    Rates public rates;
    uint16 public year;
    /// @notice The highest run that anyone was paid in.
    uint32 public latestRun;
    /// @notice Deposits, less gross pay and what dismissed workers were advanced. It may be
    /// negative: the contract cannot see its sign.
    eint public treasury;

    mapping(uint32 run => Run) internal _runs;
    mapping(address worker => mapping(uint256 word => uint256 bits)) private _paidRuns;
    /// @dev Written once a year for each worker, by the first payment of a later year.
    mapping(address worker => mapping(uint16 year => eint[4])) private _pastTaxes;

    // Equal operations have equal handles. Starting each kind of sum from its own zero keeps, say,
    // a first balance and a first year to date apart, so a grant of one is no grant of the other.
    eint private immutable _zero;
    eint private immutable _yearZero;
    eint private immutable _runZero;

    /// @param previousPaidAt The block of the worker's payslip before this one, or 0. A client
    /// follows these back, and never has to search the ledger.
    event Paid(uint32 indexed run, address indexed worker, uint64 previousPaidAt, Payslip payslip);
    event Skipped(uint32 indexed run, address indexed worker);
    event BatchPaid(uint32 indexed run, uint32 workersPaid, Amounts totals, eint treasury);
    event Funded(eint treasury);
    event TreasuryRestarted(eint treasury);
    event DebtCharged(address indexed worker, eint owed, eint treasury);
    event DebtResumed(address indexed worker, eint treasury);
    event RatesChanged(Rates rates);
    event YearStarted(uint16 year);

    error RatesAboveWholePay();
    error YearNotLater(uint16 current);
    error LengthMismatch();
    error RunOfAnotherFile(uint32 run);
    error RunSuperseded(uint32 latest);

    constructor(address decryption, Rates memory rates_, uint16 year_) {
        Veil.connect(decryption);
        _zero = Veil.asEint(0).allowThis();
        _yearZero = _zero.neg().allowThis();
        _runZero = _yearZero.neg().allowThis();
        treasury = _keep(_runZero.neg(), employer);
        _setRates(rates_);
        _startYear(year_);
    }

    /// @notice Adds a deposit, in cents, to the treasury, once for each key.
    function fund(bytes32 idempotencyKey, bytes calldata cents) external onlyEmployer {
        _markDone(employer, idempotencyKey);
        treasury = _keep(treasury.add(_deposit(cents)), employer);
        emit Funded(treasury);
    }

    /// @notice Replaces the treasury with a fresh statement of it, in cents. Its bound lasts 150
    /// million payments, but it opens faster when restarted now and then.
    function restartTreasury(bytes32 idempotencyKey, bytes calldata cents) external onlyEmployer {
        _markDone(employer, idempotencyKey);
        treasury = _keep(_deposit(cents), employer);
        emit TreasuryRestarted(treasury);
    }

    function setRates(Rates calldata rates_) external onlyEmployer {
        _setRates(rates_);
    }

    /// @notice Each worker's year to date starts from zero at the next payment.
    function startYear(uint16 year_) external onlyEmployer {
        _startYear(year_);
    }

    /// @notice Pays each worker the salary plus a bonus, in cents. A run begins with its first
    /// batch. Whoever was already paid in it is skipped, so sending a batch again is always safe.
    function pay(uint32 run, address[] calldata workers, bytes[] calldata bonuses)
        external
        onlyEmployer
    {
        _pay(run, PayFile(0, 0), workers, bonuses);
    }

    /// @notice Like `pay`, but the first batch ties the run to `file`, and a batch of any other
    /// file reverts. So whoever is skipped was paid what this very file says.
    /// @dev A later run may have paid those whom this one left out, so only the latest can go on.
    function payFromFile(
        uint32 run,
        PayFile calldata file,
        address[] calldata workers,
        bytes[] calldata bonuses
    ) external onlyEmployer {
        require(run >= latestRun, RunSuperseded(latestRun));
        _pay(run, file, workers, bonuses);
    }

    function _pay(
        uint32 run,
        PayFile memory file,
        address[] calldata workers,
        bytes[] calldata bonuses
    ) private {
        _checkBatch(workers.length);
        require(workers.length == bonuses.length, LengthMismatch());

        // Sums inside the batch need only transient rights: just the last ones are stored.
        Run memory batch = _runs[run];
        uint32 paidBefore = batch.workersPaid;
        if (paidBefore == 0) {
            batch.totals = _allOf(_runZero);
            (batch.fingerprint, batch.size) = (file.fingerprint, file.size);
            batch.startedAt = uint64(block.number);
        }
        require(batch.fingerprint == file.fingerprint, RunOfAnotherFile(run));
        batch.treasury = treasury;

        for (uint256 i; i < workers.length; ++i) {
            if (!_markPaid(run, workers[i])) {
                emit Skipped(run, workers[i]);
                continue;
            }
            Amounts memory amounts = _payWorker(run, workers[i], bonuses[i]);
            batch.totals = _sum(batch.totals, amounts);
            batch.treasury = batch.treasury.sub(amounts.gross);
            ++batch.workersPaid;
        }
        if (batch.workersPaid == paidBefore) return;

        _keepAll(batch.totals, employer);
        treasury = _keep(batch.treasury, employer);
        _runs[run] = batch;
        if (run > latestRun) latestRun = run;
        emit BatchPaid(run, batch.workersPaid, batch.totals, batch.treasury);
    }

    function runOf(uint32 run) external view returns (Run memory) {
        return _runs[run];
    }

    /// @notice A worker's gross pay and federal, state and social tax in a year, past or present.
    /// Unset if the worker was not paid in it.
    function taxesOf(address account, uint16 year_) public view returns (eint[4] memory) {
        Worker storage worker = _workers[account];
        if (worker.year != year_) return _pastTaxes[account][year_];
        Amounts storage sums = worker.yearToDate;
        return [sums.gross, sums.federal, sums.state, sums.social];
    }

    function arePaid(uint32 run, address[] calldata workers)
        external
        view
        returns (bool[] memory are)
    {
        are = new bool[](workers.length);
        for (uint256 i; i < workers.length; ++i) {
            are[i] = _paidRuns[workers[i]][run >> 8] >> (run & 0xff) & 1 == 1;
        }
    }

    /// @dev An advance is a part of the next gross pay, handed out early. Now there will be none.
    function _chargeDebt(Worker storage worker, address account) internal override {
        treasury = _keep(treasury.sub(worker.owed), employer);
        emit DebtCharged(account, worker.owed.allowRead(employer), treasury);
    }

    /// @dev The next pay charges its whole gross, the advance included, so the charge is undone.
    function _resumeDebt(Worker storage worker, address account) internal override {
        treasury = _keep(treasury.add(worker.owed), employer);
        emit DebtResumed(account, treasury);
    }

    function _markPaid(uint32 run, address account) private returns (bool isFirstTime) {
        uint256 bits = _paidRuns[account][run >> 8];
        uint256 marked = bits | uint256(1) << (run & 0xff);
        _paidRuns[account][run >> 8] = marked;
        return marked != bits;
    }

    function _payWorker(uint32 run, address account, bytes calldata bonusInput)
        private
        returns (Amounts memory amounts)
    {
        Worker storage worker = _employed(account);
        eint bonus = Veil.fromExternal(bonusInput, AMOUNT_LIMBS);
        amounts = _split(worker.salary.add(bonus), worker.advances == 0 ? _zero : _repay(worker));
        _showAll(amounts, account);

        bool isSameYear = worker.year == year;
        if (!isSameYear && worker.year != 0) {
            _pastTaxes[account][worker.year] = taxesOf(account, worker.year);
        }
        Payslip memory slip;
        slip.amounts = amounts;
        slip.balance = (worker.balance.isInitialized() ? worker.balance : _zero).add(amounts.net);
        slip.yearToDate = _sum(isSameYear ? worker.yearToDate : _allOf(_yearZero), amounts);
        slip.bonusToDate = (isSameYear ? worker.bonusToDate : _yearZero).add(bonus);
        emit Paid(run, account, worker.paidAt, slip);

        worker.balance = _keep(slip.balance, account);
        worker.yearToDate = _keepAll(slip.yearToDate, account);
        worker.bonusToDate = _keep(slip.bonusToDate, account);
        worker.year = year;
        worker.paidAt = uint64(block.number);
    }

    function _split(eint cents, eint owed) private returns (Amounts memory amounts) {
        Rates memory rate = rates;
        amounts.gross = cents.mul(MICROS_PER_CENT);
        amounts.federal = cents.mul(rate.federal);
        amounts.state = cents.mul(rate.state);
        amounts.social = cents.mul(rate.social);
        amounts.retirement = cents.mul(rate.retirement);
        eint tax = amounts.federal.add(amounts.state).add(amounts.social);
        amounts.net = amounts.gross.sub(tax).sub(amounts.retirement).sub(owed);
    }

    function _sum(Amounts memory a, Amounts memory b) private returns (Amounts memory sum) {
        sum.gross = a.gross.add(b.gross);
        sum.federal = a.federal.add(b.federal);
        sum.state = a.state.add(b.state);
        sum.social = a.social.add(b.social);
        sum.retirement = a.retirement.add(b.retirement);
        sum.net = a.net.add(b.net);
    }

    function _keepAll(Amounts memory amounts, address reader) private returns (Amounts memory) {
        eint[6] memory values = _list(amounts);
        for (uint256 i; i < values.length; ++i) {
            _keep(values[i], reader);
        }
        return amounts;
    }

    function _showAll(Amounts memory amounts, address reader) private {
        eint[6] memory values = _list(amounts);
        for (uint256 i; i < values.length; ++i) {
            values[i].allowRead(reader);
        }
    }

    function _list(Amounts memory a) internal pure returns (eint[6] memory) {
        return [a.gross, a.federal, a.state, a.social, a.retirement, a.net];
    }

    function _allOf(eint value) private pure returns (Amounts memory) {
        return Amounts(value, value, value, value, value, value);
    }

    function _deposit(bytes calldata cents) private returns (eint) {
        return Veil.fromExternal(cents, FUNDING_LIMBS).mul(MICROS_PER_CENT);
    }

    function _setRates(Rates memory next) private {
        uint256 total = uint256(next.federal) + next.state + next.social + next.retirement;
        require(total <= MICROS_PER_CENT, RatesAboveWholePay());
        rates = next;
        emit RatesChanged(next);
    }

    /// @dev Years start above zero, which is the year of a worker who was never paid.
    function _startYear(uint16 next) private {
        require(next > year, YearNotLater(year));
        year = next;
        emit YearStarted(next);
    }
}
