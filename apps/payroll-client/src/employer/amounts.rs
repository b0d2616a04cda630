//! What payments were made with, as the firm's reader can open it.

use std::collections::{BTreeMap, BTreeSet};

use alloy_primitives::{Address, B256};
use alloy_sol_types::SolEvent;

use super::Employer;
use crate::{
    Amounts, Error, Host, HostError, PaymentId,
    abi::{self, Contract, Standing, network::GrantedForever},
    bindings::{Digest, digest},
    firm::{events, in_parallel},
    job::{ITEMISED_INPUTS, Inputs},
};

/// For payments of earlier code the call holds all of their inputs again.
const SHOWN_PER_CALL: usize = 9;

/// One payment's inputs.
#[derive(Clone, Copy)]
pub(super) struct Made {
    pub amounts: Amounts,
    /// Its batch's proof failed, so the operators took all of its inputs for zero.
    pub is_lost: bool,
}

type Payments<'a> = Vec<(Address, &'a Standing)>;

impl Made {
    fn of(inputs: &[i128], is_lost: bool) -> Self {
        Self { amounts: Amounts::from_inputs(inputs), is_lost }
    }
}

impl<H: Host> Employer<H> {
    /// By the digest in each payment's entry. Those of earlier code that the ledger has pruned are missing.
    pub(super) async fn amounts_of(&self, payments: Payments<'_>) -> Result<BTreeMap<Digest, Made>, Error> {
        if payments.is_empty() {
            return Ok(BTreeMap::new());
        }
        let (logged, rows): (Vec<_>, Vec<_>) =
            payments.iter().copied().partition(|(_, it)| it.inputs.is_empty());
        let (mut found, of_logged) =
            futures::try_join!(self.amounts_by_rule(rows), self.amounts_granted(logged))?;
        found.extend(of_logged);
        let hidden = payments.into_iter().filter(|(_, it)| !found.contains_key(&it.entry.inputs)).collect();
        found.extend(self.amounts_shown(hidden, false).await?);
        Ok(found)
    }

    /// For payments that were granted to a former reader, or whose salaries alone were. It takes transactions, once.
    pub(super) async fn amounts_shown(
        &self,
        mut payments: Payments<'_>,
        lacks_salaries: bool,
    ) -> Result<Vec<(Digest, Made)>, Error> {
        payments.sort_by_key(|(_, it)| it.entry.run);
        let runs = payments.chunk_by(|(_, one), (_, other)| one.entry.run == other.entry.run);
        let batches = runs.flat_map(|run| run.chunks(SHOWN_PER_CALL)).map(async |some| {
            match self.amounts_anew(some, lacks_salaries).await {
                Err(Error::Host(HostError::Pruned)) => Ok(Vec::new()),
                shown => shown,
            }
        });
        Ok(in_parallel(batches).await?.concat())
    }

    /// For some of one run.
    async fn amounts_anew(
        &self,
        payments: &[(Address, &Standing)],
        lacks_salaries: bool,
    ) -> Result<Vec<(Digest, Made)>, Error> {
        let (firm, reader, run) = (&self.firm, self.reader().await?, payments[0].1.entry.run.to());
        let resubmitted = payments.iter().map(async |&(account, it)| match it.inputs.is_empty() {
            true => firm.resubmitted(account, PaymentId { run, index: it.index }).await,
            false => Ok((abi::Payment { account, ..Default::default() }, it.inputs.clone())),
        });
        let (resubmitted, lists): (Vec<_>, Vec<_>) = in_parallel(resubmitted).await?.into_iter().unzip();
        let granted = firm.have_granted(reader, lists.clone()).await?;
        let hidden = payments.iter().map(|(_, it)| it.index).zip(resubmitted).zip(granted);
        let (indexes, shown): (Vec<_>, Vec<_>) =
            hidden.filter(|(_, is_granted)| lacks_salaries || !is_granted).map(|it| it.0).unzip();
        if !shown.is_empty() {
            firm.send(Contract::showPaymentsCall {
                year: firm.run(run).await?.year,
                indexes,
                payments: shown,
            })
            .await?;
        }
        let verdicts = firm.open_each(reader, payments.iter().map(|(_, it)| it.refused)).await?;
        in_parallel(payments.iter().zip(&lists).map(async |((_, it), list)| {
            Ok((it.entry.inputs, Made::of(&firm.open_list(reader, list).await?, verdicts[&it.refused] != 0)))
        }))
        .await
    }

    /// For the rows of tables that name this reader. It may open their inputs in any grouping.
    async fn amounts_by_rule(&self, mut rows: Payments<'_>) -> Result<BTreeMap<Digest, Made>, Error> {
        let reader = self.reader().await?;
        let ruled =
            self.firm.granted_by_rule(reader, &Vec::from_iter(rows.iter().map(|(_, it)| it.refused))).await?;
        rows.retain(|(_, it)| ruled.contains(&it.refused));
        let handles = rows.iter().flat_map(|(_, it)| it.inputs.iter().chain([&it.refused])).copied();
        let values = self.firm.open_each(reader, Vec::from_iter(handles)).await?;
        let made = |it: &Standing| {
            Made::of(&Vec::from_iter(it.inputs.iter().map(|it| values[it])), values[&it.refused] != 0)
        };
        Ok(rows.iter().map(|(_, it)| (it.entry.inputs, made(it))).collect())
    }

    /// For those that earlier code granted to this reader as it made them.
    async fn amounts_granted(&self, payments: Payments<'_>) -> Result<BTreeMap<Digest, Made>, Error> {
        let (runs, wanted): (BTreeSet<u32>, BTreeSet<_>) =
            payments.iter().map(|(_, it)| (it.entry.run.to::<u32>(), it.entry.inputs)).unzip();
        let mut found = BTreeMap::new();
        for run in runs {
            let reader = self.reader().await?;
            let each = if self.firm.run(run).await?.isItemised { ITEMISED_INPUTS } else { 1 };
            let mut lists = match self.lists_granted(reader, run).await {
                Err(Error::Host(HostError::Pruned)) => continue,
                lists => lists?,
            };
            lists.retain(|list| list.chunks(each).any(|inputs| wanted.contains(&digest(inputs))));
            let values = in_parallel(lists.iter().map(|list| self.firm.open_list(reader, list))).await?;
            for (list, values) in lists.iter().zip(values) {
                found.extend(
                    list.chunks(each).map(digest).zip(values.chunks(each).map(|it| Made::of(it, false))),
                );
            }
        }
        Ok(found)
    }

    /// All lists that the firm granted `reader` in the blocks of a run.
    async fn lists_granted(&self, reader: Address, run: u32) -> Result<Vec<Vec<B256>>, Error> {
        let executor = self.firm.host.network().executor;
        let topics = vec![Some(GrantedForever::SIGNATURE_HASH), Some(reader.into_word())];
        let blocks = self.firm.bookings_of(run).await?.into_iter();
        let logs =
            blocks.map(async |(block, _)| Ok(self.firm.host.logs(block, executor, topics.clone()).await?));
        let logs = in_parallel(logs).await?;
        let grants = events::<GrantedForever>(executor, logs.iter().flatten().map(|it| &it.log));
        Ok(grants.filter(|grant| grant.app == self.firm.address()).map(|grant| grant.handles).collect())
    }
}
