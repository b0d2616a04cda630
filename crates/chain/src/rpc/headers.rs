//! Headers, from an endpoint whose backends may be stale. A height alone never names a block here.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::atomic::Ordering;

use alloy_primitives::{B256, U64};
use serde::{Deserialize, Deserializer};
use serde_json::json;
use veilpay_protocol::BlockId;

use super::{Rpc, RpcError, Tag, until_found};
use crate::finality::{Backends, Link};

const BY_NUMBER: &str = "eth_getBlockByNumber";
/// Nearly every checkpoint is of a block that is this recent.
const KEPT_FINAL_HASHES: usize = 4096;

/// The parts of a block that come without its receipts.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Header {
    /// Its height.
    #[serde(deserialize_with = "quantity")]
    pub number: u64,
    /// Its own hash.
    pub hash: B256,
    /// The hash of the block before it.
    #[serde(rename = "parentHash")]
    pub parent: B256,
    /// In Unix seconds.
    #[serde(deserialize_with = "quantity")]
    pub timestamp: u64,
    /// What its receipts are checked against.
    pub receipts_root: B256,
    /// In wei.
    #[serde(default, deserialize_with = "quantity")]
    pub base_fee_per_gas: u64,
    /// By all its transactions.
    #[serde(default, deserialize_with = "quantity")]
    pub gas_used: u64,
    /// The most that they may use. Zero if the ledger does not say.
    #[serde(default, deserialize_with = "quantity")]
    pub gas_limit: u64,
    /// Transaction hashes, in the order of the block's receipts.
    pub transactions: Vec<B256>,
}

impl Header {
    /// Its number and hash.
    pub fn id(&self) -> BlockId {
        BlockId { number: self.number, hash: self.hash }
    }

    /// The most gas that a transaction should ask for. One that asks for a whole block waits for an empty one.
    pub fn most_tx_gas(&self) -> u64 {
        if self.gas_limit == 0 { crate::MAX_TX_GAS } else { crate::MAX_TX_GAS.min(self.gas_limit / 4 * 3) }
    }

    /// Names this very block, so that several reads see one state.
    pub fn tag(&self) -> Tag {
        Tag::Hash(self.hash)
    }

    fn link(&self) -> Link {
        Link { id: self.id(), parent: self.parent }
    }
}

fn quantity<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
    Ok(Option::<U64>::deserialize(deserializer)?.map_or(0, |quantity| quantity.to()))
}

/// The furthest that any backend has been seen to be, by which the stale ones are known.
#[derive(Debug, Default)]
pub(super) struct Furthest {
    finalized: Option<Header>,
    pub head: u64,
    final_hashes: BTreeMap<u64, B256>,
}

impl Furthest {
    /// At the same height the newer answer counts, so that a ledger which breaks finality is found out.
    fn newest_finalized(&mut self, heard: Header) -> Header {
        match &self.finalized {
            Some(known) if known.number > heard.number => known.clone(),
            _ => {
                self.keep_final_hash(heard.id());
                self.finalized.insert(heard).clone()
            }
        }
    }

    fn keep_final_hash(&mut self, block: BlockId) {
        self.final_hashes.insert(block.number, block.hash);
        if self.final_hashes.len() > KEPT_FINAL_HASHES {
            self.final_hashes.pop_first();
        }
    }

    fn accept_head(&mut self, heard: Header) -> Result<Header, RpcError> {
        if heard.number < self.head
            || self.finalized.as_ref().is_some_and(|known| heard.number < known.number)
        {
            return Err(RpcError::Missing);
        }
        self.head = heard.number;
        Ok(heard)
    }
}

impl Rpc {
    /// Among clones of one `Rpc`, the finalized block never moves back, and the head is never below it.
    pub async fn header(&self, tag: Tag) -> Result<Header, RpcError> {
        match tag {
            Tag::Hash(hash) => self.header_by_hash(hash).await,
            Tag::Latest | Tag::Head | Tag::Pending => self.head().await,
            Tag::Finalized => {
                let heard = self.request(BY_NUMBER, json!([tag, false])).await?;
                Ok(self.endpoint.furthest.lock().newest_finalized(heard))
            }
        }
    }

    /// How long blocks now take to become final, in the ledger's seconds. One pause in the making of blocks does not
    /// count, so it is the shorter of two spans: the blocks that are not final, and as many before them.
    pub async fn finality_s(&self) -> Result<u64, RpcError> {
        let (last, head) = (self.header(Tag::Finalized).await?, self.header(Tag::Head).await?);
        let number = U64::from(last.number.saturating_sub(head.number.saturating_sub(last.number)));
        let first: Header = until_found(|| self.request(BY_NUMBER, json!([number, false]))).await?;
        Ok(head.timestamp.saturating_sub(last.timestamp).min(last.timestamp.saturating_sub(first.timestamp)))
    }

    /// The height of the newest finalized block that this `Rpc` or a clone of it has seen. It makes no call.
    pub fn known_finalized(&self) -> u64 {
        self.endpoint.furthest.lock().finalized.as_ref().map_or(0, |header| header.number)
    }

    /// That block's header, if there is one.
    pub fn known_final_header(&self) -> Option<Header> {
        self.endpoint.furthest.lock().finalized.clone()
    }

    /// The final block at this height. Fails with [`RpcError::Missing`] if there is none yet.
    pub async fn final_header(&self, number: u64) -> Result<Header, RpcError> {
        let hash = self.endpoint.final_hashes.get(&Calls(self), number).await?;
        let header = self.header_by_hash(hash).await?;
        if header.number == number { Ok(header) } else { Err(RpcError::malformed("it named another block")) }
    }

