//! A block's receipts in their consensus encoding, read in place.
//!
//! A payday block holds 20,000 logs and every node reads all of them, so nothing here allocates for a log.

use alloy_primitives::{Address, B256, Bloom, Bytes, Log, U8, U64};
use alloy_rlp::{Decodable, Encodable};
use serde::Deserialize;

use crate::RpcError;

/// The EVM has no instruction that logs more.
const MAX_TOPICS: usize = 4;

/// Every receipt of one block, known to match its header.
#[derive(Clone, Debug, Default)]
pub struct Receipts(Vec<Bytes>);

/// One transaction's outcome.
#[derive(Clone, Copy, Debug)]
pub struct RawReceipt<'a> {
    /// False if it reverted.
    pub succeeded: bool,
    /// Gas that the block had used by the end of this transaction.
    pub cumulative_gas: u64,
    logs: &'a [u8],
}

/// A log that borrows its bytes from the block's receipts.
#[derive(Clone, Copy, Debug)]
pub struct RawLog<'a> {
    /// The contract that emitted it.
    pub address: Address,
    topics: [B256; MAX_TOPICS],
    topic_count: usize,
    /// Its fields that are not indexed.
    pub data: &'a [u8],
}

/// A receipt as `eth_getBlockReceipts` gives it, of any type: rollups have types of their own.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct JsonReceipt {
    #[serde(rename = "type", default)]
    kind: U8,
    status: U8,
    cumulative_gas_used: U64,
    logs_bloom: Bloom,
    logs: Vec<Log>,
    /// An OP-stack deposit's root covers these two if it has both.
    deposit_nonce: Option<U64>,
    deposit_receipt_version: Option<U64>,
}

impl JsonReceipt {
    pub fn encode(&self) -> Bytes {
        let mut fields: Vec<&dyn Encodable> =
            vec![&self.status, &self.cumulative_gas_used, &self.logs_bloom, &self.logs];
        if let (Some(nonce), Some(version)) = (&self.deposit_nonce, &self.deposit_receipt_version) {
            fields.extend([nonce as &dyn Encodable, version]);
        }
        let mut encoded = self.kind.to_be_bytes_trimmed_vec();
        alloy_rlp::encode_list::<_, dyn Encodable>(&fields, &mut encoded);
        encoded.into()
    }
}

impl Receipts {
    pub(crate) fn checked(encoded: Vec<Bytes>, root: B256) -> Result<Self, RpcError> {
        if root_of(&encoded) != root {
            return Err(RpcError::malformed("the receipts do not match their block's receiptsRoot"));
        }
        Ok(Self(encoded))
    }

    /// The size of their encoding.
    pub fn size_bytes(&self) -> usize {
        self.0.iter().map(|encoded| encoded.len()).sum()
    }

    /// The receipts, in the order of the block's transactions.
    pub fn iter(&self) -> impl Iterator<Item = Result<RawReceipt<'_>, RpcError>> {
        self.0.iter().map(|encoded| RawReceipt::decode(encoded).map_err(RpcError::malformed))
    }
}

fn root_of(encoded: &[Bytes]) -> B256 {
    alloy_trie::root::ordered_trie_root_with_encoder(encoded, |receipt, out| out.extend_from_slice(receipt))
}

impl<'a> RawReceipt<'a> {
    fn decode(encoded: &'a [u8]) -> alloy_rlp::Result<Self> {
        // EIP-2718: a typed receipt starts with its type, which is below any RLP list prefix.
        let mut untyped = match encoded {
            [..0x80, rest @ ..] => rest,
            legacy => legacy,
        };
        let mut fields = list(&mut untyped)?;
        let succeeded = string(&mut fields)? == [1];
        let cumulative_gas = u64::decode(&mut fields)?;
        let _bloom = string(&mut fields)?;
        Ok(Self { succeeded, cumulative_gas, logs: list(&mut fields)? })
    }

    /// Decodes its logs one by one, in order.
    pub fn logs(&self) -> impl Iterator<Item = Result<RawLog<'a>, RpcError>> + use<'a> {
        let mut rest = self.logs;
        std::iter::from_fn(move || {
            if rest.is_empty() {
                return None;
            }
            Some(RawLog::decode(&mut rest).inspect_err(|_| rest = &[]).map_err(RpcError::malformed))
        })
    }
}

