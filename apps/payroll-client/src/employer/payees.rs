//! Keeping one worker's pay from a payee (`Payees.sol`). The contract counts payments, and cannot see lines of zero.

use std::array;

use alloy_primitives::Address;
use jiff::{Timestamp, tz::TimeZone};
use veilpay_payroll_rules::WaitingTax;

use super::Employer;
use crate::{
    Error, Firm, Host, Lines, PayPeriod, Remittance,
    abi::{Contract, Run},
    witnesses::WITHHOLDINGS,
};

/// Nearly every run shows among so many of its payments that several workers have each line.
const SAMPLE: usize = 4;

/// The payments of one run that a funding will cover.
pub(super) struct DuePay {
    pub is_itemised: bool,
    pub is_off_cycle: bool,
    pub count: usize,
    pub totals: Lines,
    pub payments: Payments,
}

pub(super) enum Payments {
    /// The ledger has them, in the run with this number.
    Booked(u32, Box<Run>),
    /// They are about to be sent.
    Planned(Vec<(Address, Lines)>),
}

/// From whom a line was withheld.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
enum Payers {
    #[default]
    Nobody,
    /// The ledger has pruned the payments, so it may be any one worker.
    Unknown,
    One(Address),
    Several,
}

type PayersByLine = [Payers; WITHHOLDINGS];

impl Payers {
    fn and(self, other: Self) -> Self {
        match (self, other) {
            (Self::Nobody, it) | (it, Self::Nobody) => it,
            (Self::Unknown, it) | (it, Self::Unknown) => it,
            _ if self == other => self,
            _ => Self::Several,
        }
    }

    fn may_be_one(self) -> bool {
        matches!(self, Self::Unknown | Self::One(_))
    }
}

impl Remittance {
    /// What has waited, as `lines_waiting` says, can go only with a sum over several workers.
    fn of_payday(payers: PayersByLine, lines_waiting: u8) -> Self {
        let waits = |&line: &usize| match payers[line] {
            Payers::Nobody => lines_waiting >> line & 1 == 1,
            some => some.may_be_one(),
        };
        match (0..WITHHOLDINGS).filter(waits).map(|line| 1 << line).sum() {
            0 => Self::ByCount,
            lines => Self::Apart(lines),
        }
    }

    /// Regular pay has one sum for all lines, so it waits in all of them or in none.
    fn in_secret(regular: PayersByLine, itemised: PayersByLine) -> Self {
        let all = join(regular, itemised);
        let waits = (0..WITHHOLDINGS).any(|line| regular[line] != Payers::Nobody && all[line].may_be_one());
        Self::InSecret {
            regular: waits,
            itemised: if waits { itemised } else { all }.map(Payers::may_be_one),
        }
    }
}

impl<H: Host> Firm<H> {
    /// The withholdings of which something is set aside for their present payees. That is public.
    pub async fn waiting_taxes(&self) -> Result<Vec<WaitingTax>, Error> {
        const LINES: [&str; WITHHOLDINGS] =
            ["federal tax", "state tax", "social security", "retirement saving"];
        let Some(lines @ 1..) = self.view_if_known(Contract::linesWaitingCall {}).await? else {
            return Ok(Vec::new());
        };
        let (payees, mut waiting) = (self.view(Contract::payeesCall {}).await?, Vec::new());
        for (_, (line, payee)) in
            LINES.into_iter().zip(payees).enumerate().filter(|(at, _)| lines >> at & 1 == 1)
        {
            let seconds = self.view(Contract::remittableAtCall { payee }).await?.to();
            // It is zero if the payee was credited meanwhile.
            let time = Timestamp::from_second(seconds).ok().filter(|_| seconds != 0);
            waiting.extend(time.map(|it| WaitingTax {
                line,
                payee,
                until: it.to_zoned(TimeZone::UTC).date(),
            }));
        }
        Ok(waiting)
    }
}

impl<H: Host> Employer<H> {
    /// For all that is due in a firm with a token.
    pub(super) async fn remittance(&self, due: &[DuePay]) -> Result<Remittance, Error> {
        if due.iter().all(|it| it.count < 2) {
            return Ok(Remittance::ByCount);
        }
        let (payees, summary) =
            futures::try_join!(self.firm.view(Contract::payeesCall {}), self.firm.summary())?;
        let employer = summary.officers.employer;
        if payees[..WITHHOLDINGS] == [employer; WITHHOLDINGS] {
            return Ok(Remittance::ByCount);
        }
        // A line that goes to the employer has nothing to hide.
        let own =
            array::from_fn(|line| if payees[line] == employer { Payers::Several } else { Payers::Nobody });
        let (mut regular, mut itemised) = (own, own);
        for it in due {
            let of_kind = if it.is_itemised { &mut itemised } else { &mut regular };
            *of_kind = self.and_payers_of(it, *of_kind).await?;
        }
        // Zeros are common in off-cycle pay, so the ledger must not show whether it has any.
        if !due.iter().any(|it| it.count > 1 && !it.is_off_cycle) {
            return Ok(Remittance::in_secret(regular, itemised));
        }
        let lines_waiting = self.firm.view(Contract::linesWaitingCall {}).await?;
        Ok(Remittance::of_payday(join(regular, itemised), lines_waiting))
    }

