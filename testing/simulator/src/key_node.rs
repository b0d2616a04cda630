//! A key node's shell.

use std::collections::{BTreeMap, HashMap};

use bytes::Bytes;
use rand::Rng;
use veilpay_chain::Want::Final;
use veilpay_keynode::{Action, Caller, KeyNode};
use veilpay_protocol::{
    B256, BatchId, Class, Digest, Handle, Signature,
    checkpoint::{InclusionProof, ProvedValue},
    stream::{Shares, Want, WantShares},
    wire::Answer,
};

use crate::{
    counts::Counted,
    state::{
        Node,
        key_node::{SimKeyNode, Subscriber},
        operator::FORGERY,
    },
    stream::End,
    world::World,
};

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
        for action in self.key_nodes[index].machine.poll(self.now_ms) {
            self.perform(index, action);
        }
        for mut subscriber in std::mem::take(&mut self.key_nodes[index].subscribers) {
            if self.serve(index, &mut subscriber).is_none() || subscriber.end.has_ended(&mut self.wire) {
                self.key_nodes[index].machine.unsubscribe(subscriber.id);
            } else {
                self.key_nodes[index].subscribers.push(subscriber);
            }
        }
        for class in Class::ALL {
            (0..self.operators.len()).for_each(|operator| self.follow_operator(index, operator, class));
        }
    }

    pub fn crash_key_node(&mut self, index: usize) {
        self.counts.add(Counted::Crashes, 1);
        let (key_node, finalized) = (&mut self.key_nodes[index], self.ledger.tips().finalized);
        let timestamp = self.ledger.chain[self.ledger.finalized].timestamp;
        key_node.view.restart(finalized);
        key_node.machine = KeyNode::new(&self.network, index, key_node.bounds, finalized, timestamp);
        key_node.subscribers.clear();
        key_node.operators.iter_mut().flatten().for_each(|link| *link = None);
    }

    /// Opens a stream to a key node, unless it is away.
    pub fn subscribe(
        &mut self,
        index: usize,
        caller: Caller,
        class: Class,
    ) -> Option<End<WantShares, Shares>> {
        if self.is_away(Node::Key(index)) {
            return None;
        }
        let ((near, end), key_node) = (self.wire.connect(), &mut self.key_nodes[index]);
        let (id, asked) = (key_node.machine.subscribe(caller, class), HashMap::new());
        key_node.subscribers.push(Subscriber { window: None, credit: 0, id, caller, end, asked });
        Some(near)
    }

    /// `None` if the stream must be closed.
    fn serve(&mut self, index: usize, subscriber: &mut Subscriber) -> Option<()> {
        let Subscriber { window, credit, id, caller, end, asked } = subscriber;
        while let Some(WantShares { cancel, add }) = end.recv(&mut self.wire) {
            let SimKeyNode { machine, checker, .. } = &mut self.key_nodes[index];
            cancel.into_iter().for_each(|request| machine.cancel(*id, request));
            for want in add {
                match &want {
                    Want::OnLedger { id, .. } => asked.entry(*id).or_default().on_ledger = true,
                    Want::Shared { .. } => unreachable!("nothing is public in a simulation"),
                    Want::Direct { signed, delivery, .. } => {
                        for value in &delivery.values {
                            let is_forged = value.ciphertext == FORGERY;
                            self.counts.add(
                                if is_forged { Counted::ForgedValuesBrought } else { Counted::ValuesBrought },
                                1,
                            );
                        }
                        if let Some(id) = self.bad_gateway.id_if_genuine(signed) {
                            asked.entry(id).or_default().direct = true;
                        }
                    }
                }
                let had_credit = std::mem::replace(credit, *credit - want.credit() as i64) > 0;
                assert_eq!(
                    machine.add(*id, checker.check(want)).is_ok(),
                    had_credit,
                    "credit was miscounted"
                );
                let is_honest = matches!(*caller, Caller::Gateway(seat) if seat < self.gateways.len());
                assert!(had_credit || !is_honest, "an honest gateway went beyond its credit");
                had_credit.then_some(())?;
            }
        }
        while end.has_room()
            && let Some(mut push) = self.key_nodes[index].machine.next_push(*id, self.now_ms)
        {
            for (request, answer) in &push.answers {
                self.check_answer(*request, answer, asked.get(request).copied().unwrap_or_default());
            }
            if self.key_nodes[index].withholds {
                push.answers.clear();
            }
            *credit += push.credit as i64;
            assert!(*credit <= *window.get_or_insert(*credit), "a stream got more credit than its window");
            end.send(&mut self.wire, push);
        }
        Some(())
    }

    fn perform(&mut self, index: usize, action: Action) {
        let node = Node::Key(index);
        match action {
            Action::AskProofs { operator, class, handles } => {
                self.wire.traffic += 1;
                let proofs = self.lies_now(operator).map(|lies| {
                    handles.into_iter().filter_map(|handle| self.proof(operator, handle, lies)).collect()
                });
                let roots = self.recorded_roots();
                self.reply(node, roots, proofs, move |world, roots, proofs: Option<Vec<_>>| {
                    let proofs = proofs.unwrap_or_default();
                    world.key_nodes[index].machine.on_proofs(operator, class, &proofs, &roots, world.now_ms)
                });
            }
            Action::AskRoots(query) => {
                let mut roots = self.recorded_roots();
                roots.retain(|batch, _| query.batches.contains(batch));
                self.reply_from_ledger(node, query, Some(roots), move |world, query, roots| {
                    world.key_nodes[index].machine.on_roots(&query, &roots.unwrap_or_default())
                });
            }
            Action::Load(load) => {
                let block = self.ledger_calls().download(Final(load.block));
                self.reply_from_ledger(node, load, block, move |world, load, block| {
                    world.key_nodes[index].machine.on_loaded(load, block.as_deref().map(|block| (block, 0)))
                });
            }
            Action::Seal(job) => {
                self.counts.add(Counted::PayslipsSealed, u64::from(job.ticket.class == Class::Awaited));
                let answer = Answer {
                    omitted: Vec::new(),
                    path: Default::default(),
                    epoch: self.network.key_nodes.epoch,
                    block: job.block,
                    ciphertexts: job.ciphertexts,
                    sealed: Bytes::new(),
                    signature: Signature([0; 65].into()),
                };
                let delay_ms = self.rng.gen_range(0..500);
                self.for_process(node, delay_ms, move |world| {
                    world.key_nodes[index].machine.on_sealed(job.ticket, answer)
                });
            }
            Action::CheckAccess(check) => {
                self.check_final(check.block);
                let list = self.ledger.access_at(check.block.hash);
                let permanent =
                    |signed| list.may_read(signed).filter(|it| it.is_permanent).map(|it| it.grantors);
                let verdicts: Vec<_> = check.requests().map(permanent).collect();
                self.reply_from_ledger(node, check, Some(verdicts), move |world, check, verdicts| {
                    world.key_nodes[index].machine.on_access(&check, verdicts)
                });
            }
            Action::Keep(evidence) => self.check_blame(evidence.operator),
        }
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
