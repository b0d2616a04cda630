// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {eint} from "../Veil.sol";

// Inputs are in cents. Everything derived from them is in micro-dollars (cents times basis points),
// so nothing is ever rounded. A day is counted from 1970-01-01.

/// @dev The width of every amount of one worker: up to $42,949,672.95.
uint8 constant AMOUNT_LIMBS = 4;
/// @dev Up to $2.8 trillion, in cents.
uint8 constant TOTAL_LIMBS = 6;
uint8 constant MICROS_LIMBS = 8;
/// @dev The width of each half of a secret.
uint8 constant SECRET_LIMBS = 8;
uint16 constant MICROS_PER_CENT = 10_000;
/// @dev In basis points.
uint16 constant WHOLE = 10_000;

// A payslip is the six amounts, the worker's eight sums
// and the bonus in cents. An itemised one goes on with the three extras, and their sums.
// A run's books are its totals of the six amounts and the treasury. Itemised ones go on with the extras.

// The six amounts. The four between these are the withholdings, in the order of `Rates`.
uint256 constant GROSS = 0;
uint256 constant NET = 5;
uint256 constant AMOUNTS = 6;
// A worker's sums: all net pay ever, the year's six amounts, and the year's bonuses in cents.
uint256 constant BALANCE = 0;
uint256 constant BONUSES = 7;
uint256 constant SUMS = 8;
// Garnishments, other deductions and reimbursements.
uint256 constant EXTRAS = 3;
uint256 constant TREASURY = 6;
uint256 constant BOOKS = 7;
// Who gets the four withholdings, the garnishments and the other deductions.
uint256 constant PAYEES = 6;
uint256 constant WITHHOLDINGS = 4;
// A funding's results: the treasury, the reserves, each payee's share, the same with what was set
// aside for that payee, and each withholding's part that waits.
uint256 constant FUNDED_TREASURY = 0;
uint256 constant RESERVES = 1;
uint256 constant SHARES = 2;
uint256 constant POOLED = SHARES + PAYEES;
uint256 constant WAITING = POOLED + PAYEES;
uint256 constant FUNDING_RESULTS = WAITING + WITHHOLDINGS;

/// @notice Public, in basis points of gross pay.
struct Rates {
    uint16 federal;
    uint16 state;
    uint16 social;
    uint16 retirement;
}

/// @notice What a payment is for. Ordinary pay happens once for each worker and day.
struct Period {
    uint16 first;
    uint16 last;
    /// @dev Zero for ordinary pay. Any other pay happens once for each worker and reference, whatever
    /// its days, and includes no salary.
    bytes32 offCycle;
}

/// @notice The payments of one kind for one period, up to the funding that covers them.
struct Run {
    Rates rates;
    uint16 year;
    uint16 first;
    uint16 last;
    bool isItemised;
    /// @dev The employer's own number for it, which means nothing here.
    uint32 label;
    /// @dev Less those that were reversed.
    uint32 payments;
    /// @dev The block of its latest `Booked`.
    uint40 bookedAt;
    bytes32 offCycle;
    eint[BOOKS + EXTRAS] books;
    /// @dev Zero if the employer gave none. Otherwise it lies in `year`.
    uint16 payDate;
}

/// @notice A `Run` as it is stored. A new one takes one slot, since its books are in its latest table.
struct RunRecord {
    /// @dev Like `earlierBooks`, only in a run from before tables.
    Rates earlierRates;
    uint16 year;
    uint16 first;
    uint16 last;
    bool isItemised;
    uint32 label;
    uint24 payments;
    /// @dev It was paid without a hold, and has got none since. See `Holds`.
    bool isFree;
    uint32 bookedAt;
    /// @dev The latest that posted to it, or 0.
    uint24 batch;
    uint16 payDate;
    /// @dev The four `Rates`, the first in the highest bits.
    uint64 rates;
    bytes32 offCycle;
    eint[BOOKS + EXTRAS] earlierBooks;
}

