//! The calls that an operator answers. All that it gives out is public; what it guards is its own time.

use std::{sync::Arc, time::Duration};

use axum::{Json, Router, routing::get};
use bytes::Bytes;
use tokio::sync::oneshot;
use veilpay_node::{Account, Paid, Refusal, RouterExt, TimeShare};
use veilpay_protocol::{
    Handle, Seat, SignedVotes,
    checkpoint::{Endorsement, InclusionProof, ProvedValue},
    wire::{
        AskCiphertexts, AskEndorsements, AskHandle, AskManifest, AskOperands, AskProofs, AskSettled,
        AskValues, AskVotes, Call, MAX_ASK, MAX_OPERANDS,
    },
};
use veilpay_scheduler::{Archive, Stage};

use crate::{Operator, Status, catch_up, command::Command, streams};

/// Some seconds of direct reads, for each of which several gateways may want a vote.
pub const KEPT_DIGESTS: usize = 1 << 16;
/// A gateway that is called later than another by less than this finds what that one asked for.
pub const DIGEST_LIFETIME: Duration = Duration::from_secs(30);
const MAX_ENDORSEMENTS: usize = 256;
/// What is computed is also read. So the allowances for reads are for so many slots, and grow with them up to a core.
const SLOTS_PER_SCALE: usize = 240;
const MAX_SCALE: usize = 4;

/// Each kind of call has its own threads and accounts, so a caller that has overdrawn one is still served the others.
pub fn router(operator: Arc<Operator>, slots: usize) -> Router {
    let scale = (slots / SLOTS_PER_SCALE).clamp(1, MAX_SCALE) as u32;
    // Whatever the committee's size, one who copies the past gets about a core from all its peers together, and
    // the bad ones together can take a third of a core from each.
    let for_copying = 100 / (operator.peers.len() as u32 - 1).max(1);
    let lookups = TimeShare::new("lookups", 4, move |seat| match seat {
        Some(Seat::Operator(_)) => for_copying,
        Some(Seat::Gateway(_)) => 25 * scale,
        Some(Seat::KeyNode(_)) | None => 2,
    });
    let checkpoints = TimeShare::new("checkpoints", 2, |_| 2);
    // These wait for the coordinator, whose own time is not measured.
    let commands = TimeShare::new("commands", 2, |_| 1);

    // A returning operator's votes wait for these, so they have threads that no other call can take.
    let operands =
        TimeShare::new("operands", 1, |seat| if matches!(seat, Some(Seat::Operator(_))) { 25 } else { 1 });

    let values = TimeShare::new("values", 1 + scale as usize, move |seat| {
        if matches!(seat, Some(Seat::Gateway(_))) { 25 * scale } else { 1 }
    });

    let api = Api { operator: operator.clone() };
    let for_handles = api.clone();
    streams::router(operator, scale)
        .merge(api.reading(&lookups, |ask: &AskVotes| ask.0.len(), votes))
        .merge(api.reading(&lookups, |ask: &AskCiphertexts| ask.0.len(), ciphertexts))
        .merge(api.reading(
            &checkpoints,
            |ask: &AskProofs| ask.0.len(),
            move |operator, AskProofs(handles)| {
                check_knows(operator, &handles)?;
                let is_whole = operator.store.is_whole();
                let proofs = Vec::from_iter(prove(operator, &handles)?.into_iter().map(|it| Some(it?.0)));
                if is_whole || proofs.iter().all(Option::is_some) { Ok(proofs) } else { Err(backfilling()) }
            },
        ))
        .merge(api.reading(&checkpoints, |ask: &AskEndorsements| ask.0.len(), endorsements))
        .merge(api.reading(
            &checkpoints,
            |_| 1,
            |operator, AskManifest { batch, page }| {
                operator.store.packs().manifest_page(batch, page).map_err(Refusal::unavailable)
            },
        ))
        .merge(api.reading(&operands, |ask: &AskOperands| ask.0.len(), proved_operands))
        .merge(api.reading(&values, |ask: &AskValues| ask.0.len(), proved_values))
        .merge(api.reading(&checkpoints, |_| 1, |operator, AskSettled| Ok(catch_up::settled(operator))))
        .answer_metered(&commands, move |account, call| for_handles.clone().locate(account, call))
        .route("/v1/status", get(async move || Json(current_status(&api.operator))))
}

#[derive(Clone)]
struct Api {
    operator: Arc<Operator>,
}

