//! Every command can be run again, whatever became of its first try.

use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicBool, Ordering::SeqCst},
};

use alloy_primitives::{Address, U256, hex};
use alloy_sol_types::SolCall;
use futures::future::OptionFuture;
use serde_json::{Value, json};
use tokio::{runtime::Handle, sync::OnceCell, task::block_in_place};
use veilpay_chain::{Rpc, Sender, Tag, Tx};
use veilpay_localnet::{Ledger, Options, Registrar};
use veilpay_node::{identity_file, network_file};
use veilpay_payroll_client::abi::Contract;
use veilpay_protocol::{B256, Network, abi::Executor};

use crate::{
    employer::{CREATE, Office},
    proxy::{self, Handling},
    support::{
        command::{Ran, veilpay, with_yes},
        network::{TestNet, eventually},
    },
};

/// Writes `name`, a network file whose ledger is behind `decide`.
pub async fn route(
    office: &Office,
    name: &str,
    decide: impl Fn(&str, &Value) -> Handling + Send + Sync + 'static,
) {
    let ledger = proxy::start(office.net.rpc().clone(), decide).await.url().to_string();
    let network = Network { ledger, ..Network::clone(office.net.network()) };
    network_file::write(&office.dir.path().join(name), &network).unwrap();
}

pub async fn run_on(office: &Office, network: &str, party: &str, arguments: &str) -> Ran {
    let line = format!("{arguments} --json --key {party} --payroll {} --network {network}", office.payroll);
    veilpay(office.dir.path(), &with_yes(&line)).await
}

