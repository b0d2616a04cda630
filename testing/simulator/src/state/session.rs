//! One person's request, and its open calls.

use std::collections::BTreeSet;

use veilpay_client::Hedge;
use veilpay_gateway::pool::Call;
use veilpay_protocol::gateway::{DecryptUpdate, Problem, Stage};
use veilpay_protocol::permit::SignedPermit;
use veilpay_protocol::shares::Warrant;
use veilpay_protocol::{RequestId, SignedRequest};

use crate::{state::GATEWAYS, stream::End};

pub type Line = Result<DecryptUpdate, Problem>;

/// What a reader has signed for a read.
#[derive(Clone)]
pub enum Signed {
    Permit(SignedPermit, veilpay_protocol::Read),
    Request(SignedRequest),
}

impl Signed {
    pub fn warrant(&self) -> Warrant {
        match self.clone() {
            Self::Permit(permit, read) => Warrant::Permit { permit, read },
            Self::Request(signed) => Warrant::Ledger(signed.request),
        }
    }
}

pub struct Read {
    pub id: RequestId,
    pub signed: Signed,
    /// The key nodes whose answers a gateway has brought.
    pub have: BTreeSet<u8>,
    /// Dropping it hangs up.
    pub session: Option<Session>,
}

pub struct Session {
    /// What each gateway last said on its open call.
    pub stages: [Option<Stage>; GATEWAYS],
    pub calls: [Option<End<Call, Line>>; GATEWAYS],
    pub hedge: Hedge,
    pub start_ms: u64,
}

impl Session {
    pub fn at(start_ms: u64) -> Self {
        Self { stages: Default::default(), calls: Default::default(), hedge: Hedge::new(GATEWAYS), start_ms }
    }
}
