//! An operator's shell, with a disk that forgets and workers that fail, and what it tells others.

use bytes::Bytes;
use rand::Rng;
use veilpay_protocol::{B256, BatchId, ChainUpdate, Event, Handle, PerClass, Tier, checkpoint::Endorsement};
use veilpay_scheduler::{Listed, Stage, Subscriptions, plain};

use crate::{
    counts::Counted,
    ledger::Transaction,
    state::{
        Node,
        catch_up::{Process, Start},
        operator::{Conduct, Disk, GENESIS, SimOperator, boot},
    },
    world::World,
};

impl World {
    pub fn operator_tick(&mut self, index: usize) {
        let node = Node::Operator(index);
        if self.strikes(0.01) {
            self.view(node).away_until_ms = self.now_ms + self.rng.gen_range(0..15_000);
            if self.rng.gen_bool(0.7) {
                self.crash_operator(index);
            }
        }
        if self.is_away(node) {
            return;
        }
        let stage = self.operators[index].process.catch_up.stage();
        if self.strikes(if stage == Stage::Backfilling { 0.3 } else { 0.1 }) {
            let SimOperator { engine, recording, process, disks, .. } = &mut self.operators[index];
            process.settled = engine.resumable(recording).or(process.settled);
            disks.push(Disk { archive: engine.archive().clone(), settled: process.settled });
        }
        let mishap = match stage {
            Stage::Syncing => 0.01,
            Stage::Backfilling => 0.15,
            Stage::Complete => 0.0,
        };
        if self.strikes(mishap) {
            return self.crash_operator(index);
        }
        if !matches!(self.operators[index].process.start, Start::Chosen) {
            return self.ask_where_to_start(index);
        }
        self.poll_ledger(node);
        if self.strikes(0.2)
            && let Some(handle) = self.some_handle()
        {
            self.operators[index].engine.demand(&[handle]);
        }
        self.dispatch(index);
        self.record(index);
        self.adopt(index);
        self.fetch_operands(index);
        self.read_history(index);
        self.check_knows_the_past(index);
        self.serve_streams(index);
    }

    pub fn operator_follows(&mut self, index: usize, update: &ChainUpdate) {
        self.operators[index].engine.apply(update).unwrap();
        self.operators[index].recording.apply(update);
        if let ChainUpdate::Commit(block) = update {
            let is_new = self.operators[index].process.is_ready();
            for subscriptions in self.operators[index].subscriptions.iter_mut() {
                subscriptions.expect(&Listed::of(block), is_new);
                subscriptions.on_block(block.batch(Tier::Covered).map(|computation| computation.result));
            }
        }
        self.publish(index);
    }

    pub fn count_work(&mut self, index: usize) {
        let counters = self.operators[index].engine.counters();
        self.counts.add(Counted::Evaluated, counters.evaluated);
        self.counts.add(Counted::Adopted, counters.adopted);
        self.counts.add(Counted::Promoted, counters.promoted);
        self.counts.add(Counted::ExtraAdds, counters.extra_adds);
    }

    /// Whether the operator lies in this reply, or `None` if it gives none.
    pub fn lies_now(&mut self, index: usize) -> Option<bool> {
        if self.is_away(Node::Operator(index)) {
            return None;
        }
        match self.operators[index].conduct {
            Conduct::Honest => Some(false),
            Conduct::Lies => Some(true),
            Conduct::Equivocates => Some(self.rng.gen_bool(0.5)),
            Conduct::Withholds => None,
            Conduct::Besieges => Some(self.is_stormy()),
        }
    }

    /// The same for a call, which an operator refuses until it has reached the head.
    pub fn answers_now(&mut self, index: usize) -> Option<bool> {
        self.lies_now(index).filter(|_| self.operators[index].process.is_ready())
    }

    pub fn stored(&self, index: usize, handle: Handle) -> Option<Bytes> {
        self.operators[index].engine.archive().rows.get(&handle).map(|row| row.ciphertext.clone())
    }

