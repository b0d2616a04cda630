//! Random graphs and requests.

use rand::{Rng, seq::SliceRandom};
use veilpay_protocol::shares::Warrant;
use veilpay_protocol::{Address, B256, Computation, Event, Handle, Operation, Program, Request, Requested};
use veilpay_scheduler::plain;

use crate::{ledger::Transaction, world::World};

impl World {
    pub fn offer_load(&mut self) {
        for _ in 0..self.rng.gen_range(0..4) {
            let mut events = if self.ledger.quotas.has_two_executors && self.rng.gen_bool(0.5) {
                self.random_table()
            } else if self.rng.gen_bool(0.1) {
                self.lone_mark()
            } else {
                self.random_graph()
            };
            events.extend(self.maybe_pay_out(&events));
            self.ledger.mempool.push(Transaction::Emit(events));
        }
        self.offer_grants();
        for _ in 0..self.rng.gen_range(0..4) {
            let handles: Vec<_> = (0..self.rng.gen_range(1..4)).filter_map(|_| self.some_handle()).collect();
            if !handles.is_empty() {
                let transaction = self.request(handles);
                self.ledger.mempool.push(transaction);
            }
        }
    }

    /// A program may do nothing but mark, and is still given a tier.
    fn lone_mark(&mut self) -> Vec<Event> {
        vec![Event::Program(Program {
            awaited: self.some_handle().into_iter().collect(),
            ..Program::default()
        })]
    }

    /// Constants come from a small set, so that the same handle is often emitted again.
    fn random_graph(&mut self) -> Vec<Event> {
        let app = Address::repeat_byte(self.rng.gen_range(0..4));
        let is_chain = self.rng.gen_bool(0.08);
        let (mut computations, mut last) = (Vec::new(), self.some_handle());
        for _ in 0..self.rng.gen_range(if is_chain { 40..120 } else { 1..8 }) {
            let kind = self.rng.gen_range(if is_chain { 0..3 } else { 0..8 });
            let operation = match (kind, last, self.some_handle()) {
                (0, Some(a), Some(b)) => Operation::Add(a, b),
                (1, Some(a), Some(b)) => Operation::Add(b, a),
                (2, Some(a), Some(b)) => Operation::Sub(a, b),
                (3, Some(a), _) => Operation::Mul(a, self.rng.gen_range(0..4)),
                (4, _, Some(b)) => Operation::Neg(b),
                (5, Some(a), _) => Operation::Fold(a),
                _ => Operation::Constant(self.rng.gen_range(0..12)),
            };
            let result = plain::handle(&operation);
            self.ledger.truth.insert(result, plain::evaluate(&operation, &self.ledger.truth));
            computations.push(Computation { result, operation });
            last = Some(result);
        }
        if let Some(end) = last.filter(|_| is_chain) {
            let transaction = self.request(vec![end]);
            self.after(0, move |world| world.ledger.mempool.push(transaction));
        }
        let size = self.rng.gen_range(1..=computations.len());
        let program = |part: &[Computation]| {
            let awaited = part.iter().map(|it| it.result).filter(|_| self.rng.gen_bool(0.1)).collect();
            Event::Program(Program {
                app,
                sponsor: app,
                computations: part.into(),
                awaited,
                ..Program::default()
            })
        };
        computations.chunks(size).map(program).collect()
    }

    /// Half of the time a recent one, which may be unfinished or about to be reverted.
    pub fn some_handle(&mut self) -> Option<Handle> {
        let handles = &self.ledger.handles;
        let from = if self.rng.gen_bool(0.5) { handles.len().saturating_sub(10) } else { 0 };
        handles[from..].choose(&mut self.rng).copied()
    }

    /// A request that no reader waits for.
    pub fn request(&mut self, handles: Vec<Handle>) -> Transaction {
        let request = Request::new(Address::ZERO, handles.clone(), B256::new(self.rng.r#gen()), u64::MAX);
        let (id, Request { reader, public_key, fold, .. }) = (request.id(&self.network), &request);
        let grantors = vec![Default::default(); handles.len()];
        let requested = Requested {
            id,
            reader: *reader,
            public_key: *public_key,
            is_public: false,
            fold: *fold,
            handles,
            grantors,
        };
        if request.read().check_sizes().is_ok() {
            self.overhear(Warrant::Ledger(request), true);
        }
        Transaction::Emit(vec![Event::Requested(requested)])
    }
}
