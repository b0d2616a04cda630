//! Payroll's client, on a host that has one mishap.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Instant,
};

use alloy_primitives::{Address, B256, Bytes, Log};
use alloy_sol_types::SolCall;
use serde_json::{Value, json};
use tokio::net::TcpListener;
use veilpay_client::Client;
use veilpay_node::{identity_file, network_file};
use veilpay_payroll::{Cents, Keys, Native};
use veilpay_payroll_client::{
    Error, Firm, Host, HostError, Message, Network, Opened, Opening, Plaintext, Plaintexts, TxLog, Worker,
    abi::Contract,
};

use super::Desk;
use crate::{
    employer::Office,
    proxy::Handling,
    repeats::{route, run_on},
    support::{command::veilpay, network::PATIENCE},
};

#[derive(Clone, Copy, PartialEq)]
enum Mishap {
    /// The first signatures are of a key node that does not sit, as after a change of members.
    SignerLeaves,
    NoGasToSettle,
}

#[derive(Clone)]
struct Unlucky(Native, Mishap, Arc<AtomicBool>);

macro_rules! forward {
    ($($name:ident($($argument:ident: $kind:ty),*) -> $output:ty;)*) => {$(
        async fn $name(&self, $($argument: $kind),*) -> Result<$output, HostError> {
            self.0.$name($($argument),*).await
        }
    )*};
}

impl Host for Unlucky {
    fn network(&self) -> Network {
        self.0.network()
    }
    fn sender(&self) -> Address {
        self.0.sender()
    }
    fn contracts(&self) -> Vec<Address> {
        self.0.contracts()
    }
    fn random(&self) -> B256 {
        self.0.random()
    }
    fn carries(&self, limbs: &[i64], bound: u64) -> Option<Vec<u64>> {
        self.0.carries(limbs, bound)
    }

    forward! {
        now() -> u64;
        most_gas() -> u64;
        is_firm(address: Address) -> bool;
        codes(accounts: &[Address]) -> Vec<Bytes>;
        view(to: Address, calls: Vec<Bytes>) -> Vec<Bytes>;
        logs(block: u64, address: Address, topics: Vec<Option<B256>>) -> Vec<TxLog>;
        receipt(transaction: B256) -> Vec<Log>;
        sign(signer: Address, message: &Message) -> Bytes;
        encrypt(app: Address, values: Vec<Plaintext>) -> Vec<Bytes>;
        encrypt_batch(app: Address, values: Plaintexts) -> Bytes;
        open(reader: Address, handles: &[B256], how: Opening) -> Vec<Opened>;
    }

    async fn send(&self, to: Address, data: Bytes, gas: Option<u64>) -> Result<Vec<Log>, HostError> {
        match self.1 == Mishap::NoGasToSettle && data.starts_with(&Contract::settleAdvanceCall::SELECTOR) {
            true => Err(HostError::Other(veilpay_payroll::Error::NoGas.into())),
            false => self.0.send(to, data, gas).await,
        }
    }

