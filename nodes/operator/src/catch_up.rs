//! The IO of [`CatchUp`](veilpay_scheduler::CatchUp), apart from the [adopter](crate::adopter): where to start, the
//! operands that new work lacks, and the blocks that were skipped.

use std::{
    convert::Infallible,
    sync::{Arc, atomic::Ordering},
    time::{Duration, Instant},
};

use anyhow::Result;
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use tokio::{task::spawn_blocking, time::sleep};
use veilpay_chain::{FollowError, RpcError, Tag};
use veilpay_protocol::{
    BatchId, Block, BlockId, Tier,
    wire::{AskOperands, AskSettled, Call},
};
use veilpay_scheduler::{Archive, CheckedOperands, Computed, Engine, OfferedOperands, OldBlock, StartSurvey};

use crate::{Operator, checkpoints::final_roots, command::Command, read_ahead::ReadAhead, store::Store};

const POLL: Duration = Duration::from_millis(100);
/// A silent peer can add this much to a start.
const SURVEY_TIMEOUT: Duration = Duration::from_secs(1);
const OPERANDS_PATIENCE: Duration = Duration::from_secs(5);
/// A ledger that is up, and has given no wanted block for this long, has lost them or the disk that they are on.
const MISSED_AFTER: Duration = Duration::from_secs(5);

/// Halts if the ledger has lost a final block whose results the store may hold. The follower cannot tell, since it
/// resumes after the last checkpoint, which may be much older. Returns that block's number.
pub async fn check_last_final(operator: &Operator, ours: Option<BlockId>) -> Result<u64> {
    let Some(ours) = ours else { return Ok(0) };
    let found = until_answered(|| operator.rpc.final_header(ours.number)).await.hash;
    if found != ours.hash {
        return Err(operator.ctx.halt(FollowError::FinalityViolated { ours, found }).into());
    }
    Ok(ours.number)
}

/// Returns the block to follow the ledger after. `engine` is told to skip those between `own` and that.
pub async fn choose_start(
    operator: &Operator,
    engine: &mut Engine<Store>,
    own: Option<BlockId>,
) -> Result<Option<BlockId>> {
    let Operator { rpc, ctx, .. } = operator;
    let settled = own.map_or(ctx.network.deployed_at.saturating_sub(1), |block| block.number);
    let finalized = until_answered(|| rpc.header(Tag::Finalized)).await.number;
    let mut survey = StartSurvey::new(&ctx.network, settled, finalized);
    let surveyed = ask_peers(operator, &mut survey).await;
    operator.surveyed.store(surveyed, Ordering::Relaxed);
    let number = survey.start(surveyed);
    if number == settled {
        return Ok(own);
    }
    // A disk that contradicts the ledger is left to the follower, which raises the alarm.
    if own.is_some() && own != Some(until_answered(|| rpc.final_header(settled)).await.id()) {
        return Ok(own);
    }
    let (start, unrecorded) =
        (until_answered(|| rpc.final_header(number)).await, engine.unrecorded_batches());
    engine.skip(settled + 1..=number, &until_answered(|| final_roots(operator, &unrecorded)).await)?;
    engine.hurry_after(surveyed);
    tracing::info!(settled = surveyed, from = settled + 1, through = number, "leaving old blocks for later");
    Ok(Some(start.id()))
}

async fn ask_peers(operator: &Operator, survey: &mut StartSurvey) -> u64 {
    loop {
        let pause = sleep(SURVEY_TIMEOUT);
        let peers = operator.peers.iter().enumerate();
        let mut replies: FuturesUnordered<_> =
            peers.map(async |(index, peer)| (index, peer.call(&AskSettled, SURVEY_TIMEOUT).await)).collect();
        while let Some((peer, reply)) = replies.next().await {
            if reply.is_ok_and(|settled| survey.on_claim(peer, settled)) {
                break;
            }
        }
        let Some(start) = survey.end_round() else {
            pause.await;
            continue;
        };
        for claim in survey.passed_over(start) {
            if until_answered(|| lacks_checkpoint(operator, claim + 1)).await {
                return claim;
            }
        }
        return start;
    }
}

/// Whether this final block has covered work, and no final checkpoint of it.
async fn lacks_checkpoint(operator: &Operator, number: u64) -> Result<bool, RpcError> {
    let block = operator.rpc.final_block(number, operator.ctx.network.contracts, operator.scope()).await?;
    let has_work = block.batch(Tier::Covered).next().is_some();
    Ok(has_work && final_roots(operator, &[BatchId::new(number, Tier::Covered)]).await?.is_empty())
}

