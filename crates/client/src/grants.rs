//! Finding the lists of permanent grants that a request was not told of.

use std::time::Duration;

use alloy_sol_types::SolEvent;
use futures::future::join_all;
use serde_json::json;
use veilpay_chain::{RpcError, Tag, until_found};
use veilpay_protocol::abi::{Decryption, Executor};
use veilpay_protocol::{Address, Handle, PermanentGrant, SignedRequest, needed_grants};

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
        signed: &SignedRequest,
    ) -> Result<Option<Vec<Vec<Handle>>>, RpcError> {
        let (reader, handles) = (signed.request.reader, &signed.request.handles);
        let head = self.rpc().header(Tag::Latest).await?;
        let alone = |handle: &Handle| Decryption::Read { handles: vec![handle.0], ..signed.to_read() };
        let call = Decryption::mayReadCall { reads: handles.iter().map(alone).collect() };
        let answers = self.rpc().call(self.network().contracts.decryption, &call, head.tag()).await?;
        let denied = handles.iter().zip(answers).filter(|(_, access)| !access.isAllowed);
        let mut search = Search { missing: denied.map(|(&handle, _)| handle).collect(), found: Vec::new() };

        // A stranger can fill blocks with grants to this reader, so a shortcut that fails ends nothing.
        let mut searched_from = head.number.saturating_sub(RECENT_BLOCKS);
        match self.granted_in(reader, searched_from, head.number).await {
            Ok(lists) => search.add(lists),
            Err(_) => searched_from = head.number + 1,
        }
        while let Some(&handle) = search.missing.first() {
            for block in self.blocks_of(handle).await.into_iter().filter(|&block| block <= head.number) {
                search.add(self.granted_in(reader, block, block).await.unwrap_or_default());
            }
            if search.missing.contains(&handle) {
                break;
            }
        }
        let (deployed_at, mut span) = (self.network().deployed_at, BLOCKS_PER_SEARCH);
        while !search.missing.is_empty() {
            if searched_from <= deployed_at {
                return Ok(None);
            }
            let first = searched_from.saturating_sub(span).max(deployed_at);
            match self.granted_in(reader, first, searched_from - 1).await {
                Ok(lists) => {
                    search.add(lists);
                    (searched_from, span) = (first, BLOCKS_PER_SEARCH.min(2 * span));
                }
                Err(_) if span > 1 => span /= 2,
                Err(error) => return Err(error),
            }
        }
        // What was found is known to be granted, so it goes first, in case there are too many lists.
        Ok(Some(needed_grants(
            handles,
            search.found.into_iter().chain(signed.request.grants.iter().cloned()),
        )))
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

    async fn granted_in(&self, reader: Address, first: u64, last: u64) -> Result<Vec<Vec<Handle>>, RpcError> {
        let filter = json!([{
            "address": self.network().contracts.executor,
            "topics": [Executor::GrantedForever::SIGNATURE_HASH, reader.into_word()],
            "fromBlock": format!("{first:#x}"),
            "toBlock": format!("{last:#x}"),
        }]);
        let logs: Vec<alloy_primitives::LogData> =
            until_found(|| self.rpc().request("eth_getLogs", filter.clone())).await?;
        let list = |log| {
            let event = Executor::GrantedForever::decode_log_data(log);
            event
                .map(|event| PermanentGrant::from(event).handles)
                .map_err(|error| RpcError::Malformed(error.to_string()))
        };
        logs.iter().map(list).collect()
    }
}