    async fn attest(&self, handle: B256) -> Result<(i128, Bytes), HostError> {
        let (value, signatures) = self.0.attest(handle).await?;
        let mut signatures = signatures.to_vec();
        if self.1 == Mishap::SignerLeaves && !self.2.swap(true, Ordering::Relaxed) {
            signatures[63] ^= 1;
        }
        Ok((value, signatures.into()))
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_advance_outlasts_a_change_of_members_and_is_not_called_refused_for_lack_of_gas() {
    let (desk, [ann, _]) = Desk::staffed().await;
    desk.net.fund(&[ann]).await.unwrap();
    let advance = async |mishap, reference| {
        let keys = Keys {
            own: identity_file::read(&desk.dir().join("ann")).unwrap().into(),
            wallet: None,
            payer: None,
        };
        let host = Native::new(Client::connect(desk.net.network().clone()).await.unwrap(), keys, PATIENCE);
        let firm = Firm::open(Unlucky(host, mishap, Arc::default()), desk.payroll.parse().unwrap()).await?;
        Worker::open(firm, ann).await?.advance(Cents(100), reference).await
    };
    assert!(advance(Mishap::SignerLeaves, "first").await.unwrap());
    let unsettled = advance(Mishap::NoGasToSettle, "second").await;
    assert!(matches!(unsettled, Err(Error::Host(HostError::Unknown(_)))), "{unsettled:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_poor_endpoint_gives_the_present_figures_or_none_and_holds_no_command_past_its_time_out() {
    let (desk, [ann, _]) = Desk::staffed().await;
    for month in [1, 2] {
        desk.boss(&format!("pay pay.csv --period 2027-0{month} --hold")).await.succeeded();
    }
    let office = Office::from(desk);
    let own = office.run("ann", "payslip").await.json();
    assert_eq!(own["employer"], json!(office.party("boss")));

    let filter = json!([{ "fromBlock": "0x0", "address": office.payroll }]);
    let logs: Vec<Value> = office.net.rpc().request("eth_getLogs", filter).await.unwrap();
    route(&office, "unindexed.toml", move |method, params| {
        let is_old =
            method == "eth_getTransactionReceipt" && logs.iter().any(|it| it["transactionHash"] == params[0]);
        if is_old { Handling::Answer(Value::Null) } else { Handling::Forward }
    })
    .await;
    run_on(&office, "unindexed.toml", "boss", &format!("payroll reverse {ann} --period 2027-01"))
        .await
        .succeeded();
    for (month, lacks_it) in [(1, Value::Null), (2, json!(true))] {
        let totals = office.run("boss", &format!("payroll totals --period 2027-0{month}")).await.json();
        assert_eq!(totals["treasury_lacks_a_correction"], lacks_it);
    }

    let mut old: Value =
        office.net.rpc().request("eth_getBlockByNumber", json!(["finalized", false])).await.unwrap();
    old["timestamp"] = json!("0x1");
    office.run("boss", "payroll release").await.succeeded();
    let (block, head) = (old["number"].clone(), old.clone());
    for (name, head) in [("late.toml", None), ("stopped.toml", Some(head))] {
        let old = old.clone();
        route(&office, name, move |method, params| match (method, &head) {
            ("eth_getBlockByNumber", _) if params[0] == "finalized" => Handling::Answer(old.clone()),
            ("eth_getBlockByNumber", Some(head)) if params[0] == "latest" => Handling::Answer(head.clone()),
            // The ledger has dropped that block's state by now.
            ("eth_call" | "eth_getCode", _) => Handling::ForwardAs(json!([params[0], "finalized"])),
            _ => Handling::Forward,
        })
        .await;
    }
    run_on(&office, "stopped.toml", "boss", "payroll treasury").await.failed(6, "its endpoint is behind");
    // One that has the blocks, and has not heard that they are final, is read as of then. Nothing is decided on it.
    let late = run_on(&office, "late.toml", "boss", "payroll treasury").await;
    assert!(late.stderr.contains("has heard so only of block"), "{late:?}");
    let late = late.json();
    assert_eq!(json!(format!("{:#x}", late["as_of_block"].as_u64().unwrap())), block);
    assert_eq!(late["as_of_time"], "1970-01-01T00:00:01Z");
    run_on(&office, "late.toml", "boss", "payroll release --timeout 2").await.failed(5, "has not heard yet");
    for (party, line) in [("boss", "payroll staff"), ("boss", "payroll totals"), ("ann", "payslip")] {
        let ran = veilpay(office.dir.path(), &office.line(party, line)).await;
        assert!(format!("{}{}", ran.stdout, ran.stderr).contains("As of block"), "{ran:?}");
        let shown = office.run(party, line).await.json();
        assert!(shown.get(0).unwrap_or(&shown)["as_of_block"].as_u64() > late["as_of_block"].as_u64());
    }

    let silent = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (url, network) = (format!("http://{}", silent.local_addr().unwrap()), office.net.network().as_ref());
    let ledger = veilpay_protocol::Network { ledger: url.clone(), ..network.clone() };
    network_file::write(&office.dir.path().join("silent.toml"), &ledger).unwrap();
    for command in [format!("payroll treasury --payroll {}", office.payroll), "token balance".into()] {
        let (line, began) =
            (format!("{command} --key boss --network silent.toml --timeout 3"), Instant::now());
        assert_eq!(veilpay(office.dir.path(), &line).await.code, 6);
        assert!(began.elapsed().as_secs() < 15, "{command} waited for as long as without the option");
    }
    let registrar = veilpay_protocol::Network { registrar_url: Some(url), ..network.clone() };
    let quotas = veilpay_client::Quotas::new(office.net.rpc().clone(), &registrar);
    let began = Instant::now();
    assert!(quotas.within(std::time::Duration::from_secs(1)).request(ann).await.is_err());
    assert!(began.elapsed().as_secs() < 60);
}
