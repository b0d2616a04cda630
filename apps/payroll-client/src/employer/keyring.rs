//! The secrets that a job writes under, and renewing those that a former key knows.
//!
//! Nobody who leaves may choose the next secret. So a change of keys only leaves a count, and the next job that
//! writes under a secret renews it first.

use std::collections::{BTreeMap, BTreeSet};

use alloy_primitives::Address;

use super::Employer;
use crate::{
    Error, Host, Job, Names, Proposal, Step,
    abi::{Contract, Contract::ContractErrors as Refusal, Staffing::NewProfile, network},
    bindings,
    firm::in_parallel,
    lineage::Lineage,
    secret::Secret,
};

/// Each costs less than a hire with a name does. Their gas is estimated, since a profile grows with each renewal.
const RENEWALS_PER_STEP: usize = 10;

#[derive(Clone, Default)]
pub(crate) struct Keyring {
    pub firm: Lineage,
    /// Those that the job writes to, if they have a profile.
    workers: BTreeMap<Address, (Lineage, Names)>,
    /// The job seals some name or note.
    has_texts: bool,
}

impl Keyring {
    pub fn of_worker(&self, account: Address) -> Lineage {
        let first = || Lineage::first(self.firm.present.of_worker(account, 0));
        self.workers.get(&account).map_or_else(first, |(it, _)| it.clone())
    }

    /// As it is after a proposal's renewals.
    pub fn renewed(mut self, on: &Proposal) -> Self {
        if let Some(&key_changes) = on.exposed.get(&on.firm) {
            self.firm.renew(Secret::derive(on.seed.as_slice()), key_changes);
        }
        for (account, (own, _)) in &mut self.workers {
            if let Some(&key_changes) = on.exposed.get(account) {
                own.renew(self.firm.present.of_worker(*account, own.earlier.len() + 1), key_changes);
            }
        }
        self
    }
}

impl<H: Host> Employer<H> {
    /// As the ledger has it, given the firm's present secret.
    pub(super) async fn keyring(&self, job: &Job, secret: Secret) -> Result<Keyring, Error> {
        if !job.needs_secret() {
            return Ok(Keyring::default());
        }
        let accounts = self.addressees(job).await?;
        let profiles =
            self.firm.view_list(&accounts, |accounts| Contract::profilesOfCall { accounts }).await?;
        let own = self.firm.stored_profile(self.firm.address()).await?;
        let firm = Lineage::open(secret, &own.text).map_or(Lineage::first(secret), |(it, _)| it);
        let has_texts = !accounts.is_empty() || matches!(job, Job::Name(_));
        let workers = accounts.into_iter().zip(profiles);
        let workers =
            workers.filter_map(|(account, it)| Some((account, firm.open_worker(account, &it.text)?)));
        Ok(Keyring { workers: workers.collect(), firm, has_texts })
    }

    /// The workers for whom a job seals a name or a note.
    async fn addressees(&self, job: &Job) -> Result<Vec<Address>, Error> {
        match job {
            Job::Hire { rows, .. } => {
                let staff = self.firm.members().await?.into_iter().filter(|it| !it.salary.is_zero());
                let staff = BTreeSet::from_iter(staff.map(|it| it.account));
                Ok(self.accounts(rows).await?.into_iter().filter(|it| !staff.contains(it)).collect())
            }
            Job::SetTerms(rows) => {
                let renamed = rows.iter().filter(|it| it.value.name.is_some());
                self.firm.resolve(&Vec::from_iter(renamed.map(|it| it.worker))).await
            }
            Job::Pay(payday) if payday.rows.iter().any(|it| !it.value.note.is_empty()) => {
                self.accounts(&payday.rows).await
            }
            Job::Reverse { worker, .. } => self.firm.resolve(&[*worker]).await,
            _ => Ok(Vec::new()),
        }
    }

    /// Whose secrets a former key knows, each with its count of key changes. The code of 0.2.0 kept no count, so a
    /// secret that was never renewed is also taken for known if the keys are not those of the beginning.
    pub(super) async fn exposed(&self, keys: &Keyring) -> Result<BTreeMap<Address, u32>, Error> {
        let (firm, app) = (&self.firm, self.firm.address());
        let accounts = Vec::from_iter([app].into_iter().chain(keys.workers.keys().copied()));
        let counts = async {
            match firm.view_list(&accounts, |accounts| Contract::keyChangesOfCall { accounts }).await {
                Err(Error::Refused(Refusal::UnknownFunction(_))) => Ok(None),
                counts => counts.map(Some),
            }
        };
        let (counts, summary, founder, records) =
            futures::try_join!(counts, firm.summary(), self.founder(), firm.workers(&accounts[1..]))?;
        // The old code would let an old program undo a renewal. And a renewal voids other proposals, so under an
        // approver it waits for a text.
        let Some(counts) = counts.filter(|_| keys.has_texts || summary.officers.approver.is_zero()) else {
            return Ok(BTreeMap::new());
        };
        let has_changed = |it: &Lineage, count, has_first_keys: bool| {
            count != it.key_changes || (it.earlier.is_empty() && !has_first_keys)
        };
        let is_founders = summary.officers.employer == founder && summary.officers.approver.is_zero();
        let is_firms = has_changed(&keys.firm, counts[0], is_founders);
        let mut exposed = BTreeMap::from_iter(is_firms.then_some((app, counts[0])));
        for (((&account, (own, _)), record), &count) in keys.workers.iter().zip(records).zip(&counts[1..]) {
            let is_behind = own.present != keys.firm.present.of_worker(account, own.earlier.len());
            if is_firms || is_behind || has_changed(own, count, record.worker.reader == account) {
                exposed.insert(account, count);
            }
        }
        Ok(exposed)
    }

    /// The first employer.
    pub(super) async fn founder(&self) -> Result<Address, Error> {
        let origin = [network::originOfCall { app: self.firm.address() }];
        Ok(self.firm.view_at(self.firm.host.network().app_registry, &origin).await?[0].creator)
    }

    /// The firm's renewal, and the workers'. Each must be final before anything is written under it.
    pub(super) async fn renewal_steps(&self, on: &Proposal) -> Result<[Vec<Step>; 2], Error> {
        let step = |profiles: &[NewProfile]| {
            Step::of(Contract::setProfilesCall { profiles: profiles.to_vec() }, None)
        };
        let mut of_firm = Vec::new();
        if on.exposed.contains_key(&on.firm) {
            let names = Names { firm: on.firm_name.clone(), worker: String::new() };
            of_firm.push(step(&[self.profile(on.firm, &names, true, on).await?]));
        }
        let workers = on.keyring.workers.iter().filter(|(account, _)| on.exposed.contains_key(*account));
        let profiles =
            Vec::from_iter(workers.map(|(&account, (_, names))| self.profile(account, names, true, on)));
        Ok([of_firm, in_parallel(profiles.into_iter()).await?.chunks(RENEWALS_PER_STEP).map(step).collect()])
    }

    pub(super) async fn profile(
        &self,
        account: Address,
        names: &Names,
        has_new_secret: bool,
        on: &Proposal,
    ) -> Result<NewProfile, Error> {
        let own = if account == on.firm { on.keyring.firm.clone() } else { on.keyring.of_worker(account) };
        let halves = own.present.halves().into_iter().filter(|_| has_new_secret);
        let secret = self.seal(on, bindings::profile(account), halves).await?.try_into().unwrap_or_default();
        Ok(NewProfile { account, secret, text: own.seal(on.seed, names)? })
    }
}
