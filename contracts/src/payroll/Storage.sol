// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {IAppRegistry, eint} from "../Veil.sol";
import {Token} from "../token/Token.sol";
import {
    Advance,
    BatchRecord,
    Claim,
    Cover,
    Holder,
    Holding,
    Link,
    Movement,
    Officers,
    PAYEES,
    Profile,
    Rates,
    RunRecord,
    Withdrawal,
    WorkerRecord,
    Year
} from "./Types.sol";

/// @title All that a firm stores
/// @dev No other contract of the firm declares a variable, so every module sees one layout. A later
/// release only appends to this list, and to the structs that mappings hold.
abstract contract Storage {
    struct Progress {
        bool isCancelled;
        /// @dev How often the approval's own steps have raised the version of the terms.
        uint64 changes;
        /// @dev The run that it last paid into. Kept only under a second approver.
        uint24 run;
        mapping(uint256 group => uint256 bits) done;
    }

    struct KeyUse {
        uint64 blockNumber;
        bytes16 amount;
    }

    /// @dev What a funding will store and pay out, as steps of its table. See `Requests`.
    struct Funding {
        /// @dev A byte for each: its step plus one, or zero if there is none.
        uint144 steps;
        /// @dev A bit for each line that is not known to be a sum over several workers.
        uint8 linesApart;
        /// @dev The start of the address that the table has granted the treasury to.
        bytes12 reader;
        /// @dev So many of the table's kept steps come before these.
        uint8 first;
        /// @dev What was set aside for each payee, where a step has added a share to that.
        eint[PAYEES] pools;
    }

    /// @dev The latest batches of one approval, between which nothing else changed the treasury.
    struct Streak {
        /// @dev The treasury before them.
        eint basis;
        bytes25 approval;
        uint24 lastBatch;
        uint32 payments;
    }

    struct Move {
        /// @dev The firm of the first release that this one takes over from, or zero.
        address predecessor;
        /// @dev Its members who were seen dismissed, while its terms had this version.
        uint24 checked;
        uint64 termsVersion;
        bool isStaffCopied;
    }

    /// @dev See `Holds`.
    struct Hold {
        /// @dev `RunRecord.isFree` of a run from before tables.
        bool isFree;
        /// @dev `Restores.mark` when its run began.
        uint64 mark;
        /// @dev An officer held it after its payments were made.
        bool isStopped;
    }

    /// @dev What was funded for a payee, and not credited yet.
    struct Pool {
        /// @dev For each line, in Unix seconds. Zero while it is empty.
        uint40[PAYEES] opensAt;
        eint[PAYEES] lines;
    }

    /// @dev Who may take an officer's place. See `Offices`.
    struct Spare {
        address key;
        bool takesTokens;
    }

    /// @dev When a spare was named. See `Revivals`.
    struct Naming {
        /// @dev `Restores.mark` as of then.
        uint64 mark;
        /// @dev When its announced takeover may happen, in Unix seconds, or 0.
        uint40 opensAt;
        /// @dev The announcement stands while its owner's activity gives this.
        uint128 idleAs;
    }

    /// @dev The employer's key that a spare replaced, and how many of its credits are still to move.
    struct Takeover {
        address former;
        uint256 credits;
    }

    Officers internal _officers;
    Rates internal _rates;
    uint16 internal _year;
    /// @dev Raised by every change that a prepared step may have been checked against.
    uint64 internal _termsVersion;
    /// @dev Runs are numbered from 1. Those up to `_fundedRuns` are paid, and the others are due.
    uint24 internal _runCount;
    uint24 internal _fundedRuns;
    /// @dev While this is set, the predecessor may still pay.
    bool internal _isMoving;
    /// @dev The predecessor has paid everyone for the days before this one.
    uint16 internal _firstDay;
    /// @dev The staff who owe an advance.
    uint32 internal _debtors;
    /// @dev So many of the first members have limits from before the token, which are not set aside yet.
    uint32 internal _unreserved;
    uint24 internal _batchCount;
    /// @dev The token may use all that the firm's tables keep.
    bool internal _sharesTables;
    /// @dev Nothing is set aside for the present payees, so a funding need not look at `_pools`.
    bool internal _hasNoPools;
    Move internal _move;

    /// @dev Deposits, less pay, withdrawals and what dismissed workers were advanced.
    eint internal _treasury;
    // Equal operations have equal handles. Starting each kind of sum from its own zero keeps, say,
    // a first balance and a first year to date apart, so a grant of one is no grant of the other.
    eint internal _zero;
    eint internal _yearZero;
    eint internal _runZero;

    address[] internal _members;
    mapping(address account => WorkerRecord) internal _workers;
    /// @dev Every address that has recovered a worker.
    mapping(address owner => address account) internal _recovered;
    mapping(address account => mapping(uint256 number => eint)) internal _salaries;
    mapping(address account => mapping(uint16 year => Year)) internal _years;
    mapping(address account => mapping(uint256 group => uint256 bits)) internal _unpaidDays;
    mapping(address account => mapping(bytes32 offCycle => bool)) internal _isPaidOffCycle;
    /// @dev The firm's own is under its address.
    mapping(address account => Profile) internal _profiles;

    mapping(uint24 number => RunRecord) internal _runs;
    mapping(bytes32 period => mapping(bool isItemised => uint24 number)) internal _latestRunOf;
    mapping(bytes32 id => Funding) internal _fundings;

    mapping(bytes32 approval => Progress) internal _progress;
    mapping(address signer => uint256) internal _nonces;
    mapping(address account => mapping(bytes16 reference_ => KeyUse)) internal _keyUses;

    mapping(eint check => Claim) internal _claims;
    mapping(eint pay => mapping(eint limit => Cover)) internal _covers;
    mapping(bytes32 id => Advance) internal _requests;

    mapping(address outsider => eint[]) internal _disclosed;
    mapping(address outsider => uint256) internal _revocations;
    mapping(address outsider => mapping(bytes32 subject => uint256)) internal _disclosedAt;
    mapping(address subject => uint64[]) internal _disclosureBlocks;

    /// @dev Zero while the firm only keeps books. Once it is set, it never changes.
    Token internal _token;
    uint64 internal _fundingCount;
    /// @dev Something was set aside or withdrawn since the last funding.
    bool internal _awaitsFunding;
    /// @dev Runs up to this one are from before the token, and were paid by other means.
    uint24 internal _unbackedRuns;
    /// @dev The part of the treasury that is set aside for advances. Unset if none ever was.
    eint internal _reserved;
    /// @dev Kept by a firm without a token, so that it can know a genuine one later.
    IAppRegistry internal _registry;
    address[PAYEES] internal _payees;
    Withdrawal internal _withdrawal;
    mapping(address account => Holding) internal _holdings;

    /// @dev Raised by every change of what the next funding would pay out.
    uint64 internal _duesVersion;
    /// @dev When the latest release lapses, in Unix seconds, or 0 if a change has ended it.
    uint40 internal _releasedUntil;
    /// @dev The block of the latest `FundingRequested`, or 0 if more than deposits has changed the treasury since.
    uint40 internal _requestedAt;
    /// @dev When a funding was last requested or released, in Unix seconds.
    uint40 internal _wantedAt;
    /// @dev `Restores.mark` as of the latest request, release and withdrawal.
    uint56 internal _requestMark;
    /// @dev No salary begins after this day. It spares most payments a look at `_salaryDays`.
    uint16 internal _latestSalaryDay;
    uint64 internal _releaseMark;
    uint64 internal _withdrawalMark;
    mapping(uint24 run => Hold) internal _holds;
    /// @dev The approval that made the withdrawal which waits.
    bytes32 internal _withdrawalApproval;
    mapping(address payee => Pool) internal _pools;
    /// @dev The limit that `endCredit` met. Nothing is drawn under it.
    mapping(address account => eint) internal _endedLimits;
    mapping(address account => mapping(address key => Holder)) internal _holders;
    mapping(address account => address[]) internal _declared;
    /// @dev See `EarlierReaders`. The only address that a wallet's signer has agreed to hand its tokens to.
    mapping(address account => mapping(address key => address)) internal _heirs;
    /// @dev When a key last stopped getting the money of a worker, or of the firm's employer.
    mapping(address party => mapping(address key => uint256)) internal _leftAt;
    /// @dev The halves of a secret that the firm's reader is never granted. Under the firm's own
    /// address are those of its proposals' key.
    mapping(address account => eint[2]) internal _workerSecrets;
    /// @dev The worker who made a claim that is not confirmed yet.
    mapping(eint check => address account) internal _claimants;
    /// @dev See `keyChangesOf`.
    mapping(address account => uint32) internal _keyChanges;
    /// @dev The treasury of the latest `FundingRequested`.
    eint internal _requestedOn;
    /// @dev How many runs the firm had when it first hired a worker.
    mapping(address account => uint24 runs) internal _hiredAfter;
    address[] internal _depositors;
    /// @dev See `Carried`.
    mapping(address account => mapping(bool isOwn => bytes)) internal _carried;
    /// @dev The employers' earlier readers that have said that they hold only a wallet's tokens.
    address[] internal _dedicatedReaders;
    /// @dev Some profile has got a second secret.
    bool internal _hasRenewed;
    /// @dev The block in which `_firstDay` was last given. Zero in a firm that 0.2.0 moved.
    uint64 internal _firstDayGivenAt;
    /// @dev See `Memos`.
    mapping(bytes32 key => bytes32 value) internal _memos;
    /// @dev Under the firm's own address: its reader is no earlier one.
    mapping(address party => bool) internal _hasNamedReader;
    /// @dev The earlier reader that such a one has replaced.
    mapping(address party => address) internal _earlierReaders;
    mapping(address officer => Spare) internal _spares;
    Takeover internal _takeover;
    /// @dev Those that the other officer has yet to agree to.
    mapping(address officer => Spare) internal _waitingSpares;
    mapping(address officer => Naming) internal _officerNamings;
    mapping(address account => Naming) internal _workerNamings;
    mapping(uint256 number => BatchRecord) internal _batches;
    Streak internal _streak;
    Movement[] internal _movements;
    mapping(address account => Link) internal _links;
    /// @dev A salary is paid for the periods that begin on or after its day.
    mapping(address account => mapping(uint256 number => uint16)) internal _salaryDays;

    /// @dev For whom the firm is calling itself. Its own address stands for all its officers.
    address internal transient _actor;
    /// @dev The approval whose step is being taken.
    bytes32 internal transient _approval;
}
