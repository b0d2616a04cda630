// Written by the test of apps/payroll-wasm. Change the Rust, and run that.

/**
 * The two kinds of payment.
 */
export type Amounts = { "bonus": Cents } | { "items": Items };

/**
 * With no steps, all of it had been done before. With a proposal, nothing was sent yet.
 */
export type Applied = { steps: number, proposal: ProposalFile | null, };

/**
 * What makes a firm's pay money.
 */
export type Backing = {
/**
 * A confidential token of this network.
 */
token: Hex,
/**
 * Who gets federal, state and social tax, retirement savings, garnishments and other deductions.
 */
payees: Array<Hex>, };

/**
 * A run, less what was reversed.
 */
export type BookedRun = {
/**
 * The employer's own, or else the contract's.
 */
number: number, period: PayPeriod, has_pay_date: boolean, payments: number, is_due: boolean, amounts: Lines, };

/**
 * What cancelling a proposal has brought about.
 */
export type Cancellation = {
/**
 * Some of what it did is not undone, or may not be.
 */
leaves_some: boolean, words: string, };

/**
 * What goes in: a salary, bonus, limit, draw or deposit. Written in dollars, as `1234.50`.
 */
export type Cents = string;

/**
 * What a review marked "Check", in the words that the employer saw.
 */
export type Check = { message: string, details: Array<string>, };

/**
 * What the firm is to remember if the job is sent.
 */
export type Choices = { columns: Array<string>, reference: string | null, };

/**
 * The period that a run is to pay for.
 */
export type ChosenPeriod = {
/**
 * What to tell the contract.
 */
name: PeriodName,
/**
 * `None` only for a period that has begun under a name that gives no dates.
 */
dates: Period | null,
/**
 * Whether a run has paid for this name already.
 */
has_begun: boolean, };

/**
 * What a proposal does.
 */
export type Contents = { order: Order,
/**
 * Checked against its steps and the ledger.
 */
description: Description,
/**
 * Only the employer's word: it may have left some out.
 */
checks: Array<Check>, };

/**
 * What a release would pay out.
 */
export type Cost = {
/**
 * The gross pay and reimbursements of each run that is due.
 */
runs: Array<Micros>,
/**
 * `None` if there is none, or if its amount was shown to nobody.
 */
withdrawal: Micros | null,
/**
 * `None` if a part is unknown.
 */
total: Micros | null, };

/**
 * What a firm's periods say of a day after which another firm is to pay.
 */
export type Cutoff = {
/**
 * The last day that any period's name gives.
 */
last_known_day: string | null,
/**
 * A sentence for each period that may have paid for a later day. Only the employer can tell.
 */
doubts: Array<string>, };

export type Described = { proposal: ProposalFile, status: ProposalStatus,
/**
 * Only while it can be sent.
 */
contents: Contents | null, };

/**
 * All that a job does, at most.
 */
export type Description = {
/**
 * What it is, with its sums.
 */
words: string,
/**
 * What it does for each worker.
 */
rows: Array<Effect>, };

/**
 * As one block has it.
 */
export type Due = {
/**
 * Those with a payment that stands.
 */
runs: Array<DueRun>,
/**
 * It has left the treasury, and can still be called off.
 */
withdrawal: Waiting | null,
/**
 * That of the dues, from no later a block. A hold raises it too.
 */
version: number, };

/**
 * A run that is not funded yet.
 */
export type DueRun = { run: number, period: PayPeriod, payments: number,
/**
 * The handle of its gross, which every payment and reversal changes.
 */
gross: Hex, };

/**
 * A period that some run has paid for.
 */
export type EarlierPeriod = {
/**
 * Its first run.
 */
run: number,
/**
 * `None` if it has no name, or the ledger no longer shows it.
 */
name: PeriodName | null,
/**
 * Whether it began in the firm's present tax year.
 */
is_of_this_year: boolean,
/**
 * The staff whom its runs paid. Needed only for the [`rivals`] of the period under review.
 */
paid: Array<Hex>, };

