use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use alloy_primitives::{Address, B256};
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use veilpay_chain::{FollowError, RawLog, Rpc, Scope, Start, Tag, follow, follow_logs};
use veilpay_protocol::{BlockId, ChainUpdate, Network};

use crate::harness::{Bench, Notes, deploy_echo, eventually, note};
use crate::proxy::{self, Handling};

#[tokio::test(flavor = "multi_thread")]
async fn following_goes_on_after_a_silent_cut_and_misses_nothing() {
    let bench = Bench::start().await;
    let sender = bench.sender().await;
    let echo = deploy_echo(&sender).await;
    let mut notes = Notes::follow(&bench.rpc, echo);
    notes.final_through(1).await;

    bench.cut();
    let pending = sender.send(note(echo, 7)).await.unwrap();
    bench.heal();

    let block = eventually(pending.finalized()).await.unwrap().block;
    assert_eq!(notes.final_through(block.number).await, [7]);
    while !notes.updates.caught_up() {
        eventually(notes.updates.recv()).await.unwrap().unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_answers_and_stands_still_is_left_though_it_does_not_say_so() {
    let bench = Bench::start().await;
    let stuck = proxy::start(bench.rpc.clone(), |method, _| match method {
        "eth_getBlockByNumber" => Handling::ForwardAs(json!(["0x0", false])),
        _ => Handling::Forward,
    })
    .await;
    let mut clients =
        std::iter::repeat_with(|| Rpc::new(format!("{},{}", stuck.url(), bench.rpc.url())).unwrap());
    let rpc = clients.find(|rpc| rpc.url() == stuck.url()).unwrap();
    Notes::follow(&rpc, Address::ZERO).final_through(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_remembers_another_finalized_block_is_stopped() {
    let bench = Bench::start().await;
    let remembered =
        BlockId { hash: B256::repeat_byte(9), ..bench.rpc.header(Tag::Finalized).await.unwrap().id() };
    let mut updates = follow_logs(bench.rpc.clone(), |_| true, Start::After(remembered));

    let first = eventually(updates.recv()).await.unwrap();
    assert!(matches!(first, Err(FollowError::FinalityViolated { ours, .. }) if ours == remembered));
    assert!(eventually(updates.recv()).await.is_none());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_that_finality_overtakes_reads_no_block_twice() {
    let bench = Bench::start().await;
    let sender = bench.sender().await;
    let echo = deploy_echo(&sender).await;
    let (read, may_go_on) = (Arc::new(watch::Sender::new(Vec::new())), Arc::new(OnceLock::new()));
    let keep = {
        let (read, may_go_on) = (read.clone(), may_go_on.clone());
        move |log: &RawLog<'_>| {
            read.send_modify(|read| read.push(log.data[0]));
            log.data == [1] || *may_go_on.wait()
        }
    };
    let mut updates = follow_logs(Rpc::new(bench.rpc.url()).unwrap(), keep, Start::Now);
    let (finalized, mut heard) = watch::channel(0);
    tokio::spawn(async move {
        while let Some(update) = updates.recv().await {
            if let ChainUpdate::Finalize(block) = update.unwrap() {
                finalized.send_replace(block.number);
            }
        }
    });

    // It has taken in the first note's block, and is still reading the second's when that becomes final.
    sender.send(note(echo, 1)).await.unwrap();
    eventually(read.subscribe().wait_for(|read| !read.is_empty())).await.unwrap();
    let second = eventually(sender.send(note(echo, 2)).await.unwrap().finalized()).await.unwrap().block;
    tokio::time::sleep(Duration::from_millis(500)).await;
    may_go_on.set(true).unwrap();

    eventually(heard.wait_for(|&finalized| finalized >= second.number)).await.unwrap();
    assert_eq!(*read.borrow(), [1, 2]);
}

/// A link to the ledger that counts how often a method is called over it.
async fn counting(bench: &Bench, method: &'static str) -> (Rpc, Arc<AtomicUsize>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let rpc = Rpc::new(format!("http://{}", listener.local_addr().unwrap())).unwrap();
    let (address, calls) = (bench.ledger.addr(), Arc::new(AtomicUsize::new(0)));
    let carry = move |mut caller: TcpStream, calls: Arc<AtomicUsize>| async move {
        let mut ledger = TcpStream::connect(address).await?;
        let ((mut from_caller, mut to_caller), (mut from_ledger, mut to_ledger)) =
            (caller.split(), ledger.split());
        let send = async {
            let mut bytes = Vec::with_capacity(1 << 16);
            while from_caller.read_buf(&mut bytes).await? > 0 {
                calls.fetch_add(String::from_utf8_lossy(&bytes).matches(method).count(), Ordering::Relaxed);
                to_ledger.write_all(&bytes).await?;
                bytes.clear();
            }
            Ok(())
        };
        tokio::try_join!(send, tokio::io::copy(&mut from_ledger, &mut to_caller))
    };
    let counted = calls.clone();
    tokio::spawn(async move {
        while let Ok((caller, _)) = listener.accept().await {
            tokio::spawn(carry(caller, counted.clone()));
        }
    });
    (rpc, calls)
}

/// Each call is a round trip, and five of them in a row made a slow operator's votes half a minute late.
#[tokio::test(flavor = "multi_thread")]
async fn a_node_at_the_head_reads_a_block_without_asking_for_its_header() {
    let bench = Bench::start().await;
    let sender = bench.sender().await;
    let echo = deploy_echo(&sender).await;
    let (rpc, headers) = counting(&bench, "eth_getBlockByHash").await;
    let mut updates = follow(rpc, &Network::default(), Scope::All, None);
    while !updates.caught_up() {
        eventually(updates.recv()).await.unwrap().unwrap();
    }

    let (before, mut blocks) = (headers.load(Ordering::Relaxed), 0);
    while blocks < 100 {
        if let ChainUpdate::Commit(_) = eventually(updates.recv()).await.unwrap().unwrap() {
            sender.send(note(echo, blocks)).await.unwrap();
            blocks += 1;
        }
    }
    // A poll can overtake an announcement.
    let asked = headers.load(Ordering::Relaxed) - before;
    assert!(asked < 50, "it asked for {asked} headers of 100");
}