#[tokio::test(flavor = "multi_thread")]
async fn money_moves_once_however_often_a_command_is_repeated() {
    let office = Office::open().await;
    let ann = office.party("ann");
    office.net.fund(&[ann]).await.unwrap();
    office.write("staff.csv", format!("address,salary,limit,bonus\n{ann},2000,800,\n"));
    route(&office, "lossy.toml", |method, _| match method {
        "eth_sendRawTransaction" => Handling::ForwardThenFail(-32603, "the block producer cannot be reached"),
        _ => Handling::Forward,
    })
    .await;
    // The transaction gets through, and from then on the ledger seems to make no more blocks.
    let has_sent = Arc::new(AtomicBool::new(false));
    route(&office, "failing.toml", move |method, _| match method {
        "eth_sendRawTransaction" => {
            has_sent.store(true, SeqCst);
            Handling::ForwardThenFail(-32603, "the block producer cannot be reached")
        }
        _ if has_sent.load(SeqCst) => Handling::ForwardThenFail(-32603, "internal error"),
        _ => Handling::Forward,
    })
    .await;

    let first = run_on(&office, "lossy.toml", "boss", "payroll fund 100000").await;
    office.run("boss", "payroll fund 100000").await.failed(3, "reference");
    office.run("boss", "payroll hire staff.csv").await.succeeded();
    office.run("boss", "payroll pay staff.csv --run 1 --period 2027-01").await.succeeded();
    assert_eq!(office.run("boss", "payroll totals").await.json()["treasury"], "98000.00");
    assert_eq!(first.json()["when"], "now");

    let second = "payroll fund 100000 --reference february";
    run_on(&office, "failing.toml", "boss", &format!("{second} --timeout 2")).await.failed(8, "is unknown");
    assert_eq!(office.run("boss", second).await.json()["when"], "before");

    let twice = tokio::join!(office.run("ann", "advance 300"), office.run("ann", "advance 300"));
    let (drawn, refused) = if twice.0.code == 0 { twice } else { (twice.1, twice.0) };
    assert_eq!(drawn.json()["headroom"], "500.00");
    match refused.code {
        0 => assert_eq!(refused.json()["headroom"], "500.00"),
        _ => refused.failed(3, "it is done"),
    }
    let shown = office.run("ann", "advance 300 --reference rent").await.json();
    assert_eq!(["drawn", "when", "headroom"].map(|it| &shown[it]), ["300.00", "now", "200.00"]);
    office.run("ann", "advance 300").await.failed(3, "reference");
    let shown = office.run("ann", "advance 300 --reference rent").await.json();
    assert_eq!(["drawn", "when", "headroom"].map(|it| &shown[it]), ["300.00", "before", "200.00"]);
    office.run("boss", "payroll pay staff.csv --run 2 --period 2027-02").await.succeeded();
    assert_eq!(office.run("boss", "payroll totals").await.json()["treasury"], "196000.00");

    // Once a pay has followed, the same words may as well mean next month's money.
    office.run("ann", "advance 300").await.failed(3, "reference");
    office.run("boss", "payroll fund 100000").await.failed(3, "reference");
    assert_eq!(office.run("boss", second).await.json()["when"], "before");
    assert_eq!(office.run("ann", "advance").await.json()["headroom"], "800.00");

    office.run("ann", "advance 50").await.succeeded();
    office.run("boss", &format!("payroll dismiss {ann}")).await.succeeded();
    for _ in 0..2 {
        office.run("boss", &format!("payroll close-debt {ann}")).await.succeeded();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_repeated_command_says_that_it_is_done_and_changes_nothing() {
    let office = Office::open().await;
    let network = office.net.network_file().display().to_string();
    let run = async |arguments: &str| {
        veilpay(office.dir.path(), &format!("{arguments} --json --key boss --network {network}")).await
    };
    assert_eq!(run(CREATE).await.json()["payroll"], office.payroll);
    let second = format!("{CREATE} --reference second");
    let (one, other) = tokio::join!(run(&second), run(&second));
    let (one, other) = (one.json(), other.json());
    assert!(one["payroll"] != office.payroll && one["payroll"] == other["payroll"], "{one} {other}");

    let ann = office.party("ann");
    let gas = format!("fund {ann} --ether 1");
    let (one, other) = tokio::join!(run(&gas), run(&gas));
    drop((one.succeeded(), other.succeeded(), run(&gas).await.succeeded()));
    assert_eq!(office.net.rpc().balance(ann, Tag::Latest).await.unwrap(), 10u64.pow(18));

    office.write("staff.csv", format!("address,salary,bonus\n{ann},1000,\n"));
    office.run("boss", "payroll hire staff.csv").await.succeeded();
    office.run("boss", "payroll fund 5000 --restart").await.succeeded();
    office.run("boss", "payroll pay staff.csv --run 1 --period 2027-01").await.succeeded();
    office.run("boss", "payroll fund 5000 --restart").await.failed(3, "took effect in block");
    office.run("boss", "payroll pay staff.csv --run 2 --period 2027-02").await.succeeded();
    assert_eq!(office.run("boss", "payroll totals").await.json()["treasury"], "3000.00");
    for change in [format!("payroll dismiss {ann}"), "payroll year 2028 --yes".into()] {
        office.run("boss", &change).await.succeeded();
        office.run("boss", &change).await.succeeded();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_is_paid_although_the_pending_nonce_counts_transactions_that_were_lost() {
    let office = Office::open().await;
    office.hire_many(3).await;
    let used = office.net.rpc().nonce(office.party("boss"), Tag::Latest).await.unwrap();
    route(&office, "gaps.toml", move |method, params| match method {
        "eth_getTransactionCount" if params[1] == "pending" => {
            Handling::Answer(json!(format!("{:#x}", used + 2)))
        }
        _ => Handling::Forward,
    })
    .await;
    let pay = run_on(&office, "gaps.toml", "boss", "payroll pay all.csv --run 1 --period 2027-01");
    let paid = tokio::time::timeout(std::time::Duration::from_secs(90), pay).await.expect("it is stuck");
    assert_eq!(paid.json()["now"], 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deposit_that_is_repeated_before_it_is_final_is_not_refused_on_a_stale_backends_word() {
    let office = Office::on(TestNet::start(Options { block_ms: 500, ..Options::small() }).await).await;
    let nonce = async || office.net.rpc().nonce(office.party("boss"), Tag::Latest).await.unwrap();
    let used = nonce().await;
    route(&office, "stale.toml", move |method, params| match method {
        "eth_getTransactionCount" if params[1].is_string() => Handling::Answer(json!(format!("{used:#x}"))),
        _ => Handling::Forward,
    })
    .await;
    let fund = "payroll fund 100000 --reference march";
    let (first, repeat) = tokio::join!(office.run("boss", fund), async {
        eventually("the deposit is in a block", async || (nonce().await > used).then_some(())).await;
        run_on(&office, "stale.toml", "boss", fund).await
    });
    assert_eq!(first.json()["when"], "now");
    assert_eq!(repeat.json()["when"], "before");
}

pub fn calls<C: SolCall>(params: &Value) -> bool {
    params.to_string().contains(&hex::encode(C::SELECTOR))
}

/// The transaction with which a command would have called `C`, had it not been held up.
pub async fn held_up<C: SolCall>(office: &Office, party: &str, command: &str) -> Value {
    let held = Arc::new(OnceLock::new());
    let hold = held.clone();
    route(office, "holding.toml", move |method, params| match method {
        "eth_sendRawTransaction" if calls::<C>(params) => {
            hold.get_or_init(|| params.clone());
            Handling::Answer(json!(B256::ZERO))
        }
        _ => Handling::Forward,
    })
    .await;
    tokio::select! {
        ran = run_on(office, "holding.toml", party, command) => panic!("{ran:?}"),
        sent = eventually("it is sent", async || held.get().cloned()) => sent,
    }
}

async fn land(rpc: &Rpc, held: &Value) {
    let hash: B256 = rpc.request("eth_sendRawTransaction", held.clone()).await.unwrap();
    let receipt = async || rpc.request::<Value>("eth_getTransactionReceipt", json!([hash])).await.ok();
    eventually("it is in a block", receipt).await;
}

/// Picks a call by its method and parameters.
type Moment = fn(&str, &Value) -> bool;

/// Writes `racing.toml`, where `rival` lands at one call, and is dropped at a later one. `refill` then takes its nonce.
/// On a busy machine it may be final by then, and stay.
async fn race(office: &Office, rival: Value, lands_at: Moment, drops_at: Moment, refill: Option<Value>) {
    let (rpc, control) =
        (office.net.rpc().clone(), Rpc::new(office.net.plan().control_url().unwrap()).unwrap());
    let (landed, dropped) = (OnceCell::new(), OnceCell::new());
    route(office, "racing.toml", move |method, params| {
        let reorganize = || async {
            control.request::<Value>("ledger_reorg", json!([6, "drop", 1])).await.unwrap();
            if let Some(refill) = &refill {
                drop(rpc.request::<B256>("eth_sendRawTransaction", refill.clone()).await);
            }
        };
        let interfere = async {
            if landed.initialized() && drops_at(method, params) {
                dropped.get_or_init(reorganize).await;
            } else if lands_at(method, params) {
                landed.get_or_init(|| land(&rpc, &rival)).await;
            }
        };
        block_in_place(|| Handle::current().block_on(interfere));
        // An estimate names the head that was read a moment ago, and is to see the rival too.
        if method == "eth_estimateGas" { Handling::ForwardAs(json!([params[0]])) } else { Handling::Forward }
    })
    .await;
}

async fn office_with_reorganizations() -> Office {
    let ledger = Ledger::Bundled { nodes: 1, control: true };
    Office::on(TestNet::start(Options { ledger, block_ms: 500, ..Options::small() }).await).await
}

async fn deposits_once_after_a_dropped_try(drops_at: Moment, refill: Option<&str>) {
    let (office, fund) = (office_with_reorganizations().await, "payroll fund 100000 --reference march");
    let first = held_up::<Contract::executeCall>(&office, "boss", fund).await;
    let refill = refill.map(|line| held_up::<Contract::revokeAccessCall>(&office, "boss", line));
    race(&office, first, estimates, drops_at, OptionFuture::from(refill).await).await;
    run_on(&office, "racing.toml", "boss", fund).await.succeeded();
    assert_eq!(office.run("boss", "payroll treasury").await.json()["treasury"], "100000.00");
}

fn estimates(method: &str, _: &Value) -> bool {
    method == "eth_estimateGas"
}

fn reads_state(method: &str, _: &Value) -> bool {
    matches!(method, "eth_call" | "eth_getTransactionCount")
}

fn waits(method: &str, params: &Value) -> bool {
    method == "eth_call" || params[1] == "pending"
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deposit_is_not_refused_as_done_by_a_block_that_is_then_dropped() {
    deposits_once_after_a_dropped_try(waits, None).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deposit_is_not_refused_as_done_by_a_block_that_is_dropped_at_once() {
    deposits_once_after_a_dropped_try(reads_state, None).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deposit_is_not_refused_as_done_by_a_dropped_block_whose_nonce_is_used_again() {
    deposits_once_after_a_dropped_try(waits, Some(&format!("payroll revoke {}", Office::worker(1)))).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn new_terms_are_not_refused_for_a_dismissal_that_is_not_final() {
    let office = office_with_reorganizations().await;
    let ann = office.party("ann");
    office.write("staff.csv", format!("address,salary\n{ann},2000\n"));
    office.run("boss", "payroll hire staff.csv").await.succeeded();
    let dismissal =
        held_up::<Contract::executeCall>(&office, "boss", &format!("payroll dismiss {ann}")).await;
    race(&office, dismissal, estimates, reads_state, None).await;
    let ran = run_on(&office, "racing.toml", "boss", &format!("payroll limit {ann} 100")).await;
    let question = Contract::workerOfCall { account: ann };
    let record = office.net.rpc().call(office.payroll.parse().unwrap(), &question, Tag::Finalized).await;
    assert_eq!(ran.code, if record.unwrap().worker.isEmployed { 0 } else { 4 }, "{ran:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_advance_is_not_refused_for_what_its_own_dropped_settlement_drew() {
    let office = office_with_reorganizations().await;
    let ann = office.party("ann");
    office.net.fund(&[ann]).await.unwrap();
    office.write("staff.csv", format!("address,salary,limit\n{ann},2000,800\n"));
    office.run("boss", "payroll hire staff.csv").await.succeeded();
    let settlement = held_up::<Contract::settleAdvanceCall>(&office, "ann", "advance 500").await;
    let checks: Moment = |_, params| calls::<Contract::checkCreditCall>(params);
    let looks_again: Moment =
        |method, params| method == "eth_getTransactionCount" || calls::<Contract::checkCreditCall>(params);
    race(&office, settlement, checks, looks_again, None).await;
    assert_eq!(run_on(&office, "racing.toml", "ann", "advance 500").await.json()["headroom"], "300.00");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_that_fails_half_way_waits_for_what_it_has_sent_and_says_that_some_are_paid() {
    let office = Office::open().await;
    office.hire_many(60).await;
    // The money for gas seems to cover any one of the batches, of 15, 15 and 7.2 million, and no two. It gets through.
    let price: U256 = office.net.rpc().request("eth_gasPrice", json!([])).await.unwrap();
    let (wei, was_asked) = (price * U256::from(2 * 18_000_000), AtomicBool::new(false));
    route(&office, "poor.toml", move |method, _| match method {
        "eth_sendRawTransaction" => Handling::ForwardThenFail(-32603, "internal error"),
        "eth_getBalance" => {
            Handling::Answer(json!(if was_asked.swap(true, SeqCst) { U256::ZERO } else { wei }))
        }
        _ => Handling::Forward,
    })
    .await;
    let pay = "payroll pay all.csv --run 1 --period 2027-01";
    let stopped = run_on(&office, "poor.toml", "boss", pay).await;
    let nonce = |tag| office.net.rpc().nonce(office.party("boss"), tag);
    assert_eq!(nonce(Tag::Finalized).await.unwrap(), nonce(Tag::Pending).await.unwrap());
    stopped.failed(4, "1 of 3 steps are done");
    let repeat = office.run("boss", pay).await.json();
    let [now, before] = ["now", "before"].map(|it| repeat[it].as_u64().unwrap());
    assert!(before > 0 && now + before == 60, "{repeat}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_read_that_fails_is_no_refusal_whatever_its_words() {
    let office = Office::open().await;
    office.run("boss", "payroll fund 5 --reference r").await.succeeded();
    route(&office, "failing.toml", |method, params| match method {
        "eth_call" if calls::<Contract::doneAtCall>(params) => {
            Handling::ForwardThenFail(-32000, "words that no client knows")
        }
        _ => Handling::Forward,
    })
    .await;
    run_on(&office, "failing.toml", "boss", "payroll fund 5 --reference r")
        .await
        .failed(6, "no client knows");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_firm_is_not_called_created_while_its_sponsorship_is_displaced() {
    let registrar = Registrar::Account(Address::repeat_byte(1));
    let office = Office::on(TestNet::start(Options { registrar, ..Options::small() }).await).await;
    let is_sent = Arc::new(AtomicBool::new(false));
    let has_sent = is_sent.clone();
    route(&office, "holding.toml", move |method, params| match method {
        "eth_sendRawTransaction" if calls::<Executor::setSponsorshipCall>(params) => {
            has_sent.store(true, SeqCst);
            Handling::Answer(json!(B256::ZERO))
        }
        _ => Handling::Forward,
    })
    .await;
    let boss = Arc::new(identity_file::read(&office.dir.path().join("boss")).unwrap());
    let take_its_nonce = async {
        eventually("the sponsorship is sent", async || is_sent.load(SeqCst).then_some(())).await;
        let other = Tx::transfer(Address::repeat_byte(1), U256::ONE);
        Sender::new(office.net.watcher(), boss).send(other).await.unwrap().finalized().await.unwrap();
    };
    let create = format!("{CREATE} --reference second --timeout 20 --json --key boss --network holding.toml");
    let (ran, ()) = tokio::join!(veilpay(office.dir.path(), &create), take_its_nonce);
    ran.failed(8, "confirmed nothing");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_employer_sees_a_deposit_at_once_and_a_reference_takes_one_amount() {
    let office = Office::open().await;
    office.hire_many(1).await;
    office.run("boss", "payroll pay all.csv --run 1 --period 2027-01").await.succeeded();
    office.run("boss", "payroll fund 250000 --reference march").await.succeeded();
    office.run("boss", "payroll fund 25000 --reference march").await.failed(4, "another amount");
    let totals = office.run("boss", "payroll totals").await.json();
    assert_eq!((&totals["treasury"], &totals["treasury_now"]), (&json!("98999.00"), &json!("348999.00")));
    assert_eq!(office.run("boss", "payroll treasury").await.json()["treasury"], "348999.00");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_limit_and_a_dismissal_land_although_an_advance_settles_after_their_gas_was_estimated() {
    let office = Office::open().await;
    let ann = office.party("ann");
    office.net.fund(&[ann]).await.unwrap();
    office.write("staff.csv", format!("address,salary,limit,bonus\n{ann},4200,2000,\n"));
    for line in ["payroll hire staff.csv", "payroll fund 100000"] {
        office.run("boss", line).await.succeeded();
    }
    for (run, change) in [(1, format!("limit {ann} 1900")), (2, format!("dismiss {ann}"))] {
        office
            .run("boss", &format!("payroll pay staff.csv --run {run} --period 2027-{run}"))
            .await
            .succeeded();
        let (has_sent, is_drawn) = (Arc::new(AtomicBool::new(false)), Arc::new(OnceLock::<()>::new()));
        let (sent, drawn) = (has_sent.clone(), is_drawn.clone());
        let network = format!("slow-{run}.toml");
        route(&office, &network, move |method, _| {
            if method == "eth_sendRawTransaction" {
                sent.store(true, SeqCst);
                tokio::task::block_in_place(|| drawn.wait());
            }
            Handling::Forward
        })
        .await;
        let draw = async {
            eventually("the change is sent", async || has_sent.load(SeqCst).then_some(())).await;
            let ran = office.run("ann", &format!("advance {run}")).await;
            is_drawn.set(()).unwrap();
            ran.succeeded();
        };
        let command = format!("payroll {change}");
        tokio::join!(run_on(&office, &network, "boss", &command), draw).0.succeeded();
    }
}
