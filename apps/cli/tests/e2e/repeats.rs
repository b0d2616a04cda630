//! Every command can be run again, whatever became of its first try.

use std::sync::{
    Arc, Mutex, OnceLock,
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
use veilpay_payroll::contract::Payroll;
use veilpay_protocol::{B256, Network, abi::Executor};

use crate::{
    anvil::on_anvil,
    employer::Office,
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
    office.run("boss", "payroll fund 100000").await.failed(3, "--reference");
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
    assert_eq!(
        office.run("ann", "advance 300 --reference rent").await.json(),
        json!({ "employer": office.party("boss"), "drawn": "300.00", "when": "now", "headroom": "200.00" })
    );
    office.run("ann", "advance 300").await.failed(3, "--reference");
    assert_eq!(
        office.run("ann", "advance 300 --reference rent").await.json(),
        json!({ "employer": office.party("boss"), "drawn": "300.00", "when": "before", "headroom": "200.00" })
    );
    office.run("boss", "payroll pay staff.csv --run 2 --period 2027-02 --again").await.succeeded();
    assert_eq!(office.run("boss", "payroll totals").await.json()["treasury"], "196000.00");

    // Once a pay has followed, the same words may as well mean next month's money.
    office.run("ann", "advance 300").await.failed(3, "--reference");
    office.run("boss", "payroll fund 100000").await.failed(3, "--reference");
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
    let create =
        "payroll create --first-release --year 2027 --federal 22 --state 5 --social 6.2 --retirement 4";
    assert_eq!(run(create).await.json()["payroll"], office.payroll);
    let second = format!("{create} --reference second");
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
    office.run("boss", "payroll fund 5000 --restart").await.failed(3, "nothing was sent");
    office.run("boss", "payroll pay staff.csv --run 2 --period 2027-02 --again").await.succeeded();
    assert_eq!(office.run("boss", "payroll totals").await.json()["treasury"], "3000.00");
    for change in [format!("payroll dismiss {ann}"), "payroll year 2028".into()] {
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
    let pay = run_on(&office, "gaps.toml", "boss", "payroll pay all.csv --run 1 --period 2027-01 --batch 1");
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
    let first = held_up::<Payroll::fundCall>(&office, "boss", fund).await;
    let refill = refill.map(|year| held_up::<Payroll::startYearCall>(&office, "boss", year));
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
    deposits_once_after_a_dropped_try(waits, Some("payroll year 2028")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn new_terms_are_not_refused_for_a_dismissal_that_is_not_final() {
    let office = office_with_reorganizations().await;
    let ann = office.party("ann");
    office.write("staff.csv", format!("address,salary\n{ann},2000\n"));
    office.run("boss", "payroll hire staff.csv").await.succeeded();
    let dismissal = held_up::<Payroll::dismissCall>(&office, "boss", &format!("payroll dismiss {ann}")).await;
    race(&office, dismissal, estimates, reads_state, None).await;
    let ran = run_on(&office, "racing.toml", "boss", &format!("payroll limit {ann} 100")).await;
    let question = Payroll::workerOfCall { account: ann };
    let record = office.net.rpc().call(office.payroll.parse().unwrap(), &question, Tag::Finalized).await;
    assert_eq!(ran.code, if record.unwrap().employed { 0 } else { 4 }, "{ran:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_advance_is_not_refused_for_what_its_own_dropped_settlement_drew() {
    let office = office_with_reorganizations().await;
    let ann = office.party("ann");
    office.net.fund(&[ann]).await.unwrap();
    office.write("staff.csv", format!("address,salary,limit\n{ann},2000,800\n"));
    office.run("boss", "payroll hire staff.csv").await.succeeded();
    let settlement = held_up::<Payroll::settleAdvanceCall>(&office, "ann", "advance 500").await;
    let checks: Moment = |_, params| calls::<Payroll::checkCreditCall>(params);
    let looks_again: Moment =
        |method, params| method == "eth_getTransactionCount" || calls::<Payroll::checkCreditCall>(params);
    race(&office, settlement, checks, looks_again, None).await;
    assert_eq!(run_on(&office, "racing.toml", "ann", "advance 500").await.json()["headroom"], "300.00");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_that_fails_half_way_waits_for_what_it_has_sent_and_says_that_some_are_paid() {
    let office = Office::open().await;
    office.hire_many(3).await;
    // The first batch gets through, and seems to have used up the money for gas.
    let has_sent = AtomicBool::new(false);
    route(&office, "poor.toml", move |method, _| match method {
        "eth_sendRawTransaction" => {
            has_sent.store(true, SeqCst);
            Handling::ForwardThenFail(-32603, "internal error")
        }
        "eth_getBalance" if has_sent.load(SeqCst) => Handling::Answer(json!("0x0")),
        _ => Handling::Forward,
    })
    .await;
    let pay = "payroll pay all.csv --run 1 --period 2027-01 --batch 1";
    let stopped = run_on(&office, "poor.toml", "boss", pay).await;
    let nonce = |tag| office.net.rpc().nonce(office.party("boss"), tag);
    assert_eq!(nonce(Tag::Finalized).await.unwrap(), nonce(Tag::Pending).await.unwrap());
    stopped.failed(4, "some workers may be done");
    assert_eq!(office.run("boss", pay).await.json(), json!({ "now": 2, "before": 1 }));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_that_cannot_read_the_ledger_half_way_is_not_called_refused() {
    let office = Office::open().await;
    office.hire_many(3).await;
    let has_sent = AtomicBool::new(false);
    route(&office, "failing.toml", move |method, _| match method {
        "eth_sendRawTransaction" => {
            has_sent.store(true, SeqCst);
            Handling::ForwardThenFail(-32603, "internal error")
        }
        "eth_getBalance" if has_sent.load(SeqCst) => {
            Handling::ForwardThenFail(-32601, "the method is not available")
        }
        _ => Handling::Forward,
    })
    .await;
    let pay = "payroll pay all.csv --run 1 --period 2027-01 --batch 1";
    run_on(&office, "failing.toml", "boss", pay).await.failed(8, "some workers may be done");
    assert_eq!(office.run("boss", pay).await.json(), json!({ "now": 2, "before": 1 }));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_read_that_fails_is_no_refusal_whatever_its_words() {
    let office = Office::open().await;
    office.run("boss", "payroll fund 5 --reference r").await.succeeded();
    route(&office, "failing.toml", |method, _| match method {
        "eth_getLogs" => Handling::ForwardThenFail(-32000, "words that no client knows"),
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
    let create = "payroll create --first-release --year 2028 --federal 22 --state 5 --social 6.2 --retirement 4 \
                  --timeout 20 --json --key boss --network holding.toml";
    let (ran, ()) = tokio::join!(veilpay(office.dir.path(), create), take_its_nonce);
    ran.failed(8, "confirmed nothing");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_grant_that_is_held_up_does_not_outlive_a_revocation() {
    let office = Office::open().await;
    office.hire_many(1).await;
    office.run("boss", "payroll pay all.csv --run 1 --period 2027-01").await.succeeded();
    let auditor = office.party("auditor");
    let grant = format!("payroll grant-auditor {auditor} --run 1");
    let held = held_up::<Payroll::grantAuditorCall>(&office, "boss", &grant).await;
    office.run("boss", &format!("payroll revoke {auditor}")).await.succeeded();
    let release = office.net.rpc().request::<B256>("eth_sendRawTransaction", held);
    drop(release.await);
    // Whatever the employer sends next comes after the grant, if that can still land.
    office.run("boss", "payroll year 2028").await.succeeded();
    office.run("auditor", "payroll totals --run 1").await.failed(4, "access list");
}

#[tokio::test(flavor = "multi_thread")]
async fn show_tells_of_no_payment_that_may_yet_be_dropped() {
    on_anvil(Options::small(), &[], async |net| {
        let office = Office::on(net).await;
        office.hire_many(1).await;
        let held = held_up::<Payroll::payFromFileCall>(
            &office,
            "boss",
            "payroll pay all.csv --run 1 --period 2027-01",
        )
        .await;
        let calls = [
            ("evm_setIntervalMining", json!([0])),
            ("eth_sendRawTransaction", held),
            ("evm_mine", json!([])),
        ];
        for (method, params) in calls {
            office.net.rpc().request_optional::<Value>(method, params).await.unwrap();
        }
        let shown = office.run("boss", "payroll show").await.json();
        assert_eq!(shown["paid_in_latest_run"], 0, "a payment that is not final was shown");
        assert_eq!(shown["not_final"]["paid_in_latest_run"], 1);
    })
    .await;
}

/// Lets a held-up transaction go, and says if the worker is employed once it has had its chance.
async fn is_employed_after(office: &Office, held: Value, account: Address) -> bool {
    drop(office.net.rpc().request::<B256>("eth_sendRawTransaction", held).await);
    for year in [2028, 2029] {
        office.run("boss", &format!("payroll year {year}")).await.succeeded();
    }
    let question = Payroll::workerOfCall { account };
    office.net.rpc().call(office.payroll.parse().unwrap(), &question, Tag::Latest).await.unwrap().employed
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dismissal_that_is_held_up_does_not_outlive_a_rehire() {
    let (office, worker) = (Office::open().await, Address::with_last_byte(1));
    office.hire_many(1).await;
    let held = held_up::<Payroll::dismissCall>(&office, "boss", &format!("payroll dismiss {worker}")).await;
    assert_eq!(office.run("boss", "payroll hire all.csv --rehire").await.json()["before"], 1);
    assert!(is_employed_after(&office, held, worker).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rehire_is_not_done_if_a_held_up_dismissal_overtakes_it() {
    let (office, [first, second]) = (Office::open().await, [1, 2].map(Address::with_last_byte));
    office.hire_many(2).await;
    office.run("boss", &format!("payroll dismiss {second}")).await.succeeded();
    let held = held_up::<Payroll::dismissCall>(&office, "boss", &format!("payroll dismiss {first}")).await;
    let (rpc, is_first) = (office.net.rpc().clone(), AtomicBool::new(true));
    route(&office, "racing.toml", move |method, _| {
        if method == "eth_sendRawTransaction" && is_first.swap(false, SeqCst) {
            block_in_place(|| Handle::current().block_on(land(&rpc, &held)));
        }
        Handling::Forward
    })
    .await;
    let ran = run_on(&office, "racing.toml", "boss", "payroll hire all.csv --rehire").await;
    ran.failed(4, "was dismissed meanwhile");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_later_batch_of_a_rehire_that_is_held_up_does_not_outlive_a_dismissal() {
    let office = Office::open().await;
    office.hire_many(2).await;
    let workers = [1, 2].map(Address::with_last_byte);
    for worker in workers {
        office.run("boss", &format!("payroll dismiss {worker}")).await.succeeded();
    }
    let held = Arc::new(Mutex::new(Vec::new()));
    let hold = held.clone();
    route(&office, "holding.toml", move |method, params| match method {
        "eth_sendRawTransaction" => {
            hold.lock().unwrap().push(params.clone());
            Handling::Answer(json!(B256::ZERO))
        }
        _ => Handling::Forward,
    })
    .await;
    // Either batch may have the later nonce, which is the one that is signed second.
    let second = async || {
        let held = held.lock().unwrap();
        let hires = |params: &Value, worker: Address| {
            params.to_string().contains(&format!("{:x}{:064x}", worker.into_word(), 0x60))
        };
        let other = *workers.iter().find(|&&worker| held.first().is_some_and(|it| !hires(it, worker)))?;
        Some((held.iter().find(|it| hires(it, other))?.clone(), other))
    };
    let (batch, worker) = tokio::select! {
        ran = run_on(&office, "holding.toml", "boss", "payroll hire all.csv --rehire --batch 1") => panic!("{ran:?}"),
        sent = eventually("both are sent", second) => sent,
    };
    office.run("boss", &format!("payroll dismiss {worker}")).await.succeeded();
    assert!(!is_employed_after(&office, batch, worker).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_auditors_grant_is_not_denied_for_totals_that_a_reorganization_replaced() {
    let office = office_with_reorganizations().await;
    office.hire_many(1).await;
    let pay = "payroll pay all.csv --run 1 --period 2027-01";
    let dropped = held_up::<Payroll::payFromFileCall>(&office, "boss", pay).await;
    let kept = held_up::<Payroll::payFromFileCall>(&office, "boss", pay).await;
    let (rpc, control) =
        (office.net.rpc().clone(), Rpc::new(office.net.plan().control_url().unwrap()).unwrap());
    let is_first = AtomicBool::new(true);
    route(&office, "racing.toml", move |_, params| {
        if !calls::<Payroll::runOfCall>(params) || !is_first.swap(false, SeqCst) {
            return Handling::Forward;
        }
        let read = async || rpc.request::<Value>("eth_call", json!([params[0], "latest"])).await.unwrap();
        let read_and_replace = async {
            let empty = read().await;
            land(&rpc, &dropped).await;
            let totals = read().await;
            // On a busy machine the first may be final by now, and stay.
            control.request::<Value>("ledger_reorg", json!([6, "drop", 1])).await.unwrap();
            drop(rpc.request::<B256>("eth_sendRawTransaction", kept.clone()).await);
            eventually("the run is paid", async || (read().await != empty).then_some(())).await;
            totals
        };
        Handling::Answer(block_in_place(|| Handle::current().block_on(read_and_replace)))
    })
    .await;
    let grant = format!("payroll grant-auditor {} --run 1", office.party("auditor"));
    run_on(&office, "racing.toml", "boss", &grant).await.succeeded();
    assert_eq!(office.run("auditor", "payroll totals --run 1").await.json()["amounts"]["gross"], "1001.00");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tax_grant_is_not_denied_for_a_pay_that_lands_after_it_was_prepared() {
    let office = Office::open().await;
    office.hire_many(1).await;
    office.run("boss", "payroll pay all.csv --run 1 --period 2027-01").await.succeeded();
    let (has_asked, is_paid) = (Arc::new(AtomicBool::new(false)), Arc::new(OnceLock::<()>::new()));
    let (asked, paid) = (has_asked.clone(), is_paid.clone());
    route(&office, "slow.toml", move |method, params| {
        if method != "eth_call" || !calls::<Payroll::taxesOfCall>(params) {
            return Handling::Forward;
        }
        asked.store(true, SeqCst);
        block_in_place(|| paid.wait());
        Handling::ForwardAs(json!([params[0], "latest"]))
    })
    .await;
    let pay = async {
        eventually("the grant is prepared", async || has_asked.load(SeqCst).then_some(())).await;
        let ran = office.run("boss", "payroll pay all.csv --run 2 --period 2027-02 --again").await;
        is_paid.set(()).unwrap();
        ran.succeeded();
    };
    let grant = format!("payroll grant-tax {} all.csv", office.party("taxman"));
    tokio::join!(run_on(&office, "slow.toml", "boss", &grant), pay).0.succeeded();
    let taxes = office.run("taxman", &format!("payroll taxes {}", Address::with_last_byte(1))).await;
    assert!(taxes.succeeded().contains("2002.00"));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_employer_sees_a_deposit_at_once_and_a_reference_takes_one_amount() {
    let office = Office::open().await;
    office.hire_many(1).await;
    office.run("boss", "payroll pay all.csv --run 1 --period 2027-01").await.succeeded();
    office.run("boss", "payroll fund 250000 --reference march").await.succeeded();
    office.run("boss", "payroll fund 25000 --reference march").await.failed(4, "another amount");
    let totals = office.run("boss", "payroll totals").await.json();
    assert_eq!((&totals["treasury"], &totals["treasury_now"]), (&json!("-1001.00"), &json!("248999.00")));
    assert_eq!(office.run("boss", "payroll treasury").await.json()["treasury"], "248999.00");
}