/**
 * What a job does for one worker. Each figure and text has the name of its column.
 */
export type Effect = { worker: Hex,
/**
 * As the firm has it. It is empty for a worker who has none.
 */
name: string,
/**
 * Its staff number, likewise.
 */
number: string, amounts: Array<[string, Micros]>,
/**
 * They are the employer's.
 */
texts: Array<[string, string]>, };

/**
 * Each has the name of its request.
 */
export type EmployerAnswer = { "name": string } | { "staff": Array<StaffMember> } | { "present_staff": Array<[StaffMember, [Cents, Cents | null], Raise | null]> } | { "terms": Array<[Cents, Cents | null]> } | { "enrolments": Array<Enrolment> } | { "plan_new_links": Job } | { "plan_fresh_start": Job } | { "debt": Micros | null } | { "treasury": Funds } | { "totals": Totals } | { "register": Array<RegisterLine> } | { "reversed": Array<RegisterLine> } | { "years": Array<YearLine> } | { "history": History } | { "outsiders": Array<Hex> } | { "cost": Cost } | { "release": null } | { "show_withdrawal": null } | { "call_off": null } | { "status": ProposalStatus } | { "cancel": Cancellation } | { "deposit_reference": [string, Array<Hex>] } | { "take_deposits": boolean } | { "name_spare": Hex | null } | { "agree_to_spare": null } | { "take_over": null } | { "revoke": boolean } | { "apply": Applied } | { "describe": Described } | { "countersign": ProposalFile } | { "finish": Applied } | { "consent": Hex };

export type EmployerRequest = { "name": null } | { "staff": null } | { "present_staff": null } | { "terms": Array<Hex> } | { "enrolments": string | null } | { "plan_new_links": Array<Hex> } | { "plan_fresh_start": string } | { "debt": Hex } | { "treasury": null } | { "totals": number } | { "register": PayPeriod } | { "reversed": PayPeriod } | { "years": number } | { "history": string } | { "outsiders": null } | { "cost": Due } | { "release": Due } | { "show_withdrawal": null } | { "call_off": Waiting } | { "status": ProposalFile } | { "cancel": ProposalFile } | { "deposit_reference": [Cents, string] } | { "take_deposits": null } | { "name_spare": { spare: Hex | null, tokens_follow: boolean, } } | { "agree_to_spare": Hex } | { "take_over": { reader: Hex, } } | { "revoke": Hex } | { "apply": [Order, number | null, Array<Check>] } | { "describe": [string, Hex | null] } | { "countersign": [ProposalFile, Hex] } | { "finish": ProposalFile } | { "consent": [Hex, Hex | null, Hex] };

/**
 * A worker who was hired without an address.
 */
export type Enrolment = { worker: Hex, name: string, number: string, is_employed: boolean, status: LinkStatus,
/**
 * Only while it is open, and if links were asked for.
 */
link: string | null, claimed_at: string | null, };

/**
 * What an entry is of.
 */
export type EntryKind = "run" | "deposit" | "withdrawal" | "debt" | "correction";

/**
 * What a column may hold.
 */
export type Field = "address" | "name" | "first_name" | "last_name" | "salary" | "limit" | "bonus" | "note" | "hours" | "rate" | "gross" | "net" | "federal" | "state" | "social" | "medicare" | "retirement" | "garnishment" | "deductions" | "reimbursement" | "staff_number" | "status" | "effective_date" | "last_day";

export type Finding = { severity: Severity, message: string, details: Array<string>, };

/**
 * What a firm has, after all payments that are due.
 */
export type Funds = {
/**
 * All of it.
 */
treasury: Micros,
/**
 * What backs the credit limits. Nothing, in a firm that only keeps books.
 */
set_aside: Micros,
/**
 * What has left the treasury for a withdrawal that waits. `None` also if the code of 0.2.0 showed it to nobody.
 */
withdrawing: Micros | null, };

