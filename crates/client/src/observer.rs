use veilpay_protocol::gateway::{DecryptReply, Problem};
use veilpay_protocol::wire::Answer;
use veilpay_protocol::{Request, RequestId};

use crate::{Decrypted, Error};

/// Sees all that a client sends and gets back. It is called on the async threads, so it must not block.
pub trait Observer: Send + Sync {
    /// A request is about to be sent for the first time.
    fn asked(&self, _id: RequestId, _request: &Request) {}

    /// A gateway's reply, before any check. Silence and garbage are reported as `unavailable`.
    fn replied(&self, _id: RequestId, _gateway: usize, _reply: Result<&DecryptReply, &Problem>) {}

    /// A key node signed `answer`, and it is wrong.
    fn key_node_lied(&self, _id: RequestId, _key_node: u8, _answer: &Answer) {}

    /// The outcome, unless the caller dropped the request first.
    fn finished(&self, _id: RequestId, _outcome: Result<&Decrypted, &Error>) {}
}

impl Observer for () {}
