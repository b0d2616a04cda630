//! Whatever arrives at any port, the node says what is wrong and carries on.

use std::{marker::PhantomData, time::Duration};

use rand::{Rng, SeedableRng, rngs::StdRng};
use serde::{Deserialize, Serialize, Serializer, ser::SerializeTuple};
use serde_json::Value;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::timeout,
};
use veilpay_localnet::{NodePlan, Options, Role};
use veilpay_node::{Peer, http};
use veilpay_protocol::{
    Class,
    shares::AskShares,
    stream::{MAX_MESSAGE_BYTES, Subscription, WantResults},
    wire::{self, Call},
};

use crate::support::{firm::TestFirm, network::TestNet};

fn paths(role: Role) -> &'static [&'static str] {
    match role {
        Role::Operator => &[
            wire::AskVotes::PATH,
            wire::AskCiphertexts::PATH,
            wire::AskProofs::PATH,
            wire::AskEndorsements::PATH,
            wire::AskManifest::PATH,
            wire::AskOperands::PATH,
            wire::AskHandle::PATH,
        ],
        Role::Key => &[wire::Claim::PATH, AskShares::PATH],
        Role::Gateway => &["/v1/decrypt", "/v1/claims"],
        Role::Ledger => &["/"],
    }
}

fn noise(rng: &mut StdRng, length: usize) -> Vec<u8> {
    (0..length).map(|_| rng.r#gen()).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn every_port_refuses_malformed_messages_and_payday_goes_on() {
    let net = TestNet::start(Options::small()).await;
    let mut rng = StdRng::seed_from_u64(1);
    for node in net.plan().nodes() {
        send_what_is_not_http(node, &mut rng).await;
        for path in paths(node.id.role) {
            send_bad_bodies(node, path, &mut rng).await;
        }
        match node.id.role {
            Role::Operator => send_bad_messages::<WantResults>(node, &mut rng).await,
            Role::Key | Role::Gateway | Role::Ledger => {}
        }
    }

    TestFirm::found(&net).await.pay_and_check(1).await;
    for node in net.plan().nodes() {
        assert_eq!(net.exit_status(node.id), None, "{} ended", node.id);
    }
}

async fn send_what_is_not_http(node: &NodePlan, rng: &mut StdRng) {
    let broken_http2 = [b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".as_slice(), &noise(rng, 500)].concat();
    let broken_chunk = b"POST / HTTP/1.1\r\ntransfer-encoding: chunked\r\n\r\nzz\r\n".to_vec();
    let endless_header = [b"GET / HTTP/1.1\r\nx: ".as_slice(), &[b'x'; 1 << 20]].concat();
    for message in [noise(rng, 500), broken_http2, broken_chunk, endless_header] {
        let mut stream = TcpStream::connect(node.listen).await.unwrap();
        // The node may hang up at any point, which makes these fail. It must only not hang on.
        let exchange = async {
            stream.write_all(&message).await?;
            stream.shutdown().await?;
            stream.read_to_end(&mut Vec::new()).await
        };
        assert!(timeout(Duration::from_secs(120), exchange).await.is_ok(), "{} hangs", node.id);
    }
}

/// Any bytes at all, on a stream of `S`.
#[derive(Deserialize)]
struct Raw<S>(Vec<u8>, PhantomData<S>);

impl<S> Serialize for Raw<S> {
    fn serialize<To: Serializer>(&self, serializer: To) -> Result<To::Ok, To::Error> {
        let mut tuple = serializer.serialize_tuple(self.0.len())?;
        self.0.iter().try_for_each(|byte| tuple.serialize_element(byte))?;
        tuple.end()
    }
}

impl<S: Subscription> Subscription for Raw<S> {
    const PATH: &'static str = S::PATH;
    type Push = S::Push;
}

async fn send_bad_messages<S: Subscription>(node: &NodePlan, rng: &mut StdRng) {
    let peer = Peer::new(node.direct_url());
    let send = async |class, message| {
        let (outbox, inbox) = peer.subscribe::<Raw<S>>(class).await.unwrap();
        outbox.send(Raw(message, PhantomData)).await;
        (outbox, inbox)
    };
    let huge_length = [[0xff; 9].as_slice(), &[1, 0]].concat();
    for class in Class::ALL {
        for message in [vec![0], huge_length.clone(), vec![b'['; 100_000], vec![0; MAX_MESSAGE_BYTES + 1]] {
            let (_outbox, mut inbox) = send(class, message).await;
            let end = async { while inbox.recv().await.is_some() {} };
            assert!(timeout(Duration::from_secs(120), end).await.is_ok(), "{} keeps the stream", node.id);
        }
    }
    // Some of these happen to be well formed.
    for length in 0..40 {
        send(Class::Covered, noise(rng, length)).await;
    }
}

async fn send_bad_bodies(node: &NodePlan, path: &str, rng: &mut StdRng) {
    let client = http::client();
    let post = |body: Vec<u8>| {
        let request = client.post(node.direct_url() + path).header("content-type", "application/json");
        request.body(body).send()
    };

    let huge_length = [[0xff; 9].as_slice(), &[1, 0]].concat();
    let wrong_json = br#"{"request": 7, "method": [], "padding": "no call is this long and no longer"}"#;
    for body in [Vec::new(), huge_length, wrong_json.to_vec(), vec![b'['; 100_000]] {
        let response = post(body).await.unwrap();
        let (status, text) = (response.status(), response.text().await.unwrap());
        // JSON-RPC reports its errors inside a successful response.
        let rpc_error = serde_json::from_str::<Value>(&text).is_ok_and(|reply| reply["error"].is_object());
        assert!(status.is_client_error() || rpc_error, "{}{path}: {status} {text}", node.id);
        assert!(!text.is_empty(), "{}{path} gives no reason", node.id);
    }

    // Some of these happen to be well formed.
    for length in 0..40 {
        let status = post(noise(rng, length)).await.unwrap().status();
        assert!(!status.is_server_error(), "{}{path}: {status}", node.id);
    }
    // The node may hang up before all of it is sent.
    if let Ok(response) = post(vec![b' '; 200 << 20]).await {
        assert_eq!(response.status(), 413, "{}{path}", node.id);
    }
}
