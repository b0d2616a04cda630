//! The clock, the network, and the plan of one run.

use std::{
    cell::Cell,
    collections::{BTreeMap, HashMap},
    rc::Rc,
};

use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use veilpay_protocol::{
    Address, B256, Committee, Contracts, GatewayInfo, Handle, Identity, KeyNodeInfo, Network, OperatorInfo,
};

use crate::{
    counts::{Counted, Counts},
    endpoint::{Calls, Endpoint},
    ledger::Ledger,
    state::{
        GATEWAYS, Node,
        bad_gateway::BadGateway,
        gateway::SimGateway,
        key_node::SimKeyNode,
        operator::{Conduct, SimOperator},
        readers::Readers,
    },
    stream::{STORM_MS, Wire},
};

const BLOCK_MS: u64 = 1000;
const TICK_MS: u64 = 250;
const GATEWAY_TICK_MS: u64 = 50;
const CALM_MS: u64 = 200_000;
const CALL_TIMEOUT_MS: u64 = 3000;
/// Far fewer than in production, so that work ages within a storm.
const AGEING_BLOCKS: u64 = 10;
/// Key nodes never hear from each other, so two of two, or of three, show as much as nine of thirteen.
const KEY_THRESHOLD: usize = 2;

type Happening = Box<dyn FnOnce(&mut World)>;

pub struct World {
    pub rng: ChaCha8Rng,
    pub now_ms: u64,
    pub network: Rc<Network>,
    pub ledger: Ledger,
    pub endpoint: Endpoint,
    pub operators: Vec<SimOperator>,
    pub key_nodes: Vec<SimKeyNode>,
    pub gateways: Vec<SimGateway>,
    pub bad_gateway: BadGateway,
    pub readers: Readers,
    /// Every list that an operator has been asked to vote on, by its name.
    pub lists: HashMap<Handle, Vec<Handle>>,
    pub counts: Counts,
    pub wire: Wire,
    pub are_workers_halted: bool,
    loss: f64,
    agenda: BTreeMap<(u64, u64), Happening>,
    scheduled: u64,
}

pub fn run(seed: u64) -> Counts {
    play(World::new(seed))
}

pub fn play(mut world: World) -> Counts {
    world.start();
    if world.rng.gen_bool(0.3) {
        // The first gateway never answers, so the second has to do it all.
        world.gateways[0].view.away_until_ms = u64::MAX;
    }
    world.run_until(STORM_MS + 20 * BLOCK_MS);
    world.settle("the calm", CALM_MS - 20 * BLOCK_MS, World::unfinished);
    world.check_stores();
    world.lull();
    world.crowd();
    (0..world.operators.len()).for_each(|index| world.count_work(index));
    world.counts.add(Counted::StaleCalls, world.endpoint.stale_calls.get());
    world.counts.add(Counted::BrokenStreams, world.wire.broken);
    world.counts
}

impl World {
    pub fn new(seed: u64) -> Self {
        Self::with_contracts(seed, Contracts::default())
    }

    pub fn with_contracts(seed: u64, contracts: Contracts) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let (size, quorum) =
            [(4, 3), (4, 3), (4, 3), (7, 5), (7, 5), (7, 5), (7, 5), (20, 14)][rng.gen_range(0..8)];
        let key_nodes = KEY_THRESHOLD + usize::from(rng.gen_bool(0.3));
        let identities: Vec<_> = (0..size).map(|_| Identity::generate(&mut rng)).collect();
        let network = Rc::new(Network {
            spares: Vec::new(),
            revision: Default::default(),
            urls: Default::default(),
            deployed: None,
            chain_id: 1,
            ledger: String::new(),
            deployed_at: 0,
            registrar: None,
            registrar_url: None,
            token: None,
            contracts,
            operators: Committee::new(
                quorum,
                identities
                    .iter()
                    .map(|it| OperatorInfo { address: it.address(), url: String::new() })
                    .collect(),
            ),
            key_nodes: Committee::new(
                KEY_THRESHOLD,
                vec![
                    KeyNodeInfo { address: Address::ZERO, sealing_key: B256::ZERO, url: String::new() };
                    key_nodes
                ],
            ),
            gateways: vec![GatewayInfo { address: Address::ZERO, url: String::new() }; GATEWAYS + 1],
        });

        let mut conducts = if rng.gen_bool(0.2) {
            vec![Conduct::Besieges; quorum - 1]
        } else {
            let bad =
                [Conduct::Lies, Conduct::Lies, Conduct::Equivocates, Conduct::Withholds, Conduct::Honest];
            (quorum..size).map(|_| bad[rng.gen_range(0..bad.len())]).collect()
        };
        conducts.resize(size, Conduct::Honest);
        conducts.shuffle(&mut rng);