    /// Comes back on its newest synced state, on an older one, or on an empty disk.
    pub fn crash_operator(&mut self, index: usize) {
        self.counts.add(Counted::Crashes, 1);
        self.count_work(index);
        let operator = &mut self.operators[index];
        match (&operator.process.start, operator.process.catch_up.stage()) {
            (Start::Unasked | Start::Asking(_), _) => self.counts.add(Counted::CrashesBeforeStarting, 1),
            (_, Stage::Syncing) => self.counts.add(Counted::CrashesWhileSyncing, 1),
            (_, Stage::Backfilling) => self.counts.add(Counted::CrashesWhileBackfilling, 1),
            (_, Stage::Complete) => {}
        }
        let newest = operator.disks.len() - 1;
        let disk = operator.disks
            [[newest, newest, self.rng.gen_range(0..=newest), 0][self.rng.gen_range(0..4)]]
        .clone();
        operator.view.restart(disk.settled.unwrap_or(GENESIS));
        operator.process = Process::new(&self.network, index, disk.settled, Start::Unasked);
        operator.subscriptions = PerClass::new(|class| Subscriptions::new(class, operator.slots));
        operator.streams.clear();
        (operator.engine, operator.recording) =
            boot(&self.network, index, operator.slots, operator.ageing_blocks, disk);
    }

    fn dispatch(&mut self, index: usize) {
        let SimOperator { engine, process, view, .. } = &mut self.operators[index];
        process.catch_up.advance(engine, view.is_at_head()).unwrap();
        if process.catch_up.stage() == Stage::Complete {
            process.complete_at.get_or_insert(self.ledger.tips().head.number);
        }
        let may_compute = !self.are_workers_halted && process.catch_up.may_work(engine);
        while may_compute
            && self.operators[index].engine.running_jobs() < self.operators[index].slots as usize
            && let Some(job) = plain::next_job(&mut self.operators[index].engine)
        {
            let (node, results, is_lost) = (Node::Operator(index), plain::work(&job), self.strikes(0.05));
            if is_lost {
                let (late, delay_ms) = (results.clone(), self.rng.gen_range(0..10_000));
                self.after(delay_ms, move |world| _ = world.operators[index].engine.evaluated(late));
            }
            self.for_process(node, job.pad_us() / 1000, move |world| {
                world.operators[index].engine.finish(job.id, if is_lost { Vec::new() } else { results });
                world.publish(index);
                if !world.is_away(node) {
                    world.dispatch(index);
                }
            });
        }
    }

    fn publish(&mut self, index: usize) {
        for batch in self.operators[index].engine.take_complete().unwrap() {
            self.check_final(batch.block);
            self.check_root(batch.id(), batch.root);
            self.operators[index].recording.completed(batch);
        }
        let SimOperator { engine, subscriptions, .. } = &mut self.operators[index];
        let (votes, promoted) =
            (Vec::from_iter(engine.take_results().iter().map(|it| it.vote())), engine.take_promoted());
        for subscriptions in subscriptions.iter_mut() {
            subscriptions.on_computed(&votes);
            subscriptions.on_block(promoted.iter().copied());
            let demand = subscriptions.take_demand();
            engine.demand(&demand.of_readers);
            engine.demand_for_stragglers(&demand.of_stragglers);
        }
    }

    fn record(&mut self, index: usize) {
        self.publish(index);
        for peer in 0..self.operators.len() {
            let Some(lies) = self.answers_now(peer) else { continue };
            let lies = lies && self.operators[peer].conduct != Conduct::Besieges;
            let Some(batches) = self.operators[index].recording.next_call(peer) else { continue };
            let other = &self.operators[peer];
            let endorse = |batch| {
                let root = other.engine.archive().root(batch)?;
                let root = if lies { B256::repeat_byte(1) } else { root };
                let block =
                    self.ledger.final_blocks().iter().rfind(|block| block.number == BatchId::block(batch))?;
                Some(Endorsement::sign(&self.network, &other.identity, batch, block.hash, root))
            };
            let given: Vec<_> = batches.iter().copied().filter_map(endorse).collect();
            self.reply(Node::Operator(index), batches, Some(given), move |world, batches, given| {
                let recording = &mut world.operators[index].recording;
                given.into_iter().flatten().for_each(|it| _ = recording.endorsed(peer, it));
                recording.end_call(peer, &batches);
            });
        }
        let submits = matches!(self.operators[index].conduct, Conduct::Honest | Conduct::Besieges);
        for checkpoint in self.operators[index].recording.take_submissions(&self.network, 4) {
            self.check_quorum(&checkpoint);
            if submits && !self.strikes(0.1) {
                self.ledger.mempool.push(Transaction::Emit(vec![Event::Recorded {
                    batch: BatchId(checkpoint.batch),
                    root: checkpoint.root,
                }]));
            }
        }
        for (liar, _) in self.operators[index].recording.take_evidence() {
            self.check_blame(liar);
        }
        assert_eq!(self.operators[index].recording.outvoted(), None);
    }
}
