//! The calls that an operator answers. All that it gives out is public; what it guards is its own time.

use std::{io, sync::Arc};

use axum::{Json, Router, routing::get};
use tokio::sync::oneshot;
use veilpay_node::{Account, Paid, Refusal, RouterExt, TimeShare};
use veilpay_protocol::{
    Seat, SignedVotes,
    checkpoint::Endorsement,
    wire::{AskCiphertexts, AskEndorsements, AskHandle, AskManifest, AskProofs, AskVotes, Call, MAX_ASK},
};
use veilpay_scheduler::{Archive, MANIFESTS, ROOTS};

use crate::{Operator, Status, coordinator::Command, streams};

/// Some seconds of direct reads, for each of which every key node wants a vote.
pub const KEPT_DIGESTS: usize = 1 << 16;
const MAX_ENDORSEMENTS: usize = 256;

/// Each kind of call has its own threads and accounts, so a caller that has overdrawn one is still served the others.
pub fn router(operator: Arc<Operator>) -> Router {
    let lookups = TimeShare::new("lookups", 4, |seat| match seat {
        Some(Seat::Operator(_)) => 4,
        Some(Seat::KeyNode(_) | Seat::Gateway(_)) | None => 2,
    });
    let checkpoints = TimeShare::new("checkpoints", 2, |_| 2);
    // These wait for the coordinator, whose own time is not measured.
    let commands = TimeShare::new("commands", 2, |_| 1);

    let api = Api { operator: operator.clone() };
    let for_handles = api.clone();
    streams::router(operator)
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
        .answer_metered(&commands, move |account, call| for_handles.clone().locate(account, call))
        .route("/v1/status", get(async move || Json(current_status(&api.operator))))
}

#[derive(Clone)]
struct Api {
    operator: Arc<Operator>,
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
    let votes = streams::votes(operator, &handles)?;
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