/// What it tells a peer that starts. Its own start may lie beyond blocks that have no checkpoint.
pub fn settled(operator: &Operator) -> u64 {
    operator.status.lock().recorded_through.max(operator.surveyed.load(Ordering::Relaxed))
}

pub async fn fetch_operands(operator: Arc<Operator>, peer: usize, call: AskOperands) {
    let reply =
        operator.peers[peer].call_without_deadline(&call, OPERANDS_PATIENCE).await.unwrap_or_default();
    let (asked, given) = (call.0.clone(), checked(&operator, call, reply).await);
    let is_whole = given.values().len() == asked.len();
    _ = operator.commands.send(Command::Operands(peer, given)).await;
    // The scheduler is not told of what is copied newest first, and peers may since have gone.
    let store = operator.store.clone();
    let own = move || {
        let values = store.values(&asked).unwrap_or_default().into_iter().zip(asked);
        values.filter_map(|(value, handle)| Some(Computed { handle, ciphertext: value? })).collect()
    };
    if !is_whole && let Ok(own) = spawn_blocking(own).await {
        _ = operator.commands.send(Command::Adopt(own)).await;
    }
}

/// What a final checkpoint proves of a peer's reply.
pub async fn checked(
    operator: &Operator,
    call: AskOperands,
    reply: <AskOperands as Call>::Reply,
) -> CheckedOperands {
    let offered = OfferedOperands::new(call, reply);
    let roots = final_roots(operator, &offered.batches()).await.unwrap_or_default();
    offered.check(&roots)
}

pub async fn read_history(operator: &Operator) -> Infallible {
    let Operator { rpc, ctx, .. } = operator;
    let (mut failing_since, mut has_warned, mut missed) = (None, false, None);
    let mut ahead = ReadAhead::default();
    loop {
        let wanted = operator.ask(Command::WantedBlocks).await.unwrap_or_default();
        if wanted.is_empty() || operator.store.is_congested() {
            sleep(POLL).await;
            continue;
        }
        ahead.cover(rpc, &wanted).await;
        let (contracts, scope) = (ctx.network.contracts, operator.scope());
        let read = async |&number| match ahead.get(number) {
            Some(header) => Ok(rpc.decode_block(header, contracts, scope).await?.0),
            None => rpc.final_block(number, contracts, scope).await,
        };
        let outcomes = join_all(wanted.iter().map(read)).await;
        let Err(error) = &outcomes[0] else {
            (failing_since, has_warned) = (None, false);
            let blocks: Vec<_> = outcomes.into_iter().map_while(Result::ok).map(Arc::new).collect();
            for block in until_answered(|| with_roots(operator, &blocks)).await {
                _ = operator.commands.send(Command::OldBlock(block)).await;
            }
            continue;
        };
        let is_up = error.is_an_answer() && rpc.header(Tag::Finalized).await.is_ok();
        failing_since = failing_since.or(Some(Instant::now())).filter(|_| is_up);
        if failing_since.is_some_and(|since| since.elapsed() > MISSED_AFTER) {
            if !std::mem::replace(&mut has_warned, true) {
                let block = wanted[0];
                tracing::warn!(block, %error, "the ledger cannot give an old block; this operator is incomplete until it does");
            }
            for (&number, _) in wanted.iter().zip(&outcomes).take_while(|(_, outcome)| outcome.is_err()) {
                _ = operator.commands.send(Command::MissedBlock(number)).await;
            }
            // A whole archive may be away, and there is no pause while that brings it further.
            if missed.replace(wanted[0]) != Some(wanted[0]) {
                continue;
            }
        }
        sleep(POLL).await;
    }
}

async fn with_roots(operator: &Operator, blocks: &[Arc<Block>]) -> Result<Vec<OldBlock>, RpcError> {
    let busy = blocks.iter().filter(|block| block.computations().next().is_some());
    let batches =
        busy.flat_map(|block| [Tier::Covered, Tier::BestEffort].map(|it| BatchId::new(block.number, it)));
    let roots = final_roots(operator, &batches.collect::<Vec<_>>()).await?;
    Ok(blocks.iter().map(|block| OldBlock::new(block.clone(), &roots)).collect())
}

/// Waits out an unreachable ledger, which whoever watches its tips reports.
pub async fn until_answered<T, F: Future<Output = Result<T, RpcError>>>(call: impl Fn() -> F) -> T {
    loop {
        match call().await {
            Ok(answer) => return answer,
            Err(error) => tracing::debug!(%error, "cannot read the ledger; trying again"),
        }
        sleep(POLL).await;
    }
}
