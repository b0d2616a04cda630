//! A key node's shell, and the gateway that keeps asking it.

use std::collections::{BTreeMap, HashSet};

use bytes::Bytes;
use rand::Rng;
use veilpay_chain::Want;
use veilpay_keynode::{Action, Asker, Bounds, CheckedVotes, KeyNode};
use veilpay_protocol::{
    BatchId, Digest, Handle, Network, RequestId, Signature, Vote,
    checkpoint::{InclusionProof, Tree},
    wire::{Answer, ShareState},
};

use veilpay_scheduler::MANIFESTS;

use crate::{
    invariants::TIERS,
    ledger::Ledger,
    operator::FORGERY,
    view::View,
    world::{Counted, Node, World},
};

pub struct SimKeyNode {
    pub view: View,
    pub machine: KeyNode,
    pub answered: HashSet<RequestId>,
    bounds: Bounds,
    /// Every request on any fork that the gateway has seen, and where it saw it last.
    seen: BTreeMap<RequestId, u64>,
}

impl SimKeyNode {
    /// Some key nodes have hardly any memory, since reaching a bound must cost only time.
    pub fn new(network: &Network, index: usize, ledger: &Ledger, rng: &mut impl Rng) -> Self {
        let tiny = Bounds {
            waiting_handles: 24,
            answered_handles: 24,
            ciphertexts: 8,
            votes_per_operator: 8,
            grants: 8,
            ..Bounds::default()
        };
        let bounds = if rng.gen_bool(0.3) { tiny } else { Bounds { ciphertexts: 1024, ..Bounds::default() } };
        let machine = KeyNode::new(network, index, bounds, ledger.tips().finalized, 0);
        Self {
            view: View::new(ledger.tips().finalized),
            machine,
            answered: HashSet::new(),
            bounds,
            seen: BTreeMap::new(),
        }
    }
}

impl World {
    pub fn key_node_tick(&mut self, index: usize) {
        let node = Node::Key(index);
        if self.strikes(0.01) {
            self.view(node).away_until_ms = self.now_ms + self.rng.gen_range(0..10_000);
            if self.rng.gen_bool(0.5) {
                self.counts.add(Counted::Crashes, 1);
                let (key_node, finalized) = (&mut self.key_nodes[index], self.ledger.tips().finalized);
                key_node.view.restart(finalized);
                key_node.machine = KeyNode::new(&self.network, index, key_node.bounds, finalized, 0);
            }
        }
        if self.is_away(node) {
            return;
        }
        self.poll_ledger(node);
        if self.rng.gen_bool(0.5) {
            self.key_nodes[index].machine.on_ledger_finalized(self.ledger.finalized as u64);
        }
        for action in self.key_nodes[index].machine.poll(self.now_ms) {
            self.perform(index, action);
        }
        self.ask_for_everything(index);
    }

    pub fn send_votes(&mut self, operator: usize, index: usize, votes: Vec<Vote>, pulled: bool) {
        let Some(batch) = self.signed_votes(operator, votes) else { return };
        let votes = CheckedVotes::check(&self.network, operator, batch).expect("the votes are well signed");
        self.send(Node::Key(index), move |world| match pulled {
            true => world.key_nodes[index].machine.on_pulled_votes(&votes, world.now_ms),
            false => world.key_nodes[index].machine.on_votes(&votes, world.now_ms),
        });
    }

    /// The gateway is not trusted: it asks before finality, for abandoned requests, and with false block numbers.
    fn ask_for_everything(&mut self, index: usize) {
        let placed = self
            .ledger
            .chain
            .iter()
            .flat_map(|block| block.requests().map(|request| (request.id, block.number)));
        self.key_nodes[index].seen.extend(placed);
        for (id, block) in self.key_nodes[index].seen.clone() {
            let block = if self.strikes(0.05) { self.rng.gen_range(0..=block) } else { block };
            let key_node = &mut self.key_nodes[index];
            if !key_node.answered.contains(&id)
                && let ShareState::Ready(answer) =
                    key_node.machine.ask(id, block, Asker::Gateway(0), self.now_ms)
            {
                key_node.answered.insert(id);
                self.check_release(id, &answer);
                self.counts.add(Counted::Answers, 1);
            }
        }
    }

    fn perform(&mut self, index: usize, action: Action) {
        let node = Node::Key(index);
        match action {
            Action::AskVotes { operator, handles } => {
                let vote =
                    |handle| Some(Vote { handle, digest: Digest::of(&self.stored(operator, handle)?) });
                self.send_votes(operator, index, handles.into_iter().filter_map(vote).collect(), true);
            }
            Action::AskProofs { operator, handles } => {
                let Some(lies) = self.lies_now(operator) else { return };
                let proofs: Vec<_> =
                    handles.into_iter().filter_map(|handle| self.proof(operator, handle, lies)).collect();
                let roots = self.ledger.records.iter().map(|(&batch, &(root, _))| (batch, root)).collect();
                self.send(node, move |world| {
                    world.key_nodes[index].machine.on_proofs(operator, &proofs, &roots, world.now_ms)
                });
            }
            Action::Fetch(fetch) => {
                let Some(lies) = self.lies_now(fetch.operator) else { return };
                let bytes = |&handle| if lies { Some(FORGERY) } else { self.stored(fetch.operator, handle) };
                let reply: Vec<_> = fetch.handles.iter().map(bytes).collect();
                self.send(node, move |world| {
                    world.key_nodes[index].machine.on_ciphertexts(&fetch, reply, world.now_ms)
                });
            }
            Action::Reload { block } => {
                let Some(block) = self.ledger_calls().download(Want::Final(block)) else { return };
                self.send(node, move |world| world.key_nodes[index].machine.on_reloaded(&block));
            }
            Action::Prepare(job) => {
                let answer = Answer {
                    block: job.block,
                    ciphertexts: job.ciphertexts,
                    sealed: Bytes::new(),
                    signature: Signature([0; 65].into()),
                };
                let delay_ms = self.rng.gen_range(0..500);
                self.for_process(node, delay_ms, move |world| {
                    world.key_nodes[index].machine.on_prepared(job.ticket, answer)
                });
            }
            // Every request here is on the ledger, and the gateway asks at every tick.
            Action::Demand(_) | Action::CheckAccess(_) | Action::Wake(_) => {}
            Action::Keep(evidence) => self.check_blame(evidence.operator),
        }
    }

    pub fn proof(&self, operator: usize, handle: Handle, lies: bool) -> Option<(Handle, InclusionProof)> {
        let archive = self.operators[operator].engine.archive();
        let block = archive.rows.get(&handle)?.home.number;
        TIERS.into_iter().find_map(|tier| {
            let batch = BatchId::new(block, tier);
            let manifest = MANIFESTS.get(archive, batch).unwrap()?;
            let index = manifest.iter().position(|entry| entry.handle == handle)?;
            let digest = if lies { Digest::of(&FORGERY) } else { manifest[index].digest };
            Some((handle, InclusionProof { batch, digest, path: Tree::new(&manifest).path(index) }))
        })
    }
}
