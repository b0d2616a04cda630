//! What a firm that has moved must ask its predecessor before it changes anything.
//!
//! A predecessor is trusted here without a check that it is genuine. The employer named it, and its answers can only
//! stop that employer's jobs, or add to what an approver signs.

use std::collections::BTreeSet;

use alloy_primitives::{Address, B256, keccak256};
use alloy_sol_types::{SolCall, SolValue};
use veilpay_payroll_rules::{Cents, EarlierPeriod};

use super::{Carried, OldFirm};
use crate::{
    Error, Firm, Host, Message, PayPeriod, Step,
    abi::{
        Contract::{self, ContractErrors as Refusal},
        first_release::Payroll,
    },
};

/// What a person asked a firm of the first release for. Equal intents take effect once; `reference` is how to ask for
/// a second equal amount.
#[derive(Clone, Copy)]
#[allow(missing_docs)]
pub struct Intent<'a> {
    pub action: &'static str,
    pub amount: Cents,
    pub reference: &'a str,
}

impl Intent<'_> {
    /// What is signed for each half of its key. The first stands for the reference and the second for the amount, so
    /// the contract can refuse a second amount under one reference. Without a reference, each amount is its own.
    pub fn messages(&self, chain_id: u64, firm: Address) -> [Message; 2] {
        let with_amount = format!("{} of {} cents", self.action, self.amount.0);
        [if self.reference.is_empty() { &with_amount } else { self.action }, &with_amount].map(|what| {
            Message::text(format!(
                "Veilpay idempotency key, version 1\n{what}\nat {firm} on chain {chain_id}"
            ))
        })
    }

    /// The key is public, and a plain hash would let anyone guess the amount. A signature is secret and the same each
    /// time, and a browser's wallet can make it too.
    pub fn key(&self, signatures: [&[u8]; 2]) -> B256 {
        let [mut key, second] =
            signatures.map(|it| keccak256([&it[..it.len().min(64)], self.reference.as_bytes()].concat()));
        key[16..].copy_from_slice(&second[16..]);
        key
    }
}

impl<H: Host> Firm<H> {
    /// Whether the predecessor did this for `account`, whose key the host must have. Fails if its reference went to
    /// another amount, or if it has none, since a second equal amount may then be meant.
    pub(crate) async fn was_done_before_move(
        &self,
        account: Address,
        intent: Intent<'_>,
    ) -> Result<bool, Error> {
        let Some(old) = self.predecessor().await? else { return Ok(false) };
        let [of_reference, of_amount] = intent.messages(self.host.network().chain_id, old.address);
        let first = self.host.sign(account, &of_reference).await?;
        let done_at = |second: &[u8]| {
            old.view(Payroll::doneAtCall { account, idempotencyKey: intent.key([&first, second]) })
        };
        // Most references are new, which one half shows. That spares a wallet the second prompt.
        let block = match done_at(&first).await {
            Err(Error::Refused(Refusal::ReferenceUsed(_))) => {
                done_at(&self.host.sign(account, &of_amount).await?).await?
            }
            block => block?,
        };
        if block != 0 && intent.reference.is_empty() {
            return Err(Error::NeedsReference { block });
        }
        Ok(block != 0)
    }

    /// Fails if a former key used this reference in the predecessor. Only that key could tell for which amount.
    pub(crate) async fn refuse_former_reference(
        &self,
        carried: &Carried,
        intent: Intent<'_>,
    ) -> Result<(), Error> {
        if intent.reference.is_empty() {
            // Each amount then has a signature of its own, so none could be carried.
            return Err(Error::NewKeyNeedsReference);
        }
        let signature = carried.signatures.get(intent.action);
        let Some((signature, old)) = signature.zip(self.predecessor().await?) else { return Ok(()) };
        match old
            .view(Payroll::doneAtCall {
                account: carried.signer,
                idempotencyKey: intent.key([signature; 2].map(|it| &it[..])),
            })
            .await
        {
            Err(Error::Refused(Refusal::ReferenceUsed(_))) => Err(Error::ReferenceOfFormerKey),
            unused => unused.map(drop),
        }
    }

    /// Those of these workers whom the predecessor paid in a year, each by the address that it was hired as.
    pub async fn paid_before_move(&self, year: u16, workers: &[Address]) -> Result<Vec<Address>, Error> {
        let Some(old) = self.old_firm().await? else { return Ok(Vec::new()) };
        let mut accounts = self.resolve(workers).await?;
        let paid = old.sums_of(year, &accounts).await?;
        accounts.retain(|it| paid.contains_key(it));
        Ok(accounts)
    }

    /// These workers, but for those whose whole year lies in the predecessor.
    pub(crate) async fn not_only_before_move(
        &self,
        year: u16,
        workers: &[Address],
    ) -> Result<Vec<Address>, Error> {
        let earlier = self.paid_before_move(year, workers).await?;
        let calls = Vec::from_iter(earlier.iter().map(|&account| Contract::entriesOfCall { account, year }));
        let own = self.view_each(calls.into_iter()).await?;
        let only_earlier: BTreeSet<_> =
            earlier.into_iter().zip(own).filter(|(_, it)| it.entries.is_empty()).map(|(it, _)| it).collect();
        let accounts = self.resolve(workers).await?;
        Ok(workers
            .iter()
            .zip(accounts)
            .filter(|(_, it)| !only_earlier.contains(it))
            .map(|(&it, _)| it)
            .collect())
    }

