//! What a gateway that restarts learns of earlier payments.

use veilpay_chain::Tag;
use veilpay_localnet::{NodeId, Options};
use veilpay_node::http;

use crate::support::{
    firm::TestFirm,
    network::{PATIENCE, TestNet, eventually},
};

#[tokio::test(flavor = "multi_thread")]
async fn a_payslip_from_before_a_gateways_first_blocks_is_still_served_as_one() {
    let net = TestNet::start(Options { gateways: 1, block_ms: 100, ..Options::small() }).await;
    let mut firm = TestFirm::found(&net).await;
    firm.pay_and_check(1).await;
    let (worker, gateway) = (firm.people[0].identity.clone(), NodeId::gateway(0));
    let net_pay = [firm.people[0].net_pay().await];
    let finalized = async || net.rpc().header(Tag::Finalized).await.unwrap().number;
    let paid_by = finalized().await;
    net.kill(gateway);
    eventually("the payment is old", async || (finalized().await > paid_by + 128).then_some(())).await;
    net.start(gateway).unwrap();
    net.wait_ready(gateway).await.unwrap();

    let url = net.plan().node(gateway).direct_url() + "/metrics";
    eventually("key nodes are asked for it as a payslip", async || {
        firm.client.decrypt(&worker, &net_pay).timeout(PATIENCE).await.unwrap();
        let metrics = http::client().get(&url).send().await.ok()?.text().await.ok()?;
        let is_of_payslips =
            |line: &&str| line.starts_with("veilpay_gateway_asks_total") && line.contains("awaited");
        metrics.lines().filter(is_of_payslips).any(|line| !line.ends_with(" 0")).then_some(())
    })
    .await;
}
