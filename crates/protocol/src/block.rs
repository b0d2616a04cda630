//! The ledger as nodes see it: blocks of decoded events, and the three ways in which the chain changes.

use std::sync::Arc;

use alloy_primitives::{Address, B256};
use alloy_sol_types::SolEvent;
use serde::{Deserialize, Serialize};

use crate::{
    BatchId, Computation, Contracts, Fold, Grantor, Handle, PermanentGrant, Program, ProgramError, ProgramId,
    RequestId, Tier,
    abi::{Checkpoints, Decryption, Executor},
    table::{RanTable, TableGrants},
};

/// Names one block of one fork.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BlockId {
    /// Its height.
    pub number: u64,
    /// Its hash.
    pub hash: B256,
}

/// A block, with only the network's events.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Block {
    /// Its height.
    pub number: u64,
    /// Its own hash.
    pub hash: B256,
    /// The hash of the block before it.
    pub parent: B256,
    /// Unix seconds.
    pub timestamp: u64,
    /// In ledger order, but for the records of checkpoints, which may come last.
    pub events: Vec<Event>,
}

impl Block {
    /// Its number and hash.
    pub fn id(&self) -> BlockId {
        BlockId { number: self.number, hash: self.hash }
    }

    /// Its programs and those of its tables, in order.
    pub fn programs(&self) -> impl Iterator<Item = &Program> + Clone {
        self.events.iter().filter_map(Event::program)
    }

    /// The programs that the checkpoint of this tier is over, in its order. Best-effort ones go by their ids.
    pub fn programs_of(&self, tier: Tier) -> impl Iterator<Item = &Program> {
        let all = self.programs().filter(move |program| program.tier() == tier);
        let is_later = |program: &&Program| program.id.is_some_and(ProgramId::is_of_second_executor);
        all.clone().filter(move |program| !is_later(program)).chain(all.filter(is_later))
    }

    /// The grants and marks of its tables.
    pub fn tables(&self) -> impl Iterator<Item = &Arc<TableGrants>> {
        self.events.iter().filter_map(|event| match event {
            Event::Table(table) => Some(&table.grants),
            _ => None,
        })
    }

    /// The operations of all its programs, in order.
    pub fn computations(&self) -> impl Iterator<Item = &Computation> {
        self.programs().flat_map(|program| &program.computations)
    }

    /// The operations that the checkpoint of this tier is over.
    pub fn batch(&self, tier: Tier) -> impl Iterator<Item = &Computation> {
        self.programs_of(tier).flat_map(|program| &program.computations)
    }

    /// The lists that it grants for ever. A table's grants are a rule, and no list.
    pub fn permanent_grants(&self) -> impl Iterator<Item = &PermanentGrant> {
        self.events.iter().filter_map(|event| match event {
            Event::GrantedForever(grant) => Some(grant),
            _ => None,
        })
    }

    /// The requests that it allows.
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
    /// This block is the new head.
    Commit(Arc<B>),
    /// This block was the head, and is abandoned.
    Revert(Arc<B>),
    /// This committed block and all before it will never be reverted.
    Finalize(BlockId),
}

/// A request that the access list allowed at its position in its block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Requested {
    /// Its EIP-712 hash.
    pub id: RequestId,
    /// Who signed it.
    pub reader: Address,
    /// The one-time key that shares are sealed to.
    pub public_key: B256,
    /// Every handle is publicly decryptable, so key nodes may sign their values.
    pub is_public: bool,
    /// What is to be decrypted.
    pub handles: Vec<Handle>,
    /// One for each handle.
    pub grantors: Vec<Grantor>,
    /// Whether high limbs are folded first.
    pub fold: Fold,
}

/// The events that nodes act on. Revocable grants are not among them: only the ledger applies those.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// A contract ran operations.
    Program(Program),
    /// A contract ran one program on many rows.
    Table(RanTable),
    /// A contract let a reader decrypt some handles for ever.
    GrantedForever(PermanentGrant),
    /// A request was allowed.
    Requested(Requested),
    /// A request was refused.
    Denied {
        /// The request's.
        id: RequestId,
        /// Who asked.
        reader: Address,
        /// The contract's number for why.
        reason: u8,
    },
    /// A batch got its checkpoint.
    Recorded {
        /// Which one.
        batch: BatchId,
        /// Of its manifest.
        root: B256,
    },
}

#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each has its message")]
pub enum EventError {
    #[error("a log of the network's contracts does not decode: {0}")]
    Abi(#[from] alloy_sol_types::Error),
    #[error("the executor emitted a program that this version cannot read: {0}")]
    Program(#[from] ProgramError),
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
        let event = if let Some(event) = log.parse::<Executor::ProgramRan>(contracts.executors())? {
            Self::Program(Program::from_abi(event)?)
        } else if let Some(event) = log.parse::<Executor::TableRan>(contracts.executors())? {
            Self::Table(RanTable::from_abi(&event)?)
        } else if let Some(event) = log.parse::<Executor::GrantedForever>(contracts.executors())? {
            Self::GrantedForever(event.into())
        } else if let Some(event) = log.parse::<Decryption::Requested>(contracts.decryptions())? {
            Self::Requested(Requested {
                id: event.id,
                reader: event.reader,
                public_key: event.publicKey,
                is_public: event.isPublic,
                handles: event.handles.into_iter().map(Handle).collect(),
                grantors: event.grantors.into_iter().map(Grantor::from).collect(),
                fold: Fold::from_flag(event.isFolded),
            })
        } else if let Some(event) = log.parse::<Decryption::Denied>(contracts.decryptions())? {
            Self::Denied { id: event.id, reader: event.reader, reason: event.reason }
        } else if let Some(event) = log.parse::<Checkpoints::Recorded>([contracts.checkpoints])? {
            Self::Recorded { batch: BatchId(event.batch), root: event.root }
        } else {
            return Ok(None);
        };
        Ok(Some(event))
    }

    /// The same with no operations, which are most of a block. A table comes with an empty program.
    pub fn decode_without_programs(
        contracts: &Contracts,
        emitter: Address,
        topics: &[B256],
        data: &[u8],
    ) -> Result<Option<Self>, EventError> {
        if topics.first() == Some(&Executor::ProgramRan::SIGNATURE_HASH) {
            return Ok(None);
        }
        let Some(event) =
            (Log { emitter, topics, data }).parse::<Executor::TableRan>(contracts.executors())?
        else {
            return Self::decode(contracts, emitter, topics, data);
        };
        let grants = TableGrants::from_abi(&event)?.into();
        Ok(Some(Self::Table(RanTable { grants, program: Program::default() })))
    }

    /// Its operations, if it has any.
    pub fn program(&self) -> Option<&Program> {
        match self {
            Self::Program(program) | Self::Table(RanTable { program, .. }) => Some(program),
            _ => None,
        }
    }
}

struct Log<'a> {
    emitter: Address,
    topics: &'a [B256],
    data: &'a [u8],
}

impl Log<'_> {
    /// Any contract can emit a look-alike, so the emitter counts as much as the signature.
    fn parse<E: SolEvent>(
        &self,
        contracts: impl IntoIterator<Item = Address>,
    ) -> Result<Option<E>, EventError> {
        if self.topics.first() != Some(&E::SIGNATURE_HASH)
            || !contracts.into_iter().any(|it| it == self.emitter)
        {
            return Ok(None);
        }
        Ok(Some(E::decode_raw_log(self.topics.iter().copied(), self.data)?))
    }
}
