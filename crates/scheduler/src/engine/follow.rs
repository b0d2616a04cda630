//! Takes in the chain. This is the only place where an operator handles a reorganization.

use std::io;

use alloy_primitives::map::HashSet;
use smallvec::smallvec;
use veilpay_protocol::{Address, Block, ChainUpdate, Computation, Digest, Handle, Vote};

use super::Engine;
use crate::{
    Archive, Home, Row,
    blocks::OpenBlock,
    graph::{Node, Rank},
    shortcut::{Chain, is_partial_sum},
};

/// Beyond this many, further long chains are left serial.
const MAX_LONG_CHAINS: usize = 256;
/// Nothing is handed out during a walk, and a contract can have every link of one chain requested.
const WALKED_LINKS_PER_BLOCK: u64 = 100_000;

fn by_tenant(block: &Block) -> impl Iterator<Item = (Address, &Computation)> {
    block.programs().flat_map(|program| program.computations.iter().map(|it| (program.sponsor, it)))
}

impl<A: Archive> Engine<A> {
    pub fn apply(&mut self, update: &ChainUpdate) -> io::Result<()> {
        match update {
            ChainUpdate::Commit(block) => self.commit(block),
            ChainUpdate::Revert(block) => {
                self.revert(block);
                Ok(())
            }
            ChainUpdate::Finalize(block) => self.finalize(block.number),
        }
    }

    fn commit(&mut self, block: &Block) -> io::Result<()> {
        self.blocks.draft(&mut self.archive, block);
        self.queue.tenants.advance(block.timestamp);
        self.walk_limit = self.counters.walked_links + WALKED_LINKS_PER_BLOCK;

        let (mut open, mut listed) = (OpenBlock::new(block.id()), HashSet::<Handle>::default());
        for (tenant, computation) in by_tenant(block) {
            self.queue.tenants.charge(tenant, self.capacity.costs.work_us(&computation.operation));
            if listed.insert(computation.result) {
                self.admit(tenant, computation, &mut open, block.timestamp)?;
            }
        }
        if !open.manifest.is_empty() {
            self.blocks.open.insert(block.number, open);
            self.queue.reassess();
        }

        self.reconsider_shortcuts();
        // Shallow ones first, or a sum that came early in the block would be put back for its terms' work too.
        let mut requests: Vec<_> = block.requests().collect();
        requests.sort_by_cached_key(|it| it.handles.iter().map(|&handle| self.graph.depth(handle)).max());
        let mut demanded = Vec::new();
        for request in requests {
            demanded.extend(self.request(&request.handles, block.timestamp)?);
        }
        self.demands.push_back((block.number + self.policy.lane_after_blocks, demanded));
        self.open_lane(block.number);
        Ok(())
    }

    fn admit(
        &mut self,
        tenant: Address,
        computation: &Computation,
        open: &mut OpenBlock,
        now_s: u64,
    ) -> io::Result<()> {
        let (handle, home) = (computation.result, Home::from(open.id));
        if let Some(node) = self.graph.get_mut(handle) {
            node.entries.push((home.number, open.list(handle, None)));
        } else if let Some(row) = self.archive.row(handle)? {
            open.list(handle, Some(Digest::of(&row.ciphertext)));
            if row.home != home && !self.blocks.is_canonical(&self.archive, row.home)? {
                self.archive.put_row(handle, Row { home, ..row });
            }
        } else {
            let operation = computation.operation.clone();
            self.next_position += 1;
            let node = Node {
                home,
                tenant,
                rank: Rank { due_s: now_s + self.policy.ageing_s, position: self.next_position },
                work_us: self.capacity.costs.work_us(&operation),
                depth: operation
                    .operands()
                    .map(|operand| self.graph.depth(operand))
                    .max()
                    .unwrap_or(0)
                    .saturating_add(1),
                requested: false,
                demanded: false,
                overdue: false,
                entries: smallvec![(home.number, open.list(handle, None))],
                dependents: smallvec![],
                operation,
            };
            self.graph.insert(handle, node);
            self.queue.offer(&self.graph, handle);
        }
        Ok(())
    }