    /// The final blocks at these heights, in two round trips. Each but the last is known by being the next one's parent.
    pub async fn final_headers(&self, numbers: RangeInclusive<u64>) -> Result<Vec<Header>, RpcError> {
        let (first, last) = numbers.into_inner();
        let params = (first..last).map(|number| json!([U64::from(number), false])).collect();
        let (earlier, last) =
            tokio::try_join!(self.batch::<Header>(BY_NUMBER, params), self.final_header(last))?;
        let headers: Option<Vec<_>> = earlier.into_iter().chain([Some(last)]).collect();
        let is_parent = |a: &Header, b: &Header| a.hash == b.parent && a.number + 1 == b.number;
        headers.filter(|headers| headers.is_sorted_by(is_parent)).ok_or(RpcError::Missing)
    }

    /// The hash of [`Self::final_header`], from memory if it is recent. So it cannot show that finality was broken.
    pub(crate) async fn final_hash(&self, number: u64) -> Result<B256, RpcError> {
        if let Some(&hash) = self.endpoint.furthest.lock().final_hashes.get(&number) {
            return Ok(hash);
        }
        let hash = self.endpoint.final_hashes.get(&Calls(self), number).await?;
        self.keep_final_hash(BlockId { number, hash });
        Ok(hash)
    }

    /// Spares [`Self::final_hash`] its call for a block that is known to be final.
    pub(crate) fn keep_final_hash(&self, block: BlockId) {
        self.endpoint.furthest.lock().keep_final_hash(block);
    }

    /// The lower of `number` and the finalized height. It makes no call if that block is known to be final.
    pub(crate) async fn finalized_up_to(&self, number: u64) -> Result<u64, RpcError> {
        if self.endpoint.furthest.lock().finalized.as_ref().is_some_and(|known| known.number >= number) {
            return Ok(number);
        }
        Ok(self.header(Tag::Finalized).await?.number.min(number))
    }

    /// The block at this height in the chain that ends with `tip`, for a height that was read from `tip`'s state.
    /// `tip` must be recent: one that was abandoned for good gets final blocks that are not its own.
    pub async fn ancestor(&self, tip: &Header, number: u64) -> Result<Header, RpcError> {
        if number > tip.number {
            return Err(RpcError::Missing);
        }
        if number <= self.header(Tag::Finalized).await?.number {
            return self.final_header(number).await;
        }
        let mut at = tip.clone();
        while at.number > number {
            at = self.header_by_hash(at.parent).await?;
        }
        Ok(at)
    }

    /// The finalized block and the head, usually from one round trip. They are for followers, which a stale
    /// replica can only make late.
    pub(crate) async fn tips(&self) -> Result<[Header; 2], RpcError> {
        let rpc = self.taking_stale();
        let params = [Tag::Finalized, Tag::Latest].map(|tag| json!([tag, false]));
        let heard: Vec<Header> = rpc.batch(BY_NUMBER, params.to_vec()).await?.into_iter().flatten().collect();
        let [finalized, head] = heard.try_into().map_err(|_| RpcError::Missing)?;
        let (finalized, head) = {
            let mut furthest = self.endpoint.furthest.lock();
            (furthest.newest_finalized(finalized), furthest.accept_head(head))
        };
        match head {
            Ok(head) => Ok([finalized, head]),
            Err(_) => Ok([finalized, rpc.head().await?]),
        }
    }

    async fn head(&self) -> Result<Header, RpcError> {
        let ask = || async {
            let heard = self.request(BY_NUMBER, json!([Tag::Latest, false])).await?;
            self.endpoint.furthest.lock().accept_head(heard)
        };
        match until_found(ask).await {
            // Every answer was lower, so the chain has really become shorter, as it may when its producer crashes.
            Err(RpcError::Missing) => {
                self.endpoint.furthest.lock().head = 0;
                ask().await
            }
            outcome => outcome,
        }
    }

    async fn header_by_hash(&self, hash: B256) -> Result<Header, RpcError> {
        let ask = || self.request("eth_getBlockByHash", json!([hash, false]));
        let header: Header = self.or_leave(until_found(ask)).await?;
        if header.hash == hash { Ok(header) } else { Err(RpcError::malformed("it sent another block")) }
    }
}

/// Private, because what it reads by number may be from any fork.
struct Calls<'a>(&'a Rpc);

impl Backends for Calls<'_> {
    async fn final_hash(&self, number: u64) -> Result<Option<B256>, RpcError> {
        let is_offered = &self.0.endpoint.has_final_hashes;
        if !is_offered.load(Ordering::Relaxed) {
            return Ok(None);
        }
        let ask = || self.0.request_if_served("ledger_getFinalizedHash", json!([U64::from(number)]));
        let answer = until_found(ask).await?;
        if let Err(RpcError::Rejected(rejection)) = &answer {
            // Endpoints refuse unknown methods in many ways, and only this one is sure to last.
            is_offered.store(!rejection.is_unknown_method(), Ordering::Relaxed);
        }
        Ok(answer.ok())
    }

    async fn finalized(&self) -> Result<BlockId, RpcError> {
        Ok(self.0.header(Tag::Finalized).await?.id())
    }

    async fn at_heights(&self, numbers: RangeInclusive<u64>) -> Result<Vec<Link>, RpcError> {
        let params: Vec<_> = numbers.map(|number| json!([U64::from(number), false])).collect();
        let headers = self.0.batch::<Header>(BY_NUMBER, params).await?;
        Ok(headers.iter().flatten().map(Header::link).collect())
    }

    async fn by_hash(&self, hash: B256) -> Result<Link, RpcError> {
        Ok(self.0.header_by_hash(hash).await?.link())
    }
}
