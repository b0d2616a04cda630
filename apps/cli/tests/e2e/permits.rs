//! What a permit opens, at real gateways and at real key nodes, and what it does not.

use std::time::UNIX_EPOCH;

use futures::future::{join_all, try_join_all};
use veilpay_chain::Tag;
use veilpay_cipher::{Combiner, SessionKey};
use veilpay_client::ReadSession;
use veilpay_localnet::Options;
use veilpay_node::{Peer, http};
use veilpay_protocol::gateway::{Ask, DECRYPT_PATH, DecryptCall, DecryptUpdate, Problem, ProblemKind, Stage};
use veilpay_protocol::permit::{Permit, SignedPermit};
use veilpay_protocol::shares::{Refused, ShareAsk, Warrant};
use veilpay_protocol::{Address, BlockId, Class, Contracts, Identity, Network, Read};

use crate::support::firm::TestFirm;
use crate::support::network::{PATIENCE, TestNet};
use crate::support::shares::{open, outcome, true_ask};

fn in_s(seconds: i64) -> u64 {
    UNIX_EPOCH.elapsed().unwrap().as_secs().saturating_add_signed(seconds)
}

/// How a gateway ends a call with one read.
async fn at_gateway(net: &TestNet, gateway: usize, ask: Ask) -> Result<Stage, ProblemKind> {
    let url = net.network().gateways[gateway].url.clone() + DECRYPT_PATH;
    let reply =
        http::client().post(url).json(&DecryptCall::from(ask)).timeout(PATIENCE).send().await.unwrap();
    let text = reply.text().await.unwrap();
    let last = text.lines().last().unwrap();
    let update = serde_json::from_str::<DecryptUpdate>(last).map(|update| update.stage);
    update.map_err(|_| serde_json::from_str::<Problem>(last).unwrap().error)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_permit_opens_only_its_own_accounts_grants_in_its_own_hour_app_and_network() {
    let net = TestNet::start(Options::small()).await;
    let mut firm = TestFirm::found(&net).await;
    firm.pay_and_check(1).await;
    let (network, [worker, colleague]) =
        (&**net.network(), [0, 1].map(|at| firm.people[at].identity.clone()));
    let read = Read::new(firm.people[0].handles().await);
    let block = net.rpc().header(Tag::Finalized).await.unwrap().id();
    let session = |network: &Network, signer: &Identity, app, seconds| {
        ReadSession::new(network, signer, app, in_s(seconds), block)
    };
    let warrant = |permit: &SignedPermit| Warrant::Permit { permit: *permit, read: read.clone() };
    let values =
        true_ask(network, warrant(session(network, &worker, Address::ZERO, 0).permit())).await.values;
    let at_key_nodes = async |permit: &SignedPermit| {
        let ask = ShareAsk { warrant: warrant(permit), values: values.clone() };
        let at =
            async |peer: Peer| outcome(&peer, Class::Covered, finalized(&net).await, &ask).await.map(drop);
        join_all(Peer::key_nodes(network).into_iter().map(at)).await
    };
    let every = |verdict| vec![verdict; network.key_nodes.len()];

    // Both first, so that whatever nodes remember of a grant is there to be misused.
    for app in [Address::ZERO, firm.address()] {
        let own = session(network, &worker, app, 3000);
        assert_eq!(at_gateway(&net, 0, own.ask(0, vec![read.clone()])).await, Ok(Stage::Ready));
        assert_eq!(at_key_nodes(own.permit()).await, every(Ok(())));
    }

    let other_chain = Network { chain_id: network.chain_id + 1, ..network.clone() };
    let contracts = Contracts { committees: firm.address(), ..network.contracts };
    let other_network = Network { contracts, ..network.clone() };
    let other_app = network.contracts.checkpoints;
    let cases = [
        ("an expired permit", session(network, &worker, Address::ZERO, -1), ProblemKind::Expired),
        ("one for a later hour", session(network, &worker, Address::ZERO, 7200), ProblemKind::Expired),
        ("another chain's", session(&other_chain, &worker, Address::ZERO, 3000), ProblemKind::Forged),
        ("another network's", session(&other_network, &worker, Address::ZERO, 3000), ProblemKind::Forged),
        ("another app's", session(network, &worker, other_app, 3000), ProblemKind::Denied),
        ("a colleague's", session(network, &colleague, Address::ZERO, 3000), ProblemKind::Denied),
    ];
    for (what, session, problem) in cases {
        assert_eq!(at_gateway(&net, 0, session.ask(0, vec![read.clone()])).await, Err(problem), "{what}");
        assert_eq!(at_key_nodes(session.permit()).await, every(Err(Refused::NotAllowed)), "{what}");
    }

    for number in [block.number, block.number + 1_000_000, u64::MAX] {
        let guess = BlockId { number, hash: [7; 32].into() };
        let ahead = ReadSession::new(network, &worker, Address::ZERO, in_s(3000), guess);
        assert_eq!(at_gateway(&net, 0, ahead.ask(0, vec![read.clone()])).await, Err(ProblemKind::Expired));
        assert_eq!(at_key_nodes(ahead.permit()).await, every(Err(Refused::Outdated)));
    }

    let own = *session(network, &worker, Address::ZERO, 3000).permit();
    let session_key = SessionKey::generate(&mut rand::thread_rng()).public_key().into();
    let thiefs = Permit { session_key, ..own.permit };
    assert_eq!(at_key_nodes(&own).await, every(Ok(())));
    for forged in [SignedPermit { permit: thiefs, ..own }, thiefs.sign(network, &colleague)] {
        assert_eq!(at_key_nodes(&forged).await, every(Err(Refused::NotAllowed)));
    }
}

async fn finalized(net: &TestNet) -> u64 {
    net.rpc().header(Tag::Finalized).await.unwrap().number
}

#[tokio::test(flavor = "multi_thread")]
async fn whoever_replays_a_call_gets_only_sealed_bytes_and_nothing_at_another_gateway() {
    let net = TestNet::start(Options::small()).await;
    let firm = TestFirm::found(&net).await;
    let (network, worker) = (net.network(), &firm.people[0].identity);
    let (session, read) =
        (firm.client.session_of(worker), Read::new(vec![firm.salary_of(worker.address()).await]));
    let seen = session.ask(0, vec![read.clone()]);
    assert_eq!(at_gateway(&net, 0, seen.clone()).await, Ok(Stage::Ready));
    assert_eq!(at_gateway(&net, 1, seen).await, Err(ProblemKind::Forged));

    let (ask, block) =
        (true_ask(network, Warrant::Permit { permit: *session.permit(), read }).await, finalized(&net).await);
    let key_nodes = Peer::key_nodes(network);
    let answers =
        try_join_all(key_nodes.iter().map(|peer| outcome(peer, Class::Covered, block, &ask))).await.unwrap();
    let combiner = Combiner::new(firm.client.public_keys(), network.key_nodes.threshold).unwrap();
    let opened = open(network, &combiner, session.key(), &ask, &answers).unwrap();
    assert!(opened[0].is(firm.people[0].salary.0.into()));
    assert!(
        open(network, &combiner, &SessionKey::generate(&mut rand::thread_rng()), &ask, &answers).is_none()
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_thousand_reads_of_one_reader_all_open() {
    let net = TestNet::start(Options::small()).await;
    let mut firm = TestFirm::found(&net).await;
    firm.pay_and_check(1).await;
    let (worker, payslip) = (&firm.people[0].identity, firm.people[0].handles().await);
    let whole = firm.client.decrypt(worker, &payslip).timeout(PATIENCE).await.unwrap().values;
    let read = async |number: usize| {
        let places = [number % 10, number / 10 % 10, number / 100];
        let request = firm.client.decrypt(worker, &places.map(|at| payslip[at])).grants([payslip.clone()]);
        let opened = request.timeout(PATIENCE).await.unwrap().values;
        assert!(opened.iter().map(|it| it.value).eq(places.map(|at| whole[at].value)));
    };
    join_all((0..1000).map(read)).await;
}
