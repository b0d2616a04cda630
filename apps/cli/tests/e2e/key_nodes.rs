//! Key nodes, asked directly with no gateway between, against the real contracts.

use std::{
    collections::BTreeSet,
    sync::{Arc, Mutex},
    time::Duration,
};

use alloy_primitives::B256;
use futures::future::join_all;
use serde_json::{Value, json};
use veilpay_chain::{Tag, Tx};
use veilpay_cipher::{Combiner, SealingKey, Subject};
use veilpay_localnet::{Localnet, NodeId, Options, Role};
use veilpay_node::Peer;
use veilpay_protocol::{
    Class, Fold, Handle, Request, SignedRequest,
    stream::{Refused, Want},
    wire::Answer,
};

use crate::{
    proxy::Handling,
    status::put_behind_a_proxy,
    support::{
        calculator::Calculator,
        firm::{TestFirm, split},
        network::{TestNet, eventually},
        shares::outcome,
    },
};

/// More than a key node reads again at its start.
pub const BLOCKS_TO_FORGET: u64 = 70;

#[tokio::test(flavor = "multi_thread")]
async fn key_nodes_answer_directly_for_new_and_old_permanent_grants_and_for_no_revocable_one() {
    let net = TestNet::start(Options::small()).await;
    let mut firm = TestFirm::found(&net).await;
    let worker = firm.people[0].identity.clone();
    let calculator = Calculator {
        sender: veilpay_chain::Sender::new(net.watcher(), worker.clone()),
        owner: worker.clone(),
        ..Calculator::deploy(&net).await
    };
    let (_, revocable) = calculator.run(&[calculator.encrypt(5, 4).await]).await.unwrap();
    firm.pay_and_check(1).await;
    assert_eq!(calculator.read(&revocable).await, [5]);

    let payslip = firm.people[0].handles().await;
    let (gross, key) = (payslip[0], SealingKey::generate(&mut rand::thread_rng()));
    let sign = |handles: Vec<Handle>| {
        let request = Request::new(worker.address(), handles, key.public_key().into(), u64::MAX);
        Request { grants: vec![payslip.clone()], ..request }.sign(net.network(), &worker)
    };
    let forged = SignedRequest { signature: sign(vec![gross]).signature, ..sign(vec![payslip[1]]) };
    let requests = vec![sign(vec![gross]), sign(revocable.clone()), sign(vec![gross, revocable[0]]), forged];
    let id = requests[0].request.id(net.network());

    let recent = answers_to_the_first_alone(&net, &requests).await;
    let finalized = async || net.rpc().header(Tag::Finalized).await.unwrap().number;
    let granted_at = recent[0].block;
    eventually("the grant is old", async || {
        (finalized().await > granted_at + BLOCKS_TO_FORGET).then_some(())
    })
    .await;
    net.kill(NodeId::key(0));
    net.start(NodeId::key(0)).unwrap();
    let answers = answers_to_the_first_alone(&net, &requests).await;
    assert!((granted_at + 1..=finalized().await).contains(&answers[0].block), "it asked the ledger");

    let subjects = [Subject::new(gross.0.0, &answers[0].ciphertexts[0], Fold::High.limbs_of(gross)).unwrap()];
    let open = |(index, answer): (u8, &Answer)| {
        assert_eq!(answer.signer(net.network(), id), Some(index.into()));
        key.open_answer(&id, index, &answer.sealed).unwrap()
    };
    let shares: Vec<_> = (0..).zip(&answers).map(open).collect();
    let combiner = Combiner::new(firm.client.public_keys(), net.network().key_nodes.threshold).unwrap();
    let expected = split(firm.people[0].salary.0 + firm.people[0].bonus.0, 0).gross.0;
    assert!(combiner.combine(&id, &subjects, &shares).unwrap()[0].is(expected));
}

/// Every key node's answer to the first request, once it has refused all the others.
async fn answers_to_the_first_alone(net: &Localnet, requests: &[SignedRequest]) -> Vec<Answer> {
    let block = net.rpc().header(Tag::Finalized).await.unwrap().number;
    let answer = async |url| {
        let peer = Peer::new(url);
        let ask =
            |signed: &SignedRequest| outcome(&peer, Class::Covered, Want::direct(signed.clone(), block));
        let mut outcomes = join_all(requests.iter().map(ask)).await;
        assert!(outcomes[1..].iter().all(|outcome| *outcome == Err(Refused::NotAllowed)), "{outcomes:?}");
        outcomes.swap_remove(0).unwrap()
    };
    join_all(net.network().key_nodes.iter().map(|node| answer(&node.url))).await
}

