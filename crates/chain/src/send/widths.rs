//! Refuses a call in which a contract would take an encrypted input in another width than it was made in.
//!
//! A contract reverts on such an input, or counts it as zero if it was compiled with the first release. Only its code
//! knows the width, so the call is simulated, and the width is read from the revert or from the executor's event.

use alloy_primitives::{Address, Bytes, Log, U256};
use alloy_sol_types::{SolError, SolEvent, sol};
use serde::Deserialize;
use serde_json::json;
use veilpay_cipher::input_width;
use veilpay_protocol::abi::Executor::ProgramRan;
use veilpay_protocol::{Operation, Program};

use super::{SendError, Tx};
use crate::{Rpc, RpcError, Tag};

const WORD: usize = 32;
const SELECTOR: usize = 4;

sol! {
    /// Of `Veil.sol`.
    error WrongWidth(uint8 made, uint8 taken);
}

#[derive(Deserialize)]
struct SimulatedBlock {
    calls: [SimulatedCall; 1],
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct SimulatedCall {
    return_data: Option<Bytes>,
    /// A call that reverts has none. The estimate of its gas, or its receipt, reports that.
    logs: Option<Vec<Log>>,
}

pub(super) async fn check(rpc: &Rpc, from: Address, tx: &Tx) -> Result<(), SendError> {
    // Anvil cannot simulate a creation. Apps are created by a call to the registry.
    if tx.has_known_widths || tx.to.is_create() || !may_hold_an_input(&tx.data) {
        return Ok(());
    }
    let request = json!({ "blockStateCalls": [{ "calls": [tx.to_json(from)] }] });
    let simulate = || rpc.read_state::<[SimulatedBlock; 1]>("eth_simulateV1", request.clone(), Tag::Head);
    let is_refused =
        |outcome: &Result<_, RpcError>| outcome.as_ref().is_err_and(RpcError::may_lack_the_method);
    let mut outcome = simulate().await;
    if is_refused(&outcome) {
        // An endpoint that has the head's state, and still refuses, does not serve the method.
        rpc.nonce(from, Tag::Head).await?;
        outcome = simulate().await;
        if is_refused(&outcome) {
            return Ok(());
        }
    }
    let [SimulatedBlock { calls: [call] }] = outcome?;
    if let Ok(WrongWidth { made, taken }) = WrongWidth::abi_decode(&call.return_data.unwrap_or_default()) {
        return Err(SendError::WrongWidth { made, taken });
    }
    let logs = call.logs.unwrap_or_default();
    let programs =
        logs.iter().filter_map(|log| Program::from_abi(ProgramRan::decode_log_data(log).ok()?).ok());
    for computation in programs.flat_map(|program| program.computations) {
        if let Operation::Input(input) = computation.operation
            && let Some(made) = input_width(input.bytes.len()).filter(|&made| made != input.limbs)
        {
            return Err(SendError::WrongWidth { made, taken: input.limbs });
        }
    }
    Ok(())
}

/// The ABI puts a length before each `bytes`. Each call that is nested in another shifts it by a selector.
fn may_hold_an_input(data: &[u8]) -> bool {
    let mut lengths =
        data.windows(WORD).step_by(SELECTOR).flat_map(|word| U256::from_be_slice(word).try_into());
    lengths.any(|length| input_width(length).is_some())
}
