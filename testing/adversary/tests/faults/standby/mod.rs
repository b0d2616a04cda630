//! An operator with a standby is struck in every way, under load. A peer lies, so each answer needs its vote.
//!
//! `STANDBY_SEED` and `STANDBY_LAPS` make a longer run. The seed fixes the choices, but not the timing.

mod balancer;
mod partitions;
mod site;

use std::{
    cell::{Cell, RefCell},
    time::{Duration, Instant},
};

use rand::{Rng, SeedableRng, rngs::StdRng};
use tokio::time::{sleep, timeout};
use veilpay_chain::Tx;
use veilpay_localnet::{NodeId, Options, Pad, PadMode};
use veilpay_operator::Stage;
use veilpay_protocol::wire::{AskProofs, AskVotes};
use veilpay_scenario::FaultKind::Lie;

use self::site::{Machine, Site};
use crate::{
    folders::runCall,
    scene::{PATIENCE, Scene, Sum, eventually},
};

const LIAR: NodeId = NodeId::operator(1);
const ADDITIONS: u32 = 40;
/// A sync that has not come by then is not waited for.
const FUSE_BURNS_FOR: Duration = Duration::from_secs(7);

#[derive(Clone, Copy, Debug)]
enum Blow {
    /// As a machine that dies, it closes no connection. It wakes up later, and believes that it leads.
    Freeze,
    Kill,
    Wipe,
    Rewind,
    /// In the middle of a sync of such a path.
    PowerCut(&'static str),
    KillNatsAndWorker,
    CutFromLedger,
    CutFromNats,
    CutFromBalancer,
}

/// What strikes the leader, and what strikes its standby while that takes over.
const LAP: [(Blow, Option<Blow>); 7] = [
    (Blow::Freeze, None),
    (Blow::PowerCut("segments/"), None),
    (Blow::Wipe, Some(Blow::Kill)),
    (Blow::PowerCut("catalog"), Some(Blow::Rewind)),
    (Blow::Rewind, Some(Blow::KillNatsAndWorker)),
    (Blow::PowerCut(".jnl"), Some(Blow::Freeze)),
    (Blow::Kill, Some(Blow::PowerCut("values"))),
];

#[tokio::test(flavor = "multi_thread")]
async fn no_blow_to_a_leader_or_to_a_standby_that_takes_over_costs_a_value_or_a_right_answer() {
    let setting = |name, default| std::env::var(name).map_or(default, |it: String| it.parse().unwrap());
    let (seed, laps) = (setting("STANDBY_SEED", 0), setting("STANDBY_LAPS", 1));
    let pad = Pad { mode: PadMode::Wait, slots: 8, add_ms: 4.0, mul_ms: 0.0, input_ms: 50.0 };
    let scene = Scene::start(Options { pad, ..Options::small() }, &[(LIAR, Lie)]).await;
    let mut site = Site::start(scene.net(), seed);
    scene.inflict(&[(LIAR, Lie)]).await;

    let oldest = scene.user.compute(100, ADDITIONS).await;
    scene.recorded(oldest).await;
    for machine in &mut site.machines {
        has_all(machine, &[oldest]).await;
        machine.copy_disk();
        machine.operator.revive();
    }

    let (sums, is_over) = (RefCell::new(vec![oldest]), Cell::new(false));
    let compute_and_read = async || {
        let sum = scene.user.compute(rand::random::<u16>().into(), ADDITIONS).await;
        sums.borrow_mut().push(sum);
        scene.user.read_all(&[sum, oldest], PATIENCE).await.unwrap();
    };
    let keep_reading = async || {
        while !is_over.get() {
            compute_and_read().await;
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
        let mut rng = StdRng::seed_from_u64(seed);
        for (first, second) in (0..laps).flat_map(|_| LAP) {
            let leader = only_leader(&site).await;
            sleep(Duration::from_millis(rng.gen_range(0..1000))).await;
            strike(&mut site, leader, first).await;
            let struck = Instant::now();
            if let Some(second) = second {
                sleep(Duration::from_millis(rng.gen_range(0..2500))).await;
                strike(&mut site, 1 - leader, second).await;
                [&mut site.nats, &mut site.worker].into_iter().for_each(|service| service.revive());
                // Either may be the one that comes back first.
                let back =
                    if matches!(second, Blow::KillNatsAndWorker) { 1 - leader } else { rng.gen_range(0..2) };
                site.machines[back].operator.revive();
            }
            compute_and_read().await;
            eprintln!("{first:?}, then {second:?}: a new value was read after {:.1?}", struck.elapsed());
            site.machines.iter_mut().for_each(|machine| machine.operator.revive());
        }
        only_leader(&site).await;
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

    // It follows the last constants, so the checker is not called before those can have their checkpoints.
    compute_and_read().await;
    let sums = sums.into_inner();
    for machine in &site.machines {
        has_all(machine, &sums).await;
        let log = machine.operator.log();
        assert!(!log.contains("check the disk"), "a blow was taken for damage:\n{log}");
    }
    let verdict = scene.finish(&sums).await;
    assert!(!verdict.dissent.contains_key(&0), "{verdict}");
    eprintln!("{verdict}");
}

async fn strike(site: &mut Site, machine: usize, blow: Blow) {
    let machine = &mut site.machines[machine];
    match blow {
        Blow::Freeze => machine.operator.freeze(),
        Blow::Kill => machine.operator.kill(),
        Blow::Wipe => machine.wipe(),
        Blow::Rewind => machine.rewind(),
        Blow::PowerCut(text) => {
            machine.light_fuse(text);
            let has_blown =
                timeout(FUSE_BURNS_FOR, eventually("it syncs", async || machine.operator.has_ended()));
            eprintln!("  in a sync: {}; {}", has_blown.await.is_ok(), machine.cut_power());
        }
        Blow::KillNatsAndWorker => [&mut site.nats, &mut site.worker].into_iter().for_each(|it| it.kill()),
        Blow::CutFromLedger => machine.to_ledger.set_cut(true),
        Blow::CutFromNats => machine.to_nats.set_cut(true),
        Blow::CutFromBalancer => machine.from_balancer.set_cut(true),
    }
}

/// Waits until both are at the head, and one has yielded to the other.
async fn only_leader(site: &Site) -> usize {
    let mut leader = None;
    eventually("exactly one leads", async || {
        let (first, second) = tokio::join!(site.machines[0].status(), site.machines[1].status());
        let both = first.zip(second).filter(|(a, b)| a.ready && b.ready && a.is_standby != b.is_standby);
        leader = both.map(|(first, _)| usize::from(first.is_standby));
        leader.is_some()
    })
    .await;
    leader.unwrap()
}

async fn has_all(machine: &Machine, sums: &[Sum]) {
    let last = sums.iter().map(|sum| sum.block).max().unwrap();
    eventually("a machine has all the past", async || {
        machine.status().await.is_some_and(|it| it.stage == Stage::Complete && it.recorded_through >= last)
    })
    .await;
    for sums in sums.chunks(100) {
        let proofs = machine.peer.call(&AskProofs(sums.iter().map(|it| it.handle).collect()), PATIENCE).await;
        assert!(proofs.unwrap().iter().all(Option::is_some), "it lacks a value in silence");
    }
}

/// Keeps about half of the slots busy.
async fn emit_constants(scene: &Scene, is_over: &Cell<bool>) {
    let mut constants = 0u64..;
    while !is_over.get() {
        let steps = constants.by_ref().take(256).flat_map(|n| [1].into_iter().chain(n.to_be_bytes()));
        let code = [1].into_iter().chain(steps).collect();
        let call = runCall { code, operands: Default::default(), inputs: Vec::new(), isSponsored: true };
        let tx = Tx::call(scene.net().network().contracts.executor, &call).gas(5_000_000);
        scene.user.sender.send(tx).await.unwrap();
        sleep(Duration::from_millis(250)).await;
    }
}
