//! The second release let a worker draw and name a spare, and kept no secret for its references.

use std::sync::Arc;

use serde_json::Value;
use veilpay_chain::{Sender, Tx, Watcher};
use veilpay_node::identity_file;
use veilpay_payroll_client::abi::Contract::setKeysCall;

use super::Thawed;
use crate::support::command::veilpay;

#[tokio::test(flavor = "multi_thread")]
async fn a_spare_does_not_draw_again_what_a_key_of_that_release_drew() {
    let thawed = Thawed::<Value>::of_release("4cd33282", "founded");
    let (client, firm) = (thawed.up("").await, thawed.expected["firms"]["boss"].as_str().unwrap());
    let [bo, spare] =
        ["bo.key", "spare.key"].map(|it| identity_file::read_or_create(&thawed.dir().join(it)).unwrap());
    let (account, recovery) = (bo.address(), spare.address());
    veilpay(thawed.dir(), &format!("fund {account} {recovery}")).await.succeeded();
    let watcher = Watcher::start(client.rpc().clone()).await.unwrap();
    let naming = setKeysCall { account, reader: account, recovery, consent: Default::default() };
    let sender = Sender::new(&watcher, Arc::new(bo));
    sender.send(Tx::call(firm.parse().unwrap(), &naming)).await.unwrap().finalized().await.unwrap();

    let run =
        async |line: &str| veilpay(thawed.dir(), &format!("{line} --payroll {firm} --key spare.key")).await;
    run(&format!("recovery use {account}")).await.succeeded();
    let refused = run("advance 120 --reference bike").await;
    let unused = refused.stderr.split_whitespace().find(|it| it.starts_with("page-")).unwrap().to_owned();
    refused.failed(4, "may have drawn this already");
    for when in ["now", "before"] {
        assert_eq!(run(&format!("advance 5 --reference {unused} --json")).await.json()["when"], when);
    }

    for line in ["release", "pay boss-2025-03.csv --period 2025-03 --yes"] {
        veilpay(thawed.dir(), &format!("payroll {line} --payroll {firm} --key boss.key")).await.succeeded();
    }
    run("advance 120 --reference bike").await.failed(4, "may have drawn this already");
}
