//! What the operating system says that a process has used.

use std::fs;

/// Linux shows CPU time in `/proc` in hundredths of a second, whatever its own tick is.
const TICKS_PER_S: f64 = 100.0;

/// What a process has taken of the machine.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Usage {
    /// User and system time of all its threads.
    pub cpu_s: f64,
    /// Its resident memory now.
    pub rss_mb: f64,
    /// The most resident memory that it has had.
    pub peak_rss_mb: f64,
}

impl Usage {
    /// `None` if the process is gone, or the system has no `/proc`.
    pub fn of(pid: u32) -> Option<Self> {
        let read = |file| fs::read_to_string(format!("/proc/{pid}/{file}")).ok();
        Self::parse(&read("stat")?, &read("status")?)
    }

    /// Of this process.
    pub fn own() -> Self {
        Self::of(std::process::id()).unwrap_or_default()
    }

    fn parse(stat: &str, status: &str) -> Option<Self> {
        let megabytes = |field| {
            let kib = status.lines().find_map(|line| line.strip_prefix(field))?;
            Some(kib.split_whitespace().next()?.parse::<f64>().ok()? * 1024.0 / 1e6)
        };
        Some(Self { cpu_s: cpu_s(stat)?, rss_mb: megabytes("VmRSS:")?, peak_rss_mb: megabytes("VmHWM:")? })
    }
}

/// The CPU time of this process's living threads that have this name.
pub fn own_threads_cpu_s(name: &str) -> f64 {
    let threads = fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    let stats = threads.filter_map(|thread| fs::read_to_string(thread.path().join("stat")).ok());
    stats.filter(|stat| stat.contains(&format!("({name})"))).filter_map(|stat| cpu_s(&stat)).sum()
}

fn cpu_s(stat: &str) -> Option<f64> {
    // The command's name comes before the last parenthesis, and may hold spaces.
    let mut fields = stat.rsplit_once(')')?.1.split_whitespace().skip(11);
    let mut ticks = || fields.next()?.parse::<f64>().ok();
    Some((ticks()? + ticks()?) / TICKS_PER_S)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cpu_time_is_user_plus_system_whatever_the_command_is_called() {
        let stat = "7 (a) b) S 1 7 7 0 -1 4194304 100 0 0 0 250 50 9 9 20 0 4 0 1000";
        let usage = Usage::parse(stat, "Name:\ta) b\nVmHWM:\t  500000 kB\nVmRSS:\t  250000 kB\n").unwrap();
        assert_eq!(usage, Usage { cpu_s: 3.0, rss_mb: 256.0, peak_rss_mb: 512.0 });
    }
}
