//! Who is answering: the name that a node puts on each reply, since a URL may lead to any node of any network.
//!
//! The name is not signed. It shows mistakes, while signatures and digests guard against lies.

use axum::http::{HeaderMap, HeaderName, HeaderValue};
use veilpay_protocol::{Address, Network, wire};

const HEADER: HeaderName = HeaderName::from_static("veilpay-node");
const VERSION_HEADER: HeaderName = HeaderName::from_static("veilpay-messages");
const MAX_NAME_CHARS: usize = 200;

#[derive(Clone, Debug)]
pub struct NodeName(HeaderValue);

impl NodeName {
    /// `member` is `None` for a gateway, since any of a network's gateways can stand in for another.
    pub fn new(network: &Network, role: &str, member: Option<Address>) -> Self {
        let member = member.map(|address| format!(" {address}")).unwrap_or_default();
        Self(format!("{role}{member} of {}", network.label()).try_into().expect("a name is ASCII"))
    }

    pub fn reply_headers(self) -> Vec<(HeaderName, HeaderValue)> {
        vec![(HEADER, self.0), (VERSION_HEADER, wire::VERSION.into())]
    }

    /// Whether a reply bears this name or none. If it bears another, that is the error, fit to be printed.
    pub fn is_on(&self, reply: &HeaderMap) -> Result<bool, String> {
        match reply.get(HEADER) {
            Some(name) if name != self.0 => {
                Err(name.to_str().unwrap_or_default().chars().take(MAX_NAME_CHARS).collect())
            }
            name => Ok(name.is_some()),
        }
    }
}

/// The version of the messages that a reply's sender speaks, if it says so and that is not ours.
pub fn other_version(reply: &HeaderMap) -> Option<u16> {
    reply.get(VERSION_HEADER)?.to_str().ok()?.parse().ok().filter(|&version| version != wire::VERSION)
}
