//! Calling another node.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use reqwest::{Client, RequestBuilder, header, header::HeaderValue};
use veilpay_protocol::{
    Address, Identity, Network,
    wire::{self, Call},
};

use crate::{caller::Introduction, http};

/// The longest honest reply has a proof of up to 1,200 bytes for each handle that a call may name.
const MAX_REPLY_BYTES: usize = wire::MAX_ASK * 1_280;
const MAX_REASON_CHARS: usize = 300;

/// Another node, which may be down, slow or hostile. Clones share one connection.
#[derive(Clone, Debug)]
pub struct Peer {
    url: Arc<str>,
    client: Client,
    introduction: Option<Arc<Introduction>>,
    max_reply_bytes: usize,
}

#[derive(Debug, thiserror::Error)]
pub enum PeerError {
    #[error("no reply in time")]
    Timeout,
    #[error("unreachable: {0}")]
    Unreachable(#[source] reqwest::Error),
    #[error("no stream: {0}")]
    NoStream(#[source] Box<dyn std::error::Error + Send + Sync>),
    #[error("refused with status {status}: {reason}")]
    Refused { status: u16, reason: String },
    #[error("the reply exceeds {limit_bytes} bytes")]
    TooLarge { limit_bytes: usize },
    #[error("malformed message: {0}")]
    Malformed(#[from] postcard::Error),
}

impl From<reqwest::Error> for PeerError {
    fn from(error: reqwest::Error) -> Self {
        if error.is_timeout() { Self::Timeout } else { Self::Unreachable(error) }
    }
}

impl Peer {
    /// Calls as a stranger. Connects on the first call, and again whenever the connection is lost.
    pub fn new(url: impl AsRef<str>) -> Self {
        Self {
            url: url.as_ref().trim_end_matches('/').into(),
            client: http::multiplexed_client(),
            introduction: None,
            max_reply_bytes: MAX_REPLY_BYTES,
        }
    }

    /// Makes every call in the name of `caller`'s seat. `callee` is the peer's address in the network file.
    pub fn calling_as(self, network: Arc<Network>, caller: Arc<Identity>, callee: Address) -> Self {
        Self { introduction: Some(Arc::new(Introduction::new(network, caller, callee))), ..self }
    }

    /// For a caller that knows how long an honest reply can be.
    pub fn with_max_reply_bytes(&self, max_reply_bytes: usize) -> Self {
        Self { max_reply_bytes, ..self.clone() }
    }

    pub fn url(&self) -> &str {
        &self.url
    }

    /// Makes one call. `timeout` covers all of it, from connecting to the reply's last byte.
    pub async fn call<C: Call>(&self, call: &C, timeout: Duration) -> Result<C::Reply, PeerError> {
        let request = self
            .client
            .post(format!("{}{}", self.url, C::PATH))
            .header(header::CONTENT_TYPE, "application/octet-stream")
            .body(wire::encode(call));
        Ok(C::decode_reply(&self.exchange(request, timeout).await?)?)
    }

    /// Fetches a plain resource, such as `/v1/status`.
    pub async fn get(&self, path: &str, timeout: Duration) -> Result<Bytes, PeerError> {
        self.exchange(self.client.get(format!("{}{path}", self.url)), timeout).await
    }

    pub(crate) fn credential(&self) -> Option<HeaderValue> {
        self.introduction.as_ref().map(|introduction| introduction.header())
    }

    async fn exchange(&self, mut request: RequestBuilder, timeout: Duration) -> Result<Bytes, PeerError> {
        if let Some(credential) = self.credential() {
            request = request.header(header::AUTHORIZATION, credential);
        }
        let response = request.timeout(timeout).send().await?;
        let status = response.status();
        let body = http::read_bounded(response, self.max_reply_bytes).await?;
        if !status.is_success() {
            let reason = String::from_utf8_lossy(&body).chars().take(MAX_REASON_CHARS).collect();
            return Err(PeerError::Refused { status: status.as_u16(), reason });
        }
        Ok(body)
    }
}
