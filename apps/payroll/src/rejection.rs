//! Finding the amounts that the network rejected, and whose they were.

use alloy_primitives::{B256, Bytes, Log};
use alloy_sol_types::{SolEvent, SolEventInterface};
use serde::Deserialize;
use serde_json::{Value, json};
use veilpay_chain::{RpcError, Tag, until_found};
use veilpay_client::InputVerdict;

use crate::{
    Error, Firm, Rejection,
    contract::Payroll::{self, PayrollEvents},
};

#[derive(Clone, Deserialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct Located {
    pub transaction_hash: B256,
    block_hash: B256,
    #[serde(flatten)]
    pub log: Log,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Receipt {
    block_hash: B256,
    logs: Vec<Log>,
}

#[derive(Deserialize)]
struct Transaction {
    input: Bytes,
}

impl Firm {
    /// The amounts that the network rejected, among the logs of one transaction to this firm.
    pub async fn rejections(&self, logs: &[Log]) -> Vec<Rejection> {
        let events = logs
            .iter()
            .filter(|log| log.address == self.address())
            .filter_map(|log| PayrollEvents::decode_raw_log(log.topics(), &log.data.data).ok());
        attribute(self.client.judge_inputs(logs).await, events)
    }

    /// Whoever sent an earlier transaction may not have stayed to see what became of its amounts.
    pub(crate) async fn rejections_of(&self, found: &Located) -> Result<Vec<Rejection>, Error> {
        let read = || async {
            let receipt: Receipt =
                self.rpc().request("eth_getTransactionReceipt", json!([found.transaction_hash])).await?;
            if receipt.block_hash == found.block_hash { Ok(receipt) } else { Err(RpcError::Missing) }
        };
        Ok(self.rejections(&until_found(read).await?.logs).await)
    }

    /// Those of the deposit that used up this idempotency key, as a rejected one does too.
    pub(crate) async fn rejections_of_deposit(&self, key: B256) -> Result<Vec<Rejection>, Error> {
        let call = Payroll::doneAtCall { account: self.employer(), idempotencyKey: key };
        let block = self.rpc().call(self.address(), &call, Tag::Finalized).await?;
        let kinds = [Payroll::Funded::SIGNATURE_HASH, Payroll::TreasuryRestarted::SIGNATURE_HASH];
        for found in self.locate_in(block, json!([kinds])).await? {
            let read = || self.rpc().request("eth_getTransactionByHash", json!([found.transaction_hash]));
            let sent: Transaction = until_found(read).await?;
            if sent.input.windows(key.len()).any(|word| word == key.as_slice()) {
                return self.rejections_of(&found).await;
            }
        }
        Err(RpcError::Missing.into())
    }

    /// This firm's logs with these topics in one final block, all of them.
    pub(crate) async fn locate_in(&self, block: u64, topics: Value) -> Result<Vec<Located>, Error> {
        let hash = self.rpc().final_header(block).await?.hash;
        let filter = json!([{ "address": self.address(), "blockHash": hash, "topics": topics }]);
        Ok(until_found(|| self.rpc().request("eth_getLogs", filter.clone())).await?)
    }
}

pub(crate) fn refuse_any(rejections: Vec<Rejection>) -> Result<(), Error> {
    if rejections.is_empty() { Ok(()) } else { Err(Error::Rejected(rejections)) }
}

/// The contract takes inputs in the order of its events, and only a limit may be left out.
fn attribute(verdicts: Vec<InputVerdict>, events: impl Iterator<Item = PayrollEvents>) -> Vec<Rejection> {
    let (mut verdicts, mut found) = (verdicts.into_iter().peekable(), Vec::new());
    for event in events {
        let inputs = match event {
            PayrollEvents::Hired(hired) => {
                vec![
                    (Rejection::Salary(hired.worker), None),
                    (Rejection::Limit(hired.worker), Some(hired.limit)),
                ]
            }
            PayrollEvents::SalaryChanged(changed) => vec![(Rejection::Salary(changed.worker), None)],
            PayrollEvents::LimitChanged(changed) => {
                vec![(Rejection::Limit(changed.worker), Some(changed.limit))]
            }
            PayrollEvents::Paid(paid) => {
                vec![(Rejection::Bonus { worker: paid.worker, run: paid.run }, None)]
            }
            PayrollEvents::Funded(_) | PayrollEvents::TreasuryRestarted(_) => {
                vec![(Rejection::Deposit, None)]
            }
            PayrollEvents::AdvanceRequested(asked) => vec![(Rejection::Draw(asked.worker), None); 2],
            PayrollEvents::CoverClaimed(claimed) => vec![(Rejection::Cover(claimed.worker), None); 4],
            _ => continue,
        };
        for (what, handle) in inputs {
            let verdict = verdicts.next_if(|verdict| handle.is_none_or(|handle| handle == verdict.handle.0));
            found.extend(verdict.filter(|verdict| verdict.is_rejected).map(|_| what));
        }
    }
    found.dedup();
    found
}
