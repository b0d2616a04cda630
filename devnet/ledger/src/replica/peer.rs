//! Calling another replica.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use alloy_primitives::{Address, B256};
use bytes::Bytes;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, SnapshotResponse, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::type_config::alias::SnapshotOf;
use openraft::{AnyError, EmptyNode, RaftNetworkFactory, RaftNetworkV2};
use reqwest::{Client, StatusCode, Url};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, Semaphore};
use tokio::time::timeout;

use super::copies::Serial;
use super::reach::Reach;
use super::types::{LogId, Mark, Snapshot, Types, Vote};
use crate::store::snapshot::Piece;

pub const PATH: &str = "/replica/v1";
/// For a call that carries little and waits for no disk.
pub const QUICK: Duration = Duration::from_secs(2);
/// For a call that carries blocks. A longer wait would delay the return of a link that was cut.
pub const BULKY: Duration = Duration::from_secs(5);
/// A heartbeat that takes longer than this may mean that the leader is heard, but hears nothing.
const OVERDUE: Duration = Duration::from_millis(200);
/// The silence that then follows lasts long enough for the others to elect a new one.
const HEARTBEAT_PATIENCE: Duration = Duration::from_millis(3 * super::ELECTION_TIMEOUT_MS.1);
/// Just above what nginx takes by default.
const TRIAL_BYTES: usize = (1 << 20) + 1;
const SLOWEST_BYTES_PER_S: u64 = 2 << 20;
/// Of each kind that clients cause.
const MAX_CALLS_IN_FLIGHT: usize = 64;

#[derive(Serialize, Deserialize)]
pub enum Request {
    Append(AppendEntriesRequest<Types>),
    PreVote(VoteRequest<Types>),
    Vote(VoteRequest<Types>),
    Snapshot(Vote, Snapshot),
    /// From a replica that is starting, with the height of its finalized block.
    Status(u64),
    /// For what follows the newest of these blocks that is on the chain.
    Blocks(Vec<(u64, B256)>),
    /// Only a leader answers this and the next two.
    Head,
    Submit(Bytes),
    PendingNonce(Address),
    /// A transaction that the leader has admitted, and its sender.
    Copy(Bytes, Address, Serial),
    HandOver(TransferLeaderRequest<Types>),
    Ping,
    /// Asks whether the caller, who is in this seat, answers a ping within this time.
    PingBack(u64, Duration),
    Manifest,
    /// Of the snapshot at this block.
    Piece(u64, Piece),
}

/// The engine's own type has no wire format. It is sent with what [`Reach::known`] says.
#[derive(Serialize, Deserialize)]
pub enum Appended {
    Through(Option<LogId>),
    Conflict(LogId),
    HigherVote(Vote),
}

impl From<AppendResult<Types>> for Appended {
    fn from(result: AppendResult<Types>) -> Self {
        match result {
            Ok(last) => Self::Through(last),
            Err(AppendError::Conflict { log_id, .. }) => Self::Conflict(log_id),
            Err(AppendError::HigherVote(vote)) => Self::HigherVote(vote),
        }
    }
}

#[derive(Clone)]
pub struct Peer {
    pub seat: u64,
    pub url: Url,
    /// Held while a heartbeat is overdue. Each further append would make the follower put off its election.
    silence: Arc<Mutex<()>>,
    /// The caller's.
    reach: Arc<Reach>,
    secret: B256,
    /// For the replicas' own calls, which are few.
    client: Client,
    for_clients: Arc<ClientTraffic>,
    /// The size of the last call that was too large, whose repeats are not reported.
    refused_bytes: Arc<AtomicUsize>,
}

/// Calls that are made on behalf of clients, each of which holds a connection. They have a pool of their own, so that
/// Raft never waits for them, nor tries each of their connections after a link has silently died.
struct ClientTraffic {
    client: Client,
    submissions: Semaphore,
    nonces: Semaphore,
    copies: Semaphore,
}

impl Peer {
    pub fn new(seat: u64, url: &Url, secret: B256, reach: Arc<Reach>) -> anyhow::Result<Self> {
        let client = || veilpay_node::http::builder().connect_timeout(QUICK).build();
        let [submissions, nonces, copies] = [MAX_CALLS_IN_FLIGHT; 3].map(Semaphore::new);
        Ok(Self {
            seat,
            url: url.join(PATH)?,
            silence: Arc::default(),
            refused_bytes: Arc::default(),
            reach,
            secret,
            client: client()?,
            for_clients: Arc::new(ClientTraffic { client: client()?, submissions, nonces, copies }),
        })
    }

