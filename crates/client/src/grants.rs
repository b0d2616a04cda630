//! Finding the lists of permanent grants that a request was not told of.

use std::ops::Range;
use std::time::Duration;

use alloy_sol_types::SolEvent;
use futures::future::join_all;
use serde_json::{Value, json};
use veilpay_chain::{Header, MAX_FORK_BLOCKS, RpcError, Tables, Tag, until_found};
use veilpay_protocol::abi::{Decryption, Executor};
use veilpay_protocol::{Address, Handle, PermanentGrant, Read, needed_grants};

use crate::Client;

/// Operators may not have heard of a handle this new, so these blocks are searched without asking them.
const RECENT_BLOCKS: u64 = 16;
/// Few ledgers refuse a search of this many blocks.
const BLOCKS_PER_SEARCH: u64 = 2_000;
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);

struct Search {
    /// The handles for which no list is known yet.
    missing: Vec<Handle>,
    found: Vec<Vec<Handle>>,
    /// What could not be read may hold a list. That rules out a denial, but ends no search.
    failure: Option<RpcError>,
}

impl Search {
    fn add(&mut self, lists: Vec<Vec<Handle>>) {
        for list in lists {
            if self.missing.extract_if(.., |handle| list.contains(handle)).count() > 0 {
                self.found.push(list);
            }
        }
    }
}

impl Client {
    /// Lists with which the ledger allows the request, or `None` if its whole history has none.
    ///
    /// A ledger has no index of logs to rely on. But a contract nearly always grants a value in the transaction
    /// that computes it, and the operators know that block. That is only a hint: gateways may lie, or not answer.
    pub(crate) async fn find_grants(
        &self,
        reader: Address,
        read: &Read,
    ) -> Result<Option<Vec<Vec<Handle>>>, RpcError> {
        let handles = &read.handles;
        let finalized = self.rpc().header(Tag::Finalized).await?.number;
        let head = self.rpc().header(Tag::Latest).await?;
        let alone = |handle: &Handle| Decryption::Read { handles: vec![handle.0], ..read.to_abi(reader) };
        let call = Decryption::mayReadCall { reads: handles.iter().map(alone).collect() };
        let newest = self.rpc().newest(&self.network().contracts, head.tag()).await?;
        let answers = self.rpc().call(newest.decryption, &call, head.tag()).await?;
        let denied = handles.iter().zip(answers).filter(|(_, access)| !access.isAllowed);
        let mut search =
            Search { missing: denied.map(|(&handle, _)| handle).collect(), found: Vec::new(), failure: None };

        let tables = Tables::new(self.rpc().clone(), self.network(), 0).as_of(&head, handles).await?;
        search.missing.retain(|&handle| !tables.iter().any(|table| table.allows(reader, handle)));

        // These are shortcuts, and the search below repeats them.
        let recent = range(head.number.saturating_sub(RECENT_BLOCKS), head.number);
        search.add(self.granted_in(reader, recent).await.unwrap_or_default());
        while let Some(&handle) = search.missing.first() {
            for block in self.blocks_of(handle).await.into_iter().filter(|&block| block <= head.number) {
                search.add(self.granted_in(reader, range(block, block)).await.unwrap_or_default());
            }
            if search.missing.contains(&handle) {
                break;
            }
        }
        let (deployed_at, mut span) = (self.network().deployed_at, BLOCKS_PER_SEARCH);
        // A fork that is as high as the head answers for every height, with other blocks where ours are not final.
        let mut searched_from = finalized.clamp(head.number.saturating_sub(MAX_FORK_BLOCKS), head.number) + 1;
        self.search_by_hash(&mut search, reader, &head, searched_from..head.number + 1).await?;
        let mut has_skimmed = false;
        while !search.missing.is_empty() {
            if searched_from <= deployed_at {
                return search.failure.map_or(Ok(None), Err);
            }
            let (first, last) = (searched_from.saturating_sub(span).max(deployed_at), searched_from - 1);
            // A backend that can answer for the whole range is on no fork as deep as `last`.
            match self.granted_in(reader, range(first, head.number.min(last + MAX_FORK_BLOCKS))).await {
                Ok(lists) => {
                    search.add(lists);
                    span = BLOCKS_PER_SEARCH.min(2 * span);
                }
                Err(_) if last - first >= RECENT_BLOCKS => {
                    span = (searched_from - first) / 2;
                    continue;
                }
                Err(_) => {
                    if !std::mem::replace(&mut has_skimmed, true) {
                        self.skim(&mut search, reader, deployed_at..searched_from).await;
                    }
                    self.search_by_hash(&mut search, reader, &head, first..searched_from).await?;
                }
            }
            searched_from = first;
        }
        // What was found is known to be granted, so it goes first, in case there are too many lists.
        let lists = needed_grants(handles, search.found.into_iter().chain(read.grants.iter().cloned()));
        Ok(Some(tables.iter().flat_map(|table| table.shown_for(reader, handles)).chain(lists).collect()))
    }

