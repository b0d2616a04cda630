//! Running a firm.
//!
//! Every change is a [`Job`]. It is checked, then prepared into steps, then approved with one signature of each
//! officer, and then sent. Preparing follows from the job, the final state and a seed alone, so a second approver
//! checks the ciphertexts against its own file by making them again.

mod adoption;
mod amounts;
mod batches;
mod batching;
mod before_move;
mod books;
mod checks;
mod covers;
mod examining;
mod funding;
mod journal;
mod keyring;
mod keys;
mod links;
mod money;
mod outsiders;
mod payees;
mod paying;
mod proposals;
mod register;
mod releasing;
mod reserves;
mod reversed;
mod reviews;
mod roster;
mod sending;
mod standing;
mod steps;
mod submitting;
mod twins;
mod vetting;
mod work;
mod years;

use std::collections::BTreeSet;

use alloy_primitives::{Address, B256, Bytes, aliases::U24};
use alloy_sol_types::SolCall;
pub use veilpay_payroll_rules::StaffMember;
use veilpay_payroll_rules::sheet::{Row, SheetError};

pub use self::{
    examining::{Contents, Examined},
    links::{Enrolment, LinkStatus},
    paying::Paid,
    proposals::ProposalFile,
    releasing::Cost,
    standing::{Cancellation, ProposalState, ProposalStatus},
    submitting::Submitted,
    work::Work,
};
use crate::{
    Error, Firm, Founding, Host, Intent, Job, Message, Names, Prepared, Progress, Proposal, abi::Contract,
    approval::Tree, bindings::RowId, keyring::Keyring, lineage::Lineage, message::PayrollOffice,
    overtaken::unless_done, secret::Secret,
};

/// A firm, for one of its officers. The host must send from an officer's key, which may be the reader.
#[derive(Clone)]
pub struct Employer<H> {
    firm: Firm<H>,
}

/// What a job's own transactions did. Another clerk may have done the rest meanwhile.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct Sent {
    pub steps: usize,
    pub hires: usize,
    pub payments: usize,
    /// The payments that were found to be as a pay file says, whoever made them.
    confirmed: BTreeSet<RowId>,
    /// Those of the funding that its last batch has asked for, if it has.
    checks: Vec<B256>,
}

impl<H: Host> Employer<H> {
    /// Acts for a firm that exists.
    pub fn new(firm: Firm<H>) -> Self {
        Self { firm }
    }

    /// Creates a firm whose employer is the host's sender, or finds the one that was created in the same way.
    pub async fn create(host: H, founding: &Founding, name: &str) -> Result<Self, Error> {
        let (address, creation) = founding.creation(&host.network(), host.sender());
        Self::refuse_twin(&host, founding, name).await?;
        // Sent even if the firm exists, because that creation may not be final.
        host.send(host.network().app_registry, creation, None).await?;
        let employer = Self::new(Firm::open(host, address).await?);
        let has_named = match employer.has_secret().await? {
            true => false,
            false => {
                let instead = async { Ok(employer.has_secret().await?.then_some(false)) };
                unless_done(employer.apply(&Job::Name(name.into()), |_| ()).await, instead).await?
            }
        };
        if !has_named {
            // The other may not have been final at the first look.
            Self::refuse_twin(&employer.firm.host, founding, name).await?;
        }
        Ok(employer)
    }

    /// A firm's address cannot follow from its name, which is secret. So another company may have this one's.
    pub async fn refuse_twin(host: &H, founding: &Founding, name: &str) -> Result<(), Error> {
        let firm = Firm { host: host.clone(), address: founding.creation(&host.network(), host.sender()).0 };
        if name.is_empty() || founding.predecessor.is_some() || !firm.exists().await? {
            return Ok(());
        }
        match firm.profile(founding.reader, firm.address).await? {
            Some((_, names)) if names.firm != name => {
                Err(Error::OtherFirmExists { firm: firm.address, name: names.firm })
            }
            _ => Ok(()),
        }
    }

    /// The firm.
    pub fn firm(&self) -> &Firm<H> {
        &self.firm
    }

