//! The calls that an operator answers. All that it gives out is public; what it guards is its own time.

use std::{collections::HashMap, io, sync::Arc};

use axum::{Json, Router, routing::get};
use tokio::sync::{Semaphore, oneshot};
use veilpay_node::{Refusal, RouterExt, take_turns};
use veilpay_protocol::{
    BatchId, Digest, Handle, SignedVotes, Tier, Vote,
    checkpoint::{Endorsement, InclusionProof, Tree},
    wire::{
        AskCiphertexts, AskEndorsements, AskFeed, AskHandle, AskManifest, AskProofs, AskVotes, Call, MAX_ASK,
    },
};
use veilpay_scheduler::{Archive, MANIFESTS, ROOTS};

use crate::{Operator, Status, coordinator::Command};

/// Calls that read the store at once. The rest wait their turn, so callers cannot take the workers' cores.
const READERS: usize = 4;
/// So a key node waits behind at most this many of a stranger's calls.
const CALLS_PER_CALLER: usize = 4 * READERS;
/// Each block's tree is built anew, so one call gets proofs from this many blocks at most.
const MAX_PROOF_BLOCKS: usize = 64;
const MAX_ENDORSEMENTS: usize = 256;

pub fn router(operator: Arc<Operator>) -> Router {
    let api = Api { operator, readers: Arc::new(Semaphore::new(READERS)) };
    let (feed, handles, status) = (api.clone(), api.clone(), api.operator.clone());
    let reads = Router::new()
        .merge(api.reading(|ask: &AskVotes| ask.0.len(), votes))
        .merge(api.reading(|ask: &AskCiphertexts| ask.0.len(), ciphertexts))
        .merge(api.reading(|ask: &AskProofs| ask.0.len(), proofs))
        .merge(api.reading(|ask: &AskEndorsements| ask.0.len(), endorsements))
        .merge(api.reading(|_| 1, |operator, AskManifest(batch)| MANIFESTS.get(&operator.store, batch)))
        .answer(move |AskHandle(handle)| {
            let (api, (reply, state)) = (handles.clone(), oneshot::channel());
            async move {
                let _turn = api.readers.acquire().await;
                _ = api.ready()?.commands.send(Command::Locate(handle, reply)).await;
                state.await.map_err(|_| Refusal::unavailable("stopping"))
            }
        });
    take_turns(reads, CALLS_PER_CALLER)
        .answer(move |AskFeed { cursor }| {
            let api = feed.clone();
            async move { Ok(api.ready()?.feed.read(cursor).await) }
        })
        .route("/v1/status", get(async move || Json(current_status(&status))))
}

#[derive(Clone)]
struct Api {
    operator: Arc<Operator>,
    readers: Arc<Semaphore>,
}

impl Api {
    fn ready(&self) -> Result<&Operator, Refusal> {
        self.operator
            .ctx
            .is_ready()
            .then_some(&*self.operator)
            .ok_or_else(|| Refusal::unavailable("catching up"))
    }

    /// Routes a call that `read` answers from the store, off the runtime's threads.
    fn reading<C: Call>(
        &self,
        size: fn(&C) -> usize,
        read: fn(&Operator, C) -> io::Result<C::Reply>,
    ) -> Router {
        let api = self.clone();
        Router::new().answer(move |call: C| {
            let api = api.clone();
            async move {
                api.ready()?;
                if size(&call) > MAX_ASK {
                    return Err(Refusal::bad_call(format!("ask for at most {MAX_ASK} at once")));
                }
                let turn = api.readers.acquire_owned().await;
                let reply = tokio::task::spawn_blocking(move || {
                    // The read goes on if the caller hangs up, and so must keep its turn.
                    let _turn = turn;
                    read(&api.operator, call)
                });
                reply.await.map_err(Refusal::unavailable)?.map_err(Refusal::unavailable)
            }
        })
    }
}

fn current_status(operator: &Operator) -> Status {
    let status = operator.status.lock().clone();
    Status { ready: operator.ctx.is_ready(), ..status.with_own_usage() }
}

fn votes(operator: &Operator, AskVotes(handles): AskVotes) -> io::Result<SignedVotes> {
    let mut votes = Vec::new();
    for handle in handles {
        votes.extend(
            operator.store.row(handle)?.map(|row| Vote { handle, digest: Digest::of(&row.ciphertext) }),
        );
    }
    Ok(SignedVotes::sign(&operator.ctx.network, &operator.ctx.identity, votes))
}

fn ciphertexts(
    operator: &Operator,
    AskCiphertexts(handles): AskCiphertexts,
) -> io::Result<<AskCiphertexts as Call>::Reply> {
    handles.into_iter().map(|handle| Ok(operator.store.row(handle)?.map(|row| row.ciphertext))).collect()
}

fn proofs(operator: &Operator, AskProofs(handles): AskProofs) -> io::Result<Vec<Option<InclusionProof>>> {
    let mut blocks = Vec::new();
    for &handle in &handles {
        if let Some(block) = operator.store.row(handle)?.map(|row| row.home.number)
            && blocks.len() < MAX_PROOF_BLOCKS
            && !blocks.contains(&block)
        {
            blocks.push(block);
        }
    }
    let mut found: HashMap<Handle, Option<InclusionProof>> =
        handles.iter().map(|&handle| (handle, None)).collect();
    let batches = |block| [Tier::Covered, Tier::BestEffort].map(|tier| BatchId::new(block, tier));
    for batch in blocks.into_iter().flat_map(batches) {
        if batch.tier() == Tier::BestEffort && found.values().all(Option::is_some) {
            continue;
        }
        let manifest = MANIFESTS.get(&operator.store, batch)?.unwrap_or_default();
        let tree = Tree::new(&manifest);
        for (index, entry) in manifest.iter().enumerate() {
            if let Some(proof) = found.get_mut(&entry.handle) {
                proof.get_or_insert_with(|| InclusionProof {
                    batch,
                    digest: entry.digest,
                    path: tree.path(index),
                });
            }
        }
    }
    Ok(handles.iter().map(|handle| found[handle].clone()).collect())
}

fn endorsements(
    operator: &Operator,
    AskEndorsements(batches): AskEndorsements,
) -> io::Result<Vec<Endorsement>> {
    let Operator { ctx, store, .. } = operator;
    let endorse = |batch| {
        let root = ROOTS.get(store, batch).transpose()?;
        Some(root.map(|root| Endorsement::sign(&ctx.network, &ctx.identity, batch, root)))
    };
    batches.into_iter().filter_map(endorse).take(MAX_ENDORSEMENTS).collect()
}
