//! Who needs a turn, at a gateway whose ledger and peers are played by the test.

use std::fs;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use tempfile::TempDir;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::task::{JoinSet, yield_now};
use tokio::{io::AsyncReadExt, net::TcpStream};
use veilpay_chain::Rpc;
use veilpay_node::{CancellationToken, Context, Limits, Server, http, identity_file, network_file};
use veilpay_protocol::gateway::{Ask, DECRYPT_PATH, DecryptCall, DirectReads, ProblemKind};
use veilpay_protocol::permit::{Permit, Ticket};
use veilpay_protocol::shares::Shares;
use veilpay_protocol::{
    Address, B256, Block, BlockId, ChainUpdate, Class, Committee, Digest, Event, Grantor, Handle, Identity,
    KeyNodeInfo, Network, OperatorInfo, PermanentGrant, Platform, Program, Read, Signature, SignedVotes,
    Vote,
};

use crate::pool::{Action, OperatorVotes};
use crate::subscription::Subscription;
use crate::{Gateway, Settings, api};

/// It serves, but follows no ledger and opens no streams. Three of the four key nodes are a threshold.
pub fn idle_gateway() -> (Arc<Gateway>, TempDir) {
    let (gateway, _, folder) = gateway_with_actions();
    (gateway, folder)
}

fn operator() -> Identity {
    Identity::from_secret(&[2; 32]).unwrap()
}

fn gateway_with_actions() -> (Arc<Gateway>, UnboundedReceiver<Action>, TempDir) {
    let (folder, address) = (tempfile::tempdir().unwrap(), Address::with_last_byte);
    let key_node = |byte| KeyNodeInfo {
        address: address(byte),
        sealing_key: B256::repeat_byte(byte),
        url: String::new(),
    };
    let mut network = Network {
        chain_id: 1,
        ledger: "http://127.0.0.1:1".into(),
        operators: Committee::new(
            1,
            vec![OperatorInfo { address: operator().address(), url: String::new() }],
        ),
        key_nodes: Committee::new(3, (2..6).map(key_node).collect()),
        ..Network::default()
    };
    network.contracts = Platform::derive(&network, Address::ZERO).contracts;
    network_file::write(&folder.path().join("network.toml"), &network).unwrap();
    identity_file::read_or_create(&folder.path().join("identity.key")).unwrap();
    let config = "network = 'network.toml'\nidentity = 'identity.key'\ndata = 'data'\nlisten = '127.0.0.1:0'";
    fs::write(folder.path().join("node.toml"), config).unwrap();
    let ctx = Context::load(&folder.path().join("node.toml"), "gateway").unwrap();
    ctx.set_serving(true);
    let (gateway, actions) = Gateway::new(ctx, Rpc::new(&network.ledger).unwrap(), Settings::default(), 1);
    (Arc::new(gateway), actions, folder)
}

async fn serve(router: axum::Router) -> String {
    let server = Server::bind(([127, 0, 0, 1], 0).into()).await.unwrap();
    let url = format!("http://{}", server.address());
    tokio::spawn(server.run(router, CancellationToken::new()));
    url
}

/// Shows the gateway a payment, and gives its worker's call for the net pay.
fn payslip(gateway: &Gateway) -> DecryptCall {
    let (worker, mut word) = (Identity::from_secret(&[1; 32]).unwrap(), B256::repeat_byte(1));
    word[25] = 8;
    let (net, grantor) = (vec![Handle(word)], Grantor { account: Address::repeat_byte(1), has_quota: true });
    let events = vec![
        Event::Program(Program { awaited: net.clone(), ..Program::default() }),
        Event::GrantedForever(PermanentGrant { reader: worker.address(), grantor, handles: net.clone() }),
    ];
    let block = Block { number: 1, hash: B256::ZERO, parent: B256::ZERO, timestamp: 1, events };
    gateway.pool(|pool, now_ms| pool.on_chain(&ChainUpdate::Commit(Arc::new(block)), now_ms));
    let now_s = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
    gateway.pool(|pool, _| pool.pass_time(now_s));
    let (mut tickets, gateways) = Ticket::issue(&[3; 32], &[gateway.ctx.identity.address()]);
    let (account, session_key) = (worker.address(), [1; 32].into());
    let permit = Permit {
        account,
        session_key,
        app: Address::ZERO,
        expires_at: now_s + 3_000,
        gateways,
        ..Permit::default()
    };
    let (permit, ticket) = (permit.sign(&gateway.ctx.network, &worker), tickets.remove(0));
    Ask::Direct(DirectReads { permit, ticket, reads: vec![Read::new(net)] }).into()
}

