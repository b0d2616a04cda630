//! A node knows which seat is calling, and a credential is good at one node only.

use std::{sync::Arc, time::Duration};

use axum::{Router, body::Bytes};
use serde::{Deserialize, Serialize};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::timeout,
};
use veilpay_node::{
    Account, CancellationToken, Limits, Peer, PeerError, RouterExt, Server, Subscriber, Subscribers,
    TimeShare, http, identify_callers,
};
use veilpay_protocol::{
    B256, Class, Committee, Credential, GatewayInfo, Identity, KeyNodeInfo, Network, OperatorInfo,
    stream::Subscription,
    wire::{self, AskCiphertexts, Call, MAX_ASK},
};

const ROOM_BYTES: usize = 4 << 20;

#[derive(Serialize, Deserialize)]
struct WhoAmI;

impl Call for WhoAmI {
    const PATH: &'static str = "/who";
    type Reply = String;
}

impl Subscription for WhoAmI {
    const PATH: &'static str = "/who";
    type Push = String;
}

fn identity(number: u8) -> Arc<Identity> {
    Identity::from_secret(&[number; 32]).unwrap().into()
}

/// Identities 1 and 2 are operators, 3 is a key node and 4 a gateway.
fn network() -> Arc<Network> {
    let (address, url) = (|number| identity(number).address(), String::new);
    Arc::new(Network {
        spares: Vec::new(),
        revision: Default::default(),
        urls: Default::default(),
        deployed: None,
        chain_id: 1,
        ledger: url(),
        deployed_at: 0,
        registrar: None,
        registrar_url: None,
        token: None,
        contracts: Default::default(),
        operators: Committee::new(
            2,
            [1, 2].map(|number| OperatorInfo { address: address(number), url: url() }).into(),
        ),
        key_nodes: Committee::new(
            1,
            vec![KeyNodeInfo { address: address(3), sealing_key: B256::ZERO, url: url() }],
        ),
        gateways: vec![GatewayInfo { address: address(4), url: url() }],
    })
}

/// Serves as identity 1.
async fn start() -> String {
    let who = async |account: Account, WhoAmI| {
        let seat = account.caller.seat();
        account.reply(move || Ok(format!("{seat:?}"))).await
    };
    let router = Router::new().answer_metered(&TimeShare::new("test", 1, |_| 100), who);
    let stay = async |(), Subscriber { caller, outbox, inbox: _inbox, replaced, .. }: Subscriber<WhoAmI>| {
        outbox.send(format!("{:?}", caller.seat())).await;
        replaced.cancelled().await;
    };
    let router = router.merge(Subscribers::router(|_| 2, || Ok(()), stay));
    let server = Server::bind(([127, 0, 0, 1], 0).into()).await.unwrap();
    let server = server.with_limits(Limits { buffered_bytes: Some(ROOM_BYTES), ..Limits::default() });
    let url = format!("http://{}", server.address());
    let router = identify_callers(router, tokio::sync::watch::channel(network()).1, identity(1).address());
    tokio::spawn(server.run(router, CancellationToken::new()));
    url
}

#[tokio::test]
async fn each_role_is_known_by_its_seat_and_anyone_else_is_served_as_a_stranger() {
    let url = start().await;
    let who = async |peer: Peer| peer.call(&WhoAmI, Duration::from_secs(30)).await.unwrap();
    for (number, seat) in
        [(2, "Some(Operator(1))"), (3, "Some(KeyNode(0))"), (4, "Some(Gateway(0))"), (5, "None")]
    {
        let peer = Peer::new(&url).calling_as(network(), identity(number), identity(1).address());
        assert_eq!([who(peer.clone()).await, who(peer).await], [seat; 2]);
    }
    assert_eq!(who(Peer::new(&url)).await, "None");
}

fn seated(url: &str) -> Peer {
    Peer::new(url).calling_as(network(), identity(3), identity(1).address())
}

async fn is_served(peer: &Peer) -> bool {
    peer.call(&WhoAmI, Duration::from_secs(30)).await.is_ok()
}

/// Sends `first`, and then a stranger's upload that takes all the room and never ends.
async fn fill(url: &str, first: &str) -> TcpStream {
    let mut upload = TcpStream::connect(url.trim_start_matches("http://")).await.unwrap();
    let head = format!("{first}POST /who HTTP/1.1\r\nhost: x\r\ncontent-length: {ROOM_BYTES}\r\n\r\n");
    upload.write_all(&[head.into(), vec![0; ROOM_BYTES - 1]].concat()).await.unwrap();
    upload
}

/// Small calls fit in beside the upload, so it is closed only if they count as another party's.
async fn assert_gives_way(mut upload: TcpStream, seat: impl Fn() -> Peer) {
    let calls = async {
        loop {
            // A new connection counts as the seat's from its second call.
            let seat = seat();
            assert!(is_served(&seat).await && is_served(&seat).await, "the seat is refused");
        }
    };
    let mut replies = Vec::new();
    tokio::select! {
        closed = timeout(Duration::from_secs(50), upload.read_to_end(&mut replies)) => {
            assert!(closed.is_ok(), "the stranger keeps its room");
        }
        () = calls => {}
    }
}

