//! What nodes do when the one thing that they trust, the ledger's finality, fails.

use std::fs;

use veilpay_localnet::{NodeId, Options, Role};

use crate::support::network::{TestNet, eventually};

#[tokio::test(flavor = "multi_thread")]
async fn a_ledger_that_rewrites_finalized_blocks_halts_every_node_with_an_alarm() {
    let net = TestNet::start(Options::small()).await;
    // With no other replica to restore from, it starts a different chain under the same name.
    net.wipe(NodeId::LEDGER).unwrap();
    net.start(NodeId::LEDGER).unwrap();

    for node in net.plan().nodes().filter(|node| node.id.role != Role::Ledger) {
        let status = eventually(&format!("{} halts", node.id), async || net.exit_status(node.id)).await;
        let log = fs::read_to_string(node.log_file()).unwrap();
        assert_eq!(status.code(), Some(7), "{log}");
        assert!(log.contains(r#""alarm":true"#), "{log}");
    }
}
