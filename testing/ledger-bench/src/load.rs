//! The timed part: every worker is paid once.

use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::B256;
use alloy_sol_types::SolEvent;
use anyhow::{Context, Result, ensure};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};
use veilpay_payroll_client::abi::{self, Contract::Posted, Period};
use veilpay_payroll_client::{Step, bindings};

use crate::firms::Batch;
use crate::followers::Followers;

/// Flat out, so many payments wait at once: more than two blocks hold.
const IN_FLIGHT: usize = 40_000;
const JANUARY_2027: Period = Period { first: 20_819, last: 20_849, offCycle: B256::ZERO };

pub struct Outcome {
    pub payments: usize,
    pub payments_per_s: f64,
    /// For each payment, from when it was due until its block appeared.
    pub waits_s: Vec<f64>,
    pub gas: u64,
}

/// With a `rate`, each batch is due at its time, whatever became of those before. Fails unless everyone is paid.
pub async fn pay(
    batches: Vec<Batch>,
    rate: Option<f64>,
    tip_wei: u128,
    followers: &Followers,
) -> Result<Outcome> {
    let in_flight = Arc::new(Semaphore::new(rate.map_or(IN_FLIGHT, |_| Semaphore::MAX_PERMITS)));
    let (start, mut payments, mut tasks) = (Instant::now(), 0, JoinSet::new());
    for Batch { firm, terms_version, workers } in batches {
        let permit = in_flight.clone().acquire_many_owned(workers.len() as u32).await?;
        let due =
            rate.map_or_else(Instant::now, |rate| start + Duration::from_secs_f64(payments as f64 / rate));
        if due > Instant::now() {
            sleep_until(due).await;
        }
        payments += workers.len();
        tasks.spawn(async move {
            let inputs = firm.batch_noise(bindings::batch(&JANUARY_2027, &workers), workers.len());
            let batch = abi::Batch::regular(JANUARY_2027, 1, workers.clone(), inputs);
            // One approval for a whole run would need all of the run's inputs in memory.
            let step = Step::pay(batch, None);
            let tx = firm.approve(terms_version, &[step]).remove(0);
            let receipt = firm.employer.send(tx.tip_at_least(tip_wei)).await?.included().await?;
            drop(permit);
            let paid = receipt.logs.iter().filter(|log| log.address == firm.address);
            let paid =
                paid.filter_map(|log| Posted::decode_log_data(&log.data).ok()).map(|paid| paid.account);
            ensure!(
                paid.eq(workers.iter().copied()),
                "{} paid other workers than it named",
                receipt.transaction
            );
            Ok((receipt.block.number, due, workers.len(), receipt.gas_used))
        });
    }

    let mut landed = tasks.join_all().await.into_iter().collect::<Result<Vec<_>>>()?;
    landed.sort_unstable();
    let mut waits_s = Vec::with_capacity(payments);
    for &(height, due, count, _) in &landed {
        waits_s.extend(std::iter::repeat_n((followers.seen_at(height).await? - due).as_secs_f64(), count));
    }
    // The first and the last block had only a part of their interval. Flat out, the last tenth has too few senders left.
    let (counted, mut so_far) = (if rate.is_some() { payments } else { payments / 10 * 9 }, 0);
    let last = landed.iter().find(|it| {
        so_far += it.2;
        so_far >= counted
    });
    let (last, first) = (last.context("no load")?.0, landed[0].0);
    ensure!(last > first + 1, "the run is too short to have a rate");
    let whole: usize = landed.iter().filter(|it| first < it.0 && it.0 < last).map(|it| it.2).sum();
    let took = followers.seen_at(last - 1).await? - followers.seen_at(first).await?;
    let gas = landed.iter().map(|it| it.3).sum();
    Ok(Outcome { payments, payments_per_s: whole as f64 / took.as_secs_f64(), waits_s, gas })
}