#[tokio::test]
async fn a_seat_is_served_while_a_stranger_at_its_own_address_fills_the_node() {
    let url = start().await;
    let seated = seated(&url);
    assert!(is_served(&seated).await);
    assert_gives_way(fill(&url, "").await, || seated.clone()).await;
}

fn in_s(seconds: u64) -> u64 {
    std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() + seconds
}

fn call_of_the_seat() -> String {
    let credential = Credential::sign(&network(), &identity(3), identity(1).address(), in_s(3_600));
    format!("POST /who HTTP/1.1\r\nhost: x\r\nauthorization: {credential}\r\n\r\n")
}

#[tokio::test]
async fn a_stranger_does_not_pass_for_the_seat_whose_call_a_proxy_carried_on_the_same_connection() {
    let url = start().await;
    let seated = seated(&url);
    assert!(is_served(&seated).await);
    assert_gives_way(fill(&url, &call_of_the_seat()).await, || seated.clone()).await;
}

#[tokio::test]
async fn a_seat_can_connect_while_a_stranger_at_its_own_address_fills_the_node() {
    let url = start().await;
    assert_gives_way(fill(&url, "").await, || seated(&url)).await;
}

#[tokio::test]
async fn a_credential_for_another_node_or_one_that_has_expired_or_was_altered_names_nobody() {
    let url = start().await + <WhoAmI as Call>::PATH;
    let who = async |header: String| {
        let reply = http::client().post(&url).header("authorization", header).send().await.unwrap();
        wire::decode::<String>(&reply.bytes().await.unwrap()).unwrap()
    };
    let sign =
        |callee, expiry| Credential::sign(&network(), &identity(3), identity(callee).address(), expiry);
    assert_eq!(who(sign(1, in_s(3_600)).to_string()).await, "Some(KeyNode(0))");
    for credential in [sign(2, in_s(3_600)), sign(1, 1), Credential { expiry: in_s(3_600), ..sign(1, 1) }] {
        assert_eq!(who(credential.to_string()).await, "None");
    }
    // Signed by a clock that is 20 minutes ahead, and by one that is a day ahead.
    assert_eq!(who(sign(1, in_s(4_800)).to_string()).await, "Some(KeyNode(0))");
    assert_eq!(who(sign(1, in_s(90_000)).to_string()).await, "None");
    assert_eq!(who("Veilpay-1 junk".into()).await, "None");
}

/// Its caller then opens another, with a new credential. So a clock that was wrong leaves no trace.
#[tokio::test]
async fn a_stream_is_ended_when_its_credential_expires_and_soon_if_it_had_expired_already() {
    use futures::{FutureExt, StreamExt};
    use tokio_tungstenite::{connect_async, tungstenite::ClientRequestBuilder};

    let url = start().await.replace("http", "ws") + &<WhoAmI as Subscription>::path(Class::Covered);
    let stay = async |expiry, seat: &str| {
        let credential = Credential::sign(&network(), &identity(3), identity(1).address(), expiry);
        let call = ClientRequestBuilder::new(url.parse().unwrap())
            .with_header("authorization", credential.to_string());
        let (mut socket, _) = connect_async(call).await.unwrap();
        assert_eq!(wire::decode::<String>(&socket.next().await.unwrap().unwrap().into_data()).unwrap(), seat);
        // Each heartbeat is answered, so that the stream does not end for silence.
        let (to_node, from_node) = socket.split();
        let ended = CancellationToken::new();
        let guard = ended.clone().drop_guard();
        tokio::spawn(from_node.forward(to_node).map(|_| drop(guard)));
        ended
    };
    let now = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
    let ending = [stay(now + 12, "Some(KeyNode(0))").await, stay(now - 7_200, "None").await];
    let lasting = stay(now + 3_600, "Some(KeyNode(0))").await;
    for stream in ending {
        timeout(Duration::from_secs(60), stream.cancelled()).await.expect("the stream is never judged again");
    }
    assert!(!lasting.is_cancelled());
}

#[tokio::test]
async fn a_peer_may_send_the_longest_honest_reply_and_little_more() {
    // An inclusion proof, which is longer than the widest ciphertext.
    const LONGEST_ITEM_BYTES: usize = 1_200;
    for (item_bytes, is_taken) in [(LONGEST_ITEM_BYTES, true), (2 * LONGEST_ITEM_BYTES, false)] {
        let reply = move |_: AskCiphertexts| {
            std::future::ready(Ok(vec![Some(Bytes::from(vec![0; item_bytes])); MAX_ASK]))
        };
        let server = Server::bind(([127, 0, 0, 1], 0).into()).await.unwrap();
        let peer = Peer::new(format!("http://{}", server.address()));
        tokio::spawn(server.run(Router::new().answer(reply), CancellationToken::new()));
        match peer.call(&AskCiphertexts(Vec::new()), Duration::from_secs(60)).await {
            Ok(items) => assert!(is_taken && items.len() == MAX_ASK, "a reply of twice the length was taken"),
            Err(error) => assert!(!is_taken && matches!(error, PeerError::TooLarge { .. }), "{error}"),
        }
    }
}
