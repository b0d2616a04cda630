//! A gateway's shell around the real pool.

use rand::Rng;
use veilpay_gateway::pool::{
    Action, Batch, Call, Cursor, Fetch, Screening, SharesCall, Verdict, Verdicts, Wanted,
};
use veilpay_protocol::{BlockId, Class};

use crate::{
    counts::Counted,
    ledger::Transaction,
    state::{
        Node,
        gateway::{OpenCall, SimGateway},
        operator::FORGERY,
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
        self.gateways[index].pool.pass_time(self.now_ms / 1000);
        self.gateways[index].pool.poll(self.now_ms);
        for class in Class::ALL {
            (0..self.operators.len()).for_each(|operator| self.follow_operator(index, operator, class));
        }
        self.carry_out(index);
        self.update_callers(index);
    }

    /// `None` if the gateway is away, or still catching up.
    pub fn call_gateway(&mut self, index: usize, call: Call) -> Option<End<Call, Line>> {
        if self.is_away(Node::Gateway(index)) || !self.gateways[index].is_ready {
            return None;
        }
        let (near, far) = self.wire.connect();
        near.send(&mut self.wire, call);
        self.gateways[index].connections.push(far);
        Some(near)
    }

    fn open(&mut self, index: usize, call: Call, end: End<Line, Call>) {
        self.carry_out(index);

        let SimGateway { pool, callers, .. } = &mut self.gateways[index];
        let calls = callers.entry(call.key).or_default();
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
                Action::Ask(call) => self.ask(index, call),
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
                    && let Some(update) =
                        pool.progress(id).and_then(|progress| progress.next_update(0, cursor))
                {
                    end.send(wire, Ok(update));
                }
                !cursor.is_served() && !end.has_ended(wire)
            });
            if calls.is_empty() {
                pool.close(id);
            }
            !calls.is_empty()
        });
    }

    fn ask(&mut self, index: usize, call: SharesCall) {
        let restarts = self.gateways[index].view.restarts;
        self.ask_key_node(call.key_node, call.call.clone(), move |world, shares| {
            if world.gateways[index].view.restarts == restarts {
                world.gateways[index].pool.on_shares(call, shares, world.now_ms);
            }
        });
    }

    /// At the final block and then at the head, each of whichever backend takes the call.
    fn screen(&mut self, index: usize, screening: Screening) {
        let (node, earlier) =
            (Node::Gateway(index), self.verdicts(&screening, self.ledger_calls().tips().finalized));
        self.reply_from_ledger(node, screening, Some(earlier), move |world, mut screening, earlier| {
            let pool = &mut world.gateways[index].pool;
            match earlier {
                None => return pool.on_screened(screening, None, world.now_ms),
                Some(earlier) if screening.has_direct_reads() => {
                    pool.on_screened_earlier(&mut screening, earlier, world.now_ms)
                }
                Some(_) => {}
            }
            let verdicts = world.verdicts(&screening, world.ledger_calls().tips().head);
            world.reply_from_ledger(node, screening, Some(verdicts), move |world, screening, verdicts| {
                world.gateways[index].pool.on_screened(screening, verdicts, world.now_ms)
            });
        });
    }

    fn verdicts(&self, screening: &Screening, block: BlockId) -> Verdicts {
        let list = self.ledger.access_at(block.hash);
        let verdicts = screening.questions().map(|question| {
            let requested_at = question.request.and_then(|id| list.requested_at.get(&id).copied());
            let unknown = Verdict { requested_at, ..Verdict::default() };
            list.answer(&question).map_or(unknown.clone(), |access| Verdict {
                is_allowed: true,
                is_permanent: access.is_permanent,
                grantors: access.grantors,
                ..unknown
            })
        });
        Verdicts { block: block.number, verdicts: verdicts.collect() }
    }

    fn fetch_values(&mut self, index: usize, fetch: Fetch) {
        self.wire.traffic += 1;
        let reply = self.answers_now(fetch.operator).map(|lies| {
            let bytes = |handle| if lies { Some(FORGERY) } else { self.stored(fetch.operator, handle) };
            fetch.handles.iter().map(|&it| (self.proved_value(fetch.operator, it, lies), bytes(it))).unzip()
        });
        self.reply(Node::Gateway(index), fetch, reply, move |world, mut fetch, reply| {
            let (values, ciphertexts) = reply.unwrap_or_default();
            match fetch.wanted {
                Wanted::Paths => fetch.set_values(values),
                Wanted::Ciphertexts => fetch.set_ciphertexts(ciphertexts),
            }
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
