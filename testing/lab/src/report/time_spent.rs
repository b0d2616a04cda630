//! Where the time of a run went: when each role's nodes finished each phase, and what their machines did until then.

use std::{collections::BTreeMap, fmt};

use serde::Serialize;

use super::rounded;
use crate::measure::{Measurements, Metric, Sample};

/// A node has finished a phase once this queue of its own stays empty.
const PHASES: [(&str, Metric); 4] = [
    ("include", Metric::NotIncluded),
    ("compute", Metric::Backlog),
    ("answer", Metric::Waiting),
    ("record", Metric::Unrecorded),
];

#[derive(Debug, Serialize)]
#[serde(transparent)]
pub struct TimeSpent(Vec<Phase>);

#[derive(Debug, Serialize)]
struct Phase {
    phase: &'static str,
    role: String,
    nodes: usize,
    /// When half of the nodes had finished, when nine in ten had, and when the last had.
    finished_s: [f64; 3],
    /// The longest that the queue was at the median node, and at the worst.
    longest_queue: [f64; 2],
    /// The mean of the nodes' machines, until nine in ten had finished. Only a run on many machines has it.
    machines: Option<Shares>,
    last: Node,
    /// The one whose queue was longest over time, which in a steady load says more than who finished last.
    slowest: Node,
}

#[derive(Debug, Serialize)]
struct Node {
    name: String,
    /// Its own, until it had finished.
    machine: Option<Shares>,
}

/// Shares of a machine's processor time, which add up to one.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
struct Shares {
    computing: f64,
    /// Mostly sending and receiving.
    kernel: f64,
    disk: f64,
    /// It had work, and its host ran another machine.
    stolen: f64,
    waiting: f64,
}

impl Shares {
    /// From the growth of each machine's counters between the clock's start and `until_unix_s`.
    fn of<'a>(machines: impl IntoIterator<Item = &'a Vec<&'a Sample>>, until_unix_s: f64) -> Option<Self> {
        use Metric::{MachineBusyS, MachineDiskS, MachineKernelS, MachineStolenS};
        let spans = machines.into_iter().filter_map(|samples| {
            Some((*samples.first()?, *samples.iter().rfind(|sample| sample.unix_s <= until_unix_s)?))
        });
        let spans: Vec<_> = spans.collect();
        let total_s: f64 = spans.iter().map(|(first, last)| last.unix_s - first.unix_s).sum();
        let [busy, kernel, disk, stolen] = [MachineBusyS, MachineKernelS, MachineDiskS, MachineStolenS]
            .map(|metric| spans.iter().map(|(first, last)| value(last, metric) - value(first, metric)).sum())
            .map(|part_s: f64| part_s / total_s);
        let [computing, kernel, disk, stolen, waiting] =
            [busy - kernel, kernel, disk, stolen, (1.0 - busy - disk - stolen).max(0.0)].map(rounded);
        (total_s > 0.0).then_some(Self { computing, kernel, disk, stolen, waiting })
    }
}

fn value(sample: &Sample, metric: Metric) -> f64 {
    sample.values.get(&metric).copied().unwrap_or(0.0)
}

/// The samples that have `metric` and were taken while the clock ran, in their order, under their `key`.
fn series<'a, K: Ord>(
    measured: &'a Measurements,
    metric: Metric,
    key: impl Fn(&'a Sample) -> K,
) -> BTreeMap<K, Vec<&'a Sample>> {
    let clock = measured.start_unix_s..=measured.start_unix_s + measured.ended_s;
    let mut all = BTreeMap::<K, Vec<_>>::new();
    for sample in &measured.samples {
        if clock.contains(&sample.unix_s) && sample.values.contains_key(&metric) {
            all.entry(key(sample)).or_default().push(sample);
        }
    }
    all
}

/// One node's queue over the run.
struct Queue<'a> {
    /// The last sample in which it was not empty.
    last: &'a Sample,
    longest: f64,
    sum: f64,
}