export type Headroom = { dollars: Micros, version: number, };

/**
 * What addresses, hashes and bytes are in the pages' types.
 */
export type Hex = `0x${string}`;

/**
 * What happened on some days.
 */
export type History = {
/**
 * Those days.
 */
days: Period,
/**
 * By date.
 */
entries: Array<HistoryEntry>,
/**
 * Of all entries.
 */
sums: HistorySums,
/**
 * The same for each calendar quarter that has any, such as `2027-Q1`.
 */
quarters: { [key in string]: HistorySums },
/**
 * What a reader of these figures must know.
 */
notes: Array<string>, };

/**
 * One change of the treasury.
 */
export type HistoryEntry = {
/**
 * A run's [own](Run::date), or else the day in UTC.
 */
date: string, kind: EntryKind, words: string,
/**
 * What it adds to the treasury.
 */
change: Micros,
/**
 * Who got a withdrawal, or owed a debt.
 */
party: Hex | null, run: BookedRun | null,
/**
 * Its debits add up to its credits.
 */
journal: Array<JournalLine>, };

/**
 * What some entries add up to.
 */
export type HistorySums = { runs: number, payments: number, amounts: Lines, deposited: Micros, withdrawn: Micros,
/**
 * Of the treasury.
 */
change: Micros, };

/**
 * Who has said to ignore a column.
 */
export type IgnoredBy = "clerk" | "firm";

/**
 * What anybody who has a link is shown.
 */
export type Invitation = { firm: Hex, employer: Hex,
/**
 * Once it is claimed: when, and who acts for the worker now.
 */
claimed: [string, Hex] | null, };

/**
 * The lines of an itemised payment. Its gross is the sum of the first seven.
 */
export type Items = {
/**
 * Before reimbursements, and before an advance is repaid.
 */
net: Cents, federal: Cents, state: Cents, social: Cents, retirement: Cents, garnishment: Cents, deductions: Cents, reimbursement: Cents,
/**
 * The cents of the gross that are a bonus. Negative if the lines are lowered to recover an earlier one.
 */
bonus_cents: number, };

/**
 * One thing to approve, however many transactions it takes. Whatever part of it is done already is left out.
 *
 * Anyone may send its steps in any order. So a job does one kind of thing, and each step is about other workers or runs.
 */
export type Job = { "name": string } | { "deposit": {
/**
 * The amount.
 */
cents: Cents,
/**
 * May be empty for the first deposit of an amount.
 */
reference: string,
/**
 * It replaces the treasury instead.
 */
is_whole: boolean, } } | { "carry": {
/**
 * It replaces the treasury. A move that is finished has none.
 */
treasury: Cents | null,
/**
 * It is deducted.
 */
deficit: Cents, } } | { "withdraw": Withdrawal } | { "adopt_token": Backing } | { "hire": {
/**
 * The file.
 */
rows: Array<Row<Newcomer>>,
/**
 * Dismissed workers may be among them.
 */
takes_back: boolean, } } | { "set_terms": Array<Row<NewTerms>> } | { "dismiss": Array<Hex> } | { "roster": Roster } | { "new_links": Array<Row<NewLink>> } | { "pay": Payday } | { "reverse": {
/**
 * Who got it.
 */
worker: Hex,
/**
 * The very one. Its period may have been paid anew since somebody looked.
 */
payment: PaymentId,
/**
 * What the worker is told.
 */
note: string, } } | { "grant_auditor": {
/**
 * Who may read.
 */
auditor: Hex,
/**
 * Their numbers.
 */
runs: Array<number>, } } | { "grant_earlier_run": {
/**
 * Who may read.
 */
auditor: Hex,
/**
 * Its number there.
 */
run: number, } } | { "grant_taxes": {
/**
 * Who may read.
 */
authority: Hex,
/**
 * The tax year.
 */
year: number,
/**
 * Each must have been paid in it. What a predecessor paid is granted there, once this job is final.
 */
workers: Array<Hex>, } } | { "officers": {
/**
 * Approves every job.
 */
employer: Hex,
/**
 * Must approve it too.
 */
approver: Hex | null,
/**
 * Is granted all of the firm's figures from now on.
 */
reader: Hex,
/**
 * Signatures of [`consent`](crate::Employer::consent), from those two whose keys the host lacks.
 */
consents: { [key in Hex]: Hex }, } } | { "call": Hex };

