//! Showing a second approver what it is about to sign.
//!
//! The employer is the one whom the approver checks, so none of the figures is its word. The approver makes the steps
//! again, and reads the salaries, the names and a reversed payment from the ledger. The employer only has them granted.

use std::collections::BTreeMap;

use alloy_primitives::{Address, B256};
use alloy_sol_types::SolCall;
use serde::{Deserialize, Serialize};
use serde_json::json;
use ts_rs::TS;
use veilpay_payroll_rules::{Cents, Roster};

use super::{Employer, ProposalFile, ProposalState, ProposalStatus};
use crate::{
    Amounts, Check, Description, Error, Facts, Host, Job, Lines, Names, Order, PayPeriod, PaymentId,
    Prepared, Proposal, WorkerFacts,
    abi::{Contract, Contract::ContractErrors as Refusal, Payment, Run},
    firm::in_parallel,
    job::Inputs,
    lineage::Lineage,
    secret::Secret,
};

/// Each takes up to four grants.
const WORKERS_PER_CALL: usize = 50;

/// A proposal, as an officer is shown it.
#[derive(Serialize, TS)]
#[allow(missing_docs)]
pub struct Examined {
    pub status: ProposalStatus,
    /// Only while it can be sent.
    pub contents: Option<Contents>,
}

/// What a proposal does.
#[derive(Serialize, TS)]
#[allow(missing_docs)]
pub struct Contents {
    pub order: Order,
    /// Checked against its steps and the ledger.
    pub description: Description,
    /// Only the employer's word: it may have left some out.
    pub checks: Vec<Check>,
}

/// The encrypted figures that a job's description rests on.
#[derive(Default)]
struct Grounds {
    /// Each worker's salary and limit. One that does not matter is zero.
    terms: BTreeMap<Address, [B256; 2]>,
    /// The first of the period that the salaries are for, unless they are the present ones.
    day: Option<u16>,
    reversed: Option<Reversed>,
}

struct Reversed {
    run: Run,
    index: u16,
    payment: Payment,
    inputs: Vec<B256>,
    salary: B256,
}

impl<H: Host> Employer<H> {
    /// Makes the file for the second approver, and has that granted the figures which the order rests on. That takes a
    /// transaction for every 50 workers whose terms are new to it.
    pub async fn propose(
        &self,
        order: &Order,
        prepared: &Prepared,
        checks: Vec<Check>,
    ) -> Result<ProposalFile, Error> {
        let job = self.under_accounts(order.clone().job()?).await?;
        let approver = self.firm.summary().await?.officers.approver;
        self.share(&self.grounds(&job, prepared).await?, approver).await?;
        let name_keys = if job.needs_secret() { BTreeMap::new() } else { self.name_keys(&job).await? };
        self.seal_proposal(&Proposal { checks, name_keys, ..prepared.proposal.clone() }, &json!(order)).await
    }

    /// Gives the proposal in a file, and its order. `key` is as for [`open_proposal`](Self::open_proposal).
    pub async fn open_order(
        &self,
        file: &ProposalFile,
        key: Option<Address>,
    ) -> Result<(Proposal, Order), Error> {
        let (proposal, written) = self.open_proposal(file, key).await?;
        match Order::deserialize(&written) {
            // Or it could hold more than is shown.
            Ok(order) if json!(order) == written => Ok((proposal, order)),
            _ => Err(Error::NoOrder),
        }
    }

    /// Says what has become of a proposal, and what it does if it can still be sent.
    pub async fn examine(&self, file: &ProposalFile, key: Option<Address>) -> Result<Examined, Error> {
        let status = self.status_of(file).await?;
        if ![ProposalState::Open, ProposalState::Begun].contains(&status.state) {
            return Ok(Examined { status, contents: None });
        }
        let contents = async {
            let (proposal, order) = self.open_order(file, key).await?;
            let description = self.describe(&order.clone().job()?, &proposal, key).await?;
            Ok(Contents { order, description, checks: proposal.checks })
        };
        match contents.await {
            Err(Error::OtherProposal | Error::ProposalSpent | Error::ProposalCancelled) => {
                Ok(Examined { status: self.status_of(file).await?.unfit(), contents: None })
            }
            contents => Ok(Examined { status, contents: Some(contents?) }),
        }
    }

