//! Long programs with marks, grants and repeats of old steps, which the planner cuts into tasks of every shape.

use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use veilpay_protocol::{
    Handle,
    Operation::{self, Add, Constant, Mul, Neg, Sub},
    Tier,
};
use veilpay_scheduler::{Policy, plain};

use crate::rig::Rig;

#[test]
fn tangled_programs_never_leave_the_engine_stuck_or_wrong() {
    let seeds = std::env::var("TANGLES").map_or(200, |it| it.parse().unwrap());
    (0..seeds).for_each(play);
}

fn play(seed: u64) {
    println!("seed {seed}");
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let look_ups_per_block = *[0, 3, 256].choose(rng).unwrap();
    let mut rig = Rig::with_policy(8, Policy { look_ups_per_block, ..Policy::default() });
    let (mut steps, mut ends, mut jobs) = (vec![Constant(1)], Vec::new(), Vec::new());
    rig.run(1, steps.clone(), Default::default());
    rig.commit();
    rig.finalize();
    rig.tier = Tier::Covered;
    for _ in 0..30 {
        ends.push(steps.len());
        for _ in 0..rng.gen_range(0..5) {
            let start = steps.len();
            for _ in 0..*[2, 8, 90].choose(rng).unwrap() {
                let step = random_step(&steps, rng);
                steps.push(step);
            }
            let handles: Vec<_> = steps[start..].iter().map(plain::handle).collect();
            rig.run(rng.gen_range(1..3), steps[start..].to_vec(), Default::default());
            let count = rng.gen_range(0..3);
            let marks: Vec<_> = handles.choose_multiple(rng, count).copied().collect();
            marks.iter().for_each(|&mark| rig.mark_in_last_program(mark));
            rig.grant(handles.iter().copied().filter(|_| rng.gen_bool(0.5)).chain(marks).collect());
            rig.request(plain::handle(steps.choose(rng).unwrap()));
        }
        rig.commit();
        for _ in 0..rng.gen_range(0..60) {
            let handle = plain::handle(steps.choose(rng).unwrap());
            match rng.gen_range(0..12) {
                0 => rig.engine.demand(&[handle]),
                1 => rig.adopt([handle]),
                2..7 => jobs.extend(rig.next_job()),
                _ if jobs.is_empty() => {}
                7 => rig.engine.finish(jobs.swap_remove(rng.gen_range(0..jobs.len())).id, Vec::new()),
                _ => rig.finish(jobs.swap_remove(rng.gen_range(0..jobs.len()))),
            }
        }
        match rng.gen_range(0..6) {
            0 | 1 => {
                for _ in 0..rng.gen_range(1..=rig.chain.len() - rig.finalized) {
                    rig.revert();
                    steps.truncate(ends.pop().unwrap());
                }
            }
            2 => {
                rig.finalize();
                jobs.drain(..).for_each(|job| rig.finish(job));
                rig.drain();
            }
            3 => rig.finalize_through(rig.finalized + 1),
            _ => {}
        }
        rig.take_complete();
    }
    rig.finalize();
    jobs.into_iter().for_each(|job| rig.finish(job));
    rig.drain();
    assert!(steps.iter().all(|step| rig.has(plain::handle(step))));
}

fn random_step(before: &[Operation], rng: &mut ChaCha8Rng) -> Operation {
    let mut operand = |within: usize| -> Handle {
        plain::handle(before[before.len().saturating_sub(within)..].choose(rng).unwrap())
    };
    let (last, near, any) = (operand(1), operand(6), operand(usize::MAX));
    match rng.gen_range(0..10) {
        0 => Constant(rng.gen_range(0..1 << 20)),
        1 | 2 => before.choose(rng).unwrap().clone(),
        3 => Mul(near, 1),
        4 => Neg(any),
        5 => Sub(last, any),
        6 => Add(near, any),
        7 => Add(last, near),
        _ => Add(last, any),
    }
}