    /// Does a job in a firm that has no second approver, with one prompt. Says whether any of it was left to do.
    pub async fn apply(&self, job: &Job, report: impl Fn(Progress)) -> Result<bool, Error> {
        let prepared = self.prepare(job, self.firm.validity_s().await?).await?;
        Ok(self.send(job, &prepared, report).await?.steps != 0)
    }

    /// Checks a job, and encrypts what is left to do of it. Its approval will last `valid_s` seconds. The first of
    /// two new officers takes a transaction, which keeps the key of their proposals.
    pub async fn prepare(&self, job: &Job, valid_s: u64) -> Result<Prepared, Error> {
        self.firm.host.check_version().await?;
        // The version is read first, so that any change during the checks voids the approval.
        let (host, summary) = (&self.firm.host, self.firm.summary().await?);
        let profile = match job.needs_secret() {
            true => self.firm.profile(summary.officers.reader, self.firm.address()).await?,
            false => None,
        };
        let (secret, firm_name) = match (&profile, job) {
            (Some((secrets, names)), _) => (secrets.present, names.firm.clone()),
            (None, Job::Name(_)) => (Secret::derive(host.random().as_slice()), String::new()),
            (None, _) if job.needs_secret() => return Err(Error::Unnamed),
            (None, _) => Default::default(),
        };
        let mut proposal = Proposal {
            firm: self.firm.address(),
            terms_version: summary.termsVersion,
            expires_at: host.now().await? + valid_s,
            step_gas: host.most_gas().await?,
            seed: host.random(),
            secret,
            firm_name,
            ..Proposal::default()
        };
        self.check(job).await?;
        self.vet(job).await?;
        proposal.evidence = self.evidence(job).await?;
        if let Job::Pay(payday) = job {
            proposal.carrying_gas = self.carrying_gas(payday).await?;
            proposal.asks_for_funding =
                !payday.is_held && summary.officers.approver.is_zero() && !host.only_reads();
        }
        let keyring = self.keyring(job, &[secret]).await?;
        if profile.is_some() {
            proposal.exposed = self.exposed(&keyring).await?;
        }
        if proposal.exposed.contains_key(&proposal.firm) {
            proposal.salt = match summary.officers.approver.is_zero() || host.only_reads() {
                true => Secret::derive(proposal.seed.as_slice()),
                false => self.keep_proposal_key().await?,
            };
        }
        self.plan(job, proposal, keyring).await
    }

    async fn plan(&self, job: &Job, mut proposal: Proposal, keyring: Keyring) -> Result<Prepared, Error> {
        proposal.keyring = keyring.renewed(&proposal.exposed, proposal.firm, proposal.next_secret());
        let own = self.steps(job, &proposal).await?;
        let first = if own.is_empty() { Default::default() } else { self.renewal_steps(&proposal).await? };
        let renewals = first.each_ref().map(Vec::len);
        let steps = Vec::from_iter(first.into_iter().flatten().chain(own));
        proposal.root = Tree::new(&steps).root();
        proposal.steps = steps.len().try_into().unwrap_or(u16::MAX);
        Ok(Prepared { proposal, steps, renewals })
    }

    /// Makes the steps of a proposal again. It fails unless they do just what `job` says, and can still be sent.
    pub async fn resume(&self, job: &Job, proposal: Proposal) -> Result<Prepared, Error> {
        self.firm.host.check_version().await?;
        self.vet_proposal(&proposal).await?;
        self.vet(job).await?;
        let (root, keyring) = (proposal.root, self.vet_keyring(job, &proposal).await?);
        let prepared = self.plan(job, proposal, keyring).await?;
        if prepared.proposal.root != root {
            return Err(Error::OtherProposal);
        }
        self.refuse_dead(&prepared.proposal, prepared.steps()).await?;
        Ok(prepared)
    }

    /// Signs a proposal as the second approver, if it does just what `job` says. [`describe`](Self::describe) it first.
    pub async fn countersign(&self, job: &Job, proposal: &mut Proposal) -> Result<(), Error> {
        self.resume(job, proposal.clone()).await?;
        let approver = self.firm.summary().await?.officers.approver;
        proposal.countersignature = self.firm.host.sign(approver, &self.message(proposal)).await?;
        Ok(())
    }

