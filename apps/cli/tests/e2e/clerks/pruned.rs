//! A reader on a ledger that keeps only recent state.

use std::sync::{Arc, Mutex};

use serde_json::Value;
use veilpay_client::Client;
use veilpay_payroll::{Keys, Native};
use veilpay_payroll_client::Firm;
use veilpay_protocol::Network;

use super::Desk;
use crate::{
    proxy::{self, Handling},
    support::network::PATIENCE,
};

#[tokio::test(flavor = "multi_thread")]
async fn a_reader_leaves_a_block_whose_state_is_gone_whatever_the_ledger_calls_that() {
    let desk = Desk::open().await;
    // The block that was last read from, and the one that is pruned.
    let blocks = Arc::new(Mutex::new([Value::Null, Value::Null]));
    let seen = blocks.clone();
    let geth = proxy::start(desk.net.rpc().clone(), move |method, params| {
        let [last, pruned] = &mut *seen.lock().unwrap();
        match method {
            "eth_call" if params[1] == *pruned => {
                return Handling::Fail(-32000, "historical state is not available");
            }
            "eth_getCode" => *last = params[1].clone(),
            _ => {}
        }
        Handling::Forward
    });
    let network = Network { ledger: geth.await.url().to_string(), ..Network::clone(desk.net.network()) };
    let keys = Keys { own: desk.net.plan().funder().clone().into(), wallet: None, payer: None };
    let host = Native::new(Client::connect(Arc::new(network)).await.unwrap(), keys, PATIENCE);
    host.read_one_block();
    let firm = Firm::open(host, desk.payroll.parse().unwrap()).await.unwrap();
    blocks.lock().unwrap().reverse();
    assert!(blocks.lock().unwrap()[1]["blockHash"].is_string());
    assert_eq!(firm.summary().await.unwrap().year, 2027);
}
