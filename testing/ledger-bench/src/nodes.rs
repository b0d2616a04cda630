//! The ledger's processes, and what they use.

use std::fs;
use std::process::Command;
use std::time::Duration;

use alloy_primitives::{Address, B256};
use anyhow::{Result, bail};
use futures::future::join_all;
use tempfile::TempDir;
use tokio::time::sleep;
use veilpay_localnet::{Options, Ports, Process, ProcessGroup};
use veilpay_node::http;

pub struct Nodes {
    pub urls: Vec<String>,
    mirror_urls: Vec<String>,
    processes: Vec<Process>,
    group: ProcessGroup,
    dir: TempDir,
}

/// Since the process began, or its peak was reset.
pub struct Usage {
    pub cpu_s: f64,
    pub peak_rss_mb: u64,
    pub sent_bytes: f64,
}

impl Nodes {
    pub fn elsewhere(urls: &str) -> Result<Self> {
        Ok(Self {
            urls: urls.split(',').map(str::to_owned).collect(),
            mirror_urls: Vec::new(),
            processes: Vec::new(),
            group: ProcessGroup::new()?,
            dir: TempDir::with_prefix("veilpay-ledger-bench-")?,
        })
    }

    pub async fn start(count: usize, mirrors: usize, funder: Address) -> Result<Self> {
        let mut ports = Ports::new(funder);
        let addresses = (0..count + mirrors).map(|_| ports.take()).collect::<Result<Vec<_>>>()?;
        let all_urls: Vec<_> = addresses.iter().map(|address| format!("http://{address}")).collect();
        let sources = all_urls[..count].join(",");
        let mut nodes = Self { mirror_urls: all_urls[count..].to_vec(), ..Self::elsewhere(&sources)? };
        let dir = nodes.dir.path().to_owned();
        fs::write(dir.join("secret"), B256::from(rand::random::<[u8; 32]>()).to_string())?;
        let log_of = |seat| dir.join(format!("{seat}.log"));
        for (seat, address) in addresses.iter().enumerate() {
            let role = match seat < count {
                true if count == 1 => format!("--fund {funder} --witness-beside witness"),
                true => format!(
                    "--fund {funder} --witness-beside witness --replicas {sources} --seat {seat} --secret-file secret"
                ),
                false => format!("--mirror-of {sources}"),
            };
            let mut command = Command::new(std::path::absolute(Options::default().binary)?);
            command
                .current_dir(&dir)
                .args(format!("ledger --data {seat} --listen {address} {role}").split(' '));
            nodes.processes.push(nodes.group.spawn(&mut command, &log_of(seat))?);
        }
        for (seat, url) in all_urls.iter().enumerate() {
            while get(url, "/readyz").await.is_none() {
                if nodes.processes[seat].exit_status().is_some() {
                    bail!("node {seat} ended: {}", fs::read_to_string(log_of(seat))?);
                }
                sleep(Duration::from_millis(100)).await;
            }
        }
        Ok(nodes)
    }

    pub fn urls_to_follow(&self) -> &[String] {
        if self.mirror_urls.is_empty() { &self.urls } else { &self.mirror_urls }
    }

    pub fn reset_peak_memory(&self) {
        for process in &self.processes {
            fs::write(format!("/proc/{}/clear_refs", process.pid()), "5").ok();
        }
    }

    /// Of each process that was started here, mirrors last. It needs Linux.
    pub async fn usage(&self) -> Vec<Usage> {
        let all = self.processes.iter().zip(self.urls.iter().chain(&self.mirror_urls));
        join_all(all.map(|(process, url)| usage_of(process.pid(), url))).await.into_iter().flatten().collect()
    }
}

async fn usage_of(pid: u32, url: &str) -> Option<Usage> {
    let value = |text: &str, name: &str| {
        text.lines().find_map(|line| line.strip_prefix(name)?.split_whitespace().next()?.parse::<f64>().ok())
    };
    let read = |name| fs::read_to_string(format!("/proc/{pid}/{name}")).ok();
    // User and system time, in hundredths of a second.
    let stat = read("stat")?;
    let ticks = stat.rsplit_once(") ")?.1.split(' ').skip(11).take(2).flat_map(str::parse::<f64>);
    Some(Usage {
        cpu_s: ticks.sum::<f64>() / 100.0,
        peak_rss_mb: (value(&read("status")?, "VmHWM:")? * 1_024.0 / 1e6) as u64,
        sent_bytes: value(&get(url, "/metrics").await?, "ledger_rpc_sent_bytes_total")?,
    })
}

async fn get(url: &str, path: &str) -> Option<String> {
    http::client().get(format!("{url}{path}")).send().await.ok()?.error_for_status().ok()?.text().await.ok()
}
