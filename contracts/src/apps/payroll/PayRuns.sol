// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Program, Term, Veil, eint} from "../../Veil.sol";
import {Advances} from "./Advances.sol";
import {Recipe, Recipes} from "./Recipe.sol";
import {Unchecked} from "./Unchecked.sol";

/// @title Paying workers, and the firm's totals
/// @notice A payment is 27 operations. No sum can outgrow its bound in a firm's life: a payment's
/// net has a bound under 2^20, so a run's totals, which start anew
/// each run, hold a million workers, and a worker's balance holds a million payments.
///
/// Every run pays for one period, and nobody is paid twice for a period. Most periods have one run.
/// A period goes by the number of its first run, and may also have a name, such as a month.
/// Once a firm has named one, it must name each new one: a forgotten name would pay a month again.
abstract contract PayRuns is Advances {
    /// @notice Public, in basis points of gross pay.
    struct Rates {
        uint16 federal;
        uint16 state;
        uint16 social;
        uint16 retirement;
    }

    /// @notice Its worker is granted these 14 amounts for ever, as one list in this order.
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

    /// @notice What a run begins with. Of a later batch, only the period counts: it must be the run's.
    struct Start {
        /// @dev The `latestRun` up to which the employer has looked for the file and its workers.
        uint32 checkedRun;
        /// @dev A run whose period this one pays for, or its own number for a new period. With 0,
        /// the period is new unless the latest run was abandoned, which leaves its period open.
        uint32 period;
        // The clients leave it off by default. Gain: nobody is paid twice for the name, even from a
        // corrected file. Not measured. Why off: the name is public, and every later period then
        // needs one. Turn on: from the first run of a firm that pays by the calendar. See
        // journal/bugs/paid-twice.md.
        /// @dev A name that is in use overrides `period`, and a new one is given to it. May be 0.
        bytes32 periodName;
        // The clients leave it off by default. Gain: a period can be finished after the year or the
        // rates have changed. Not measured. Why off: its rest would be booked in another year, or
        // at other rates, unnoticed. Turn on: when the employer accepts the present ones for it.
        // See journal/bugs/year-inside-run.md.
        /// @dev The period may be one that began in another tax year, or under other rates.
        bool despiteChange;
    }

    /// @dev The first five fields share one slot.
    struct Run {
        uint32 workersPaid;
        /// @dev The workers in the run's file. It is finished when that many are paid.
        uint32 size;
        /// @dev The block of the run's latest batch.
        uint32 paidAt;
        /// @dev The run that began before this one.
        uint32 previous;
        bytes16 fingerprint;
        Amounts totals;
        /// @dev As it stood after the run's latest batch. The employer is granted the totals and
        /// this for ever, as one list. They are also a kept list, which `_recallRun` names.
        eint treasury;
        /// @dev The employer has said that the rest of its file will not be paid in it.
        bool isAbandoned;
        /// @dev The first run of its period, or 0 while it is the only one.
        uint32 period;
    }

    /// @notice The width of a deposit: up to $2.8 trillion.
    uint8 public constant FUNDING_LIMBS = 6;

    /// @dev Runs must ascend, so a slip must not use up the numbers. This allows a date as one.
    uint256 private constant MAX_RUN_STEP = 100_000_000;

    /// @dev The books of a run are its six totals and the treasury.
    uint256 private constant BOOKS = 7;
    uint256 private constant TREASURY = 6;

    Rates public rates;
    uint16 public year;
    /// @notice The highest run that anyone was paid in.
    uint32 public latestRun;
    /// @dev The end and length of the list of runs. They share a slot with the above.
    uint32 private _lastBegun;
    uint32 private _runCount;
    /// @notice `latestRun` as it was when the year last changed, and when the rates did.
    uint32 public lastRunOfOldYear;
    uint32 public lastRunAtOldRates;
    bool public namesPeriods;
    /// @notice Deposits, less gross pay and what dismissed workers were advanced. It may be
    /// negative: the contract cannot see its sign.
    eint public treasury;

    /// @notice The first run of the period that has this name, or 0.
    mapping(bytes32 name => uint32 run) public periodNamed;

    mapping(uint32 run => Run) internal _runs;
    /// @dev Whom a period has paid since it got a second run. Its first run knows the others.
    mapping(uint32 period => mapping(address worker => bool)) private _paidLater;
    /// @dev `Worker.paidRuns` for the groups of runs that a worker's record does not hold now.
    mapping(address worker => mapping(uint32 group => uint32 bits)) private _paidRuns;

    // Equal operations have equal handles. Starting each kind of sum from its own zero keeps, say,
    // a first balance and a first year to date apart, so a grant of one is no grant of the other.
    eint private immutable _zero;
    eint private immutable _yearZero;
    eint private immutable _runZero;

    /// @param previousPaidAt The block of the worker's payslip before this one, or 0. A client
    /// follows these back, and never has to search the ledger.
    /// @param salarySetAt The block that set the salary which was paid, where a client can see if
    /// it was rejected. The worker's record forgets that once the salary is set again.
    event Paid(
        uint32 indexed run,
        address indexed worker,
        uint64 previousPaidAt,
        uint64 salarySetAt,
        Payslip payslip
    );
    event Skipped(uint32 indexed run, address indexed worker);
    /// @param previousPaidAt The block of the run's batch before this one, or 0.
    event BatchPaid(
        uint32 indexed run, uint32 previousPaidAt, uint32 workersPaid, Amounts totals, eint treasury
    );
    event RunAbandoned(uint32 indexed run, uint32 workersUnpaid);
    event Funded(eint treasury);
    event TreasuryRestarted(eint treasury);
    event DebtCharged(address indexed worker, eint owed, eint treasury);
    event RatesChanged(Rates rates);
    event YearStarted(uint16 year);

    error RatesAboveWholePay();
    error YearNotNext(uint16 current);
    error LengthMismatch();
    error RunOfAnotherFile(uint32 run);
    error RunOfAnotherPeriod(uint32 run);
    error PeriodUnnamed();
    error PeriodBeforeChange();
    error RunSuperseded(uint32 latest);
    error RunTooFarAhead(uint32 latest);
    error PaidForPeriod(address worker);
    error RunUnfinished(uint32 run);
    error RunNotUnfinished(uint32 run);
    error RunWasAbandoned(uint32 run);

    constructor(address decryption, Rates memory rates_, uint16 year_) {
        Veil.connect(decryption);
        Veil.nameSponsor(employer);
        _zero = Veil.asEint(0).allowThis();
        _yearZero = _zero.neg().allowThis();
        _runZero = _yearZero.neg().allowThis();
        treasury = _keep(_runZero.neg(), employer);
        _setRates(rates_);
        // Zero is the year of a worker who was never paid.
        require(year_ != 0, YearNotNext(0));
        _startYear(year_);
    }

    /// @notice Adds a deposit, in cents, to the treasury, once for each key.
    function fund(bytes32 idempotencyKey, bytes calldata cents) external onlyEmployer {
        _markDone(employer, idempotencyKey);
        Program memory p;
        emit Funded(_setTreasury(p, p.add(p.load(treasury), _deposit(p, cents))));
    }

    /// @notice Replaces the treasury with a fresh statement of it, in cents. Its bound lasts 150
    /// million payments. But only for 19 million is it sure to fit the carries of an auditor's copy,
    /// and a run keeps the treasury that it left. It also opens faster when restarted now and then.
    function restartTreasury(bytes32 idempotencyKey, bytes calldata cents) external onlyEmployer {
        _markDone(employer, idempotencyKey);
        Program memory p;
        emit TreasuryRestarted(_setTreasury(p, _deposit(p, cents)));
    }

    function setRates(uint256 checkedVersion, Rates calldata rates_)
        external
        onlyEmployer
        changesTerms(checkedVersion)
    {
        _checkNoneUnfinished();
        _setRates(rates_);
        lastRunAtOldRates = latestRun;
    }

    /// @notice Each worker's year to date starts from zero at the next payment.
    /// @dev There is no way back, so no year may be skipped by a slip.
    /// @param checkedRun The `latestRun` up to which the employer has looked for unpaid rests.
    function startYear(uint16 year_, uint32 checkedRun) external onlyEmployer {
        require(year_ == uint256(year) + 1, YearNotNext(year));
        _checkNoneUnfinished();
        _checkLatest(checkedRun);
        _startYear(year_);
        lastRunOfOldYear = latestRun;
    }

    /// @notice Pays each worker the salary plus a bonus, in cents. A run begins with its first
    /// batch. Whoever was already paid in it is skipped, so sending a batch again is always safe.
    function pay(uint32 run, address[] calldata workers, bytes[] calldata bonuses)
        external
        onlyEmployer
    {
        _pay(run, PayFile(0, 0), Start(latestRun, 0, 0, false), workers, bonuses);
    }

    /// @notice Like `pay`, but the first batch ties the run to `file`, and a batch of any other
    /// file reverts. So whoever is skipped was paid what this very file says.
    /// Until all of the file is paid, or this run is abandoned, no other run is paid, and the year
    /// and the rates stay as they are.
    function payFromFile(
        uint32 run,
        PayFile calldata file,
        Start calldata start,
        address[] calldata workers,
        bytes[] calldata bonuses
    ) external onlyEmployer {
        require(run >= latestRun && run != 0, RunSuperseded(latestRun));
        require(!_runs[run].isAbandoned, RunWasAbandoned(run));
        _pay(run, file, start, workers, bonuses);
    }

    /// @notice Ends an unfinished run for good. Whoever it has not paid can be paid in a later one.
    function abandonRun(uint32 run) external onlyEmployer {
        Run storage record = _runs[run];
        require(_isUnfinished(record), RunNotUnfinished(run));
        record.isAbandoned = true;
        unchecked {
            emit RunAbandoned(run, record.size - record.workersPaid);
        }
    }

    function _pay(
        uint32 run,
        PayFile memory file,
        Start memory start,
        address[] calldata workers,
        bytes[] calldata bonuses
    ) private {
        _checkBatch(workers.length);
        require(workers.length == bonuses.length, LengthMismatch());
        if (run != latestRun) _checkNoneUnfinished();

        Run storage record = _runs[run];
        uint32 workersPaid = record.workersPaid;
        if (workersPaid == 0) _begin(run, file, start);
        else _checkPeriod(run, start);
        require(record.fingerprint == file.fingerprint, RunOfAnotherFile(run));

        // Sums inside the batch need only transient rights: just the last ones are stored.
        eint[] memory books = workersPaid == 0 ? _repeat(_runZero, BOOKS) : _recallRun(run);
        books[TREASURY] = treasury;
        Recipe memory recipe = _recipe();
        for (uint256 i; i < workers.length; ++i) {
            if (!_isPaid(run, workers[i])) {
                _markPaid(run, workers[i]);
                recipe.program.bindInput(0, bonuses[i]);
                books = _payWorker(run, workers[i], recipe, books);
                ++workersPaid;
            } else {
                emit Skipped(run, workers[i]);
            }
        }
        if (workersPaid == record.workersPaid) return;

        record.workersPaid = workersPaid;
        _closeBatch(run, books);
    }

    function _begin(uint32 run, PayFile memory file, Start memory start) private {
        uint32 latest = start.checkedRun;
        _checkLatest(latest);
        require(run <= latest + MAX_RUN_STEP, RunTooFarAhead(latest));
        Run storage record = _runs[run];
        (record.fingerprint, record.size) = (file.fingerprint, file.size);
        record.previous = _lastBegun;
        (_lastBegun, _runCount) = (run, _runCount + 1);

        uint32 period = start.periodName == 0 ? 0 : periodNamed[start.periodName];
        if (period == 0) {
            period = start.period;
            // The latest run is not unfinished, so it was abandoned if it left anybody unpaid.
            Run storage last = _runs[latest];
            if (period == 0) period = last.workersPaid < last.size ? latest : run;
            period = _periodOf(period);
            if (start.periodName == 0) require(period != run || !namesPeriods, PeriodUnnamed());
            else (periodNamed[start.periodName], namesPeriods) = (period, true);
        }
        if (period == run) return;
        require(
            start.despiteChange || (period > lastRunOfOldYear && period > lastRunAtOldRates),
            PeriodBeforeChange()
        );
        record.period = _runs[period].period = period;
    }

    /// @dev Two clerks may give one file and one number to two periods. Only one of them is paid.
    function _checkPeriod(uint32 run, Start memory start) private view {
        if (start.periodName == 0 && start.period == 0) return;
        uint32 meant = start.periodName == 0 ? start.period : periodNamed[start.periodName];
        // The run's own number asks for a new period, and not for whichever it has by now.
        if (meant != run) meant = _periodOf(meant);
        require(meant == _periodOf(run), RunOfAnotherPeriod(run));
    }

    function _periodOf(uint32 run) private view returns (uint32 period) {
        period = _runs[run].period;
        if (period == 0) period = run;
    }

    function runOf(uint32 run) external view returns (Run memory) {
        return _runs[run];
    }

    /// @notice At most `count` runs, from the one that began last.
    function recentRuns(uint256 count)
        external
        view
        returns (uint32[] memory numbers, Run[] memory records)
    {
        return runsFrom(_lastBegun, count < _runCount ? count : _runCount);
    }

    /// @notice A run and those that began before it. Past the firm's first comes run 0.
    function runsFrom(uint32 run, uint256 count)
        public
        view
        returns (uint32[] memory numbers, Run[] memory records)
    {
        (numbers, records) = (new uint32[](count), new Run[](count));
        for (uint256 i; i < count; ++i) {
            numbers[i] = i == 0 ? run : records[i - 1].previous;
            records[i] = _runs[numbers[i]];
        }
    }

    /// @notice A worker's gross pay and federal, state and social tax in a year, past or present.
    /// Unset if the worker was not paid in it.
    function taxesOf(address account, uint16 year_) public view returns (eint[4] memory) {
        eint[SUMS] storage sums = _sums[account][year_];
        return [sums[1], sums[2], sums[3], sums[4]];
    }

    function arePaid(uint32 run, address[] calldata workers)
        external
        view
        returns (bool[] memory are)
    {
        are = new bool[](workers.length);
        for (uint256 i; i < workers.length; ++i) {
            are[i] = _isPaid(run, workers[i]);
        }
    }

    /// @dev An advance is a part of the next gross pay, handed out early. Now there will be none.
    function _chargeDebt(Worker storage worker, address account) internal override {
        _returnInstalments(worker, account);
        Program memory p;
        _setTreasury(p, p.sub(p.load(treasury), p.load(worker.owed)));
        emit DebtCharged(account, worker.owed.allowReadForever(employer), treasury);
    }

    function _netRate() internal view override returns (uint16) {
        return uint16(WHOLE - _withheld(rates));
    }

    function _isUnfinished(Run storage record) private view returns (bool) {
        return record.workersPaid < record.size && !record.isAbandoned;
    }

    function _checkLatest(uint32 checkedRun) private view {
        require(checkedRun == latestRun, RunSuperseded(latestRun));
    }

    function _checkNoneUnfinished() private view {
        require(!_isUnfinished(_runs[latestRun]), RunUnfinished(latestRun));
    }

    /// @dev Whoever another run of the period paid is refused and not skipped, since that run may
    /// have paid another bonus.
    function _markPaid(uint32 run, address account) private {
        uint32 period = _runs[run].period;
        if (period != 0) {
            require(
                !_isPaid(period, account) && !_paidLater[period][account], PaidForPeriod(account)
            );
            _paidLater[period][account] = true;
        }
        (Worker storage worker, uint32 group) = (_workers[account], run / 32);
        if (worker.runGroup != group) {
            _paidRuns[account][worker.runGroup] = worker.paidRuns;
            (worker.runGroup, worker.paidRuns) = (group, _paidRuns[account][group]);
        }
        worker.paidRuns |= uint32(1) << run % 32;
    }

    function _isPaid(uint32 run, address account) private view returns (bool) {
        (Worker storage worker, uint32 group) = (_workers[account], run / 32);
        uint32 bits = worker.runGroup == group ? worker.paidRuns : _paidRuns[account][group];
        return bits >> run % 32 & 1 == 1;
    }

    function _recipe() private view returns (Recipe memory) {
        Rates memory rate = rates;
        return Recipes.build(
            AMOUNT_LIMBS, [MICROS_PER_CENT, rate.federal, rate.state, rate.social, rate.retirement]
        );
    }

    /// @param books Before the payment. Returns them after it.
    function _payWorker(uint32 run, address account, Recipe memory recipe, eint[] memory books)
        private
        returns (eint[] memory)
    {
        Worker storage worker = _employed(account);
        eint[] memory terms = new eint[](2);
        (terms[0], terms[1]) = (worker.salary, worker.advances == 0 ? _zero : _repay(worker));
        Program memory p = recipe.program;
        p.bind(recipe.salaryAndOwed, terms);
        p.bind(recipe.sumsBefore, _takeSums(worker, account));
        p.bind(recipe.booksBefore, books);
        Unchecked.run(p);
        _issuePayslip(run, account, p.valuesOf(recipe.payslip));
        return p.valuesOf(recipe.books);
    }

    /// @dev What a payment adds to.
    function _takeSums(Worker storage worker, address account)
        private
        returns (eint[] memory sums)
    {
        sums = worker.year == 0 ? _repeat(_zero, SUMS) : _recallSums(account, worker.year);
        if (worker.year != year) {
            eint balance = sums[BALANCE];
            sums = _repeat(_yearZero, SUMS);
            sums[BALANCE] = balance;
        }
        if (worker.isBalanceAdvanced) {
            (sums[BALANCE], worker.isBalanceAdvanced) = (worker.balance, false);
        }
    }

    function _issuePayslip(uint32 run, address account, eint[] memory slip) private {
        eint[SUMS] storage stored = _sums[account][year];
        eint[] memory sums = new eint[](SUMS);
        unchecked {
            for (uint256 i; i < SUMS; ++i) {
                stored[i] = sums[i] = slip[6 + i];
            }
        }
        Veil.keep(_sumsName(account, year), sums);
        Veil.allowReadForever(slip, account);

        Worker storage worker = _workers[account];
        emit Paid(
            run,
            account,
            worker.paidAt,
            worker.salarySetAt,
            Payslip(_amounts(slip, 0), slip[6], _amounts(slip, 7), slip[13])
        );
        (worker.year, worker.paidAt, worker.sponsoredRequests) = (year, uint64(block.number), 0);
    }

    function _closeBatch(uint32 run, eint[] memory books) private {
        Veil.keep(_listName("run", run), books);
        Veil.allowReadForever(books, employer);
        Run storage record = _runs[run];
        Amounts memory totals = _amounts(books, 0);
        record.totals = totals;
        record.treasury = treasury = books[TREASURY].allowThis();
        if (run > latestRun) latestRun = run;
        emit BatchPaid(run, record.paidAt, record.workersPaid, totals, books[TREASURY]);
        record.paidAt = uint32(block.number);
    }

    /// @dev A run's totals and the treasury after it, ready for use.
    function _recallRun(uint32 run) internal returns (eint[] memory books) {
        Amounts storage totals = _runs[run].totals;
        books = new eint[](BOOKS);
        (books[0], books[1], books[2]) = (totals.gross, totals.federal, totals.state);
        (books[3], books[4], books[5]) = (totals.social, totals.retirement, totals.net);
        books[TREASURY] = _runs[run].treasury;
        Veil.recall(_listName("run", run), books);
    }

    function _amounts(eint[] memory list, uint256 i) private pure returns (Amounts memory) {
        unchecked {
            return Amounts(list[i], list[i + 1], list[i + 2], list[i + 3], list[i + 4], list[i + 5]);
        }
    }

    function _repeat(eint value, uint256 count) private pure returns (eint[] memory list) {
        list = new eint[](count);
        for (uint256 i; i < count; ++i) {
            list[i] = value;
        }
    }

    function _setTreasury(Program memory p, Term next) private returns (eint) {
        return treasury = _keep(Unchecked.runFor(p, next), employer);
    }

    function _deposit(Program memory p, bytes calldata cents) private view returns (Term) {
        return p.mul(p.fromExternal(cents, FUNDING_LIMBS), MICROS_PER_CENT);
    }

    function _setRates(Rates memory next) private {
        require(_withheld(next) <= WHOLE, RatesAboveWholePay());
        rates = next;
        emit RatesChanged(next);
    }

    function _withheld(Rates memory rate) private pure returns (uint256) {
        unchecked {
            return uint256(rate.federal) + rate.state + rate.social + rate.retirement;
        }
    }

    function _startYear(uint16 next) private {
        year = next;
        emit YearStarted(next);
    }
}
