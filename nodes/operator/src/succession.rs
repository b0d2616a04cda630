//! On a network that began with an executor that cannot change, says that this operator follows the second one.
//!
//! That is created once a quorum have, so that no checkpoint can leave its work out. See `Succession.sol`.

use std::{convert::Infallible, future::pending, time::Duration};

use alloy_primitives::keccak256;
use anyhow::Result;
use tokio::time::{sleep, timeout};
use veilpay_chain::{Sender, Tag, Tx};
use veilpay_protocol::abi::{Releases::codeOfCall, Succession};
use veilpay_protocol::{Platform, code_name};

use crate::Operator;

const POLL: Duration = Duration::from_secs(1);
/// Then it looks again, and says it once more if that is still needed.
const PATIENCE: Duration = Duration::from_secs(60);
/// Whoever happens to complete the quorum pays for both contracts.
const GAS: u64 = 3_000_000;

/// It never ends, since a reorganization or a restore can take the second executor away again.
pub async fn run(operator: &Operator, sender: &Sender) -> Infallible {
    if operator.ctx.network.contracts.second.is_none() {
        return pending().await;
    }
    loop {
        if let Ok(Err(error)) = timeout(PATIENCE, follow(operator, sender)).await {
            tracing::warn!("cannot say that it follows the second executor: {error:#}");
        }
        sleep(POLL).await;
    }
}

async fn follow(operator: &Operator, sender: &Sender) -> Result<()> {
    let (rpc, network) = (&operator.rpc, &operator.ctx.network);
    let (committees, setup) = (network.contracts.committees, Platform::second_setup(network));
    let calls = ["succession", "second executor"].map(|name| codeOfCall { name: code_name(name) });
    // Others report a ledger that is down.
    let Ok(found) = rpc.call_each(network.contracts.releases, &calls, Tag::Head).await else { return Ok(()) };
    let &[succession, second] = &found[..] else { return Ok(()) };
    if succession.is_zero() || !second.is_zero() || operator.status.lock().is_standby {
        return Ok(());
    }
    let said = Succession::followsCall { committees, operator: sender.address() };
    if rpc.call(succession, &said, Tag::Head).await? != keccak256(&setup) {
        let call = Succession::followCall { committees, setup };
        sender.send(Tx::call(succession, &call).gas(GAS)).await?.included().await?;
    }
    Ok(())
}
