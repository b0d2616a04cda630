//! A sealed block: all that it did, in the form in which it is stored, replicated and served.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use alloy_consensus::{EMPTY_ROOT_HASH, Header, ReceiptEnvelope};
use alloy_eips::Decodable2718;
use alloy_eips::eip7685::EMPTY_REQUESTS_HASH;
use alloy_primitives::map::B256Map;
use alloy_primitives::{Address, B256, Bloom, Bytes, keccak256};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::json::Json;
use crate::limits::{BASE_FEE_WEI, BLOCK_GAS};
use crate::state_diff::StateDiff;
use crate::store::{Location, StoreError};
use crate::thread_pool::SERVING;
use crate::transaction::Transaction;

/// One thread encodes the receipts of so much of a block.
const RECEIPTS_PIECE_BYTES: usize = 2 << 20;

/// What the producer records about itself in each header's `extraData`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stamp {
    /// How many blocks were sealed before this one, replaced ones included. Of two forks, the one with
    /// the higher sequence is the later.
    pub sequence: u64,
    /// The newest block that is final once this one exists.
    pub floor: u64,
}

impl Stamp {
    pub fn blank_header(self) -> Header {
        Header {
            extra_data: [self.sequence.to_be_bytes(), self.floor.to_be_bytes()].concat().into(),
            gas_limit: BLOCK_GAS,
            base_fee_per_gas: Some(BASE_FEE_WEI),
            withdrawals_root: Some(EMPTY_ROOT_HASH),
            blob_gas_used: Some(0),
            excess_blob_gas: Some(0),
            parent_beacon_block_root: Some(B256::ZERO),
            requests_hash: Some(EMPTY_REQUESTS_HASH),
            ..Header::default()
        }
    }

    /// The header of an empty block after `parent`, with all that its transactions can read.
    pub fn child_header(self, parent: &Block, timestamp_s: u64) -> Header {
        let number = parent.number() + 1;
        Header {
            parent_hash: parent.hash,
            number,
            timestamp: timestamp_s.max(parent.header.timestamp),
            mix_hash: keccak256(number.to_be_bytes()),
            ..self.blank_header()
        }
    }

    fn of(header: &Header) -> Self {
        let word = |at: usize| {
            let bytes = header.extra_data.get(at..).and_then(<[u8]>::first_chunk);
            bytes.copied().map_or(0, u64::from_be_bytes)
        };
        Self { sequence: word(0), floor: word(8) }
    }
}

/// A transaction with its receipt. Both stay encoded: most are only ever hashed, stored and sent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Executed {
    pub hash: B256,
    pub sender: Address,
    pub raw_transaction: Bytes,
    pub raw_receipt: Bytes,
    pub bloom: Bloom,
    pub gas_used: u64,
    pub first_log_index: u64,
}

impl Executed {
    pub fn transaction(&self) -> Result<Transaction, StoreError> {
        Transaction::trusted(self.raw_transaction.clone(), self.sender).map_err(StoreError::corrupt)
    }

    pub fn receipt(&self) -> Result<ReceiptEnvelope, StoreError> {
        ReceiptEnvelope::decode_2718_exact(&self.raw_receipt).map_err(StoreError::corrupt)
    }

    pub fn size_bytes(&self) -> usize {
        self.raw_transaction.len() + self.raw_receipt.len()
    }
}

#[derive(Debug)]
pub struct Block {
    pub hash: B256,
    pub header: Header,
    pub stamp: Stamp,
    pub body: Vec<Executed>,
    pub state: StateDiff,
    /// Known to have read no block's hash, so it would do the same on any parent with the same state.
    pub is_portable: bool,
    /// Set once the block is in this node's log.
    pub location: OnceLock<Location>,
    positions: B256Map<usize>,
    raw_receipts: Mutex<Option<Vec<Arc<Json>>>>,
    /// As it is stored, once that is known.
    pub record: OnceLock<bytes::Bytes>,
}

impl Block {
    pub fn new(header: Header, body: Vec<Executed>, state: StateDiff) -> Self {
        let (hash, stamp) = (header.hash_slow(), Stamp::of(&header));
        let positions =
            body.iter().enumerate().map(|(position, executed)| (executed.hash, position)).collect();
        Self {
            hash,
            header,
            stamp,
            body,
            state,
            is_portable: false,
            positions,
            location: OnceLock::new(),
            raw_receipts: Mutex::default(),
            record: OnceLock::new(),
        }
    }

    /// What running a portable block again on `parent` would give.
    pub fn moved_onto(&self, parent: &Self, stamp: Stamp) -> Self {
        let extra_data = stamp.blank_header().extra_data;
        let header = Header { parent_hash: parent.hash, extra_data, ..self.header.clone() };
        Self { is_portable: true, ..Self::new(header, self.body.clone(), self.state.clone()) }
    }

    pub fn number(&self) -> u64 {
        self.header.number
    }

    pub fn position_of(&self, transaction: B256) -> Option<usize> {
        self.positions.get(&transaction).copied()
    }

    pub fn size_bytes(&self) -> usize {
        self.body.iter().map(Executed::size_bytes).sum()
    }

    pub fn transactions_bytes(&self) -> usize {
        self.body.iter().map(|executed| executed.raw_transaction.len()).sum()
    }

    /// The answer to `debug_getRawReceipts`, in pieces. Every follower asks for it at the same moment; one of them
    /// has it encoded and compressed while the others wait.
    pub fn raw_receipts(&self) -> Vec<Arc<Json>> {
        let encode = || {
            let chunks = chunks_of(&self.body, RECEIPTS_PIECE_BYTES);
            SERVING.map(chunks.len().max(1), |piece| {
                let receipts = self.body[chunks.get(piece).cloned().unwrap_or_default()].iter();
                let ends =
                    [if piece == 0 { "[" } else { "," }, if piece + 1 >= chunks.len() { "]" } else { "" }];
                let json = Json::hex_list(receipts.map(|executed| &executed.raw_receipt[..]), ends);
                if chunks.len() > 1 {
                    json.zstd_frame().ok();
                }
                Arc::new(json)
            })
        };
        self.raw_receipts.lock().get_or_insert_with(encode).clone()
    }

    /// For when followers have had them. They are half of a block's memory.
    pub fn forget_raw_receipts(&self) {
        self.raw_receipts.try_lock().and_then(|mut receipts| receipts.take());
    }

    /// For a transaction that is sent while this block is the head. Only the producer knows what took its time,
    /// so it says this in the header's `nonce`, which has no other use.
    pub fn suggested_tip_wei(&self) -> u128 {
        u64::from(self.header.nonce).into()
    }
}

/// Cuts `body` wherever the next transaction would take a chunk beyond `bytes`.
pub fn chunks_of(body: &[Executed], bytes: usize) -> Vec<Range<usize>> {
    let (mut chunks, mut used) = (Vec::<Range<usize>>::new(), 0);
    for (position, executed) in body.iter().enumerate() {
        used += executed.size_bytes();
        match chunks.last_mut().filter(|_| used <= bytes) {
            Some(chunk) => chunk.end += 1,
            None => {
                used = executed.size_bytes();
                chunks.push(position..position + 1);
            }
        }
    }
    chunks
}
