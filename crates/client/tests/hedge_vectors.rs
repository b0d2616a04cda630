//! The hedge against `vectors/hedge.json`, which the TypeScript SDK replays too.

use std::time::Duration;

use serde::Deserialize;
use veilpay_client::{Hedge, Waiting};
use veilpay_protocol::gateway::{Problem, ProblemKind, Stage};

#[derive(Deserialize)]
struct Case {
    name: String,
    gateways: usize,
    steps: Vec<Step>,
}

/// At `ms` the gateway of this `rank` gives a `stage` or its call has an `end`, if either is there. The rest is what
/// must follow.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Step {
    ms: u64,
    #[serde(default)]
    rank: usize,
    stage: Option<Stage>,
    end: Option<End>,
    calls: Vec<(usize, u8)>,
    due_ms: Option<f64>,
    waiting: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct End {
    error: Option<ProblemKind>,
    retry_after_ms: Option<u64>,
    jitter: f64,
}

fn name_of(waiting: Waiting) -> &'static str {
    match waiting {
        Waiting::Inclusion => "queued",
        Waiting::Finality => "not_final",
        Waiting::Computation => "computing",
        Waiting::KeyNodes => "too_few_key_nodes",
        Waiting::RateLimit => "rate_limited",
        Waiting::Gateway => "unreachable",
    }
}

#[test]
fn gateways_are_called_when_the_vectors_say() {
    let cases: Vec<Case> = serde_json::from_str(include_str!("../../../vectors/hedge.json")).unwrap();
    for Case { name, gateways, steps } in cases {
        let mut hedge = Hedge::new(gateways);
        for Step { ms, rank, stage, end, calls, due_ms, waiting } in steps {
            let now = Duration::from_millis(ms);
            if let Some(stage) = stage {
                hedge.on_stage(rank, stage);
            }
            if let Some(End { error, retry_after_ms, jitter }) = end {
                let problem = error.map(|kind| Problem { retry_after_ms, ..Problem::new(kind, "") });
                hedge.on_end(rank, problem.as_ref(), now, jitter);
            }
            let called: Vec<_> = std::iter::from_fn(|| hedge.next_call(now)).collect();
            let due = hedge.next_due().map(|due| (due.as_secs_f64() * 1e3).round());
            assert_eq!(
                (called, due, name_of(hedge.waiting())),
                (calls, due_ms, &*waiting),
                "{name}, at {ms} ms"
            );
        }
    }
}