    /// The predecessor asks no approver. So its part of a grant is approved here, as a step that changes nothing: a
    /// read, followed by the hash of what is to be granted. The employer grants it once that step is final.
    pub(crate) async fn approval_of_earlier_grant(
        &self,
        outsider: Address,
        grant: impl SolValue,
    ) -> Result<Option<Step>, Error> {
        // The predecessor knows nobody who has come since.
        let officers = self.summary().await?.officers;
        if [self.address, officers.approver, officers.reader].contains(&outsider)
            || !self.view(Contract::accountsOfCall { owners: vec![outsider] }).await?[0].is_zero()
        {
            return Err(Error::Refused(Refusal::NotAnOutsider(Contract::NotAnOutsider {
                account: outsider,
            })));
        }
        if officers.approver.is_zero() {
            return Ok(None);
        }
        let read = Contract::revocationsOfCall { outsider };
        let grant = keccak256([self.view(read.clone()).await?.abi_encode(), grant.abi_encode()].concat());
        Ok(Some(Step { calls: vec![[&read.abi_encode(), grant.as_slice()].concat().into()], gas: None }))
    }

    /// Whether the predecessor has paid each of these for some of these days. Its contract cannot be closed, so another
    /// program may have hired and paid there since the move. It cannot list its periods, and is asked for the usual names.
    pub(crate) async fn are_paid_by_predecessor(
        &self,
        period: &PayPeriod,
        accounts: &[Address],
    ) -> Result<Vec<bool>, Error> {
        let mut are_paid = vec![false; accounts.len()];
        let (Some(old), None) = (self.predecessor().await?, period.off_cycle) else { return Ok(are_paid) };
        if PayPeriod::day(period.dates.first)? < self.summary().await?.firstDay {
            return Ok(are_paid);
        }
        let names = period.dates.spellings();
        let calls = Vec::from_iter(names.iter().map(|name| Payroll::periodNamedCall { name: name.0 }));
        let runs = old.view_each(calls.into_iter()).await?;
        let (year, old_year) =
            (old.view(Payroll::yearCall {}).await?, old.view(Payroll::lastRunOfOldYearCall {}).await?);
        for (name, run) in names.into_iter().zip(runs) {
            let earlier =
                EarlierPeriod { run, name: Some(name), is_of_this_year: run > old_year, paid: Vec::new() };
            if run != 0 && earlier.dates(year).is_some_and(|days| days.overlaps(period.dates)) {
                let accounts = self.resolve(accounts).await?;
                let in_run =
                    old.view_list(&accounts, |workers| Payroll::arePaidCall { run, workers }).await?;
                are_paid.iter_mut().zip(in_run).for_each(|(is_paid, it)| *is_paid |= it);
            }
        }
        Ok(are_paid)
    }

    /// Those of these whom the predecessor may have paid since this firm's first day was given. No payment here settles
    /// that: its yes was about its own days, and may be older than the pay there.
    pub(crate) async fn maybe_paid_by_predecessor(
        &self,
        accounts: &[Address],
    ) -> Result<BTreeSet<Address>, Error> {
        let Some(old) = self.old_firm().await? else { return Ok(BTreeSet::new()) };
        let from = match self.view(Contract::predecessorUnaccountedFromCall {}).await {
            // The code of 0.2.0 cannot tell, but whoever is hired there again shows it.
            Err(Error::Refused(Refusal::UnknownFunction(_))) => {
                if old.members().await?.iter().all(|it| it.salary.is_zero()) { u64::MAX } else { 1 }
            }
            answer => answer?,
        };
        let calls = Vec::from_iter(accounts.iter().map(|&account| Payroll::workerOfCall { account }));
        let records = old.0.view_each(calls.into_iter()).await?.into_iter().zip(accounts);
        Ok(records.filter(|(there, _)| there.paidAt >= from).map(|(_, &it)| it).collect())
    }

    /// Whether the predecessor ever hired each of these.
    pub(crate) async fn were_hired_before_move(&self, accounts: &[Address]) -> Result<Vec<bool>, Error> {
        let Some(old) = self.predecessor().await? else { return Ok(vec![false; accounts.len()]) };
        let calls = Vec::from_iter(accounts.iter().map(|&account| Payroll::workerOfCall { account }));
        Ok(old.view_each(calls.into_iter()).await?.iter().map(|it| !it.salary.is_zero()).collect())
    }

    pub(crate) async fn old_firm(&self) -> Result<Option<OldFirm<H>>, Error> {
        Ok(self.predecessor().await?.map(OldFirm))
    }

    /// Whether the predecessor dismissed this worker with a debt that is not closed.
    pub async fn left_debt_before_move(&self, account: Address) -> Result<bool, Error> {
        let Some(old) = self.predecessor().await? else { return Ok(false) };
        Ok(old.view(Payroll::workerOfCall { account }).await?.advances != 0)
    }

    /// Whether the predecessor has a run with this number.
    pub async fn had_run_before_move(&self, run: u32) -> Result<bool, Error> {
        let Some(old) = self.predecessor().await? else { return Ok(false) };
        Ok(old.view(Payroll::runOfCall { run }).await?.workersPaid != 0)
    }

    /// Only for calls of [`Payroll`].
    async fn predecessor(&self) -> Result<Option<Self>, Error> {
        let address = self.summary().await?.predecessor;
        Ok((!address.is_zero()).then(|| Self { host: self.host.clone(), address }))
    }
}
