//! What anyone can see without a key: the nodes' pages for watching, and the calls on the ledger.

use std::{collections::BTreeSet, fs};

use alloy_primitives::{Bytes, hex};
use alloy_sol_types::SolCall;
use serde_json::{Value, json};
use veilpay_chain::Tag;
use veilpay_localnet::Options;
use veilpay_node::http;
use veilpay_payroll_client::abi::Contract::{executeCall, payAndRequestFundingCall};

use crate::support::{firm::TestFirm, network::TestNet, search::Search};

#[tokio::test(flavor = "multi_thread")]
async fn no_page_for_watching_a_node_holds_a_key_or_an_amount() {
    let net = TestNet::start(Options::small()).await;
    let mut firm = TestFirm::found(&net).await;
    firm.pay_and_check(1).await;

    let keys = net.plan().nodes().flat_map(|node| {
        let signing = hex::decode(&*node.identity.reveal()).unwrap();
        [signing, node.identity.sealing_secret().to_vec()]
    });
    let spellings = |key: Vec<u8>| {
        [hex::encode(&key), hex::encode_upper(&key), json!(key).to_string(), format!("{key:?}")]
    };
    let keys = Search::new(keys.flat_map(spellings).map(String::into_bytes));
    // The last worker's amounts are all ones, which turn up anywhere.
    let amounts = firm.people[..3].iter().flat_map(|person| [person.salary.0, person.bonus.0]);
    let amounts = Search::for_amounts(amounts.filter(|&amount| amount != 0));
    let key_file = net.plan().nodes().last().unwrap().identity_file();
    assert!(keys.is_in(&fs::read_to_string(key_file).unwrap()), "the search is blind");

    for node in net.plan().nodes() {
        for path in ["/healthz", "/readyz", "/metrics", "/v1/status"] {
            let reply = http::client().get(node.direct_url() + path).send().await.unwrap();
            let page = format!("{:?}{}", reply.headers().clone(), reply.text().await.unwrap());
            assert!(!keys.is_in(&page), "{path} of {} holds a key", node.id);
            assert!(!amounts.is_in(&page), "{path} of {} holds an amount", node.id);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_ledger_shows_neither_a_bonus_of_zero_nor_that_two_runs_paid_one_file() {
    let net = TestNet::start(Options::small()).await;
    let mut firm = TestFirm::found(&net).await;
    assert!(firm.people.iter().any(|person| person.bonus.0 == 0));
    firm.pay_and_check(1).await;
    firm.pay_and_check(2).await;

    let mut calls = Vec::new();
    for number in 0..=net.rpc().header(Tag::Latest).await.unwrap().number {
        let params = json!([format!("{number:#x}"), true]);
        let block: Value = net.rpc().request("eth_getBlockByNumber", params).await.unwrap();
        for transaction in block["transactions"].as_array().unwrap() {
            let input: Bytes = serde_json::from_value(transaction["input"].clone()).unwrap();
            let step = executeCall::abi_decode(&input).map(|it| it.step.calls).unwrap_or_default();
            calls.extend(step.iter().flat_map(|it| payAndRequestFundingCall::abi_decode(it)));
        }
    }
    let [first, second] = &calls[..] else { panic!("{} batches for two runs", calls.len()) };
    // A bonus has four limbs, whatever it holds.
    let limbs = 4 * firm.people.len() + first.request.widths.iter().map(|&it| usize::from(it)).sum::<usize>();
    let bonuses = [&first.batch, &second.batch].map(|it| {
        assert_eq!(it.accounts.len(), firm.people.len());
        assert_eq!(
            it.inputs.len(),
            veilpay_cipher::batch_len(limbs),
            "the length of a batch tells something"
        );
        &it.inputs
    });
    let mut seen = BTreeSet::new();
    let is_fresh = bonuses.iter().flat_map(|bonus| bonus.chunks_exact(32)).all(|word| seen.insert(word));
    assert!(is_fresh, "a part of a bonus is encrypted without fresh randomness");
}
