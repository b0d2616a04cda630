//! The payroll client itself behind a load balancer, one of whose backends has stopped.

use std::{sync::Arc, time::Duration};

use alloy_primitives::U256;
use futures::future::try_join_all;
use veilpay_chain::{Rpc, Tag};
use veilpay_client::Client;
use veilpay_localnet::{Ledger, NodeId, Options, Role};
use veilpay_payroll::sheet::{Row, Terms};
use veilpay_payroll::{Cents, Keys, Micros, Native};
use veilpay_payroll_client::abi::Contract::disclosedToCall;
use veilpay_payroll_client::{
    Amounts, Employer, Firm, Founding, Job, Newcomer, Pay, PayPeriod, Payday, Worker,
};
use veilpay_protocol::{Address, Identity};
use veilpay_scenario::FaultKind::Stale;

use crate::scene::{Scene, eventually};

/// Each call has an even chance of the stale backend, so a client that believes it seldom gets past this many.
const TRIES: u8 = 12;

const TIMEOUT: Duration = Duration::from_secs(300);

fn host(client: Client, own: &Arc<Identity>) -> Native {
    Native::new(client, Keys { own: own.clone(), wallet: None, payer: None }, TIMEOUT)
}

/// It withholds nothing.
async fn found(host: &Native) -> Employer<Native> {
    let (rates, reader, reference) = (Default::default(), host.reader(), String::new());
    let founding = Founding { rates, year: 2027, reader, predecessor: None, reference, backing: None };
    host.found(&founding, "").await.unwrap()
}

async fn hire_and_fund(employer: &Employer<Native>, worker: Address, limit: Option<Cents>) {
    let value = Newcomer { terms: Terms { salary: Cents(500), limit }, ..Newcomer::default() };
    let hire = Job::Hire { rows: vec![Row { line: 2, worker, value }], takes_back: false };
    for job in [hire, Job::Deposit { cents: Cents(10_000), reference: String::new(), is_whole: false }] {
        employer.apply(&job, |_| ()).await.unwrap();
    }
}

async fn pay(employer: &Employer<Native>, month: u8, worker: Address, bonus: Cents) {
    let period = PayPeriod { dates: format!("2027-{month:02}").parse().unwrap(), off_cycle: None };
    let rows =
        vec![Row { line: 2, worker, value: Pay { amounts: Amounts::Bonus(bonus), note: String::new() } }];
    employer.pay(Payday { period, pay_date: None, label: 0, is_held: false, rows }, |_| ()).await.unwrap();
    employer.fund().await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stale_backend_hides_no_run_from_an_employer_and_no_grant_from_a_revocation() {
    let stale = [(NodeId::LEDGER, Stale)];
    let options = Options { ledger: Ledger::Bundled { nodes: 3, control: true }, ..Options::small() };
    let scene = Scene::start(options, &stale).await;
    let (net, identity) = (scene.net(), scene.user.identity.clone());
    let balancer = Rpc::new(net.plan().node(NodeId::key(0)).ledger_url.as_ref().unwrap()).unwrap();
    let client = Client::connect_through(balancer, net.network().clone()).await.unwrap();
    let employer = found(&host(client, &identity)).await;
    scene.inflict(&stale).await;

    let (worker, firm) = (identity.address(), employer.firm());
    hire_and_fund(&employer, worker, Some(Cents(100))).await;
    pay(&employer, 1, worker, Cents(7)).await;
    for _ in 0..TRIES {
        assert_eq!(firm.run(1).await.unwrap().payments, 1);
    }

    let auditors: Vec<_> = (1..=TRIES).map(Address::repeat_byte).collect();
    let grant = async |&auditor| employer.apply(&Job::GrantAuditor { auditor, runs: vec![1] }, |_| ()).await;
    try_join_all(auditors.iter().map(grant)).await.unwrap();
    try_join_all(auditors.iter().map(|&auditor| employer.revoke(auditor))).await.unwrap();
    for outsider in auditors {
        let held = net.rpc().call(firm.address(), &disclosedToCall { outsider }, Tag::Finalized).await;
        assert_eq!(held.unwrap(), U256::ZERO, "{outsider} can still read");
    }

    let worker = Worker::open(firm.clone(), worker).await.unwrap();
    let payslip = worker.payslip(&worker.postings(1).await.unwrap()[0]).await.unwrap();
    assert_eq!(payslip.lines.net, Micros::from_cents(507));
    assert!(worker.advance(Cents(30), "").await.unwrap());
    assert_eq!(worker.headroom().await.unwrap(), Micros::from_cents(70));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_says_that_it_is_stale_gets_no_old_figure_shown_as_the_present_one() {
    let stale = [(NodeId::LEDGER, Stale)];
    let options = Options { ledger: Ledger::Bundled { nodes: 3, control: true }, ..Options::small() };
    let scene = Scene::start(options, &stale).await;
    let (net, identity) = (scene.net(), scene.user.identity.clone());
    let (employer, worker) = (found(&host(scene.user.client.clone(), &identity)).await, identity.address());
    hire_and_fund(&employer, worker, None).await;
    pay(&employer, 1, worker, Cents(7)).await;

    let replica = net.plan().node(NodeId { role: Role::Ledger, index: 2 }).direct_url();
    // A new process, which reaches only that replica. It may fail, but what it shows must be true.
    let look = async || {
        let client = Client::connect_through(Rpc::new(&replica).ok()?, net.network().clone()).await.ok()?;
        let firm = Firm::open(host(client, &identity), employer.firm().address()).await.ok()?;
        let treasury = Employer::new(firm.clone()).treasury().await.ok()?;
        Some((Worker::open(firm, worker).await.ok()?.postings(1).await.ok()?[0].run, treasury))
    };
    assert_eq!(look().await, Some((1, Micros::from_cents(9_493))));

    scene.inflict(&stale).await;
    eventually("the replica says that it is stale", async || {
        let call = serde_json::json!({ "jsonrpc": "2.0", "id": 0, "method": "eth_chainId" });
        let reply = veilpay_node::http::client().post(&replica).json(&call).send().await;
        reply.is_ok_and(|reply| reply.headers().contains_key("ledger-stale"))
    })
    .await;
    pay(&employer, 2, worker, Cents(2_000)).await;
    let (shown, present) = (look().await, (2, Micros::from_cents(6_993)));
    assert!(shown.is_none_or(|shown| shown == present), "it showed {shown:?}, and not {present:?}");
}
