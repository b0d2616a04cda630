//! Asks key nodes for all that it hears of: before finality, on abandoned forks, and with no right at all.
//!
//! It tells operators that it waits for all of that too. In the storm it also names false blocks, forges, brings the
//! liars' votes, and accuses honest operators.

use rand::{Rng, seq::SliceRandom};
use veilpay_protocol::shares::{
    Acceptance, Accusation, AskShares, MAX_BATCH_LIMBS, ShareAsk, Values, Warrant,
};
use veilpay_protocol::stream::WantResults;
use veilpay_protocol::{B256, Digest, Handle, RequestId, Seat, Vote};

use crate::{
    counts::Counted,
    state::{GATEWAYS, bad_gateway::Stream, operator::FORGERY},
    world::World,
};

/// It has a seat of its own, after the honest gateways.
const SEAT: Seat = Seat::Gateway(GATEWAYS);
/// A refusal changes only with the chain, and checking the same signatures at every tick would be most of a run's time.
const LONGEST_PAUSE_MS: u64 = 4000;

impl World {
    pub fn overhear(&mut self, warrant: Warrant, is_genuine: bool) -> RequestId {
        let id = self.id_of(&warrant);
        self.bad_gateway.heard.insert(id, (warrant, is_genuine));
        id
    }

    pub fn id_of(&self, warrant: &Warrant) -> RequestId {
        match warrant {
            Warrant::Permit { permit, read } => read.id(permit.permit.id(&self.network)),
            Warrant::Ledger(request) => request.id(&self.network),
        }
    }

    pub fn demand_everything(&mut self, operator: usize) {
        let open = self.bad_gateway.streams.remove(&operator);
        let Some(mut stream) = open.or_else(|| self.open_bad_stream(operator)) else { return };
        while let Some(signed) = stream.end.recv(&mut self.wire) {
            for (at, vote) in signed.votes.iter().enumerate() {
                let votes = self.bad_gateway.votes.entry((vote.handle, vote.digest)).or_default();
                votes.entry(operator).or_insert_with(|| signed.proof(at));
            }
        }
        let untold = self.bad_gateway.heard.iter().filter(|(id, _)| stream.told.insert(**id));
        let add = Vec::from_iter(untold.map(|(_, (warrant, _))| warrant.handles().to_vec()));
        if !add.is_empty() {
            stream.end.send(&mut self.wire, WantResults { add, cancel: Vec::new() });
        }
        let is_in_use = !self.bad_gateway.has_given_up && self.bad_gateway.classes.contains(&stream.class);
        if is_in_use && !self.strikes(0.01) && !stream.end.has_ended(&mut self.wire) {
            self.bad_gateway.streams.insert(operator, stream);
        }
    }

    fn open_bad_stream(&mut self, operator: usize) -> Option<Stream> {
        let seat = Some(SEAT).filter(|_| !self.strikes(0.3));
        let class =
            *self.bad_gateway.classes.choose(&mut self.rng).filter(|_| !self.bad_gateway.has_given_up)?;
        Some(Stream { end: self.subscribe(operator, seat, class)?, class, told: Default::default() })
    }

    pub fn ask_for_everything(&mut self, index: usize) {
        let class = self.bad_gateway.classes.choose(&mut self.rng).copied();
        let Some(class) = class.filter(|_| !self.bad_gateway.has_given_up) else { return };
        let unanswered =
            self.bad_gateway.heard.keys().filter(|&&id| !self.bad_gateway.answered.contains(&(index, id)));
        let mut ids = Vec::from_iter(unanswered.copied());
        ids.shuffle(&mut self.rng);
        let head = self.ledger.tips().head.number;
        let block =
            if self.strikes(0.2) { self.rng.gen_range(0..head + 10) } else { self.ledger.finalized as u64 };
        let (mut call, mut asked, mut limbs) = (AskShares::new(class, block, []), Vec::new(), 0);
        for id in ids {
            let next_ms = self.bad_gateway.next_ms.entry((index, id)).or_default();
            if *next_ms > self.now_ms || limbs >= MAX_BATCH_LIMBS {
                continue;
            }
            *next_ms = self.now_ms + self.rng.gen_range(0..LONGEST_PAUSE_MS);
            let warrant = self.bad_warrant(id);
            let (handles, lies) = (warrant.handles().to_vec(), self.strikes(0.3));
            let Some(values) = self.bad_values(&handles, lies) else { continue };
            if lies {
                call.accusations.extend(self.false_accusation(handles, &values));
            } else {
                self.count_temptation(index, &warrant);
            }
            self.counts.add(if lies { Counted::ForgedValuesBrought } else { Counted::ValuesBrought }, 1);
            let ask = ShareAsk { warrant, values };
            limbs += ask.cost();
            call.asks.push(ask.into());
            asked.push(id);
        }
        if asked.is_empty() {
            return;
        }
        self.ask_key_node(index, call, move |world, shares| {
            for (id, answer) in asked.into_iter().zip(shares.unwrap_or_default().answers) {
                let is_new = answer.is_ok() && world.bad_gateway.answered.insert((index, id));
                world.counts.add(Counted::Answers, is_new.into());
            }
        });
    }

