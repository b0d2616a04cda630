//! `veilpay status` exits with 0 only if a request that is made now can be answered.

use std::fs;
use std::sync::{
    Arc,
    atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
};
use std::time::Duration;

use serde_json::{Value, json};
use tokio::net::TcpListener;
use tokio::time::{Instant, sleep, timeout};
use veilpay_chain::{Rpc, Tag};
use veilpay_localnet::{Ledger, Localnet, NodeId, Options, Plan, Role};
use veilpay_node::{http, network_file};
use veilpay_protocol::{Network, Operation};

use crate::{
    parties::write_committee,
    proxy::{self, Handling},
    support::{
        calculator::Calculator,
        command::veilpay,
        firm::TestFirm,
        network::{PATIENCE, TestNet, eventually},
    },
};

const FOLLOWERS: [Role; 3] = [Role::Operator, Role::Key, Role::Gateway];
/// Many times what an answer takes, and over 32 blocks.
const A_WHILE: Duration = Duration::from_secs(45);

async fn assert_status_comes_to_fail(net: &Localnet) {
    let deadline = Instant::now() + A_WHILE;
    loop {
        let ran = veilpay(net.plan().dir(), "status --network network.toml").await;
        if ran.code != 0 {
            return;
        }
        assert!(Instant::now() < deadline, "it still says that the network works:\n{}", ran.stdout);
        sleep(Duration::from_secs(1)).await;
    }
}