    /// Requests are served in order of time, but a costly one yields to cheap ones that come a little later.
    /// Returns the nodes that no earlier request had demanded.
    fn request(&mut self, handles: &[Handle], now_s: u64) -> io::Result<Vec<Handle>> {
        let mut awaited = Vec::new();
        for &handle in handles {
            let Some(node) = self.graph.get_mut(handle) else {
                let row = self.archive.row(handle)?;
                self.votes.extend(row.map(|row| Vote { handle, digest: Digest::of(&row.ciphertext) }));
                continue;
            };
            if !std::mem::replace(&mut node.requested, true) {
                // Shortcuts come first, so that the links which they skip are not demanded.
                self.consider_shortcut(handle);
                awaited.push(handle);
            }
        }
        let before_us = self.graph.demanded_us();
        let demanded = self.graph.demand(&awaited);
        let cost_us = (self.graph.demanded_us() - before_us) / self.capacity.slots.max(1);
        let due_s = now_s + self.policy.patience * cost_us / 1_000_000;
        for handle in self.graph.hasten(&awaited, due_s) {
            self.queue.offer(&self.graph, handle);
        }
        Ok(demanded)
    }

    fn open_lane(&mut self, head: u64) {
        while let Some((_, overdue)) = self.demands.pop_front_if(|(from, _)| *from <= head) {
            for handle in overdue {
                let Some(node) = self.graph.get_mut(handle) else { continue };
                node.overdue = true;
                if let Some(node) = self.graph.ready(handle) {
                    self.queue.offer_to_lane(node, handle);
                }
            }
        }
    }

    fn reconsider_shortcuts(&mut self) {
        self.long_chains.retain(|&(handle, _)| self.graph.get(handle).is_some());
        for (handle, serial_us) in std::mem::take(&mut self.long_chains) {
            // Chains only get shorter, so the old length says whether another walk can be worth it.
            if self.shortcut_pays(serial_us) {
                self.consider_shortcut(handle);
            } else {
                self.long_chains.push((handle, serial_us));
            }
        }
    }

    /// A shortcut doubles a chain's work, so it pays only when the chain's length is what holds it back, and
    /// not a lack of slots.
    fn shortcut_pays(&self, serial_us: u64) -> bool {
        let parallel_us = (self.graph.work_us() + serial_us) / self.capacity.slots.max(1);
        parallel_us * self.policy.least_speedup < serial_us
    }

    fn consider_shortcut(&mut self, handle: Handle) {
        let Some(node) = self.graph.get(handle) else { return };
        let long_us = self.policy.long_chain_ms * 1000;
        let estimate_us = u64::from(node.depth) * node.work_us;
        if estimate_us < long_us || self.long_chains.len() >= MAX_LONG_CHAINS {
            return;
        }
        if self.counters.walked_links >= self.walk_limit {
            return self.long_chains.push((handle, estimate_us));
        }
        let chain = Chain::to(&self.graph, handle);
        self.counters.walked_links += chain.links.len() as u64;
        if chain.serial_us < long_us {
            return;
        }
        if !self.shortcut_pays(chain.serial_us) {
            return self.long_chains.push((handle, chain.serial_us));
        }
        for changed in chain.shorten(&mut self.graph) {
            if let Some(node) = self.graph.get(changed).filter(|_| is_partial_sum(changed)) {
                let open =
                    self.blocks.open.get_mut(&node.home.number).expect("an unfinished link's block is open");
                open.partial_sums.push(changed);
            }
            self.queue.offer(&self.graph, changed);
        }
    }

    /// Whatever depends on a block's handles is in that block or a newer one, so nothing is left dangling.
    /// Finished ciphertexts stay for a while: the same transactions usually come back, and then cost nothing.
    fn revert(&mut self, block: &Block) {
        let Some(open) = self.blocks.open.remove(&block.number) else { return };
        for (tenant, computation) in by_tenant(block) {
            self.queue.tenants.refund(tenant, self.capacity.costs.work_us(&computation.operation));
        }
        for entry in &open.manifest {
            let Some(node) = self.graph.get_mut(entry.handle) else { continue };
            node.entries.retain(|(number, _)| *number != block.number);
            if node.entries.is_empty() {
                self.graph.remove(entry.handle);
            }
        }
        self.discard(&open.partial_sums);
    }

    fn finalize(&mut self, number: u64) -> io::Result<()> {
        let before = std::mem::replace(&mut self.blocks.finalized, number);
        let open = self.blocks.open.range(before..).map(|(&block, _)| block);
        for block in open.take_while(|&block| block <= number).collect::<Vec<_>>() {
            self.seal_if_done(block);
        }
        self.blocks.reclaim(&mut self.archive)
    }
}
