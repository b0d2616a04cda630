//! Having the network's relayer pay for a worker's call. It is believed in nothing: the ledger says what was done.

use std::{collections::BTreeSet, time::Duration};

use alloy_primitives::{Address, B256, Bytes, Log, U64};
use futures::TryFutureExt;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};
use veilpay_chain::{Rpc, RpcError, Tag};

use crate::{Error, outcome::refusing_for_good};

const TOO_LATE: &str = "says that another change came first";
/// A reorganization may drop a call that a relayer has forgotten. It counts once, however often it is posted.
const LOST_AFTER: Duration = Duration::from_secs(8);
const POLL: Duration = Duration::from_millis(250);

/// For whom a relayer pays.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Employee {
    /// The firm's contract.
    pub firm: Address,
    /// The address that was hired, since a worker can move to any number of others.
    pub account: Address,
}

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

/// Gives the call's logs once it is final. A call to a token names the `worker`, and its firm, whose calls it counts as.
pub(crate) async fn send(
    rpc: &Rpc,
    url: &str,
    to: Address,
    data: Bytes,
    worker: Option<Employee>,
    timeout: Duration,
) -> Result<Vec<Log>, Error> {
    let order = json!({ "to": to, "data": data, "worker": worker });
    let (call, wanted) = (json!({ "to": to, "data": data }), Transaction { to: Some(to), input: data });
    let simulate = |tag| rpc.read_state::<Bytes>("eth_call", call.clone(), tag).err_into();
    refusing_for_good(timeout, || simulate(Tag::Head), || simulate(Tag::Finalized)).await?;
    let attempt = async {
        let Some(hash) = post(url, &order).await? else {
            // This waits until whatever came first is final. Only a token's call is then safe to make anew.
            let verdict =
                refusing_for_good(timeout, || simulate(Tag::Head), || simulate(Tag::Finalized)).await;
            if worker.is_some() {
                verdict?;
            }
            return Err(unknown(TOO_LATE));
        };
        let (mut hashes, mut last_seen) = (BTreeSet::from([hash]), Instant::now());
        loop {
            let mut failures = 0;
            for &hash in &hashes {
                match if_final(rpc, hash).await {
                    Ok(Some((sent, _))) if sent != wanted => {
                        return Err(unknown("named another transaction"));
                    }
                    Ok(Some((_, receipt))) if receipt.status.is_zero() => failures += 1,
                    Ok(Some((_, receipt))) => return Ok(receipt.logs),
                    Ok(None) => last_seen = Instant::now(),
                    Err(_) => {}
                }
            }
            if failures != 0 {
                return Err(unknown(TOO_LATE));
            }
            if last_seen.elapsed() > LOST_AFTER {
                hashes.extend(post(url, &order).await.ok().flatten());
                last_seen = Instant::now();
            }
            sleep(POLL).await;
        }
    };
    let late = |_| unknown(format!("got nothing confirmed in {} s", timeout.as_secs()));
    tokio::time::timeout(timeout, attempt).await.map_err(late)?
}

/// A relayer that has seen a call may have sent it, or may yet, whatever it says.
fn unknown(what: impl std::fmt::Display) -> Error {
    Error::Unknown(format!("this account has no gas, and the relayer {what}"))
}

/// `None` if the relayer says that the contract refused.
async fn post(url: &str, call: &Value) -> Result<Option<B256>, Error> {
    let no_answer = |cause: &dyn std::fmt::Display| unknown(format!("gave no answer: {cause}"));
    let request = veilpay_transport::http::client().post(format!("{}/v1/relay", url.trim_end_matches('/')));
    let reply = match request.json(call).send().await {
        Err(error) if error.is_connect() => return Err(Error::NoRelayer),
        reply => reply.map_err(|error| no_answer(&error))?,
    };
    match reply.status().as_u16() {
        200 if reply.content_length().is_some_and(|bytes| bytes < 1_000) => {
            reply.json().await.map(|Accepted { hash }| Some(hash)).map_err(|error| no_answer(&error))
        }
        409 => Ok(None),
        424 => Err(unknown("says that it cannot send just now")),
        429 => Err(unknown("says that it is busy, or has paid for all that it may today")),
        400..500 => Err(unknown(
            "says that it does not pay for this firm or this call. The employer may need `veilpay quota request`",
        )),
        _ => Err(no_answer(&reply.status())),
    }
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
