//! The same payday on another EVM node, with nothing changed but the configuration.

use serde_json::{Value, json};
use veilpay_chain::Rpc;
use veilpay_localnet::{Ledger, Options, Ports, ProcessGroup};
use veilpay_protocol::Network;

use crate::{
    employer::Office,
    impostors::assert_everyone_refuses,
    payday,
    support::network::{TestNet, eventually, full_size, tool},
};

/// The first of anvil's well-known accounts.
const RICH_KEY: &str = "0xac0974bec39a17e36ba4a6b4d238ff944bacb478cbed5efcae784d7bf4f2ff80";

pub async fn on_anvil(options: Options, rules: &[&str], test: impl AsyncFnOnce(TestNet)) {
    let (dir, group, mut ports) =
        (tempfile::tempdir().unwrap(), ProcessGroup::new().unwrap(), Ports::new("anvil"));
    let address = ports.take().unwrap();
    let mut anvil = tool("anvil");
    // A block is final after two epochs, which makes the usual six blocks.
    anvil.args(["--block-time", "0.5", "--slots-in-an-epoch", "3"]);
    if !rules.contains(&"--gas-limit") {
        anvil.args(["--gas-limit", "2000000000"]);
    }
    anvil.args(["--balance", "1000000000", "--quiet", "--port", &address.port().to_string()]);
    let _anvil = group.spawn(anvil.args(rules), &dir.path().join("anvil.log")).unwrap();
    let url = format!("http://{address}");
    eventually("anvil is up", async || Rpc::new(&url).unwrap().chain_id().await.ok()).await;

    let ledger = Ledger::External { url, funder: RICH_KEY.parse().unwrap() };
    test(TestNet::start(Options { ledger, ..options }).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn payday_passes_with_anvil_as_the_ledger() {
    on_anvil(full_size(), &[], async |net| drop(payday::play(&net).await)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_firm_of_sixty_needs_no_option_under_ethereums_cap_on_a_transactions_gas() {
    on_anvil(Options::small(), &["--hardfork", "osaka", "--enable-tx-gas-limit"], async |net| {
        let office = Office::on(net).await;
        office.hire_many(60).await;
        let taxman = office.party("taxman");
        for command in [
            "pay all.csv --run 1 --period 2027-01",
            &format!("grant-tax {taxman} all.csv"),
            &format!("revoke {taxman}"),
        ] {
            office.run("boss", &format!("payroll {command}")).await.succeeded();
        }
    })
    .await;
}

/// As a genesis file can, too.
#[tokio::test(flavor = "multi_thread")]
async fn code_that_a_ledger_put_at_the_right_address_is_refused() {
    on_anvil(Options::small(), &[], async |net| {
        let executor = net.network().contracts.executor;
        let code: String = net.rpc().request("eth_getCode", json!([executor, "latest"])).await.unwrap();
        let set_code = net.rpc().request_optional::<Value>("anvil_setCode", json!([executor, code + "00"]));
        set_code.await.unwrap();
        assert_everyone_refuses(&net, Network::clone(net.network()), "does not have this release's code")
            .await;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_true_refusal_stays_one_on_anvil() {
    on_anvil(Options::small(), &[], async |net| {
        let office = Office::on(net).await;
        let (ann, taxman) = (office.party("ann"), office.party("taxman"));
        office.write("staff.csv", format!("address,salary,limit\n{ann},2000,800\n"));
        office.run("boss", "payroll hire staff.csv").await.succeeded();
        office.run("ann", "advance 900").await.failed(4, "can still be drawn");
        office.run("taxman", "advance 1").await.failed(4, "this firm");
        office.run("boss", &format!("payroll dismiss {taxman}")).await.failed(4, "this firm");
        office.run("boss", "payroll year 2030").await.failed(4, "the contract refused");
    })
    .await;
}