async fn until_readyz_says(net: &Localnet, id: NodeId, code: u16, words: &str) {
    eventually(&format!("{id} says {code} and {words}"), async || {
        let reply = http::client().get(net.plan().node(id).direct_url() + "/readyz").send().await.ok()?;
        (reply.status() == code && reply.text().await.ok()?.contains(words)).then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ledger_that_seals_blocks_and_finalizes_none_does_not_pass_for_working() {
    let (last_final, mut url) = (Arc::new(AtomicU64::new(0)), String::new());
    let held = last_final.clone();
    let hold_finality = move |method: &str, params: &Value| match (method, held.load(SeqCst)) {
        ("eth_getBlockByNumber", number @ 1..) if params[0] == "finalized" => {
            Handling::ForwardAs(json!([format!("{number:#x}"), false]))
        }
        _ => Handling::Forward,
    };
    let net = TestNet::start_with(Options::small(), |plan| {
        url = put_behind_a_proxy(plan, &FOLLOWERS, hold_finality)
    })
    .await;
    let network = Network { ledger: url, ..Network::clone(net.network()) };
    network_file::write(&net.plan().dir().join("held.toml"), &network).unwrap();

    last_final.store(net.rpc().header(Tag::Finalized).await.unwrap().number, SeqCst);
    let ran = veilpay(net.plan().dir(), "status --network held.toml").await;
    assert!(ran.code == 6 && ran.stdout.contains("finalizing nothing"), "{}", ran.stdout);
    for role in FOLLOWERS {
        until_readyz_says(&net, NodeId { role, index: 0 }, 503, "not ready\n").await;
    }

    last_final.store(0, SeqCst);
    eventually("the network works again", async || {
        (veilpay(net.plan().dir(), "status --network held.toml").await.code == 0).then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_reaches_too_few_of_those_that_it_reads_from_is_not_ready() {
    let net = TestNet::start(Options::small()).await;
    for (reader, role) in [(NodeId::gateway(0), Role::Key), (NodeId::key(0), Role::Operator)] {
        let lost = [2, 3].map(|index| NodeId { role, index });
        until_readyz_says(&net, reader, 200, "ready").await;
        lost.into_iter().for_each(|id| net.kill(id));
        until_readyz_says(&net, reader, 503, "lacks streams").await;
        net.wait_ready(reader).await.unwrap();
        net.start(lost[0]).unwrap();
        until_readyz_says(&net, reader, 200, "ready").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ledger_that_seals_no_blocks_does_not_pass_for_working() {
    let ledger = Ledger::Bundled { nodes: 3, control: false };
    let net = TestNet::start(Options { ledger, ..Options::small() }).await;
    veilpay(net.plan().dir(), "status --network network.toml").await.succeeded();
    (1..3).for_each(|index| net.kill(NodeId { role: Role::Ledger, index }));
    assert_status_comes_to_fail(&net).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn one_dead_replica_is_named_and_the_network_still_works() {
    let ledger = Ledger::Bundled { nodes: 3, control: false };
    let net = TestNet::start(Options { ledger, ..Options::small() }).await;
    let dead = NodeId { role: Role::Ledger, index: 1 };
    net.kill(dead);
    let said = eventually("the others have a leader", async || {
        let ran = veilpay(net.plan().dir(), "status --network network.toml").await;
        (ran.code == 0).then_some(ran.stdout)
    })
    .await;
    assert!(said.contains(&format!("1 is down ({})", net.plan().node(dead).url)), "{said}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ledger_that_answers_and_stands_still_does_not_pass_for_working() {
    let net = TestNet::start(Options::small()).await;
    let head = json!([format!("{:#x}", net.rpc().header(Tag::Finalized).await.unwrap().number), false]);
    let stopped = proxy::start(net.rpc().clone(), move |method, _| match method {
        "eth_getBlockByNumber" => Handling::ForwardAs(head.clone()),
        _ => Handling::Forward,
    });
    let network = Network { ledger: stopped.await.url().to_string(), ..Network::clone(net.network()) };
    network_file::write(&net.plan().dir().join("stopped.toml"), &network).unwrap();
    let ran = veilpay(net.plan().dir(), "status --network stopped.toml").await;
    assert!(ran.code == 6 && ran.stdout.contains("standing still"), "{}", ran.stdout);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stale_backend_does_not_make_a_ledger_that_stands_still_seem_to_move() {
    let net = TestNet::start(Options::small()).await;
    let last = net.rpc().header(Tag::Finalized).await.unwrap().number;
    // Each kind of call first goes to a backend that stopped earlier, as often as `status` has callers.
    let asked = [0, 0].map(AtomicU64::new);
    let stopped = proxy::start(net.rpc().clone(), move |method, params| match method {
        "eth_getBlockByNumber" => {
            let is_stale = asked[usize::from(params[0] == "latest")].fetch_add(1, SeqCst) < 3;
            Handling::ForwardAs(json!([format!("{:#x}", last - u64::from(is_stale)), false]))
        }
        _ => Handling::Forward,
    });
    let network = Network { ledger: stopped.await.url().to_string(), ..Network::clone(net.network()) };
    network_file::write(&net.plan().dir().join("stopped.toml"), &network).unwrap();
    let ran = veilpay(net.plan().dir(), "status --network stopped.toml --wait 2").await;
    assert!(ran.code == 6 && ran.stdout.contains("standing still"), "{}", ran.stdout);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stale_backend_does_not_make_the_nodes_seem_ahead_of_the_ledger() {
    let net = TestNet::start(Options::small()).await;
    let asked = AtomicU64::new(0);
    let balancer = proxy::start(net.rpc().clone(), move |method, params| match method {
        "eth_getBlockByNumber" if params[0] == "latest" && !asked.fetch_add(1, SeqCst).is_multiple_of(5) => {
            Handling::ForwardAs(json!(["0x1", false]))
        }
        _ => Handling::Forward,
    });
    let network = Network { ledger: balancer.await.url().to_string(), ..Network::clone(net.network()) };
    network_file::write(&net.plan().dir().join("balanced.toml"), &network).unwrap();
    for _ in 0..5 {
        let said = veilpay(net.plan().dir(), "status --network balanced.toml").await.stdout;
        assert!(said.contains("ready") && !said.contains("the ledger does not have"), "{said}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn status_does_not_wait_for_a_ledger_that_went_back_to_regain_its_height() {
    let net = TestNet::start(Options::small()).await;
    let is_far = async || (net.rpc().header(Tag::Finalized).await.unwrap().number > 70).then_some(());
    eventually("the nodes are beyond the short chain", is_far).await;
    // It grows by a block for every second look at its head, and then catches up at once. Some looks fail.
    let asked = AtomicU64::new(0);
    let short = proxy::start(net.rpc().clone(), move |method, params| {
        let is_head = params[0] == "latest";
        if method != "eth_getBlockByNumber" || !(is_head || params[0] == "finalized") {
            return Handling::Forward;
        }
        match asked.fetch_add(is_head.into(), SeqCst) {
            looks @ ..80 if looks % 4 == 3 && is_head => Handling::Fail(-32000, "bad gateway"),
            looks @ ..80 => {
                let number = looks / 2 + if is_head { 10 } else { 4 };
                Handling::ForwardAs(json!([format!("{number:#x}"), false]))
            }
            _ => Handling::Forward,
        }
    });
    let network = Network { ledger: short.await.url().to_string(), ..Network::clone(net.network()) };
    network_file::write(&net.plan().dir().join("short.toml"), &network).unwrap();
    let ran = veilpay(net.plan().dir(), "status --network short.toml").await;
    assert!(ran.code != 0 && ran.stdout.contains("the ledger does not have"), "{ran:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_limit_on_the_rate_of_calls_does_not_make_the_ledger_seem_down() {
    let net = TestNet::start(Options::small()).await;
    let (asked, spent_at) = (AtomicU64::new(0), std::sync::OnceLock::new());
    let limiting = proxy::start(net.rpc().clone(), move |method, params| {
        let is_head = method == "eth_getBlockByNumber" && params[0] == "latest";
        let is_spent = asked.fetch_add(is_head.into(), SeqCst) >= 15;
        match is_spent && spent_at.get_or_init(Instant::now).elapsed() < Duration::from_secs(1) {
            true => Handling::Fail(-32005, "limit exceeded"),
            false => Handling::Forward,
        }
    });
    let network = Network { ledger: limiting.await.url().to_string(), ..Network::clone(net.network()) };
    network_file::write(&net.plan().dir().join("limited.toml"), &network).unwrap();
    let said = veilpay(net.plan().dir(), "status --network limited.toml").await.stdout;
    assert!(said.contains("final through"), "{said}");
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_that_lose_their_ledger_stop_being_ready_and_go_on_serving_what_they_have() {
    let is_cut = Arc::new(AtomicBool::new(false));
    let net = start_behind_a_proxy(&FOLLOWERS, is_cut.clone(), |_| true).await;
    let mut firm = TestFirm::found(&net).await;
    firm.pay_and_check(1).await;

    is_cut.store(true, SeqCst);
    for node in FOLLOWERS.into_iter().flat_map(|role| net.plan().nodes_of(role)) {
        let get = async |path| http::client().get(node.direct_url() + path).send().await.unwrap();
        eventually("the node says that it is not ready", async || {
            let metrics = get("/metrics").await.text().await.unwrap();
            let is_zero =
                metrics.lines().any(|line| line.starts_with("veilpay_ready") && line.ends_with(" 0"));
            (is_zero && get("/readyz").await.status() == 503).then_some(())
        })
        .await;
    }
    assert_eq!(veilpay(net.plan().dir(), "status --network network.toml").await.code, 6);
    assert_eq!(firm.people[0].payslip().await.unwrap().year, 2030);

    is_cut.store(false, SeqCst);
    eventually("the network works again", async || {
        (veilpay(net.plan().dir(), "status --network network.toml").await.code == 0).then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn operators_that_have_no_workers_do_not_pass_for_a_quorum() {
    let net = TestNet::start_with(Options { operators: 1, operator_quorum: 1, ..Options::small() }, |plan| {
        let nats = format!("url = 'nats://{}'", plan.free_address().unwrap()).parse::<toml::Table>();
        plan.node_mut(NodeId::operator(0)).settings.insert("nats".into(), nats.unwrap().into());
    })
    .await;
    assert_status_comes_to_fail(&net).await;
    until_readyz_says(&net, NodeId::operator(0), 503, "lacks workers").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_that_only_says_yes_does_not_pass_for_a_gateway() {
    let net = TestNet::start(Options { gateways: 1, ..Options::small() }).await;
    net.kill(NodeId::gateway(0));
    let listener = TcpListener::bind(net.plan().node(NodeId::gateway(0)).listen).await.unwrap();
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(async || "Welcome")).into_future());
    assert_eq!(veilpay(net.plan().dir(), "status --network network.toml").await.code, 6);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_nodes_of_one_network_do_not_pass_for_those_of_the_next() {
    let net = TestNet::start(Options::small()).await;
    let (dir, ledger) = (net.plan().dir(), net.rpc().url());
    write_committee(&net);
    let deploy =
        format!("deploy --committee committee.toml --out new.toml --key funder.key --ledger {ledger}");
    veilpay(dir, &deploy).await.succeeded();

    let ran = veilpay(dir, "status --network new.toml").await;
    let nodes = FOLLOWERS.into_iter().flat_map(|role| net.plan().nodes_of(role)).count();
    assert_eq!((ran.code, ran.stdout.matches(&net.network().label()).count()), (6, nodes), "{}", ran.stdout);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_at_the_url_of_another_does_not_pass_for_it() {
    let net = TestNet::start(Options::small()).await;
    let mut network = Network::clone(net.network());
    network.operators[1].url = network.operators[0].url.clone();
    network.key_nodes[1].url = network.key_nodes[0].url.clone();
    network.gateways[0].url = network.operators[0].url.clone();
    network_file::write(&net.plan().dir().join("mixed.toml"), &network).unwrap();

    let said = veilpay(net.plan().dir(), "status --network mixed.toml").await.stdout;
    let (operator, key_node) = (network.operators[0].address, network.key_nodes[0].address);
    for line in [
        format!("1 is another node: operator {operator}"),
        format!("1 is another node: keynode {key_node}"),
        format!("0 is another node: operator {operator}"),
    ] {
        assert!(said.contains(&line), "{said}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stream_to_the_wrong_node_does_not_make_a_reader_ready() {
    let net = TestNet::start(Options::small()).await;
    for (reader, role) in [(NodeId::gateway(0), Role::Key), (NodeId::key(0), Role::Operator)] {
        let url = |index| format!("\"{}\"", net.plan().node(NodeId { role, index }).url);
        let file = fs::read_to_string(net.network_file()).unwrap();
        let node = net.plan().node(reader);
        net.kill(reader);
        fs::write(node.dir.join("mixed.toml"), file.replace(&url(2), &url(0)).replace(&url(3), &url(1)))
            .unwrap();
        let mut config: toml::Table = fs::read_to_string(node.config_file()).unwrap().parse().unwrap();
        config.insert("network".into(), "mixed.toml".into());
        fs::write(node.config_file(), config.to_string()).unwrap();
        net.start(reader).unwrap();

        eventually("it has met both wrong nodes", async || {
            (fs::read_to_string(node.log_file()).ok()?.matches("is another node").count() >= 2).then_some(())
        })
        .await;
        net.wait_ready(reader).await.unwrap();
        until_readyz_says(&net, reader, 503, "lacks streams").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateways_stream_to_a_key_node_that_is_not_ready_does_not_count() {
    let is_cut = Arc::new(AtomicBool::new(false));
    let net = TestNet::start_with(Options { gateways: 1, ..Options::small() }, |plan| {
        let is_cut = is_cut.clone();
        let endpoint = put_behind_a_proxy(plan, &[], move |_, _| match is_cut.load(SeqCst) {
            true => Handling::ForwardThenFail(-32603, "internal error"),
            false => Handling::Forward,
        });
        plan.node_mut(NodeId::key(1)).ledger_url = Some(endpoint);
        let nowhere = format!("http://{}", plan.free_address().unwrap());
        plan.node_mut(NodeId::gateway(0)).peer_urls.insert(NodeId::key(0), nowhere);
    })
    .await;
    let status = async || veilpay(net.plan().dir(), "status --network network.toml").await;
    let ran = eventually("it works", async || Some(status().await).filter(|ran| ran.code == 0)).await;
    assert!(ran.stdout.contains("0 has no stream to the key nodes [0]"), "{}", ran.stdout);

    is_cut.store(true, SeqCst);
    let has_lost_one = async || Some(status().await).filter(|ran| ran.stdout.contains("key nodes  3 of 4"));
    let ran = eventually("a key node is behind", has_lost_one).await;
    assert!(ran.code == 6 && ran.stdout.contains("gateways   0 of 1"), "{}", ran.stdout);
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_that_are_ahead_of_a_ledger_that_went_back_say_so_and_do_not_count() {
    let net = TestNet::start(Options { gateways: 1, ..Options::small() }).await;
    let data = net.plan().node(NodeId::LEDGER).data_dir();
    let restart_ledger = async || {
        net.start(NodeId::LEDGER).unwrap();
        net.wait_ready(NodeId::LEDGER).await.unwrap();
    };
    let back_up = format!("ledger backup --from {} --to backup --json", net.network().ledger);
    let reached = veilpay(net.plan().dir(), &back_up).await.json()["through"].as_u64().unwrap() + 300;
    net.terminate(NodeId::LEDGER).await.unwrap();
    // The nodes then see so many blocks become final that the old copy takes minutes to get as far.
    const FAR: u64 = 2_000;
    fs::remove_file(data.join("blocks.end")).unwrap();
    fs::remove_dir_all(data.join("index")).unwrap();
    fs::write(data.join("blocks.lost"), FAR.to_string()).unwrap();
    restart_ledger().await;
    let status = async || veilpay(net.plan().dir(), "status --network network.toml").await;
    let has_all = |said: &str| said.matches("4 of 4").count() == 2 && said.contains("1 of 1");
    eventually("all have followed", async || has_all(&status().await.stdout).then_some(())).await;

    net.wipe(NodeId::LEDGER).unwrap();
    let restore = format!("ledger restore --from backup --data {} --reached {reached}", data.display());
    veilpay(net.plan().dir(), &restore).await.succeeded();
    restart_ledger().await;
    let ran = status().await;
    assert_eq!((ran.code, ran.stdout.matches("the ledger does not have").count()), (6, 9), "{}", ran.stdout);
    for role in FOLLOWERS {
        let log = net.plan().node(NodeId { role, index: 0 }).log_file();
        let has_warned = async || fs::read_to_string(&log).ok()?.contains("or has lost them").then_some(());
        eventually("it says why it waits", has_warned).await;
    }
}

/// Returns the proxy's URL.
pub fn put_behind_a_proxy(
    plan: &mut Plan,
    roles: &[Role],
    decide: impl Fn(&str, &Value) -> Handling + Send + Sync + 'static,
) -> String {
    let started = proxy::start(Rpc::new(plan.direct_ledger_url()).unwrap(), decide);
    let url = futures::executor::block_on(started).url().to_string();
    let ids: Vec<_> = plan.nodes().map(|node| node.id).filter(|id| roles.contains(&id.role)).collect();
    ids.into_iter().for_each(|id| plan.node_mut(id).ledger_url = Some(url.clone()));
    url
}

/// The nodes of these roles get an endpoint that fails the methods that `picks` picks, while `is_failing` is set.
async fn start_behind_a_proxy(
    roles: &[Role],
    is_failing: Arc<AtomicBool>,
    picks: fn(&str) -> bool,
) -> TestNet {
    TestNet::start_with(Options::small(), |plan| {
        put_behind_a_proxy(plan, roles, move |method, _| match picks(method) {
            true if is_failing.load(SeqCst) => Handling::ForwardThenFail(-32603, "internal error"),
            _ => Handling::Forward,
        });
    })
    .await
}

/// Of nodes that get no receipts. That is twice their limit, so that they have long heard of it.
async fn until_far_ahead(net: &TestNet) {
    Calculator::deploy(net).await;
    let rpc = Rpc::new(net.plan().direct_ledger_url()).unwrap();
    let head = async || rpc.header(Tag::Latest).await.unwrap().number;
    let stuck_at = head().await;
    eventually("the ledger is far ahead", async || (head().await > stuck_at + 64).then_some(())).await;
}

/// Their endpoint still names each new block, so they know how far behind they are.
async fn leave_behind(role: Role) -> TestNet {
    let is_failing = Arc::new(AtomicBool::new(false));
    let net = start_behind_a_proxy(&[role], is_failing.clone(), |method| method.ends_with("Receipts")).await;
    let calculator = Calculator::deploy(&net).await;
    let read = async |value, patience| {
        let (_, handles) = calculator.run(&[Operation::Constant(value)]).await.unwrap();
        calculator.client.decrypt(&calculator.owner, &handles).timeout(patience).await
    };
    read(5, PATIENCE).await.unwrap();
    veilpay(net.plan().dir(), "status --network network.toml").await.succeeded();

    is_failing.store(true, SeqCst);
    // Until it is far behind, a key node rightly answers from the ledger's final state.
    if role == Role::Key {
        until_far_ahead(&net).await;
    }
    read(6, A_WHILE / 3).await.unwrap_err();
    assert_status_comes_to_fail(&net).await;
    net
}

#[tokio::test(flavor = "multi_thread")]
async fn key_nodes_that_are_far_behind_the_ledger_are_not_ready() {
    let net = leave_behind(Role::Key).await;
    let (readyz, deadline) =
        (net.plan().node(NodeId::key(0)).direct_url() + "/readyz", Instant::now() + A_WHILE);
    while http::client().get(&readyz).send().await.unwrap().status().is_success() {
        assert!(Instant::now() < deadline, "the key node still says that it is ready");
        sleep(Duration::from_secs(1)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn key_nodes_that_are_over_32_blocks_behind_push_nothing_until_they_have_caught_up() {
    let is_failing = Arc::new(AtomicBool::new(false));
    let net =
        start_behind_a_proxy(&[Role::Key], is_failing.clone(), |method| method.ends_with("Receipts")).await;
    let mut firm = TestFirm::found(&net).await;
    firm.pay_and_check(1).await;

    is_failing.store(true, SeqCst);
    until_far_ahead(&net).await;
    // It rests on a permanent grant that they know of, so they need no new block to answer it.
    let mut payslip = Box::pin(firm.people[0].payslip());
    assert!(timeout(A_WHILE / 5, &mut payslip).await.is_err(), "the read ended");

    is_failing.store(false, SeqCst);
    assert_eq!(payslip.await.unwrap().year, 2030);
}

#[tokio::test(flavor = "multi_thread")]
async fn operators_that_are_far_behind_the_ledger_do_not_pass_for_a_quorum() {
    leave_behind(Role::Operator).await;
}