/// @notice A table of payments, or of one reversal. A firm numbers them from 1.
/// @dev A **place** is a batch's number times 256, plus a row. Zero is none.
struct BatchRecord {
    bytes23 table;
    uint24 run;
    uint32 blockNumber;
    bool isItemised;
    bool isReversal;
    /// @dev For each row, the worker's place before it, and then in 16 bits the number of the salary
    /// that it paid, or the index of the payment that it reversed.
    uint48[255] links;
}

/// @notice Names a worker's payment, beside its index.
struct Payment {
    address account;
    /// @dev For one from before tables, the very inputs that were paid, which the ledger's history has.
    bytes[] inputs;
    /// @dev For a reversal, such as why. It is encrypted under the secret of the worker's profile.
    bytes note;
}

/// @notice A payment or a reversal that is a table's row.
struct Posting {
    uint24 run;
    uint16 index;
    bool isReversal;
    uint32 blockNumber;
    /// @dev A reversal's has the payment's own amounts, and the worker's sums without them.
    eint[] payslip;
    /// @dev The bonus, or `Recipes.ITEMISED_INPUTS`.
    eint[] inputs;
    /// @dev Unset if it paid none.
    eint salary;
    /// @dev 1 if the proof of its batch failed, which makes all its inputs zero. Otherwise 0.
    eint refused;
}

/// @notice Asks for a funding in an approval's last batch, whose inputs end with the witnesses.
struct Request {
    /// @dev The treasury before the approval's first batch.
    eint basis;
    /// @dev Those of all its batches.
    uint32 payments;
    /// @dev The limbs of each witness. These three are as for `requestFunding`.
    bytes widths;
    bool isInParts;
    uint8 linesApart;
}

/// @notice One payment. Only those from before tables are stored so.
struct Entry {
    /// @dev The start of its first input's handle. Before tables, an itemised payment had a hash of
    /// all its inputs' handles.
    bytes25 inputs;
    uint24 run;
    /// @dev Which of the worker's salaries it paid, or 0 for none.
    uint16 salary;
    /// @dev The basis points of a debt that it repaid.
    uint16 share;
}

/// @notice A worker's payments in one tax year.
struct Year {
    /// @dev The sums after the first `summed` of `entries`. One that is unset is zero.
    eint[SUMS + EXTRAS] sums;
    uint16 summed;
    /// @dev The worker's `place` and `entries` when it went on to a later year, if it had a place.
    uint32 last;
    uint16 count;
    /// @dev The place of the latest itemised posting.
    uint32 extrasAt;
    /// @dev Those from before tables, which come first.
    mapping(uint256 index => Entry) entries;
    mapping(uint256 index => eint) repayments;
    mapping(uint256 index => bool) isReversed;
    /// @dev `Entry.share` of the others.
    mapping(uint256 index => uint16) shares;
    /// @dev The place of every eighth payment. See `History`.
    uint32[8_200] marks;
}

/// @notice Somebody who was ever hired. It goes by the address that was hired, even after a recovery.
/// @dev The fields up to `reader` share one slot, which is the only one that a payment changes.
struct WorkerRecord {
    bool isEmployed;
    /// @dev The year of the latest payment, and how many entries that year has.
    uint16 year;
    uint16 entries;
    /// @dev How many salaries it has had. The last is the present one.
    uint16 salaries;
    /// @dev See `PaidDays`.
    uint16 paidFrom;
    uint16 paidUntil;
    /// @dev The block of the latest `Paid` or `Reversed`, which are from before tables, or 0.
    uint40 paidAt;
    /// @dev The advances that make up the debt. Zero if there is none.
    uint16 advances;
    /// @dev What no pay has withheld, in basis points of all that was drawn.
    uint16 shareOwed;
    /// @dev No later run has a repayment that stands.
    uint24 repaidIn;
    /// @dev Requests for an advance that the firm's quota has paid for since the last pay.
    uint8 sponsoredRequests;
    /// @dev Raised by every change of headroom.
    uint32 creditVersion;
    /// @dev That of the latest posting. See `BatchRecord`.
    uint32 place;
    /// @dev The key that is granted the worker's values. Zero for the address that was hired.
    address reader;
    /// @dev That is none of the `EarlierReaders`. In the reader's slot, this spares a payment a read.
    bool hasNamedReader;
    /// @dev The key, or contract wallet, that acts for the worker. Zero likewise.
    address owner;
    /// @dev Who may become the owner. Only the owner names it.
    address recovery;
    /// @dev In cents. Unset if the worker has no credit.
    eint limit;
    /// @dev In cents. Like the next two, it has a meaning only while `advances` is not zero.
    eint headroom;
    /// @dev All that was drawn, whatever instalments were withheld.
    eint owed;
    /// @dev The limit under which the last advance was drawn. It bounds the debt, and the firm can read it.
    eint drawnUnder;
}

