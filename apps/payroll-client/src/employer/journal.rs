//! Opening a firm's runs, deposits and withdrawals for a range of days (`Movements.sol`).

use std::collections::BTreeSet;

use alloy_primitives::{Address, B256, U256};
use jiff::{civil::Date, tz::TimeZone};
use veilpay_payroll_rules::{Micros, Period};

use super::Employer;
use crate::{
    Error, Host, Lines, PayPeriod,
    abi::{Contract, Contract::Movement, Run},
    firm::in_parallel,
    journal::{Entry, EntryKind, History},
    revival::time,
};

const MOVEMENTS_PER_CALL: usize = 200;
/// Each takes two grants.
const SHOWN_PER_CALL: usize = 50;
/// In the order of `MovementKind`. The founding moves nothing.
const KINDS: [Option<EntryKind>; 5] = [
    None,
    Some(EntryKind::Deposit),
    Some(EntryKind::Withdrawal),
    Some(EntryKind::Debt),
    Some(EntryKind::Correction),
];

impl Run {
    /// The day under which it is booked: its pay date, or else its period's last, within its tax year.
    pub fn date(&self) -> Date {
        let year = i16::try_from(self.year).ok().and_then(|it| Date::new(it, 1, 1).ok());
        let last = PayPeriod::of(self).dates.last;
        self.pay_date().unwrap_or(year.map_or(last, |it| last.clamp(it, it.last_of_year())))
    }
}

impl<H: Host> Employer<H> {
    /// All that changed the treasury on these days. A reader that is new is first granted the amounts.
    pub async fn history(&self, days: Period) -> Result<History, Error> {
        let (summary, runs, movements) =
            futures::try_join!(self.firm.summary(), self.firm.runs(), self.movements())?;
        let is_wanted = |date| days.first <= date && date <= days.last;
        let runs = runs.iter().filter(|(_, run)| run.payments != 0 && is_wanted(run.date()));
        let runs = Vec::from_iter(runs.map(async |&(number, _)| {
            let (run, books) = self.open_books(number).await?;
            Ok(Entry::of_run(
                number,
                &run,
                Lines::new(&books[..6], &books[7..]),
                number > summary.fundedRuns.to(),
            ))
        }));
        let wanted = Vec::from_iter(movements.iter().enumerate().filter(|(_, it)| is_wanted(date_of(it))));
        let (of_movements, of_runs) =
            futures::try_join!(self.entries_of(&wanted), in_parallel(runs.into_iter()))?;

        let mut gaps = Vec::new();
        if movements.first().is_none_or(|it| it.kind != 0 && days.first <= date_of(it)) {
            gaps.push("Deposits and withdrawals that an earlier release made are not listed.".into());
        }
        if !summary.predecessor.is_zero() {
            gaps.push(format!(
                "Runs from before the firm moved are not listed. They are at {}.",
                summary.predecessor
            ));
        }
        Ok(History::new(days, [of_movements, of_runs].concat(), gaps))
    }

    async fn movements(&self) -> Result<Vec<Movement>, Error> {
        let mut all = Vec::new();
        loop {
            let call = Contract::movementsCall {
                first: U256::from(all.len()),
                count: U256::from(MOVEMENTS_PER_CALL),
            };
            let page = self.firm.view_if_known(call).await?.unwrap_or_default();
            let is_last = page.len() < MOVEMENTS_PER_CALL;
            all.extend(page);
            if is_last {
                return Ok(all);
            }
        }
    }

    async fn entries_of(&self, movements: &[(usize, &Movement)]) -> Result<Vec<Entry>, Error> {
        let (firm, reader) = (&self.firm, self.reader().await?);
        let listed = Vec::from_iter(
            movements.iter().filter_map(|&(at, it)| Some((at, it, (*KINDS.get(usize::from(it.kind))?)?))),
        );
        let handles = listed.iter().flat_map(|(_, it, _)| [it.plus, it.minus]).filter(|it| !it.is_zero());
        let handles = Vec::from_iter(BTreeSet::from_iter(handles));
        let granted = firm.have_granted(reader, handles.iter().map(|&it| vec![it])).await?;
        let hidden: BTreeSet<&B256> =
            handles.iter().zip(granted).filter(|(_, is)| !is).map(|it| it.0).collect();
        let hidden =
            listed.iter().filter(|(_, it, _)| hidden.contains(&it.plus) || hidden.contains(&it.minus));
        let indexes = Vec::from_iter(hidden.map(|it| U256::from(it.0)));
        let show = |some: &[U256]| firm.send(Contract::showMovementsCall { indexes: some.to_vec() });
        in_parallel(indexes.chunks(SHOWN_PER_CALL).map(show)).await?;

        // Each alone, since they come from many tables.
        let values =
            Vec::from_iter(handles.iter().map(|it| firm.open_list(reader, std::slice::from_ref(it))));
        let values = in_parallel(values.into_iter()).await?;
        let value = |handle| handles.binary_search(&handle).map_or(0, |at| values[at][0]);
        Ok(Vec::from_iter(listed.into_iter().filter_map(|(_, it, kind)| {
            let (party, change) =
                (Some(it.party).filter(|it| *it != Address::ZERO), value(it.plus) - value(it.minus));
            (change != 0).then(|| Entry::of_movement(date_of(it), kind, party, Micros(change)))
        })))
    }
}

fn date_of(movement: &Movement) -> Date {
    time(movement.time.to()).to_zoned(TimeZone::UTC).date()
}