impl<'a> RawLog<'a> {
    fn decode(rest: &mut &'a [u8]) -> alloy_rlp::Result<Self> {
        let mut fields = list(rest)?;
        let address = Address::decode(&mut fields)?;
        let mut encoded_topics = list(&mut fields)?;
        let (mut topics, mut topic_count) = ([B256::ZERO; MAX_TOPICS], 0);
        while !encoded_topics.is_empty() {
            let slot = topics.get_mut(topic_count).ok_or(alloy_rlp::Error::Custom("too many topics"))?;
            *slot = B256::decode(&mut encoded_topics)?;
            topic_count += 1;
        }
        Ok(Self { address, topics, topic_count, data: string(&mut fields)? })
    }

    /// The event's signature, and then its indexed fields.
    pub fn topics(&self) -> &[B256] {
        &self.topics[..self.topic_count]
    }

    /// An owned copy, which `SolEvent::decode_log` reads.
    pub fn to_log(&self) -> Log {
        Log::new_unchecked(self.address, self.topics().to_vec(), Bytes::copy_from_slice(self.data))
    }
}

fn list<'a>(rest: &mut &'a [u8]) -> alloy_rlp::Result<&'a [u8]> {
    alloy_rlp::Header::decode_bytes(rest, true)
}

fn string<'a>(rest: &mut &'a [u8]) -> alloy_rlp::Result<&'a [u8]> {
    alloy_rlp::Header::decode_bytes(rest, false)
}

#[cfg(test)]
mod tests {
    use alloy_consensus::{Receipt, ReceiptEnvelope, proofs::calculate_receipt_root};
    use alloy_eips::Encodable2718;
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    fn any_receipt() -> impl Strategy<Value = ReceiptEnvelope> {
        let log = (any::<[u8; 20]>(), vec(any::<[u8; 32]>(), 0..=4), any::<Vec<u8>>()).prop_map(
            |(address, topics, data)| {
                Log::new_unchecked(address.into(), topics.into_iter().map(B256::from).collect(), data.into())
            },
        );
        (any::<(bool, bool, u64)>(), vec(log, 0..4)).prop_map(
            |((typed, status, cumulative_gas_used), logs)| {
                let receipt = Receipt { status: status.into(), cumulative_gas_used, logs }.with_bloom();
                if typed { ReceiptEnvelope::Eip1559(receipt) } else { ReceiptEnvelope::Legacy(receipt) }
            },
        )
    }

    fn encode(receipts: &[ReceiptEnvelope]) -> Vec<Bytes> {
        receipts.iter().map(|receipt| receipt.encoded_2718().into()).collect()
    }

    proptest! {
        #[test]
        fn reads_what_the_reference_encoder_wrote(written in vec(any_receipt(), 0..5)) {
            let receipts = Receipts::checked(encode(&written), calculate_receipt_root(&written)).unwrap();
            prop_assert_eq!(receipts.iter().count(), written.len());
            for (read, written) in receipts.iter().zip(&written) {
                let read = read.unwrap();
                prop_assert_eq!((read.succeeded, read.cumulative_gas), (written.status(), written.cumulative_gas_used()));
                prop_assert_eq!(read.logs().map(|log| log.unwrap().to_log()).collect::<Vec<_>>(), written.logs());
            }
        }

        #[test]
        fn a_missing_receipt_is_an_error_and_never_an_emptier_block(written in vec(any_receipt(), 1..5)) {
            let root = calculate_receipt_root(&written);
            prop_assert!(Receipts::checked(encode(&written[1..]), root).is_err());
            prop_assert!(Receipts::checked(Vec::new(), root).is_err());
        }

        #[test]
        fn damaged_receipts_never_panic(receipt in any_receipt(), at: prop::sample::Index, byte: u8) {
            let mut bytes = receipt.encoded_2718();
            *at.get_mut(&mut bytes) = byte;
            if let Ok(receipt) = RawReceipt::decode(&bytes) {
                receipt.logs().for_each(drop);
            }
        }
    }
}