/**
 * One of its two amounts is zero.
 */
export type JournalLine = {
/**
 * A colon parts an account from its sub-account.
 */
account: string, debit: Micros, credit: Micros, };

export type Keys = { account: Hex, owner: Hex, reader: Hex, };

/**
 * What a year's lines lack of the pay from before the firm moved.
 */
export type Lack = "savings" | "everything";

/**
 * What its user says about a file. By default, nothing.
 */
export type Layout = {
/**
 * The header of a field's column, or its place, such as `#1`. An empty one says that there is no such column.
 */
columns: { [key in Field]?: string },
/**
 * The headers or places of columns that count for nothing. A file need not have them.
 */
ignore: Array<string>,
/**
 * Needed if several sheets of a workbook list workers. It also says that the others count for nothing.
 */
sheet: string | null,
/**
 * Of text that is neither UTF-8 nor has a byte order mark, such as `windows-1252`.
 */
encoding: string | null,
/**
 * A worker may have several lines, whose bonuses are added up.
 */
add_up: boolean, };

/**
 * An earlier reader that still holds tokens, some of which may be the wallet's.
 */
export type Left = { key: Hex, why: Why, };

/**
 * The split of one payment, or of a sum of payments.
 */
export type Lines = { gross: Micros, federal: Micros, state: Micros, social: Micros, retirement: Micros, garnishment: Micros, deductions: Micros, reimbursement: Micros,
/**
 * Advances that were repaid. It is zero in all that an employer or an outsider sees.
 */
repaid: Micros, net: Micros, };

/**
 * What has become of a worker's link.
 */
export type LinkStatus = "open" | "unknown" | "void" | "claimed";

/**
 * What comes out: cents times basis points, so that nothing was rounded.
 */
export type Micros = string;

/**
 * What a profile says.
 */
export type Names = {
/**
 * The firm's name.
 */
firm: string,
/**
 * The worker's name. It is empty in the firm's own profile.
 */
worker: string,
/**
 * The worker's staff number.
 */
number?: string,
/**
 * A salary that waits for its date.
 */
raise?: Raise | null,
/**
 * The last that was set. Its key is as long as the other's, so a raise that could wait can be set.
 */
dated?: Raise | null, };

export type NewFirm = { name: string, reader: Hex, year: number, rates: Percents, backing?: Backing, } | { name: string, reader: Hex, predecessor: Hex, };

/**
 * What is public of the link with which a worker claims its pay.
 *
 * A file gives only an empty one, which no firm takes. So a caller who does not fill it in hires nobody.
 */
export type NewLink = {
/**
 * The worker's address follows from it.
 */
seed: Hex,
/**
 * It signs the claim.
 */
key: Hex,
/**
 * It tells the worker's links apart.
 */
salt: Hex, };

/**
 * What is `None` stays as it is.
 */
export type NewTerms = { salary: Cents | null, limit: Cents | null, name: string | null,
/**
 * Its staff number.
 */
number?: string | null,
/**
 * It replaces any that waits.
 */
raise?: Raise | null,
/**
 * From when `salary` counts, and what it replaces. It is kept for the review of an earlier period.
 */
dated?: Raise | null,
/**
 * The raise that waits does so no more.
 */
ends_raise?: boolean, };

/**
 * Somebody to hire.
 */
