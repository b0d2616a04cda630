//! The endpoint at which replicas call each other. It answers only those who know their secret.

use std::sync::Arc;

use alloy_primitives::{B256, keccak256};
use anyhow::{Context, bail, ensure};
use axum::Router;
use axum::extract::{Extension, State};
use axum::http::StatusCode;
use axum::http::header::AUTHORIZATION;
use axum::routing::any;
use openraft::raft::VoteResponse;
use serde::Serialize;
use tokio::task::JoinError;
use veilpay_node::{Member, Meter};

use super::peer::{Appended, PATH, Request};
use super::{Replica, transfer};
use crate::store::StoreError;

/// Twice the largest transaction. Entries come in parts.
const MAX_REQUEST_BYTES: usize = 8 << 20;

pub fn routes<S>(replica: Arc<Replica>) -> Router<S> {
    Router::new().route(PATH, any(call)).with_state(replica)
}

async fn call(
    State(replica): State<Arc<Replica>>,
    Extension(meter): Extension<Meter>,
    request: axum::extract::Request,
) -> Result<Vec<u8>, StatusCode> {
    let shown = request.headers().get(AUTHORIZATION).and_then(|value| value.to_str().ok());
    let shown = shown.and_then(|value| value.strip_prefix("Bearer ")?.parse::<B256>().ok());
    // Hashes are compared, so that the time taken says nothing of the secret.
    let is_replica = shown.map(keccak256) == Some(keccak256(replica.secret));
    meter.called_by(is_replica.then_some(Member::Replica));
    if !is_replica {
        return Err(StatusCode::UNAUTHORIZED);
    }
    let body = axum::body::to_bytes(request.into_body(), MAX_REQUEST_BYTES).await;
    let request =
        body.ok().and_then(|body| postcard::from_bytes(&body).ok()).ok_or(StatusCode::BAD_REQUEST)?;
    answer(replica, request).await.map_err(|error| {
        tracing::debug!("cannot answer a replica: {error:#}");
        let is_own_fault = error.is::<StoreError>() || error.is::<JoinError>();
        if is_own_fault { StatusCode::INTERNAL_SERVER_ERROR } else { StatusCode::CONFLICT }
    })
}

async fn answer(replica: Arc<Replica>, request: Request) -> anyhow::Result<Vec<u8>> {
    let Request::Part(label, part, content) = request else { return answer_whole(replica, request).await };
    match replica.depot.receive(label, part, &content)? {
        Some(whole) => encode(Some(answer_whole(replica, postcard::from_bytes(&whole)?).await?)),
        None => encode(None::<()>),
    }
}

async fn answer_whole(replica: Arc<Replica>, request: Request) -> anyhow::Result<Vec<u8>> {
    match request {
        Request::Append(mut request) => {
            for offered in request.prev_log_id.iter().chain(request.entries.iter().map(|it| &it.log_id)) {
                replica.check_history(&request.vote, offered)?;
            }
            // The engine remembers a commit that is beyond its log. If the others then lost that entry, it would
            // announce the commit as their leader, and crash them.
            let last = request.entries.last().map(|entry| entry.log_id).or(request.prev_log_id);
            let is_gap = request.prev_log_id.is_some_and(|it| it.index > replica.store.last_log_id().index);
            request.leader_commit = request.leader_commit.min(last).filter(|_| !is_gap);
            let appended = Appended::from(replica.engine()?.append_entries(request).await?);
            encode((appended, replica.reach.known()))
        }
        Request::PreVote(request) | Request::Vote(request) if !replica.may_elect(request.last_log_id) => {
            encode(VoteResponse::<super::Types>::new(replica.store.state().vote, None, false))
        }
        Request::PreVote(request) => {
            ensure!(!replica.store.election_pause.is_on(), "the last election may still succeed");
            encode(replica.engine()?.pre_vote(request).await?)
        }
        Request::Vote(request) => encode(replica.engine()?.vote(request).await?),
        Request::HandOver(request) => {
            // The engine would campaign even with elections turned off.
            ensure!(replica.may_elect(request.last_log_id().copied()), "its log is too short");
            encode(replica.engine()?.handle_transfer_leader(request).await?)
        }
        Request::Snapshot(vote, snapshot) => {
            replica.check_history(&vote, &snapshot.last_applied)?;
            let raft = replica.engine()?;
            // Spawned, so that the copy goes on when the leader's call times out.
            let copier = replica.clone();
            let fetch = async move { copier.fetch_through(snapshot.head_sequence).await };
            tokio::spawn(replica.shutdown.clone().run_until_cancelled_owned(fetch))
                .await?
                .context("stopping")??;
            encode(raft.install_full_snapshot(vote, snapshot.for_engine(replica.count())).await?)
        }
        Request::Status(finalized) => encode(replica.status(finalized)?),
        Request::Blocks(_) | Request::Manifest if replica.heard_of.lock().is_none() => {
            bail!("it has not compared its chain with the others' yet")
        }
        Request::Manifest => {
            let lanes = replica.lanes.clone();
            encode(lanes.transfers.run(move || replica.lender.manifest(replica.inbox.chain())).await??)
        }
        Request::Piece(block, piece) => {
            let lanes = replica.lanes.clone();
            let read = move || encode(replica.depot.offer(encode(replica.lender.piece(block, piece)?)?));
            lanes.transfers.run(read).await?
        }
        Request::Blocks(have) => {
            let view = replica.inbox.chain().view();
            let read = move || encode(transfer::records_after(&view, &have)?);
            encode(replica.depot.offer(replica.lanes.transfers.run(read).await??))
        }
        Request::Part(..) => bail!("a part of a part"),
        Request::PartOf(label, part) => {
            replica.lender.keep();
            encode(replica.depot.part(label, part)?)
        }
        Request::Head => encode(replica.head_here().await?),
        Request::Submit(raw) => encode(replica.submit_here(raw).await?),
        Request::PendingNonce(sender) => encode(replica.pending_nonce_here(sender).await?),
        Request::Copy(raw, sender, serial) => encode(replica.keep_copy(raw, sender, serial).await?),
        Request::Ping => encode(()),
        Request::Waiting => encode(replica.expected_waiting_percent()),
        Request::PingBack(seat, patience) => {
            ensure!(replica.has_joined(), "it could not vote for a successor");
            let caller = replica.peers.in_seat(seat).context("no such seat")?;
            encode(caller.call::<()>(&Request::Ping, patience).await.is_ok())
        }
    }
}

fn encode(reply: impl Serialize) -> anyhow::Result<Vec<u8>> {
    Ok(postcard::to_stdvec(&reply)?)
}