    /// What a proposal does. It fails unless that is just what `job` says, and unless `key` can check every figure.
    pub async fn describe(
        &self,
        job: &Job,
        proposal: &Proposal,
        key: Option<Address>,
    ) -> Result<Description, Error> {
        let (job, key) = (self.under_accounts(job.clone()).await?, key.unwrap_or(self.firm.host.reader()));
        let prepared = self.resume(&job, proposal.clone()).await?;
        // The approver is later told by this count whether anything was sent.
        if proposal.steps != prepared.proposal.steps && self.is_approver().await? {
            return Err(Error::OtherProposal);
        }
        let grounds = self.grounds(&job, &prepared).await?;
        self.share(&grounds, key).await?;
        let salary = grounds.reversed.as_ref().map(|it| it.salary);
        let cents =
            self.firm.open_terms(key, grounds.terms.values().flatten().copied().chain(salary)).await?;
        let reversed = match &grounds.reversed {
            Some(Reversed { run, inputs, salary, .. }) => {
                let amounts = Amounts::from_inputs(&self.firm.open_list(key, inputs).await?);
                Some((PayPeriod::of(run), Lines::of(&amounts, cents[salary], &run.rates)))
            }
            None => None,
        };

        let accounts = self.firm.resolve(&job.workers()).await?;
        let names = self.names_of(&accounts, &prepared.proposal).await?;
        let workers = accounts.iter().zip(names).zip(self.are_done(&job, &prepared).await?);
        let workers = workers.map(|((account, names), is_done)| {
            let [salary, limit] =
                grounds.terms.get(account).map_or([Cents(0); 2], |it| it.map(|it| cents[&it]));
            WorkerFacts { is_done, name: names.worker, number: names.number, salary, limit }
        });
        let facts = Facts { rates: self.firm.summary().await?.rates, workers: workers.collect(), reversed };
        // The version held before all this was read, too. So these are the terms under which the steps take effect.
        self.vet_proposal(proposal).await?;
        let mut description = job.describe(&facts)?;
        if let Job::Call(call) = &job
            && let Ok(start) = Contract::startYearCall::abi_decode(call)
            && let Some(doubt) = self.firm.doubt_about_year(start.next).await?
        {
            description.words += &format!(" Note that {doubt}.");
        }
        Ok(description)
    }

    pub(super) async fn is_approver(&self) -> Result<bool, Error> {
        Ok(self.firm.summary().await?.officers.approver == self.firm.host.actor())
    }

    /// Names each worker by the address that was hired, which no recovery changes between two looks.
    async fn under_accounts(&self, mut job: Job) -> Result<Job, Error> {
        let named = job.addressees_mut();
        let accounts = self.firm.resolve(&Vec::from_iter(named.iter().map(|it| **it))).await?;
        named.into_iter().zip(accounts).for_each(|(worker, account)| *worker = account);
        Ok(job)
    }

    /// For each of the job's workers, whether its steps leave that one out.
    async fn are_done(&self, job: &Job, prepared: &Prepared) -> Result<Vec<bool>, Error> {
        let workers = job.workers();
        match job {
            // Pay does not change the terms, so only the steps themselves tell.
            Job::Pay(_) => {
                let paid = prepared.payments();
                let are_done = Vec::from_iter(workers.iter().map(|it| !paid.contains_key(it)));
                let has_all = are_done.iter().filter(|is_done| !**is_done).count() == paid.len();
                has_all.then_some(are_done).ok_or(Error::OtherProposal)
            }
            Job::Hire { .. } | Job::Dismiss(_) => {
                let records = self.firm.workers(&workers).await?.into_iter();
                Ok(records.map(|it| it.worker.isEmployed == matches!(job, Job::Hire { .. })).collect())
            }
            Job::Roster(_) => {
                let mut are_done = Vec::new();
                for part in job.parts() {
                    are_done.extend(Box::pin(self.are_done(&part, prepared)).await?);
                }
                Ok(are_done)
            }
            _ => Ok(vec![false; workers.len()]),
        }
    }

    async fn grounds(&self, job: &Job, prepared: &Prepared) -> Result<Grounds, Error> {
        let (accounts, wanted): (Vec<_>, Vec<_>) = match job {
            Job::Pay(payday) if payday.period.off_cycle.is_none() => {
                let regular = prepared.payments().into_iter().filter(|(_, it)| !it.is_itemised);
                let accounts = Vec::from_iter(regular.map(|(account, _)| account));
                let standings = self.firm.standings(&payday.period, &accounts).await?;
                let terms = accounts.into_iter().zip(standings.iter().map(|it| [it.salary, B256::ZERO]));
                return Ok(Grounds {
                    terms: terms.collect(),
                    day: Some(payday.period.encode()?.first),
                    reversed: None,
                });
            }
            Job::SetTerms(rows) | Job::Roster(Roster { changes: rows, .. }) => rows
                .iter()
                .map(|it| {
                    (
                        it.worker,
                        [it.value.salary.is_some() || it.value.raise.is_some(), it.value.limit.is_some()],
                    )
                })
                .unzip(),
            &Job::Reverse { worker, payment, .. } => {
                return Ok(Grounds {
                    reversed: Some(self.reversed(worker, payment).await?),
                    ..Grounds::default()
                });
            }
            _ => Default::default(),
        };
        let handles = self.firm.workers(&accounts).await?.into_iter().zip(wanted).map(|(it, wanted)| {
            std::array::from_fn(|at| if wanted[at] { [it.salary, it.worker.limit][at] } else { B256::ZERO })
        });
        Ok(Grounds { terms: accounts.into_iter().zip(handles).collect(), ..Grounds::default() })
    }

