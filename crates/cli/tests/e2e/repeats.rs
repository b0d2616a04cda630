//! Every command can be run again, whatever became of its first try.

use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicBool, Ordering::SeqCst},
};

use serde_json::{Value, json};
use tokio::{runtime::Handle, task::block_in_place};
use veilpay_chain::{Rpc, Tag};
use veilpay_localnet::{Ledger, Options};
use veilpay_node::network_file;
use veilpay_protocol::{B256, Network};

use crate::{
    employer::Office,
    proxy::{self, Handling},
    support::{
        command::{Ran, veilpay},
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
    veilpay(office.dir.path(), &line).await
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
    office.run("boss", "payroll fund 100000").await.succeeded();
    office.run("boss", "payroll hire staff.csv").await.succeeded();
    office.run("boss", "payroll pay staff.csv --run 1").await.succeeded();
    assert_eq!(office.run("boss", "payroll totals").await.json()["treasury"], "98000.00");
    assert_eq!(first.json()["when"], "now");

    let second = "payroll fund 100000 --reference february";
    run_on(&office, "failing.toml", "boss", &format!("{second} --timeout 2")).await.failed(8, "is unknown");
    assert_eq!(office.run("boss", second).await.json()["when"], "before");

    let twice = tokio::join!(office.run("ann", "advance 300"), office.run("ann", "advance 300"));
    for ran in <[Ran; 2]>::from(twice) {
        assert_eq!(ran.json()["headroom"], "500.00");
    }
    assert_eq!(
        office.run("ann", "advance 300 --reference rent").await.json(),
        json!({ "drawn": "300.00", "when": "now", "headroom": "200.00" })
    );
    assert_eq!(
        office.run("ann", "advance 300").await.json(),
        json!({ "drawn": "300.00", "when": "before", "headroom": "200.00" })
    );
    office.run("boss", "payroll pay staff.csv --run 2 --again").await.succeeded();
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
    let create = "payroll create --year 2027 --federal 22 --state 5 --social 6.2 --retirement 4";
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
    office.run("boss", "payroll pay staff.csv --run 1").await.succeeded();
    office.run("boss", "payroll fund 5000 --restart").await.failed(3, "nothing was sent");
    office.run("boss", "payroll pay staff.csv --run 2 --again").await.succeeded();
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
    let pay = run_on(&office, "gaps.toml", "boss", "payroll pay all.csv --run 1 --batch 1");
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

#[tokio::test(flavor = "multi_thread")]
async fn a_deposit_is_not_refused_as_done_by_a_block_that_is_then_dropped() {
    let ledger = Ledger::Bundled { nodes: 1, control: true };
    let office =
        Office::on(TestNet::start(Options { ledger, block_ms: 500, ..Options::small() }).await).await;
    let (fund, held) = ("payroll fund 100000 --reference march", Arc::new(OnceLock::new()));
    let hold = held.clone();
    route(&office, "holding.toml", move |method, params| match method {
        "eth_sendRawTransaction" => {
            hold.get_or_init(|| params.clone());
            Handling::Answer(json!(B256::ZERO))
        }
        _ => Handling::Forward,
    })
    .await;
    while held.get().is_none() {
        run_on(&office, "holding.toml", "boss", &format!("{fund} --timeout 2")).await.failed(8, "is unknown");
    }

    // The first try lands just before the repeat would be sent, and is dropped while the repeat waits for it.
    let (rpc, control) =
        (office.net.rpc().clone(), Rpc::new(office.net.plan().control_url().unwrap()).unwrap());
    let has_landed = AtomicBool::new(false);
    route(&office, "racing.toml", move |method, params| {
        let interfere = async {
            if method == "eth_estimateGas" {
                let hash: B256 = rpc.request("eth_sendRawTransaction", held.wait().clone()).await.unwrap();
                let receipt =
                    async || rpc.request::<Value>("eth_getTransactionReceipt", json!([hash])).await.ok();
                eventually("the first try is in a block", receipt).await;
                has_landed.store(true, SeqCst);
            } else if params[1] == "pending" && has_landed.swap(false, SeqCst) {
                control.request::<Value>("ledger_reorg", json!([6, "drop", 1])).await.unwrap();
            }
        };
        block_in_place(|| Handle::current().block_on(interfere));
        // An estimate names the head that was read a moment ago, and is to see the first try too.
        if method == "eth_estimateGas" { Handling::ForwardAs(json!([params[0]])) } else { Handling::Forward }
    })
    .await;
    let repeat = run_on(&office, "racing.toml", "boss", fund).await;
    // On a busy machine the first try may be final before the reorganization.
    if repeat.code == 0 {
        assert_eq!(repeat.json()["when"], "before");
    } else {
        repeat.failed(8, "a reorganization dropped");
        assert_eq!(office.run("boss", fund).await.json()["when"], "now");
    }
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
    let pay = "payroll pay all.csv --run 1 --batch 1";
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
    let pay = "payroll pay all.csv --run 1 --batch 1";
    run_on(&office, "failing.toml", "boss", pay).await.failed(8, "some workers may be done");
    assert_eq!(office.run("boss", pay).await.json(), json!({ "now": 2, "before": 1 }));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_grant_that_is_held_up_does_not_outlive_a_revocation() {
    let office = Office::open().await;
    office.hire_many(1).await;
    office.run("boss", "payroll pay all.csv --run 1").await.succeeded();
    let auditor = office.party("auditor");
    let held = Arc::new(OnceLock::new());
    let holder = held.clone();
    route(&office, "holding.toml", move |method, params| match method {
        "eth_sendRawTransaction" => {
            holder.get_or_init(|| params.clone());
            Handling::Answer(json!(B256::ZERO))
        }
        _ => Handling::Forward,
    })
    .await;

    let grant = format!("payroll grant-auditor {auditor} --run 1");
    tokio::select! {
        ran = run_on(&office, "holding.toml", "boss", &grant) => panic!("{ran:?}"),
        _ = eventually("the grant is sent", async || held.get().cloned()) => {}
    }
    office.run("boss", &format!("payroll revoke {auditor}")).await.succeeded();
    let release = office.net.rpc().request::<B256>("eth_sendRawTransaction", held.get().unwrap().clone());
    drop(release.await);
    // Whatever the employer sends next comes after the grant, if that can still land.
    office.run("boss", "payroll year 2028").await.succeeded();
    office.run("auditor", "payroll totals --run 1").await.failed(4, "access list");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_employer_sees_a_deposit_at_once_and_a_reference_takes_one_amount() {
    let office = Office::open().await;
    office.hire_many(1).await;
    office.run("boss", "payroll pay all.csv --run 1").await.succeeded();
    office.run("boss", "payroll fund 250000 --reference march").await.succeeded();
    office.run("boss", "payroll fund 25000 --reference march").await.failed(4, "another amount");
    let totals = office.run("boss", "payroll totals").await.json();
    assert_eq!((&totals["treasury"], &totals["treasury_now"]), (&json!("-1001.00"), &json!("248999.00")));
    assert_eq!(office.run("boss", "payroll treasury").await.json()["treasury"], "248999.00");
}
