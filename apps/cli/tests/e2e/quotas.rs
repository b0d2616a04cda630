//! A payroll on a network that has a registrar.

use std::sync::Arc;

use serde_json::{Value, json};
use veilpay_chain::{Rpc, Sender, Tag, Tx};
use veilpay_localnet::{Ledger, Options, Registrar};
use veilpay_protocol::{Identity, abi::Executor};

use crate::support::{
    calculator::{Calculator, Step, runCall},
    firm::TestFirm,
    network::{TestNet, eventually},
};

/// An input, five multiplications and 21 additions.
const PAYMENT_MS: u64 = 280;
const QUOTA_MS: u64 = 100_000;

#[tokio::test(flavor = "multi_thread")]
async fn a_firm_pays_rightly_with_no_quota_and_then_out_of_its_employers() {
    let registrar = Arc::new(Identity::generate(&mut rand::thread_rng()));
    let net =
        TestNet::start(Options { registrar: Registrar::Account(registrar.address()), ..Options::small() })
            .await;
    net.fund(&[registrar.address()]).await.unwrap();
    let mut firm = TestFirm::found(&net).await;
    firm.pay_and_check(1).await;

    let (executor, sponsor) =
        (net.network().contracts.executor, firm.employer.firm().summary().await.unwrap().officers.employer);
    let grant = Executor::setQuotaCall { sponsor, capacityMs: QUOTA_MS, refillMsPerSecond: 0 };
    let registrar = Sender::new(net.watcher(), registrar);
    registrar.send(Tx::call(executor, &grant)).await.unwrap().finalized().await.unwrap();
    firm.pay_and_check(2).await;

    // It pays for the first run too, unless that was recorded in time.
    let quota = net.rpc().call(executor, &Executor::quotaOfCall { sponsor }, Tag::Latest).await.unwrap();
    assert!(QUOTA_MS - quota.availableMs >= PAYMENT_MS * firm.people.len() as u64);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reorganization_gives_back_what_a_dropped_transaction_took() {
    let registrar = Arc::new(Identity::generate(&mut rand::thread_rng()));
    let ledger = Ledger::Bundled { nodes: 1, control: true };
    let options = Options { registrar: Registrar::Account(registrar.address()), ledger, ..Options::small() };
    let net = TestNet::start(options).await;
    net.fund(&[registrar.address()]).await.unwrap();
    let calculator = Calculator::deploy(&net).await;
    let (executor, sponsor) = (net.network().contracts.executor, calculator.address);
    let grant = Executor::setQuotaCall { sponsor, capacityMs: QUOTA_MS, refillMsPerSecond: 0 };
    let registrar = Sender::new(net.watcher(), registrar);
    registrar.send(Tx::call(executor, &grant)).await.unwrap().finalized().await.unwrap();

    let control = Rpc::new(net.plan().control_url().unwrap()).unwrap();
    let quota_of = Executor::quotaOfCall { sponsor };
    let available = async || net.rpc().call(executor, &quota_of, Tag::Latest).await.unwrap().availableMs;
    // On a slow machine a transaction may be final before the order comes.
    let (before, during) = eventually("a transaction is dropped", async || {
        let before = available().await;
        let run = runCall { steps: vec![Step::of(&calculator.encrypt(1, 1).await)] };
        let sent = calculator.sender.send(Tx::call(sponsor, &run).once()).await.unwrap();
        let transaction = json!(sent.included().await.unwrap().transaction);
        let during = available().await;
        let done: Value = control.request("ledger_reorg", json!([6, "drop", 1])).await.unwrap();
        done["dropped"].as_array().unwrap().contains(&transaction).then_some((before, during))
    })
    .await;
    assert!(during < before, "it took nothing");
    assert_eq!(available().await, before);
}