    /// Without the margin for forks it rules nothing out, but it takes few calls where ranges must be small.
    async fn skim(&self, search: &mut Search, reader: Address, mut heights: Range<u64>) {
        let mut span = MAX_FORK_BLOCKS;
        while !search.missing.is_empty() && span > 0 && !heights.is_empty() {
            let first = heights.end.saturating_sub(span).max(heights.start);
            match self.granted_in(reader, range(first, heights.end - 1)).await {
                Ok(lists) => {
                    search.add(lists);
                    heights.end = first;
                }
                Err(_) => span /= 2,
            }
        }
    }

    /// Reads these ancestors of `head` one at a time, from the newest.
    async fn search_by_hash(
        &self,
        search: &mut Search,
        reader: Address,
        head: &Header,
        heights: Range<u64>,
    ) -> Result<(), RpcError> {
        if search.missing.is_empty() {
            return Ok(());
        }
        let mut hash = self.rpc().ancestor(head, heights.end - 1).await?.hash;
        for _ in heights {
            match self.granted_in(reader, json!({ "blockHash": hash })).await {
                Ok(lists) => search.add(lists),
                Err(error) => search.failure = Some(error),
            }
            hash = self.rpc().header(Tag::Hash(hash)).await?.parent;
        }
        Ok(())
    }

    /// The block of a handle, as each gateway tells it. A wrong one only wastes a call.
    async fn blocks_of(&self, handle: Handle) -> Vec<u64> {
        let asks =
            (0..self.shared.gateways.len()).map(|gateway| self.ask_status(gateway, handle, STATUS_TIMEOUT));
        let mut blocks: Vec<_> =
            join_all(asks).await.into_iter().filter_map(|status| status.ok()?.block).collect();
        blocks.sort_unstable();
        blocks.dedup();
        blocks
    }

    /// `filter` says which blocks to search.
    async fn granted_in(&self, reader: Address, mut filter: Value) -> Result<Vec<Vec<Handle>>, RpcError> {
        filter["address"] = json!(Vec::from_iter(self.network().contracts.executors()));
        filter["topics"] = json!([Executor::GrantedForever::SIGNATURE_HASH, reader.into_word()]);
        let logs: Vec<alloy_primitives::LogData> =
            until_found(|| self.rpc().request("eth_getLogs", json!([filter]))).await?;
        let list = |log| {
            let event = Executor::GrantedForever::decode_log_data(log);
            event
                .map(|event| PermanentGrant::from(event).handles)
                .map_err(|error| RpcError::Malformed(error.to_string()))
        };
        logs.iter().map(list).collect()
    }
}

fn range(first: u64, last: u64) -> Value {
    json!({ "fromBlock": format!("{first:#x}"), "toBlock": format!("{last:#x}") })
}
