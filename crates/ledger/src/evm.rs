//! The rules of execution: Ethereum's Osaka, with far more gas and a base fee that never moves.

use alloy_consensus::Header;
use alloy_primitives::U256;
use revm::context::result::{EVMError, InvalidTransaction, ResultAndState};
use revm::context::{BlockEnv, CfgEnv, TxEnv};
use revm::database_interface::WrapDatabaseRef;
use revm::primitives::hardfork::SpecId;
use revm::{Context, ExecuteEvm, MainBuilder, MainContext};

use crate::state::State;
use crate::store::StoreError;

pub const SPEC: SpecId = SpecId::OSAKA;
pub const BASE_FEE_WEI: u64 = 1_000;
pub const BLOCK_GAS: u64 = 2_000_000_000;
pub const MAX_TRANSACTION_GAS: u64 = 1_000_000_000;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Mode {
    Transaction,
    /// `eth_call`: anyone may pose as any account, with any nonce, and pay nothing.
    Simulation,
}

/// The inner error means that the transaction cannot be in a block here; a revert is a result.
pub fn execute(
    state: State<'_>,
    header: &Header,
    tx: TxEnv,
    mode: Mode,
) -> Result<Result<ResultAndState, InvalidTransaction>, StoreError> {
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
    match context.build_mainnet().transact(tx) {
        Ok(outcome) => Ok(Ok(outcome)),
        Err(EVMError::Transaction(invalid)) => Ok(Err(invalid)),
        Err(EVMError::Database(error)) => Err(error),
        Err(other) => Ok(Err(InvalidTransaction::Str(other.to_string().into()))),
    }
}
