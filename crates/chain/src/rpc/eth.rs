//! The standard methods that Veilpay needs, typed.

use std::sync::atomic::Ordering;

use alloy_consensus::ReceiptEnvelope;
use alloy_eips::Encodable2718;
use alloy_primitives::{Address, B256, Bytes, U64, U128, U256};
use alloy_sol_types::SolCall;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::json;
use veilpay_protocol::BlockId;

use super::{Rpc, RpcError, off_thread};
use crate::receipts::Receipts;

/// Which state of the ledger a call reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tag {
    Pending,
    Latest,
    Finalized,
    Number(u64),
}

impl Serialize for Tag {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Pending => serializer.serialize_str("pending"),
            Self::Latest => serializer.serialize_str("latest"),
            Self::Finalized => serializer.serialize_str("finalized"),
            Self::Number(number) => U64::from(*number).serialize(serializer),
        }
    }
}

/// The parts of a block that come without its receipts.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Header {
    #[serde(deserialize_with = "quantity")]
    pub number: u64,
    pub hash: B256,
    #[serde(rename = "parentHash")]
    pub parent: B256,
    #[serde(deserialize_with = "quantity")]
    pub timestamp: u64,
    pub receipts_root: B256,
    #[serde(default, deserialize_with = "quantity")]
    pub base_fee_per_gas: u64,
    /// Transaction hashes, in the order of the block's receipts.
    pub transactions: Vec<B256>,
}

impl Header {
    pub fn id(&self) -> BlockId {
        BlockId { number: self.number, hash: self.hash }
    }
}

fn quantity<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
    Ok(Option::<U64>::deserialize(deserializer)?.map_or(0, |quantity| quantity.to()))
}

impl Rpc {
    pub async fn chain_id(&self) -> Result<u64, RpcError> {
        Ok(self.request::<U64>("eth_chainId", json!([])).await?.to())
    }

    /// Reads a contract without sending a transaction.
    pub async fn call<C: SolCall>(&self, to: Address, call: &C, tag: Tag) -> Result<C::Return, RpcError> {
        let data = Bytes::from(call.abi_encode());
        let output: Bytes = self.request("eth_call", json!([{ "to": to, "data": data }, tag])).await?;
        C::abi_decode_returns(&output).map_err(RpcError::malformed)
    }

    /// Many reads of one contract in one round trip.
    pub async fn call_each<C: SolCall>(
        &self,
        to: Address,
        calls: &[C],
        tag: Tag,
    ) -> Result<Vec<C::Return>, RpcError> {
        let params =
            calls.iter().map(|call| json!([{ "to": to, "data": Bytes::from(call.abi_encode()) }, tag]));
        let outputs = self.batch::<Bytes>("eth_call", params.collect()).await?;
        let decode = |output: Option<Bytes>| {
            C::abi_decode_returns(&output.ok_or(RpcError::Missing)?).map_err(RpcError::malformed)
        };
        outputs.into_iter().map(decode).collect()
    }

    pub async fn balance(&self, account: Address, tag: Tag) -> Result<U256, RpcError> {
        self.request("eth_getBalance", json!([account, tag])).await
    }

    /// The account's next nonce. At [`Tag::Pending`] this counts the mempool, up to its first gap.
    pub async fn nonce(&self, account: Address, tag: Tag) -> Result<u64, RpcError> {
        Ok(self.request::<U64>("eth_getTransactionCount", json!([account, tag])).await?.to())
    }

    pub(crate) async fn priority_fee_wei(&self) -> Result<u128, RpcError> {
        Ok(self.request::<U128>("eth_maxPriorityFeePerGas", json!([])).await?.to())
    }

    pub async fn header(&self, tag: Tag) -> Result<Header, RpcError> {
        self.request("eth_getBlockByNumber", json!([tag, false])).await
    }

    /// Two headers from one round trip, and so from one node, even behind a load balancer.
    pub(crate) async fn header_pair(&self, tags: [Tag; 2]) -> Result<[Header; 2], RpcError> {
        let headers =
            self.batch("eth_getBlockByNumber", tags.map(|tag| json!([tag, false])).to_vec()).await?;
        let headers: Vec<Header> = headers.into_iter().flatten().collect();
        headers.try_into().map_err(|_| RpcError::Missing)
    }

    pub async fn header_by_hash(&self, hash: B256) -> Result<Header, RpcError> {
        let header: Header = self.request("eth_getBlockByHash", json!([hash, false])).await?;
        if header.hash == hash { Ok(header) } else { Err(RpcError::malformed("it sent another block")) }
    }

    /// All receipts of a block, checked against its `receiptsRoot`, so that a missing log is an error.
    pub async fn receipts(&self, header: &Header) -> Result<Receipts, RpcError> {
        if header.transactions.is_empty() {
            return Receipts::checked(Vec::new(), header.receipts_root);
        }
        let (root, params) = (header.receipts_root, json!([header.hash]));
        if self.endpoint.has_raw_receipts.load(Ordering::Relaxed) {
            match self.request::<Vec<Bytes>>("debug_getRawReceipts", params.clone()).await {
                Ok(raw) => return off_thread(move || Receipts::checked(raw, root)).await,
                Err(RpcError::Rejected(_)) => {}
                Err(error) => return Err(error),
            }
        }
        let receipts: Vec<ReceiptEnvelope> = self.request("eth_getBlockReceipts", params).await?;
        let encode = |receipt: &ReceiptEnvelope| receipt.encoded_2718().into();
        let receipts =
            off_thread(move || Receipts::checked(receipts.iter().map(encode).collect(), root)).await?;
        // Only now is it clear that the refusal was of the method, and not of a block that has gone.
        self.endpoint.has_raw_receipts.store(false, Ordering::Relaxed);
        Ok(receipts)
    }
}
