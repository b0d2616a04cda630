//! Finding the names of the periods that a firm has paid.
//!
//! The contract maps a name to its period, and cannot list the names. Each stands in the transaction that began its
//! period. What is read there counts only once the final state confirms it, so the block's hash is not needed.

use alloy_primitives::{Address, B256, Bytes, U256};
use alloy_sol_types::{SolCall, SolEvent};
use futures::{StreamExt, TryStreamExt, stream};
use serde::Deserialize;
use serde_json::json;
use veilpay_chain::{RpcError, Tag, until_found};
use veilpay_payroll_client::TxLog;
use veilpay_payroll_rules::{EarlierPeriod, Period, PeriodName};

use super::{
    Firm, RECORDS_PER_QUERY, REQUESTS_IN_FLIGHT,
    contract::{Payroll, Run, events},
};
use crate::{Error, error::is_lost};

#[derive(Deserialize)]
struct Transaction {
    input: Bytes,
}

impl Firm {
    /// The periods that it has paid, or begun to.
    pub async fn periods(&self) -> Result<Vec<EarlierPeriod>, Error> {
        self.earlier_periods(&self.history().await?, None).await
    }

    /// The runs that were named for just these days. With a worker, only those that paid it.
    pub async fn runs_for(&self, days: Period, worker: Option<Address>) -> Result<Vec<u32>, Error> {
        let (runs, year, mut found) =
            (self.history().await?, self.view_final(Payroll::yearCall {}).await?, Vec::new());
        let mut periods = self.earlier_periods(&runs, Some(&days.name().to_string())).await?;
        periods.retain(|it| it.dates(year) == Some(days));
        for (run, record) in runs {
            if periods.iter().any(|it| it.run == record.period(run))
                && match worker {
                    Some(worker) => self.has_paid(worker, Some(run)).await?,
                    None => true,
                }
            {
                found.push(run);
            }
        }
        Ok(found)
    }

    /// Whether it has paid a worker in this run, or else in any.
    pub async fn has_paid(&self, account: Address, run: Option<u32>) -> Result<bool, Error> {
        Ok(match run {
            Some(run) => self.view_final(Payroll::arePaidCall { run, workers: vec![account] }).await?[0],
            None => self.view_final(Payroll::workerOfCall { account }).await?.paidAt != 0,
        })
    }

    /// The periods of `runs`. If a name cannot be read, the contract is asked about those that `typed` could clash with.
    pub(super) async fn earlier_periods(
        &self,
        runs: &[(u32, Run)],
        typed: Option<&str>,
    ) -> Result<Vec<EarlierPeriod>, Error> {
        let (has_names, old_year) = tokio::try_join!(
            self.view_final(Payroll::namesPeriodsCall {}),
            self.view_final(Payroll::lastRunOfOldYearCall {})
        )?;
        let firsts = runs.iter().filter(|(run, record)| record.period(*run) == *run);
        let firsts: Vec<_> = firsts.map(|(run, record)| (*run, record.paidAt)).collect();
        let periods = stream::iter(firsts).map(|(run, paid_at)| async move {
            let name = match if has_names { self.name_of(run, paid_at).await } else { Ok(None) } {
                Err(error) if is_lost(&error) => None,
                name => name?,
            };
            Ok::<_, Error>(EarlierPeriod { run, name, is_of_this_year: run > old_year, paid: Vec::new() })
        });
        let mut periods: Vec<_> = periods.buffered(REQUESTS_IN_FLIGHT).try_collect().await?;

        if let Some(typed) = typed.filter(|_| has_names && periods.iter().any(|it| it.name.is_none())) {
            let mut guesses = typed.parse().map(Period::spellings).unwrap_or_default();
            guesses.extend(typed.trim().parse::<PeriodName>());
            for names in guesses.chunks(RECORDS_PER_QUERY) {
                let calls: Vec<_> =
                    names.iter().map(|name| Payroll::periodNamedCall { name: name.0 }).collect();
                let runs = self.rpc().call_each(self.address(), &calls, Tag::Finalized).await?;
                for (&name, run) in names.iter().zip(runs) {
                    periods.iter_mut().filter(|it| it.run == run).for_each(|it| it.name = Some(name));
                }
            }
        }
        Ok(periods)
    }

    /// Goes back from the run's last batch, in `block`, since whoever resumes a run need not repeat its name.
    async fn name_of(&self, run: u32, mut block: u32) -> Result<Option<PeriodName>, RpcError> {
        let (rpc, firm) = (self.rpc(), self.address());
        let topics = [Payroll::BatchPaid::SIGNATURE_HASH, B256::from(U256::from(run))];
        while block != 0 {
            let height = format!("{block:#x}");
            let filter =
                json!([{ "address": firm, "fromBlock": height, "toBlock": height, "topics": topics }]);
            let batches = until_found(|| async {
                let batches: Vec<TxLog> = rpc.request("eth_getLogs", filter.clone()).await?;
                if batches.is_empty() { Err(RpcError::Missing) } else { Ok(batches) }
            });
            let first = batches.await?.swap_remove(0);
            let read = || rpc.request("eth_getTransactionByHash", json!([first.transaction_hash]));
            let Transaction { input } = until_found(read).await?;
            let name =
                Payroll::payFromFileCall::abi_decode(&input).map_or(B256::ZERO, |it| it.start.periodName);
            if !name.is_zero()
                && rpc.call(firm, &Payroll::periodNamedCall { name }, Tag::Finalized).await? == run
            {
                return Ok(Some(PeriodName(name)));
            }
            let mut earlier = events::<Payroll::BatchPaid>(firm, [&first.log]).map(|it| it.previousPaidAt);
            block = earlier.find(|&earlier| earlier < block).ok_or(RpcError::Missing)?;
        }
        Ok(None)
    }
}
