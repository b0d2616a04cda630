//! A key node's shell.

use std::{cell::Cell, collections::BTreeMap, rc::Rc};

use bytes::Bytes;
use rand::Rng;
use veilpay_keynode::{CheckedBatch, Findings, LookUp};
use veilpay_protocol::{
    B256, BatchId, Class, Digest, Handle,
    checkpoint::{InclusionProof, ProvedValue},
    shares::{AskShares, FINALITY_WAIT_MS, Shares},
};

use crate::{
    counts::Counted,
    state::{Node, key_node::SimKeyNode, operator::FORGERY},
    world::World,
};

/// After so long, a caller takes a call for lost.
const ASK_TIMEOUT_MS: u64 = 6000;
const FINALITY_STEP_MS: u64 = 100;

/// A call that a key node has received.
#[derive(Clone)]
struct Received {
    call: Rc<AskShares>,
    came_ms: u64,
    /// Only its first use reaches the caller.
    reply: Reply,
}

type Reply = Rc<dyn Fn(&mut World, Option<Shares>)>;

impl World {
    pub fn key_node_tick(&mut self, index: usize) {
        let node = Node::Key(index);
        if self.strikes(0.01) {
            self.view(node).away_until_ms = self.now_ms + self.rng.gen_range(0..10_000);
            if self.rng.gen_bool(0.5) {
                self.crash_key_node(index);
            }
        }
        if self.is_away(node) {
            return;
        }
        if self.strikes(0.008) {
            self.counts.add(Counted::Freezes, 1);
            self.key_nodes[index].frozen_until_ms = self.now_ms + self.rng.gen_range(0..20_000);
        }
        if self.now_ms >= self.key_nodes[index].frozen_until_ms {
            self.poll_ledger(node);
        }
        (0..self.operators.len()).for_each(|operator| self.follow_lists(index, operator));
        for evidence in self.key_nodes[index].tally.take_evidence() {
            self.check_blame(evidence.operator);
        }
    }

    pub fn crash_key_node(&mut self, index: usize) {
        self.counts.add(Counted::Crashes, 1);
        let before = &mut self.key_nodes[index];
        let SimKeyNode { checker, judge, tally, operators, .. } =
            SimKeyNode::start(&self.network, &self.ledger, before.bounds);
        (before.checker, before.judge, before.tally, before.operators) = (checker, judge, tally, operators);
        before.view.restart(self.ledger.tips().finalized);
    }

    /// `end` is called once, with `None` if the call has failed. Probes are no traffic, since no read causes them.
    pub fn ask_key_node(
        &mut self,
        index: usize,
        call: AskShares,
        end: impl FnOnce(&mut Self, Option<Shares>) + 'static,
    ) {
        self.wire.traffic += u64::from(!call.asks.is_empty());
        let end = Cell::new(Some(end));
        let reply = Rc::new(move |world: &mut Self, shares| _ = end.take().map(|end| end(world, shares)));
        let (node, call, fail) = (Node::Key(index), Rc::new(call), reply.clone());
        let is_refused = self.is_away(node) && self.rng.gen_bool(0.5);
        self.after(if is_refused { 100 } else { ASK_TIMEOUT_MS }, move |world| fail(world, None));
        self.send(node, move |world| world.judge(index, Received { call, came_ms: world.now_ms, reply }));
    }

    fn judge(&mut self, index: usize, received: Received) {
        let (node, call) = (Node::Key(index), &received.call);
        if self.is_away(node) || self.key_nodes[index].withholds && !call.asks.is_empty() {
            return;
        }
        let SimKeyNode { checker, judge, tally, .. } = &mut self.key_nodes[index];
        if judge.finalized() < call.block && self.now_ms < received.came_ms + FINALITY_WAIT_MS {
            return self.for_process(node, FINALITY_STEP_MS, move |world| world.judge(index, received));
        }
        assert!(call.fits(), "a batch is too large");
        let mut batch = checker.check(&self.network, call.block, &call.asks, &call.accusations);
        let Some(look_up) = judge.examine(&mut batch, tally, self.now_ms / 1000) else {
            return self.release(index, &batch, received);
        };
        let findings = self.findings(&look_up);
        self.reply_from_ledger(
            node,
            (batch, look_up),
            Some(findings),
            move |world, (mut batch, look_up), findings| {
                if let Some(findings) = findings {
                    world.key_nodes[index].judge.conclude(
                        &mut batch,
                        &look_up,
                        findings,
                        world.now_ms / 1000,
                    );
                }
                world.release(index, &batch, received.clone());
            },
        );
    }

    /// From the node's own final block, or from the newest.
    fn findings(&mut self, look_up: &LookUp) -> Findings {
        self.check_final(look_up.block);
        let block = if self.rng.gen_bool(0.5) { look_up.block } else { self.ledger.tips().finalized };
        let (mut roots, list) = (self.recorded_roots(), self.ledger.access_at(block.hash));
        roots.retain(|batch, _| look_up.batches.contains(batch));
        let named = look_up.named.iter().filter_map(|&number| self.ledger.chain.get(number as usize));
        let named = named.map(|block| (block.id(), block.timestamp)).collect();
        let mut findings = Findings { block: block.number, roots, named, ..Findings::default() };
        for question in &look_up.reads {
            if let Some(id) = question.request {
                findings.taken.push(self.ledger.has_taken(id, block.number).then_some(false));
            } else {
                findings
                    .grantors
                    .push(list.answer(question).filter(|it| it.is_permanent).map(|it| it.grantors));
            }
        }
        findings
    }

    fn release(&mut self, index: usize, batch: &CheckedBatch, Received { call, came_ms, reply }: Received) {
        let (key_node, verdicts) = (&mut self.key_nodes[index], batch.verdicts());
        batch.evidence().for_each(|evidence| key_node.tally.on_accusation(evidence));
        let (finalized, released) =
            (key_node.judge.finalized().max(batch.judged_at()), verdicts.iter().flatten().count() as u64);
        key_node.released += released;
        self.counts.add(Counted::PayslipsSealed, if call.class == Class::Awaited { released } else { 0 });
        verdicts.iter().flatten().for_each(|job| self.check_answer(job, finalized, came_ms));
        let answers = verdicts.into_iter().map(|verdict| verdict.map(|_| Bytes::new())).collect();
        let shares = Shares { epoch: self.network.key_nodes.epoch, finalized, answers, ..Shares::default() };
        self.send(Node::Key(index), move |world| reply(world, Some(shares)));
    }

    pub fn recorded_roots(&self) -> BTreeMap<BatchId, B256> {
        self.ledger.records.iter().map(|(&batch, &(root, _))| (batch, root)).collect()
    }

    /// A forgery comes with the true path.
    pub fn proved_value(&self, operator: usize, handle: Handle, lies: bool) -> Option<ProvedValue> {
        let ciphertext = if lies { FORGERY } else { self.stored(operator, handle)? };
        Some(ProvedValue::new(&self.proof(operator, handle, false)?.1, ciphertext))
    }

    pub fn proof(&self, operator: usize, handle: Handle, lies: bool) -> Option<(Handle, InclusionProof)> {
        let archive = self.operators[operator].engine.archive();
        let is_unsettled =
            |proof: &InclusionProof| self.operators[operator].recording.is_unsettled(proof.batch);
        let proof = archive.proofs(handle).min_by_key(is_unsettled)?;
        Some((
            handle,
            InclusionProof { digest: if lies { Digest::of(&FORGERY) } else { proof.digest }, ..proof },
        ))
    }
}
