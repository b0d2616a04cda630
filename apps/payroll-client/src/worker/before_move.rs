//! A worker's years and advances from before its firm moved, whichever key it has now.

use alloy_primitives::Address;
use serde::Serialize;
use veilpay_payroll_rules::{Cents, Micros};

use super::Worker;
use crate::{
    Error, Host, HostError, Intent, Lines, Payslip,
    abi::{self, Contract},
    moving::Carried,
};

/// A worker's sums for a tax year.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct WholeYear {
    /// With any pay from before the firm moved.
    pub lines: Lines,
    /// That pay went to a former key, which left nothing for this one, or the ledger has pruned its payslip.
    pub lacks_pay_before_move: bool,
}

enum Part {
    /// The six amounts, and the cents of bonuses.
    Known(Vec<i128>),
    Absent,
    Unreadable,
    /// The ledger no longer has the payslip that lists them.
    Pruned,
}

impl<H: Host> Worker<H> {
    /// [`year`](Self::year), with what the firm paid before it moved.
    pub async fn whole_year(&self, year: u16) -> Result<WholeYear, Error> {
        let earlier = self.before_move(year).await?;
        let lines = match (self.year(year).await, &earlier) {
            (Err(Error::NoPayment(_)), Part::Known(sums)) => Lines::new(sums, &[]),
            (Err(Error::NoPayment(account)), Part::Unreadable) => return Err(Error::Unreadable(account)),
            (Err(Error::NoPayment(_)), Part::Pruned) => return Err(HostError::Pruned.into()),
            (own, Part::Known(sums)) => own? + Lines::new(sums, &[]),
            (own, _) => own?,
        };
        Ok(WholeYear { lines, lacks_pay_before_move: matches!(earlier, Part::Unreadable | Part::Pruned) })
    }

    pub(super) async fn with_pay_before_move(&self, mut slip: Payslip) -> Result<Payslip, Error> {
        match self.before_move(slip.year).await? {
            Part::Known(sums) => {
                slip.to_date = slip.to_date + Lines::new(&sums, &[]);
                slip.bonus_to_date.0 += Micros::from_cents(sums[6]).0;
            }
            Part::Absent => {}
            Part::Unreadable | Part::Pruned => slip.lacks_pay_before_move = true,
        }
        Ok(slip)
    }

    /// Without a reference it is a new advance, since a pay has repaid all of the old firm's.
    pub async fn drew_before_move(&self, amount: Cents, reference: &str) -> Result<bool, Error> {
        let (firm, account) = (&self.firm, self.account);
        if reference.is_empty() || !firm.were_hired_before_move(&[account]).await?[0] {
            return Ok(false);
        }
        let (intent, worker) = (Intent { action: "advance", amount, reference }, self.record().await?);
        match has_hired_key(account, &worker) {
            true => firm.was_done_before_move(account, intent).await,
            false => {
                firm.refuse_former_reference(&self.carried(&worker).await?, intent).await.map(|()| false)
            }
        }
    }

    /// Leaves for a spare what only the hired key can learn of the old firm.
    pub(super) async fn carry(&self, worker: &abi::Worker) -> Result<(), Error> {
        let (firm, account) = (&self.firm, self.account);
        let Some(old) = firm.old_firm().await? else { return Ok(()) };
        let is_due = has_hired_key(account, worker)
            && firm.were_hired_before_move(&[account]).await?[0]
            && firm.carried(&[account], true).await?.is_some();
        if !is_due {
            return Ok(());
        }
        let mut carried = self.carried(worker).await?;
        let mut is_new = carried.signatures.is_empty();
        for year in old.tax_years(Some(&[account])).await? {
            let Some(&[gross, ..]) = old.sums_of(year, &[account]).await?.get(&account) else { continue };
            if carried.year(year, gross).is_none() {
                match old.open_own(account, gross).await {
                    // No key can read it any more, which must not keep a worker from naming a spare.
                    Err(Error::Host(HostError::Pruned)) => continue,
                    sums => carried.add_year(year, gross, sums?),
                }
                is_new = true;
            }
        }
        if !is_new {
            return Ok(());
        }
        carried.add_signature(&old, account, "advance").await?;
        if self.kept_secret().await?.is_none() {
            self.keep_secret(worker, self.derived_secret(worker).await?).await?;
        }
        let kept = self.kept_secret().await?.ok_or(HostError::Unknown("the ledger lags behind".into()))?;
        let text = carried.seal(firm.open_secret(worker.reader, &kept).await?, firm.host.random());
        firm.send_as(worker.owner, Contract::carryOwnCall { account, text }).await.map(drop)
    }

    async fn before_move(&self, year: u16) -> Result<Part, Error> {
        let (Some(old), account) = (self.firm.old_firm().await?, self.account) else {
            return Ok(Part::Absent);
        };
        let Some(&[gross, ..]) = old.sums_of(year, &[account]).await?.get(&account) else {
            return Ok(Part::Absent);
        };
        let worker = self.record().await?;
        let lack = match has_hired_key(account, &worker) {
            true => match old.open_own(account, gross).await {
                Err(Error::Host(HostError::Pruned)) => Part::Pruned,
                sums => return sums.map(Part::Known),
            },
            false => Part::Unreadable,
        };
        Ok(self.carried(&worker).await?.year(year, gross).map_or(lack, Part::Known))
    }

    async fn carried(&self, worker: &abi::Worker) -> Result<Carried, Error> {
        let texts = self.firm.carried(&[self.account], true).await?.filter(|it| !it[0].is_empty());
        let Some((texts, kept)) = texts.zip(self.kept_secret().await?) else { return Ok(Carried::default()) };
        Ok(self.firm.open_secret(worker.reader, &kept).await?.unseal(&texts[0]).unwrap_or_default())
    }
}

fn has_hired_key(account: Address, worker: &abi::Worker) -> bool {
    worker.owner == account && worker.reader == account
}
