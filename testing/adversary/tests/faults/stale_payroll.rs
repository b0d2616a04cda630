//! The payroll client itself behind a load balancer, one of whose backends has stopped.

use alloy_primitives::U256;
use futures::future::try_join_all;
use veilpay_chain::{Rpc, Tag, Watcher};
use veilpay_client::Client;
use veilpay_localnet::{Ledger, NodeId, Options, Role};
use veilpay_payroll::contract::{Payroll, Rates};
use veilpay_payroll::sheet::{Row, Terms};
use veilpay_payroll::{Cents, Employer, Firm, Micros, Payslips, Worker};
use veilpay_protocol::Address;
use veilpay_scenario::FaultKind::Stale;

use crate::scene::{Scene, eventually};

/// Each call has an even chance of the stale backend, so a client that believes it seldom gets past this many.
const TRIES: u8 = 12;

#[tokio::test(flavor = "multi_thread")]
async fn a_stale_backend_hides_no_run_from_an_employer_and_no_grant_from_a_revocation() {
    let stale = [(NodeId::LEDGER, Stale)];
    let options = Options { ledger: Ledger::Bundled { nodes: 3, control: true }, ..Options::small() };
    let scene = Scene::start(options, &stale).await;
    let (net, identity) = (scene.net(), scene.user.identity.clone());
    let balancer = Rpc::new(net.plan().node(NodeId::key(0)).ledger_url.as_ref().unwrap()).unwrap();
    let client = Client::connect_through(balancer.clone(), net.network().clone()).await.unwrap();
    let watcher = Watcher::start(balancer).await.unwrap();
    let rates = Rates { federal: 0, state: 0, social: 0, retirement: 0 };
    let employer = Employer::deploy(&client, &watcher, identity.clone(), rates, 2027).await.unwrap();
    scene.inflict(&stale).await;

    let (line, worker, firm) = (2, identity.address(), employer.firm());
    let terms = Terms { salary: Cents(500), limit: Some(Cents(100)) };
    employer.hire(&[Row { line, worker, value: terms }], |_| ()).await.unwrap();
    employer.pay(1, &[Row { line, worker, value: Cents(7) }], |_| ()).await.unwrap();
    for _ in 0..TRIES {
        assert_eq!(firm.summary().await.unwrap().paid_in_latest_run, 1);
    }

    let auditors: Vec<_> = (1..=TRIES).map(Address::repeat_byte).collect();
    try_join_all(auditors.iter().map(|&auditor| employer.grant_auditor(auditor, 1))).await.unwrap();
    try_join_all(auditors.iter().map(|&auditor| employer.revoke(auditor))).await.unwrap();
    for reader in auditors {
        let held = net.rpc().call(firm.address(), &Payroll::disclosedToCall { reader }, Tag::Finalized).await;
        assert_eq!(held.unwrap(), U256::ZERO, "{reader} can still read");
    }

    let worker = Worker::new(firm.clone(), identity);
    assert_eq!(worker.payslip(None).await.unwrap().amounts.net, Micros::from_cents(507));
    assert_eq!(worker.advance(Cents(30), "", |_| ()).await.unwrap().headroom, Micros::from_cents(70));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_says_that_it_is_stale_gets_no_old_figure_shown_as_the_present_one() {
    let stale = [(NodeId::LEDGER, Stale)];
    let options = Options { ledger: Ledger::Bundled { nodes: 3, control: true }, ..Options::small() };
    let scene = Scene::start(options, &stale).await;
    let (net, identity) = (scene.net(), scene.user.identity.clone());
    let rates = Rates { federal: 0, state: 0, social: 0, retirement: 0 };
    let employer = Employer::deploy(&scene.user.client, net.watcher(), identity.clone(), rates, 2027).await;
    let (employer, line, worker) = (employer.unwrap(), 2, identity.address());
    let terms = Terms { salary: Cents(500), limit: None };
    employer.hire(&[Row { line, worker, value: terms }], |_| ()).await.unwrap();
    employer.fund(Cents(10_000), "").await.unwrap();
    employer.pay(1, &[Row { line, worker, value: Cents(7) }], |_| ()).await.unwrap();

    let replica = net.plan().node(NodeId { role: Role::Ledger, index: 2 }).direct_url();
    // A new process, which reaches only that replica. It may fail, but what it shows must be true.
    let look = async || {
        let (rpc, payroll) = (Rpc::new(&replica).ok()?, employer.firm().address());
        let client = Client::connect_through(rpc.clone(), net.network().clone()).await.ok()?;
        let payslips = Payslips::at(&client, payroll, identity.clone()).await.ok()?;
        let firm = Firm::open(&client, &Watcher::start(rpc).await.ok()?, payroll).await.ok()?;
        let treasury = Employer::new(firm, identity.clone()).ok()?.treasury().await.ok()?;
        Some((payslips.open(None, |_, _| ()).await.ok()?.run, treasury))
    };
    assert_eq!(look().await, Some((1, Micros::from_cents(9_493))));

    scene.inflict(&stale).await;
    eventually("the replica says that it is stale", async || {
        let call = serde_json::json!({ "jsonrpc": "2.0", "id": 0, "method": "eth_chainId" });
        let reply = veilpay_node::http::client().post(&replica).json(&call).send().await;
        reply.is_ok_and(|reply| reply.headers().contains_key("ledger-stale"))
    })
    .await;
    employer.pay(2, &[Row { line, worker, value: Cents(2_000) }], |_| ()).await.unwrap();
    let (shown, present) = (look().await, (2, Micros::from_cents(6_993)));
    assert!(shown.is_none_or(|shown| shown == present), "it showed {shown:?}, and not {present:?}");
}
