//! One person's wait for one request. The real client's [`Hedge`] decides when each gateway is called.

use std::{collections::BTreeSet, time::Duration};

use rand::Rng;
use veilpay_gateway::pool::Call;
use veilpay_protocol::gateway::{DecryptUpdate, Problem, ProblemKind};
use veilpay_protocol::shares::Warrant;

use crate::{
    counts::Counted,
    state::{
        GATEWAYS,
        session::{Read, Session, Signed},
    },
    world::World,
};

/// Whoever is rightly refused tries again, since a grant may yet come.
const PAUSE_AFTER_REFUSAL_MS: u64 = 2000;

impl World {
    pub fn start_read(&mut self, signed: Signed) {
        let (id, session) = (self.overhear(signed.warrant(), true), Some(Session::at(self.now_ms)));
        self.readers.reads.push(Read { id, signed, have: BTreeSet::new(), session });
    }

    pub fn readers_tick(&mut self) {
        let mut reads = std::mem::take(&mut self.readers.reads);
        for read in &mut reads {
            read.session = read.session.take().and_then(|session| self.go_on(read, session));
        }
        self.readers.reads = reads;
    }

    fn go_on(&mut self, read: &mut Read, mut session: Session) -> Option<Session> {
        let Some(now) = self.now_ms.checked_sub(session.start_ms).map(Duration::from_millis) else {
            return Some(session);
        };
        for gateway in 0..GATEWAYS {
            let Some(call) = &mut session.calls[gateway] else { continue };
            let problem = match call.recv(&mut self.wire) {
                Some(Ok(update)) => {
                    session.stages[gateway] = Some(update.stage);
                    session.hedge.on_stage(gateway, update.stage);
                    if self.absorb(read, update) {
                        return None;
                    }
                    continue;
                }
                Some(Err(problem)) if self.is_borne_out(read, &problem) => {
                    return Some(Session::at(self.now_ms + PAUSE_AFTER_REFUSAL_MS));
                }
                Some(Err(problem)) => Some(problem),
                None if call.has_ended(&mut self.wire) => None,
                None => continue,
            };
            let is_limited = problem.as_ref().is_some_and(|it| it.error == ProblemKind::RateLimited);
            self.counts.add(Counted::RateLimited, u64::from(is_limited));
            (session.calls[gateway], session.stages[gateway]) = (None, None);
            session.hedge.on_end(gateway, problem.as_ref(), now, self.rng.r#gen());
        }
        while let Some((gateway, hedge)) = session.hedge.next_call(now) {
            if self.strikes(0.05) {
                self.meddle(gateway, read);
            }
            session.calls[gateway] = self.call_gateway(gateway, self.call_for(read, hedge));
            if session.calls[gateway].is_none() {
                session.hedge.on_end(gateway, None, now, self.rng.r#gen());
            }
        }
        Some(session)
    }

    /// Returns whether the read is served.
    fn absorb(&mut self, read: &mut Read, update: DecryptUpdate) -> bool {
        let warrant = read.signed.warrant();
        for group in update.answers {
            let right = warrant.handles().iter().map(|&handle| self.ledger.ciphertext(handle));
            assert!(right.eq(group.ciphertexts.iter().map(|it| it.0.clone())), "a gateway mixed up answers");
            read.have.extend(group.shares.iter().map(|shares| shares.key_node));
        }
        let is_served = read.have.len() >= self.network.key_nodes.threshold;
        let is_on_ledger = matches!(read.signed, Signed::Request(_));
        self.counts.add(
            if is_on_ledger { Counted::ServedByLedger } else { Counted::ServedDirectly },
            is_served.into(),
        );
        is_served
    }

    /// A client believes a refusal only if the ledger agrees.
    fn is_borne_out(&self, read: &Read, problem: &Problem) -> bool {
        let (head, warrant) = (&self.ledger.chain[self.ledger.chain.len() - 1], read.signed.warrant());
        let has_expired = match &warrant {
            Warrant::Permit { permit, .. } => !permit.permit.is_current(self.now_ms / 1000),
            Warrant::Ledger(request) => head.timestamp > request.expiry,
        };
        matches!(problem.error, ProblemKind::Denied | ProblemKind::Expired)
            && (!self.is_allowed(&warrant) || has_expired)
            && !self.ledger.access_at(head.hash).requested_at.contains_key(&read.id)
    }

    /// Whether the access list at the head allows it in the way that it has chosen.
    pub fn is_allowed(&self, warrant: &Warrant) -> bool {
        let list = self.ledger.access_at(self.ledger.tips().head.hash);
        match warrant {
            Warrant::Permit { permit, read } => {
                list.may_read(permit.permit.account, read).is_some_and(|it| it.is_permanent)
            }
            Warrant::Ledger(request) => list.may_read(request.reader, &request.read()).is_some(),
        }
    }

    fn call_for(&self, Read { signed, have, .. }: &Read, hedge: u8) -> Call {
        let skip = Vec::from_iter(have.iter().copied());
        let call = match signed.clone() {
            Signed::Permit(permit, read) => Call::direct(&self.network, permit, read, &skip, hedge),
            Signed::Request(signed) => Call::on_ledger(&self.network, signed, &skip, hedge),
        };
        call.expect("readers' calls are well formed")
    }

    /// Whoever has seen a call can bring it too, with any hedge, and hang up at any time.
    fn meddle(&mut self, gateway: usize, read: &Read) {
        let (hedge, stay_ms) = (self.rng.gen_range(0..9), self.rng.gen_range(0..10_000));
        let open = self.call_gateway(gateway, self.call_for(read, hedge));
        self.after(stay_ms, move |_| drop(open));
    }
}
