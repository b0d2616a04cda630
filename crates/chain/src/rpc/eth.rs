//! The standard methods that Veilpay needs, typed.

use std::sync::atomic::Ordering;

use alloy_primitives::{Address, B256, Bytes, Log, U64, U128, U256};
use alloy_sol_types::SolCall;
use futures::future::try_join_all;
use serde::de::DeserializeOwned;
use serde::{Serialize, Serializer};
use serde_json::{Value, json};

use super::{Header, Rpc, RpcError, off_thread, until_found};
use crate::receipts::{JsonReceipt, Receipts};

/// Which state of the ledger a call reads. There is no height, since a stale backend may have another block there.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tag {
    /// After the head of whichever backend answers. A nonce then counts the transactions in its pool.
    Pending,
    /// The head of whichever backend answers. Reads that must agree take a header first, and use its tag.
    Latest,
    /// At least as high as any head that this `Rpc` or a clone of it has seen. It costs one more call than `Latest`.
    Head,
    /// At least as new as any block that this `Rpc` or a clone of it has seen finalized.
    Finalized,
    /// The block with this hash.
    Hash(B256),
}

impl Serialize for Tag {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Pending => serializer.serialize_str("pending"),
            Self::Latest | Self::Head => serializer.serialize_str("latest"),
            Self::Finalized => serializer.serialize_str("finalized"),
            Self::Hash(hash) => json!({ "blockHash": hash }).serialize(serializer),
        }
    }
}

impl Rpc {
    /// `eth_chainId`.
    pub async fn chain_id(&self) -> Result<u64, RpcError> {
        Ok(self.request::<U64>("eth_chainId", json!([])).await?.to())
    }

    /// Reads a contract without sending a transaction.
    pub async fn call<C: SolCall>(&self, to: Address, call: &C, tag: Tag) -> Result<C::Return, RpcError> {
        let data = Bytes::from(call.abi_encode());
        let output: Bytes = self.read_state("eth_call", json!({ "to": to, "data": data }), tag).await?;
        C::abi_decode_returns(&output).map_err(RpcError::malformed)
    }

    /// Many reads of one contract in one round trip.
    pub async fn call_each<C: SolCall>(
        &self,
        to: Address,
        calls: &[C],
        tag: Tag,
    ) -> Result<Vec<C::Return>, RpcError> {
        let tag = self.pin(tag).await?;
        let params =
            calls.iter().map(|call| json!([{ "to": to, "data": Bytes::from(call.abi_encode()) }, tag]));
        let outputs = self.batch::<Bytes>("eth_call", params.collect()).await?;
        let decode = outputs.into_iter().zip(calls).map(|(output, call)| async move {
            match output {
                Some(output) => C::abi_decode_returns(&output).map_err(RpcError::malformed),
                None => self.call(to, call, tag).await,
            }
        });
        try_join_all(decode).await
    }

    /// In wei.
    pub async fn balance(&self, account: Address, tag: Tag) -> Result<U256, RpcError> {
        self.read_state("eth_getBalance", json!(account), tag).await
    }

    /// The account's next nonce. At [`Tag::Pending`] this counts the mempool, on some clients past a gap.
    pub async fn nonce(&self, account: Address, tag: Tag) -> Result<u64, RpcError> {
        Ok(self.read_state::<U64>("eth_getTransactionCount", json!(account), tag).await?.to())
    }

    pub(crate) async fn priority_fee_wei(&self) -> Result<u128, RpcError> {
        Ok(self.request::<U128>("eth_maxPriorityFeePerGas", json!([])).await?.to())
    }

    /// Calls a method whose parameters are what to read and at which block.
    pub async fn read_state<T>(&self, method: &str, subject: Value, tag: Tag) -> Result<T, RpcError>
    where
        T: DeserializeOwned + Send + 'static,
    {
        until_found(|| async { self.request(method, json!([subject, self.pin(tag).await?])).await }).await
    }

    /// A stale backend would take either name for an older block than the caller knows of.
    async fn pin(&self, tag: Tag) -> Result<Tag, RpcError> {
        Ok(if matches!(tag, Tag::Head | Tag::Finalized) { self.header(tag).await?.tag() } else { tag })
    }

    /// One contract's logs in one block, with these topics. `None` matches any.
    pub async fn logs(
        &self,
        block: &Header,
        address: Address,
        topics: &[Option<B256>],
    ) -> Result<Vec<Log>, RpcError> {
        let filter = json!([{ "blockHash": block.hash, "address": address, "topics": topics }]);
        until_found(|| self.request("eth_getLogs", filter.clone())).await
    }

    /// All receipts of a block, checked against its `receiptsRoot`, so that a missing log is an error.
    pub async fn receipts(&self, header: &Header) -> Result<Receipts, RpcError> {
        let download = self.or_leave(self.download_receipts(header));
        match self.shares_downloads {
            true => self.endpoint.downloads.share(header.receipts_root, Box::pin(download)).await,
            false => download.await,
        }
    }

    async fn download_receipts(&self, header: &Header) -> Result<Receipts, RpcError> {
        if header.receipts_root == alloy_trie::EMPTY_ROOT_HASH {
            return Receipts::checked(Vec::new(), header.receipts_root);
        }
        let (root, params) = (header.receipts_root, json!([header.hash]));
        let mut is_refused_for_good = false;
        if self.endpoint.has_raw_receipts.load(Ordering::Relaxed) {
            let ask = || async {
                let answer =
                    self.request_if_served::<Vec<Bytes>>("debug_getRawReceipts", params.clone()).await?;
                match (self.endpoint.gave_raw_receipts.fetch_or(answer.is_ok(), Ordering::Relaxed), answer) {
                    (true, Err(RpcError::Missing)) => Err(RpcError::Missing),
                    (_, answer) => Ok(answer),
                }
            };
            match until_found(ask).await? {
                Ok(raw) => match off_thread(move || Receipts::checked(raw, root)).await {
                    Ok(receipts) => return Ok(receipts),
                    // Some clients wrap them in another encoding.
                    Err(_) => is_refused_for_good = true,
                },
                Err(error) => is_refused_for_good = error != RpcError::Missing && error.may_lack_the_method(),
            }
        }
        let receipts: Vec<JsonReceipt> =
            until_found(|| self.request("eth_getBlockReceipts", params.clone())).await?;
        let receipts =
            off_thread(move || Receipts::checked(receipts.iter().map(JsonReceipt::encode).collect(), root))
                .await?;
        // Only now is it clear that the refusal was of the method, and not of a block that has gone.
        if is_refused_for_good {
            self.endpoint.has_raw_receipts.store(false, Ordering::Relaxed);
        }
        Ok(receipts)
    }
}
