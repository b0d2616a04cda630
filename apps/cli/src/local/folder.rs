//! The files through which `up`, `down` and the supervisor find each other.

use std::{
    fmt,
    fs::{self, File, TryLockError},
    io::{ErrorKind, Write},
    path::PathBuf,
};

use anyhow::{Context, Result};
use clap::Args;
use rustix::process::Pid;
use serde::{Deserialize, Serialize};
use veilpay_protocol::Address;

use crate::sample;

#[derive(Args)]
pub struct Folder {
    /// Where the network keeps its keys, data and logs
    #[arg(long = "dir", default_value = ".veilpay", value_name = "DIR")]
    pub path: PathBuf,
}

/// What a person needs to know of a network that is up.
#[derive(Deserialize, Serialize)]
pub struct Summary {
    pub pages: String,
    pub ledger: String,
    pub gateways: Vec<String>,
    pub registrar: Option<String>,
    pub network_file: PathBuf,
    /// The sample firm's contract.
    pub payroll: Option<Address>,
    /// The folders of the members without which it has started.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub started_without: Vec<String>,
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "The network is up. `veilpay down` stops it.")?;
        writeln!(f, "  pages         {}", self.pages)?;
        writeln!(f, "  ledger        {}", self.ledger)?;
        writeln!(f, "  gateways      {}", self.gateways.join(" "))?;
        if let Some(registrar) = &self.registrar {
            writeln!(f, "  registrar     {registrar}, which gives a quota to whoever asks")?;
        }
        writeln!(f, "  network file  {}", self.network_file.display())?;
        if let Some(payroll) = self.payroll {
            let keys = self.network_file.with_file_name(sample::FOLDER);
            writeln!(f, "  sample firm   {payroll}, with keys and CSV files in {}", keys.display())?;
        }
        if !self.started_without.is_empty() {
            let nodes = self.started_without.join(", ");
            writeln!(
                f,
                "It started without {nodes}. Each has no identity.key, or says why in its node.log."
            )?;
        }
        Ok(())
    }
}

impl Folder {
    /// Marks this process as the supervisor, for as long as the returned file is open.
    pub fn claim(&self) -> Result<File> {
        fs::create_dir_all(&self.path).with_context(|| format!("cannot create {}", self.path.display()))?;
        let mut file = File::options().create(true).append(true).open(self.pid_file())?;
        file.try_lock().with_context(|| format!("a network is already up in {}", self.path.display()))?;
        file.set_len(0)?;
        write!(file, "{}", std::process::id())?;
        Ok(file)
    }

    /// The running supervisor. An id in a file that nobody has locked is stale, and may be a stranger's.
    pub fn supervisor(&self) -> Result<Option<Pid>> {
        let file = match File::open(self.pid_file()) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            file => file?,
        };
        match file.try_lock_shared() {
            Ok(()) => Ok(None),
            Err(TryLockError::Error(error)) => Err(error.into()),
            Err(TryLockError::WouldBlock) => {
                let pid = fs::read_to_string(self.pid_file())?.parse().ok().and_then(Pid::from_raw);
                pid.context("the network is just being started; try again").map(Some)
            }
        }
    }

    pub fn summary(&self) -> Option<Summary> {
        serde_json::from_slice(&fs::read(self.summary_file()).ok()?).ok()
    }

    pub fn publish(&self, summary: &Summary) -> Result<()> {
        Ok(fs::write(self.summary_file(), serde_json::to_vec_pretty(summary)?)?)
    }

    pub fn forget_summary(&self) {
        let _ = fs::remove_file(self.summary_file());
    }

    pub fn log_file(&self) -> PathBuf {
        self.path.join("up.log")
    }

    fn summary_file(&self) -> PathBuf {
        self.path.join("up.json")
    }

    fn pid_file(&self) -> PathBuf {
        self.path.join("up.pid")
    }
}
