//! The totals that are read once as the clock starts, and once at the end.

use std::collections::BTreeMap;

use veilpay_node::usage::{Usage, own_threads_cpu_s};

use super::{ATTACKER_THREADS, Probe, Reading, read_all};
use crate::target::{CpuTimes, Target};

pub struct Meters {
    pub operators: Vec<Option<Reading>>,
    nodes: CpuTimes,
    pub clients_cpu_s: f64,
    fronts_cpu_s: f64,
    attackers_cpu_s: f64,
}

impl Meters {
    pub async fn read(target: &Target, probes: &[Probe]) -> Self {
        Self {
            nodes: target.cpu_times(),
            clients_cpu_s: Self::clients_cpu_s(),
            fronts_cpu_s: own_threads_cpu_s("front"),
            attackers_cpu_s: own_threads_cpu_s(ATTACKER_THREADS),
            operators: read_all(probes).await,
        }
    }

    /// The fronts run in this process too, but a real network has none. Nor are attackers its clients.
    pub fn clients_cpu_s() -> f64 {
        Usage::own().cpu_s - own_threads_cpu_s("front") - own_threads_cpu_s(ATTACKER_THREADS)
    }

    pub fn cpu_s_since(&self, start: &Self) -> BTreeMap<String, f64> {
        let mut cpu_s = BTreeMap::from([
            ("clients".into(), self.clients_cpu_s - start.clients_cpu_s),
            ("fronts".into(), self.fronts_cpu_s - start.fronts_cpu_s),
        ]);
        if self.attackers_cpu_s > 0.0 {
            cpu_s.insert("attackers".into(), self.attackers_cpu_s - start.attackers_cpu_s);
        }
        for (pid, (role, now_s)) in &self.nodes {
            *cpu_s.entry(role.name().into()).or_default() +=
                now_s - start.nodes.get(pid).map_or(0.0, |at| at.1);
        }
        cpu_s
    }
}
