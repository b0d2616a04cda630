//! The ledger as nodes see it: blocks of decoded events, and the three ways in which the chain changes.

use std::sync::Arc;

use alloy_primitives::{Address, B256};
use alloy_sol_types::SolEvent;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    BatchId, Computation, Contracts, Handle, Input, Operation, Program, RequestId, Tier,
    abi::{Checkpoints, Decryption, Executor, KeyGeneration},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BlockId {
    pub number: u64,
    pub hash: B256,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Block {
    pub number: u64,
    pub hash: B256,
    pub parent: B256,
    /// Unix seconds.
    pub timestamp: u64,
    /// In ledger order.
    pub events: Vec<Event>,
}

impl Block {
    pub fn id(&self) -> BlockId {
        BlockId { number: self.number, hash: self.hash }
    }

    pub fn programs(&self) -> impl Iterator<Item = &Program> {
        self.events.iter().filter_map(|event| match event {
            Event::Program(program) => Some(program),
            _ => None,
        })
    }

    pub fn computations(&self) -> impl Iterator<Item = &Computation> {
        self.programs().flat_map(|program| &program.computations)
    }

    /// The operations that the checkpoint of this tier is over.
    pub fn batch(&self, tier: Tier) -> impl Iterator<Item = &Computation> {
        self.programs()
            .filter(move |program| program.tier() == tier)
            .flat_map(|program| &program.computations)
    }

    pub fn requests(&self) -> impl Iterator<Item = &Requested> {
        self.events.iter().filter_map(|event| match event {
            Event::Requested(request) => Some(request),
            _ => None,
        })
    }
}

/// Every change of the chain. A reorganization is some reverts, newest first, and then commits.
#[derive(Clone, Debug)]
pub enum ChainUpdate<B = Block> {
    Commit(Arc<B>),
    Revert(Arc<B>),
    /// This committed block and all before it will never be reverted.
    Finalize(BlockId),
}

/// A request that the access list allowed at its position in its block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Requested {
    pub id: RequestId,
    pub reader: Address,
    /// The one-time key that shares are sealed to.
    pub public_key: B256,
    /// Every handle is publicly decryptable, so key nodes may sign their values.
    pub is_public: bool,
    pub handles: Vec<Handle>,
}

/// The events that nodes act on. Grants are not among them: only the ledger applies the access list.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    Program(Program),
    Requested(Requested),
    Denied { id: RequestId, reader: Address, reason: u8 },
    Recorded { batch: BatchId, root: B256 },
    Dealt { attempt: u32, dealer: u8, dealing: Bytes },
}

#[derive(Debug, thiserror::Error)]
pub enum EventError {
    #[error("a log of the network's contracts does not decode: {0}")]
    Abi(#[from] alloy_sol_types::Error),
    #[error("the executor emitted operation {0}, which this version does not know")]
    UnknownOperation(u8),
}

impl Event {
    /// Decodes one log, or gives `None` if nodes have no use for it.
    pub fn decode(
        contracts: &Contracts,
        emitter: Address,
        topics: &[B256],
        data: &[u8],
    ) -> Result<Option<Self>, EventError> {
        let log = Log { emitter, topics, data };
        let event = if let Some(event) = log.parse::<Executor::Computed>(contracts.executor)? {
            let operation = Operation::from_words(event.op, event.lhs, event.rhs)
                .ok_or(EventError::UnknownOperation(event.op))?;
            Self::single(event.tenant, Computation { result: event.result.into(), operation })
        } else if let Some(event) = log.parse::<Executor::InputSubmitted>(contracts.executor)? {
            let result = Handle(event.result);
            let input =
                Input { app: event.app, sender: event.sender, limbs: result.limbs(), bytes: event.input.0 };
            let operation = Operation::Input(Box::new(input));
            Self::single(event.tenant, Computation { result, operation })
        } else if let Some(event) = log.parse::<Decryption::Requested>(contracts.decryption)? {
            Self::Requested(Requested {
                id: event.id,
                reader: event.reader,
                public_key: event.publicKey,
                is_public: event.isPublic,
                handles: event.handles.into_iter().map(Handle).collect(),
            })
        } else if let Some(event) = log.parse::<Decryption::Denied>(contracts.decryption)? {
            Self::Denied { id: event.id, reader: event.reader, reason: event.reason }
        } else if let Some(event) = log.parse::<Checkpoints::Recorded>(contracts.checkpoints)? {
            Self::Recorded { batch: BatchId(event.batch), root: event.root }
        } else if let Some(event) = log.parse::<KeyGeneration::Dealt>(contracts.key_generation)? {
            Self::Dealt { attempt: event.attempt, dealer: event.dealer, dealing: event.dealing.0 }
        } else {
            return Ok(None);
        };
        Ok(Some(event))
    }

    fn single(sponsor: Address, computation: Computation) -> Self {
        Self::Program(Program { sponsor, computations: vec![computation], ..Program::default() })
    }
}

struct Log<'a> {
    emitter: Address,
    topics: &'a [B256],
    data: &'a [u8],
}

impl Log<'_> {
    /// Any contract can emit a look-alike, so the emitter counts as much as the signature.
    fn parse<E: SolEvent>(&self, contract: Address) -> Result<Option<E>, EventError> {
        if self.emitter != contract || self.topics.first() != Some(&E::SIGNATURE_HASH) {
            return Ok(None);
        }
        Ok(Some(E::decode_raw_log(self.topics.iter().copied(), self.data)?))
    }
}
