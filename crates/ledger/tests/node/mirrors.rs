//! A producer with two mirrors keeps all that it called final, whichever one disk is lost.

use std::net::SocketAddr;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};
use tokio::time::sleep;
use veilpay_ledger::Args;

use crate::harness::*;
use crate::witness::Witness;

const PRODUCER: usize = 0;
/// Long enough for many ticks, when a test has to see that nothing happens.
const A_WHILE: Duration = Duration::from_millis(700);

struct Network {
    processes: [Option<Process>; 3],
    site: Site,
    addrs: [SocketAddr; 3],
    control: SocketAddr,
    clients: [Client; 3],
}

impl Network {
    async fn new() -> Self {
        let addrs = [(); 3].map(|()| free_addr());
        let (site, control, clients) = (Site::new(), free_addr(), addrs.map(Client::new));
        let mut network = Self { processes: Default::default(), site, addrs, control, clients };
        (0..3).for_each(|node| network.start(node));
        for client in &network.clients {
            client.ready().await;
        }
        network
    }

    fn start(&mut self, node: usize) {
        let [producer, first, second] = self.clients.clone().map(|client| client.url);
        let flags = match node {
            PRODUCER => format!("--mirror {first} --mirror {second} --control {}", self.control),
            _ => format!("--follow {producer}"),
        };
        let flags: Vec<_> = flags.split(' ').map(String::from).collect();
        self.processes[node] = Some(self.site.spawn(&node.to_string(), self.addrs[node], &flags));
    }

    fn kill(&mut self, node: usize) {
        self.processes[node] = None;
    }

    fn wipe(&mut self, node: usize) {
        self.kill(node);
        std::fs::remove_dir_all(self.site.path(&node.to_string())).unwrap();
    }
}

#[tokio::test]
async fn finality_survives_killed_wiped_and_rewound_nodes_under_load_and_reorganizations() {
    let mut network = Network::new().await;
    let mut witness = Witness::start(&network.clients);
    witness.reorganize(Client::new(network.control));
    witness.see_progress(5).await;
    for node in 0..3 {
        network.kill(node);
        copy_folder(&network.site.path(&node.to_string()), &network.site.path(&format!("old{node}")));
        network.start(node);
    }

    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for (round, node) in (0..18).zip([PRODUCER, 1, PRODUCER, 2].into_iter().cycle()) {
        // One disk at a time: the last victim has its copy back before the next loses its own.
        for client in &network.clients {
            client.ready().await;
        }
        witness.see_progress(DEPTH + 2).await;
        sleep(Duration::from_millis(rng.gen_range(0..60))).await;
        match round % 3 {
            0 => network.wipe(node),
            1 => {
                network.wipe(node);
                copy_folder(&network.site.path(&format!("old{node}")), &network.site.path(&node.to_string()));
            }
            _ => network.kill(node),
        }
        network.start(node);
    }
    witness.see_progress(DEPTH).await;
    witness.check(&network.clients).await;
}

#[tokio::test]
async fn one_mirror_is_enough_for_finality_and_none_is_not() {
    let mut network = Network::new().await;
    let producer = network.clients[PRODUCER].clone();
    network.kill(1);
    producer.reach("finalized", producer.height("latest").await + DEPTH).await;

    network.kill(2);
    let last_mirrored = producer.height("latest").await;
    sleep(A_WHILE).await;
    assert!(producer.height("finalized").await <= last_mirrored + 1 - DEPTH);
    assert!(producer.height("latest").await <= last_mirrored + DEPTH);

    network.start(1);
    producer.reach("finalized", last_mirrored + DEPTH).await;
}

