//! Hiring workers who have no address, and giving each a [`Link`].
//!
//! Every link follows from a secret of the employer's own. So nothing is kept, and an export can be made again at any
//! time. A link can take a worker's pay, and so neither the firm's reader nor a second approver can work one out.

use std::collections::BTreeMap;

use alloy_primitives::{Address, B256, FixedBytes, keccak256};
use alloy_sol_types::SolCall;
use jiff::Timestamp;
use serde::Serialize;
use ts_rs::TS;
use veilpay_payroll_rules::{
    Hex, Roster, Staff, StaffMember, number_key,
    sheet::{NewLink, Newcomer, Row, Sheet, Terms},
};

use super::{Employer, batching::LINKS};
use crate::{
    Error, Host, Job, Link, Message, Proposal, Step,
    abi::{Contract, Links},
    link::{Stored, keyless},
    message::PayrollKey,
    secret::Secret,
};

/// A worker who was hired without an address.
#[derive(Clone, Debug, Serialize, TS)]
#[allow(missing_docs)]
pub struct Enrolment {
    #[ts(as = "Hex")]
    pub worker: Address,
    pub name: String,
    pub number: String,
    pub is_employed: bool,
    pub status: LinkStatus,
    /// Only while it is open, and if links were asked for.
    pub link: Option<String>,
    #[ts(as = "Option<String>")]
    pub claimed_at: Option<Timestamp>,
}

/// What has become of a worker's link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, TS)]
#[serde(rename_all = "snake_case")]
pub enum LinkStatus {
    /// It can be claimed.
    Open,
    /// It can be claimed, but follows from another secret, such as that of a wallet's other signer.
    Unknown,
    /// The firm's keys have changed, or the ledger was restored, so it must be replaced.
    Void,
    /// For good.
    Claimed,
}

/// Makes one firm's links.
pub(super) struct Linker {
    firm: Address,
    secret: Secret,
    /// It follows from the version of the terms, which every new link raises.
    salt: FixedBytes<5>,
    /// Of the addresses that it has made.
    seeds: BTreeMap<Address, B256>,
}

impl Linker {
    /// The same for each try at hiring a staff number, and none that the firm has had.
    fn new_account(&mut self, number: &str, staff: &Staff) -> Address {
        let seeds = (0..).map(|attempt| self.secret.seed_of_account(&number_key(number), attempt));
        let mut accounts = seeds.map(|seed| (keyless(self.firm, seed), seed));
        let (account, seed) = accounts.find(|it| staff.get(it.0).is_none()).expect("they never end");
        self.seeds.insert(account, seed);
        account
    }

    fn link(&self, account: Address, salt: FixedBytes<5>) -> Link {
        Link { firm: self.firm, account, secret: self.secret.of_link(account, salt.as_slice()) }
    }

    fn new_link(&self, account: Address) -> NewLink {
        let seed = self.seeds.get(&account).copied().unwrap_or_default();
        NewLink { seed, key: self.link(account, self.salt).key(), salt: self.salt }
    }

    /// For the hires whom a file has marked as needing one.
    pub fn fill(&self, hires: &mut [Row<Newcomer>]) {
        for row in hires.iter_mut().filter(|it| it.value.link.is_some()) {
            row.value.link = Some(self.new_link(row.worker));
        }
    }
}

impl<H: Host> Employer<H> {
    /// The same file, with an address for each line that has only a staff number. Whoever is new gets a link.
    pub async fn identify_hires(&self, sheet: Sheet<Newcomer>) -> Result<Sheet<Newcomer>, Error> {
        if !sheet.lacks_addresses() {
            return Ok(sheet);
        }
        self.refuse_approver().await?;
        let members = self.staff().await?;
        let staff = Staff::new(&members);
        let (sheet, linker) = self.with_new_accounts(sheet, &staff).await?;
        let mut sheet = sheet.among(&staff)?;
        linker.inspect(|it| it.fill(&mut sheet.rows));
        Ok(sheet)
    }

    /// Gives each staff number that stands alone, and that nobody has had, an address without a key.
    pub(super) async fn with_new_accounts<T>(
        &self,
        sheet: Sheet<T>,
        staff: &Staff<'_>,
    ) -> Result<(Sheet<T>, Option<Linker>), Error> {
        let is_new = |number: &str| staff.bearers(number).is_empty();
        if !sheet.lone_numbers().any(is_new) {
            return Ok((sheet, None));
        }
        let mut linker = self.linker().await?;
        let accounts = sheet.accounts_by(|number| is_new(number).then(|| linker.new_account(number, staff)));
        Ok((sheet.under(&accounts), Some(linker)))
    }

    /// All who were hired without an address, with their links if it is given where the `pages` are.
    pub async fn enrolments(&self, pages: Option<&str>) -> Result<Vec<Enrolment>, Error> {
        self.refuse_approver().await?;
        let linker = if pages.is_some() { Some(self.linker().await?) } else { None };
        let staff = self.staff().await?;
        let stored = self.firm.links(&Vec::from_iter(staff.iter().map(|it| it.worker))).await?;
        let enrolment = |(member, stored): (StaffMember, Stored)| {
            let StaffMember { worker, name, number, is_employed, .. } = member;
            let link = linker.as_ref().map(|it| it.link(worker, stored.link.salt));
            let link = link.filter(|it| stored.is_open && it.key() == stored.link.key);
            let (link, claimed_at) = (link.zip(pages).map(|(it, pages)| it.url(pages)), stored.claimed_at());
            let status = match claimed_at {
                Some(_) => LinkStatus::Claimed,
                None if !stored.is_open => LinkStatus::Void,
                None if pages.is_some() && link.is_none() => LinkStatus::Unknown,
                None => LinkStatus::Open,
            };
            Enrolment { worker, name, number, is_employed, status, link, claimed_at }
        };
        Ok(staff.into_iter().zip(stored).filter(|(_, it)| it.exists()).map(enrolment).collect())
    }

