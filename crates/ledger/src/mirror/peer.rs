//! Another ledger node, at a URL from this node's configuration.

use std::fmt;
use std::time::Duration;

use bytes::Bytes;
use reqwest::header::CONTENT_TYPE;
use reqwest::{Client, Url};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::RETRY_PAUSE;

/// Longer than a long poll, and short enough to notice soon that a cut link has healed.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub struct Peer {
    url: Url,
    client: Client,
}

impl Peer {
    pub fn new(url: Url) -> anyhow::Result<Self> {
        let client =
            veilpay_node::http::builder().connect_timeout(SILENCE_TIMEOUT).read_timeout(SILENCE_TIMEOUT);
        Ok(Self { url, client: client.build()? })
    }

    /// Asks until there is an answer.
    pub(super) async fn ask<T: DeserializeOwned>(&self, path: &str, request: &impl Serialize) -> T {
        let mut reported = false;
        loop {
            match self.ask_once(path, request).await {
                Ok(reply) => return reply,
                Err(error) if !reported => tracing::warn!(peer = %self, %error, "waiting for a peer"),
                Err(_) => {}
            }
            reported = true;
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    }

    async fn ask_once<T: DeserializeOwned>(&self, path: &str, request: &impl Serialize) -> anyhow::Result<T> {
        let reply = self.client.post(self.url.join(path)?).body(postcard::to_stdvec(request)?).send().await?;
        Ok(postcard::from_bytes(&reply.error_for_status()?.bytes().await?)?)
    }

    /// Passes on a JSON-RPC call that only the producer can answer.
    pub async fn forward(&self, call: Vec<u8>) -> reqwest::Result<Bytes> {
        let request = self.client.post(self.url.clone()).header(CONTENT_TYPE, "application/json").body(call);
        request.send().await?.error_for_status()?.bytes().await
    }
}

impl fmt::Display for Peer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.url.fmt(f)
    }
}
