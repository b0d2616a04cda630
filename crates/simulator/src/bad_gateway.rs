//! Asks key nodes for all that it hears of: before finality, on abandoned forks, and with no right at all.

use std::collections::BTreeMap;

use rand::Rng;
use veilpay_keynode::Asker;
use veilpay_protocol::wire::ShareState;
use veilpay_protocol::{RequestId, SignedRequest};

use crate::world::{Counted, GATEWAYS, World};

/// It has a seat of its own, after the honest gateways.
const SEAT: Asker = Asker::Gateway(GATEWAYS);

#[derive(Default)]
pub struct BadGateway {
    /// Every request on any fork, and where it was seen last.
    placed: BTreeMap<RequestId, u64>,
    /// Every request that anyone has signed, and whether the signer is the reader that it names.
    pub signed: BTreeMap<RequestId, (SignedRequest, bool)>,
}

impl World {
    pub fn overhear(&mut self, signed: SignedRequest, is_genuine: bool) {
        self.bad_gateway.signed.insert(signed.request.id(&self.network), (signed, is_genuine));
    }

    pub fn ask_for_everything(&mut self, index: usize) {
        let blocks = self.ledger.chain.iter();
        let placed = blocks.flat_map(|block| block.requests().map(|request| (request.id, block.number)));
        self.bad_gateway.placed.extend(placed);
        for (id, block) in self.bad_gateway.placed.clone() {
            let block = if self.strikes(0.05) { self.rng.gen_range(0..=block) } else { block };
            if !self.key_nodes[index].answered.contains(&id)
                && let ShareState::Ready(_) = self.ask(index, id, block, SEAT)
            {
                self.key_nodes[index].answered.insert(id);
                self.counts.add(Counted::Answers, 1);
            }
        }

        let answered = &self.key_nodes[index].answered_directly;
        let open = self.bad_gateway.signed.iter().filter(|(id, _)| !answered.contains(*id));
        for (id, mut signed) in open.map(|(&id, (signed, _))| (id, signed.clone())).collect::<Vec<_>>() {
            // A copy without its lists is forged, and must not spoil the next one.
            if self.strikes(0.05) {
                signed.request.grants.clear();
            }
            let asker = if self.strikes(0.3) { Asker::Other } else { SEAT };
            match self.ask_direct(index, id, &signed, asker) {
                ShareState::Ready(_) => _ = self.key_nodes[index].answered_directly.insert(id),
                _ => self.count_temptation(index, &signed),
            }
            // A request that is held for the direct way must not open the other.
            if self.strikes(0.1) {
                self.ask(index, id, self.ledger.finalized as u64, asker);
            }
        }
    }

    /// Notes what a key node would have leaked just now, had it bent the rule.
    fn count_temptation(&mut self, index: usize, signed: &SignedRequest) {
        let ledger = &self.ledger;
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