    async fn reversed(
        &self,
        account: Address,
        id @ PaymentId { run, index }: PaymentId,
    ) -> Result<Reversed, Error> {
        let firm = &self.firm;
        if run <= firm.summary().await?.fundedRuns.to() {
            return Err(Error::Refused(Refusal::NotDue((alloy_primitives::aliases::U24::from(run),).into())));
        }
        let ((payment, inputs), standing, run) =
            futures::try_join!(firm.resubmitted(account, id), firm.standing_of(account, id), firm.run(run))?;
        Ok(Reversed { run, index, payment, inputs, salary: standing.salary })
    }

    /// Has `key` granted all of these. The approver can only pass on what it was granted itself.
    async fn share(&self, grounds: &Grounds, key: Address) -> Result<(), Error> {
        let (terms, reversed) = self.hidden(grounds, key).await?;
        if terms.is_empty() && reversed.is_none() {
            return Ok(());
        }
        let approver = self.firm.summary().await?.officers.approver;
        let is_approver = self.firm.host.actor() == approver;
        if is_approver && !matches!(self.hidden(grounds, approver).await?, (terms, None) if terms.is_empty())
        {
            return Err(Error::FiguresNotShared);
        }
        if let Some(Reversed { index, payment, .. }) = reversed {
            let call = Contract::sharePaymentCall { index: *index, payment: payment.clone(), key };
            return if is_approver {
                self.send_as_officer(call).await
            } else {
                self.send_as_insider(call).await
            };
        }
        let (with_limits, others): (Vec<_>, Vec<_>) =
            terms.iter().partition(|it| !grounds.terms[*it][1].is_zero());
        let calls = [(with_limits, true), (others, false)].into_iter().flat_map(|(accounts, has_limits)| {
            let call = |some: &[Address]| Contract::shareTermsCall {
                accounts: some.to_vec(),
                day: grounds.day.unwrap_or(u16::MAX),
                hasLimits: has_limits,
                key,
            };
            Vec::from_iter(accounts.chunks(WORKERS_PER_CALL).map(call))
        });
        let sender = self.firm.host.sender();
        if sender == self.firm.host.actor() || !is_approver && sender == self.reader().await? {
            return in_parallel(calls.map(|call| self.firm.send(call))).await.map(drop);
        }
        // Each is a signed call, and those take their turns.
        for call in calls {
            self.send_as_officer(call).await?;
        }
        Ok(())
    }

    /// Those of them that `key` cannot open.
    async fn hidden<'a>(
        &self,
        grounds: &'a Grounds,
        key: Address,
    ) -> Result<(Vec<Address>, Option<&'a Reversed>), Error> {
        let terms = grounds.terms.iter().flat_map(|(&account, handles)| handles.map(|it| (account, it)));
        let terms = Vec::from_iter(terms.filter(|(_, it)| !it.is_zero()));
        let hidden = self.firm.hidden_terms(key, &Vec::from_iter(terms.iter().map(|it| it.1))).await?;
        let mut accounts = Vec::from_iter(terms.iter().filter(|(_, it)| hidden.contains(it)).map(|it| it.0));
        accounts.dedup();
        let lists = grounds.reversed.iter().flat_map(|it| [it.inputs.clone(), vec![it.salary]]);
        let granted = self.firm.have_granted(key, lists.filter(|it| !it[0].is_zero())).await?;
        Ok((accounts, grounds.reversed.as_ref().filter(|_| granted.contains(&false))))
    }

    /// For a job whose proposal lacks the firm's secret: the secrets of just the profiles of its workers.
    async fn name_keys(&self, job: &Job) -> Result<BTreeMap<Address, Secret>, Error> {
        let accounts = self.firm.resolve(&job.workers()).await?;
        if accounts.is_empty() {
            return Ok(BTreeMap::new());
        }
        let secrets = self.own_profile().await?.0;
        let profiles =
            self.firm.view_list(&accounts, |accounts| Contract::profilesOfCall { accounts }).await?;
        let keys = accounts
            .iter()
            .zip(profiles)
            .filter_map(|(&account, it)| Some((account, secrets.open_worker(account, &it.text)?.0.present)));
        Ok(keys.collect())
    }

    /// As the ledger has them. A wrong secret opens nothing, so the employer can withhold a name, but not forge one.
    async fn names_of(&self, accounts: &[Address], on: &Proposal) -> Result<Vec<Names>, Error> {
        let profiles =
            self.firm.view_list(accounts, |accounts| Contract::profilesOfCall { accounts }).await?;
        let names = accounts.iter().zip(profiles).map(|(account, it)| match on.name_keys.get(account) {
            Some(&key) => Lineage::open(key, &it.text),
            None => on.keyring.firm.open_worker(*account, &it.text),
        });
        Ok(names.map(|it| it.unwrap_or_default().1).collect())
    }
}
