//! The calls that an operator answers. All that it gives out is public; what it guards is its own time.

use std::{sync::Arc, time::Duration};

use axum::{Json, Router, routing::get};
use bytes::Bytes;
use tokio::{
    sync::oneshot,
    time::{Instant, timeout_at},
};
use veilpay_node::{Account, Paid, Refusal, RouterExt, TimeShare};
use veilpay_protocol::{
    Digest, Handle, Seat, SignedVotes,
    checkpoint::{Endorsement, InclusionProof, ProvedValue},
    wire::{
        AskCiphertexts, AskEndorsements, AskHandle, AskManifest, AskOperands, AskProofs, AskSettled,
        AskValues, AskVotes, Call, HandleReport, HandleState, MAX_ASK, MAX_OPERANDS,
    },
};
use veilpay_scheduler::{Archive, Stage};

use crate::{
    Operator, Status, catch_up,
    command::Command,
    store::{Reader, Record},
    streams,
};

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
            move |operator, reader, AskProofs(handles)| {
                check_knows(operator, reader, handles)?;
                let is_whole = operator.store.is_whole();
                let proofs =
                    Vec::from_iter(prove(operator, reader, handles)?.into_iter().map(|it| Some(it?.0)));
                if is_whole || proofs.iter().all(Option::is_some) { Ok(proofs) } else { Err(backfilling()) }
            },
        ))
        .merge(api.reading(&checkpoints, |ask: &AskEndorsements| ask.0.len(), endorsements))
        .merge(api.reading(
            &checkpoints,
            |_| 1,
            |_, reader, &AskManifest { batch, page }| {
                reader.manifest_page(batch, page).map_err(Refusal::unavailable)
            },
        ))
        .merge(api.reading(&operands, |ask: &AskOperands| ask.0.len(), proved_operands))
        .merge(api.reading(&values, |ask: &AskValues| ask.0.len(), proved_values))
        .merge(api.reading(&checkpoints, |_| 1, |operator, _, AskSettled| Ok(catch_up::settled(operator))))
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
    fn reading<C: Call + Sync>(
        &self,
        share: &TimeShare,
        size: fn(&C) -> usize,
        read: impl Fn(&Operator, &Reader, &C) -> Result<C::Reply, Refusal> + Send + Sync + 'static,
    ) -> Router {
        let (api, read) = (self.clone(), Arc::new(read));
        Router::new().answer_metered(share, move |account: Account, call: C| {
            let (api, read) = (api.clone(), read.clone());
            async move {
                api.check_ready()?;
                check_size(size(&call), MAX_ASK)?;
                api.reply(account, move |operator, reader| read(operator, reader, &call)).await
            }
        })
    }

    /// What is in the bucket is waited for between turns, so it holds up no other call.
    async fn reply<C: Call>(
        &self,
        account: Account,
        read: impl Fn(&Operator, &Reader) -> Result<C::Reply, Refusal> + Send + Sync + 'static,
    ) -> Result<Paid<C>, Refusal> {
        let (reader, read, mut deadline) = (self.operator.store.reader(), Arc::new(read), None);
        loop {
            let (operator, its_reader, read) = (self.operator.clone(), reader.clone(), read.clone());
            let reply = account.reply(move || {
                let reply = read(&operator, &its_reader);
                if its_reader.take_lack() {
                    Err(Refusal::unavailable("its bucket has not given that"))
                } else {
                    reply
                }
            });
            let reply = reply.await;
            let deadline = *deadline.get_or_insert_with(|| Instant::now() + reader.patience());
            if timeout_at(deadline, reader.wait()).await != Ok(true) {
                return reply;
            }
        }
    }

    async fn locate(
        self,
        account: Account,
        AskHandle(handle): AskHandle,
    ) -> Result<Paid<AskHandle>, Refusal> {
        self.check_ready()?;
        let api = self.clone();
        let locate = move |operator: &Operator, reader: &Reader| {
            let (reply, report) = oneshot::channel();
            api.command(Command::Locate(handle, reply))?;
            let report = report.blocking_recv().map_err(|_| Refusal::unavailable("stopping"))?;
            // The coordinator does not look into the bucket.
            let Some((batch, first)) = reader.first_if_moved(handle).map_err(Refusal::unavailable)? else {
                return report.ok_or_else(backfilling);
            };
            let Record { rejected, ciphertext, .. } = first;
            let state =
                HandleState::Computed { block: batch.block(), digest: Digest::of(&ciphertext), rejected };
            Ok(HandleReport { state, finalized: operator.status.lock().finalized })
        };
        self.reply(account, locate).await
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
fn check_knows(operator: &Operator, reader: &Reader, handles: &[Handle]) -> Result<(), Refusal> {
    if operator.status.lock().stage == Stage::Complete {
        return Ok(());
    }
    let values = reader.values(handles).map_err(Refusal::unavailable)?;
    if values.iter().all(Option::is_some) { Ok(()) } else { Err(backfilling()) }
}

fn current_status(operator: &Operator) -> Status {
    let status = operator.status.lock().clone();
    let stalled_by = operator.ctx.stalled_by().map(Into::into);
    Status {
        ready: operator.ctx.is_ready(),
        stalled_by,
        ..status.with_own_usage().with_window(operator.store.window())
    }
}

fn votes(operator: &Operator, reader: &Reader, AskVotes(handles): &AskVotes) -> Result<SignedVotes, Refusal> {
    check_knows(operator, reader, handles)?;
    let read = |handle| Ok(reader.values(&[handle])?.pop().flatten());
    let votes = streams::votes(operator, handles, read).map_err(Refusal::unavailable)?;
    Ok(SignedVotes::sign(&operator.ctx.network, &operator.ctx.identity, votes))
}

fn ciphertexts(
    operator: &Operator,
    reader: &Reader,
    AskCiphertexts(handles): &AskCiphertexts,
) -> Result<Vec<Option<Bytes>>, Refusal> {
    check_knows(operator, reader, handles)?;
    reader.values(handles).map_err(Refusal::unavailable)
}

type Proved = Vec<Option<(InclusionProof, Bytes)>>;

fn prove(operator: &Operator, reader: &Reader, handles: &[Handle]) -> Result<Proved, Refusal> {
    let is_unsettled = |batch| operator.recording.lock().is_unsettled(batch);
    handles.iter().map(|&it| reader.proved(it, is_unsettled).map_err(Refusal::unavailable)).collect()
}

/// Such a reply says nothing of a handle that it leaves out, so it may leave out what the bucket has not given.
fn prove_some(operator: &Operator, reader: &Reader, handles: &[Handle]) -> Result<Proved, Refusal> {
    check_size(handles.len(), MAX_OPERANDS)?;
    prove(operator, reader, handles).inspect(|_| _ = reader.take_lack())
}

fn proved_operands(operator: &Operator, reader: &Reader, ask: &AskOperands) -> Result<Proved, Refusal> {
    prove_some(operator, reader, &ask.0)
}

fn proved_values(
    operator: &Operator,
    reader: &Reader,
    AskValues(handles): &AskValues,
) -> Result<Vec<Option<ProvedValue>>, Refusal> {
    let proved = prove_some(operator, reader, handles)?.into_iter();
    Ok(proved.map(|it| it.map(|(proof, bytes)| ProvedValue::new(&proof, bytes))).collect())
}

fn endorsements(
    operator: &Operator,
    _: &Reader,
    AskEndorsements(batches): &AskEndorsements,
) -> Result<Vec<Endorsement>, Refusal> {
    let Operator { ctx, store, .. } = operator;
    let endorse = |batch| {
        let root = store.packs().complete(batch).map_err(Refusal::unavailable).transpose()?;
        Some(root.map(|it| Endorsement::sign(&ctx.network, &ctx.identity, batch, it.block.hash, it.root)))
    };
    batches.iter().copied().filter_map(endorse).take(MAX_ENDORSEMENTS).collect()
}
