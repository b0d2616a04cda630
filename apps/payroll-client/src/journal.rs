//! A firm's history as an accountant posts it. Each entry balances, and together they are the change of the treasury.

use std::collections::BTreeMap;

use alloy_primitives::Address;
use jiff::civil::Date;
use serde::Serialize;
use ts_rs::TS;
use veilpay_payroll_rules::{Hex, Micros, Period};

use crate::{Lines, PayPeriod, abi::Run};

const TREASURY: &str = "Treasury";

/// What happened on some days.
#[derive(Clone, Debug, Serialize, TS)]
pub struct History {
    /// Those days.
    pub days: Period,
    /// By date.
    pub entries: Vec<Entry>,
    /// Of all entries.
    pub sums: Sums,
    /// The same for each calendar quarter that has any, such as `2027-Q1`.
    pub quarters: BTreeMap<String, Sums>,
    /// What a reader of these figures must know.
    pub notes: Vec<String>,
}

/// What an entry is of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, TS)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs)]
pub enum EntryKind {
    Run,
    Deposit,
    Withdrawal,
    /// What a dismissed worker owed.
    Debt,
    /// The treasury of a firm without a token was replaced or lowered.
    Correction,
}

/// One change of the treasury.
#[derive(Clone, Debug, Serialize, TS)]
#[ts(rename = "HistoryEntry")]
#[allow(missing_docs)]
pub struct Entry {
    /// A run's [own](Run::date), or else the day in UTC.
    #[ts(as = "String")]
    pub date: Date,
    pub kind: EntryKind,
    pub words: String,
    /// What it adds to the treasury.
    pub change: Micros,
    /// Who got a withdrawal, or owed a debt.
    #[ts(as = "Option<Hex>")]
    pub party: Option<Address>,
    pub run: Option<BookedRun>,
    /// Its debits add up to its credits.
    pub journal: Vec<JournalLine>,
}

/// A run, less what was reversed.
#[derive(Clone, Debug, Serialize, TS)]
#[allow(missing_docs)]
pub struct BookedRun {
    /// The employer's own, or else the contract's.
    pub number: u32,
    pub period: PayPeriod,
    pub has_pay_date: bool,
    pub payments: u32,
    pub is_due: bool,
    pub amounts: Lines,
}

/// One of its two amounts is zero.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, TS)]
#[allow(missing_docs)]
pub struct JournalLine {
    /// A colon parts an account from its sub-account.
    pub account: String,
    pub debit: Micros,
    pub credit: Micros,
}

/// What some entries add up to.
#[derive(Clone, Copy, Debug, Default, Serialize, TS)]
#[ts(rename = "HistorySums")]
#[allow(missing_docs)]
pub struct Sums {
    pub runs: u32,
    pub payments: u32,
    pub amounts: Lines,
    pub deposited: Micros,
    pub withdrawn: Micros,
    /// Of the treasury.
    pub change: Micros,
}

impl Entry {
    pub(crate) fn of_run(number: u32, run: &Run, amounts: Lines, is_due: bool) -> Self {
        let (number, period) = (if run.label == 0 { number } else { run.label }, PayPeriod::of(run));
        let credits = [
            ("Net pay", amounts.net),
            ("Federal tax", amounts.federal),
            ("State tax", amounts.state),
            ("Social security", amounts.social),
            ("Retirement", amounts.retirement),
            ("Garnishment", amounts.garnishment),
            ("Other deductions", amounts.deductions),
        ];
        let credits = credits.map(|(line, amount)| (format!("{TREASURY}:{line}"), -amount.0));
        let debits = [("Wages".into(), amounts.gross.0), ("Reimbursements".into(), amounts.reimbursement.0)];
        let (has_pay_date, payments) = (run.pay_date().is_some(), run.payments);
        Self {
            date: run.date(),
            kind: EntryKind::Run,
            words: format!("Run {number}, for {period}{}", if is_due { ", still due" } else { "" }),
            change: Micros(credits.iter().map(|it| it.1).sum()),
            party: None,
            run: Some(BookedRun { number, period, has_pay_date, payments, is_due, amounts }),
            journal: journal(debits.into_iter().chain(credits)),
        }
    }

    pub(crate) fn of_movement(date: Date, kind: EntryKind, party: Option<Address>, change: Micros) -> Self {
        let who = party.unwrap_or_default();
        let (words, account) = match kind {
            EntryKind::Deposit => ("Deposit".into(), "Transfers"),
            EntryKind::Withdrawal => (format!("Withdrawal to {who}"), "Transfers"),
            EntryKind::Debt => (format!("Advances owed by {who}"), "Owed by former staff"),
            EntryKind::Correction | EntryKind::Run => ("Correction of the treasury".into(), "Corrections"),
        };
        let journal = journal([(TREASURY.into(), change.0), (account.into(), -change.0)]);
        Self { date, kind, words, change, party, run: None, journal }
    }
}

/// From amounts that are positive for a debit. The debits come first.
fn journal(amounts: impl IntoIterator<Item = (String, i128)>) -> Vec<JournalLine> {
    let line = |(account, it): (String, i128)| JournalLine {
        account,
        debit: Micros(it.max(0)),
        credit: Micros((-it).max(0)),
    };
    let mut lines = Vec::from_iter(amounts.into_iter().filter(|it| it.1 != 0).map(line));
    lines.sort_by_key(|it| it.debit.0 == 0);
    lines
}

impl Sums {
    fn add(&mut self, entry: &Entry) {
        self.change.0 += entry.change.0;
        match (&entry.run, entry.kind) {
            (Some(run), _) => {
                (self.runs, self.payments) = (self.runs + 1, self.payments + run.payments);
                self.amounts = self.amounts + run.amounts;
            }
            (None, EntryKind::Deposit) => self.deposited.0 += entry.change.0,
            (None, EntryKind::Withdrawal) => self.withdrawn.0 -= entry.change.0,
            (None, _) => {}
        }
    }
}

impl History {
    pub(crate) fn new(days: Period, mut entries: Vec<Entry>, mut notes: Vec<String>) -> Self {
        entries.sort_by_key(|it| it.date);
        let (mut sums, mut quarters) = (Sums::default(), BTreeMap::<_, Sums>::new());
        for entry in &entries {
            sums.add(entry);
            quarters.entry(entry.date.strftime("%Y-Q%q").to_string()).or_default().add(entry);
        }
        let runs = || entries.iter().filter_map(|it| it.run.as_ref());
        if runs().any(|it| it.is_due) {
            notes.push("The sums include payments that are due, and not yet paid.".into());
        }
        if runs().any(|it| !it.has_pay_date) {
            notes.push(
                "A run without a pay date counts on the last day of its period, within its tax year.".into(),
            );
        }
        Self { days, entries, sums, quarters, notes }
    }
}
