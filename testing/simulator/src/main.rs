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
    // Off by default, for the same reason. Turn on: after changing the scheduler or how tables decode.
    /// Make half of the programs tables, of a second executor
    #[arg(long, conflicts_with = "changes")]
    tables: bool,
    /// Play the key nodes' roll call and the spares instead
    #[arg(long, conflicts_with = "changes")]
    roll_call: bool,
}

fn main() -> ExitCode {
    let Args { seed, count, changes, tables, roll_call } = Args::parse();
    let play = match (changes, tables) {
        (true, _) => veilpay_simulator::run_with_changes,
        (_, true) => veilpay_simulator::run_with_tables,
        _ => veilpay_simulator::run,
    };
    let play = if roll_call { veilpay_simulator::run_roll_call } else { play };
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