    pub async fn call<T: DeserializeOwned>(
        &self,
        request: &Request,
        patience: Duration,
    ) -> anyhow::Result<T> {
        let ClientTraffic { client, submissions, nonces, copies } = &*self.for_clients;
        let (client, _permit) = match request {
            Request::Submit(_) => (client, Some(submissions.acquire().await?)),
            Request::PendingNonce(_) => (client, Some(nonces.acquire().await?)),
            Request::Copy(..) => (client, Some(copies.acquire().await?)),
            _ => (&self.client, None),
        };
        Ok(postcard::from_bytes(&self.post(client, postcard::to_stdvec(request)?, patience).await?)?)
    }

    /// So that a proxy's limit on the size of a body is reported now, and not by the first large block.
    pub async fn try_a_large_call(self) {
        let Ok(mut ping) = postcard::to_stdvec(&Request::Ping) else { return };
        ping.resize(TRIAL_BYTES, 0);
        self.post(&self.client, ping, BULKY).await.ok();
    }

    async fn post(&self, client: &Client, body: Vec<u8>, patience: Duration) -> anyhow::Result<Bytes> {
        let bytes = body.len();
        let timeout = patience + Duration::from_secs(body.len() as u64 / SLOWEST_BYTES_PER_S);
        let call = client.post(self.url.clone()).bearer_auth(self.secret).timeout(timeout).body(body);
        let response = call.send().await?;
        if response.status() == StatusCode::PAYLOAD_TOO_LARGE
            && self.refused_bytes.swap(bytes, Relaxed) != bytes
        {
            tracing::error!(
                url = %self.url,
                bytes,
                "a proxy before this replica refuses large calls (status 413), so a large block stops the chain; \
                 lift its limit, in nginx with `client_max_body_size 0`"
            );
        }
        Ok(response.error_for_status()?.bytes().await?)
    }

    async fn append(
        &self,
        request: AppendEntriesRequest<Types>,
    ) -> Result<(Appended, Mark), Unreachable<Types>> {
        drop(self.silence.lock().await);
        if !request.entries.is_empty() {
            return self.engine_call(Request::Append(request), BULKY).await;
        }
        let mut heartbeat = pin!(self.engine_call(Request::Append(request), HEARTBEAT_PATIENCE));
        match timeout(OVERDUE, &mut heartbeat).await {
            Ok(reply) => reply,
            Err(_) => tokio::join!(heartbeat, self.silence.lock()).0,
        }
    }

    async fn engine_call<T: DeserializeOwned>(
        &self,
        request: Request,
        patience: Duration,
    ) -> Result<T, Unreachable<Types>> {
        self.call(&request, patience)
            .await
            .map_err(|error| Unreachable::new(&AnyError::error(format!("{error:#}"))))
    }
}

impl RaftNetworkV2<Types> for Peer {
    type SnapshotData = Snapshot;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        let (appended, known) = self.append(request).await?;
        self.reach.hear_of(known);
        Ok(match appended {
            Appended::Through(_) if self.reach.falls_short() => {
                return Err(Unreachable::new(&AnyError::error("this leader lacks blocks")).into());
            }
            Appended::Through(last) => Ok(last),
            Appended::Conflict(log_id) => Err(AppendError::Conflict { log_id, hint: None }),
            Appended::HigherVote(vote) => Err(AppendError::HigherVote(vote)),
        })
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        Ok(self.engine_call(Request::PreVote(request), QUICK).await?)
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        Ok(self.engine_call(Request::Vote(request), BULKY).await?)
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        Ok(self.engine_call(Request::HandOver(request), QUICK).await?)
    }

    /// A long copy outlasts this call, and the engine calls again.
    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: SnapshotOf<Types, Snapshot>,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        tokio::select! {
            reply = self.engine_call(Request::Snapshot(vote, snapshot.snapshot), BULKY) => Ok(reply?),
            closed = cancel => Err(closed.into()),
        }
    }
}

/// The other replicas.
#[derive(Clone)]
pub struct Peers(pub Vec<Peer>);

impl Peers {
    pub fn in_seat(&self, seat: u64) -> Option<&Peer> {
        self.0.iter().find(|peer| peer.seat == seat)
    }
}

impl RaftNetworkFactory<Types> for Peers {
    type Network = Peer;

    async fn new_client(&mut self, seat: u64, _: &EmptyNode) -> Peer {
        self.in_seat(seat).expect("the engine calls only the seats that it was given").clone()
    }
}