impl<'a> Queue<'a> {
    fn of(samples: &[&'a Sample], metric: Metric) -> Option<Self> {
        let lengths = || samples.iter().map(|sample| value(sample, metric));
        let last = samples.iter().rfind(|sample| value(sample, metric) > 0.0)?;
        Some(Self { last, longest: lengths().fold(0.0, f64::max), sum: lengths().sum() })
    }
}

impl TimeSpent {
    pub fn of(measured: &Measurements) -> Self {
        let machines = series(measured, Metric::MachineKernelS, |sample| &sample.machine);
        let node = |Queue { last, .. }: &Queue| Node {
            name: last.name.clone(),
            machine: Shares::of(machines.get(&last.machine), last.unix_s),
        };
        let mut phases = Vec::new();
        for (phase, metric) in PHASES {
            let mut roles = BTreeMap::<_, Vec<_>>::new();
            for ((role, _), samples) in series(measured, metric, |sample| (&sample.role, &sample.name)) {
                roles.entry(role).or_default().extend(Queue::of(&samples, metric));
            }
            for (role, mut queues) in roles {
                let Some(slowest) = queues.iter().max_by(|a, b| a.sum.total_cmp(&b.sum)).map(node) else {
                    continue;
                };
                let nodes = queues.len();
                let rank = |percent: usize| (nodes * percent).div_ceil(100) - 1;
                queues.sort_by(|a, b| a.longest.total_cmp(&b.longest));
                let longest_queue = [50, 100].map(|percent| queues[rank(percent)].longest);
                queues.sort_by(|a, b| a.last.unix_s.total_cmp(&b.last.unix_s));
                let finished_unix_s = [50, 90, 100].map(|percent| queues[rank(percent)].last.unix_s);
                let own_machines = queues.iter().filter_map(|queue| machines.get(&queue.last.machine));
                phases.push(Phase {
                    phase,
                    role: role.clone(),
                    nodes,
                    finished_s: finished_unix_s.map(|unix_s| rounded(unix_s - measured.start_unix_s)),
                    longest_queue,
                    machines: Shares::of(own_machines, finished_unix_s[1]),
                    last: node(&queues[nodes - 1]),
                    slowest,
                });
            }
        }
        Self(phases)
    }
}

impl fmt::Display for Shares {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [computing, kernel, disk, stolen, waiting] =
            [self.computing, self.kernel, self.disk, self.stolen, self.waiting].map(|share| share * 100.0);
        write!(
            f,
            "{computing:.0}% computing, {kernel:.0}% kernel, {disk:.0}% disk, {stolen:.0}% stolen, {waiting:.0}% waiting"
        )
    }
}

/// Only phases on many machines, since on one all roles share the same cores.
impl fmt::Display for TimeSpent {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for Phase { phase, role, finished_s: [half, most, all], machines, last, slowest, .. } in &self.0 {
            let Some(machines) = machines else { continue };
            writeln!(
                f,
                "{phase}, {role}: half by {half:.0} s, 90% by {most:.0}, all by {all:.0}; {machines}"
            )?;
            for (rank, Node { name, machine }) in [("last", last), ("slowest", slowest)] {
                machine.map_or(Ok(()), |machine| writeln!(f, "  {rank} was {name}: {machine}"))?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Operator `n` has a backlog until second `10 + n`, on a machine that is half busy. The last one's host takes more.
    fn samples(n: u8, second: u8) -> [Sample; 2] {
        use Metric::*;
        let (unix_s, machine) = (f64::from(second), format!("machine-{n}"));
        let sample =
            |name, values| Sample { unix_s, name, role: "operator".into(), machine: machine.clone(), values };
        let stolen = if n == 9 { 0.4 } else { 0.0 };
        let counters =
            [(MachineBusyS, 0.5), (MachineKernelS, 0.1), (MachineDiskS, 0.05), (MachineStolenS, stolen)];
        let backlog = if second <= 10 + n { f64::from(100 - n * 9) } else { 0.0 };
        [
            sample(format!("operator-{n}"), [(Backlog, backlog)].into()),
            sample(machine.clone(), counters.map(|(metric, share)| (metric, share * unix_s)).into()),
        ]
    }

    #[test]
    fn a_phase_names_its_tail_and_what_the_machines_did_until_then() {
        let scenario = include_str!("../../../../scenarios/payday-small.toml").parse().unwrap();
        let samples = (0..30).flat_map(|second| (0..10).flat_map(move |n| samples(n, second))).collect();
        let TimeSpent(phases) =
            TimeSpent::of(&Measurements { ended_s: 30.0, samples, ..Measurements::new(scenario) });

        let [phase] = &phases[..] else { panic!("{phases:?}") };
        assert_eq!(
            (phase.phase, phase.finished_s, phase.longest_queue),
            ("compute", [14.0, 18.0, 19.0], [55.0, 100.0])
        );
        let all = Shares { computing: 0.4, kernel: 0.1, disk: 0.05, stolen: 0.04, waiting: 0.41 };
        assert_eq!(phase.machines, Some(all));
        assert_eq!((phase.last.name.as_str(), phase.slowest.name.as_str()), ("operator-9", "operator-0"));
        assert_eq!(phase.last.machine, Some(Shares { stolen: 0.4, waiting: 0.05, ..all }));
    }
}
