//! The firm's years and deposits from before it moved, whichever key runs it now.

use std::collections::BTreeMap;

use alloy_primitives::{Address, Bytes};

use super::Employer;
use crate::{
    Error, Host, Intent, YearLine,
    abi::Contract,
    moving::{Carried, OldBonuses, OldFirm, Withheld, lacks_savings},
};

/// Storing so much takes about six million gas.
const BYTES_PER_CALL: usize = 8_000;

impl<H: Host> Employer<H> {
    /// Adds what the firm paid in that year before it moved, also to those who have had no pay since.
    pub(super) async fn with_years_before_move(
        &self,
        year: u16,
        own: Vec<YearLine>,
        bonuses: &OldBonuses,
    ) -> Result<Vec<YearLine>, Error> {
        let Some(old) = self.firm.old_firm().await? else { return Ok(own) };
        // So the files are needed only once, and never on the pages or by the next employer.
        if !bonuses.is_empty() && self.firm.carried(&[self.firm.address], false).await?.is_some() {
            self.carry(bonuses).await?;
        }
        let mut earlier = self.withheld_before_move(&old, year, bonuses).await?;
        let mut own = BTreeMap::from_iter(own.into_iter().map(|it| (it.worker, it)));
        let mut lines = Vec::new();
        for member in self.staff().await? {
            let line = own.remove(&member.worker);
            lines.extend(match earlier.remove(&member.worker) {
                Some(sums) => {
                    let empty = YearLine {
                        name: member.name,
                        number: member.number,
                        ..YearLine::empty(member.worker)
                    };
                    Some(line.unwrap_or(empty).with_earlier(sums))
                }
                None => line,
            });
        }
        lines.extend(earlier.into_iter().map(|(leaver, sums)| YearLine::empty(leaver).with_earlier(sums)));
        Ok(lines)
    }

    /// Whether the old firm made this change of the treasury.
    pub(super) async fn was_booked_before_move(&self, intent: Intent<'_>) -> Result<bool, Error> {
        let (firm, Some(old)) = (&self.firm, self.firm.old_firm().await?) else { return Ok(false) };
        if old.is_run_by_actor().await? {
            return firm.was_done_before_move(firm.host.actor(), intent).await;
        }
        firm.refuse_former_reference(&self.carried(&[firm.address]).await?[0], intent).await.map(|()| false)
    }

    /// Leaves for the next employer what only this key can learn of the old firm.
    pub(super) async fn carry(&self, bonuses: &OldBonuses) -> Result<(), Error> {
        let (firm, Some(old)) = (&self.firm, self.firm.old_firm().await?) else { return Ok(()) };
        let mut changed = BTreeMap::<Address, Carried>::new();
        if old.is_run_by_actor().await? && self.carried(&[firm.address]).await?[0].signatures.is_empty() {
            for action in ["deposit", "restart"] {
                changed
                    .entry(firm.address)
                    .or_default()
                    .add_signature(&old, firm.host.actor(), action)
                    .await?;
            }
        }
        for year in old.tax_years(None).await? {
            let paid = old.paid_in(year).await?;
            let kept = self.carried(&Vec::from_iter(paid.keys().copied())).await?;
            let kept = BTreeMap::from_iter(paid.keys().copied().zip(kept));
            let known = |worker: &Address| kept[worker].year(year, paid[worker][0]);
            if paid.keys().all(|it| is_whole(&known(it))) {
                continue;
            }
            let mut opened = old.open_withheld(year, &paid, bonuses).await?;
            opened.retain(|worker, sums| known(worker).is_none_or(|it| it.len() < sums.len()));
            for (worker, sums) in opened {
                changed.entry(worker).or_insert_with(|| kept[&worker].clone()).add_year(
                    year,
                    paid[&worker][0],
                    sums,
                );
            }
        }
        if changed.is_empty() {
            return Ok(());
        }
        let (secret, seed) = (self.own_profile().await?.0.present, firm.host.random());
        let texts = Vec::from_iter(changed.iter().map(|(&account, it)| (account, it.seal(secret, seed))));
        let longest = texts.iter().map(|(_, text)| text.len()).max().unwrap_or(1);
        for some in texts.chunks((BYTES_PER_CALL / longest).max(1)) {
            let (accounts, texts) = some.iter().cloned().unzip();
            self.send_as_officer(Contract::carryBooksCall { accounts, texts }).await?;
        }
        Ok(())
    }

    /// For everyone who was paid. `None` if only a former key can read that.
    async fn withheld_before_move(
        &self,
        old: &OldFirm<H>,
        year: u16,
        bonuses: &OldBonuses,
    ) -> Result<BTreeMap<Address, Option<Withheld>>, Error> {
        let paid = old.paid_in(year).await?;
        let carried = paid.iter().zip(self.carried(&Vec::from_iter(paid.keys().copied())).await?);
        let mut known =
            BTreeMap::from_iter(carried.map(|((&worker, sums), it)| (worker, it.year(year, sums[0]))));
        if !known.values().all(is_whole) {
            let mut opened = old.open_withheld(year, &paid, bonuses).await?;
            opened.retain(|worker, _| !is_whole(&known[worker]));
            known.extend(opened.into_iter().map(|(worker, sums)| (worker, Some(sums))));
        }
        Ok(known)
    }

    async fn carried(&self, accounts: &[Address]) -> Result<Vec<Carried>, Error> {
        let texts = self.firm.carried(accounts, false).await?.unwrap_or_default();
        if texts.iter().all(|it: &Bytes| it.is_empty()) {
            return Ok(vec![Carried::default(); accounts.len()]);
        }
        let (secrets, _) = self.own_profile().await?;
        Ok(texts.iter().map(|text| secrets.unseal(text).unwrap_or_default()).collect())
    }
}

fn is_whole(sums: &Option<Withheld>) -> bool {
    sums.as_ref().is_some_and(|it| !lacks_savings(it))
}