fn direct(call: &mut DecryptCall) -> &mut DirectReads {
    let Ask::Direct(direct) = &mut call.ask else { unreachable!("every call here is direct") };
    direct
}

async fn subscribe(
    gateway: &Arc<Gateway>,
    call: &DecryptCall,
    host: u8,
) -> Result<Subscription, ProblemKind> {
    let reads = gateway.subscribe(call.clone(), [10, 0, 0, host].into()).await;
    reads.map(|mut reads| reads.remove(0)).map_err(|problem| problem.error)
}

#[tokio::test]
async fn a_permit_is_of_no_use_without_this_gateways_ticket_or_with_another_signer() {
    let (gateway, _folder) = idle_gateway();
    let honest = payslip(&gateway);
    assert!(subscribe(&gateway, &honest, 1).await.is_ok());
    let mut calls = [(); 4].map(|()| honest.clone());
    direct(&mut calls[0]).ticket = Ticket::issue(&[3; 32], &[Address::ZERO]).0.remove(0);
    let stolen = direct(&mut calls[1]);
    stolen.permit = stolen.permit.permit.sign(&gateway.ctx.network, &operator());
    direct(&mut calls[2]).reads.clear();
    calls[3].skip = (0..4).collect();
    for (call, kind) in calls.iter().zip([[ProblemKind::Forged; 2], [ProblemKind::Malformed; 2]].concat()) {
        assert_eq!(subscribe(&gateway, call, 1).await.err(), Some(kind));
    }
}

