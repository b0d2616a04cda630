//! Finds out, before anything is deployed, whether a chain can host Veilpay.

use std::time::Duration;

use alloy_primitives::{Bytes, U256, bytes};
use serde_json::json;

use crate::{Rpc, RpcError, Tag};

/// A constructor that reads transient storage, and returns `block.number`.
const PROBE: Bytes = bytes!("5f5c50435f5260205ff3");
/// Longer than a node takes to seal a block. Meanwhile anvil runs a call at its head with the next block's number.
const SEALING: Duration = Duration::from_secs(1);
/// A firm's approval lasts four days at most, and may wait for finality eight times.
const SLOWEST_FINALITY_S: u64 = 12 * 3_600;

/// What a ledger lacks.
#[derive(Clone, Debug, thiserror::Error)]
#[error("this ledger cannot host Veilpay, which needs {need}: {found}")]
pub struct Unfit {
    need: &'static str,
    found: String,
}

/// Fails only on the ledger's own word. One that is down or busy passes, and fails whatever is tried next.
pub async fn check_fitness(rpc: &Rpc) -> Result<(), Unfit> {
    let judge = |need, error: RpcError| match error.is_transient() {
        true => Ok(()),
        false => Err(Unfit { need, found: error.to_string() }),
    };
    let Ok(head) = rpc.header(Tag::Head).await else { return Ok(()) };
    if let Err(error) = rpc.header(Tag::Finalized).await {
        return judge("the `finalized` tag", error);
    }
    if let Ok(seconds) = rpc.finality_s().await
        && seconds > SLOWEST_FINALITY_S
    {
        let found = format!("they take {} hours", seconds.div_ceil(3_600));
        return Err(Unfit { need: "blocks to be final within 12 hours", found });
    }
    let probe = || rpc.read_state::<U256>("eth_call", json!({ "data": PROBE }), head.tag());
    let mut height = probe().await;
    if height.as_ref().is_ok_and(|number| *number != U256::from(head.number)) {
        tokio::time::sleep(SEALING).await;
        height = probe().await;
    }
    match height {
        Ok(number) if number == U256::from(head.number) => Ok(()),
        // As on Arbitrum. Contracts store it as the height at which clients then look for their logs.
        Ok(number) => Err(Unfit {
            need: "contracts to see the chain's own height",
            found: format!("in block {}, `block.number` is {number}", head.number),
        }),
        Err(error) => judge("Cancun's EVM, and calls at a block's hash", error),
    }
}
