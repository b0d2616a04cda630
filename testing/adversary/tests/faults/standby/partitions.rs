//! A machine that fails by half still runs, and must not keep the healthy one from working.

use std::{
    cell::{Cell, RefCell},
    time::{Duration, Instant},
};

use rand::{Rng, SeedableRng, rngs::StdRng, seq::SliceRandom};
use tokio::time::sleep;
use veilpay_localnet::{Ledger, NodeId, Options, Pad, PadMode};
use veilpay_operator::Status;
use veilpay_protocol::wire::AskVotes;
use veilpay_scenario::{
    Fate,
    FaultKind::{self, Kill, Lie, Pause, Wipe},
};

use super::{ADDITIONS, Blow, LIAR, emit_constants, has_all, only_leader, site::Site, strike};
use crate::scene::{PATIENCE, Scene, Sum, eventually};

/// Twice as long as a node counts as ready without news of the ledger.
const TAKEOVER: Duration = Duration::from_secs(60);
/// Long enough to be summed in parallel, so that the two processes hear of each other's partial sums.
const LONG_CHAIN: u32 = 150;
const BLOWS: [Blow; 10] = [
    Blow::Freeze,
    Blow::Kill,
    Blow::Wipe,
    Blow::Rewind,
    Blow::PowerCut("values"),
    Blow::PowerCut(".jnl"),
    Blow::KillNatsAndWorker,
    Blow::CutFromLedger,
    Blow::CutFromNats,
    Blow::CutFromBalancer,
];
const HONEST_PEER: NodeId = NodeId::operator(2);
const OF_A_PEER: [(NodeId, FaultKind); 3] = [(HONEST_PEER, Kill), (HONEST_PEER, Pause), (HONEST_PEER, Wipe)];

async fn start(seed: u64) -> (Scene, Site) {
    let pad = Pad { mode: PadMode::Wait, slots: 8, add_ms: 4.0, mul_ms: 0.0, input_ms: 50.0 };
    let options = Options { pad, ledger: Ledger::Bundled { nodes: 1, control: true }, ..Options::small() };
    let scene = Scene::start(options, &[&[(LIAR, Lie)], &OF_A_PEER[..]].concat()).await;
    let site = Site::start(scene.net(), seed);
    scene.inflict(&[(LIAR, Lie)]).await;
    (scene, site)
}

/// Leaves the first machine as the leader that has taken over, and the second dead.
async fn take_over_at_the_first(site: &mut Site) {
    if only_leader(site).await == 0 {
        site.machines[0].operator.freeze();
        leads(site, 1).await;
        site.machines[0].heal();
        eventually("the first yields", async || only_leader(site).await == 1).await;
    }
    site.machines[1].operator.kill();
    leads(site, 0).await;
}

