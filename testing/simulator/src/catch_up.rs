//! An operator's return: where it starts, the operands that it fetches, and the blocks that it skipped.

use std::{collections::BTreeMap, sync::Arc};

use rand::Rng;
use veilpay_protocol::{B256, BatchId, Tier, wire::AskOperands};
use veilpay_scheduler::{OfferedOperands, OldBlock, Recording, StartSurvey};

use crate::{
    counts::Counted,
    state::{Node, catch_up::Start, operator::FORGERY},
    world::World,
};

const SURVEY_MS: u64 = 1000;

impl World {
    /// Liars name the first block, or one that is far too new.
    pub fn ask_where_to_start(&mut self, index: usize) {
        let (node, process) = (Node::Operator(index), &mut self.operators[index].process);
        if !matches!(process.start, Start::Unasked) {
            return;
        }
        process.start =
            Start::Asking(StartSurvey::new(&self.network, process.own(), self.ledger.finalized as u64));
        process.reading_pace = [1.0, 0.2, 0.05][self.rng.gen_range(0..3)];
        for peer in 0..self.operators.len() {
            let Some(lies) = self.answers_now(peer) else { continue };
            let settled = self.operators[peer].recording.settled().map_or(0, |block| block.number);
            let claim = if lies { [0, u64::MAX][self.rng.gen_range(0..2)] } else { settled };
            self.send(node, move |world| {
                if let Start::Asking(survey) = &mut world.operators[index].process.start
                    && survey.on_claim(peer, claim)
                {
                    world.choose_start(index);
                }
            });
        }
        self.for_process(node, SURVEY_MS, move |world| world.choose_start(index));
    }

    fn choose_start(&mut self, index: usize) {
        let process = &mut self.operators[index].process;
        let Start::Asking(survey) = &mut process.start else { return };
        let (own, settled) = (process.settled.map_or(0, |block| block.number), survey.end_round());
        // No storm is long enough for checkpoints to lag far, so every third operator hurries all that it could.
        let finalized = self.ledger.finalized as u64;
        let start =
            settled.map(|it| if index.is_multiple_of(3) { it.max(finalized) } else { survey.start(it) });
        process.start = if start.is_some() { Start::Chosen } else { Start::Unasked };
        let Some((start, settled)) = start.filter(|&start| start > own).zip(settled) else { return };

        self.counts.add(Counted::BlocksSkipped, start - own);
        let roots = self.final_roots(&self.operators[index].engine.unrecorded_batches());
        let (operator, after) = (&mut self.operators[index], self.ledger.chain[start as usize].id());
        operator.engine.skip(own + 1..=start, &roots).unwrap();
        operator.engine.hurry_after(settled);
        operator.recording = Recording::new(&self.network, index, Some(after));
        operator.view.follow_after(after);
    }

    /// A liar forges the bytes, and gives either the true proof or one that fits them.
    pub fn fetch_operands(&mut self, index: usize) {
        let operator = &mut self.operators[index];
        for (peer, call) in operator.process.catch_up.operand_calls(&mut operator.engine, self.now_ms) {
            let reply = self.answers_now(peer).map(|lies| {
                let fits = lies && self.rng.gen_bool(0.5);
                let bytes = |handle| if lies { Some(FORGERY) } else { self.stored(peer, handle) };
                let proved = |&handle| Some((self.proof(peer, handle, fits)?.1, bytes(handle)?));
                let reply: Vec<_> = call.0.iter().map(proved).collect();
                let counted = if lies { Counted::ForgedOperandsOffered } else { Counted::OperandsOffered };
                self.counts.add(counted, reply.iter().flatten().count() as u64);
                reply
            });
            self.reply(Node::Operator(index), call, reply, move |world, call: AskOperands, reply| {
                let offered = OfferedOperands::new(call, reply.unwrap_or_default());
                let (roots, operator) = (world.final_roots(&offered.batches()), &mut world.operators[index]);
                operator.process.catch_up.on_operands(&mut operator.engine, peer, offered.check(&roots));
            });
        }
    }

    pub fn read_history(&mut self, index: usize) {
        let operator = &self.operators[index];
        let wanted = operator.process.catch_up.wanted_blocks(&operator.engine);
        if wanted.is_empty()
            || operator.process.is_reading
            || !self.rng.gen_bool(operator.process.reading_pace)
        {
            return;
        }
        let read = |&number: &u64| {
            let roots =
                self.final_roots(&[Tier::Covered, Tier::BestEffort].map(|it| BatchId::new(number, it)));
            OldBlock::new(Arc::clone(&self.ledger.final_blocks()[number as usize]), &roots)
        };
        let blocks: Vec<_> = wanted.iter().map(read).collect();
        self.operators[index].process.is_reading = true;
        self.reply(Node::Operator(index), (), Some(blocks), move |world, (), blocks| {
            let operator = &mut world.operators[index];
            operator.process.is_reading = false;
            let before = operator.engine.counters().promoted;
            blocks.into_iter().flatten().for_each(|block| operator.engine.take_old_block(block).unwrap());
            world.counts.add(Counted::PromotedFromHistory, operator.engine.counters().promoted - before);
        });
    }

    fn final_roots(&self, batches: &[BatchId]) -> BTreeMap<BatchId, B256> {
        let records = batches.iter().filter_map(|batch| self.ledger.records.get_key_value(batch));
        let records = records.filter(|(_, (_, holder))| *holder <= self.ledger.finalized as u64);
        records.map(|(&batch, &(root, _))| (batch, root)).collect()
    }
}
