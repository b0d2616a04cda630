//! Holding a pay file against the runs that the ledger already has.

use alloy_primitives::U256;
use alloy_sol_types::SolEvent;
use serde_json::json;
use veilpay_chain::Tag;

use super::Employer;
use crate::{
    Cents, Error, FingerprintKey, Rejection,
    contract::{self, PayFile, Payroll, Run},
    rejection::BLOCKS_PER_QUERY,
    sheet::{Problem, Row, SheetError},
};

/// How many of the latest runs are searched for a file. Two years of weekly pay.
const RUNS_SEARCHED: u32 = 104;

impl Employer {
    /// Fails if beginning `run` would pay again what an earlier run paid from this file, or may have.
    ///
    /// A firm without bonuses has the same file every month, so whether that is meant is for a person to say.
    pub async fn refuse_repeat(&self, run: u32, rows: &[Row<Cents>]) -> Result<(), Error> {
        self.wait_for_earlier_transactions().await?;
        let (key, latest) = (self.fingerprint_key(), self.latest_run().await?);
        if run <= latest {
            return Ok(());
        }
        let recent =
            self.firm.view_final(Payroll::recentRunsCall { count: U256::from(RUNS_SEARCHED) }).await?;
        let runs: Vec<(u32, Run)> = recent.numbers.into_iter().zip(recent.records).collect();
        runs.iter().try_for_each(|(run, record)| refuse_unfinished(*run, record))?;
        for (earlier, record) in runs.iter().filter(|(_, record)| !record.isAbandoned) {
            if record.fingerprint == key.pay_file(*earlier, rows).fingerprint {
                return Err(Error::FileOfRun { run: *earlier, paid: record.workersPaid, size: record.size });
            }
        }

        // What is left of an abandoned run is paid from another file, which must not name those whom it paid last.
        let doubt = |&(run, ref record): &(u32, Run)| match record.isAbandoned {
            true => Some("which was abandoned"),
            false => (run == latest && !key.made(run, record.fingerprint))
                .then_some("whose file this key cannot recognize"),
        };
        let searched = runs.iter().rposition(|run| doubt(run).is_some()).map_or(0, |oldest| oldest + 1);
        let (mut rest, mut problems) = (rows.to_vec(), Vec::new());
        for earlier @ &(run, _) in &runs[..searched] {
            let (paid, others) =
                self.partition(&rest, |workers| Payroll::arePaidCall { run, workers }).await?;
            rest = others;
            let Some(doubt) = doubt(earlier) else { continue };
            let problem = |row: &Row<Cents>| Problem {
                line: row.line,
                reason: format!("{} was paid in run {run}, {doubt}", row.worker),
            };
            problems.extend(paid.iter().map(problem));
        }
        problems.sort_by_key(|problem| problem.line);
        if problems.is_empty() { Ok(()) } else { Err(Error::PaidBefore(SheetError(problems))) }
    }

    /// Ends an unfinished run for good, so that another can begin. Gives the run as it was left.
    pub async fn abandon(&self, run: u32) -> Result<Run, Error> {
        let record = || self.firm.view_final(Payroll::runOfCall { run });
        let is_done = || async { Ok(record().await?.isAbandoned) };
        self.transact_unless(is_done, Payroll::abandonRunCall { run }).await?;
        record().await
    }

    /// The run as it stands, unless `file` may not go on with it. The contract checks the same for each batch.
    pub(super) async fn run_to_pay(&self, run: u32, file: &PayFile) -> Result<Run, Error> {
        let record = self.firm.view_final(Payroll::runOfCall { run }).await?;
        if record.workersPaid != 0 && record.fingerprint != file.fingerprint {
            return Err(Error::RunOfAnotherFile(run));
        }
        if record.isAbandoned {
            return Err(Error::RunAbandoned(run));
        }
        let latest = self.latest_run().await?;
        if run < latest && record.workersPaid < file.size {
            return Err(Error::RunSuperseded { run, latest });
        }
        if run > latest {
            refuse_unfinished(latest, &self.firm.view_final(Payroll::runOfCall { run: latest }).await?)?;
        }
        Ok(record)
    }

    /// Those of the batches that the run already has.
    pub(super) async fn rejections_so_far(&self, run: u32, record: &Run) -> Result<Vec<Rejection>, Error> {
        let (rpc, payroll, mut found) = (self.firm.rpc(), self.firm.address(), Vec::new());
        if record.workersPaid == 0 {
            return Ok(found);
        }
        let last = rpc.header(Tag::Finalized).await?.number;
        for first in (record.startedAt.into()..=last).step_by(BLOCKS_PER_QUERY as usize) {
            let blocks = [first, last.min(first + BLOCKS_PER_QUERY - 1)];
            let topics = [Payroll::BatchPaid::SIGNATURE_HASH, U256::from(run).into()];
            for batch in self.firm.locate(blocks, json!(topics)).await? {
                found.extend(self.firm.rejections_of(&batch).await?);
                let mut totals = contract::events::<Payroll::BatchPaid>(payroll, [&batch.log]);
                if totals.any(|totals| totals.workersPaid >= record.workersPaid) {
                    return Ok(found);
                }
            }
        }
        Err(Error::Ledger(veilpay_chain::RpcError::Missing))
    }

    /// The block in which the latest run began, or 0 if it is unfinished. A script that funds and then pays may be
    /// starting over, to finish it.
    pub(super) async fn start_of_finished_run(&self) -> Result<u64, Error> {
        let record = self.firm.view_final(Payroll::runOfCall { run: self.latest_run().await? }).await?;
        Ok(if record.is_unfinished() { 0 } else { record.startedAt.into() })
    }

    pub(super) fn fingerprint_key(&self) -> FingerprintKey {
        FingerprintKey::new(&self.identity, self.firm.client.network().chain_id, self.firm.address())
    }

    async fn latest_run(&self) -> Result<u32, Error> {
        Ok(self.firm.rpc().call(self.firm.address(), &Payroll::latestRunCall {}, Tag::Finalized).await?)
    }
}

fn refuse_unfinished(run: u32, record: &Run) -> Result<(), Error> {
    match record.is_unfinished() {
        true => Err(Error::RunUnfinished { run, paid: record.workersPaid, size: record.size }),
        false => Ok(()),
    }
}
