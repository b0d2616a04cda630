//! What a node accepts and refuses when it starts.

use std::{fs, os::unix::fs::PermissionsExt, path::PathBuf, time::Duration};

use axum::{Extension, Router, routing::get};
use futures::FutureExt;
use serde::Deserialize;
use tempfile::TempDir;
use veilpay_node::{Context, Meter, http, identity_file, network_file};
use veilpay_protocol::{
    Address, Committee, Credential, Identity, KeyNodeInfo, Network, OperatorInfo, Platform,
};

const CONFIG: &str = r#"
    network = "network.toml"
    identity = "identity.key"
    data = "data"
    listen = "127.0.0.1:0"
"#;

struct Folder(TempDir);

impl Folder {
    fn new() -> Self {
        let folder = Self(tempfile::tempdir().unwrap());
        let (address, url) = (Address::with_last_byte, String::new);
        let mut network = Network {
            chain_id: 1,
            ledger: "http://shared".into(),
            operators: Committee::new(1, vec![OperatorInfo { address: address(1), url: url() }]),
            key_nodes: Committee::new(
                1,
                vec![KeyNodeInfo { address: address(2), sealing_key: Default::default(), url: url() }],
            ),
            ..Network::default()
        };
        network.contracts = Platform::derive(&network, Address::ZERO).contracts;
        network_file::write(&folder.path("network.toml"), &network).unwrap();
        identity_file::read_or_create(&folder.path("identity.key")).unwrap();
        folder
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn configure(&self, more: &str) {
        fs::write(self.path("node.toml"), format!("{CONFIG}{more}")).unwrap();
    }

    fn load(&self, more: &str) -> Result<Context, String> {
        self.configure(more);
        Context::load(&self.path("node.toml"), "operator").map_err(|error| format!("{error:#}"))
    }
}

#[test]
fn a_partys_own_ledger_endpoint_replaces_the_shared_one() {
    let folder = Folder::new();
    assert_eq!(folder.load("").unwrap().ledger_url, "http://shared");
    assert_eq!(folder.load("ledger = 'http://mine'").unwrap().ledger_url, "http://mine");
}

#[test]
fn a_misspelt_setting_is_an_error_not_a_default() {
    let folder = Folder::new();
    for (more, name) in [("legder = 'x'", "legder"), ("[gateway]", "gateway"), ("[limits]\nbody = 1", "body")]
    {
        assert!(folder.load(more).err().unwrap().contains(&format!("`{name}`")), "{more}");
    }
}

#[test]
fn settings_are_read_anew_each_time() {
    #[derive(Deserialize)]
    struct Settings {
        slots: u8,
    }
    let folder = Folder::new();
    let node = folder.load("[operator]\nslots = 1").unwrap();
    folder.configure("[operator]\nslots = 2");
    assert_eq!(node.settings::<Settings>().unwrap().slots, 2);
}

#[test]
fn a_key_is_never_replaced_and_never_used_if_others_can_read_it() {
    let folder = Folder::new();
    let key = folder.path("identity.key");
    let identity = identity_file::read(&key).unwrap();
    assert_eq!(identity_file::read_or_create(&key).unwrap().address(), identity.address());
    assert!(identity_file::write(&key, &identity).is_err());

    fs::set_permissions(&key, PermissionsExt::from_mode(0o640)).unwrap();
    assert!(folder.load("").err().unwrap().contains("chmod 600"));
}

#[test]
fn one_node_at_a_time_uses_a_data_folder() {
    let folder = Folder::new();
    let first = folder.load("").unwrap();
    assert!(folder.load("").err().unwrap().contains("another process is using"));
    drop(first);
    folder.load("").unwrap();
}

#[tokio::test]
async fn an_alarm_stops_the_server_and_keeps_its_first_reason() {
    let folder = Folder::new();
    let node = folder.load("").unwrap();
    node.set_serving(true);
    let raise = async {
        tokio::time::sleep(Duration::from_millis(10)).await;
        node.halt("the cause");
        node.halt("a consequence");
    };
    let (served, ()) = tokio::join!(node.serve(Router::new()), raise);
    served.unwrap();
    assert_eq!(node.alarm().unwrap().0, "the cause");
    assert!(!node.is_ready());
}

#[tokio::test]
async fn the_data_folder_of_another_network_is_refused_but_a_damaged_name_is_not() {
    let folder = Folder::new();
    let serve = async || {
        let context = folder.load("").unwrap();
        context.shutdown.cancel();
        context.serve(Router::new()).await.unwrap();
    };
    serve().await;
    let own = Network::clone(&folder.load("").unwrap().network);
    let name = fs::read(folder.path("data/network")).unwrap();
    let other =
        Network { contracts: Platform::derive(&own, Address::repeat_byte(1)).contracts, ..own.clone() };
    let use_network = |network: &Network| {
        fs::remove_file(folder.path("network.toml")).unwrap();
        network_file::write(&folder.path("network.toml"), network).unwrap();
        folder.load("").map(drop)
    };
    assert!(use_network(&other).unwrap_err().contains("belongs to another network"));
    use_network(&Network { ledger: "http://moved".into(), ..own.clone() }).unwrap();

    fs::write(folder.path("data/network"), [b"x", &name[1..]].concat()).unwrap();
    use_network(&own).unwrap();
    serve().await;
    assert_eq!(fs::read(folder.path("data/network")).unwrap(), name);
}

#[tokio::test]
async fn a_strangers_call_for_health_on_a_connection_that_a_seat_used_is_not_charged_to_the_seat() {
    const ROOM_BYTES: usize = 4 << 20;
    let folder = Folder::new();
    let (seat, mut network) =
        (Identity::from_secret(&[1; 32]).unwrap(), (*folder.load("").unwrap().network).clone());
    network.operators[0].address = seat.address();
    network.contracts = Platform::derive(&network, Address::ZERO).contracts;
    fs::remove_file(folder.path("network.toml")).unwrap();
    network_file::write(&folder.path("network.toml"), &network).unwrap();
    let address = std::net::TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    let config = CONFIG.replace("127.0.0.1:0", &address.to_string());
    fs::write(folder.path("node.toml"), format!("{config}[limits]\nbuffered_bytes = {ROOM_BYTES}")).unwrap();
    let node = Context::load(&folder.path("node.toml"), "operator").unwrap();
    let expiry = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() + 3_600;
    let credential = Credential::sign(&network, &seat, node.identity.address(), expiry).to_string();

    let (meters, mut seen) = tokio::sync::mpsc::unbounded_channel();
    let report = async move |Extension(meter): Extension<Meter>| meters.send(meter).unwrap();
    tokio::spawn(async move { node.serve(Router::new().route("/", get(report))).await });
    let (own, proxy) = (http::multiplexed_client(), http::multiplexed_client());
    let seat_calls = |client: &reqwest::Client| {
        client.get(format!("http://{address}/")).header("authorization", &credential).send()
    };
    while seat_calls(&proxy).await.is_err() {}
    let shared = seen.recv().await.unwrap();
    seat_calls(&own).await.unwrap();
    proxy.get(format!("http://{address}/healthz")).send().await.unwrap();

    let mut unread_replies = shared.hold();
    assert!(unread_replies.take(ROOM_BYTES));
    assert_eq!(seat_calls(&own).await.unwrap().status(), 200);
    assert!(shared.cut_off().now_or_never().is_some(), "the stranger's replies count as the seat's");
}