    /// Approves a prepared job as the employer, and returns once all of it is final. Payments are then due, and
    /// [`fund`](Self::fund) makes them paid.
    pub async fn send(
        &self,
        job: &Job,
        prepared: &Prepared,
        report: impl Fn(Progress),
    ) -> Result<Sent, Error> {
        report(Progress { done: 0, total: prepared.steps() });
        let is_held = match job {
            Job::Pay(payday) if payday.is_held => {
                self.hold(payday, prepared.steps() == 0).await.map(|()| true)?
            }
            _ => false,
        };
        let mut sent = match prepared.steps() {
            0 => Sent::default(),
            _ => self.sign_and_send(job, prepared, report).await?,
        };
        match job {
            Job::Pay(payday) => {
                sent.confirmed = self.confirm(payday, sent.confirmed, prepared.steps()).await?;
                // Another clerk may have made some of the payments meanwhile, with no hold.
                if payday.is_held && prepared.steps() != 0 && sent.payments != payday.rows.len() {
                    self.hold(payday, false).await.map_err(|it| it.after(prepared.steps()))?;
                }
            }
            Job::SetTerms(_) | Job::Roster(_) => {
                self.trim_reserves().await.map_err(|it| it.after(prepared.steps()))?
            }
            Job::NewLinks(rows) => self.confirm_links(rows).await?,
            Job::AdoptToken(_) => self.confirm_adoption().await?,
            _ => {}
        }
        if is_held || sent.steps != 0 && !prepared.proposal.countersignature.is_empty() {
            // The job is done in any case, and an approver who finds no proof is told so.
            let _ = self.leave_proof().await;
        }
        Ok(sent)
    }

    async fn sign_and_send(
        &self,
        job: &Job,
        prepared: &Prepared,
        report: impl Fn(Progress),
    ) -> Result<Sent, Error> {
        let officers = self.firm.summary().await?.officers;
        let countersignature = prepared.proposal.countersignature.clone();
        if !officers.approver.is_zero() && countersignature.is_empty() {
            return Err(Error::NeedsApprover(officers.approver));
        }
        if let (Job::Withdraw(withdrawal), false) = (job, countersignature.is_empty()) {
            // Days may have passed, and pay does not void a proposal.
            self.check_withdrawal(withdrawal).await?;
        }
        if matches!(job, Job::Officers { employer, .. } if *employer != officers.employer) {
            self.carry(&Default::default()).await?;
        }
        let signature = self.firm.host.sign(officers.employer, &self.message(&prepared.proposal)).await?;
        if let Job::Pay(payday) = job {
            self.take_deposits().await?;
            self.ready_workers(payday, prepared, None).await?;
        }
        match self.send_steps(job, prepared, [signature, countersignature], report).await {
            Err(error) => Err(self.take_back(prepared, error).await),
            sent => sent,
        }
    }

    /// Voids whatever of a proposal is not sent yet. If they are not paid out yet, it also calls off its withdrawal,
    /// and holds the payments of its file.
    pub async fn cancel(&self, proposal: &Proposal) -> Result<(), Error> {
        self.vet_firm(proposal)?;
        self.send_as_officer(Contract::cancelCall { id: self.message(proposal).digest }).await?;
        let funded: u32 = self.firm.summary().await?.fundedRuns.to();
        let runs = Vec::from_iter(
            proposal.continues.iter().filter(|&&it| it > funded).map(|&it| U24::saturating_from(it)),
        );
        if !runs.is_empty() {
            self.send_as_officer(Contract::holdCall { runs }).await.map_err(|it| it.after(1))?;
        }
        let _ = self.leave_proof().await;
        Ok(())
    }

    /// What an employer and an approver must each sign before they take office. It holds until the firm next changes.
    /// The employer's names its `reader`, and the approver's none.
    pub async fn consent(
        &self,
        employer: Address,
        approver: Option<Address>,
        reader: Option<Address>,
    ) -> Result<Message, Error> {
        self.firm.host.check_version().await?;
        let (approver, reader) = (approver.unwrap_or_default(), reader.unwrap_or_default());
        let office = PayrollOffice {
            employer,
            approver,
            reader,
            termsVersion: self.firm.summary().await?.termsVersion,
        };
        Ok(Message::new(&self.firm.host.network(), self.firm.address(), &office))
    }

