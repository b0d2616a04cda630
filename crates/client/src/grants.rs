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
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);

impl Client {
    /// Lists with which the ledger allows the request, if they can be found.
    ///
    /// A ledger has no index of logs to rely on. But a contract nearly always grants a value in the transaction
    /// that computes it, and the operators know that block.
    pub(crate) async fn find_grants(
        &self,
        signed: &SignedRequest,
    ) -> Result<Option<Vec<Vec<Handle>>>, RpcError> {
        let (reader, handles) = (signed.request.reader, &signed.request.handles);
        let head = self.rpc().header(Tag::Latest).await?;
        let mut lists =
            self.granted_in(reader, head.number.saturating_sub(RECENT_BLOCKS), head.number).await?;

        let alone = |handle: &Handle| Decryption::Read { handles: vec![handle.0], ..signed.to_read() };
        let call = Decryption::mayReadCall { reads: handles.iter().map(alone).collect() };
        let answers = self.rpc().call(self.network().contracts.decryption, &call, head.tag()).await?;
        for (handle, _) in handles.iter().zip(answers).filter(|(_, access)| !access.isAllowed) {
            let is_listed = |lists: &[Vec<Handle>]| lists.iter().any(|list| list.contains(handle));
            if !is_listed(&lists) {
                for block in self.blocks_of(*handle).await.into_iter().filter(|&block| block <= head.number) {
                    lists.extend(self.granted_in(reader, block, block).await?);
                }
            }
            if !is_listed(&lists) {
                return Ok(None);
            }
        }
        // What was found is known to be granted, so it goes first, in case there are too many lists.
        Ok(Some(needed_grants(handles, lists.into_iter().chain(signed.request.grants.iter().cloned()))))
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
