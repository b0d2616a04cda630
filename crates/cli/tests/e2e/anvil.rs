//! The same payday on another EVM node, with nothing changed but the configuration.

use veilpay_chain::Rpc;
use veilpay_localnet::{Ledger, Options, Ports, ProcessGroup};

use crate::{
    payday,
    support::network::{TestNet, eventually, full_size, tool},
};

/// The first of anvil's well-known accounts.
const RICH_KEY: &str = "0xac0974bec39a17e36ba4a6b4d238ff944bacb478cbed5efcae784d7bf4f2ff80";

#[tokio::test(flavor = "multi_thread")]
async fn payday_passes_with_anvil_as_the_ledger() {
    let (dir, group, mut ports) =
        (tempfile::tempdir().unwrap(), ProcessGroup::new().unwrap(), Ports::new("anvil"));
    let address = ports.take().unwrap();
    let mut anvil = tool("anvil");
    // A block is final after two epochs, which makes the usual six blocks.
    anvil.args(["--block-time", "0.5", "--slots-in-an-epoch", "3", "--gas-limit", "2000000000"]);
    anvil.args(["--balance", "1000000000", "--quiet", "--port", &address.port().to_string()]);
    let _anvil = group.spawn(&mut anvil, &dir.path().join("anvil.log")).unwrap();
    let url = format!("http://{address}");
    eventually("anvil is up", async || Rpc::new(&url).unwrap().chain_id().await.ok()).await;

    let ledger = Ledger::External { url, funder: RICH_KEY.parse().unwrap() };
    let net = TestNet::start(Options { ledger, ..full_size() }).await;
    payday::play(&net).await;
}