    /// The first payment that has a line tells: it has either all of the run's total, or only a part.
    async fn and_payers_of(&self, due: &DuePay, known: PayersByLine) -> Result<PayersByLine, Error> {
        let totals = withheld(&due.totals);
        let mut found = array::from_fn(|line| match totals[line] == 0 || known[line] == Payers::Several {
            true => Payers::Nobody,
            false => Payers::Unknown,
        });
        let note = |found: &mut PayersByLine, account, lines: &Lines| {
            for (line, own) in withheld(lines).into_iter().enumerate().filter(|(_, own)| *own != 0) {
                found[line] = if own == totals[line] { Payers::One(account) } else { Payers::Several };
            }
        };
        let (number, run) = match &due.payments {
            Payments::Booked(number, run) => (*number, run),
            Payments::Planned(all) => {
                all.iter().for_each(|(account, lines)| note(&mut found, *account, lines));
                return Ok(join(known, found));
            }
        };
        let members = Vec::from_iter(self.firm.members().await?.iter().map(|it| it.account));
        let standings = self.firm.standings(&PayPeriod::of(run), &members).await?;
        let payments =
            members.into_iter().zip(&standings).filter(|(_, it)| it.entry.run.to::<u32>() == number);
        let payments = Vec::from_iter(payments);
        let (sample, rest) = payments.split_at(SAMPLE.min(payments.len()));
        for some in [sample, rest] {
            if !found.contains(&Payers::Unknown) {
                break;
            }
            // First, since it shows a new reader the salaries too.
            let made = self.amounts_of(some.to_vec()).await?;
            let opened = Vec::from_iter(some.iter().filter(|(_, it)| made.contains_key(&it.entry.inputs)));
            let cents = self
                .open_terms(
                    Vec::from_iter(opened.iter().map(|(account, it)| (*account, it.salary))).into_iter(),
                )
                .await?;
            for (account, it) in opened {
                note(
                    &mut found,
                    *account,
                    &Lines::of(&made[&it.entry.inputs].amounts, cents[&it.salary], &run.rates),
                );
            }
        }
        Ok(join(known, found))
    }
}

fn withheld(lines: &Lines) -> [i128; WITHHOLDINGS] {
    [lines.federal, lines.state, lines.social, lines.retirement].map(|it| it.0)
}

fn join(some: PayersByLine, others: PayersByLine) -> PayersByLine {
    array::from_fn(|line| some[line].and(others[line]))
}

#[cfg(test)]
mod tests {
    use super::{Payers::*, *};

    const ANN: Payers = One(Address::repeat_byte(1));
    const BOB: Payers = One(Address::repeat_byte(2));

    #[test]
    fn a_paydays_line_goes_only_if_two_different_workers_have_it() {
        let payers = join([ANN, ANN, ANN, Nobody], [ANN, BOB, Unknown, Nobody]);
        assert_eq!(Remittance::of_payday(payers, 0), Remittance::Apart(0b0101));
        assert_eq!(Remittance::of_payday(payers, 0b1111), Remittance::Apart(0b1101));
        assert_eq!(Remittance::of_payday([Several, Several, Nobody, Nobody], 0b0011), Remittance::ByCount);
    }

    #[test]
    fn no_mix_of_off_cycle_pay_credits_one_workers_line() {
        let kinds = [Nobody, Unknown, ANN, BOB, Several];
        let lines =
            |mix: usize| array::from_fn(|line| kinds[mix / kinds.len().pow(line as u32) % kinds.len()]);
        for mix in 0..kinds.len().pow(8) {
            let (of_regular, of_itemised) = (lines(mix), lines(mix / kinds.len().pow(4)));
            let Remittance::InSecret { regular, itemised } = Remittance::in_secret(of_regular, of_itemised)
            else {
                panic!("the ledger shows which lines wait")
            };
            let unless = |waits, payers| if waits { Nobody } else { payers };
            let credited = |line: usize| {
                unless(regular, of_regular[line]).and(unless(itemised[line], of_itemised[line]))
            };
            assert!(!(0..WITHHOLDINGS).any(|line| credited(line).may_be_one()));
            let has_lone_line = join(of_regular, of_itemised).into_iter().any(Payers::may_be_one);
            assert_eq!(regular || itemised.contains(&true), has_lone_line);
        }
    }
}
