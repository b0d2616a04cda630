//! What each role used over time, worked out from the samples.

use std::collections::BTreeMap;

use serde::Serialize;
use veilpay_adversary::Injected;
use veilpay_localnet::NodeId;
use veilpay_scenario::{FaultKind, Role};

use super::rounded;
use crate::measure::{Measurements, Metric, Sample};

const STEPS_IN_THE_REPORT: f64 = 40.0;
/// CPU time is counted in hundredths of a second, and pad when a job ends, so shorter steps would show only noise.
const SHORTEST_STEP_S: f64 = 2.0;

/// The report's name for each figure. Those that count up are shown as rates.
const FIGURES: [(&str, Metric); 11] = [
    ("cores", Metric::CpuS),
    ("machine_busy", Metric::MachineBusyS),
    ("machine_stolen", Metric::MachineStolenS),
    ("memory_mb", Metric::RssMb),
    ("disk_mb", Metric::DiskMb),
    ("open_files", Metric::OpenFiles),
    ("sent_mb_per_s", Metric::SentMb),
    ("received_mb_per_s", Metric::ReceivedMb),
    ("slots_busy", Metric::SlotsBusyS),
    ("backlog", Metric::Backlog),
    ("waiting", Metric::Waiting),
];

fn counts_up(metric: Metric) -> bool {
    matches!(
        metric,
        Metric::CpuS
            | Metric::SentMb
            | Metric::ReceivedMb
            | Metric::MachineBusyS
            | Metric::MachineStolenS
            | Metric::SlotsBusyS
    )
}

/// One process's values by step of the clock: the mean rate of what counts up, and the highest of anything else.
type Steps = BTreeMap<usize, f64>;

/// The samples that were taken while the clock ran, as (time, value), by metric, role and process.
pub struct Timeline<'a> {
    points: BTreeMap<(Metric, &'a str), BTreeMap<&'a str, Points>>,
    pub step_s: f64,
}

type Points = Vec<(f64, f64)>;

/// For each pair of samples: when the second was taken, the time between them, and the growth. A restart counts from 0.
fn growths(points: &[(f64, f64)]) -> impl Iterator<Item = (f64, f64, f64)> {
    points.array_windows().map(|&[(from_s, from), (to_s, to)]| {
        (to_s, to_s - from_s, if to < from / 2.0 { to } else { to - from })
    })
}

impl<'a> Timeline<'a> {
    pub fn new(measured: &'a Measurements, steps: f64) -> Self {
        let mut points = BTreeMap::<_, BTreeMap<_, Points>>::new();
        for Sample { unix_s, name, role, values, .. } in &measured.samples {
            let at_s = unix_s - measured.start_unix_s;
            for (&metric, &value) in values.iter().filter(|_| (-1.0..measured.ended_s + 1.0).contains(&at_s))
            {
                points
                    .entry((metric, role.as_str()))
                    .or_default()
                    .entry(name.as_str())
                    .or_default()
                    .push((at_s, value));
            }
        }
        Self { points, step_s: (measured.ended_s / steps).ceil().max(SHORTEST_STEP_S) }
    }

    pub fn roles(&self, metric: Metric) -> impl Iterator<Item = &'a str> {
        self.points.keys().filter(move |key| key.0 == metric).map(|key| key.1)
    }

    /// In each step, the value of the role's process that has the highest.
    pub fn highest(&self, metric: Metric, role: &'a str) -> Steps {
        self.combined(metric, role, f64::max)
    }

    pub fn combined(&self, metric: Metric, role: &'a str, combine: fn(f64, f64) -> f64) -> Steps {
        let mut all = Steps::new();
        for (step, value) in self.each_process(metric, role).flatten() {
            all.entry(step).and_modify(|kept| *kept = combine(*kept, value)).or_insert(value);
        }
        all
    }

    fn each_process(&self, metric: Metric, role: &'a str) -> impl Iterator<Item = Steps> {
        let step = |at_s: f64| (at_s / self.step_s) as usize;
        self.points.get(&(metric, role)).into_iter().flat_map(BTreeMap::values).map(move |points| {
            let (mut values, mut spans_s) = (Steps::new(), Steps::new());
            if counts_up(metric) {
                for (at_s, span_s, growth) in growths(points) {
                    *values.entry(step(at_s)).or_default() += growth;
                    *spans_s.entry(step(at_s)).or_default() += span_s;
                }
                values
                    .values_mut()
                    .zip(spans_s.values())
                    .for_each(|(value, span_s)| *value /= span_s.max(0.5));
            } else {
                for &(at_s, value) in points {
                    values.entry(step(at_s)).and_modify(|kept| *kept = kept.max(value)).or_insert(value);
                }
            }
            values
        })
    }
}

