//! Asking for an answer. Every answer leaves through [`KeyNode::release`].

use veilpay_protocol::wire::{ClaimRefusal, ShareState};
use veilpay_protocol::{RequestId, SignedRequest};

use super::access::Checking;
use super::archive::Lookup;
use super::bucket::Bucket;
use super::lane::Lane;
use super::pool::{Allowed, Key, Way};
use super::{Asker, CheckedRequest, Job, KeyNode};

/// Anyone can replay other people's requests, at their grantors' expense. A gateway may bring back old requests
/// from the ledger at four times the network's target rate, so that a restarted node gains on its backlog.
const GATEWAY_HANDLES_PER_S: u64 = 8_192;
/// Enough for a reader who does without gateways. It covers both ways.
const OTHERS_HANDLES_PER_S: u64 = 128;
const BURST_S: u64 = 4;

impl KeyNode {
    /// Asks for the answer to a request on the ledger. `block` is the asker's word on where to find a request
    /// that is not held; whether a request is final never depends on it.
    pub fn ask(&mut self, id: RequestId, block: u64, asker: Asker, now_ms: u64) -> ShareState {
        if let Some(state) = self.release((id, Way::Ledger)) {
            return state;
        }
        if block > self.finalized() {
            return ShareState::NotFinal;
        }
        let request = match self.archive.find(id, block, asker) {
            Lookup::Absent => return ShareState::Unknown,
            Lookup::Later => return ShareState::Computing,
            Lookup::Found(request) => request.clone(),
        };
        let is_free = asker != Asker::Other && self.marks.charge(&request).lane != Lane::Covered;
        self.bring_in(Allowed { request, block, signature: None }, (!is_free).then_some(asker), now_ms)
    }

    /// Asks for the answer to a request that rests on permanent grants alone.
    pub fn ask_direct(&mut self, request: &CheckedRequest, asker: Asker, now_ms: u64) -> ShareState {
        if self.has_expired(&request.signed) {
            return ShareState::NotAllowed;
        }
        if let Some(state) = self.release((request.id, Way::Direct)) {
            return state;
        }
        let payer = Some(asker).filter(|&asker| asker == Asker::Other);
        if let Some(allowed) = self.grants.allow(request) {
            return self.bring_in(allowed, payer, now_ms);
        }
        match self.checks.ask(request, asker, now_ms) {
            Checking::UnderWay => ShareState::Computing,
            Checking::Refused => ShareState::NotAllowed,
            Checking::Full => ShareState::Busy,
        }
    }

    /// Saves checking the signature of a direct request that is held already. `id` must be the request's.
    pub fn ask_direct_again(&mut self, id: RequestId, signed: &SignedRequest) -> Option<ShareState> {
        let is_held = self.pool.get((id, Way::Direct))?.allowed.signature == Some(signed.signature);
        if is_held && !self.has_expired(signed) { self.release((id, Way::Direct)) } else { None }
    }

    /// What a claim must be tested against, if its request is on the ledger, final and public.
    pub fn claimable(
        &mut self,
        id: RequestId,
        block: u64,
        asker: Asker,
        now_ms: u64,
    ) -> Result<Job, ClaimRefusal> {
        match (self.ask(id, block, asker, now_ms), self.pool.get((id, Way::Ledger))) {
            (_, Some(entry))
                if !entry.allowed.request.is_public && entry.allowed.block <= self.finalized() =>
            {
                Err(ClaimRefusal::NotPublic)
            }
            (ShareState::Ready(answer), Some(entry)) => Ok(entry.job(answer.ciphertexts)),
            _ => Err(ClaimRefusal::NotReady),
        }
    }

    /// The state of a request that is held. A revert takes with it every request that rests on its block, so
    /// the block that is final at an entry's height is the very one that allowed it.
    fn release(&mut self, key: Key) -> Option<ShareState> {
        let entry = self.pool.get(key)?;
        if entry.allowed.block > self.finalized() {
            return Some(ShareState::NotFinal);
        }
        let Some(answer) = entry.answer.clone() else { return Some(ShareState::Computing) };
        self.pool.on_released(key);
        Some(ShareState::Ready(answer))
    }

    fn bring_in(&mut self, allowed: Allowed, payer: Option<Asker>, now_ms: u64) -> ShareState {
        if let Some(payer) = payer {
            let per_s = if payer == Asker::Other { OTHERS_HANDLES_PER_S } else { GATEWAY_HANDLES_PER_S };
            let allowance = self.allowances.entry(payer).or_insert(Bucket::new(per_s, BURST_S * per_s));
            if !allowance.has_any(now_ms) {
                return ShareState::Busy;
            }
            allowance.spend(allowed.request.handles.len() as u64);
        }
        let key = allowed.key();
        self.admit(allowed, now_ms);
        self.release(key).unwrap_or(ShareState::Busy)
    }

    fn has_expired(&self, signed: &SignedRequest) -> bool {
        self.timestamp > signed.request.expiry
    }
}
