//! Having the network's relayer pay for a worker's call. It is believed in nothing: the ledger says what was done.

use std::time::Duration;

use alloy_primitives::{Address, B256, Bytes, Log, U64};
use futures::TryFutureExt;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::sleep;
use veilpay_chain::{Rpc, RpcError, Tag};

use crate::{Error, outcome::refusing_for_good};

const POLL: Duration = Duration::from_millis(250);

#[derive(Deserialize)]
struct Accepted {
    hash: B256,
}

#[derive(Deserialize, PartialEq)]
struct Transaction {
    to: Option<Address>,
    input: Bytes,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Receipt {
    block_number: U64,
    block_hash: B256,
    status: U64,
    logs: Vec<Log>,
}

/// Gives the call's logs once it is final.
pub(crate) async fn send(
    rpc: &Rpc,
    url: &str,
    to: Address,
    data: Bytes,
    timeout: Duration,
) -> Result<Vec<Log>, Error> {
    let (call, wanted) = (json!({ "to": to, "data": data }), Transaction { to: Some(to), input: data });
    let simulate = |tag| rpc.read_state::<Bytes>("eth_call", call.clone(), tag).err_into();
    let attempts = async {
        loop {
            refusing_for_good(timeout, || simulate(Tag::Head), || simulate(Tag::Finalized)).await?;
            if let Some(hash) = post(url, &call).await? {
                let (sent, receipt) = loop {
                    match if_final(rpc, hash).await {
                        Ok(Some(found)) => break found,
                        Ok(None) | Err(_) => sleep(POLL).await,
                    }
                };
                if sent != wanted {
                    return Err(Error::Unknown("the relayer named another transaction".into()));
                }
                if !receipt.status.is_zero() {
                    return Ok(receipt.logs);
                }
            }
            sleep(POLL).await;
        }
    };
    let late = |_| Error::Unknown(format!("the relayer got nothing confirmed in {} s", timeout.as_secs()));
    tokio::time::timeout(timeout, attempts).await.map_err(late)?
}

/// `None` if the relayer says that the firm refused.
async fn post(url: &str, call: &Value) -> Result<Option<B256>, Error> {
    let unknown =
        |cause: &dyn std::fmt::Display| Error::Unknown(format!("the relayer gave no answer ({cause})"));
    let request = veilpay_transport::http::client().post(format!("{}/v1/relay", url.trim_end_matches('/')));
    let reply = match request.json(call).send().await {
        Err(error) if error.is_connect() => {
            return Err(Error::NotRelayed { reason: "it cannot be reached", may_pass: true });
        }
        reply => reply.map_err(|error| unknown(&error))?,
    };
    let (reason, may_pass) = match reply.status().as_u16() {
        200 if reply.content_length().is_some_and(|bytes| bytes < 1_000) => {
            return reply.json().await.map(|Accepted { hash }| Some(hash)).map_err(|error| unknown(&error));
        }
        409 => return Ok(None),
        424 | 429 => ("it is busy, or has paid for all that it may today", true),
        400..500 => ("it does not pay for this firm or this call", false),
        _ => return Err(unknown(&reply.status())),
    };
    Err(Error::NotRelayed { reason, may_pass })
}

async fn if_final(rpc: &Rpc, hash: B256) -> Result<Option<(Transaction, Receipt)>, RpcError> {
    let receipt: Receipt = rpc.request("eth_getTransactionReceipt", json!([hash])).await?;
    let number = receipt.block_number.to();
    if number > rpc.header(Tag::Finalized).await?.number
        || rpc.final_header(number).await?.hash != receipt.block_hash
    {
        return Ok(None);
    }
    Ok(Some((rpc.request("eth_getTransactionByHash", json!([hash])).await?, receipt)))
}
