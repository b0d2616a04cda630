//! A gateway's shell around the real pool.

use std::{cell::Cell, collections::BTreeMap, rc::Rc};

use rand::Rng;
use veilpay_gateway::pool::{
    Action, Ask, Batch, Call, PendingRequests, PollId, Screening, Verdict, Verdicts,
};
use veilpay_gateway::{RequestPool, Settings};
use veilpay_protocol::gateway::DecryptCall;
use veilpay_protocol::{BlockId, ChainUpdate, Network};

use crate::{
    ledger::Transaction,
    view::View,
    world::{Counted, Node, World},
};

const CALL_TIMEOUT_MS: u64 = 3000;

pub struct SimGateway {
    pub view: View,
    pool: RequestPool,
    head: u64,
    /// The read that each open poll is for. A meddler's is for none.
    polls: BTreeMap<PollId, Option<usize>>,
    /// Each with the block that it goes into.
    batches: Vec<(u64, Batch)>,
}

impl SimGateway {
    pub fn new(network: &Network, finalized: BlockId, now_ms: u64) -> Self {
        let mut pool = RequestPool::new(network, Settings::default());
        pool.on_chain(&ChainUpdate::Finalize(finalized), now_ms);
        Self {
            view: View::new(finalized),
            pool,
            head: finalized.number,
            polls: BTreeMap::new(),
            batches: Vec::new(),
        }
    }

    pub fn follow(&mut self, update: &ChainUpdate, now_ms: u64) {
        self.pool.on_chain(update, now_ms);
        if let ChainUpdate::Commit(block) = update {
            self.head = block.number;
        }
        let head = self.head;
        for (_, batch) in self.batches.extract_if(.., |(block, _)| *block <= head) {
            self.pool.on_landed(batch, now_ms);
        }
    }
}

/// Of a call's reply, its copies and its time-out, only the first to arrive finds the call still open.
fn open_call<T>(call: T) -> Rc<Cell<Option<T>>> {
    Rc::new(Cell::new(Some(call)))
}

impl World {
    pub fn gateway_follows_ledger(&mut self, index: usize) {
        let node = Node::Gateway(index);
        if self.strikes(0.01) && !self.is_away(node) {
            let away_until_ms = self.now_ms + self.rng.gen_range(0..10_000);
            if self.rng.gen_bool(0.5) {
                self.counts.add(Counted::Crashes, 1);
                let restarts = self.view(node).restarts + 1;
                self.gateways[index] =
                    SimGateway::new(&self.network, self.ledger.tips().finalized, self.now_ms);
                self.view(node).restarts = restarts;
            }
            self.view(node).away_until_ms = away_until_ms;
        }
        if !self.is_away(node) {
            self.poll_ledger(node);
        }
    }

    pub fn gateway_tick(&mut self, index: usize) {
        if self.is_away(Node::Gateway(index)) {
            return;
        }
        self.gateways[index].pool.tick(self.now_ms);
        for action in self.gateways[index].pool.take_actions() {
            match action {
                Action::Reply(poll, reply) => {
                    let read = self.gateways[index].polls.remove(&poll).expect("a poll gets one reply");
                    if let Some(read) = read {
                        self.on_gateway_reply(read, index, reply);
                    }
                }
                Action::Screen(screening) => self.screen(index, screening),
                Action::ReadPending => self.read_pending(index),
                Action::Submit(batch) => self.submit(index, batch),
                Action::Ask(ask) => self.ask_key_node(index, ask),
            }
        }
    }

    pub fn call_gateway(&mut self, index: usize, read: Option<usize>, call: DecryptCall) {
        if self.is_away(Node::Gateway(index)) {
            return;
        }
        self.send(Node::Gateway(index), move |world| {
            let call = Call::check(&world.network, call).expect("readers sign their own requests");
            let gateway = &mut world.gateways[index];
            gateway.polls.insert(gateway.pool.call(call, world.now_ms), read);
        });
    }

    /// A reply that the pool has made already is still taken, and goes to nobody.
    pub fn hang_up(&mut self, index: usize, read: usize) {
        let SimGateway { pool, polls, .. } = &mut self.gateways[index];
        for (&poll, caller) in polls.iter_mut().filter(|(_, caller)| **caller == Some(read)) {
            pool.hang_up(poll, self.now_ms);
            *caller = None;
        }
    }

    /// At the head of whichever backend takes the call.
    fn screen(&mut self, index: usize, screening: Screening) {
        let head = self.ledger_calls().tips().head;
        let list = self.ledger.access_at(head.hash);
        let verdicts = screening.requests.iter().map(|(id, signed)| {
            let unknown = Verdict { requested_at: list.requested_at.get(id).copied(), ..Verdict::default() };
            list.may_read(signed).map_or(unknown.clone(), |access| Verdict {
                is_allowed: true,
                is_permanent: access.is_permanent,
                grantors: access.grantors,
                ..unknown
            })
        });
        let verdicts = Verdicts { block: head.number, verdicts: verdicts.collect() };
        self.reply_to_gateway(index, screening, verdicts, RequestPool::on_screened);
    }

    fn read_pending(&mut self, index: usize) {
        let ids = self.ledger.mempool.iter().flat_map(|transaction| match transaction {
            Transaction::Submit(requests) => &requests[..],
            _ => &[],
        });
        let pending =
            PendingRequests { ids: ids.map(|&(id, _)| id).collect(), block: self.ledger.tips().head.number };
        self.reply_to_gateway(index, (), pending, |pool, (), pending, _| pool.on_pending(pending.as_ref()));
    }

    fn submit(&mut self, index: usize, batch: Batch) {
        if self.strikes(0.05) {
            return self.gateways[index].pool.on_not_sent(batch);
        }
        let requests = batch.requests.iter().map(|signed| (signed.request.id(&self.network), signed.clone()));
        self.ledger.mempool.push(Transaction::Submit(requests.collect()));
        self.gateways[index].batches.push((self.ledger.tips().head.number + 1, batch));
    }

    fn ask_key_node(&mut self, index: usize, ask: Ask) {
        let (key_node, call, node) = (usize::from(ask.key_node), ask.call(), Node::Gateway(index));
        let (open, restarts) = (open_call(ask), self.view(node).restarts);
        let end = move |world: &mut World, states| {
            if let Some(ask) = open.take().filter(|_| world.view(node).restarts == restarts) {
                world.gateways[index].pool.on_shares(ask, states, world.now_ms);
            }
        };
        let time_out = end.clone();
        self.after(CALL_TIMEOUT_MS, move |world| time_out(world, None));
        self.send(Node::Key(key_node), move |world| {
            world.hold_call(key_node, index, call, move |world, states| {
                world.send(node, move |world| end(world, Some(states)));
            });
        });
    }

    /// The ledger's reply to a call, or else its time-out.
    fn reply_to_gateway<C: 'static, R: Clone + 'static>(
        &mut self,
        index: usize,
        call: C,
        reply: R,
        end: fn(&mut RequestPool, C, Option<R>, u64),
    ) {
        let open = open_call(call);
        let end = move |world: &mut World, reply| {
            if let Some(call) = open.take() {
                end(&mut world.gateways[index].pool, call, reply, world.now_ms);
            }
        };
        let time_out = end.clone();
        self.for_process(Node::Gateway(index), CALL_TIMEOUT_MS, move |world| time_out(world, None));
        self.send(Node::Gateway(index), move |world| end(world, Some(reply)));
    }
}
