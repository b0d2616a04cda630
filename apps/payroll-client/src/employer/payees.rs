//! Keeping one worker's pay from a payee (`Payees.sol`). The contract counts payments, and cannot see those of zero.

use std::collections::BTreeMap;

use veilpay_payroll_rules::{Cents, Micros};

use super::Employer;
use crate::{
    Error, Host, Lines, PayPeriod,
    abi::{Contract, Run, Views::Summary},
    firm::in_parallel,
};

/// Nearly every run shows among so many of its payments that two are not zero.
const SAMPLE: usize = 4;

/// When the payees get their shares of a funding.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Remittance {
    /// As the contract's count of the payments says.
    ByCount,
    /// The same, but what has waited in these lines goes on waiting, since their shares may be zero. A bit for each.
    Apart(u8),
    /// Now, in a funding that looks like the next kind.
    Now,
    /// With a later sum, since these are one worker's.
    Later,
}

impl<H: Host> Employer<H> {
    /// For all that is due.
    pub(super) async fn remittance(&self, summary: &Summary) -> Result<Remittance, Error> {
        if summary.token.is_zero() {
            return Ok(Remittance::ByCount);
        }
        let due = summary.fundedRuns.to::<u32>() + 1..=summary.runs.to();
        let records = in_parallel(due.clone().map(|it| self.firm.run(it))).await?;
        let runs = Vec::from_iter(due.zip(records).filter(|(_, run)| run.payments > 1));
        let (payees, purse) =
            futures::try_join!(self.firm.view(Contract::payeesCall {}), self.firm.employers_purse())?;
        if runs.is_empty() || payees == [purse; 6] {
            return Ok(Remittance::ByCount);
        }
        // Zeros are common in off-cycle pay, so the ledger must not show whether it has any.
        let has_payday = runs.iter().any(|(_, run)| run.offCycle.is_zero());
        if self.firm.dues().await?.is_none() {
            return Ok(Remittance::ByCount);
        }
        let (mut pays_several, mut apart) = (false, self.firm.view(Contract::linesWaitingCall {}).await?);
        for (number, run) in runs {
            let summed = self.summed_lines(number, &run, if run.isItemised { apart } else { 0 }).await?;
            pays_several |= summed.is_some();
            apart &= !summed.unwrap_or(0);
        }
        Ok(match (pays_several, has_payday, apart) {
            (false, ..) => Remittance::Later,
            (_, false, _) => Remittance::Now,
            (.., 0) => Remittance::ByCount,
            _ => Remittance::Apart(apart),
        })
    }

    /// A bit for each withholding that two of a run's payments are known to have. It looks until it has found the
    /// `wanted` ones. `None` unless anything at all is withheld from two.
    async fn summed_lines(&self, number: u32, run: &Run, wanted: u8) -> Result<Option<u8>, Error> {
        let members = Vec::from_iter(self.firm.members().await?.iter().map(|it| it.account));
        let standings = self.firm.standings(&PayPeriod::of(run), &members).await?;
        let payments =
            members.into_iter().zip(&standings).filter(|(_, it)| it.entry.run.to::<u32>() == number);
        let payments = Vec::from_iter(payments);
        let (sample, rest) = payments.split_at(SAMPLE.min(payments.len()));
        let (mut count, mut seen, mut summed) = (0, 0, 0);
        for some in [sample, rest] {
            // First, since it shows a new reader the salaries too.
            let amounts = self.amounts_of(some.to_vec()).await?;
            let known =
                Vec::from_iter(some.iter().copied().filter(|(_, it)| amounts.contains_key(&it.entry.inputs)));
            let salaries = BTreeMap::from_iter(self.salaries_in(known.clone()).await?);
            let cents = self.open_terms(salaries.clone().into_iter()).await?;
            for (account, it) in known {
                let salary = salaries.get(&account).map_or(Cents(0), |it| cents[it]);
                let it = Lines::of(&amounts[&it.entry.inputs], salary, &run.rates);
                let lines = [it.federal, it.state, it.social, it.retirement];
                let lines = lines.iter().rfold(0, |bits, it| bits << 1 | u8::from(*it != Micros(0)));
                (count, summed, seen) =
                    (count + usize::from(lines != 0), summed | seen & lines, seen | lines);
            }
            if count > 1 && wanted & !summed == 0 {
                break;
            }
        }
        Ok((count > 1).then_some(summed))
    }
}