    /// The firm's name.
    pub async fn name(&self) -> Result<String, Error> {
        Ok(self.own_profile().await?.1.firm)
    }

    async fn own_profile(&self) -> Result<(Lineage, Names), Error> {
        self.firm.profile(self.reader().await?, self.firm.address()).await?.ok_or(Error::Unnamed)
    }

    async fn evidence(&self, job: &Job) -> Result<Vec<Bytes>, Error> {
        match job {
            &Job::Deposit { cents: amount, ref reference, is_whole } => {
                let intent =
                    Intent { action: if is_whole { "restart" } else { "deposit" }, amount, reference };
                Ok(Vec::from_iter(self.was_booked_before_move(intent).await?.then(Bytes::new)))
            }
            Job::GrantAuditor { runs, .. } => self.carries_of_runs(runs).await,
            Job::GrantTaxes { year, workers, .. } => self.carries_of_years(*year, workers).await,
            Job::Officers { employer, approver, reader, consents } => {
                let (now, mut signatures) = (self.firm.summary().await?.officers, Vec::new());
                if (now.employer, now.approver, now.reader)
                    == (*employer, approver.unwrap_or_default(), *reader)
                {
                    return Ok(signatures);
                }
                for officer in [Some(employer), approver.as_ref()].into_iter().flatten() {
                    let message =
                        self.consent(*employer, *approver, (officer == employer).then_some(*reader)).await?;
                    signatures.push(match consents.get(officer) {
                        Some(given) => given.clone(),
                        None => self.firm.host.sign(*officer, &message).await?,
                    });
                }
                Ok(signatures)
            }
            _ => Ok(Vec::new()),
        }
    }

    fn message(&self, proposal: &Proposal) -> Message {
        Message::new(&self.firm.host.network(), self.firm.address(), &proposal.approval())
    }

    /// Makes a call that either officer may make alone, and the reader may not.
    async fn send_as_officer(&self, call: impl SolCall) -> Result<(), Error> {
        self.firm.send_as(self.firm.host.actor(), call).await.map(drop)
    }

    async fn reader(&self) -> Result<Address, Error> {
        Ok(self.firm.summary().await?.officers.reader)
    }

    async fn has_secret(&self) -> Result<bool, Error> {
        Ok(!self.firm.stored_profile(self.firm.address()).await?.secret[0].is_zero())
    }

    /// The worker that each row means. A file may have the address that was hired, or one that has recovered it.
    async fn accounts<T>(&self, rows: &[Row<T>]) -> Result<Vec<Address>, Error> {
        let owners: Vec<_> = rows.iter().map(|row| row.worker).collect();
        let accounts = self.firm.resolve(&owners).await?;
        let mut first_lines = std::collections::BTreeMap::new();
        refuse(rows.iter().zip(&accounts).map(|(row, account)| {
            (
                row,
                first_lines
                    .insert(account, row.line)
                    .map(|line| format!("is the same worker as on line {line}")),
            )
        }))?;
        Ok(accounts)
    }
}

impl Job {
    /// One call that takes no input, such as `startYear` or `closeDebt`.
    pub fn call(call: impl SolCall) -> Self {
        Self::Call(call.abi_encode().into())
    }

    /// Whoever has the secret reads every name and note, so a proposal carries it only for steps that follow from it.
    /// And an employer who cannot open it must be able to hand the firm over.
    pub(crate) fn needs_secret(&self) -> bool {
        use Job::*;
        matches!(
            self,
            Name(_)
                | Deposit { .. }
                | Carry { .. }
                | Withdraw(_)
                | Hire { .. }
                | SetTerms(_)
                | Roster(_)
                | Pay(_)
                | Reverse { .. }
        )
    }
}

/// Fails if any row has a reason, which completes a sentence that begins with its worker.
fn refuse<'a, T: 'a>(rows: impl Iterator<Item = (&'a Row<T>, Option<String>)>) -> Result<(), SheetError> {
    let bad =
        rows.filter_map(|(row, reason)| Some(Row { line: row.line, worker: row.worker, value: reason? }));
    SheetError::of_all(&bad.collect::<Vec<_>>(), |row| format!("{} {}", row.worker, row.value))
}
