//! The rules of execution: Ethereum's Osaka, with far more gas and a base fee that never moves.

mod meter;

use std::time::Duration;

use alloy_consensus::Header;
use alloy_primitives::{Log, U256};
use revm::context::result::{EVMError, ExecutionResult, InvalidTransaction};
use revm::context::{BlockEnv, CfgEnv, TxEnv};
use revm::database_interface::WrapDatabaseRef;
use revm::handler::Handler;
use revm::state::EvmState;
use revm::{Context, ExecuteEvm, MainBuilder, MainContext};

pub use meter::Stopwatch;

use crate::limits::{BASE_FEE_WEI, MAX_LOG_BYTES, MAX_TRANSACTION_GAS, SPEC};
use crate::restore::lost_code;
use crate::state::State;
use crate::store::StoreError;
use crate::transaction::Rejection;
use meter::Meter;

/// What a receipt needs for a log besides its topics and data.
const LOG_OVERHEAD_BYTES: usize = 32;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Mode {
    Transaction,
    /// For one that was stopped and must pay all the same: it is out of gas before its first instruction.
    Forfeit,
    /// `eth_call`: anyone may pose as any account, with any nonce, and pay nothing.
    Simulation,
}

/// Why a transaction cannot be in a block here. A revert is a result, and not one of these.
#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error(transparent)]
    Invalid(InvalidTransaction),
    #[error("{}", Rejection::TooSlow)]
    OutOfTime,
    #[error("{}", Rejection::TooManyLogs)]
    TooManyLogs,
}

/// With every account and slot that it read, even if it failed, and what it made of them.
pub type Execution = (Result<ExecutionResult, Failure>, EvmState);

pub fn execute(
    state: State<'_>,
    header: &Header,
    tx: TxEnv,
    mode: Mode,
    time_limit: Duration,
) -> Result<Execution, StoreError> {
    match lost_code::execute(state, header, &tx, mode, time_limit)? {
        Some(execution) => Ok(execution),
        None => run(state, header, tx, mode, time_limit),
    }
}

/// By Ethereum's rules alone.
pub fn run(
    state: State<'_>,
    header: &Header,
    tx: TxEnv,
    mode: Mode,
    time_limit: Duration,
) -> Result<Execution, StoreError> {
    let state = state.for_sender(tx.caller);
    let simulated = mode == Mode::Simulation;
    let mut cfg = CfgEnv::new_with_spec(SPEC).with_chain_id(state.chain_id());
    cfg.tx_gas_limit_cap = Some(MAX_TRANSACTION_GAS);
    cfg.disable_nonce_check = simulated;
    cfg.disable_eip3607 = simulated;
    cfg.disable_base_fee = simulated;

    let block = BlockEnv {
        number: U256::from(header.number),
        beneficiary: header.beneficiary,
        timestamp: U256::from(header.timestamp),
        gas_limit: header.gas_limit,
        basefee: if simulated && tx.gas_price == 0 { 0 } else { BASE_FEE_WEI },
        prevrandao: Some(header.mix_hash),
        ..BlockEnv::default()
    };
    let context = Context::mainnet().with_db(WrapDatabaseRef(state)).with_cfg(cfg).with_block(block);
    let (mut evm, mut meter) = (context.with_tx(tx).build_mainnet(), Meter::new(time_limit, mode));
    let result = match meter.run(&mut evm) {
        Ok(result) if result.is_success() && size_bytes(result.logs()) > MAX_LOG_BYTES => {
            Err(Failure::TooManyLogs)
        }
        Ok(result) => Ok(result),
        Err(_) if meter.overran() => Err(Failure::OutOfTime),
        Err(EVMError::Transaction(invalid)) => Err(Failure::Invalid(invalid)),
        Err(EVMError::Database(error)) => return Err(error),
        Err(other) => Err(Failure::Invalid(InvalidTransaction::Str(other.to_string().into()))),
    };
    Ok((result, evm.finalize()))
}

fn size_bytes(logs: &[Log]) -> usize {
    logs.iter().map(|log| LOG_OVERHEAD_BYTES + 32 * log.topics().len() + log.data.data.len()).sum()
}
