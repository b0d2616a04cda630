//! `eth_call`, `eth_estimateGas` and `eth_simulateV1`. They run on a view, beside the producer and never in its way.
//!
//! They are free, and nobody can tell beforehand how long one will take. So each gets a short first try, and
//! one that needs more starts again in another queue, where it holds up only its like.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use alloy_consensus::{Header, TxType};
use alloy_eips::BlockId;
use alloy_primitives::{Bytes, TxKind, U64};
use alloy_rpc_types_eth::{self as eth, TransactionRequest};
use revm::context::TxEnv;
use revm::context::result::ExecutionResult;
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::{Value, json};

use super::envelope::{Answer, Call, answer};
use super::error::RpcError;
use super::tags;
use crate::block::Block;
use crate::evm::{self, Failure, Mode, Stopwatch};
use crate::limits::{MAX_RUN_TIME, MAX_TRANSACTION_GAS};
use crate::node::Node;
use crate::state::State;
use crate::view::View;

/// What a call that sends value must have in hand, though it is handed back.
const CALL_STIPEND: u64 = 2_300;
/// Of processor time. Looking something up takes well under a millisecond.
const FIRST_TRY: Duration = Duration::from_millis(10);

pub async fn simulate(node: &Node, caller: IpAddr, call: Call) -> Answer {
    let call = Arc::new(call);
    let attempt = |allowance| {
        let (chain, call) = (node.chain.clone(), call.clone());
        let now = node.witnesses.now().unwrap_or_else(|| UNIX_EPOCH.elapsed().unwrap_or_default());
        move || carry_out(&chain.view(), now.as_secs(), &call, allowance)
    };
    match node
        .lanes
        .short_simulations
        .run_for(caller, attempt(FIRST_TRY))
        .await
        .map_err(RpcError::internal)?
    {
        Err(error) if error == RpcError::refused(Failure::OutOfTime) => node
            .lanes
            .long_simulations
            .run_for(caller, attempt(Duration::MAX))
            .await
            .map_err(RpcError::internal)?,
        answer => answer,
    }
}

fn carry_out(view: &View, now_s: u64, call: &Call, allowance: Duration) -> Answer {
    let at = call.param::<Option<BlockId>>(1)?;
    if call.method == "eth_simulateV1" {
        let OneBlock { block_state_calls: [OneCall { calls: [request] }] } = call.param(0)?;
        let mut simulation = Simulation::new(view, now_s, request, at, allowance)?;
        simulation.header = next_header(tags::state(view, at)?.0, now_s);
        return answer([simulation.block()?]);
    }
    for overrides in [2, 3] {
        if call.param::<Option<BTreeMap<String, IgnoredAny>>>(overrides)?.is_some_and(|it| !it.is_empty()) {
            return Err(RpcError::invalid_params("overrides of the state or the block are not supported"));
        }
    }
    let request = call.param(0)?;
    if call.method == "eth_call" {
        return answer(Simulation::new(view, now_s, request, at, allowance)?.output()?);
    }
    // The head is sealed, so the earliest block in which the transaction can run is the next.
    let at = at.filter(|at| !at.is_latest()).unwrap_or(BlockId::pending());
    answer(U64::from(Simulation::new(view, now_s, request, Some(at), allowance)?.estimate_gas()?))
}

/// As much of `eth_simulateV1` as is served. What asks for more is refused, and not half done.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
struct OneBlock {
    block_state_calls: [OneCall; 1],
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct OneCall {
    calls: [TransactionRequest; 1],
}

/// Always later, since storing a new time costs more than storing the same again.
fn next_header(block: &Block, now_s: u64) -> Header {
    block.stamp.child_header(block, now_s.max(block.header.timestamp + 1))
}

struct Simulation<'a> {
    header: Header,
    state: State<'a>,
    tx: TxEnv,
    /// For all its runs together.
    allowance: Duration,
    stopwatch: Stopwatch,
}