/// For each role, how many processes it has, and the CPU time of them all while the clock ran.
pub fn cpu_s(measured: &Measurements) -> BTreeMap<String, (usize, f64)> {
    let timeline = Timeline::new(measured, 1.0);
    let total = |role: &str| {
        let processes = &timeline.points[&(Metric::CpuS, role)];
        (
            role.into(),
            (processes.len(), processes.values().flat_map(|points| growths(points)).map(|it| it.2).sum()),
        )
    };
    timeline.roles(Metric::CpuS).map(total).collect()
}

/// The node that has held the most memory at once, set-up included, and how many megabytes.
pub fn largest_node(measured: &Measurements) -> Option<(String, f64)> {
    let nodes = measured.samples.iter().filter(|sample| sample.role != crate::measure::CLIENTS);
    let peaks = nodes.filter_map(|sample| Some((&sample.name, *sample.values.get(&Metric::PeakRssMb)?)));
    peaks.max_by(|one, other| one.1.total_cmp(&other.1)).map(|(name, peak_mb)| (name.clone(), peak_mb))
}

#[derive(Debug, Serialize)]
pub struct Resources {
    step_s: f64,
    #[serde(flatten)]
    pub roles: BTreeMap<String, BTreeMap<&'static str, Figure>>,
}

#[derive(Debug, Serialize)]
pub struct Figure {
    /// Over the whole run, and over the role's processes.
    pub mean: f64,
    pub peak: f64,
    /// In each step, that of the process with the highest.
    by_time: Vec<Option<f64>>,
}

impl Resources {
    pub fn of(measured: &Measurements) -> Self {
        let (timeline, mut roles) =
            (Timeline::new(measured, STEPS_IN_THE_REPORT), BTreeMap::<_, BTreeMap<_, _>>::new());
        for (name, metric) in FIGURES {
            for role in timeline.roles(metric) {
                let all: Vec<_> = timeline.each_process(metric, role).flat_map(Steps::into_values).collect();
                let (highest, last_step) =
                    (timeline.highest(metric, role), (measured.ended_s / timeline.step_s) as usize);
                let figure = Figure {
                    mean: rounded(all.iter().sum::<f64>() / all.len().max(1) as f64),
                    peak: rounded(all.into_iter().fold(0.0, f64::max)),
                    by_time: (0..=last_step).map(|step| highest.get(&step).copied().map(rounded)).collect(),
                };
                roles.entry(role.to_owned()).or_default().insert(name, figure);
            }
        }
        Self { step_s: timeline.step_s, roles }
    }
}

/// How long a node took to come back, to the next sample. A time is missing if the run ended first.
#[derive(Debug, PartialEq, Serialize)]
pub struct Return {
    pub node: String,
    pub after: FaultKind,
    pub restarted_s: f64,
    pub ready_in_s: Option<f64>,
    /// For an operator: until it held all that was recorded up to the block at which it came back.
    pub history_in_s: Option<f64>,
}

/// A ledger's node has no status to sample, and its fault names no seat.
pub fn returns(measured: &Measurements) -> Vec<Return> {
    let restarts = measured.injections.iter().filter_map(|injection| match injection.what {
        Injected::Fault {
            kind: kind @ (FaultKind::Kill | FaultKind::Wipe | FaultKind::Rewind),
            role,
            node,
        } if role != Role::Ledger => {
            Some((NodeId { role, index: node }.to_string(), kind, injection.healed_unix_s?))
        }
        _ => None,
    });
    let time = |(node, after, restarted): (String, FaultKind, f64)| {
        let earlier = measured.samples.iter().filter(|sample| sample.unix_s <= restarted);
        let head = earlier.filter_map(|sample| sample.values.get(&Metric::Head).copied()).fold(0.0, f64::max);
        let until = |metric, least: f64| {
            let mut later =
                measured.samples.iter().filter(|sample| sample.name == node && sample.unix_s > restarted);
            let first =
                later.find(|sample| sample.values.get(&metric).is_some_and(|&value| value >= least))?;
            Some(rounded(first.unix_s - restarted))
        };
        let (ready_in_s, history_in_s) = (until(Metric::Ready, 1.0), until(Metric::RecordedThrough, head));
        Return {
            node,
            after,
            restarted_s: rounded(restarted - measured.start_unix_s),
            ready_in_s,
            history_in_s,
        }
    };
    restarts.map(time).collect()
}
