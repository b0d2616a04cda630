//! The world's subscribers. Each keeps to its credit, and holds back the rest.

use std::collections::{HashMap, VecDeque};

use veilpay_keynode::{Caller, SubscriberId};
use veilpay_protocol::stream::{Refused, Want};
use veilpay_protocol::wire::Answer;
use veilpay_protocol::{Class, RequestId, Requested, SignedRequest};

use crate::world::{TICK_MS, World, ciphertext, word};

pub struct Stream {
    pub id: SubscriberId,
    pub backlog: VecDeque<Want>,
    credit: i64,
    outcomes: HashMap<RequestId, Result<Answer, Refused>>,
}

impl World {
    /// From now on the test speaks on this stream, which is opened if it is new.
    pub fn on(&mut self, caller: Caller, class: Class) -> &mut Self {
        self.speaker = (caller, class);
        self.streams.entry(self.speaker).or_insert_with(|| Stream {
            id: self.node.subscribe(caller, class),
            backlog: VecDeque::new(),
            credit: 0,
            outcomes: HashMap::new(),
        });
        self
    }

    pub fn stream(&mut self) -> &mut Stream {
        self.streams.get_mut(&self.speaker).unwrap()
    }

    pub fn reconnect(&mut self) {
        self.node.unsubscribe(self.streams.remove(&self.speaker).unwrap().id);
        self.on(self.speaker.0, self.speaker.1);
    }

    /// Opens one more stream for the same caller and class, and speaks on that.
    pub fn open_another(&mut self) -> &mut Self {
        self.earlier_streams.extend(self.streams.remove(&self.speaker));
        self.on(self.speaker.0, self.speaker.1)
    }

    /// Sends what there is credit for, and takes what is pushed, on every stream. Like the shell, it begins with the oldest.
    pub fn exchange(&mut self) {
        let mut streams: Vec<_> = self.earlier_streams.iter_mut().chain(self.streams.values_mut()).collect();
        streams.sort_by_key(|stream| stream.id);
        for stream in streams {
            loop {
                while let Some(want) = stream.backlog.pop_front_if(|_| stream.credit > 0) {
                    stream.credit -= want.credit() as i64;
                    self.node.add(stream.id, self.checker.check(want)).unwrap();
                }
                let Some(push) = self.node.next_push(stream.id, self.now_ms) else { break };
                stream.credit += push.credit as i64;
                stream.outcomes.extend(push.refused.into_iter().map(|(id, refused)| (id, Err(refused))));
                stream.outcomes.extend(push.answers.into_iter().map(|(id, answer)| (id, Ok(answer))));
            }
        }
    }

    /// It passes the stream's backlog, as a gateway's fair queue would let it.
    pub fn want(&mut self, want: Want) -> RequestId {
        let id = match &want {
            Want::Direct { signed, .. } => signed.request.id(&self.network),
            Want::OnLedger { id, .. } => *id,
            Want::Shared { handle, .. } => veilpay_protocol::Request::public(vec![*handle]).id(&self.network),
        };
        self.exchange();
        self.stream().outcomes.remove(&id);
        self.stream().backlog.push_front(want);
        self.exchange();
        id
    }

    pub fn ask(&mut self, id: u64, block: u64) {
        self.want(Want::OnLedger { id: word(id), block });
    }

    /// It names the block that allows the request, or else the final one.
    pub fn ask_direct(&mut self, signed: &SignedRequest) -> RequestId {
        let block = (0..self.chain.len() as u64).find(|&block| self.access(signed, block).is_some());
        self.want(Want::direct(signed.clone(), block.unwrap_or(self.node.finalized())))
    }

    pub fn flood(&mut self, wants: impl IntoIterator<Item = Want>) {
        self.stream().backlog.extend(wants);
        self.exchange();
    }

    /// Commits a block of these requests, and asks for them all.
    pub fn submit(&mut self, requests: impl IntoIterator<Item = Requested>) {
        self.commit(requests);
        let block = self.chain[self.chain.len() - 1].clone();
        self.flood(block.requests().map(|request| Want::OnLedger { id: request.id, block: block.number }));
    }

    pub fn submit_final(&mut self, requests: impl IntoIterator<Item = Requested>) {
        self.submit(requests);
        self.finalize(self.chain.len() as u64 - 1);
    }

    /// How the stream's last want of a request has ended.
    pub fn outcome(&mut self, id: RequestId) -> Option<Result<Answer, Refused>> {
        self.exchange();
        self.stream().outcomes.get(&id).cloned()
    }

    pub fn outcome_within(&mut self, id: RequestId, duration_ms: u64) -> Option<Result<Answer, Refused>> {
        let deadline_ms = self.now_ms + duration_ms;
        while self.outcome(id).is_none() && self.now_ms < deadline_ms {
            self.run_ms(TICK_MS);
        }
        self.outcome(id)
    }

    /// Asks once.
    pub fn read_within(&mut self, signed: &SignedRequest, duration_ms: u64) -> Option<Answer> {
        let id = self.ask_direct(signed);
        self.outcome_within(id, duration_ms)?.ok()
    }

    /// An answer with any but the true ciphertexts fails the test.
    pub fn is_answered(&mut self, id: u64) -> bool {
        let Some(Ok(answer)) = self.outcome(word(id)) else { return false };
        let mut requests = self.chain.iter().flat_map(|block| block.requests());
        let handles = &requests.find(|request| request.id == word(id)).unwrap().handles;
        assert_eq!(answer.ciphertexts, handles.iter().copied().map(ciphertext).collect::<Vec<_>>());
        true
    }

    /// Asks once.
    pub fn is_answered_within(&mut self, id: u64, block: u64, duration_ms: u64) -> bool {
        self.ask(id, block);
        self.outcome_within(word(id), duration_ms);
        self.is_answered(id)
    }
}
