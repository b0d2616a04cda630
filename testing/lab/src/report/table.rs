//! The report as a person reads it. The last line is the number that the benchmark exists for.

use std::fmt;

use veilpay_scenario::PadMode;

use super::{Report, limits::Judged, regions::Link, resources::Return};
use crate::measure::{Class, Fates, NEVER_S};

pub fn seconds(value_s: f64) -> String {
    if value_s >= NEVER_S { "never".into() } else { format!("{value_s:.2}") }
}

impl Report {
    fn write_resources(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        const COLUMNS: [&str; 7] = [
            "cores",
            "machine_busy",
            "machine_stolen",
            "memory_mb",
            "disk_mb",
            "sent_mb_per_s",
            "slots_busy",
        ];
        writeln!(
            f,
            "  {:<20}{}",
            "peak of one process",
            COLUMNS.map(|column| format!("{column:>15}")).concat()
        )?;
        for (role, figures) in &self.resources.roles {
            let cell = |column| {
                figures.get(column).map_or_else(|| " ".repeat(15), |figure| format!("{:>15.2}", figure.peak))
            };
            writeln!(f, "  {role:<20}{}", COLUMNS.map(cell).concat().trim_end())?;
        }
        for Return { node, after, restarted_s, ready_in_s, history_in_s } in &self.returns {
            let history = history_in_s
                .map(|time_s| format!(", with all history after {time_s:.0} s"))
                .unwrap_or_default();
            let ready = ready_in_s
                .map_or_else(|| "never ready".into(), |time_s| format!("ready after {time_s:.0} s"));
            writeln!(
                f,
                "{node}, restarted at {restarted_s:.0} s after a {}: {ready}{history}",
                after.name()
            )?;
        }
        Ok(())
    }

    fn write_regions(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Some(regions) = &self.regions else { return Ok(()) };
        for Link { between: [one, other], probes, round_trip_ms, loss } in &regions.links {
            let Some(ms) = round_trip_ms else { continue };
            writeln!(
                f,
                "regions {one} and {other}: round trip p50 {} ms, p99 {} ms; {:.2}% lost each way, by {probes} probes; {}",
                ms.p50,
                ms.p99,
                loss * 100.0,
                regions.congestion_control
            )?;
        }
        Ok(())
    }

    fn write_limits(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for Judged { figure, limit, measured, held } in &self.limits {
            let measured = measured.map_or_else(|| "not measured".into(), seconds);
            writeln!(f, "{} {figure}: {measured}, against {limit}", if *held { "held  " } else { "MISSED" })?;
        }
        Ok(())
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { scenario, seed, commit, machines, cores, operator, harness, .. } = self;
        let pad = match self.pad_mode {
            PadMode::Cpu => "real CPU pad",
            PadMode::Wait => "EMULATED: the pad waits",
        };
        writeln!(
            f,
            "{scenario}, seed {seed}, commit {commit:.12}: {pad}, {cores} cores on {machines} machine(s)"
        )?;
        writeln!(f, "  {:<20}{:>9}{:>9}{:>9}{:>9}", "wait in seconds", "count", "p50", "p99", "max")?;
        for (class, wait) in &self.wait_s {
            let [p50, p99, max] = [wait.p50, wait.p99, wait.max].map(seconds);
            writeln!(f, "  {:<20}{:>9}{p50:>9}{p99:>9}{max:>9}", class.name(), wait.count)?;
        }
        write!(f, "{}", self.by_time)?;
        writeln!(
            f,
            "{} operations at {:.0}/s; {:.0} decryptions/s at the peak; drain {} s",
            self.operations,
            self.ops_per_s,
            self.decryptions_per_s,
            seconds(self.drain_s)
        )?;
        writeln!(
            f,
            "{:.1} asks for each request; {:.0} gas for each payment, and {:.0} for each hire; {} faults inflicted; recovery {} s",
            self.asks_per_request,
            self.gas_per_payment,
            self.gas_per_hire,
            self.faults.len(),
            seconds(self.recovery_s)
        )?;
        writeln!(
            f,
            "{:.0} bytes for each payment; checkpoints at most {} blocks behind; {} seats swapped",
            self.bytes_per_payment, self.checkpoint_lag_blocks, self.seats_swapped
        )?;
        writeln!(
            f,
            "operator: pad {:.1} s of {:.1} s owed; adopted {:.0}; overhead {:.0} us/op; peak {:.0} MB",
            operator.pad_s,
            operator.owed_pad_s,
            operator.adopted,
            operator.overhead_us_per_op,
            operator.peak_rss_mb
        )?;
        write!(f, "quotas: {} honest operations ran as best effort", self.best_effort_operations)?;
        match self.attacks.is_empty() {
            true => writeln!(f)?,
            false => writeln!(
                f,
                "; {} of the attackers' {} were covered",
                self.attack.covered, self.attack.operations
            )?,
        }
        for attack in &self.attacks {
            let (Fates { sent, turned_away, served }, asked) = (attack.schedule, attack.requests);
            writeln!(
                f,
                "attack {}: sent {sent} of {}, turned away {turned_away}, served {served}; {} of {} requests answered",
                attack.kind.name(),
                attack.scheduled,
                asked.served,
                asked.sent
            )?;
        }
        let busy: Vec<_> = self.busy_cores.iter().map(|(role, cores)| format!("{role} {cores:.1}")).collect();
        writeln!(f, "busy cores: {}; load at most {:.3} s late", busy.join(", "), harness.max_lateness_s)?;
        let delays: Vec<_> =
            harness.delay_s.iter().map(|(queue, it)| format!("{queue} {:.3}", it.p99)).collect();
        writeln!(f, "the benchmark's own queues, p99 in seconds: {}", delays.join(", "))?;
        if !harness.bottlenecks.is_empty() {
            writeln!(f, "THE BENCHMARK WAS A BOTTLENECK: {}", harness.bottlenecks.join(", "))?;
        }
        self.write_regions(f)?;
        self.write_resources(f)?;
        write!(f, "{}", self.time_spent)?;
        self.write_limits(f)?;
        self.errors.iter().try_for_each(|error| writeln!(f, "ERROR: {error}"))?;
        writeln!(f, "violations {}; delayed {}", self.violations.total(), self.delayed)?;
        match self.wait_s.get(&Class::Payslip) {
            Some(payslip) => writeln!(f, "payslip p99 {:.2} s", payslip.p99),
            None => writeln!(f, "no payslip was asked for"),
        }
    }
}
