use std::process::ExitCode;

use clap::Parser;
use rayon::prelude::*;

/// Runs the simulator over a range of seeds. To replay a failure, give its seed and `--count 1`.
#[derive(Parser)]
struct Args {
    #[arg(long, default_value_t = 0)]
    seed: u64,
    #[arg(long, default_value_t = 10_000)]
    count: u64,
    // Off by default. Gain: storms also cover changes of members. Not measured. Why off: a seed then plays
    // another storm, so it would not replay a failure without changes. Turn on: after changing how nodes start
    // or take their seats. No journal entry covers it.
    /// Change the committees during each storm
    #[arg(long)]
    changes: bool,
}

fn main() -> ExitCode {
    let Args { seed, count, changes } = Args::parse();
    let play = if changes { veilpay_simulator::run_with_changes } else { veilpay_simulator::run };
    let run = |seed| {
        let named = std::thread::Builder::new().name(format!("seed {seed}"));
        named.spawn(move || play(seed)).ok()?.join().ok()
    };
    let passed: Vec<_> = (seed..seed + count).into_par_iter().filter_map(run).collect();
    let failed = count - passed.len() as u64;
    println!("{:#?}", passed.into_iter().sum::<veilpay_simulator::Counts>());
    println!("{} passed, {failed} failed", count - failed);
    ExitCode::from(u8::from(failed > 0))
}
