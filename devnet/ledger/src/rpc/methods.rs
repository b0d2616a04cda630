//! The method table.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;

use alloy_eips::{BlockId, BlockNumberOrTag};
use alloy_primitives::{Address, B256, Bytes, U64, U256};
use alloy_rpc_types_eth::FeeHistory;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use veilpay_node::Hold;

use super::envelope::{Answer, Call, List, answer};
use super::error::RpcError;
use super::render::Included;
use super::simulate::simulate;
use super::{logs, render, tags};
use crate::block_reader::BlockReader;
use crate::limits::{BASE_FEE_WEI, BLOCK_GAS};
use crate::mirror::Mirror;
use crate::node::Node;
use crate::producer::Inbox;
use crate::replica::Replica;
use crate::state::State;
use crate::store::StoreError;
use crate::view::View;

const MAX_FEE_HISTORY_BLOCKS: u64 = 1_024;
const MAX_FEE_PERCENTILES: usize = 100;

pub async fn handle(node: Arc<Node>, caller: IpAddr, call: Call, hold: Hold) -> Answer {
    node.metrics.called();
    let lanes = &node.lanes;
    let of_the_source = ["eth_getTransactionByHash", "txpool_contentFrom", "ledger_getWitnesses"];
    if let Some(mirror) = &node.mirror
        && (needs_pool(&call) || of_the_source.contains(&&*call.method))
    {
        return ask_the_source(&node, mirror, caller, &call).await;
    }
    let outcome = match (&node.replica, needs_pool(&call)) {
        (Some(replica), true) => return use_leaders_pool(replica, &call).await,
        (None, true) => {
            let inbox = node.inbox.clone();
            lanes.submissions.run_for(caller, move || use_pool(&inbox, &call)).await
        }
        (_, false) => {
            let lane = match call.method.as_str() {
                "eth_call" | "eth_estimateGas" | "eth_simulateV1" => {
                    return simulate(&node, caller, call).await;
                }
                "eth_getLogs" | "eth_getBlockReceipts" | "txpool_contentFrom" => &lanes.searches,
                "debug_getRawReceipts" => &lanes.raw_receipts,
                _ => &lanes.reads,
            };
            let node = node.clone();
            lane.run_for(caller, move || read(&node, &call, hold)).await
        }
    };
    outcome.map_err(RpcError::internal)?
}

fn needs_pool(call: &Call) -> bool {
    match call.method.as_str() {
        "eth_sendRawTransaction" => true,
        "eth_getTransactionCount" => call.param::<BlockId>(1).is_ok_and(|id| id.is_pending()),
        _ => false,
    }
}

fn use_pool(inbox: &Inbox, call: &Call) -> Answer {
    match call.method.as_str() {
        "eth_sendRawTransaction" => answer(inbox.submit(call.param(0)?)??.hash),
        _ => answer(U64::from(inbox.pending_nonce(call.param(0)?)?)),
    }
}

async fn use_leaders_pool(replica: &Replica, call: &Call) -> Answer {
    // It may be the reply that was lost, so this must not read like a refusal.
    let unknown = |error| RpcError::internal(format!("{error}; the outcome is unknown"));
    match call.method.as_str() {
        "eth_sendRawTransaction" => {
            answer(replica.submit(call.param::<Bytes>(0)?.0).await.map_err(unknown)??)
        }
        _ => answer(U64::from(replica.pending_nonce(call.param(0)?).await.map_err(RpcError::internal)?)),
    }
}

async fn ask_the_source(node: &Node, mirror: &Mirror, caller: IpAddr, call: &Call) -> Answer {
    #[derive(Deserialize)]
    struct Verdict {
        result: Option<Box<RawValue>>,
        error: Option<RpcError>,
    }
    if call.method == "eth_getTransactionByHash" {
        let (chain, hash) = (node.chain.clone(), call.param(0)?);
        let look_here = move || {
            let place = locate(&chain.view(), hash)?;
            place.map(|place| answer_about(Some(place), render::included_transaction)).transpose()
        };
        if let Some(found) =
            node.lanes.reads.run_for(caller, look_here).await.map_err(RpcError::internal)??
        {
            return Ok(found);
        }
    }
    let ask =
        async { anyhow::Ok(serde_json::from_slice(&mirror.forward(caller, call.to_request()?).await?)?) };
    let Verdict { result, error } = ask
        .await
        .map_err(|_| RpcError::internal("the mirror's source did not answer; the outcome is unknown"))?;
    error.map_or_else(|| answer(result), Err)
}

