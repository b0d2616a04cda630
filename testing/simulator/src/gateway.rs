//! A gateway's shell around the real pool.

use rand::Rng;
use veilpay_gateway::pool::{Action, Batch, Call, Cursor, Fetch, Lane, Screening, Verdict, Verdicts};
use veilpay_keynode::Caller;
use veilpay_protocol::gateway::DecryptCall;

use crate::{
    counts::Counted,
    ledger::Transaction,
    state::{
        Node,
        gateway::{OpenCall, SimGateway},
        session::Line,
    },
    stream::End,
    world::World,
};

impl World {
    pub fn gateway_follows_ledger(&mut self, index: usize) {
        let node = Node::Gateway(index);
        if self.strikes(0.01) && !self.is_away(node) {
            let away_until_ms = self.now_ms + self.rng.gen_range(0..10_000);
            if self.rng.gen_bool(0.5) {
                self.crash_gateway(index);
            }
            self.view(node).away_until_ms = away_until_ms;
        }
        if !self.is_away(node) {
            self.poll_ledger(node);
            self.gateways[index].is_ready |= self.view(node).follower.is_at_head();
        }
    }

    pub fn crash_gateway(&mut self, index: usize) {
        let node = Node::Gateway(index);
        self.counts.add(Counted::Crashes, 1);
        let restarts = self.view(node).restarts + 1;
        let start = self.ledger.chain[self.ledger.finalized.saturating_sub(self.rng.gen_range(0..8))].id();
        self.gateways[index] = SimGateway::new(&self.network, start, &mut self.rng, self.now_ms);
        self.view(node).restarts = restarts;
    }

    pub fn gateway_tick(&mut self, index: usize) {
        if self.is_away(Node::Gateway(index)) {
            return;
        }
        for mut end in std::mem::take(&mut self.gateways[index].connections) {
            match end.recv(&mut self.wire) {
                Some(call) => self.open(index, call, end),
                None if end.has_ended(&mut self.wire) => {}
                None => self.gateways[index].connections.push(end),
            }
        }
        self.gateways[index].pool.poll(self.now_ms);
        for lane in Lane::ALL {
            (0..self.key_nodes.len()).for_each(|key_node| self.follow_key_node(index, key_node, lane));
        }
        self.carry_out(index);
        self.update_callers(index);
    }

    /// `None` if the gateway is away, or still catching up.
    pub fn call_gateway(&mut self, index: usize, call: DecryptCall) -> Option<End<DecryptCall, Line>> {
        if self.is_away(Node::Gateway(index)) || !self.gateways[index].is_ready {
            return None;
        }
        let (near, far) = self.wire.connect();
        near.send(&mut self.wire, call);
        self.gateways[index].connections.push(far);
        Some(near)
    }

    fn open(&mut self, index: usize, call: DecryptCall, end: End<Line, DecryptCall>) {
        self.carry_out(index);
        let call = Call::new(&self.network, call).expect("readers' requests are well formed");
        let SimGateway { pool, callers, .. } = &mut self.gateways[index];
        if let Err(problem) = pool.precheck(&call, self.now_ms) {
            return end.send(&mut self.wire, Err(problem));
        }
        let calls = callers.entry(call.id).or_default();
        calls.push(OpenCall { end, cursor: Cursor::default(), has_news: !calls.is_empty() });
        pool.open(call, [127, 0, 0, 1].into(), self.now_ms);
    }

    fn carry_out(&mut self, index: usize) {
        for action in self.gateways[index].pool.take_actions() {
            let callers = &mut self.gateways[index].callers;
            match action {
                Action::Notify(id) => {
                    callers.get_mut(&id).into_iter().flatten().for_each(|it| it.has_news = true)
                }
                Action::Refuse(id, problem) => {
                    let calls = callers.remove(&id).expect("an open request has a caller");
                    calls.iter().for_each(|call| call.end.send(&mut self.wire, Err(problem.clone())));
                }
                Action::Screen(screening) => self.screen(index, screening),
                Action::Fetch(fetch) => self.fetch_values(index, fetch),
                Action::Submit(batch) => self.submit(index, batch),
            }
        }
    }

