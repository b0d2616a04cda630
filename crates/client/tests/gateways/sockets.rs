//! How many calls and sockets late readers cost a gateway.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use axum::Router;
use axum::body::Bytes;
use axum::extract::ConnectInfo;
use axum::http::HeaderMap;
use axum::response::Response;
use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::{Instant, sleep, timeout};
use veilpay_client::Client;
use veilpay_protocol::gateway::{DecryptCall, Problem, ProblemKind};
use veilpay_protocol::{Network, wire};
use veilpay_transport::http::Patience;

use crate::read;
use crate::world::{Conduct, Ledger, World, held, reader, reads_of, refusal};

/// Stands before all gateways, and counts.
#[derive(Clone, Default)]
struct Door {
    sockets: Arc<Mutex<Vec<JoinHandle<()>>>>,
    calls: Arc<AtomicUsize>,
}

impl Door {
    /// A call for which `script` has no reply waits, as it does at a busy gateway's gate.
    async fn client(
        &self,
        world: &Arc<World>,
        gateways: usize,
        script: fn(&World, DecryptCall, usize) -> Option<Response>,
    ) -> Client {
        let (scripted, calls) = (world.clone(), self.calls.clone());
        let gateway = Router::new().fallback(async move |call: Bytes| {
            let call = wire::decode(&call).unwrap();
            match script(&scripted, call, calls.fetch_add(1, SeqCst)) {
                Some(reply) => reply,
                None => std::future::pending().await,
            }
        });
        let gateway = gateway.route("/readyz", axum::routing::get(async || ""));
        let mut network =
            Network::clone(world.client(Ledger::default(), vec![gateway; gateways]).await.network());
        for gateway in &mut network.gateways {
            let (listener, sockets) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), self.sockets.clone());
            let behind =
                std::mem::replace(&mut gateway.url, format!("http://{}", listener.local_addr().unwrap()));
            tokio::spawn(async move {
                while let Ok((mut outer, _)) = listener.accept().await {
                    let mut inner = TcpStream::connect(behind.trim_start_matches("http://")).await.unwrap();
                    let copy = async move { _ = tokio::io::copy_bidirectional(&mut outer, &mut inner).await };
                    sockets.lock().push(tokio::spawn(copy));
                }
            });
        }
        Client::connect(network).await.unwrap()
    }

    fn open(&self) -> usize {
        self.sockets.lock().iter().filter(|socket| !socket.is_finished()).count()
    }

    async fn until(&self, holds: impl Fn(usize, usize) -> bool) {
        let counts = || (self.calls.load(SeqCst), self.open());
        let wait = async {
            while !holds(counts().0, counts().1) {
                sleep(Duration::from_millis(10)).await;
            }
        };
        // An idle connection would close by itself after 30 s.
        let ended = timeout(Duration::from_secs(20), wait).await;
        ended.unwrap_or_else(|_| panic!("calls and open sockets stay at {:?}", counts()));
    }
}

fn begin_reads(client: &Client, world: &World, count: usize) -> JoinSet<()> {
    let reads = (0..count).map(|_| client.decrypt(&reader(), &[world.handle]));
    reads.map(async |read| drop(read.await)).collect()
}

#[tokio::test]
async fn a_gateway_that_closes_connections_again_and_again_does_not_get_one_for_each_call() {
    const READS: usize = 200;
    let (world, door) = (World::new(), Door::default());
    let only_the_first =
        |world: &World, call, number| (number == 0).then(|| held([world.reply(&call, |_| Conduct::Honest)]));
    let client = door.client(&world, 1, only_the_first).await;
    read(&client, &world).await.unwrap();
    let _reads = begin_reads(&client, &world, READS);
    for round in 1..=4 {
        door.until(|calls, _| calls > round * READS).await;
        assert!(door.open() <= 1 + READS.isqrt(), "{} sockets in round {round}", door.open());
        door.sockets.lock().iter().for_each(JoinHandle::abort);
    }
}

#[tokio::test]
async fn a_late_read_costs_each_gateway_one_call_and_leaves_a_socket_only_at_the_one_that_served_it() {
    let (world, door) = (World::new(), Door::default());
    let only_the_third =
        |world: &World, call, number| (number == 2).then(|| held([world.reply(&call, |_| Conduct::Honest)]));
    let client = door.client(&world, 3, only_the_third).await;
    read(&client, &world).await.unwrap();
    door.until(|calls, open| (calls, open) == (3, 1)).await;
    assert_eq!(door.sockets.lock().len(), 3);
    drop(client);
    door.until(|_, open| open == 0).await;
}

