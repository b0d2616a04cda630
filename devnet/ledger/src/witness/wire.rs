//! Calls to a witness on another machine.
//!
//! Each message has a keyed hash, so no secret crosses the network and TLS is not needed. A request that is sent again
//! changes nothing, and an answer is tied to the random number in its request.

use std::net::SocketAddr;
use std::path::PathBuf;

use alloy_primitives::{B256, keccak256};
use anyhow::{Context, ensure};
use axum::Router;
use axum::body::{Body, to_bytes};
use axum::extract::Extension;
use axum::http::StatusCode;
use axum::routing::{get, post};
use reqwest::{Client, Url};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio_util::sync::CancellationToken;
use veilpay_node::{BadConfig, Member, Meter, Server};

use super::file::{Answer, Witness};
use super::record::{Ask, Request};
use crate::secret::read_secret;

const PATH: &str = "/witness/v1";
const MAX_MESSAGE_BYTES: usize = 1 << 10;

/// Puts a keyed hash before each message.
#[derive(Clone, Copy)]
pub struct Key(B256);

impl Key {
    /// Replicas that keep witnesses beside them use their own secret, which is also a token in their calls.
    pub fn of(secret: B256) -> Self {
        Self(keccak256([PATH.as_bytes(), &secret[..]].concat()))
    }

    /// `replied_to` is empty for a request.
    fn tag(self, replied_to: &[u8], message: &[u8]) -> B256 {
        keccak256([&self.0[..], &keccak256(replied_to)[..], message].concat())
    }

    fn seal(self, replied_to: &[u8], message: &impl Serialize) -> anyhow::Result<Vec<u8>> {
        let message = postcard::to_stdvec(message)?;
        Ok([&self.tag(replied_to, &message)[..], &message].concat())
    }

    fn open<T: DeserializeOwned>(self, replied_to: &[u8], sealed: &[u8]) -> Option<T> {
        let (tag, message) = sealed.split_at_checked(B256::len_bytes())?;
        // Hashed again, so that the time of a comparison says nothing of the tag.
        (keccak256(tag) == keccak256(self.tag(replied_to, message)))
            .then(|| postcard::from_bytes(message).ok())?
    }
}

/// The way to one witness.
pub enum Link {
    Beside(Witness),
    Remote { url: Url, key: Key, client: Client },
}

impl Link {
    pub fn remote(url: &Url, key: Key) -> anyhow::Result<Self> {
        ensure!(matches!(url.scheme(), "http" | "https"), "{url} is not an HTTP URL");
        Ok(Self::Remote { url: url.join(PATH)?, key, client: veilpay_node::http::client() })
    }

    pub fn name(&self) -> String {
        match self {
            Self::Beside(_) => "beside this node".into(),
            Self::Remote { url, .. } => url.origin().ascii_serialization(),
        }
    }

    pub async fn ask(&self, request: Request) -> anyhow::Result<Answer> {
        let (url, key, client) = match self {
            Self::Beside(witness) => return witness.ask(request).await,
            Self::Remote { url, key, client } => (url, key, client),
        };
        let sealed = key.seal(&[], &(rand::random::<u128>(), request))?;
        let response = client.post(url.clone()).body(sealed.clone()).send().await?;
        ensure!(response.status() != StatusCode::UNAUTHORIZED, "it has another secret");
        let reply = veilpay_node::http::read_bounded(response.error_for_status()?, MAX_MESSAGE_BYTES).await?;
        key.open(&sealed, &reply).context("the answer is not a witness's")
    }
}

pub fn routes<S: Clone + Send + Sync + 'static>(witness: Witness, key: Key) -> Router<S> {
    let call = async move |Extension(meter): Extension<Meter>, body: Body| {
        let sealed = to_bytes(body, MAX_MESSAGE_BYTES).await.map_err(|_| StatusCode::PAYLOAD_TOO_LARGE)?;
        let opened = key.open::<(u128, Request)>(&[], &sealed);
        meter.called_by(opened.map(|_| Member::Replica));
        let answer = witness.ask(opened.ok_or(StatusCode::UNAUTHORIZED)?.1).await;
        answer.and_then(|answer| key.seal(&sealed, &answer)).map_err(|error| {
            tracing::error!("{error:#}");
            StatusCode::INTERNAL_SERVER_ERROR
        })
    };
    Router::new().route(PATH, post(call))
}

/// How a witness is configured.
#[derive(Clone, clap::Args)]
pub struct WitnessArgs {
    /// Folder for its one small file. Keep it out of every snapshot of the ledger
    #[arg(long, value_name = "DIR")]
    pub data: PathBuf,
    /// Where the ledger calls it
    #[arg(long, value_name = "ADDR", default_value = "127.0.0.1:8547")]
    pub listen: SocketAddr,
    /// The ledger's --witness-secret-file
    #[arg(long, value_name = "FILE")]
    pub secret_file: PathBuf,
}

/// Runs a witness until `stop`.
pub async fn run_witness(args: WitnessArgs, stop: CancellationToken) -> anyhow::Result<()> {
    let key = Key::of(read_secret(&args.secret_file).context(BadConfig)?);
    let witness = Witness::open(args.data.join("witness"))?;
    let look = {
        let witness = witness.clone();
        async move || witness.ask(Request { ask: Ask::Look, enrol: None }).await
    };
    crate::store::make_folder(&args.data).with_context(|| format!("opening {}", args.data.display()))?;
    let readiness = async move || match look().await.map(|answer| answer.record.memory) {
        Ok(Some(_)) => (StatusCode::OK, "ready\n"),
        Ok(None) => (StatusCode::SERVICE_UNAVAILABLE, "empty, until a ledger gives it a mark\n"),
        Err(_) => (StatusCode::SERVICE_UNAVAILABLE, "cannot use its file\n"),
    };
    let routes =
        routes(witness, key).route("/healthz", get(async || "ok\n")).route("/readyz", get(readiness));
    let server = Server::bind(args.listen).await?;
    tracing::info!(addr = %server.address(), "witness listening");
    server.run(routes, stop).await;
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_message_opens_only_unchanged_and_an_answer_only_for_its_own_request() {
        let [key, other] = [1, 2].map(|byte| Key::of(B256::repeat_byte(byte)));
        let [request, earlier] = [7u64, 8].map(|nonce| key.seal(&[], &nonce).unwrap());
        let answer = key.seal(&request, &42u64).unwrap();
        assert_eq!(key.open(&request, &answer), Some(42u64));
        for (key, replied_to) in [(other, &request), (key, &earlier), (key, &Vec::new())] {
            assert_eq!(key.open::<u64>(replied_to, &answer), None);
        }
        for at in 0..request.len() {
            let mut forged = request.clone();
            forged[at] ^= 1;
            assert_eq!(key.open::<u64>(&[], &forged), None);
        }
    }
}
