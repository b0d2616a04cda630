//! Who works here, and what each was paid.

use std::collections::{BTreeMap, BTreeSet};

use alloy_primitives::{Address, B256};
use alloy_sol_types::SolEvent;
use serde::Serialize;
use ts_rs::TS;
use veilpay_payroll_rules::{Cents, Hex};

use super::Employer;
use crate::{
    Amounts, Error, Host, HostError, Lines, PayPeriod, RegisterLine,
    abi::{Contract, Entry, Posting::Payment, Views::Standing, network::GrantedForever},
    bindings::{self, Digest, digest},
    firm::{events, in_parallel},
    job::{ITEMISED_INPUTS, Inputs},
};

/// As many as an itemised step pays, since the call holds all of their inputs again.
const SHOWN_PER_CALL: usize = 9;

/// Somebody who was ever hired.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, TS)]
#[allow(missing_docs)]
pub struct StaffMember {
    #[ts(as = "Hex")]
    pub worker: Address,
    pub name: String,
    pub is_employed: bool,
    /// It was dismissed with a debt that is not closed.
    pub owes: bool,
}

impl<H: Host> Employer<H> {
    /// Everyone who was ever hired, by name. It takes one decryption, however many there are.
    pub async fn staff(&self) -> Result<Vec<StaffMember>, Error> {
        let (secrets, _) = self.own_profile().await?;
        let members = self.firm.members().await?;
        let accounts: Vec<_> = members.iter().map(|member| member.account).collect();
        let profiles =
            self.firm.view_list(&accounts, |accounts| Contract::profilesOfCall { accounts }).await?;
        let staff = members.iter().zip(profiles).map(|(member, profile)| StaffMember {
            worker: member.account,
            name: secrets.open_worker(member.account, &profile.text).unwrap_or_default().1.worker,
            is_employed: !member.salary.is_zero(),
            owes: !member.owed.is_zero(),
        });
        Ok(staff.collect())
    }

    /// Those of them who are wanted, each with its salary and limit, all as they were at one time.
    pub async fn staff_with_terms(
        &self,
        is_wanted: impl Fn(&StaffMember) -> bool,
    ) -> Result<Vec<(StaffMember, (Cents, Option<Cents>))>, Error> {
        let read = async || {
            let staff = Vec::from_iter(self.staff().await?.into_iter().filter(&is_wanted));
            let terms = self.terms(&Vec::from_iter(staff.iter().map(|it| it.worker))).await?;
            Ok(staff.into_iter().zip(terms).collect())
        };
        self.firm.under_one_version(read).await
    }

    /// A line for each worker who has a payment for this period.
    pub async fn register(&self, period: &PayPeriod) -> Result<Vec<RegisterLine>, Error> {
        let staff = self.staff().await?;
        let standings =
            self.firm.standings(period, &staff.iter().map(|it| it.worker).collect::<Vec<_>>()).await?;
        self.lines_of(staff.into_iter().zip(standings).filter(|(_, it)| !it.entry.run.is_zero()).collect())
            .await
    }

    /// A line for each of these payments.
    pub(super) async fn lines_of(
        &self,
        paid: Vec<(StaffMember, Standing)>,
    ) -> Result<Vec<RegisterLine>, Error> {
        let payments = paid.iter().map(|(it, standing)| (it.worker, standing));
        let amounts = self.amounts_of(payments.clone().collect()).await?;
        if let Some((member, _)) = paid.iter().find(|(_, it)| !amounts.contains_key(&it.entry.inputs)) {
            return Err(Error::Unreadable(member.worker));
        }

        let salary = |(it, Standing { entry, .. }): &(StaffMember, Standing)| Contract::salaryAtCall {
            account: it.worker,
            number: entry.salary,
        };
        let salaries = self.firm.view_each(paid.iter().map(salary)).await?;
        let (reader, lists) = (self.reader().await?, salaries.iter().map(|&it| vec![it]));
        let granted = self.firm.have_granted(reader, lists).await?;
        // A salary that was set under a former reader may have changed since, and then comes only with its payment.
        let hidden =
            Vec::from_iter(payments.enumerate().filter(|&(at, _)| !granted[at] && !salaries[at].is_zero()));
        let present = self.firm.workers(&Vec::from_iter(hidden.iter().map(|(_, it)| it.0))).await?;
        let former = hidden.into_iter().zip(present).filter(|((at, _), now)| now.salary != salaries[*at]);
        self.amounts_shown(former.map(|((_, it), _)| it).collect(), true).await?;
        let cents = self.open_terms(paid.iter().map(|it| it.0.worker).zip(salaries.iter().copied())).await?;
        let mut rates = BTreeMap::new();
        for run in paid.iter().map(|(_, it)| it.entry.run).collect::<BTreeSet<_>>() {
            rates.insert(run, self.firm.run(run.to()).await?.rates);
        }
        let lines = paid.into_iter().zip(salaries).map(|((StaffMember { worker, name, .. }, it), salary)| {
            let Standing { entry, index, .. } = it;
            let amounts = amounts[&entry.inputs];
            let lines = Lines::of(&amounts, cents[&salary], &rates[&entry.run]);
            RegisterLine { worker, name, run: entry.run.to(), index, amounts, lines }
        });
        Ok(lines.collect())
    }