#[tokio::test]
async fn reads_that_are_given_up_leave_no_socket() {
    let (world, door) = (World::new(), Door::default());
    let client = door.client(&world, 3, |_, _, _| None).await;
    let reads = begin_reads(&client, &world, 2);
    door.until(|calls, open| (calls, open) == (6, 3)).await;
    drop(reads);
    door.until(|calls, open| (calls, open) == (6, 0)).await;
}

#[tokio::test]
async fn a_reader_that_is_sent_away_holds_no_socket_meanwhile() {
    let (world, door) = (World::new(), Door::default());
    let full = |_: &World, _, _| {
        Some(refusal(Problem { retry_after_ms: Some(30_000), ..Problem::new(ProblemKind::RateLimited, "") }))
    };
    let client = door.client(&world, 3, full).await;
    let _reads = begin_reads(&client, &world, 2);
    door.until(|calls, open| (calls, open) == (6, 0)).await;
}

#[tokio::test]
async fn of_many_late_reads_only_the_oldest_call_further_gateways_for_eight_seconds() {
    const READS: usize = 100;
    let (world, door) = (World::new(), Door::default());
    let client = door.client(&world, 3, |_, _, _| None).await;
    let (started, _reads) = (Instant::now(), begin_reads(&client, &world, READS));
    door.until(|calls, _| calls > READS + 2 * 16).await;
    assert!(started.elapsed() >= Duration::from_secs(8));
    door.until(|calls, _| calls == 3 * READS).await;
}

#[tokio::test]
async fn a_net_pay_gets_past_two_silent_gateways_while_many_wider_reads_wait() {
    let (world, door) = (World::new(), Door::default());
    let script = |world: &World, call: DecryptCall, _| {
        (call.hedge == 2 && reads_of(&call)[0].handles.len() == 1)
            .then(|| held([world.reply(&call, |_| Conduct::Honest)]))
    };
    let client = door.client(&world, 3, script).await;
    let wide = |_| client.decrypt(&reader(), &[world.handle; 2]).into_future();
    let _totals: JoinSet<_> = (0..20).map(wide).collect();
    door.until(|calls, _| calls >= 20).await;
    client.decrypt(&reader(), &[world.handle]).timeout(Duration::from_secs(8)).await.unwrap();
}

#[tokio::test]
async fn a_payslip_shares_neither_a_call_nor_a_connection_with_reads_that_can_wait() {
    const READS: usize = 100;
    let (world, (heard, mut calls)) = (World::new(), tokio::sync::mpsc::unbounded_channel());
    let gateway = async move |ConnectInfo(from): ConnectInfo<SocketAddr>, headers: HeaderMap, call: Bytes| {
        let widths = reads_of(&wire::decode(&call).unwrap()).into_iter().map(|read| read.handles.len());
        heard.send((from, Patience::named_in(&headers), Vec::from_iter(widths))).unwrap();
        std::future::pending::<()>().await
    };
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut network = Network::clone(world.client(Ledger::default(), [Router::new()]).await.network());
    network.gateways[0].url = format!("http://{}", listener.local_addr().unwrap());
    let gateway = Router::new().fallback(gateway).into_make_service_with_connect_info::<SocketAddr>();
    tokio::spawn(axum::serve(listener, gateway).into_future());

    let (client, clerk) = (Client::connect(network).await.unwrap(), reader());
    let totals = || client.decrypt(&clerk, &[world.handle; 2]);
    let payslip = || client.decrypt(&clerk, &[world.handle]).final_after(async {});
    let _reads: JoinSet<_> =
        (0..READS).flat_map(|_| [totals(), payslip()]).map(|it| it.into_future()).collect();
    let (mut reads, mut kinds) = (0, HashMap::new());
    while reads < 2 * READS {
        let (from, patience, widths) = calls.recv().await.unwrap();
        assert_eq!(*kinds.entry(from).or_insert(patience), patience, "a connection has both kinds");
        assert!(
            !widths.contains(&1) || widths == [1] && patience == Patience::None,
            "a payslip can be held up"
        );
        reads += widths.len();
    }
    assert!(kinds.into_values().any(|patience| patience == Patience::First));
}