    fn update_callers(&mut self, index: usize) {
        self.carry_out(index);
        let (SimGateway { pool, callers, .. }, wire) = (&mut self.gateways[index], &mut self.wire);
        callers.retain(|&id, calls| {
            calls.retain_mut(|OpenCall { end, cursor, has_news }| {
                if end.has_room()
                    && std::mem::take(has_news)
                    && let Some(update) = pool.next_update(id, cursor)
                {
                    end.send(wire, Ok(update));
                }
                !cursor.is_complete() && !end.has_ended(wire)
            });
            if calls.is_empty() {
                pool.close(id);
            }
            !calls.is_empty()
        });
    }

    fn follow_key_node(&mut self, index: usize, key_node: usize, lane: Lane) {
        let SimGateway { pool, key_nodes, .. } = &mut self.gateways[index];
        let Some(end) = &mut key_nodes[lane][key_node] else {
            if let Some(end) = self.subscribe(key_node, Caller::Gateway(index), lane.class()) {
                self.gateways[index].key_nodes[lane][key_node] = Some(end);
                self.gateways[index].pool.on_stream(key_node, lane, true);
            }
            return;
        };
        while let Some(push) = end.recv(&mut self.wire) {
            pool.on_push(key_node, lane, push, self.now_ms);
        }
        while end.has_room()
            && let Some(message) = pool.next_message(key_node, lane)
        {
            end.send(&mut self.wire, message);
        }
        if end.has_ended(&mut self.wire) {
            key_nodes[lane][key_node] = None;
            pool.on_stream(key_node, lane, false);
        }
    }

    /// At the head of whichever backend takes the call.
    fn screen(&mut self, index: usize, screening: Screening) {
        let head = self.ledger_calls().tips().head;
        let list = self.ledger.access_at(head.hash);
        let verdicts = screening.requests.iter().map(|(id, signed, _)| {
            let unknown = Verdict { requested_at: list.requested_at.get(id).copied(), ..Verdict::default() };
            list.may_read(signed).map_or(unknown.clone(), |access| Verdict {
                is_allowed: true,
                is_permanent: access.is_permanent,
                grantors: access.grantors,
                ..unknown
            })
        });
        let verdicts = Verdicts { block: head.number, verdicts: verdicts.collect() };
        self.reply_from_ledger(
            Node::Gateway(index),
            screening,
            Some(verdicts),
            move |world, screening, verdicts| {
                world.gateways[index].pool.on_screened(screening, verdicts, world.now_ms)
            },
        );
    }

    fn fetch_values(&mut self, index: usize, fetch: Fetch) {
        self.wire.traffic += 1;
        let values = self.answers_now(fetch.operator).map(|lies| {
            fetch.handles.iter().map(|&handle| self.proved_value(fetch.operator, handle, lies)).collect()
        });
        self.reply(Node::Gateway(index), fetch, values, move |world, mut fetch, values| {
            fetch.set_reply(values.unwrap_or_default());
            let (mut roots, pool) = (world.recorded_roots(), &mut world.gateways[index].pool);
            let unknown = pool.unknown_roots(&fetch);
            roots.retain(|batch, _| unknown.contains(batch));
            pool.on_fetched(fetch, &roots, world.now_ms);
        });
    }

    fn submit(&mut self, index: usize, batch: Batch) {
        self.wire.traffic += 1;
        if self.strikes(0.05) {
            return self.gateways[index].pool.on_not_sent(batch);
        }
        let requests = batch.requests.iter().map(|signed| (signed.request.id(&self.network), signed.clone()));
        self.ledger.mempool.push(Transaction::Submit(requests.collect()));
        self.gateways[index].batches.push((self.ledger.tips().head.number + 1, batch));
    }
}
