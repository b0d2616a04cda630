//! Which requests the other gateways have sent to the ledger, as the ledger's own pool of transactions shows.

use std::collections::HashMap;
use std::time::Duration;

use alloy_primitives::{Bytes, U64};
use alloy_sol_types::SolCall;
use futures::future::try_join_all;
use serde::Deserialize;
use serde_json::json;
use veilpay_chain::{Rpc, RpcError};
use veilpay_protocol::abi::Decryption;
use veilpay_protocol::{Address, B256, Network, Request, RequestId};

use crate::Gateway;
use crate::pool::PendingRequests;

/// Any later, and the next block tells as much.
const TIMEOUT: Duration = Duration::from_secs(1);

/// The reply to `txpool_contentFrom`, less the transactions that wait behind a gap in the nonces.
#[derive(Deserialize)]
struct Content {
    pending: HashMap<String, Transaction>,
}

#[derive(Deserialize)]
struct Transaction {
    hash: B256,
    to: Option<Address>,
    input: Bytes,
}

/// Remembers the transactions of the last reading, since most are still there at the next.
#[derive(Default)]
pub struct PendingReader(HashMap<B256, Vec<RequestId>>);

impl PendingReader {
    pub async fn read(&mut self, gateway: &Gateway) -> Result<PendingRequests, RpcError> {
        let (rpc, network): (Rpc, _) = (gateway.rpc.with_timeout(TIMEOUT), &gateway.ctx.network);
        let others = network.gateways.iter().filter(|other| other.address != gateway.ctx.identity.address());
        let content = |address| rpc.request::<Content>("txpool_contentFrom", json!([address]));
        let contents = try_join_all(others.map(|other| content(other.address))).await?;
        let block = rpc.request::<U64>("eth_blockNumber", json!([])).await?.to();

        let mut known = std::mem::take(&mut self.0);
        for tx in contents.into_iter().flat_map(|content| content.pending.into_values()) {
            self.0.insert(tx.hash, known.remove(&tx.hash).unwrap_or_else(|| requests_in(&tx, network)));
        }
        Ok(PendingRequests { ids: self.0.values().flatten().copied().collect(), block })
    }
}

fn requests_in(tx: &Transaction, network: &Network) -> Vec<RequestId> {
    let input = Some(&tx.input).filter(|_| tx.to == Some(network.contracts.decryption));
    let call = input.and_then(|input| Decryption::submitCall::abi_decode(input).ok());
    let id = |signed| Request::from(&signed).id(network);
    call.into_iter().flat_map(|call| call.requests).map(id).collect()
}
