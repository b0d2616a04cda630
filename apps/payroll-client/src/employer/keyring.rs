//! Reading the secrets that a job writes under, and renewing those that a former key knows.
//!
//! Nobody who leaves may choose the next secret. So a change of keys only leaves a count, and the next job that
//! writes under a secret renews it first. Proposals that stand side by side all renew alike, so they can be sent in
//! any order.

use std::collections::{BTreeMap, BTreeSet};

use alloy_primitives::{Address, keccak256};

use super::Employer;
use crate::{
    Error, Host, Job, Names, Proposal, Step,
    abi::{Contract, Staffing::NewProfile, network},
    bindings,
    firm::in_parallel,
    keyring::{Exposure, Keyring},
    lineage::Lineage,
    secret::Secret,
};

/// Each costs less than a hire with a name does. Their gas is estimated, since a profile grows with each renewal.
const RENEWALS_PER_STEP: usize = 10;

impl<H: Host> Employer<H> {
    /// As the ledger has it, given the firm's present secret among `secrets`.
    pub(super) async fn keyring(&self, job: &Job, secrets: &[Secret]) -> Result<Keyring, Error> {
        if !job.needs_secret() {
            return Ok(Keyring::default());
        }
        // A hire writes to one of these only if it has no name.
        let staff = match job {
            Job::Hire { .. } => self.firm.members().await?,
            _ => Vec::new(),
        };
        let staff = BTreeSet::from_iter(staff.iter().filter(|it| !it.salary.is_zero()).map(|it| it.account));
        let accounts = self.addressees(job, &staff).await?;
        let profiles =
            self.firm.view_list(&accounts, |accounts| Contract::profilesOfCall { accounts }).await?;
        // After theirs, so that it opens them even if all are renewed meanwhile.
        let own = self.firm.stored_profile(self.firm.address()).await?;
        let (firm, names) = secrets.iter().find_map(|&it| Lineage::open(it, &own.text)).unzip();
        let (firm, firm_name) = (firm.unwrap_or(Lineage::first(secrets[0])), names.map(|it| it.firm));
        let has_no_name = |account, text: &[u8]| {
            text.is_empty() || firm.open_worker(account, text).is_some_and(|(_, it)| it.worker.is_empty())
        };
        let (accounts, profiles): (Vec<_>, Vec<_>) = (accounts.into_iter().zip(profiles))
            .filter(|(account, it)| !staff.contains(account) || has_no_name(*account, &it.text))
            .unzip();
        let stored = accounts.iter().copied().zip(&profiles).chain([(self.firm.address(), &own)]);
        let text_hashes = stored.map(|(account, it)| (account, keccak256(&it.text))).collect();
        let workers = accounts.into_iter().zip(profiles);
        let workers =
            workers.filter_map(|(account, it)| Some((account, firm.open_worker(account, &it.text)?)));
        Ok(Keyring { workers: workers.collect(), firm, firm_name, text_hashes })
    }

    /// The workers for whom a job may seal a name or a note.
    async fn addressees(&self, job: &Job, staff: &BTreeSet<Address>) -> Result<Vec<Address>, Error> {
        match job {
            Job::Hire { rows, .. } => {
                let all = self.accounts(rows).await?.into_iter().zip(rows);
                Ok(all
                    .filter(|(it, row)| !staff.contains(it) || !row.value.name.is_empty())
                    .map(|it| it.0)
                    .collect())
            }
            Job::SetTerms(rows) => {
                let renamed = rows.iter().filter(|it| it.value.touches_profile());
                self.firm.resolve(&Vec::from_iter(renamed.map(|it| it.worker))).await
            }
            Job::Roster(roster) => {
                let changed =
                    roster.changes.iter().filter(|it| it.value.touches_profile()).map(|it| it.worker);
                self.firm
                    .resolve(&Vec::from_iter(roster.hires.iter().map(|it| it.worker).chain(changed)))
                    .await
            }
            Job::Pay(payday) if payday.rows.iter().any(|it| !it.value.note.is_empty()) => {
                self.accounts(&payday.rows).await
            }
            Job::Reverse { worker, .. } => self.firm.resolve(&[*worker]).await,
            _ => Ok(Vec::new()),
        }
    }

