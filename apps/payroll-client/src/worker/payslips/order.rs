//! The order in which a worker's payments add up to its year.
//!
//! The contract adds them as they come. A payment that is corrected, or made late, comes after those for later days,
//! and in that order February's year to date would be above March's. So ordinary pay counts in the order of its days.
//! Off-cycle pay may be for any days, even a whole year, and counts from when its run began.

use alloy_primitives::{Address, aliases::U24};
use alloy_sol_types::SolCall;
use jiff::civil::Date;

use crate::{
    Error, Firm, Host, PayPeriod, PaymentId, Posting,
    abi::{Contract, Run, Views::Summary},
    firm::{CALLS_PER_QUERY, decode},
    history::{Latest, POSTINGS_PER_CALL},
};

#[derive(Clone, Copy)]
pub(super) struct Payment {
    pub id: PaymentId,
    /// The first that it is for. `None` for off-cycle pay.
    day: Option<Date>,
    pub stands: bool,
}

impl Payment {
    fn is_after(&self, other: &Self) -> bool {
        self.day.zip(other.day).map_or(self.id.run > other.id.run, |(own, others)| own > others)
    }
}

/// A worker's payments of one tax year, first to last.
pub(super) struct Order {
    payments: Vec<Payment>,
    /// From the same block.
    pub latest: Latest,
}

impl Order {
    pub async fn read<H: Host>(firm: &Firm<H>, account: Address, year: u16) -> Result<Self, Error> {
        let entries = Contract::entriesOfCall { account, year }.abi_encode().into();
        let (latest, outputs) = firm.latest(account, POSTINGS_PER_CALL, &[entries]).await?;
        let year = decode::<Contract::entriesOfCall>(&outputs[0])?;
        let runs = runs_of(firm, &latest, Vec::from_iter(year.entries.iter().map(|it| it.run.to()))).await?;
        let payments = (0..).zip(&year.entries).zip(runs).zip(year.areReversed);
        let payments = payments.map(|(((index, entry), run), is_reversed)| Payment {
            id: PaymentId { run: entry.run.to(), index },
            day: run.offCycle.is_zero().then(|| PayPeriod::of(&run).dates.first),
            stands: !is_reversed,
        });
        Ok(Self { payments: sorted(payments), latest })
    }

    pub fn last(&self) -> Option<PaymentId> {
        self.payments.last().map(|it| it.id)
    }

    pub fn place_of(&self, id: PaymentId) -> Option<usize> {
        self.payments.iter().position(|it| it.id == id)
    }

    /// The payments that were made after this one and count before it, and those for which it is the other way round.
    /// One that was reversed has none: it keeps the sums that it was posted with.
    pub fn displaced_by(&self, id: PaymentId) -> [Vec<Payment>; 2] {
        let Some(place) = self.place_of(id).filter(|&it| self.payments[it].stands) else {
            return Default::default();
        };
        let (before, after) = self.payments.split_at(place);
        [
            before.iter().filter(|it| it.id.index > id.index).copied().collect(),
            after.iter().filter(|it| it.id.index < id.index).copied().collect(),
        ]
    }
}

/// Whether a payment counts after all others, by what its payslip reads anyway. That spares a payday's millions of
/// readers the [`Order`]. It was made last, in the firm's latest run, and no later day was ever paid for.
pub(super) fn is_plainly_last(
    posting: &Posting,
    Latest { worker, as_of, .. }: &Latest,
    run: &Run,
    firm: &Summary,
) -> bool {
    let is_made_last = posting.as_of == *as_of
        && (run.year, u32::from(posting.index) + 1) == (worker.year, worker.entries.into());
    let has_latest_days = !run.offCycle.is_zero() || u32::from(run.last) + 1 == u32::from(worker.paidUntil);
    is_made_last && has_latest_days && posting.run == firm.runs.to::<u32>() && !posting.is_taken_back()
}

/// Asks only for those that `latest` lacks. Its future is `Send`, which that of `view_each` is not.
pub(super) async fn runs_of<H: Host>(
    firm: &Firm<H>,
    latest: &Latest,
    numbers: Vec<u32>,
) -> Result<Vec<Run>, Error> {
    let lacking = numbers.iter().filter(|&&it| latest.run(it).is_none());
    let calls = Vec::from_iter(lacking.map(|&it| Contract::runOfCall { number: U24::from(it) }));
    let mut asked = Vec::new();
    for some in calls.chunks(CALLS_PER_QUERY) {
        asked.extend(firm.view_at(firm.address(), some).await?);
    }
    let mut asked = asked.into_iter();
    Ok(numbers.into_iter().filter_map(|it| latest.run(it).cloned().or_else(|| asked.next())).collect())
}

/// Each goes before the first that stands and is after it, but never before ordinary pay for earlier days.
fn sorted(as_made: impl Iterator<Item = Payment>) -> Vec<Payment> {
    let mut order = Vec::<Payment>::new();
    for next in as_made {
        let has_earlier_days = |it: &Payment| it.stands && it.day.is_some() && it.day < next.day;
        let first = order.iter().rposition(has_earlier_days).map_or(0, |it| it + 1);
        let place = (first..order.len()).find(|&at| order[at].stands && order[at].is_after(&next));
        order.insert(place.unwrap_or(order.len()), next);
    }
    order
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each is its run, its month or 0 for off-cycle pay, and whether it stands.
    fn order_of(made: &[(u32, i8, bool)]) -> Vec<u16> {
        let payments = (0..).zip(made).map(|(index, &(run, month, stands))| Payment {
            id: PaymentId { run, index },
            day: Date::new(2027, month, 1).ok(),
            stands,
        });
        sorted(payments).iter().map(|it| it.id.index).collect()
    }

    #[test]
    fn a_correction_takes_the_place_of_what_it_corrects() {
        for month in [2, 0] {
            let made = [(1, 1, true), (2, month, false), (3, 3, true), (2, month, true)];
            assert_eq!(order_of(&made), [0, 1, 3, 2]);
        }
    }

    #[test]
    fn pay_for_a_wrong_month_that_was_reversed_displaces_nothing() {
        assert_eq!(order_of(&[(1, 12, false), (2, 2, true), (3, 12, true)]), [0, 1, 2]);
    }

    #[test]
    fn off_cycle_pay_never_brings_the_months_out_of_order() {
        assert_eq!(order_of(&[(1, 3, false), (2, 0, true), (3, 2, true), (1, 3, true)]), [0, 1, 2, 3]);
        assert_eq!(order_of(&[(1, 3, true), (2, 0, true), (3, 2, true)]), [2, 0, 1]);
    }
}
