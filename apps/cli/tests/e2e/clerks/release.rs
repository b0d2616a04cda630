//! New code for a running network, as docs/upgrading.md describes it.

use futures::future::join_all;
use veilpay_localnet::{NodeId, release};
use veilpay_protocol::Address;

use super::{Desk, assert_shows};
use crate::support::{command::veilpay, network::eventually};

#[tokio::test(flavor = "multi_thread")]
async fn a_firm_and_its_token_go_on_under_new_code_and_only_this_programs_code_is_approved() {
    let (desk, _) = Desk::backed().await;
    let (rpc, network) = (desk.net.rpc(), desk.net.network());
    let run = async |line: String| {
        veilpay(desk.net.plan().dir(), &format!("{line} --network network.toml --json")).await
    };
    let approve = async |node: usize, factory: Address| {
        run(format!("committee release {factory} --key {}/identity.key", NodeId::key(node))).await
    };
    let before = async {
        for line in ["fund 10000", "hire staff.csv", "pay pay.csv --period 2027-01 --hold"] {
            desk.boss(line).await.succeeded();
        }
    };
    let ((), deployed) = tokio::join!(before, run("network deploy-code --key funder.key".into()));
    let (old, new) =
        (network.contracts.factory, deployed.json()["release"].as_str().unwrap().parse().unwrap());

    for slip in [Address::repeat_byte(7), network.contracts.committees] {
        approve(0, slip).await.failed(3, "is not this program's code");
    }
    assert_eq!(approve(0, old).await.json()["state"], "done");
    join_all([0, 1].map(async |node| assert_eq!(approve(node, new).await.json()["state"], "approved"))).await;
    assert_eq!(approve(2, new).await.json()["state"], "under_way");
    let is_running = async |factory| release::is_running(rpc, network, factory).await.unwrap();
    eventually("the new code runs", async || is_running(new).await.then_some(())).await;
    assert!(!is_running(old).await);
    assert_eq!(approve(3, new).await.json()["state"], "done");

    // Its committees deal new shares and check the funding, its firm pays, and its token takes the money.
    desk.net.replace(&[]).await.unwrap();
    desk.boss("release").await.succeeded();
    assert_eq!(desk.run("ann", "collect").await.json()["collected"], "3060.00");
    assert_shows(&desk.tokens("ann").await, &[("/balance", "3060.00")]);
}