        let (ledger, loss) = (Ledger::new(seed), [0.0, 0.05, 0.3][rng.gen_range(0..3)]);
        let operators = identities.into_iter().zip(conducts).enumerate();
        Self {
            operators: operators
                .map(|(index, (identity, conduct))| {
                    SimOperator::new(&network, index, identity, conduct, rng.gen_range(1..12), AGEING_BLOCKS)
                })
                .collect(),
            key_nodes: (0..key_nodes).map(|_| SimKeyNode::new(&network, &ledger, &mut rng)).collect(),
            gateways: (0..GATEWAYS)
                .map(|_| SimGateway::new(&network, ledger.tips().finalized, &mut rng, 0))
                .collect(),
            bad_gateway: BadGateway::new(),
            lists: HashMap::new(),
            readers: Readers::new(&mut rng),
            wire: Wire::new(seed, loss),
            are_workers_halted: false,
            loss,
            counts: Counts::default(),
            endpoint: Endpoint::new(seed),
            agenda: BTreeMap::new(),
            now_ms: 0,
            scheduled: 0,
            network,
            ledger,
            rng,
        }
    }

    pub fn start(&mut self) {
        self.every(BLOCK_MS, Rc::new(Self::ledger_tick));
        for index in 0..self.operators.len() {
            self.every(TICK_MS, Rc::new(move |world| world.operator_tick(index)));
            self.every(TICK_MS, Rc::new(move |world| world.demand_everything(index)));
        }
        for index in 0..self.key_nodes.len() {
            self.every(TICK_MS, Rc::new(move |world| world.key_node_tick(index)));
            self.every(TICK_MS, Rc::new(move |world| world.ask_for_everything(index)));
        }
        for index in 0..GATEWAYS {
            self.every(TICK_MS, Rc::new(move |world| world.gateway_follows_ledger(index)));
            self.every(GATEWAY_TICK_MS, Rc::new(move |world| world.gateway_tick(index)));
        }
        self.every(2 * GATEWAY_TICK_MS, Rc::new(Self::readers_tick));
    }

    pub fn ledger_calls(&self) -> Calls<'_> {
        Calls(&self.endpoint, &self.ledger)
    }

    pub fn is_stormy(&self) -> bool {
        self.now_ms < STORM_MS
    }

    /// True with this probability during the storm, and never after it.
    pub fn strikes(&mut self, probability: f64) -> bool {
        self.is_stormy() && self.rng.gen_bool(probability)
    }

    pub fn after(&mut self, delay_ms: u64, happening: impl FnOnce(&mut Self) + 'static) {
        self.scheduled += 1;
        self.agenda.insert((self.now_ms + delay_ms, self.scheduled), Box::new(happening));
    }

    /// A message, which may be late, lost or repeated, and which dies with the process that it was meant for.
    pub fn send(&mut self, to: Node, deliver: impl FnOnce(&mut Self) + Clone + 'static) {
        self.counts.add(Counted::Messages, 1);
        let copies = if self.strikes(self.loss) { 0 } else { 1 + usize::from(self.strikes(0.02)) };
        for _ in 0..copies {
            let longest_ms = if self.strikes(0.03) { 8000 } else { 100 };
            let delay_ms = self.rng.gen_range(1..longest_ms);
            self.for_process(to, delay_ms, deliver.clone());
        }
    }

    /// The ledger's reply to a call that must come back, or else its time-out.
    pub fn reply_from_ledger<C: 'static, R: Clone + 'static>(
        &mut self,
        node: Node,
        call: C,
        reply: Option<R>,
        end: impl Fn(&mut Self, C, Option<R>) + Clone + 'static,
    ) {
        self.wire.traffic += 1;
        self.reply(node, call, reply, end);
    }

    /// The same for a call to anyone.
    pub fn reply<C: 'static, R: Clone + 'static>(
        &mut self,
        node: Node,
        call: C,
        reply: Option<R>,
        end: impl Fn(&mut Self, C, Option<R>) + Clone + 'static,
    ) {
        // Of the reply, its copies and the time-out, only the first to arrive finds the call still open.
        let open = Rc::new(Cell::new(Some(call)));
        let end = move |world: &mut Self, reply| _ = open.take().map(|call| end(world, call, reply));
        let time_out = end.clone();
        self.for_process(node, CALL_TIMEOUT_MS, move |world| time_out(world, None));
        self.send(node, move |world| end(world, reply));
    }

    /// Happens only if the node has not restarted meanwhile.
    pub fn for_process(&mut self, node: Node, delay_ms: u64, happening: impl FnOnce(&mut Self) + 'static) {
        let restarts = self.view(node).restarts;
        self.after(delay_ms, move |world| {
            if world.view(node).restarts == restarts {
                happening(world);
            }
        });
    }

    fn every(&mut self, period_ms: u64, tick: Rc<dyn Fn(&mut Self)>) {
        self.after(period_ms, move |world| {
            tick(world);
            world.every(period_ms, tick);
        });
    }

    /// Runs until nothing is `outstanding`, which must be soon enough.
    pub fn settle(&mut self, phase: &str, longest_ms: u64, outstanding: fn(&Self) -> Option<String>) {
        let deadline_ms = self.now_ms + longest_ms;
        while let Some(what) = outstanding(self) {
            assert!(self.now_ms < deadline_ms, "{phase} did not settle everything: {what}");
            self.run_until(self.now_ms + 2 * BLOCK_MS);
        }
    }

    pub fn run_until(&mut self, deadline_ms: u64) {
        while let Some(next) = self.agenda.first_entry().filter(|next| next.key().0 <= deadline_ms) {
            (self.now_ms, self.wire.now_ms) = (next.key().0, next.key().0);
            next.remove()(self);
        }
    }
}
