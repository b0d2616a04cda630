//! A mirror answers as its source would, or says that it cannot.

use alloy_primitives::{B256, U64};
use rustix::process::Signal;
use serde_json::{Value, json};
use veilpay_ledger::{Args, Ledger};

use crate::harness::*;
use crate::network::*;
use crate::observer::Observer;

pub fn mirror_of(site: &Site, name: &str, sources: &[Client]) -> Args {
    let mirror_of = sources.iter().map(|source| source.url.parse().unwrap()).collect();
    Args { mirror_of, listen: free_addr(), min_free_mb: 0, ..Args::local(site.path(name)) }
}

pub async fn start_ready(args: Args) -> (Ledger, Client) {
    let (ledger, client) = start(args).await;
    client.ready().await;
    (ledger, client)
}

async fn is_marked_stale(client: &Client) -> bool {
    let call = json!({"id": 0, "method": "eth_blockNumber"});
    client.http.post(&client.url).json(&call).send().await.unwrap().headers().contains_key("ledger-stale")
}

#[tokio::test(flavor = "multi_thread")]
async fn mirrors_take_transactions_and_keep_every_final_block_through_forks_failovers_and_an_empty_disk() {
    let mut network = Network::new().await;
    let args = mirror_of(&network.site, "first", &network.clients);
    let (mirror, first) = start_ready(args.clone()).await;
    let (_second, second) =
        start_ready(mirror_of(&network.site, "second", std::slice::from_ref(&first))).await;
    let mut observer = Observer::start(&[first.clone(), second.clone()]);
    network.controls.into_iter().for_each(|control| observer.reorganize(Client::new(control)));
    observer.see_progress(4 * DEPTH).await;

    for seat in 0..3 {
        network.signal(seat, Signal::STOP);
        observer.see_progress(2 * DEPTH).await;
        network.kill(seat);
        network.start(seat);
        network.ready().await;
    }
    mirror.stop().await.unwrap();
    std::fs::remove_dir_all(&args.data).unwrap();
    let _mirror = start_ready(args).await;
    observer.see_progress(4 * DEPTH).await;
    observer.check(&[first, second, network.clients[0].clone()]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_mirror_passes_verdicts_on_says_when_it_is_out_of_touch_and_halts_if_final_blocks_change() {
    let site = Site::new();
    let args = Args { listen: free_addr(), finality_depth: 3, ..site.args("source", 20) };
    let (source, direct) = start(args.clone()).await;
    let (mirror, client) = start_ready(mirror_of(&site, "mirror", std::slice::from_ref(&direct))).await;
    let height = client.included(client.send(Wallet(0).count(0)).await).await.block_number.unwrap();
    let poor = json!([Wallet(WALLETS).count(0)]);
    assert_eq!(
        client.error("eth_sendRawTransaction", poor.clone()).await,
        direct.error("eth_sendRawTransaction", poor).await
    );
    let behind_a_gap = client.send(Wallet(0).count(5)).await;
    assert_eq!(client.call::<Value>("eth_getTransactionByHash", json!([behind_a_gap])).await["nonce"], "0x5");
    assert_eq!(client.call::<Value>("eth_getTransactionByHash", json!([B256::ZERO])).await, Value::Null);
    client.reach("finalized", height).await;

    source.stop().await.unwrap();
    eventually("the mirror to say so", async || (!client.is_ready().await).then_some(())).await;
    assert!(is_marked_stale(&client).await);
    assert_eq!(client.height("latest").await, client.height("finalized").await + 3);
    assert_eq!(client.block(U64::from(height)).await.transactions.len(), 1);
    assert_eq!(client.error("eth_sendRawTransaction", json!([Wallet(0).count(1)])).await["code"], -32603);
    let on_its_folder =
        Args { data: args.data.clone(), ..mirror_of(&site, "", std::slice::from_ref(&client)) };
    assert!(veilpay_ledger::start(on_its_folder).await.is_err());

    std::fs::remove_dir_all(&args.data).unwrap();
    let _source = start(args).await;
    eventually("the mirror to halt", async || client.get("/healthz").await.is_none().then_some(())).await;
    assert!(mirror.stop().await.unwrap_err().is::<veilpay_node::Alarm>());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_mirror_goes_back_to_its_marked_source_once_that_is_up() {
    const BYTES: usize = 50_000;
    let site = Site::new();
    let (_ledger, far) = site.start(100).await;
    let near = mirror_of(&site, "near", std::slice::from_ref(&far));
    let marked = Client { url: format!("http://{}#first", near.listen), ..far.clone() };
    let (_mirror, client) = start_ready(mirror_of(&site, "mirror", &[marked, far.clone()])).await;
    let (_near, near) = start_ready(near).await;
    let mut nonces = 0..;
    let has_carried_a_block = async || {
        let (before, nonce) = (near.metric("rpc_sent_bytes_total").await?, nonces.next()?);
        let input = Vec::from_iter((0..BYTES).map(|_| rand::random::<u8>())).into();
        let tx = alloy_consensus::TxEip1559 { input, gas_limit: 5_000_000, ..count(nonce) };
        client.included(far.send(Wallet(0).sign(tx)).await).await;
        (near.metric("rpc_sent_bytes_total").await? - before > BYTES as u64).then_some(())
    };
    eventually("the marked source to carry a block", has_carried_a_block).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_mirror_that_is_cut_off_closes_its_websockets_and_takes_no_more() {
    use futures::StreamExt;
    let site = Site::new();
    let (source, client) = site.start(20).await;
    let (mirror, _) = start_ready(mirror_of(&site, "mirror", &[client])).await;
    let connect = async || tokio_tungstenite::connect_async(format!("ws://{}", mirror.addr())).await.ok();
    let (mut socket, _) = eventually("a socket", connect).await;
    source.stop().await.unwrap();
    let last = tokio::time::timeout(30 * A_WHILE, socket.next()).await.expect("it stays open");
    assert!(!matches!(last, Some(Ok(_))) && connect().await.is_none());
}
