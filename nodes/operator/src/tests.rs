//! An operator that reaches no ledger. It takes streams all the same.

use std::{fs, net::TcpListener};

use tokio::time::sleep;
use veilpay_node::{identity_file, network_file};
use veilpay_protocol::{
    Address, B256, BlockId, Class, Committee, KeyNodeInfo, Network, OperatorInfo, Platform,
    stream::WantResults,
};
use veilpay_scheduler::{Archive, Computed};

use super::*;

/// Only a bound on a hang.
const PATIENCE: Duration = Duration::from_secs(60);

#[tokio::test(flavor = "multi_thread")]
async fn a_streams_read_that_fails_stops_the_operator_with_an_error_and_costs_no_store() {
    let folder = tempfile::tempdir().unwrap();
    let path = |name| folder.path().join(name);
    let address = identity_file::read_or_create(&path("identity.key")).unwrap().address();
    let key_node =
        KeyNodeInfo { address: Address::with_last_byte(1), sealing_key: B256::ZERO, url: String::new() };
    let mut network = Network {
        chain_id: 1,
        ledger: "http://127.0.0.1:1".into(),
        operators: Committee::new(1, vec![OperatorInfo { address, url: String::new() }]),
        key_nodes: Committee::new(1, vec![key_node]),
        ..Network::default()
    };
    network.contracts = Platform::derive(&network, Address::ZERO).contracts;
    network_file::write(&path("network.toml"), &network).unwrap();
    // While this port is held at one address, no other test is given it.
    let claim = TcpListener::bind("127.0.0.1:0").unwrap();
    let listen = format!("127.0.77.1:{}", claim.local_addr().unwrap().port());
    let files = "network = 'network.toml'\nidentity = 'identity.key'\ndata = 'data'";
    fs::write(path("node.toml"), format!("{files}\nlisten = '{listen}'")).unwrap();
    let ctx = Context::load(&path("node.toml"), "operator").unwrap();
    let (integrity, handle) = (Integrity::new(&ctx.data_dir.join("store")), Handle(B256::repeat_byte(1)));
    let mut store = Store::open(&integrity, &network.label()).unwrap();
    store.put(
        BlockId { number: 1, hash: B256::ZERO }.into(),
        false,
        &Computed { handle, ciphertext: Bytes::new() },
    );
    store.close();
    store.run().unwrap();
    drop(store);
    let log = ctx.data_dir.join("values/loose/0");

    let shutdown = ctx.shutdown.clone();
    tokio::spawn(async move {
        let operator = Peer::new(format!("http://{listen}"));
        let (outbox, _inbox) = loop {
            match operator.subscribe::<WantResults>(Class::Covered).await {
                Ok(stream) => break stream,
                Err(_) => sleep(KEY_POLL).await,
            }
        };
        fs::write(log, "").unwrap();
        outbox.send(WantResults { add: vec![vec![handle]], ..WantResults::default() }).await;
        sleep(PATIENCE).await;
        shutdown.cancel();
    });
    let error = run_on_store(ctx, &integrity).await.expect_err("it carried on");
    assert_eq!(error.to_string(), "cannot read the store");
    assert!(integrity.is_whole() && !integrity.is_marked());
}

#[test]
fn a_move_that_waits_for_the_ledger_ends_with_an_error_and_no_panic_when_the_runtime_does() {
    let dir = tempfile::tempdir().unwrap();
    let archive = concat!(env!("CARGO_MANIFEST_DIR"), "/../../testing/frozen/b170554/anvil.tar.xz");
    assert!(
        std::process::Command::new("tar")
            .args(["-xf", archive])
            .current_dir(&dir)
            .status()
            .unwrap()
            .success()
    );
    let mut network = network_file::read_of_any_release(&dir.path().join(".veilpay/network.toml")).unwrap();
    network.contracts.founding.get_or_insert_default().since = 2_000;
    let integrity = Integrity::new(&dir.path().join(".veilpay/operator-00/data/store"));
    let silent_ledger = TcpListener::bind("127.0.0.1:0").unwrap();

    let runtime = tokio::runtime::Runtime::new().unwrap();
    let entered = runtime.enter();
    let rpc = Rpc::new(format!("http://{}", silent_ledger.local_addr().unwrap())).unwrap();
    let mut opening = std::pin::pin!(open_store(integrity, &network, rpc, None));
    assert!(futures::FutureExt::now_or_never(&mut opening).is_none());
    let _call = silent_ledger.accept().unwrap();
    drop(entered);
    runtime.shutdown_background();
    let error = futures::executor::block_on(opening).err().unwrap();
    assert!(error.downcast_ref::<tokio::task::JoinError>().unwrap().is_cancelled(), "{error}");
}
