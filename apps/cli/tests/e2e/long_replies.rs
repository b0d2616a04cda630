//! Six bad operators, and what their replies can make a gateway or a key node hold.

use std::{convert::Infallible, fs, time::Duration};

use axum::{
    body::{Body, Bytes},
    routing::post,
};
use futures::{StreamExt, stream};
use tokio::time::sleep;
use veilpay_localnet::{Localnet, NodeId, Options, Pad, PadMode};
use veilpay_node::{CancellationToken, Server, Subscriber, Subscribers};
use veilpay_protocol::{
    Digest, Operation, SignedVotes, Vote, list_name,
    stream::WantResults,
    wire::{AskCiphertexts, AskProofs, AskValues, Call},
};

use crate::support::{calculator::Calculator, network::TestNet};

const BAD_OPERATORS: usize = 6;

/// It votes at once on whatever is wanted. Asked for values, it sends 30 MB, and then nothing more.
async fn replace_operator(net: &Localnet, index: usize) {
    static MEGABYTE: [u8; 1 << 20] = [0; 1 << 20];
    let id = NodeId::operator(index);
    net.kill(id);
    let (network, identity) = (net.network().clone(), net.identity(id).clone());
    let vote = move |(), mut node: Subscriber<WantResults>| {
        let (network, identity) = (network.clone(), identity.clone());
        async move {
            while let Some(WantResults { add, .. }) = node.inbox.recv().await {
                let votes = add
                    .iter()
                    .map(|list| Vote { handle: list_name(list), digest: Digest::of(&[index as u8]) });
                node.outbox.send(SignedVotes::sign(&network, &identity, votes.collect())).await;
            }
        }
    };
    let long = async || {
        let megabytes = stream::repeat(Ok::<_, Infallible>(Bytes::from_static(&MEGABYTE)));
        Body::from_stream(megabytes.take(30).chain(stream::pending()))
    };
    let router = [AskProofs::PATH, AskValues::PATH, AskCiphertexts::PATH]
        .into_iter()
        .fold(Subscribers::router(|_| 4, || Ok(()), vote), |router, path| router.route(path, post(long)));
    let server = Server::bind(net.plan().node(id).listen).await.unwrap();
    tokio::spawn(server.run(router, CancellationToken::new()));
}

fn peak_mb(pid: u32) -> u64 {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let kilobytes = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB"));
    kilobytes.unwrap().trim().parse::<u64>().unwrap() >> 10
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn six_bad_operators_cannot_fill_a_nodes_memory_with_replies() {
    // Nothing is computed while the test lasts, as in a backlog.
    let pad = Pad { mode: PadMode::Wait, slots: 1, add_ms: 30_000.0, mul_ms: 0.0, input_ms: 0.0 };
    let sizes =
        Options { operators: 20, operator_quorum: 14, key_nodes: 1, key_threshold: 1, ..Options::small() };
    let net = TestNet::start(Options { gateways: 1, pad, ..sizes }).await;
    for index in 0..BAD_OPERATORS {
        replace_operator(&net, index).await;
    }
    let calculator = Calculator::deploy(&net).await;
    let operations: Vec<_> =
        [Operation::Constant(1)].into_iter().chain((0..40).map(Operation::Neg)).collect();
    let (_, handles) = calculator.run(&operations).await.unwrap();

    let peaks_mb = || [NodeId::gateway(0), NodeId::key(0)].map(|id| peak_mb(net.pid(id).unwrap()));
    let before_mb = peaks_mb();
    for &handle in &handles[2..] {
        tokio::spawn(calculator.client.decrypt(&calculator.owner, &[handle]).into_future());
        sleep(Duration::from_millis(500)).await;
    }
    let grown_mb = peaks_mb().iter().sum::<u64>() - before_mb.iter().sum::<u64>();
    assert!(grown_mb < 500, "the two nodes grew by {grown_mb} MB from {before_mb:?}, with 39 reads waiting");
}