async fn leads(site: &Site, machine: usize) {
    let peer = &site.machines[machine].peer;
    eventually("it leads", async || peer.get("/v1/leader", Duration::from_secs(1)).await.is_ok()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_without_its_ledger_yields_to_a_standby_that_starts_later() {
    let (scene, mut site) = start(0).await;
    take_over_at_the_first(&mut site).await;
    strike(&mut site, 0, Blow::CutFromLedger).await;
    eventually("it is not ready", async || site.machines[0].status().await.is_some_and(|it| !it.ready)).await;
    site.machines[1].heal();

    let sum = scene.user.compute(7, ADDITIONS).await;
    scene.user.read_within(sum, TAKEOVER).await.expect("callers stay with the leader that has no ledger");
    scene.finish(&[sum]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_standby_that_serves_for_an_unreachable_leader_gets_what_it_missed() {
    let (scene, mut site) = start(0).await;
    take_over_at_the_first(&mut site).await;
    strike(&mut site, 0, Blow::CutFromBalancer).await;
    let missed = scene.user.compute(7, ADDITIONS).await;
    let ask = AskVotes(vec![missed.handle]);
    let has_it =
        async || site.machines[0].peer.call(&ask, PATIENCE).await.is_ok_and(|it| !it.votes.is_empty());
    eventually("the leader has computed it", has_it).await;
    site.machines[1].heal();

    scene.user.read_within(missed, TAKEOVER).await.expect("the standby waits for a checkpoint that needs it");
    scene.finish(&[missed]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_whose_disk_hangs_yields_and_is_not_ready_until_the_disk_answers() {
    let (scene, site) = start(0).await;
    let leader = only_leader(&site).await;
    let hung = &site.machines[leader];
    hung.set_disk_hung(true);
    let before = scene.user.compute(7, ADDITIONS).await;
    let has_yielded = |it: Status| it.is_standby && !it.ready && it.stalled_by.is_some();
    eventually("it yields", async || hung.status().await.is_some_and(has_yielded)).await;
    leads(&site, 1 - leader).await;

    let after = scene.user.compute(8, ADDITIONS).await;
    scene.user.read_within(after, TAKEOVER).await.expect("the standby does not serve");
    hung.set_disk_hung(false);
    eventually("it is ready again", async || hung.status().await.is_some_and(|it| it.ready)).await;
    scene.finish(&[before, after]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_entry_of_the_catalog_that_the_disk_never_gives_is_cut_off_and_its_packs_are_copied_again() {
    let (scene, mut site) = start(0).await;
    let (sum, machine) = (scene.user.compute(7, ADDITIONS).await, &mut site.machines[1]);
    scene.recorded(sum).await;
    eventually("a pack is synced", async || machine.size_of("values/catalog") > 128).await;
    machine.operator.kill();
    let rot = machine.rot("values/catalog", 128);
    machine.heal();
    eventually("the entry is cut off", async || !rot.exists()).await;
    has_all(machine, &[sum]).await;
    scene.user.read_within(sum, PATIENCE).await.unwrap();
    scene.finish(&[sum]).await;
}

/// After each handful of blows only one machine is healed, and that must be enough.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "takes some minutes; `STANDBY_SEED` and `STANDBY_ROUNDS` choose the run"]
async fn one_healthy_machine_is_enough_whatever_became_of_the_other() {
    let setting = |name, default| std::env::var(name).map_or(default, |it: String| it.parse().unwrap());
    let (seed, rounds) = (setting("STANDBY_SEED", 0), setting("STANDBY_ROUNDS", 20));
    let (scene, mut site) = start(seed).await;
    let oldest = scene.user.compute(100, ADDITIONS).await;
    scene.recorded(oldest).await;
    for machine in &mut site.machines {
        has_all(machine, &[oldest]).await;
        machine.copy_disk();
        machine.heal();
    }

    let (sums, is_over, mut stalls) = (RefCell::new(vec![oldest]), Cell::new(false), Vec::new());
    // The doubling needs an operand of an earlier block, which a machine may have missed or lost.
    let compute = async || {
        let (sum, app) = scene.user.compute_in_new_app(rand::random::<u16>().into(), LONG_CHAIN).await;
        sums.borrow_mut().push(sum);
        let double = scene.user.double(sum, app, LONG_CHAIN).await;
        sums.borrow_mut().push(double);
        double
    };
    let keep_reading = async || {
        while !is_over.get() {
            scene.user.read_all(&[compute().await, oldest], PATIENCE).await.unwrap();
        }
    };
    let peers = site.machines.each_ref().map(|machine| machine.peer.clone());
    let probe = async |machine: usize| {
        while !is_over.get() {
            let reply = peers[machine].call(&AskVotes(vec![oldest.handle]), Duration::from_secs(1)).await;
            assert!(!reply.is_ok_and(|it| it.votes.is_empty()), "machine {machine} disowned a value");
            sleep(Duration::from_millis(50)).await;
        }
    };
    let strike_all = async {
        let rng = &mut StdRng::seed_from_u64(seed);
        for _ in 0..rounds {
            let (leader, healthy) = (only_leader(&site).await, rng.gen_range(0..2));
            let story = strike_at_random(&scene, &mut site, rng).await;
            [&mut site.nats, &mut site.worker].into_iter().for_each(|service| service.revive());
            site.machines[healthy].heal();
            let (healed, story) = (Instant::now(), format!("{leader} led; {story}; {healthy} is healed"));
            compute().await;
            let newest: Vec<Sum> = sums.borrow().iter().rev().take(8).copied().collect();
            let outcome = scene.user.read_all(&newest, TAKEOVER).await;
            eprintln!("{story}: {:?} after {:.1?}", outcome.as_ref().map(drop), healed.elapsed());
            stalls.extend(outcome.err().map(|_| story));
            site.machines[1 - healthy].heal();
        }
        is_over.set(true);
    };
    tokio::join!(
        strike_all,
        keep_reading(),
        keep_reading(),
        probe(0),
        probe(1),
        emit_constants(&scene, &is_over)
    );

    compute().await;
    let sums = sums.into_inner();
    for machine in &site.machines {
        has_all(machine, &sums).await;
        let log = machine.operator.log();
        assert!(!log.contains("check the disk"), "a blow was taken for damage:\n{log}");
    }
    let verdict = scene.finish(&sums).await;
    eprintln!("{verdict}");
    assert!(!verdict.dissent.contains_key(&0) && stalls.is_empty(), "{verdict}{stalls:#?}");
}

/// Returns what it did. The peer is healed again by then.
async fn strike_at_random(scene: &Scene, site: &mut Site, rng: &mut StdRng) -> String {
    let of_peer = Vec::from_iter(OF_A_PEER.choose(rng).copied().filter(|_| rng.gen_bool(0.3)));
    scene.inflict(&of_peer).await;
    let mut story = Vec::from_iter(of_peer.iter().map(|(_, kind)| format!("{kind:?} of a peer")));
    for _ in 0..rng.gen_range(1..=4) {
        let (machine, blow) = (rng.gen_range(0..2), *BLOWS.choose(rng).unwrap());
        strike(site, machine, blow).await;
        story.push(format!("{blow:?} of {machine}"));
        sleep(Duration::from_millis(rng.gen_range(0..2500))).await;
        if rng.gen_bool(0.5) {
            scene
                .bed
                .saboteur()
                .reorganize(rng.gen_range(1..=6), Fate::Shuffle, rng.r#gen::<u32>().into())
                .await
                .unwrap();
        }
    }
    scene.heal(&of_peer).await;
    story.join(", ")
}
