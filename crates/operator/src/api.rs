//! The calls that an operator answers. All that it gives out is public; what it guards is its own time.

use std::{io, sync::Arc, time::Instant};

use axum::{Json, Router, routing::get};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use veilpay_node::{Account, Paid, Refusal, RouterExt, TimeShare};
use veilpay_protocol::{
    Digest, Seat, SignedVotes, Vote,
    checkpoint::Endorsement,
    wire::{
        AskCiphertexts, AskEndorsements, AskFeed, AskHandle, AskManifest, AskProofs, AskVotes, Call, Demand,
        MAX_ASK,
    },
};
use veilpay_scheduler::{Archive, MANIFESTS, ROOTS};

use crate::{Operator, Status, coordinator::Command, demand::DemandTally};

/// Some seconds of direct reads, for each of which every key node pulls a vote.
pub const KEPT_DIGESTS: usize = 1 << 16;
const MAX_ENDORSEMENTS: usize = 256;

/// Each kind of call has its own threads and accounts, so a caller that has overdrawn one is still served the others.
pub fn router(operator: Arc<Operator>) -> Router {
    let lookups = TimeShare::new("lookups", 4, |seat| match seat {
        Some(Seat::KeyNode(_)) => 6,
        Some(Seat::Operator(_)) => 4,
        Some(Seat::Gateway(_)) | None => 2,
    });
    let checkpoints = TimeShare::new("checkpoints", 2, |_| 2);
    let feed = TimeShare::new("feed", 2, |seat| if matches!(seat, Some(Seat::KeyNode(_))) { 2 } else { 1 });
    // These wait for the coordinator, whose own time is not measured.
    let commands = TimeShare::new("commands", 2, |_| 1);

    let api = Api { demand: Arc::new(Mutex::new(DemandTally::new(&operator.ctx.network))), operator };
    let (for_feed, for_demand, for_handles) = (api.clone(), api.clone(), api.clone());
    Router::new()
        .merge(api.reading(&lookups, |ask: &AskVotes| ask.0.len(), votes))
        .merge(api.reading(&lookups, |ask: &AskCiphertexts| ask.0.len(), ciphertexts))
        .merge(api.reading(
            &checkpoints,
            |ask: &AskProofs| ask.0.len(),
            |operator, AskProofs(handles)| {
                let is_unsettled = |batch| operator.recording.lock().is_unsettled(batch);
                operator.prover.prove(&operator.store, &handles, is_unsettled)
            },
        ))
        .merge(api.reading(&checkpoints, |ask: &AskEndorsements| ask.0.len(), endorsements))
        .merge(api.reading(
            &checkpoints,
            |_| 1,
            |operator, AskManifest { batch, page }| MANIFESTS.get(&operator.store, (batch, page)),
        ))
        .answer_metered(&feed, move |account, call| for_feed.clone().feed(account, call))
        .answer_metered(&commands, move |account, call| for_demand.clone().demand(account, call))
        .answer_metered(&commands, move |account, call| for_handles.clone().locate(account, call))
        .route("/v1/status", get(async move || Json(current_status(&api.operator))))
}

#[derive(Clone)]
struct Api {
    operator: Arc<Operator>,
    demand: Arc<Mutex<DemandTally>>,
}

impl Api {
    fn check_ready(&self) -> Result<(), Refusal> {
        if self.operator.ctx.is_ready() { Ok(()) } else { Err(Refusal::unavailable("catching up")) }
    }

    /// Routes a call that `read` answers from the store.
    fn reading<C: Call>(
        &self,
        share: &TimeShare,
        size: fn(&C) -> usize,
        read: fn(&Operator, C) -> io::Result<C::Reply>,
    ) -> Router {
        let api = self.clone();
        Router::new().answer_metered(share, move |account: Account, call: C| {
            let api = api.clone();
            async move {
                api.check_ready()?;
                check_size(size(&call))?;
                account.reply(move || read(&api.operator, call).map_err(Refusal::unavailable)).await
            }
        })
    }

    async fn feed(self, account: Account, AskFeed { cursor }: AskFeed) -> Result<Paid<AskFeed>, Refusal> {
        self.check_ready()?;
        let position = self.operator.feed.wait(cursor).await;
        account.reply(move || Ok(self.operator.feed.read(position))).await
    }

    /// An operator that is catching up takes demand too, so that it knows what to start on.
    async fn demand(self, account: Account, Demand(handles): Demand) -> Result<Paid<Demand>, Refusal> {
        let Some(Seat::KeyNode(key_node)) = account.caller.seat() else {
            return Err(Refusal::bad_call("only a key node with a valid credential can pass demand on"));
        };
        check_size(handles.len())?;
        let count = move || {
            let demanded = self.demand.lock().count(key_node, handles);
            if demanded.is_empty() { Ok(()) } else { self.command(Command::Demand(demanded)) }
        };
        account.reply(count).await
    }

    async fn locate(
        self,
        account: Account,
        AskHandle(handle): AskHandle,
    ) -> Result<Paid<AskHandle>, Refusal> {
        self.check_ready()?;
        let locate = move || {
            let (reply, state) = oneshot::channel();
            self.command(Command::Locate(handle, reply))?;
            state.blocking_recv().map_err(|_| Refusal::unavailable("stopping"))
        };
        account.reply(locate).await
    }

    fn command(&self, command: Command) -> Result<(), Refusal> {
        self.operator.commands.try_send(command).map_err(Refusal::unavailable)
    }
}

fn check_size(size: usize) -> Result<(), Refusal> {
    if size <= MAX_ASK {
        Ok(())
    } else {
        Err(Refusal::bad_call(format!("ask for at most {MAX_ASK} at once")))
    }
}

fn current_status(operator: &Operator) -> Status {
    let status = operator.status.lock().clone();
    Status { ready: operator.ctx.is_ready(), ..status.with_own_usage() }
}

fn votes(operator: &Operator, AskVotes(handles): AskVotes) -> io::Result<SignedVotes> {
    let (mut votes, now) = (Vec::new(), Instant::now());
    for handle in handles {
        let read = || Ok(operator.store.row(handle)?.map(|row| Digest::of(&row.ciphertext)));
        votes.extend(operator.digests.get(handle, now, read)?.map(|digest| Vote { handle, digest }));
    }
    Ok(SignedVotes::sign(&operator.ctx.network, &operator.ctx.identity, votes))
}

fn ciphertexts(
    operator: &Operator,
    AskCiphertexts(handles): AskCiphertexts,
) -> io::Result<<AskCiphertexts as Call>::Reply> {
    handles.into_iter().map(|handle| Ok(operator.store.row(handle)?.map(|row| row.ciphertext))).collect()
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
