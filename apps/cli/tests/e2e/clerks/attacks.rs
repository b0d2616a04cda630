//! What a ledger's endpoint, an onlooker or an impostor can try.

use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicBool, Ordering::SeqCst},
};

use alloy_primitives::{Address, B256, Bytes, hex};
use alloy_sol_types::{SolCall, SolValue, sol};
use serde_json::Value;
use tokio::task::block_in_place;
use veilpay_chain::{SendError, Tag, Tx};
use veilpay_payroll_client::{Founding, Network, abi::Contract};
use veilpay_protocol::code_name;

use super::{Desk, assert_shows};
use crate::{
    employer::Office,
    proxy::Handling,
    repeats::{calls, held_up, route, run_on},
    support::{
        network::eventually,
        search::{Search, ledger_as_text},
    },
};

sol! {
    function codeOf(bytes32 name) returns (address);
}

impl From<Desk> for Office {
    fn from(Desk { net, dir, payroll }: Desk) -> Self {
        Self { net, dir, payroll }
    }
}

/// Whoever has seen an approved step can send it from any account, so no nonce of the employer's stops it.
pub(super) async fn assert_void<E: alloy_sol_types::SolError>(office: &Office, held: Value) {
    let raw = held[0].as_str().unwrap();
    let call = hex::decode(&raw[raw.find(&hex::encode(Contract::executeCall::SELECTOR)).unwrap()..]).unwrap();
    let sent = office.net.funder().send(Tx::raw(office.payroll.parse().unwrap(), call)).await.map(drop);
    assert!(matches!(&sent, Err(SendError::Reverted(reason)) if reason.is::<E>()), "{sent:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_change_that_is_held_up_does_not_outlive_its_opposite() {
    let (desk, [ann, _]) = Desk::staffed().await;
    let office = Office::from(desk);
    let hold = async |line: &str| {
        held_up::<Contract::executeCall>(&office, "boss", &format!("payroll {line}")).await
    };
    let boss = async |line: &str| office.run("boss", &format!("payroll {line}")).await.succeeded();

    let dismissal = hold(&format!("dismiss {ann}")).await;
    boss("hire staff.csv --rehire").await;
    assert_void::<Contract::StaleTerms>(&office, dismissal).await;

    let pay = hold("pay pay.csv --period 2027-01").await;
    boss("abandon --run 1").await;
    assert_void::<Contract::StaleTerms>(&office, pay).await;

    boss("pay pay.csv --period 2027-01").await;
    let auditor = office.party("auditor");
    let grant = hold(&format!("grant-auditor {auditor} --period 2027-01")).await;
    boss(&format!("revoke {auditor}")).await;
    assert_void::<Contract::RevokedMeanwhile>(&office, grant).await;

    boss(&format!("dismiss {ann}")).await;
    let rehire = hold("hire staff.csv --rehire").await;
    boss(&format!("dismiss {ann}")).await;
    assert_void::<Contract::StaleTerms>(&office, rehire).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pay_that_loses_the_ledger_after_any_transaction_never_says_that_nothing_happened() {
    let (desk, [ann, _]) = Desk::staffed().await;
    desk.write("part.csv", format!("address,bonus\n{ann},100\n"));
    let (office, execute) = (Office::from(desk), Contract::executeCall::SELECTOR);
    // A funding is asked for by itself only if a payment is due already, so the part is not repeated.
    for (month, file, last, failing) in [
        (1, "pay", execute, ""),
        (2, "part", execute, ""),
        (2, "pay", Contract::requestFundingCall::SELECTOR, ""),
        (3, "pay", Contract::finalizeFundingCall::SELECTOR, ""),
        (4, "pay", execute, "eth_call"),
    ] {
        let has_sent = Arc::new(AtomicBool::new(false));
        route(&office, "failing.toml", move |method, params| {
            let is_last =
                method == "eth_sendRawTransaction" && params.to_string().contains(&hex::encode(last));
            match has_sent.fetch_or(is_last, SeqCst) && method.starts_with(failing) {
                true => Handling::ForwardThenFail(-32000, "words that no client knows"),
                false => Handling::Forward,
            }
        })
        .await;
        let pay = format!("payroll pay {file}.csv --period 2027-{month}");
        run_on(&office, "failing.toml", "boss", &format!("{pay} --timeout 10")).await.failed(8, "same");
        if file == "part" {
            continue;
        }
        assert_shows(&office.run("boss", &pay).await.json(), &[("/now", "0"), ("/before", "2")]);
        assert_eq!(office.run("ann", "payslip").await.json()["is_due"], false);
    }
    assert_eq!(office.run("boss", "payroll treasury").await.json()["treasury"], "67600.00");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_spend_that_loses_the_ledger_after_collecting_never_says_that_nothing_happened() {
    let (desk, _) = Desk::backed().await;
    for line in ["fund 10000", "hire staff.csv", "pay pay.csv --period 2027-01"] {
        desk.boss(line).await.succeeded();
    }
    desk.net.fund(&[desk.party("bob")]).await.unwrap();
    let (office, has_sent) = (Office::from(desk), Arc::new(AtomicBool::new(false)));
    route(&office, "failing.toml", move |method, params| {
        let is_of_the_spend =
            params.to_string().contains(&hex::encode(veilpay_token::abi::Token::movementOfCall::SELECTOR));
        match has_sent.fetch_or(method == "eth_sendRawTransaction", SeqCst) && is_of_the_spend {
            true => Handling::ForwardThenFail(-32000, "words that no client knows"),
            false => Handling::Forward,
        }
    })
    .await;
    run_on(&office, "failing.toml", "bob", "token withdraw 10 --reference a --timeout 30")
        .await
        .failed(8, "same");
}

#[tokio::test(flavor = "multi_thread")]
async fn no_name_note_or_amount_is_in_the_clear_and_a_proxy_of_other_code_is_no_firm() {
    let desk = Desk::open().await;
    let ann = desk.party("ann");
    desk.write(
        "staff.csv",
        format!("name,address,salary,limit\nQuentina Zzyzx,{ann},27182818.28,14142135.62\n"),
    );
    desk.write("pay.csv", format!("address,bonus,payslip note\n{ann},16180339.88,Xylophone award\n"));
    for line in ["fund 98765432.10", "hire staff.csv", "pay pay.csv --period 2027-01"] {
        desk.boss(line).await.succeeded();
    }
    assert_shows(
        &desk.run("ann", "payslip").await.json(),
        &[("/note", "Xylophone award"), ("/names/worker", "Quentina Zzyzx")],
    );
    let texts = ["Quentina", "Xylophone"].into_iter().flat_map(|it| [it.into(), hex::encode(it).into()]);
    let amounts = [2_718_281_828, 1_414_213_562, 1_618_033_988, 9_876_543_210, 4_336_315_816];
    let ledger = ledger_as_text(desk.net.rpc()).await;
    for search in [Search::new(texts), Search::for_amounts(amounts.into_iter())] {
        assert!(!search.is_in(&ledger));
        assert_eq!(search.first_file(desk.net.plan().dir()), None);
    }

    // It runs the genuine code for now, and its own table could release any other.
    let (at, forger) = (desk.net.network().contracts, desk.net.funder());
    let code = forger
        .rpc()
        .call(at.releases, &codeOfCall { name: code_name("payroll") }, Tag::Latest)
        .await
        .unwrap();
    let table = hex::decode(include_str!("../../../../../contracts/artifacts/Releases.bin")).unwrap();
    let entries: (Vec<B256>, Vec<Address>, Bytes) = (vec![code_name("payroll")], vec![code], Bytes::new());
    let releases =
        veilpay_chain::deploy(forger, [table, entries.abi_encode_params()].concat()).await.unwrap();
    let (executor, decryption, app_registry) = (at.executor, at.decryption, at.app_registry);
    let network =
        Network { chain_id: 0, executor, second_executor: None, decryption, app_registry, releases };
    let founding = Founding {
        rates: Default::default(),
        year: 2027,
        reader: ann,
        predecessor: None,
        backing: None,
        reference: String::new(),
    };
    let (impostor, creation) = founding.creation(&network, forger.address());
    forger.send(Tx::raw(app_registry, creation)).await.unwrap().finalized().await.unwrap();
    let desk = Desk { payroll: impostor.to_string(), ..desk };
    for line in ["payroll show", "advance 1"] {
        desk.run("ann", line).await.failed(3, "not a genuine payroll");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_raise_during_the_proof_for_a_first_advance_does_not_refuse_it() {
    let (desk, [ann, _]) = Desk::staffed().await;
    desk.net.fund(&[ann]).await.unwrap();
    let office = Office::from(desk);
    let (is_proving, is_raised) = (Arc::new(OnceLock::new()), Arc::new(OnceLock::new()));
    let (proving, raised) = (is_proving.clone(), is_raised.clone());
    route(&office, "slow.toml", move |_, params| {
        if calls::<Contract::confirmCoverCall>(params) {
            proving.get_or_init(|| ());
            block_in_place(|| raised.wait());
        }
        Handling::Forward
    })
    .await;
    let (drawn, raise) = tokio::join!(run_on(&office, "slow.toml", "ann", "advance 300"), async {
        eventually("the proof is on its way", async || is_proving.get().copied()).await;
        let raise = office.run("boss", &format!("payroll salary {ann} 6000")).await;
        is_raised.get_or_init(|| ());
        raise
    });
    raise.succeeded();
    assert_shows(&drawn.json(), &[("/drawn", "300.00"), ("/headroom", "700.00")]);
}