#[tokio::test]
async fn a_call_that_is_malformed_or_only_names_a_payslip_waits_for_a_turn_before_it_is_refused() {
    let (gateway, _folder) = idle_gateway();
    let (url, honest) = (serve(api::router(gateway.clone())).await + DECRYPT_PATH, payslip(&gateway));
    let mut forged = honest.clone();
    direct(&mut forged).permit.permit.expires_at += 1;
    for body in ["x".into(), serde_json::to_string(&forged).unwrap()] {
        // The test's gate has one turn.
        let taken = gateway.gate.take_turn().await;
        let call = tokio::spawn(http::client().post(&url).body(body.clone()).send());
        while gateway.gate.waiting() == 0 {
            assert!(!call.is_finished(), "{body} was refused without a turn");
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        drop(taken);
        assert!(call.await.unwrap().unwrap().status().is_client_error());
    }
    let _taken = gateway.gate.take_turn().await;
    assert!(gateway.subscribe(honest, [10, 0, 0, 1].into()).await.is_ok(), "a true payslip needs no turn");
}

#[tokio::test]
async fn thousands_of_copies_of_a_payslips_call_do_not_stand_ahead_of_a_caller_at_another_address() {
    const COPIES: usize = 2_000;
    let (gateway, mut actions, _folder) = gateway_with_actions();
    let (call, served) = (payslip(&gateway), Arc::new(AtomicUsize::new(0)));
    // Addresses are hashed at random, so one of the last two may share the copier's turns.
    let mut callers = Vec::new();
    for host in [1; COPIES].into_iter().chain([2, 3]) {
        let mut subscription = subscribe(&gateway, &call, host).await.unwrap();
        let served = served.clone();
        // Each says how many others had the answer before it.
        callers.push(tokio::spawn(async move {
            while subscription.next().await.unwrap().unwrap().answers.is_empty() {}
            served.fetch_add(1, Relaxed)
        }));
    }
    for _ in 0..4 * COPIES {
        yield_now().await;
    }

    let (network, ciphertext) = (&gateway.ctx.network, bytes::Bytes::from_static(&[0; 64]));
    let vote =
        Vote { handle: direct(&mut call.clone()).reads[0].handles[0], digest: Digest::of(&ciphertext) };
    let votes =
        OperatorVotes::check(network, 0, SignedVotes::sign(network, &operator(), vec![vote])).unwrap();
    gateway.pool(|pool, now_ms| {
        gateway.callers.hand_to(pool, now_ms);
        pool.on_votes(Class::Awaited, &votes, now_ms);
        pool.on_chain(&ChainUpdate::Finalize(BlockId { number: 1, hash: B256::ZERO }), now_ms);
    });
    for _ in 0..2 {
        gateway.pool(|pool, now_ms| pool.poll(now_ms));
        while let Ok(action) = actions.try_recv() {
            gateway.pool(|pool, now_ms| match action {
                Action::Fetch(mut fetch) => {
                    fetch.set_ciphertexts(vec![Some(ciphertext.clone())]);
                    pool.on_fetched(fetch, &Default::default(), now_ms);
                }
                Action::Ask(call) => {
                    let answers = vec![Ok(ciphertext.clone()); call.call.asks.len()];
                    pool.on_shares(call, Some(Shares { answers, ..Shares::default() }), now_ms);
                }
                other => panic!("{other:?}"),
            });
        }
    }
    let places = futures::future::try_join_all(callers).await.unwrap();
    let ahead = places[COPIES].min(places[COPIES + 1]);
    assert!(ahead < COPIES / 20, "it waited for {ahead} copies");
}

#[tokio::test]
async fn a_call_comes_and_goes_while_the_pool_is_in_use() {
    let (gateway, _folder) = idle_gateway();
    let call = payslip(&gateway);
    gateway.pool(|pool, now_ms| {
        let mut open_requests = || {
            gateway.callers.hand_to(pool, now_ms);
            pool.status(true, now_ms).open_requests
        };
        let subscribe = |call: &DecryptCall| {
            let mut call = pin!(subscribe(&gateway, call, 1));
            // It lets other calls run once, and waits for nothing else.
            (0..2).find_map(|_| call.as_mut().now_or_never())?.ok()
        };
        drop(subscribe(&call).unwrap());
        assert_eq!(open_requests(), 0, "it hung up before the pool heard of it");

        let [first, copy] = [(); 2].map(|()| subscribe(&call).unwrap());
        let mut forged = call.clone();
        direct(&mut forged).permit.signature = Signature::default();
        assert!(!first.is_copy() && copy.is_copy() && subscribe(&forged).is_none());
        drop(first);
        assert_eq!(open_requests(), 1);
        drop(copy);
        assert_eq!(open_requests(), 0);
    });
}

#[tokio::test]
async fn a_payslip_that_waits_keeps_its_connection_while_a_crowd_takes_every_other_place() {
    let (gateway, _folder) = idle_gateway();
    let (call, _tasks) = (payslip(&gateway), gateway.spawn_tasks());
    let server = Server::bind(([127, 0, 0, 1], 0).into()).await.unwrap();
    let (address, server) =
        (server.address(), server.with_limits(Limits { connections: 4, ..Limits::default() }));
    tokio::spawn(server.run(api::router(gateway.clone()), CancellationToken::new()));
    let mut reply =
        http::client().post(format!("http://{address}{DECRYPT_PATH}")).json(&call).send().await.unwrap();
    let mut next_line = async || String::from_utf8(reply.chunk().await.unwrap().unwrap().into()).unwrap();
    assert!(next_line().await.contains("not_final"));

    let closing = async |_| TcpStream::connect(address).await.unwrap().read(&mut [0]).await;
    let mut crowd: FuturesUnordered<_> = (0..13).map(closing).collect();
    crowd.by_ref().take(10).count().await;
    let finality = ChainUpdate::Finalize(BlockId { number: 1, hash: B256::ZERO });
    gateway.pool(|pool, now_ms| pool.on_chain(&finality, now_ms));
    assert!(next_line().await.contains("too_few_key_nodes"));
}

#[tokio::test]
async fn a_flood_of_other_reads_leaves_room_in_the_server_for_a_payslip_on_one_of_its_connections() {
    const CONNECTIONS: usize = 8;
    const CALLS: usize = 800 * CONNECTIONS;
    let (gateway, _folder) = idle_gateway();
    let (call, _tasks) = (payslip(&gateway), gateway.spawn_tasks());
    let limits = Limits { buffered_bytes: Some(64 << 20), ..Limits::default() };
    let server = Server::bind(([127, 0, 0, 1], 0).into()).await.unwrap().with_limits(limits);
    let url = format!("http://{}{DECRYPT_PATH}", server.address());
    tokio::spawn(server.run(api::router(gateway.clone()), CancellationToken::new()));
    let clients = [(); CONNECTIONS].map(|()| http::builder().http2_prior_knowledge().build().unwrap());
    let mut old_value = call.clone();
    direct(&mut old_value).reads[0].handles[0].0[0] += 1;

    // The gateway has no time for any of them.
    let (_taken, mut flood, mut ended) = (gateway.gate.take_turn().await, JoinSet::new(), 0);
    for sent in 1..=CALLS {
        flood.spawn(clients[sent % CONNECTIONS].post(&url).json(&old_value).send());
        while sent % 64 == 0 && gateway.gate.waiting() + ended + 1_024 < sent {
            ended += std::iter::from_fn(|| flood.try_join_next()).count();
            yield_now().await;
        }
        yield_now().await;
    }
    while gateway.gate.waiting() + ended < CALLS {
        ended += std::iter::from_fn(|| flood.try_join_next()).count();
        yield_now().await;
    }
    let replies = (0..256).map(|at| clients[at % CONNECTIONS].post(&url).json(&call).send());
    let replies = futures::future::join_all(replies).await;
    assert_eq!(replies.iter().flatten().filter(|reply| reply.status().is_success()).count(), 256);
}

#[tokio::test(start_paused = true)]
async fn a_full_gate_that_may_have_missed_a_mark_has_its_caller_back_by_finality() {
    let (gateway, _folder) = idle_gateway();
    let (mut unmarked, address) = (payslip(&gateway), [10, 0, 0, 1].into());
    direct(&mut unmarked).reads[0].handles[0].0[0] += 1;
    let _taken = gateway.gate.take_turn().await;
    let mut crowd = JoinSet::new();
    for _ in 0..2_000 {
        let (gateway, call) = (gateway.clone(), unmarked.clone());
        crowd.spawn(async move { gateway.subscribe(call, address).await.is_ok() });
    }
    tokio::time::sleep(Duration::from_secs(20)).await;
    for (is_behind, percent, away_ms) in [(false, 80, 21_000), (true, 80, 3_000), (false, 90, 3_000)] {
        gateway.gate.on_server_use(percent);
        gateway.is_behind.store(is_behind, Relaxed);
        let refusal = gateway.subscribe(unmarked.clone(), address).await.err().unwrap();
        assert_eq!(refusal.retry_after_ms, Some(away_ms));
    }
}

#[tokio::test]
async fn a_payslip_gets_a_stream_on_a_connection_that_other_reads_have_filled() {
    const STREAMS: usize = 8;
    let (gateway, _folder) = idle_gateway();
    let (call, _tasks) = (payslip(&gateway), gateway.spawn_tasks());
    let server = Server::bind(([127, 0, 0, 1], 0).into())
        .await
        .unwrap()
        .with_address_turns(|_| false)
        .with_max_streams(STREAMS as u32);
    let url = format!("http://{}{DECRYPT_PATH}", server.address());
    tokio::spawn(server.run(api::router(gateway.clone()), CancellationToken::new()));
    let (proxy, mut old_value) = (http::builder().http2_prior_knowledge().build().unwrap(), call.clone());
    direct(&mut old_value).reads[0].handles[0].0[0] += 1;
    let _taken = gateway.gate.take_turn().await;
    let _flood: JoinSet<_> = (0..STREAMS).map(|_| proxy.post(&url).json(&old_value).send()).collect();
    while gateway.gate.waiting() < STREAMS {
        yield_now().await;
    }
    let on_a_connection_of_its_own =
        async || http::client().post(&url).json(&call).send().await.unwrap().status();
    assert!(on_a_connection_of_its_own().await.is_success());
    let shared = tokio::time::timeout(Duration::from_secs(2), proxy.post(&url).json(&call).send()).await;
    assert!(shared.expect("the payslip waits for a stream").unwrap().status().is_success());
    assert_eq!(gateway.gate.waiting(), STREAMS, "the other reads have lost their places");
}