/// A gateway may have eight blocks read at once, but two of these are more than 300 million gas.
#[tokio::test(flavor = "multi_thread")]
async fn a_key_node_reads_heavy_old_blocks_one_at_a_time_even_for_a_gateway() {
    #[derive(Default)]
    struct Reads {
        watched: Vec<Value>,
        under_way: BTreeSet<usize>,
        most_at_once: usize,
    }
    let reads = Arc::new(Mutex::new(Reads::default()));
    let seen = reads.clone();
    let read_slowly = move |method: &str, params: &Value| {
        let mut reads = seen.lock().unwrap();
        let watched = reads.watched.iter().position(|hash| *hash == params[0]);
        if let Some(block) = watched.filter(|_| method.ends_with("Receipts")) {
            reads.under_way.insert(block);
            reads.most_at_once = reads.most_at_once.max(reads.under_way.len());
            drop(reads);
            tokio::task::block_in_place(|| std::thread::sleep(Duration::from_millis(500)));
            seen.lock().unwrap().under_way.remove(&block);
        }
        Handling::Forward
    };
    let sizes = Options { key_nodes: 1, key_threshold: 1, gateways: 1, ..Options::small() };
    let net =
        TestNet::start_with(sizes, |plan| _ = put_behind_a_proxy(plan, &[Role::Key], read_slowly)).await;
    let mut heavy = Vec::new();
    for _ in 0..3 {
        // An invalid instruction uses up all the gas.
        let burn = Tx::create([0xfe]).gas(160_000_000);
        let before = net.rpc().header(Tag::Latest).await.unwrap().number;
        net.funder().send(burn).await.unwrap();
        for number in before + 1.. {
            let header = eventually("a block", async || net.rpc().final_header(number).await.ok()).await;
            if header.gas_used >= 160_000_000 {
                heavy.push(header);
                break;
            }
        }
    }

    let (network, gateway) = (net.network(), net.identity(NodeId::gateway(0)).clone());
    let key_node = &network.key_nodes[0];
    let peer = Peer::new(&key_node.url).calling_as(network.clone(), gateway.into(), key_node.address);
    let ask = |block| outcome(&peer, Class::Covered, Want::OnLedger { id: B256::ZERO, block });
    // Once this is refused, the key node's follower has passed the heavy blocks.
    ask(heavy[2].number + 1).await.unwrap_err();
    reads.lock().unwrap().watched = heavy.iter().map(|header| json!(header.hash)).collect();
    let outcomes = join_all(heavy.iter().map(|header| ask(header.number))).await;
    assert!(outcomes.iter().all(|outcome| *outcome == Err(Refused::NotAllowed)), "{outcomes:?}");
    let most_at_once = reads.lock().unwrap().most_at_once;
    assert_eq!(most_at_once, 1);
}

/// The kernel weighs two threads that are five steps of niceness apart as three to one, and starves neither.
#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn payslips_have_three_quarters_of_a_busy_key_node_and_covered_reads_keep_the_rest() {
    let net = TestNet::start(Options::small()).await;
    let pid = net.pid(NodeId::key(0)).unwrap();
    let niceness_of = |name: &str| -> Vec<i32> {
        let threads = std::fs::read_dir(format!("/proc/{pid}/task")).unwrap();
        let stats = threads.filter_map(|it| std::fs::read_to_string(it.ok()?.path().join("stat")).ok());
        let niceness = |stat: String| stat.split_once(name)?.1.split_whitespace().nth(16)?.parse().ok();
        stats.filter_map(niceness).collect()
    };
    eventually("each class has as many threads, and the covered ones give way", async || {
        let own = niceness_of("(veilpay)")[0];
        let [awaited, covered] = ["(seal-awaited)", "(seal-covered)"].map(niceness_of);
        let all_at = |niceness: i32| vec![niceness.min(19); awaited.len().max(1)];
        (awaited == all_at(own) && covered == all_at(own + 5)).then_some(())
    })
    .await;
}
