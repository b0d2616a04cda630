//! Takes a batch, or a claim, from its bytes to its answer.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, UNIX_EPOCH};

use bytes::Bytes;
use tokio::time::timeout;
use tracing::debug;
use veilpay_node::{Account, Caller, Paid, Refusal};
use veilpay_protocol::shares::{Acceptance, AskShares, Claim, ClaimRefusal, FINALITY_WAIT_MS, Shares};
use veilpay_protocol::{Class, wire};

use super::service::Service;
use super::workers::payer_of;
use crate::{CheckedBatch, Findings, LookUp};

/// A stranger pays a limb for so many bytes too, and for each vote, since signatures take time even if they are wrong.
const BYTES_PER_LIMB: u64 = 128;
/// Even an empty batch costs this much.
const LIMBS_PER_BATCH: u64 = 4;
const CLAIM_QUEUE_TIMEOUT: Duration = Duration::from_secs(5);

/// After the first turn at a thread.
enum Progress {
    Answered(Shares),
    NeedsLedger(CheckedBatch, LookUp),
}

impl Service {
    pub async fn answer(self: Arc<Self>, caller: Caller, body: Bytes) -> Result<Shares, Refusal> {
        let (class, block): (Class, u64) = wire::decode(&body).map_err(Refusal::bad_call)?;
        self.wait_for(block).await;
        let (mut turn, service) = (self.workers.turn(caller, class).await, self.clone());
        let if_stranger = u64::from(turn.payer.is_none());
        let begin = move |limbs: &mut u64| {
            *limbs = LIMBS_PER_BATCH + if_stranger * body.len() as u64 / BYTES_PER_LIMB;
            let call: AskShares = veilpay_node::decode_call(&body)?;
            if !call.fits() {
                return Err(Refusal::bad_call("the batch is too large"));
            }
            *limbs += call
                .asks
                .iter()
                .map(|ask| ask.cost() + if_stranger * ask.values.votes().len() as u64)
                .sum::<u64>();
            let mut batch =
                service.checker.check(&service.ctx.sitting(), block, &call.asks, &call.accusations);
            Ok(match service.examine(&mut batch) {
                Some(look_up) => Progress::NeedsLedger(batch, look_up),
                None => Progress::Answered(service.seal(&batch)),
            })
        };
        let shares = match turn.begin(begin).await?? {
            Progress::Answered(shares) => shares,
            Progress::NeedsLedger(mut batch, look_up) => {
                let findings = self.ledger.look_up(&look_up, turn.payer, turn.class).await;
                let (service, findings) = (self.clone(), findings.inspect_err(log_failure).ok());
                let finish = move || {
                    service.conclude(&mut batch, &look_up, findings);
                    service.seal(&batch)
                };
                turn.run(finish).await?
            }
        };
        // It may have fallen behind, or halted, meanwhile.
        self.check_serving()?;
        Ok(Shares { busy_ms: turn.busy.as_millis() as u64, ..shares })
    }

    pub async fn attest(self: Arc<Self>, account: Account, claim: Claim) -> Result<Paid<Claim>, Refusal> {
        self.wait_for(claim.block).await;
        let (service, block, ask) = (self.clone(), claim.block, Arc::new(claim.ask()));
        let judge = async {
            let examine = move || {
                let mut batch = service.checker.check(&service.ctx.sitting(), block, &[ask], &[]);
                Ok((service.examine(&mut batch), batch))
            };
            let (look_up, mut batch) = account.run(examine).await?;
            if let Some(look_up) = look_up {
                let findings =
                    self.ledger.look_up(&look_up, payer_of(account.caller), Class::BestEffort).await;
                self.conclude(&mut batch, &look_up, findings.inspect_err(log_failure).ok());
            }
            Ok::<_, Refusal>(batch.claimable())
        };
        match timeout(CLAIM_QUEUE_TIMEOUT, judge).await.unwrap_or(Ok(Err(ClaimRefusal::Busy)))? {
            Ok(job) => account.reply(move || Ok(self.sealer.attest(&job, &claim))).await,
            Err(refusal) => Ok(Paid::for_free(&Err(refusal))),
        }
    }

    /// A gateway may hear of finality a moment sooner, and a refusal would cost a payslip a round trip.
    async fn wait_for(&self, block: u64) {
        let mut finalized = self.finalized.subscribe();
        _ = timeout(Duration::from_millis(FINALITY_WAIT_MS), finalized.wait_for(|it| it.number >= block))
            .await;
    }

    fn examine(&self, batch: &mut CheckedBatch) -> Option<LookUp> {
        self.judge.lock().examine(batch, &self.tally.lock(), clock())
    }

    fn conclude(&self, batch: &mut CheckedBatch, look_up: &LookUp, findings: Option<Findings>) {
        findings
            .into_iter()
            .for_each(|findings| self.judge.lock().conclude(batch, look_up, findings, clock()));
    }

    fn seal(&self, batch: &CheckedBatch) -> Shares {
        if batch.evidence().next().is_some() {
            let mut tally = self.tally.lock();
            batch.evidence().for_each(|evidence| tally.on_accusation(evidence));
            self.keep(tally.take_evidence());
        }
        let verdicts = batch.verdicts();
        let jobs: Vec<_> = verdicts.iter().flatten().collect();
        let proved = jobs.iter().filter_map(|job| match &job.ask.values.evidence {
            Acceptance::Checkpoints(paths) => Some(paths.len() as u64),
            Acceptance::Listed | Acceptance::Votes(_) => None,
        });
        self.proved.fetch_add(proved.sum(), Relaxed);
        self.asked.fetch_add(verdicts.len() as u64, Relaxed);
        self.released.fetch_add(jobs.len() as u64, Relaxed);
        let mut sealed = self.sealer.answer_all(&jobs, &mut rand::thread_rng()).into_iter();
        Shares {
            epoch: self.ctx.network.key_nodes.epoch,
            key: self.sealer.key(),
            finalized: self.judge.lock().finalized().max(batch.judged_at()),
            busy_ms: 0,
            answers: verdicts.into_iter().map(|it| it.map(|_| sealed.next().unwrap_or_default())).collect(),
        }
    }
}

fn clock() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

fn log_failure(error: &veilpay_chain::RpcError) {
    debug!(%error, "the ledger gave no answer");
}
