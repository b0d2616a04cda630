//! A ledger that reorganizes, with just enough of the contracts' rules.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    rc::Rc,
    sync::Arc,
};

use alloy_primitives::keccak256;
use bytes::Bytes;
use veilpay_chain::Tips;
use veilpay_protocol::{
    Address, B256, BatchId, Block, Digest, Event, Handle, RequestId, SignedRequest, Vote, table::RanTable,
};
use veilpay_scheduler::plain;

use crate::{access::AccessList, quotas::Quotas};

pub const FINALITY_BLOCKS: usize = 6;

pub enum Transaction {
    /// Emits these events, if it does not revert.
    Emit(Vec<Event>),
    Grant {
        reader: Address,
        handle: Handle,
    },
    Revoke {
        reader: Address,
        handle: Handle,
    },
    /// A gateway's batch of requests, whose signatures it has checked.
    Submit(Vec<(RequestId, Arc<SignedRequest>)>),
}

pub struct Ledger {
    pub chain: Vec<Arc<Block>>,
    pub finalized: usize,
    pub last_reorganized: u64,
    pub mempool: Vec<Transaction>,
    /// The value of every handle that any fork has emitted.
    pub truth: HashMap<Handle, i64>,
    /// Of the canonical chain, in order of first emission.
    pub handles: Vec<Handle>,
    /// The recorded root, and the block that holds the record.
    pub records: BTreeMap<BatchId, (B256, u64)>,
    transactions: Vec<Vec<Transaction>>,
    by_hash: HashMap<B256, Arc<Block>>,
    /// After each block of any fork, by its hash.
    access: HashMap<B256, Rc<AccessList>>,
    pub quotas: Quotas,
}

impl Ledger {
    pub fn new(seed: u64) -> Self {
        let genesis =
            Block { number: 0, hash: B256::ZERO, parent: B256::ZERO, timestamp: 0, events: Vec::new() };
        let (mempool, truth, handles, records) = Default::default();
        let (chain, transactions) = (vec![Arc::new(genesis)], vec![Vec::new()]);
        let by_hash = HashMap::from([(B256::ZERO, chain[0].clone())]);
        Self {
            chain,
            finalized: 0,
            last_reorganized: 0,
            mempool,
            truth,
            handles,
            records,
            transactions,
            by_hash,
            access: HashMap::from([(B256::ZERO, Rc::default())]),
            quotas: Quotas::new(seed),
        }
    }

    pub fn tips(&self) -> Tips {
        Tips { head: self.chain[self.chain.len() - 1].id(), finalized: self.chain[self.finalized].id() }
    }

    /// Of any fork.
    pub fn block(&self, hash: B256) -> Option<Arc<Block>> {
        self.by_hash.get(&hash).cloned()
    }

    pub fn access_at(&self, hash: B256) -> &AccessList {
        &self.access[&hash]
    }

    pub fn has_taken(&self, id: RequestId, by_block: u64) -> bool {
        self.chain[..=by_block as usize]
            .iter()
            .flat_map(|block| block.requests())
            .any(|request| request.id == id)
    }

    pub fn final_blocks(&self) -> &[Arc<Block>] {
        &self.chain[..=self.finalized]
    }

    pub fn ciphertext(&self, handle: Handle) -> Bytes {
        plain::ciphertext(self.truth[&handle])
    }

    pub fn manifest(&self, batch: BatchId) -> Vec<Vote> {
        let mut seen = HashSet::new();
        let handles = self.chain[batch.block() as usize]
            .batch(batch.tier())
            .map(|it| it.result)
            .filter(|&handle| seen.insert(handle));
        handles.map(|handle| Vote { handle, digest: Digest::of(&self.ciphertext(handle)) }).collect()
    }

    pub fn produce(&mut self, mut transactions: Vec<Transaction>, now_ms: u64) {
        let number = self.chain.len() as u64;
        let mut exist: HashSet<_> = self.handles.iter().copied().collect();
        transactions.retain(|transaction| {
            let events = match transaction {
                Transaction::Emit(events) => events,
                Transaction::Grant { handle, .. } => return exist.contains(handle),
                Transaction::Revoke { .. } | Transaction::Submit(_) => return true,
            };
            let mut minted = HashSet::new();
            let succeeds = events.iter().all(|event| match event {
                Event::Program(program) | Event::Table(RanTable { program, .. }) => {
                    program.computations.iter().all(|it| {
                        let allowed = it
                            .operation
                            .operands()
                            .all(|operand| exist.contains(&operand) || minted.contains(&operand));
                        minted.insert(it.result);
                        allowed
                    })
                }
                Event::Requested(request) => request.handles.iter().all(|handle| exist.contains(handle)),
                Event::GrantedForever(grant) => {
                    grant.handles.iter().all(|handle| exist.contains(handle) || minted.contains(handle))
                }
                Event::Recorded { batch, root } => {
                    self.records.entry(*batch).or_insert((*root, number)).1 == number
                }
                _ => true,
            });
            exist.extend(minted.into_iter().filter(|_| succeeds));
            succeeds
        });
        let (parent, hash) = (self.tips().head.hash, keccak256(self.by_hash.len().to_be_bytes()));
        let mut block = Block { number, hash, parent, timestamp: now_ms / 1000, events: Vec::new() };
        let mut access = self.access[&parent].clone();
        transactions
            .iter()
            .for_each(|transaction| execute(transaction, Rc::make_mut(&mut access), &mut block));
        self.access.insert(hash, access);
        self.quotas.assign(self.chain.iter().map(Arc::as_ref), &mut block);
        let block = Arc::new(block);
        self.by_hash.insert(hash, block.clone());
        self.chain.push(block);
        self.transactions.push(transactions);
        self.finalized = self.finalized.max((number as usize).saturating_sub(FINALITY_BLOCKS));
        self.list_handles();
    }

    pub fn unwind(&mut self, depth: usize) -> Vec<Vec<Transaction>> {
        let keep = (self.chain.len().saturating_sub(depth)).max(self.finalized + 1);
        self.last_reorganized = self.tips().head.number;
        self.chain.truncate(keep);
        self.records.retain(|_, (_, holder)| (*holder as usize) < keep);
        self.list_handles();
        self.transactions.split_off(keep)
    }

    fn list_handles(&mut self) {
        let mut seen = HashSet::new();
        let emitted = self.chain.iter().flat_map(|block| block.computations()).map(|it| it.result);
        self.handles = emitted.filter(|&handle| seen.insert(handle)).collect();
    }
}

fn execute(transaction: &Transaction, access: &mut AccessList, block: &mut Block) {
    match transaction {
        Transaction::Emit(events) => {
            for event in events {
                if let Event::GrantedForever(grant) = event {
                    access.grant_forever(grant);
                }
                block.events.push(event.clone());
            }
        }
        &Transaction::Grant { reader, handle } => _ = access.revocable.insert((reader, handle)),
        &Transaction::Revoke { reader, handle } => _ = access.revocable.remove(&(reader, handle)),
        Transaction::Submit(requests) => {
            for (id, signed) in requests {
                block.events.extend(access.submit(*id, signed, block.number, block.timestamp));
            }
        }
    }
}