fn read(node: &Node, call: &Call, hold: Hold) -> Answer {
    // It can take long, so it does not keep one view.
    if call.method == "eth_getLogs" {
        let mut found = List::new(hold);
        logs::search(&node.chain, &call.param(0)?, |log| found.push(log))?;
        return found.finish();
    }
    let view = &*node.chain.view();
    let account = || tags::sender(view, call.param(0)?, call.param(1)?);
    let named_block = || tags::reader(view, call.param(0)?);
    match call.method.as_str() {
        "web3_clientVersion" => answer(concat!(env!("CARGO_PKG_NAME"), "/", env!("CARGO_PKG_VERSION"))),
        "net_version" => answer(view.rules().chain_id.to_string()),
        "net_listening" => answer(true),
        "eth_syncing" => answer(false),
        "eth_accounts" => answer([Address::ZERO; 0]),
        "eth_chainId" => answer(U64::from(view.rules().chain_id)),
        "eth_blockNumber" => answer(U64::from(view.head().number())),
        "eth_gasPrice" => answer(U64::from(u128::from(BASE_FEE_WEI) + view.head().suggested_tip_wei())),
        "eth_maxPriorityFeePerGas" => answer(U64::from(view.head().suggested_tip_wei())),
        "eth_feeHistory" => answer(fee_history(view, call.param(0)?, call.param(1)?, call.param(2)?)?),

        "eth_getBalance" => answer(account()?.balance),
        "eth_getTransactionCount" => answer(U64::from(account()?.nonce)),
        "eth_getCode" => answer(State::latest(view).code(account()?.code_hash)?),
        "eth_getStorageAt" => {
            let value: U256 = tags::state(view, call.param(2)?)?.1.slot(call.param(0)?, call.param(1)?)?;
            answer(B256::from(value))
        }

        "eth_getBlockByNumber" | "eth_getBlockByHash" => {
            let full = call.param::<Option<bool>>(1)?.unwrap_or(false);
            answer(named_block()?.map(|block| render::block(&block, full)).transpose()?)
        }
        "eth_getHeaderByNumber" | "eth_getHeaderByHash" => {
            answer(named_block()?.as_ref().map(render::header))
        }
        // Finality and the hash come from one view, which two standard calls cannot promise behind a load balancer.
        "ledger_getFinalizedHash" => {
            let number: u64 = call.param::<U64>(0)?.to();
            answer(if number <= view.finalized() { view.hash_of(number)? } else { None })
        }
        // A replica that has gone may have called final as much as the others' logs allow, and no more.
        "ledger_getFinalizedRange" => {
            let logged = node.replica.as_deref().map_or(0, Replica::logged_height);
            let ceiling = logged.max(view.head().number()).saturating_sub(view.rules().depth);
            answer([view.finalized(), ceiling].map(U64::from))
        }
        "ledger_getWitnesses" => answer(node.witness_report()),
        "eth_getBlockTransactionCountByNumber" | "eth_getBlockTransactionCountByHash" => {
            answer(named_block()?.map(|block| U64::from(block.transaction_hashes().len())))
        }
        "eth_getBlockReceipts" => {
            let Some(block) = named_block()? else { return answer(()) };
            let mut receipts = List::new(hold);
            render::for_each_transaction(&block, |_| true, |tx| receipts.push(render::receipt(tx)?))?;
            receipts.finish()
        }
        "debug_getRawReceipts" => {
            Ok(tags::block(view, call.param(0)?)?.ok_or_else(RpcError::unknown_block)?.raw_receipts().into())
        }

        "txpool_contentFrom" => {
            let [pending, queued] = node.inbox.sent_by(call.param(0)?)?.map(|txs| {
                let by_nonce = txs.iter().map(|tx| (tx.nonce().to_string(), render::pending_transaction(tx)));
                by_nonce.collect::<BTreeMap<_, _>>()
            });
            answer(BTreeMap::from([("pending", pending), ("queued", queued)]))
        }
        "eth_getTransactionByHash" => transaction(node, call.param(0)?),
        "eth_getTransactionByBlockNumberAndIndex" | "eth_getTransactionByBlockHashAndIndex" => {
            let position: usize = call.param::<U64>(1)?.saturating_to();
            answer_about(named_block()?.map(|block| (block, position)), render::included_transaction)
        }
        "eth_getTransactionReceipt" => answer_about(locate(view, call.param(0)?)?, render::receipt),
        other => Err(RpcError::unknown_method(other)),
    }
}

fn locate(view: &View, transaction: B256) -> Result<Option<(BlockReader, usize)>, RpcError> {
    let Some(number) = view.block_with_transaction(transaction)? else { return Ok(None) };
    Ok(view
        .reader(number)?
        .and_then(|block| block.position_of(transaction).map(|position| (block, position))))
}

/// Looks in the pool first and takes its view after: that is the way in which transactions move.
fn transaction(node: &Node, hash: B256) -> Answer {
    if let Some(pending) = node.inbox.pending(hash) {
        return answer(render::pending_transaction(&pending));
    }
    answer_about(locate(&node.chain.view(), hash)?, render::included_transaction)
}

/// The transaction at this position as `show` has it, or `null` if there is none.
fn answer_about<T: Serialize>(
    place: Option<(BlockReader, usize)>,
    show: fn(Included<'_>) -> Result<T, StoreError>,
) -> Answer {
    let Some((block, position)) = place else { return answer(()) };
    let found = block.transaction(position)?;
    answer(found.as_ref().map(|executed| show(Included { block: &block, position, executed })).transpose()?)
}

/// Tips buy nothing here, so every reward percentile is reported as zero.
fn fee_history(
    view: &View,
    count: U64,
    newest: BlockNumberOrTag,
    percentiles: Option<Vec<f64>>,
) -> Result<FeeHistory, RpcError> {
    let end = tags::height(view, newest).min(view.head().number()) + 1;
    let oldest_block = end.saturating_sub(count.to::<u64>().min(MAX_FEE_HISTORY_BLOCKS));
    let mut gas_used_ratio = Vec::new();
    for number in oldest_block..end {
        let (_, gas_used) = view.summary_of(number)?.ok_or_else(RpcError::unknown_block)?;
        gas_used_ratio.push(gas_used as f64 / BLOCK_GAS as f64);
    }
    // Wallets take their tip from the rewards, and what past blocks paid does not show a crowd that pays nothing.
    let (blocks, tip_wei) = (gas_used_ratio.len(), view.head().suggested_tip_wei());
    Ok(FeeHistory {
        oldest_block,
        gas_used_ratio,
        base_fee_per_gas: vec![BASE_FEE_WEI.into(); blocks + 1],
        reward: percentiles.map(|asked| vec![vec![tip_wei; asked.len().min(MAX_FEE_PERCENTILES)]; blocks]),
        ..FeeHistory::default()
    })
}
