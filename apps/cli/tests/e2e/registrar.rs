//! Quotas decide what is computed first, and never whether.

use std::{fs, path::Path};

use alloy_sol_types::SolValue;
use futures::future::join_all;
use serde_json::{Value, json};
use veilpay_chain::{Sender, Tag};
use veilpay_client::{Bucket, HandleStage, Quotas};
use veilpay_localnet::{NodeId, Options, Pad, PadMode, Registrar};
use veilpay_node::{http, identity_file};
use veilpay_protocol::{Address, BatchId, Operation, Tier, abi::Executor};

use crate::first_release::as_released;
use crate::{
    anvil::on_anvil,
    impostors::create,
    support::{
        calculator::Calculator,
        command::{Ran, veilpay},
        network::{PATIENCE, TestNet, eventually},
    },
};

pub const AS_REGISTRAR: &str = "--key registrar/identity.key";

async fn run(dir: &Path, arguments: &str) -> Ran {
    veilpay(dir, &format!("{arguments} --network network.toml")).await
}

async fn quota_of(dir: &Path, account: impl std::fmt::Display) -> Value {
    run(dir, &format!("quota show {account} --json")).await.json()["quota"].take()
}

async fn keygen(dir: &Path, name: &str) -> String {
    veilpay(dir, &format!("keygen {name}.key --address")).await.succeeded().trim().to_owned()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_request_does_not_replace_a_quota_that_is_being_set_by_hand() {
    on_anvil(Options { registrar: Registrar::OnRequest, ..Options::small() }, &[], async |net| {
        let key = identity_file::read(&net.plan().dir().join("registrar/identity.key")).unwrap();
        let (registrar, quotas) =
            (Sender::new(net.watcher(), key.into()), Quotas::new(net.rpc().clone(), net.network()));
        let (sponsor, bucket) = (Address::repeat_byte(1), Bucket { capacity_ms: 5000, refill_ms_per_s: 0 });
        let mine_every_s = async |seconds: u64| {
            net.rpc().request_optional::<Value>("evm_setIntervalMining", json!([seconds])).await.unwrap();
        };
        let next_nonce = async || net.rpc().nonce(registrar.address(), Tag::Pending).await.unwrap();

        mine_every_s(0).await;
        let nonce = next_nonce().await;
        registrar.send(quotas.set_quota(sponsor, bucket)).await.unwrap();
        let mine_both = async {
            eventually("both are sent", async || (next_nonce().await == nonce + 2).then_some(())).await;
            mine_every_s(1).await;
        };
        tokio::join!(quotas.request(sponsor), mine_both).0.unwrap();
        assert_eq!(quotas.of(sponsor).await.unwrap().bucket.capacity_ms, 5000);
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_requested_quota_is_final_when_the_command_ends() {
    let options = Options { registrar: Registrar::OnRequest, block_ms: 500, ..Options::small() };
    let (net, sponsor) = (TestNet::start(options).await, Address::repeat_byte(1));
    run(net.plan().dir(), &format!("quota request {sponsor}")).await.succeeded();
    let question = Executor::quotaOfCall { sponsor };
    let quota = net.rpc().call(net.network().contracts.executor, &question, Tag::Finalized).await;
    assert_eq!(quota.unwrap().capacityMs, 600_000);
}

/// `veilpay deploy` of the third release named such a contract as the executor's registrar.
#[tokio::test(flavor = "multi_thread")]
async fn a_key_acts_through_a_released_registrar_contract_until_the_key_nodes_replace_it_there() {
    let net = TestNet::start(Options { registrar: Registrar::OnRequest, ..Options::small() }).await;
    let (dir, contracts) = (net.plan().dir(), net.network().contracts);
    let keys =
        [keygen(dir, "first").await, keygen(dir, "next").await].map(|it| it.parse::<Address>().unwrap());
    net.fund(&keys).await.unwrap();
    let arguments = (contracts.committees, keys[0]).abi_encode_params();
    let contract = create(&net, "../released/45467612/Registrar", arguments).await;
    let nominate = async |key: Address| {
        let line = |node| format!("quota registrar {key} --key key-0{node}/identity.key");
        join_all((0..3).map(async |node| run(dir, &line(node)).await.succeeded())).await;
    };
    let set = async |seconds: u64, key: &str| {
        run(dir, &format!("quota set {contract} --capacity {seconds} --refill 0 --key {key}.key")).await
    };

    nominate(contract).await;
    set(1, "first").await.succeeded();
    assert_eq!(quota_of(dir, contract).await["capacity_ms"], 1000);
    nominate(keys[1]).await;
    set(2, "first").await.failed(4, "the registrar is");
    set(3, "next").await.succeeded();
    assert_eq!(quota_of(dir, contract).await["capacity_ms"], 3000);
    let named = net.rpc().call(contracts.executor, &Executor::registrarCall {}, Tag::Head).await;
    assert_eq!(named.unwrap(), contract);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_key_that_can_never_be_the_registrars_ends_it_with_code_3() {
    let net = TestNet::start(Options { registrar: Registrar::None, ..Options::small() }).await;
    let config = "network = 'network.toml'\nidentity = 'funder.key'\ndata = 'wrong'\nlisten = '127.0.0.1:0'";
    fs::write(net.plan().dir().join("wrong.toml"), config).unwrap();
    let ended = tokio::time::timeout(PATIENCE, veilpay(net.plan().dir(), "registrar --config wrong.toml"));
    ended.await.unwrap().failed(3, "is not this network's registrar");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_registrar_is_ready_only_while_its_ledger_makes_blocks() {
    let net = TestNet::start(Options { registrar: Registrar::OnRequest, ..Options::small() }).await;
    let url = format!("{}/readyz", net.network().registrar_url.as_ref().unwrap());
    let is_ready = async || http::client().get(&url).send().await.unwrap().status().is_success();
    net.pause(NodeId::LEDGER).unwrap();
    eventually("it is not ready", async || (!is_ready().await).then_some(())).await;
    net.resume(NodeId::LEDGER).unwrap();
    eventually("it is ready again", async || is_ready().await.then_some(())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_firm_gets_a_quota_once_and_it_covers_what_it_can_of_a_run_and_of_what_that_builds_on() {
    let net = TestNet::start(Options { registrar: Registrar::OnRequest, ..Options::small() }).await;
    let dir = net.plan().dir();
    let (boss, ann, ben) = (keygen(dir, "boss").await, keygen(dir, "ann").await, keygen(dir, "ben").await);
    net.fund(&[boss.parse().unwrap()]).await.unwrap();
    fs::write(dir.join("staff.csv"), format!("address,salary,bonus\n{ann},1000,200\n{ben},2000,0\n"))
        .unwrap();

    let create =
        "payroll create --year 2030 --federal 20 --state 5 --social 1 --retirement 4 --key boss.key --json";
    let payroll = run(dir, create).await.json()["payroll"].as_str().unwrap().to_owned();
    let granted = quota_of(dir, &payroll).await;
    assert!(granted["sponsor"].as_str().unwrap().eq_ignore_ascii_case(&boss), "{granted}");
    assert_eq!(granted["capacity_ms"], 600_000);

    let set =
        async |bucket: &str| run(dir, &format!("quota set {boss} {bucket} {AS_REGISTRAR}")).await.succeeded();
    run(dir, &format!("quota set {boss} --capacity 9 --refill 9 --key boss.key"))
        .await
        .failed(4, "the registrar is");
    // Only the first release's program hires and pays without opening anything.
    let before =
        async |line: &str| as_released(dir, &format!("{line} --key boss.key --network network.toml")).await;
    let old = before(create.split(" --key").next().unwrap()).await["payroll"].as_str().unwrap().to_owned();
    set("--capacity 0 --refill 0").await;

    // Without a quorum nothing is recorded, so the hiring is still owed for when the pay builds on it.
    let away = [NodeId::operator(0), NodeId::operator(1)];
    away.iter().for_each(|&operator| net.pause(operator).unwrap());
    before(&format!("payroll hire staff.csv --payroll {old}")).await;
    set("--capacity 0.4 --refill 0").await;
    before(&format!("payroll pay staff.csv --run 1 --payroll {old}")).await;
    assert_eq!(
        quota_of(dir, &payroll).await["available_ms"],
        400 - 280 - 50,
        "Ann's payment, and her salary"
    );

    run(dir, &format!("quota request {payroll}")).await.succeeded();
    assert_eq!(quota_of(dir, &boss).await["available_ms"], 70, "asking again fills no bucket");

    away.iter().for_each(|&operator| net.resume(operator).unwrap());
    for (worker, net_pay) in [("ann", "840.00"), ("ben", "1400.00")] {
        let payslip = run(dir, &format!("payslip --payroll {old} --key {worker}.key --json")).await.json();
        assert_eq!(payslip["amounts"]["net"], net_pay);
    }

    let hire =
        format!("payroll hire staff.csv --ignore bonus --payroll {payroll} --key boss.key --check-quota");
    assert_ne!(run(dir, &hire).await.succeeded(), "The quota covers this.\n");
    run(dir, &format!("quota prices --add 1 --mul 2 --input 3 {AS_REGISTRAR}")).await.succeeded();
    assert_eq!(run(dir, &hire).await.succeeded(), "The quota covers this.\n");
}

#[tokio::test(flavor = "multi_thread")]
async fn junk_holds_up_no_covered_checkpoint_and_is_recorded_in_the_end() {
    let unpadded = Pad { mode: PadMode::Wait, ..Options::small().pad };
    let pad = Pad { mul_ms: 2000.0, ..unpadded };
    let net = TestNet::start(Options { registrar: Registrar::OnRequest, pad, ..Options::small() }).await;
    let (hostile, honest) = tokio::join!(Calculator::deploy(&net), Calculator::deploy(&net));
    run(net.plan().dir(), &format!("quota request {}", honest.address)).await.succeeded();
    let is_recorded = async |block, tier| {
        let batch = BatchId::new(block, tier);
        !net.rpc().root_of(net.network().contracts.checkpoints, batch, Tag::Latest).await.unwrap().is_zero()
    };

    // A chain that takes longer than any test waits, and one more link beside each attempt of the honest work.
    let mut links = 300;
    let chain = [Operation::Constant(7)].into_iter().chain((0..links).map(|link| Operation::Mul(link, 1)));
    hostile.run(&chain.collect::<Vec<_>>()).await.unwrap();
    let (block, junk, covered) = loop {
        let (junk, covered) = ([Operation::Mul(links, 1)], [Operation::Constant(links as u64)]);
        let (junk, covered) = tokio::try_join!(hostile.run(&junk), honest.run(&covered)).unwrap();
        if junk.0 == covered.0 {
            break (junk.0, junk.1[0], covered.1[0]);
        }
        links += 1;
    };

    honest.client.prove(covered, PATIENCE).await.unwrap();
    assert_eq!(honest.read(&[covered]).await, [links as i128]);
    assert!(is_recorded(block, Tier::Covered).await && !is_recorded(block, Tier::BestEffort).await);

    (0..net.network().operators.len()).for_each(|operator| net.set_pad(operator, unpadded).unwrap());
    assert_eq!(hostile.read(&[junk]).await, [7]);
    hostile.client.prove(junk, PATIENCE).await.unwrap();
    assert!(is_recorded(block, Tier::BestEffort).await);
}

/// The network's page explains `unknown` as "it was never emitted, or its block was replaced."
#[tokio::test(flavor = "multi_thread")]
async fn a_saved_operation_that_waits_without_a_quota_is_not_called_unknown() {
    let pad = Pad { mode: PadMode::Wait, slots: 1, add_ms: 0.0, mul_ms: 0.0, input_ms: 1_000.0 };
    let net = TestNet::start(Options { registrar: Registrar::OnRequest, pad, ..Options::small() }).await;
    let calculator = Calculator::deploy(&net).await;
    // More than an operator takes into memory at once.
    let mut runs = Vec::new();
    for _ in 0..100 {
        let input = |_| calculator.input(4, (0..1_500).map(|_| rand::random()).collect::<Vec<u8>>());
        runs.push(calculator.run(&(0..100).map(input).collect::<Vec<_>>()).await.unwrap());
    }
    let ((_, first), (block, last)) = (&runs[0], &runs[99]);
    eventually("it has long been final", async || {
        (net.rpc().header(Tag::Finalized).await.unwrap().number > block + 50).then_some(())
    })
    .await;

    for (which, handle) in [("first", first[0]), ("last", last[99])] {
        let stage = calculator.client.handle_status(handle).await.unwrap().stage;
        assert_ne!(stage, HandleStage::Unknown, "the {which} operation");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_read_that_waits_for_best_effort_work_goes_ahead_once_that_is_paid_for() {
    let pad = Pad { mode: PadMode::Wait, slots: 1, add_ms: 0.0, mul_ms: 500.0, input_ms: 0.0 };
    let alone = Options { operators: 1, operator_quorum: 1, pad, ..Options::small() };
    let net = TestNet::start(Options { registrar: Registrar::OnRequest, ..alone }).await;
    let (busy, reader) = tokio::join!(Calculator::deploy(&net), Calculator::deploy(&net));
    let set_quota = async |of: &Calculator, capacity: f64| {
        let line = format!("quota set {} --capacity {capacity} --refill 0 {AS_REGISTRAR}", of.address);
        run(net.plan().dir(), &line).await.succeeded();
    };
    set_quota(&busy, 600.0).await;
    set_quota(&reader, 0.001).await;

    // Covered work that nobody asks for, and that takes longer than the read waits.
    busy.run(&[Operation::Constant(1)]).await.unwrap();
    for first in (0..800).step_by(100) {
        let products: Vec<_> = (first..first + 100).map(|factor| Operation::Mul(0, factor + 2)).collect();
        busy.run(&products).await.unwrap();
    }
    let chain = [Operation::Constant(7)].into_iter().chain((0..4).map(|link| Operation::Mul(link, 2)));
    let (block, links) = reader.run(&chain.collect::<Vec<_>>()).await.unwrap();

    let pay_later = async {
        eventually("the key nodes have long said that they wait", async || {
            (net.rpc().header(Tag::Finalized).await.unwrap().number > block + 25).then_some(())
        })
        .await;
        set_quota(&reader, 600.0).await;
        reader.run(&[Operation::Neg(4)]).await.unwrap();
    };
    assert_eq!(tokio::join!(reader.read(&links[4..]), pay_later).0, [112]);
}
