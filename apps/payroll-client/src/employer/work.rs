//! The most that a job takes from the firm's quota, with the proofs that come before and after its steps.

use serde::Serialize;
use ts_rs::TS;
use veilpay_payroll_rules::Rate;

use super::Employer;
use crate::{Error, Host, Job, Payday, abi::Contract, job::Inputs};

/// Operations, counted by their price.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, TS)]
#[allow(missing_docs)]
pub struct Work {
    pub adds: u64,
    pub muls: u64,
    pub inputs: u64,
}

const INPUT: Work = Work { adds: 0, muls: 0, inputs: 1 };
// `Recipe.sol`
const REGULAR: Work = Work { adds: 21, muls: 5, inputs: 1 };
const ITEMISED: Work = Work { adds: 33, muls: 8, inputs: 9 };
const BATCH: Work = Work { adds: 2, muls: 1, inputs: 0 };
// `Coverage.sol` and `Debts.sol`
const COVER_AND_INSTALMENT: Work = Work { adds: 9, muls: 6, inputs: 4 };
// `Backing.sol`. The second is for each step, which no ledger makes smaller than so many workers.
const RESERVE: Work = Work { adds: 2, muls: 0, inputs: 0 };
const RESERVES_CHARGED: Work = Work { adds: 4, muls: 1, inputs: 0 };
const LEAST_PER_STEP: usize = 4;
// `Requests.sol`. It is sent again if the last batch could not ask for the funding.
const WITNESS: Work = Work { adds: 5, muls: 1, inputs: 2 };
const CHECK: Work = Work { adds: 0, muls: 1, inputs: 0 };
/// Taking deposits in, and working out the payees' shares.
const SHARES: Work = Work { adds: 80, muls: 9, inputs: 0 };
/// For each kind of run, the parts of its withholdings that wait for a sum of several workers.
const WAITING: Work = Work { adds: 24, muls: 9, inputs: 4 };
const DUE_RUN: Work = Work { adds: 6, muls: 0, inputs: 0 };
const PAYEES: usize = 6;

impl Work {
    fn and(self, each: Self, times: usize) -> Self {
        let times = times as u64;
        Self {
            adds: self.adds + each.adds * times,
            muls: self.muls + each.muls * times,
            inputs: self.inputs + each.inputs * times,
        }
    }
}

impl<H: Host> Employer<H> {
    /// For what is left to do of a hire or a payday, up to its funding. `None` for any other job, or if nothing is left.
    pub async fn work(&self, job: &Job) -> Result<Option<Work>, Error> {
        let Some(work) = self.own_work(job).await? else { return Ok(None) };
        let keyring = self.keyring(job, &[self.own_profile().await?.0.present]).await?;
        Ok(Some(work.and(INPUT, 2 * self.exposed(&keyring).await?.len())))
    }

    /// Without the secrets that it renews.
    async fn own_work(&self, job: &Job) -> Result<Option<Work>, Error> {
        let rows = match job {
            Job::Hire { rows, .. } => rows,
            Job::Roster(roster) => &roster.hires,
            Job::Pay(payday) => return self.work_of_payday(payday).await,
            _ => return Ok(None),
        };
        let records = self.firm.workers(&self.accounts(rows).await?).await?;
        let new = Vec::from_iter(rows.iter().zip(records).filter(|(_, it)| !it.worker.isEmployed));
        let limits = new.iter().filter(|(row, _)| row.value.terms.limit.is_some()).count();
        // A salary, the halves of a secret, and perhaps a limit.
        let work = Work::default().and(INPUT, 3 * new.len() + limits);
        if new.is_empty() || self.firm.summary().await?.token.is_zero() {
            return Ok((!new.is_empty()).then_some(work));
        }
        let work =
            work.and(RESERVE, limits).and(RESERVES_CHARGED, limits.min(new.len().div_ceil(LEAST_PER_STEP)));
        match limits != 0 || self.firm.summary().await?.awaitsFunding {
            true => self.and_funding(work, &[]).await.map(Some),
            false => Ok(Some(work)),
        }
    }

    async fn work_of_payday(&self, payday: &Payday) -> Result<Option<Work>, Error> {
        let (firm, accounts) = (&self.firm, self.accounts(&payday.rows).await?);
        let rows = payday.rows.iter().zip(firm.standings(&payday.period, &accounts).await?).zip(accounts);
        let due = rows.filter(|((_, standing), _)| standing.daysPaid == 0);
        let (are_itemised, accounts): (Vec<_>, Vec<_>) =
            due.map(|((row, _), account)| (row.value.amounts.is_itemised(), account)).unzip();
        if accounts.is_empty() {
            return Ok(None);
        }
        let mut debtors = Vec::from_iter(firm.workers(&accounts).await?.into_iter().zip(&are_itemised));
        let own_nets =
            debtors.iter().filter(|(it, is_itemised)| **is_itemised && !it.worker.limit.is_zero()).count();
        debtors.retain(|(it, _)| it.worker.advances != 0);
        let net_rate = firm.summary().await?.rates.net();
        let covers = Vec::from_iter(debtors.iter().map(|(it, _)| Contract::shareCoveredCall {
            pay: it.salary,
            limit: it.worker.drawnUnder,
            netRate: net_rate,
        }));
        let covers = debtors.iter().zip(firm.view_each(covers.into_iter()).await?);
        let unproved = covers.filter(|&((it, is_itemised), share)| {
            **is_itemised || share.saturating_to::<u16>().min(it.worker.shareOwed) < Rate::WHOLE.0
        });
        let itemised = are_itemised.iter().filter(|&&it| it).count();
        let work = Work::default().and(REGULAR, accounts.len() - itemised).and(ITEMISED, itemised);
        let batches =
            [accounts.len() - itemised, itemised].map(|it| it.div_ceil(LEAST_PER_STEP)).iter().sum();
        let work = work.and(BATCH, batches).and(INPUT, own_nets).and(COVER_AND_INSTALMENT, unproved.count());
        // A repayment may free a reserve.
        let work =
            work.and(RESERVE, debtors.len()).and(RESERVES_CHARGED, debtors.len().div_ceil(LEAST_PER_STEP));
        self.and_funding(work, &are_itemised).await.map(Some)
    }

    /// A backed firm shows its reserves, and the sums of each kind of run that is due.
    async fn and_funding(&self, work: Work, are_itemised: &[bool]) -> Result<Work, Error> {
        let (summary, work) = (self.firm.summary().await?, work.and(CHECK, 1));
        if summary.token.is_zero() {
            return Ok(work.and(WITNESS, 1));
        }
        let due_runs: usize = (summary.runs - summary.fundedRuns).to();
        let has = |is_itemised| usize::from(due_runs != 0 || are_itemised.contains(&is_itemised));
        Ok(work
            .and(WITNESS, 2 + has(false) + PAYEES * has(true))
            .and(WAITING, has(false) + has(true))
            .and(SHARES, 1)
            .and(DUE_RUN, due_runs))
    }
}
