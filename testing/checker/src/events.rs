//! The contracts' events, decoded by hand from raw logs.

use std::sync::LazyLock;

use alloy_primitives::{Address, B256, keccak256};

use crate::program::Program;
use crate::table::Table;
use crate::{Log, Setup};

pub enum Event<'a> {
    Program { app: Address, id: u64, program: Program<'a> },
    Table(Table<'a>),
    GrantedForever { reader: Address, handles: Vec<B256> },
    Granted { handle: B256, account: Address, grantor: Address },
    Revoked { handle: B256, account: Address, grantor: Address },
    MadePublic { handle: B256 },
    Requested { id: B256, reader: Address, is_public: bool, handles: Vec<B256> },
    Denied { id: B256, reason: u8 },
    Recorded { batch: u64, root: B256, block_hash: B256 },
    Seated { is_operators: bool, threshold: u8, members: Vec<Address> },
}

static TOPICS: LazyLock<[B256; 10]> = LazyLock::new(|| {
    [
        "ProgramRan(address,address,uint64,uint64[],bytes,bytes,bytes[],bytes)",
        "GrantedForever(address,address,(address,bool),bytes32[])",
        "Granted(bytes32,address,address,bool)",
        "Revoked(bytes32,address,address)",
        "MadePublic(bytes32)",
        "Requested(bytes32,address,bytes32,bool,bytes32[],(address,bool)[],bool)",
        "Denied(bytes32,address,uint8)",
        "Recorded(uint64,bytes32,bytes32)",
        "Seated(uint8,uint32,uint8,address[])",
        "TableRan(bytes23,address,address,uint64,uint64[],(address,bool),bytes,(bytes,uint8,bytes,bytes,address[],bytes[],\
            bytes,address,uint256,bytes32,uint256,uint256,uint256,address,uint256))",
    ]
    .map(keccak256)
});

impl<'a> Event<'a> {
    /// `None` for any other log, including a look-alike from another contract.
    pub fn decode(log: &'a Log, setup: &Setup) -> Option<Self> {
        let topic = log.topics.first()?;
        let kind = TOPICS.iter().position(|known| known == topic)?;
        let (first, second) = match kind {
            0..=4 | 9 => (setup.executor, setup.second_executor),
            5 | 6 => (setup.decryption, setup.second_decryption),
            7 => (setup.checkpoints, None),
            _ => (setup.committees, None),
        };
        if log.address != first && Some(log.address) != second {
            return None;
        }
        let data = Abi(&log.data);
        let indexed = log.topics.get(1).copied();
        Some(match kind {
            0 => Self::Program {
                app: data.address(0)?,
                id: data.number(2)?,
                program: Program {
                    code: data.bytes(4)?,
                    operands: data.packed_words(5)?,
                    inputs: data
                        .array(6)
                        .and_then(|(length, items)| (0..length).map(|index| items.bytes(index)).collect())?,
                    results: data.packed_words(7)?,
                },
            },
            1 => Self::GrantedForever { reader: Address::from_word(indexed?), handles: data.words(3)? },
            2 => {
                Self::Granted { handle: data.word(0)?, account: data.address(1)?, grantor: data.address(2)? }
            }
            3 => {
                Self::Revoked { handle: data.word(0)?, account: data.address(1)?, grantor: data.address(2)? }
            }
            4 => Self::MadePublic { handle: data.word(0)? },
            5 => Self::Requested {
                id: indexed?,
                reader: data.address(0)?,
                is_public: data.byte(2)? != 0,
                handles: data.words(3)?,
            },
            6 => Self::Denied { id: indexed?, reason: data.byte(1)? },
            7 => Self::Recorded {
                batch: Abi(indexed?.as_slice()).number(0)?,
                root: data.word(0)?,
                block_hash: data.word(1)?,
            },
            9 => Self::Table(Table::decode(indexed?, data)?),
            _ => Self::Seated {
                is_operators: indexed? == B256::with_last_byte(1),
                threshold: data.byte(0)?,
                members: data.words(1)?.into_iter().map(Address::from_word).collect(),
            },
        })
    }
}

/// ABI-encoded values, addressed by 32-byte slot.
#[derive(Clone, Copy)]
pub struct Abi<'a>(pub &'a [u8]);

impl<'a> Abi<'a> {
    pub fn word(self, slot: usize) -> Option<B256> {
        self.0.get(slot.checked_mul(32)?..)?.first_chunk().map(B256::from)
    }

    pub fn number(self, slot: usize) -> Option<u64> {
        let word = self.word(slot)?;
        word[..24].iter().all(|&byte| byte == 0).then_some(u64::from_be_bytes(*word.last_chunk()?))
    }

    pub fn byte(self, slot: usize) -> Option<u8> {
        self.number(slot)?.try_into().ok()
    }

    pub fn address(self, slot: usize) -> Option<Address> {
        self.word(slot).map(Address::from_word)
    }

    /// Follows the offset in a slot.
    pub fn nested(self, slot: usize) -> Option<Self> {
        self.0.get(usize::try_from(self.number(slot)?).ok()?..).map(Abi)
    }

    /// The length and the items of the dynamic array that a slot points to.
    pub fn array(self, slot: usize) -> Option<(usize, Self)> {
        let array = self.nested(slot)?;
        Some((array.number(0)?.try_into().ok()?, Abi(array.0.get(32..)?)))
    }

    pub fn words(self, slot: usize) -> Option<Vec<B256>> {
        let (length, items) = self.array(slot)?;
        (0..length).map(|index| items.word(index)).collect()
    }

    pub fn packed_words(self, slot: usize) -> Option<Vec<B256>> {
        Some(self.bytes(slot)?.as_chunks::<32>().0.iter().map(B256::from).collect())
    }

    pub fn bytes(self, slot: usize) -> Option<&'a [u8]> {
        let (length, items) = self.array(slot)?;
        items.0.get(..length)
    }
}