    /// Whose secrets a former key knows. The code of 0.2.0 kept no count of key changes, so a
    /// secret that was never renewed is also taken for known if the keys are not those of the beginning.
    pub(super) async fn exposed(&self, keys: &Keyring) -> Result<BTreeMap<Address, Exposure>, Error> {
        let (firm, app) = (&self.firm, self.firm.address());
        let accounts = Vec::from_iter([app].into_iter().chain(keys.workers.keys().copied()));
        let counts = firm.view_list(&accounts, |accounts| Contract::keyChangesOfCall { accounts });
        let (counts, summary, founder, records) =
            futures::try_join!(counts, firm.summary(), self.founder(), firm.workers(&accounts[1..]))?;
        let has_changed = |it: &Lineage, count, has_first_keys: bool| {
            count != it.key_changes || (it.earlier.is_empty() && !has_first_keys)
        };
        let is_founders = summary.officers.employer == founder && summary.officers.approver.is_zero();
        let is_firms = has_changed(&keys.firm, counts[0], is_founders);
        let mut exposed = BTreeMap::from_iter(is_firms.then_some((app, counts[0])));
        // Before a claim, nobody had the worker's key.
        let once = accounts.iter().zip(&counts).skip(1).filter(|(_, count)| **count == 1);
        let once = Vec::from_iter(once.map(|(&account, _)| account));
        let claimed = once.iter().zip(firm.links(&once).await?).filter(|(_, it)| it.claimed_at().is_some());
        let claimed = BTreeSet::from_iter(claimed.map(|(&account, _)| account));
        for (((&account, (own, _)), record), &count) in keys.workers.iter().zip(records).zip(&counts[1..]) {
            let is_known =
                !claimed.contains(&account) && has_changed(own, count, record.worker.reader == account);
            let is_behind = own.present != keys.firm.present.of_worker(account, own.earlier.len());
            if is_firms || is_behind || is_known {
                exposed.insert(account, count);
            }
        }
        let pin = |(account, key_changes)| {
            (account, Exposure { key_changes, text_hash: keys.text_hashes[&account] })
        };
        Ok(exposed.into_iter().map(pin).collect())
    }

    /// The keyring as the ledger has it now, which is after the firm's renewal if another proposal has made that.
    /// Under any other secret a reference would count anew, so the employer's word is not taken for it.
    pub(super) async fn vet_keyring(&self, job: &Job, proposal: &Proposal) -> Result<Keyring, Error> {
        if !job.needs_secret() {
            return proposal.exposed.is_empty().then(Keyring::default).ok_or(Error::OtherProposal);
        }
        let keyring = self.keyring(job, &[proposal.secret, proposal.next_secret()]).await?;
        let due = self.exposed(&keyring).await?.get(&proposal.firm).map(|it| it.key_changes);
        let is_true = keyring.firm_name.as_ref() == Some(&proposal.firm_name)
            && keyring.renewal(&proposal.exposed, proposal.firm) == due
            && (due.is_none() || keyring.firm.present == proposal.secret);
        is_true.then_some(keyring).ok_or(Error::OtherProposal)
    }

    /// The first employer.
    pub(super) async fn founder(&self) -> Result<Address, Error> {
        let origin = [network::originOfCall { app: self.firm.address() }];
        Ok(self.firm.view_at(self.firm.host.network().app_registry, &origin).await?[0].creator)
    }

    /// The firm's renewal, and the workers'. Each must be final before anything is written under it.
    pub(super) async fn renewal_steps(&self, on: &Proposal) -> Result<[Vec<Step>; 2], Error> {
        let step = |profiles: &[NewProfile]| {
            let replaced = profiles.iter().map(|it| on.exposed[&it.account].text_hash).collect();
            Step::of(Contract::renewProfilesCall { profiles: profiles.to_vec(), replaced }, None)
        };
        let mut of_firm = Vec::new();
        if on.exposed.contains_key(&on.firm) {
            let names = Names::of_firm(on.firm_name.clone());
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