#[tokio::test]
async fn a_wiped_producer_waits_for_the_mirror_that_alone_has_the_newest_blocks() {
    let mut network = Network::new().await;
    let producer = network.clients[PRODUCER].clone();
    network.kill(1);
    let receipt = producer.included(producer.send(Wallet(0).count(0)).await).await;
    producer.reach("finalized", receipt.block_number.unwrap()).await;
    network.kill(2);
    network.wipe(PRODUCER);

    network.start(1);
    network.start(PRODUCER);
    eventually("the port to open", async || producer.get("/healthz").await).await;
    sleep(A_WHILE).await;
    for client in &network.clients[..2] {
        assert!(client.error("eth_blockNumber", json!([])).await.is_string(), "it answered too early");
    }
    network.start(2);
    for client in &network.clients {
        client.ready().await;
        client.reach("finalized", receipt.block_number.unwrap()).await;
        assert_eq!(client.receipt(receipt.transaction_hash).await.as_ref(), Some(&receipt));
    }
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_wiped_mirror_does_not_take_an_unwritten_forks_ancestor_for_the_head() {
    let (site, [addr, mirror_addr, control]) = (Site::new(), [(); 3].map(|()| free_addr()));
    let (producer, mirror) = (Client::new(addr), Client::new(mirror_addr));
    let ticking = site.spawn("producer", addr, &[]);
    producer.ready().await;
    producer.reach("finalized", 2 * DEPTH).await;
    drop(ticking);
    let flags = ["--block-ms", "3600000", "--control", &control.to_string()].map(String::from);
    let still = site.spawn_limitable("producer", addr, &flags);
    let follow = ["--follow".into(), producer.url.clone()];
    let before = site.spawn("mirror", mirror_addr, &follow);
    mirror.ready().await;
    let finalized = mirror.height("finalized").await;
    drop(before);

    still.limit_files(Some(0));
    Client::new(control).call::<Value>("ledger_reorg", json!([DEPTH, "replay", 0])).await;
    let _after = site.spawn("wiped", mirror_addr, &follow);
    eventually("the port to open", async || mirror.get("/healthz").await).await;
    sleep(A_WHILE).await;
    assert!(mirror.error("eth_blockNumber", json!([])).await.is_string(), "it answered too early");

    still.limit_files(None);
    mirror.ready().await;
    assert_eq!(mirror.height("finalized").await, finalized);
}

#[tokio::test]
async fn a_mirror_forwards_transactions_and_their_refusals() {
    let network = Network::new().await;
    let mirror = &network.clients[1];
    let hash = mirror.send(Wallet(0).count(0)).await;
    assert_eq!(mirror.nonce(Wallet(0), "pending").await, 1);
    mirror.included(hash).await;
    let refusal = mirror.error("eth_sendRawTransaction", json!([Wallet(WALLETS).count(0)])).await;
    assert!(refusal["message"].as_str().unwrap().contains("insufficient funds"));
}

#[tokio::test]
async fn a_mirror_halts_rather_than_follow_a_producer_that_lost_final_blocks() {
    let site = Site::new();
    let (first, client) = site.start(10).await;
    let follow = |url: String| Args { follow: Some(url.parse().unwrap()), ..site.args("mirror", 10) };
    let (mirror, mirror_client) = start(follow(first.url())).await;
    let number = client.included(client.send(Wallet(0).count(0)).await).await.block_number.unwrap();
    mirror.ready().await.unwrap();
    mirror_client.reach("finalized", number).await;
    mirror.stop().await.unwrap();

    let (amnesiac, _) = start(site.args("amnesiac", 10)).await;
    let (mirror, _) = start(follow(amnesiac.url())).await;
    assert!(mirror.ready().await.is_err());
    assert!(mirror.stop().await.unwrap_err().to_string().contains("finalized block"));
}

#[tokio::test]
async fn a_mirror_that_has_lost_its_producer_says_that_it_is_not_ready_until_it_is_level_again() {
    let mut network = Network::new().await;
    let mirror = network.clients[1].clone();
    network.kill(PRODUCER);
    eventually("the mirror to say so", async || (!mirror.is_ready().await).then_some(())).await;
    // What it holds final is still true, and it goes on serving it.
    mirror.block("finalized").await;

    network.start(PRODUCER);
    mirror.ready().await;
}
