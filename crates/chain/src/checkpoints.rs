//! The ledger's checkpoints. Each is filed under its block's hash, and only those of this chain's blocks count.

use std::collections::{BTreeMap, BTreeSet};

use alloy_primitives::{Address, B256};
use alloy_sol_types::SolEvent;
use futures::future::try_join_all;
use veilpay_protocol::abi::{Checkpoints, FoundingCheckpoints};
use veilpay_protocol::{BatchId, Contracts, Event};

use crate::{Header, RawLog, Rpc, RpcError, Tag};

/// Hosted endpoints refuse longer batches.
pub(crate) const CALLS_AT_ONCE: usize = 100;

/// A checkpoint's event, which may be of a block that a restored ledger has lost.
pub(crate) struct Record {
    batch: BatchId,
    root: B256,
    /// The first release named none.
    block_hash: Option<B256>,
}

impl Record {
    /// `block` holds the log. From the upgrade on, retired founders could have the founding contract emit anything.
    pub fn decode(contracts: &Contracts, block: u64, log: &RawLog<'_>) -> Option<Self> {
        let topics = log.topics().iter().copied();
        if log.address == contracts.checkpoints {
            let event = Checkpoints::Recorded::decode_raw_log(topics, log.data).ok()?;
            return Some(Self {
                batch: BatchId(event.batch),
                root: event.root,
                block_hash: Some(event.blockHash),
            });
        }
        contracts
            .founding
            .filter(|founding| log.address == founding.checkpoints && block < founding.since)?;
        let event = FoundingCheckpoints::Recorded::decode_raw_log(topics, log.data).ok()?;
        Some(Self { batch: BatchId(event.batch), root: event.root, block_hash: None })
            .filter(|record| record.batch.block() < block)
    }
}

impl Rpc {
    /// Each batch's root in the state at `tag`. It is zero if there is none, or if the batch's block is not final.
    pub async fn roots_of(
        &self,
        checkpoints: Address,
        batches: &[BatchId],
        tag: Tag,
    ) -> Result<Vec<B256>, RpcError> {
        let mut roots = Vec::new();
        for batches in batches.chunks(CALLS_AT_ONCE) {
            let newest = batches.iter().map(|batch| batch.block()).max().unwrap_or(0);
            let finalized = self.finalized_up_to(newest).await?;
            let call = async |batch: BatchId| {
                let hash = if batch.block() <= finalized {
                    self.final_hash(batch.block()).await?
                } else {
                    B256::ZERO
                };
                Ok::<_, RpcError>(Checkpoints::rootOfCall { batch: batch.0, blockHash: hash })
            };
            let calls = try_join_all(batches.iter().copied().map(call)).await?;
            match &calls[..] {
                [only] => roots.push(self.call(checkpoints, only, tag).await?),
                calls => roots.extend(self.call_each(checkpoints, calls, tag).await?),
            }
        }
        Ok(roots)
    }

    /// [`Self::roots_of`] for checking a value. A record need not be final: a reorganization can drop it, but not
    /// unsign its quorum.
    pub async fn recorded_roots(
        &self,
        checkpoints: Address,
        batches: &BTreeSet<BatchId>,
    ) -> Result<BTreeMap<BatchId, B256>, RpcError> {
        let batches: Vec<_> = batches.iter().copied().collect();
        let roots = self.roots_of(checkpoints, &batches, Tag::Latest).await?;
        Ok(batches.into_iter().zip(roots).collect())
    }

    /// [`Self::roots_of`] one batch.
    pub async fn root_of(&self, checkpoints: Address, batch: BatchId, tag: Tag) -> Result<B256, RpcError> {
        Ok(self.roots_of(checkpoints, &[batch], tag).await?.pop().unwrap_or_default())
    }

    /// The events of those of a block's records that are about its own ancestors.
    pub(crate) async fn own_records(
        &self,
        holder: &Header,
        records: Vec<Record>,
    ) -> Result<Vec<Event>, RpcError> {
        let judge = async |Record { batch, root, block_hash }| {
            let number = batch.block();
            let is_own = match block_hash {
                None => true,
                Some(_) if number >= holder.number => false,
                Some(hash) if self.finalized_up_to(number).await? == number => {
                    self.final_hash(number).await? == hash
                }
                Some(hash) => self.ancestor(holder, number).await?.hash == hash,
            };
            Ok::<_, RpcError>(is_own.then_some(Event::Recorded { batch, root }))
        };
        Ok(try_join_all(records.into_iter().map(judge)).await?.into_iter().flatten().collect())
    }
}