    /// Gives these workers new links, which voids their old ones. It fails for one who has claimed, or never had one.
    pub async fn plan_new_links(&self, workers: &[Address]) -> Result<Job, Error> {
        self.refuse_approver().await?;
        let (linker, mut accounts) = futures::try_join!(self.linker(), self.firm.resolve(workers))?;
        accounts.sort_unstable();
        accounts.dedup();
        for (stored, &account) in self.firm.links(&accounts).await?.iter().zip(&accounts) {
            if !stored.exists() || stored.claimed_at().is_some() {
                return Err(Error::HasOwnKey { worker: account, claimed_at: stored.claimed_at() });
            }
        }
        let row = |&worker| Row { line: 0, worker, value: linker.new_link(worker) };
        Ok(Job::NewLinks(accounts.iter().map(row).collect()))
    }

    /// For a worker who has lost its key, or whose link somebody else has claimed: dismisses its address, and hires it
    /// again with a link. All that it was paid stays with the old key. Until that link is claimed, a repeat does nothing.
    pub async fn plan_fresh_start(&self, number: &str) -> Result<Job, Error> {
        self.refuse_approver().await?;
        let (mut linker, members) = futures::try_join!(self.linker(), self.staff())?;
        let staff = Staff::new(&members);
        let mut bearers = Vec::from_iter(staff.bearers(number).iter().filter(|it| it.is_employed));
        let unknown =
            || Error::UnknownNumber(format!("nobody who works here has the staff number {number:?}"));
        let now = **bearers.last().ok_or_else(unknown)?;
        let (stored, mut hires) = (self.firm.links(&[now.worker]).await?.remove(0), Vec::new());
        if stored.exists() && stored.claimed_at().is_none() {
            bearers.pop();
        } else {
            let (salary, limit) = self.terms(&[now.worker]).await?[0];
            let worker = linker.new_account(number, &staff);
            let value = Newcomer {
                name: now.name.clone(),
                number: now.number.clone(),
                terms: Terms { salary, limit },
                raise: now.next_salary(salary),
                dated: now.dated,
                link: Some(linker.new_link(worker)),
            };
            hires.push(Row { line: 0, worker, value });
        }
        let leavers = bearers.iter().map(|it| it.worker).collect();
        Ok(Job::Roster(Roster { hires, leavers, ..Roster::default() }))
    }

    /// Leaves out the links that are set already.
    pub(super) async fn link_steps(&self, rows: &[Row<NewLink>], on: &Proposal) -> Result<Vec<Step>, Error> {
        let stored = self.firm.links(&Vec::from_iter(rows.iter().map(|it| it.worker))).await?;
        let left = rows.iter().zip(stored).filter(|(row, it)| it.link.key != row.value.key);
        let left = Vec::from_iter(left.map(|(row, _)| (row.worker, row.value)));
        let step =
            |some: &[_]| Step { calls: vec![setting(some.iter().copied())], gas: LINKS.gas(some.len()) };
        Ok(left.chunks(LINKS.within(on.step_gas)).map(step).collect())
    }

    /// The contract skips a worker who was quicker, and the clerk must not think its old link dead.
    pub(super) async fn confirm_links(&self, rows: &[Row<NewLink>]) -> Result<(), Error> {
        let stored = self.firm.links(&Vec::from_iter(rows.iter().map(|it| it.worker))).await?;
        let quicker = rows.iter().zip(stored).filter(|(row, it)| it.link.key != row.value.key);
        match Vec::from_iter(quicker.filter(|(_, it)| it.claimed_at().is_some()).map(|(row, _)| row.worker)) {
            none if none.is_empty() => Ok(()),
            workers => Err(Error::ClaimedFirst(workers)),
        }
    }

    async fn linker(&self) -> Result<Linker, Error> {
        let (host, firm, summary) = (&self.firm.host, self.firm.address(), self.firm.summary().await?);
        let purpose = "Make the links that can claim my new workers' pay. Sign this only on a payroll page that you trust.".into();
        let message = Message::new(&host.network(), firm, &PayrollKey { purpose });
        // A dry run signs nothing, and hires nobody.
        let material = match host.only_reads() {
            true => host.random(),
            false => host.secret_of(&message).await?,
        };
        let salt = FixedBytes::from_slice(&keccak256(summary.termsVersion.to_be_bytes())[..5]);
        Ok(Linker {
            firm,
            secret: Secret::derive(&[material.as_slice(), firm.as_slice()].concat()),
            salt,
            seeds: BTreeMap::new(),
        })
    }
}

/// The call that sets these workers' links.
pub(super) fn setting(links: impl Iterator<Item = (Address, NewLink)>) -> alloy_primitives::Bytes {
    let links =
        links.map(|(account, NewLink { seed, key, salt })| Links::NewLink { account, seed, key, salt });
    Contract::setLinksCall { links: links.collect() }.abi_encode().into()
}
