//! A read, as it is sent.

use std::sync::Arc;

use veilpay_cipher::SessionKey;
use veilpay_protocol::{Address, Identity, Network, Read, Request, RequestId, SignedRequest};

use crate::permits::{Channels, ReadSession};

pub(crate) struct Query {
    pub id: RequestId,
    pub reader: Address,
    pub read: Read,
    pub way: Way,
    pub channels: Arc<Channels>,
}

pub(crate) enum Way {
    Direct(Arc<ReadSession>),
    Ledger(Box<SignedRequest>),
}

impl Query {
    pub fn direct(session: Arc<ReadSession>, read: Read) -> Self {
        let (id, reader) = (session.id_of(&read), session.permit().permit.account);
        Self { id, reader, read, channels: session.channels.clone(), way: Way::Direct(session) }
    }

    /// `key` is the one that the request names.
    pub fn on_ledger(network: &Network, reader: &Identity, request: Request, key: SessionKey) -> Self {
        let (id, read) = (request.id(network), request.read());
        let way = Way::Ledger(Box::new(SignedRequest { request, signature: reader.sign(id).into() }));
        Self { id, reader: reader.address(), read, way, channels: Channels::new(key) }
    }
}