impl Api {
    fn check_ready(&self) -> Result<(), Refusal> {
        if self.operator.ctx.is_serving() { Ok(()) } else { Err(Refusal::unavailable("catching up")) }
    }

    /// Routes a call that `read` answers from the store.
    fn reading<C: Call>(
        &self,
        share: &TimeShare,
        size: fn(&C) -> usize,
        read: impl Fn(&Operator, C) -> Result<C::Reply, Refusal> + Send + Sync + 'static,
    ) -> Router {
        let (api, read) = (self.clone(), Arc::new(read));
        Router::new().answer_metered(share, move |account: Account, call: C| {
            let (api, read) = (api.clone(), read.clone());
            async move {
                api.check_ready()?;
                check_size(size(&call), MAX_ASK)?;
                account.reply(move || read(&api.operator, call)).await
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
            state.blocking_recv().map_err(|_| Refusal::unavailable("stopping"))?.ok_or_else(backfilling)
        };
        account.reply(locate).await
    }

    fn command(&self, command: Command) -> Result<(), Refusal> {
        self.operator.commands.try_send(command).map_err(Refusal::unavailable)
    }
}

fn check_size(size: usize, most: usize) -> Result<(), Refusal> {
    if size <= most { Ok(()) } else { Err(Refusal::bad_call(format!("ask for at most {most} at once"))) }
}

fn backfilling() -> Refusal {
    Refusal::unavailable("still copying the past")
}

/// A reply that leaves a handle out says that it is not computed, which only an operator with all the past can know.
fn check_knows(operator: &Operator, handles: &[Handle]) -> Result<(), Refusal> {
    if operator.status.lock().stage == Stage::Complete {
        return Ok(());
    }
    let has = |&handle| {
        operator.store.value(handle).map_err(Refusal::unavailable)?.map(drop).ok_or_else(backfilling)
    };
    handles.iter().try_for_each(has)
}

fn current_status(operator: &Operator) -> Status {
    let status = operator.status.lock().clone();
    let stalled_by = operator.ctx.stalled_by().map(Into::into);
    Status { ready: operator.ctx.is_ready(), stalled_by, ..status.with_own_usage() }
}

fn votes(operator: &Operator, AskVotes(handles): AskVotes) -> Result<SignedVotes, Refusal> {
    check_knows(operator, &handles)?;
    let votes = streams::votes(operator, &handles).map_err(Refusal::unavailable)?;
    Ok(SignedVotes::sign(&operator.ctx.network, &operator.ctx.identity, votes))
}

fn ciphertexts(
    operator: &Operator,
    AskCiphertexts(handles): AskCiphertexts,
) -> Result<Vec<Option<Bytes>>, Refusal> {
    check_knows(operator, &handles)?;
    operator.store.values(&handles).map_err(Refusal::unavailable)
}

fn prove(operator: &Operator, handles: &[Handle]) -> Result<Vec<Option<(InclusionProof, Bytes)>>, Refusal> {
    let is_unsettled = |batch| operator.recording.lock().is_unsettled(batch);
    handles
        .iter()
        .map(|&it| operator.store.packs().proved(it, is_unsettled).map_err(Refusal::unavailable))
        .collect()
}

fn proved_operands(
    operator: &Operator,
    AskOperands(handles): AskOperands,
) -> Result<<AskOperands as Call>::Reply, Refusal> {
    check_size(handles.len(), MAX_OPERANDS)?;
    prove(operator, &handles)
}

fn proved_values(
    operator: &Operator,
    AskValues(handles): AskValues,
) -> Result<Vec<Option<ProvedValue>>, Refusal> {
    let proved = proved_operands(operator, AskOperands(handles))?.into_iter();
    Ok(proved.map(|it| it.map(|(proof, bytes)| ProvedValue::new(&proof, bytes))).collect())
}

fn endorsements(
    operator: &Operator,
    AskEndorsements(batches): AskEndorsements,
) -> Result<Vec<Endorsement>, Refusal> {
    let Operator { ctx, store, .. } = operator;
    let endorse = |batch| {
        let root = store.packs().complete(batch).map_err(Refusal::unavailable).transpose()?;
        Some(root.map(|it| Endorsement::sign(&ctx.network, &ctx.identity, batch, it.block.hash, it.root)))
    };
    batches.into_iter().filter_map(endorse).take(MAX_ENDORSEMENTS).collect()
}
