use veilpay_adversary::Witness;
use veilpay_checker::{Record, Recorder, check_folder};
use veilpay_localnet::{NodeId, Options, Plan};

use super::*;
use crate::{
    clock::{Clock, unix_s},
    context::Sockets,
    population::{Population, Shard},
    setup,
};

const SCENARIO: &str = r#"
name = "given-up"
seed = 1
seconds = 1
ledger = { block_ms = 100 }
pad = { mode = "wait", slots = 4, add_ms = 0, mul_ms = 0, input_ms = 0 }
firms = { count = 1, workers = 1, zipf = 1, same_salary = true }
pay = { runs = 1, batch = 1, starts = [1], firm_workers_per_s = 10, payslip_share = 1 }
"#;

async fn until(holds: impl Fn() -> bool) {
    while !holds() {
        sleep(Duration::from_millis(20)).await;
    }
}

/// Needs the `veilpay` binary to be built.
#[tokio::test(flavor = "multi_thread")]
async fn a_read_that_a_funding_gives_up_is_a_violation_only_if_the_network_never_answers_it() {
    let dir = tempfile::tempdir().unwrap();
    let options = Options {
        operators: 1,
        operator_quorum: 1,
        key_nodes: 1,
        key_threshold: 1,
        gateways: 1,
        block_ms: 100,
        ..Options::default()
    };
    let net = Plan::new(dir.path().join("net"), options).unwrap().start().await.unwrap();
    let history = dir.path().join("history");
    let recorder = Recorder::create(&history, "bench").unwrap();
    let witness = Witness::start(net.network().clone(), net.rpc().clone(), recorder.clone());
    let population = Population::new(SCENARIO.parse().unwrap(), net.plan().funder(), Shard::WHOLE);
    let ctx =
        LoadContext::connect(population, net.network().clone(), Sockets::Shared, recorder).await.unwrap();
    let opening = setup::open(&ctx, net.funder(), None).await.unwrap();
    let (fixtures, finalizing) = setup::found(&ctx, opening).await.unwrap();
    let (hired_at, runs) = (setup::hire(&ctx, &fixtures, finalizing).await.unwrap(), Arc::<Runs>::default());
    fixtures.indexer.accepted_through(hired_at).await.unwrap();
    ctx.start(Clock::starting_at(unix_s()));
    runs.begin(0);
    runs.finalized(0, hired_at);

    let clerk = Clerk::of(&ctx, &fixtures, 0, runs, 1);
    let firm = Firm::open(clerk.clone(), fixtures.apps.payrolls[0]).await.unwrap();
    let treasury = [firm.summary().await.unwrap().treasury];
    let give_up = || assert!(clerk.open(clerk.sender(), &treasury, Opening::Values).now_or_never().is_none());

    give_up();
    until(|| ctx.is_load_over()).await;
    net.kill(NodeId::key(0));
    give_up();
    // The answer is owed from the moment at which the request is recorded, which is before it counts as given up.
    until(|| ctx.is_load_over() || ctx.reads_given_up.load(Relaxed) == 2).await;
    ctx.end_load().await;
    ctx.recorder.record(Record::Ended { can_accept: true, can_answer: true });
    witness.finish().await.unwrap();
    ctx.recorder.flush().unwrap();

    let verdict = check_folder(&history).unwrap();
    assert_eq!((verdict.violations.unanswered, verdict.violations.total()), (1, 1), "{verdict}");
    assert_eq!(verdict.checked.plaintexts, 1, "{verdict}");
    assert_eq!([&ctx.reads_given_up, &ctx.funding_reads].map(|count| count.load(Relaxed)), [2, 1]);
}