    /// What these workers' payments were made with, by digest. Those that the ledger has pruned are missing.
    pub(super) async fn amounts_of(
        &self,
        mut payments: Vec<(Address, &Standing)>,
    ) -> Result<BTreeMap<Digest, Amounts>, Error> {
        let mut found = self.amounts_granted(payments.iter().map(|(_, it)| &it.entry)).await?;
        payments.retain(|(_, it)| !found.contains_key(&it.entry.inputs));
        found.extend(self.amounts_shown(payments, false).await?);
        Ok(found)
    }

    /// For payments that were granted to a former reader, or whose salaries alone were. It takes transactions, once.
    async fn amounts_shown(
        &self,
        mut payments: Vec<(Address, &Standing)>,
        lacks_salaries: bool,
    ) -> Result<Vec<(Digest, Amounts)>, Error> {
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
    ) -> Result<Vec<(Digest, Amounts)>, Error> {
        let (firm, reader, number) = (&self.firm, self.reader().await?, payments[0].1.entry.run.to());
        let (run, network) = (firm.run(number).await?, firm.host.network());
        let (period, mut lists) = (PayPeriod::of(&run).encode()?, Vec::new());
        let mut call =
            Contract::showPaymentsCall { year: run.year, indexes: Vec::new(), payments: Vec::new() };
        for &(account, standing) in payments {
            let inputs = firm.inputs_of(account, number, standing.index).await?;
            let handle =
                |input| bindings::handle(&network, firm.address(), bindings::pay(&period, account), input);
            let list: Vec<_> = inputs.iter().map(handle).collect();
            if lacks_salaries || !firm.has_granted(reader, &list).await? {
                call.indexes.push(standing.index);
                call.payments.push(Payment { account, inputs, ..Default::default() });
            }
            lists.push(list);
        }
        if !call.payments.is_empty() {
            firm.send(call).await?;
        }
        in_parallel(
            lists.iter().map(async |list| {
                Ok((digest(list), Amounts::from_inputs(&firm.open_list(reader, list).await?)))
            }),
        )
        .await
    }

    /// For those that were granted to this reader as they were made.
    async fn amounts_granted(
        &self,
        entries: impl Iterator<Item = &Entry>,
    ) -> Result<BTreeMap<Digest, Amounts>, Error> {
        let (runs, wanted): (BTreeSet<u32>, BTreeSet<_>) =
            entries.map(|it| (it.run.to::<u32>(), it.inputs)).unzip();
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
                found
                    .extend(list.chunks(each).map(digest).zip(values.chunks(each).map(Amounts::from_inputs)));
            }
        }
        Ok(found)
    }

    /// All lists that the firm granted `reader` in the blocks of a run.
    async fn lists_granted(&self, reader: Address, run: u32) -> Result<Vec<Vec<B256>>, Error> {
        let executor = self.firm.host.network().executor;
        let topics = vec![Some(GrantedForever::SIGNATURE_HASH), Some(reader.into_word())];
        let blocks = self.firm.blocks_of(run).await?.into_iter();
        let logs =
            in_parallel(blocks.map(async |it| Ok(self.firm.host.logs(it, executor, topics.clone()).await?)))
                .await?;
        let grants = events::<GrantedForever>(executor, logs.iter().flatten().map(|it| &it.log));
        Ok(grants.filter(|grant| grant.app == self.firm.address()).map(|grant| grant.handles).collect())
    }
}