impl<'a> Simulation<'a> {
    /// Runs at the end of the block `at`. The `pending` block is an empty one after the head.
    fn new(
        view: &'a View,
        now_s: u64,
        request: TransactionRequest,
        at: Option<BlockId>,
        allowance: Duration,
    ) -> Result<Self, RpcError> {
        let (block, state) = tags::state(view, at)?;
        let header = if at.is_some_and(|at| at.is_pending()) {
            next_header(block, now_s)
        } else {
            block.header.clone()
        };
        let tx = TxEnv {
            tx_type: TxType::Eip2930.into(),
            caller: request.from.unwrap_or_default(),
            gas_limit: request.gas.unwrap_or(MAX_TRANSACTION_GAS).min(MAX_TRANSACTION_GAS),
            gas_price: 0,
            kind: request.to.unwrap_or(TxKind::Create),
            value: request.value.unwrap_or_default(),
            data: request.input.into_input().unwrap_or_default(),
            chain_id: Some(view.rules().chain_id),
            access_list: request.access_list.unwrap_or_default(),
            ..TxEnv::default()
        };
        Ok(Self { header, state, tx, allowance, stopwatch: Stopwatch::start() })
    }

    fn output(&self) -> Result<Bytes, RpcError> {
        Ok(self.succeed()?.into_output().unwrap_or_default())
    }

    /// The block's header, with the call's outcome and its logs.
    fn block(&self) -> Result<Value, RpcError> {
        let result = self.run(self.tx.gas_limit)?;
        let logs = result.logs().iter().zip(0..).map(|(log, index)| eth::Log {
            inner: log.clone(),
            block_number: Some(self.header.number),
            transaction_index: Some(0),
            log_index: Some(index),
            ..eth::Log::default()
        });
        let mut call = json!({
            "status": U64::from(result.is_success()),
            "gasUsed": U64::from(result.tx_gas_used()),
            "returnData": result.output().cloned().unwrap_or_default(),
            "logs": logs.filter(|_| result.is_success()).collect::<Vec<_>>(),
        });
        if let Err(error) = succeeded(result) {
            call["error"] = json!(error);
        }
        let mut block = json!(eth::Header::new(self.header.clone()));
        block["calls"] = Value::Array(vec![call]);
        Ok(block)
    }

    /// A gas limit with which the transaction succeeds, within 2% of the least.
    fn estimate_gas(&self) -> Result<u64, RpcError> {
        let result = self.succeed()?;
        let spent = result.gas().total_gas_spent().max(result.tx_gas_used());
        if self.succeeds_with(spent)? {
            return Ok(spent);
        }
        // Each nested call holds back 1/64 of the gas, so the answer is usually just above what was spent.
        let (mut too_little, mut enough) = (spent, self.tx.gas_limit);
        let mut margin = spent / 63 + CALL_STIPEND;
        while enough - too_little > enough / 50 {
            let guess = too_little + margin.min((enough - too_little) / 2);
            *(if self.succeeds_with(guess)? { &mut enough } else { &mut too_little }) = guess;
            margin = margin.saturating_mul(2);
        }
        Ok(enough)
    }

    fn succeed(&self) -> Result<ExecutionResult, RpcError> {
        succeeded(self.run(self.tx.gas_limit)?)
    }

    fn succeeds_with(&self, gas_limit: u64) -> Result<bool, RpcError> {
        Ok(self.run(gas_limit)?.is_success())
    }

    fn run(&self, gas_limit: u64) -> Result<ExecutionResult, RpcError> {
        let tx = TxEnv { gas_limit, ..self.tx.clone() };
        let time_limit = self.allowance.saturating_sub(self.stopwatch.elapsed()).min(MAX_RUN_TIME);
        let (outcome, _) = evm::execute(self.state, &self.header, tx, Mode::Simulation, time_limit)?;
        outcome.map_err(RpcError::refused)
    }
}

fn succeeded(result: ExecutionResult) -> Result<ExecutionResult, RpcError> {
    match result {
        ExecutionResult::Revert { output, .. } => Err(RpcError::reverted(output)),
        ExecutionResult::Halt { reason, .. } => Err(RpcError::refused(format!("execution halted: {reason}"))),
        success => Ok(success),
    }
}
