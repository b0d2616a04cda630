//! A key node's shell.

use std::collections::{HashMap, HashSet};

use bytes::Bytes;
use rand::Rng;
use veilpay_chain::Want;
use veilpay_gateway::pool::AskCall;
use veilpay_keynode::{Action, Asker, Bounds, CheckedRequest, CheckedVotes, KeyNode};
use veilpay_protocol::{
    Digest, Handle, Network, RequestId, Signature, SignedRequest, Vote,
    checkpoint::{InclusionProof, Tree},
    wire::{Answer, AskDirect, AskShares, ShareState},
};

use veilpay_scheduler::{batches_listing, whole_manifest};

use crate::{
    ledger::Ledger,
    operator::FORGERY,
    view::View,
    world::{Counted, Node, World},
};

pub struct SimKeyNode {
    pub view: View,
    pub machine: KeyNode,
    /// What the bad gateway has got from it, each way.
    pub answered: HashSet<RequestId>,
    pub answered_directly: HashSet<RequestId>,
    bounds: Bounds,
    /// Until then it hears of no block, and goes on answering.
    frozen_until_ms: u64,
    /// By id and lists. Checking a signature at every ask would be most of a run's time.
    checked: HashMap<(RequestId, Vec<Vec<Handle>>), Option<CheckedRequest>>,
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
            answered_directly: HashSet::new(),
            frozen_until_ms: 0,
            checked: HashMap::new(),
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
                let timestamp = self.ledger.chain[self.ledger.finalized].timestamp;
                key_node.view.restart(finalized);
                key_node.machine = KeyNode::new(&self.network, index, key_node.bounds, finalized, timestamp);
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
            if self.rng.gen_bool(0.5) {
                self.key_nodes[index].machine.on_ledger_finalized(self.ledger.finalized as u64);
            }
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

    /// Every answer to a request on the ledger leaves through here.
    pub fn ask(&mut self, index: usize, id: RequestId, block: u64, asker: Asker) -> ShareState {
        let state = self.key_nodes[index].machine.ask(id, block, asker, self.now_ms);
        if let ShareState::Ready(answer) = &state {
            self.check_release(id, answer);
        }
        state
    }

    /// Every direct answer leaves through here.
    pub fn ask_direct(
        &mut self,
        index: usize,
        id: RequestId,
        signed: &SignedRequest,
        asker: Asker,
    ) -> ShareState {
        let SimKeyNode { machine, checked, .. } = &mut self.key_nodes[index];
        let state = machine.ask_direct_again(id, signed).unwrap_or_else(|| {
            let check = || CheckedRequest::check(&self.network, signed.clone());
            let request = checked.entry((id, signed.request.grants.clone())).or_insert_with(check).as_ref();
            request.map_or(ShareState::NotAllowed, |request| machine.ask_direct(request, asker, self.now_ms))
        });
        if let ShareState::Ready(answer) = &state {
            self.check_direct_release(id, answer);
        }
        state
    }

    /// An honest gateway's long poll. If nothing is ready, the key node looks once more when the wait is over.
    pub fn hold_call(
        &mut self,
        index: usize,
        gateway: usize,
        call: AskCall,
        reply: impl FnOnce(&mut World, Vec<ShareState>) + 'static,
    ) {
        if self.is_away(Node::Key(index)) {
            return;
        }
        let (AskCall::Direct(AskDirect { wait_ms, .. }) | AskCall::Ledger(AskShares { wait_ms, .. })) = call;
        let look = move |world: &mut World| -> Vec<_> {
            let asker = Asker::Gateway(gateway);
            match &call {
                AskCall::Ledger(call) => {
                    call.requests.iter().map(|&(id, block)| world.ask(index, id, block, asker)).collect()
                }
                AskCall::Direct(call) => (call.requests.iter())
                    .map(|signed| world.ask_direct(index, signed.request.id(&world.network), signed, asker))
                    .collect(),
            }
        };
        let is_waiting = |state: &_| matches!(state, ShareState::NotFinal | ShareState::Computing);
        let wait_ms = if look(self).iter().all(is_waiting) { wait_ms } else { 0 };
        self.for_process(Node::Key(index), wait_ms, move |world| {
            let states = look(world);
            reply(world, states);
        });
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
            Action::CheckAccess(check) => {
                self.check_final(check.block);
                let list = self.ledger.access_at(check.block.hash);
                let permanent =
                    |signed| list.may_read(signed).filter(|it| it.is_permanent).map(|it| it.grantors);
                let verdicts: Vec<_> = check.requests().map(permanent).collect();
                self.send(node, move |world| {
                    world.key_nodes[index].machine.on_access(&check, verdicts, world.now_ms)
                });
            }
            Action::Demand(handles) => {
                for operator in 0..self.operators.len() {
                    let handles = handles.clone();
                    self.send(Node::Operator(operator), move |world| {
                        world.operators[operator].engine.demand(&handles)
                    });
                }
            }
            // Held calls are looked at again when their wait is over.
            Action::Wake(_) => {}
            Action::Keep(evidence) => self.check_blame(evidence.operator),
        }
    }

    pub fn proof(&self, operator: usize, handle: Handle, lies: bool) -> Option<(Handle, InclusionProof)> {
        let archive = self.operators[operator].engine.archive();
        batches_listing(archive, handle).unwrap().into_iter().find_map(|batch| {
            let manifest = whole_manifest(archive, batch).unwrap()?;
            let index = manifest.iter().position(|entry| entry.handle == handle)?;
            let digest = if lies { Digest::of(&FORGERY) } else { manifest[index].digest };
            Some((handle, InclusionProof { batch, digest, path: Tree::new(&manifest).path(index) }))
        })
    }
}