export type Newcomer = {
/**
 * May be empty.
 */
name: string,
/**
 * The salary and the limit.
 */
terms: Terms,
/**
 * Its staff number. If that is empty, one who comes back keeps its own.
 */
number?: string,
/**
 * One that waited at its earlier address.
 */
raise?: Raise | null,
/**
 * The last that was set there.
 */
dated?: Raise | null,
/**
 * Only for one who has no address of its own.
 */
link?: NewLink | null, };

/**
 * A job, or one of its bare calls as a person gives it.
 */
export type Order = { "rates": Percents } | { "year": number } | { "close_debt": Hex } | { "payees": Array<Hex> } | { "job": Job };

/**
 * What there is to choose from in a file.
 */
export type Outline = {
/**
 * Those of a workbook that list workers.
 */
sheets: Array<string>,
/**
 * The name of each column.
 */
header: Array<string>,
/**
 * Whether it is text in another encoding than it was read in.
 */
has_lost_letters: boolean,
/**
 * The column of each field that was found, from 0.
 */
columns: { [key in Field]?: number }, };

/**
 * One worker's line of a pay file.
 */
export type Pay = {
/**
 * What is paid.
 */
amounts: Amounts,
/**
 * For the payslip, such as the hours and the rate. May be empty.
 */
note: string, };

/**
 * What a payment is for. It is public.
 */
export type PayPeriod = {
/**
 * Ordinary pay happens once for each worker and day.
 */
dates: Period,
/**
 * Pay with a reference happens once for that instead, and includes no salary.
 */
off_cycle: PeriodName | null, };

/**
 * A pay file, and what it is for.
 */
export type Payday = {
/**
 * The only name that a payday has.
 */
period: PayPeriod,
/**
 * The day on which it counts as paid. It must lie in the firm's tax year, whichever days the period has.
 */
pay_date?: string,
/**
 * The employer's own number for it.
 */
label: number,
/**
 * Its payments stay due until an officer releases them.
 */
is_held: boolean,
/**
 * The file.
 */
rows: Array<Row<Pay>>, };

/**
 * One of a worker's payments.
 */
export type PaymentId = {
/**
 * The contract's number for its run.
 */
run: number,
/**
 * Its place among the worker's payments in that run's year.
 */
index: number, };

/**
 * One payment, or its reversal, as its worker sees it.
 */
export type Payslip = {
/**
 * The firm's and the worker's.
 */
names: Names,
/**
 * What it was for.
 */
period: PayPeriod,
/**
 * The day on which it counts as paid, if the employer gave one.
 */
pay_date: string | null,
/**
 * The tax year.
 */
year: number,
/**
 * The firm has not funded it yet, and may still reverse it.
 */
is_due: boolean,
/**
 * These lines were taken back, and not paid.
 */
is_reversal: boolean,
/**
 * The payment.
 */
lines: Lines,
/**
 * How much of the gross is a bonus.
 */
bonus: Micros,
/**
 * The year up to it, without what was reversed since. Ordinary pay counts in the order of its days.
 */
to_date: Lines,
/**
 * The year's bonuses up to it.
 */
bonus_to_date: Micros,
/**
 * All net pay up to it, without advances.
 */
balance: Micros,
/**
 * The year lacks pay from before the firm moved, which went to a former key or is pruned.
 */
lacks_pay_before_move: boolean,
/**
 * What the employer wrote.
 */
note: string, };

/**
 * Federal tax, state tax, social security and retirement, as they were typed.
 */
export type Percents = string[];

/**
 * The days from `first` to `last`, both included.
 */
export type Period = {
/**
 * The first day that is paid for.
 */
first: string,
/**
 * The last day that is paid for.
 */
last: string, };

/**
 * A period's public name on the ledger. The first release took any letters, digits and hyphens for one.
 */
export type PeriodName = string;

/**
 * A file with bad lines has only those.
 */