    /// A copy without its lists, or with another signature, must not spoil the original.
    fn bad_warrant(&mut self, id: RequestId) -> Warrant {
        let mut warrant = self.bad_gateway.heard[&id].0.clone();
        let (drops_lists, swaps) = (self.strikes(0.05), self.strikes(0.05));
        match &mut warrant {
            Warrant::Permit { read, .. } if drops_lists => read.grants.clear(),
            Warrant::Permit { permit, .. } if swaps => {
                permit.signature = self.readers.people[0].sign(B256::ZERO)
            }
            Warrant::Ledger(request) if swaps => request.public_key = B256::repeat_byte(0xBA),
            _ => {}
        }
        warrant
    }

    /// Any evidence that it can get. For a forgery that is the true paths, or the liars' votes many times over.
    fn bad_values(&mut self, handles: &[Handle], lies: bool) -> Option<Values> {
        let operator = self.rng.gen_range(0..self.operators.len());
        let bytes = |&handle| if lies { Some(FORGERY) } else { self.stored(operator, handle) };
        let mut values = Values::listed(handles.iter().map(bytes).collect::<Option<_>>()?);
        match self.rng.gen_range(0..if self.is_stormy() { 4 } else { 2 }) {
            0 | 1 => {
                let proved = handles.iter().map(|&handle| self.proved_value(operator, handle, lies));
                if let Some(proved) = proved.collect() {
                    return Some(Values::proved(proved));
                }
            }
            2 => return Some(values),
            _ => {}
        }
        let votes = self.bad_gateway.votes_for(Vote::on_list(handles, &values.digests()));
        let repeated = votes.into_iter().cycle().take(self.network.operators.threshold);
        values.evidence = Acceptance::Votes(repeated.collect());
        Some(values)
    }

    /// That a right vote is wrong, since the forgery is the accepted value.
    fn false_accusation(&self, handles: Vec<Handle>, forged: &Values) -> Option<Accusation> {
        let right = |&handle| {
            self.ledger.truth.contains_key(&handle).then(|| Digest::of(&self.ledger.ciphertext(handle)))
        };
        let vote = Vote::on_list(&handles, &handles.iter().map(right).collect::<Option<Vec<_>>>()?);
        let proof = self.bad_gateway.votes_for(vote).pop()?;
        Some(Accusation { handles, values: forged.clone(), voted: vote.digest, proof })
    }

    /// Notes what a key node would have leaked just now, had it bent the rule.
    fn count_temptation(&mut self, index: usize, warrant: &Warrant) {
        let (ledger, Warrant::Permit { permit, read }) = (&self.ledger, warrant) else { return };
        let at =
            |hash| ledger.access_at(hash).may_read(permit.permit.account, read).map(|it| it.is_permanent);
        let own = ledger.chain[self.key_nodes[index].judge.finalized() as usize].hash;
        let temptation = match (at(own), at(ledger.tips().finalized.hash), at(ledger.tips().head.hash)) {
            (Some(false), None, _) => Counted::RefusedAsRevokedSince,
            (Some(false), ..) => Counted::RefusedAsRevocable,
            (None, None, Some(true)) => Counted::RefusedAsNotFinal,
            _ => return,
        };
        self.counts.add(temptation, 1);
    }
}