/// @notice A `WorkerRecord` as every release shows it. Its reader and owner are never zero.
struct Worker {
    bool isEmployed;
    uint16 year;
    uint16 entries;
    uint16 salaries;
    uint16 paidFrom;
    uint16 paidUntil;
    uint40 paidAt;
    uint16 advances;
    uint16 shareOwed;
    uint24 repaidIn;
    uint8 sponsoredRequests;
    uint48 creditVersion;
    address reader;
    address owner;
    address recovery;
    eint limit;
    eint headroom;
    eint owed;
    eint drawnUnder;
}

/// @notice Whose tokens an address holds, which gets a worker's pay.
enum Holder {
    Unknown,
    /// @dev They go to the recovery address when that takes over.
    Worker,
    /// @dev It stands in for the worker, and may hold its own or others' too.
    Helper,
    /// @dev It is one of the `EarlierReaders`, and has said that they are a contract wallet's.
    Wallet
}

/// @notice What lets a worker who was hired without a key name one. See `Links`.
struct Link {
    address key;
    /// @dev With this, the employer can work the link out again.
    bytes5 salt;
    /// @dev It can be claimed only in the one in which it was set.
    uint56 era;
    /// @dev In Unix seconds, or 0.
    uint40 claimedAt;
}

/// @notice What a backed firm holds for one worker.
struct Holding {
    /// @dev The worker's balance as of a funding. While a payment is due, that is the latest one,
    /// unless the worker's last place but one has it.
    eint funded;
    /// @dev Its balance when it last collected. Unset before that.
    eint collected;
    /// @dev The cents that were set aside from the treasury, for its advances.
    eint reserve;
    /// @dev How many fundings the firm must have had for the reserve to be real.
    uint64 reservedBy;
}

/// @notice Money that has left the treasury, and is paid out by the next funding.
struct Withdrawal {
    /// @dev Zero if there is none.
    address to;
    bytes32 idempotencyKey;
    eint amount;
}

enum MovementKind {
    Founded,
    Deposit,
    Withdrawal,
    /// @dev What a dismissed worker owed.
    Debt,
    /// @dev The treasury was replaced, or lowered by a move's deficit.
    Correction
}

/// @notice A change of the treasury other than pay. It adds `plus` less `minus`, which takes no operation.
struct Movement {
    MovementKind kind;
    /// @dev In Unix seconds.
    uint40 time;
    /// @dev Who got a withdrawal, or owed a debt.
    address party;
    /// @dev One that is unset is zero.
    eint plus;
    eint minus;
}

/// @notice Names, and whatever else a client keeps about a worker or the firm.
struct Profile {
    /// @dev The halves of a secret of 128 bits.
    eint[2] secret;
    /// @dev Encrypted by the client, under that secret.
    bytes text;
}

/// @notice Who runs a firm.
struct Officers {
    address employer;
    /// @dev Must approve whatever the employer does. Zero if the firm asks for no second approval.
    address approver;
    /// @dev The key that is granted the firm's values. It approves nothing.
    address reader;
}

/// @notice What `netRate` leaves of a pay is at least `share` of a limit. In basis points.
struct Cover {
    uint16 share;
    uint16 netRate;
}

struct Claim {
    /// @dev A salary, or the net of an itemised payment.
    eint pay;
    eint limit;
    Cover cover;
}

/// @notice A request for an advance that is not settled.
struct Advance {
    address account;
    uint48 creditVersion;
    uint40 expiresAt;
    bool isSponsored;
    eint draw;
    eint remainder;
    bytes32 idempotencyKey;
}