export type Plan = { job: Job | null,
/**
 * The raises that a payday is the first to pay. They are set before it.
 */
raises: Job | null, review: Review | null, work: Work | null,
/**
 * That of the terms from before the review.
 */
version: number,
/**
 * Those of a pay file who get nothing now.
 */
paid_before: Array<Hex>, problems: Array<Problem>,
/**
 * Each can be ignored, or is.
 */
unread: Array<UnreadColumn>,
/**
 * For [`remember`].
 */
choices: Choices, };

export type Posting = { run: number, block: number, is_reversal: boolean, is_taken_back: boolean,
/**
 * It rises whenever its year to date changes.
 */
corrections: number, net: Hex, period: PayPeriod, };

/**
 * Why one line of a file is refused.
 */
export type Problem = {
/**
 * Its number in the file, from 1.
 */
line: number,
/**
 * What is wrong with it, for a clerk to read.
 */
reason: string, };

/**
 * A [`Proposal`], as anyone may see it.
 */
export type ProposalFile = { firm: Hex, root: Hex, terms_version: number, expires_at: number, steps: number,
/**
 * The second approver's. It is empty until then.
 */
countersignature: Hex, continues?: Array<number>, sealed: Hex, };

/**
 * Only an open proposal, or one that has begun, can be sent.
 */
export type ProposalState = "open" | "begun" | "sent" | "cancelled" | "expired" | "overtaken";

/**
 * A proposal's state, as of the newest final block.
 */
export type ProposalStatus = {
/**
 * The hash that the officers sign.
 */
id: Hex, state: ProposalState,
/**
 * Any of its steps was taken.
 */
was_sent: boolean,
/**
 * All were.
 */
is_whole: boolean, words: string, };

/**
 * Each has the name of its request.
 */
export type PublicAnswer = { "summary": Summary } | { "runs": Array<Run> } | { "due": Due } | { "arrived": [Micros, number] } | { "waiting_taxes": Array<WaitingTax> } | { "spares": [Hex | null, Hex | null] } | { "waiting_spares": [Hex | null, Hex | null] } | { "officers_revival": string | null } | { "workers_revival": string | null } | { "unpaid": Unpaid } | { "keys": Keys | null } | { "mistyped": Hex | null } | { "spare_for": Array<Hex> } | { "granted": Array<[number, number]> } | { "audit": Totals } | { "taxes": Taxes } | { "since_grant": [number | null, boolean] } | { "early_year": string | null };

export type PublicRequest = { "summary": null } | { "runs": null } | { "due": null } | { "arrived": Hex } | { "waiting_taxes": null } | { "spares": null } | { "waiting_spares": null } | { "officers_revival": Hex } | { "workers_revival": Hex } | { "unpaid": PayPeriod } | { "keys": Hex } | { "mistyped": Hex } | { "spare_for": Hex } | { "granted": null } | { "audit": number } | { "taxes": [Hex, number] } | { "since_grant": [Hex, number, number] } | { "early_year": number };

export type Purpose = { "hire": { takes_back: boolean, } } | { "terms": null } | { "dismiss": null } | { "roster": RosterOptions } | { "pay": { period: string, off_cycle: string, pay_date: string, } };

/**
 * A salary that counts from the first period which begins on or after a day. It may be a cut.
 */
export type Raise = { from: string, salary: Cents,
/**
 * The salary when it was entered.
 */
replaces: Cents, };

/**
 * One worker's payment, as its employer sees it. It shows no advance.
 */
export type RegisterLine = { worker: Hex, name: string,
/**
 * Its staff number, or nothing.
 */
number: string, run: number,
/**
 * With the run, it makes a [`PaymentId`](crate::PaymentId).
 */
index: number,
/**
 * What the pay file said.
 */
amounts: Amounts, lines: Lines,
/**
 * The operators rejected its batch's proof, and took those amounts for zero. It can only be reversed.
 */
is_lost: boolean, };

/**
 * The review of one file.
 */
export type Review = { verdict: Verdict, summary: ReviewSummary, findings: Array<Finding>, };

