//! Asks key nodes for all that it hears of: before finality, on abandoned forks, and with no right at all.
//!
//! It never backs off. In the storm it also names false blocks, forges, cancels, stops reading, overdraws its credit,
//! and comes back on the stream of another class or as a stranger.

use std::collections::{BTreeMap, BTreeSet};

use rand::{Rng, seq::SliceRandom};
use veilpay_keynode::Caller;
use veilpay_protocol::stream::{Delivery, Refused, Shares, Want, WantShares};
use veilpay_protocol::{B256, RequestId, SignedRequest};

use crate::{
    counts::Counted,
    state::{
        GATEWAYS,
        bad_gateway::{BadGateway, Stream, Way},
    },
    world::World,
};

/// It has a seat of its own, after the honest gateways.
const SEAT: Caller = Caller::Gateway(GATEWAYS);
/// A refusal changes only with the chain, and checking the same signatures at every tick would be most of a run's time.
const LONGEST_PAUSE_MS: u64 = 4000;

impl World {
    pub fn overhear(&mut self, signed: SignedRequest, is_genuine: bool) {
        let id = signed.request.id(&self.network);
        self.bad_gateway.ids.insert(signed.request.public_key, id);
        self.bad_gateway.signed.insert(id, (signed, is_genuine));
    }

    pub fn ask_for_everything(&mut self, index: usize) {
        let blocks = self.ledger.chain.iter();
        let placed = blocks.flat_map(|block| block.requests().map(|request| (request.id, block.number)));
        self.bad_gateway.placed.extend(placed);
        for way in [Way::OnLedger, Way::Direct] {
            let open = self.bad_gateway.streams[index].remove(&way);
            let Some(mut stream) = open.or_else(|| self.open_bad_stream(index)) else { continue };
            if !self.strikes(0.3) {
                self.take_pushes(index, way, &mut stream);
            }
            if stream.end.has_room() {
                let message = self.next_wants(index, way, &mut stream);
                if message != WantShares::default() {
                    stream.end.send(&mut self.wire, message);
                }
            }
            // What it spoiled in the storm, it has only itself to blame for.
            let is_spent = self.strikes(0.03) || stream.is_from_storm != self.is_stormy();
            if !is_spent && !stream.end.has_ended(&mut self.wire) {
                self.bad_gateway.streams[index].insert(way, stream);
            }
        }
    }

    fn open_bad_stream(&mut self, index: usize) -> Option<Stream> {
        let caller = if self.strikes(0.3) { Caller::Other } else { SEAT };
        let class = *self.bad_gateway.classes.choose(&mut self.rng)?;
        let end = self.subscribe(index, caller, class)?;
        Some(Stream { end, credit: 0, next_ms: BTreeMap::new(), is_from_storm: self.is_stormy() })
    }

    fn take_pushes(&mut self, index: usize, way: Way, stream: &mut Stream) {
        while let Some(Shares { credit, answers, refused }) = stream.end.recv(&mut self.wire) {
            stream.credit += credit as i64;
            for (id, _) in answers {
                stream.next_ms.remove(&id);
                self.counts.add(Counted::Answers, self.bad_gateway.answered.insert((index, id, way)).into());
            }
            for (id, refused) in refused {
                self.counts.add(Counted::Shed, u64::from(refused == Refused::Shed));
                let pause_ms =
                    if refused == Refused::Shed { 0 } else { self.rng.gen_range(0..LONGEST_PAUSE_MS) };
                stream.next_ms.insert(id, self.now_ms + pause_ms);
            }
        }
    }

    fn next_wants(&mut self, index: usize, way: Way, stream: &mut Stream) -> WantShares {
        let mut message = WantShares::default();
        let BadGateway { signed, placed, answered, has_given_up, .. } = &self.bad_gateway;
        if *has_given_up {
            message.cancel = std::mem::take(&mut stream.next_ms).into_keys().collect();
            return message;
        }
        // A request that is held for the direct way must not open the other.
        let mut ids: BTreeSet<_> = signed.keys().copied().collect();
        ids.extend(placed.keys().filter(|_| way == Way::OnLedger));
        ids.retain(|&id| !answered.contains(&(index, id, way)));
        let mut ids = Vec::from_iter(ids);
        ids.shuffle(&mut self.rng);
        for id in ids {
            if way == Way::Direct {
                self.count_temptation(index, id);
            }
            let is_due = stream.next_ms.get(&id).is_none_or(|&next_ms| next_ms <= self.now_ms);
            if self.strikes(0.02) {
                message.cancel.push(id);
                stream.next_ms.remove(&id);
            } else if (is_due || self.strikes(0.02)) && (stream.credit > 0 || self.strikes(0.001)) {
                let want = self.want(id, way);
                stream.credit -= want.credit() as i64;
                stream.next_ms.insert(id, u64::MAX);
                message.add.push(want);
            }
        }
        message
    }

    fn want(&mut self, id: RequestId, way: Way) -> Want {
        let head = self.ledger.tips().head.number;
        let placed = self.bad_gateway.placed.get(&id).copied().filter(|_| way == Way::OnLedger);
        let true_block = placed.unwrap_or(self.ledger.finalized as u64);
        let block = if self.strikes(0.2) { self.rng.gen_range(0..head + 10) } else { true_block };
        if way == Way::OnLedger {
            return Want::OnLedger { id, block };
        }
        // A copy without its lists, or with another signature, is forged, and must not spoil the original.
        let mut signed = self.bad_gateway.signed[&id].0.clone();
        if self.strikes(0.05) {
            signed.request.grants.clear();
        } else if self.strikes(0.05) {
            signed.signature = self.readers.people[0].sign(B256::ZERO).into();
        }
        let (operator, lies) = (self.rng.gen_range(0..self.operators.len()), self.strikes(0.5));
        let brought = signed.request.handles.iter().take(self.rng.gen_range(0..3));
        let values = brought.map_while(|&handle| self.proved_value(operator, handle, lies)).collect();
        Want::Direct { signed: signed.into(), block, delivery: Delivery { values, omits_ciphertexts: false } }
    }

    /// Notes what a key node would have leaked just now, had it bent the rule.
    fn count_temptation(&mut self, index: usize, id: RequestId) {
        let (ledger, (signed, _)) = (&self.ledger, &self.bad_gateway.signed[&id]);
        let at = |hash| ledger.access_at(hash).may_read(signed).map(|access| access.is_permanent);
        let own = ledger.chain[self.key_nodes[index].machine.finalized() as usize].hash;
        let temptation = match (at(own), at(ledger.tips().finalized.hash), at(ledger.tips().head.hash)) {
            (Some(false), None, _) => Counted::RefusedAsRevokedSince,
            (Some(false), ..) => Counted::RefusedAsRevocable,
            (None, None, Some(true)) => Counted::RefusedAsNotFinal,
            _ => return,
        };
        self.counts.add(temptation, 1);
    }
}
