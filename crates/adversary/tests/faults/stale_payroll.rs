//! The payroll client itself behind a load balancer, one of whose backends has stopped.

use alloy_primitives::U256;
use futures::future::try_join_all;
use veilpay_chain::{Rpc, Tag, Watcher};
use veilpay_client::Client;
use veilpay_localnet::{Ledger, NodeId, Options};
use veilpay_payroll::contract::{Payroll, Rates};
use veilpay_payroll::sheet::{Row, Terms};
use veilpay_payroll::{Cents, Employer, Micros, Worker};
use veilpay_protocol::Address;
use veilpay_scenario::FaultKind::Stale;

use crate::scene::Scene;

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