/**
 * What would be sent. Workers who are already hired or paid do not count.
 */
export type ReviewSummary = { "kind": "pay", period: ChosenPeriod | null, pay_date?: string, year: number, workers: number, salaries: Cents,
/**
 * Of itemised pay, only what its lines call a bonus.
 */
bonuses: Cents,
/**
 * The rest of itemised pay, with its reimbursements.
 */
itemised: Cents, total: Cents, treasury: Micros, } | { "kind": "unopened", period: ChosenPeriod | null, year: number, workers: number, bonuses: Cents, } | { "kind": "raises", workers: number, before: Cents, after: Cents, } | { "kind": "dismiss", workers: number, staff: number, } | { "kind": "hire", workers: number, salaries: Cents, limits: Cents, } | { "kind": "roster", workers: number, hires: number, changes: number, leavers: number, before: Cents, after: Cents, };

/**
 * Hires, new terms and dismissals, each of other workers.
 */
export type Roster = { hires: Array<Row<Newcomer>>,
/**
 * Dismissed workers may be among the hires.
 */
takes_back: boolean, changes: Array<Row<NewTerms>>, leavers: Array<Hex>, };

/**
 * What a clerk says about a roster.
 */
export type RosterOptions = {
/**
 * Former staff whom it lists as working here come back.
 */
takes_back: boolean,
/**
 * Staff whom it does not list are dismissed.
 */
dismisses_absent: boolean, };

/**
 * One worker's line in a file.
 */
export type Row<T> = {
/**
 * Its number in the file, from 1.
 */
line: number,
/**
 * The worker's address.
 */
worker: Hex,
/**
 * What the line gives that worker.
 */
value: T, };

export type Run = { run: number, period: PayPeriod, year: number, is_itemised: boolean, booked_at: number, };

/**
 * How grave a finding is.
 */
export type Severity = "note" | "doubt" | "refusal";

/**
 * Somebody who was ever hired.
 */
export type StaffMember = { worker: Hex, name: string,
/**
 * Its staff number, or nothing.
 */
number: string, is_employed: boolean,
/**
 * It was dismissed with a debt that is not closed.
 */
owes: boolean, };

export type Summary = { employer: Hex, approver: Hex | null, reader: Hex, year: number,
/**
 * In percent: federal, state, social security and retirement.
 */
rates: [string, string, string, string], terms_version: number, runs: number, funded_runs: number,
/**
 * It changes with every deposit, payment and reversal.
 */
treasury: Hex,
/**
 * The firm of the first release that this one took over from.
 */
predecessor: Hex | null, is_moving: boolean,
/**
 * The first day after that move, counted from 1970.
 */
first_day: number,
/**
 * The token that it pays in. Without one it only keeps books.
 */
token: Hex | null,
/**
 * A new credit limit or a withdrawal waits for the next release.
 */
awaits_funding: boolean,
/**
 * Members whose limits are from before the token, and not set aside yet.
 */
unreserved: number, };

/**
 * A worker's year, as a tax authority was granted it.
 */
export type Taxes = { gross: Micros, federal: Micros, state: Micros, social: Micros,
/**
 * In which it was granted.
 */
block: number,
/**
 * The run of the first payment or reversal that has changed the year since.
 */
outdated_by: number | null,
/**
 * It includes pay that the firm has not funded yet, and may still reverse.
 */
is_due: boolean, };

/**
 * What a worker is hired at.
 */
export type Terms = {
/**
 * For each run.
 */
salary: Cents,
/**
 * The most that the worker may draw in advances.
 */
limit: Cents | null, };

/**
 * A run's books.
 */
export type Totals = {
/**
 * What it was for.
 */
period: PayPeriod,
/**
 * The day on which it counts as paid, if the employer gave one.
 */
pay_date: string | null,
/**
 * The payments that these figures cover.
 */
payments: number,
/**
 * The run has changed since these figures were read, or an auditor's copy was made.
 */
is_outdated: boolean,
/**
 * The firm has not funded it yet.
 */
is_due: boolean,
/**
 * The sums of its payments.
 */
lines: Lines,
/**
 * As it stood after them.
 */
treasury: Micros,
/**
 * An earlier run has changed since, as by a reversal, and that treasury does not show it.
 */
treasury_lacks_a_correction: boolean, };

/**
 * Each is in one of the two lists.
 */
export type Unpaid = {
/**
 * They worked here when the period's latest run began, or are not known to have come later.
 */
missed: Array<Hex>,
/**
 * They were hired afterwards, and may be owed nothing for it.
 */
hired_since: Array<Hex>, };

/**
 * A column with content that was not read.
 */
export type UnreadColumn = {
/**
 * Its header, or its place if that is empty, such as `#5`.
 */
name: string,
/**
 * From 1.
 */
place: number,
/**
 * Who has said to ignore it, if anybody.
 */
ignored_by: IgnoredBy | null, };

/**
 * Whether a file may be sent.
 */
export type Verdict = "clean" | "needs_yes" | "refused";

/**
 * A withdrawal that is not paid out yet.
 */
export type Waiting = {
/**
 * Its recipient.
 */
to: Hex, key: Hex, amount: Hex, };

/**
 * A withholding waits while its payee could work out one worker's pay from it.
 */
export type WaitingTax = {
/**
 * Such as `state tax`.
 */
line: string,
/**
 * Who is to get it.
 */
payee: Hex,
/**
 * From this day on, in UTC, the payee can fetch the oldest of what waits for it.
 */
until: string, };

/**
 * Each has the name of its request.
 */
export type WalletAnswer = { "sign_in": Array<Left> } | { "fetch": null };

export type WalletRequest = { "sign_in": { reader: Hex, role: WalletRole,
/**
 * Earlier readers that the page can sign as.
 */
at_hand: Array<Hex>, } } | { "fetch": { reader: Hex, role: WalletRole, key: Hex, } };

export type WalletRole = "employer" | { "worker": Hex } | { "holder": Hex };

/**
 * Why they have not moved.
 */
export type Why = "needs_key" | { "shared": Array<Hex> } | "unchecked";

/**
 * It happens once for each reference.
 */
export type Withdrawal = { amount: Micros, to: Hex, reference: string,
/**
 * The one that waits, and that this calls off.
 */
replaces: Waiting | null, };

/**
 * Operations, counted by their price.
 */
export type Work = { adds: number, muls: number, inputs: number, };

/**
 * Each has the name of its request.
 */
export type WorkerAnswer = { "record": WorkerRecord | null } | { "names": Names } | { "postings": Array<Posting> } | { "payslip": Payslip } | { "headroom": Headroom } | { "owed": Micros | null } | { "uncollected": Micros } | { "collect": Micros } | { "advance": boolean } | { "name_spare": null } | { "recover": Array<Hex> };

export type WorkerRecord = {
/**
 * The address that was hired.
 */
account: Hex, owner: Hex, reader: Hex, recovery: Hex | null, is_employed: boolean, has_limit: boolean, has_debt: boolean, has_repaid: boolean,
/**
 * What no pay has withheld, in basis points of the debt.
 */
share_owed: number, credit_version: number, paid_at: number, };

export type WorkerRequest = { "record": null } | { "names": null } | { "postings": number } | { "payslip": { net: Hex, is_reversal: boolean, } } | { "headroom": null } | { "owed": null } | { "uncollected": null } | { "collect": null } | { "advance": [Cents, string] } | { "name_spare": { spare: Hex | null, tokens_follow: boolean | null, } } | { "recover": { lost: Hex, reader: Hex, are_lost: boolean, } };

/**
 * One worker's year before any repayment.
 */
export type YearLine = { worker: Hex, name: string,
/**
 * Its staff number, or nothing.
 */
number: string, lines: Lines, lacks: Lack | null, };
