//! A network for one test.

use std::{
    ops::Deref,
    path::{Path, PathBuf},
    process::Command,
    time::Duration,
};

use tempfile::TempDir;
use tokio::time::{Instant, sleep};
use veilpay_localnet::{Localnet, Options, Plan};

use super::command::BINARY;

/// Only a bound on a hang.
pub const PATIENCE: Duration = Duration::from_secs(300);

/// Its folder is deleted with it, unless the test failed: then the logs are needed.
pub struct TestNet {
    net: Localnet,
    dir: TempDir,
}

/// 20 operators, 13 key nodes and 3 gateways, with blocks that two cores can keep up with.
pub fn full_size() -> Options {
    Options { block_ms: 500, ..Options::default() }
}

/// For a test that mostly waits for finality, and in which nothing fails or races.
pub fn quick() -> Options {
    Options { block_ms: 50, ..Options::small() }
}

impl TestNet {
    pub async fn start(options: Options) -> Self {
        Self::start_with(options, |_| ()).await
    }

    pub async fn start_with(options: Options, adjust: impl FnOnce(&mut Plan)) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let mut plan = Plan::new(&dir, Options { binary: BINARY.into(), ..options }).unwrap();
        adjust(&mut plan);
        Self { net: plan.start().await.unwrap(), dir }
    }
}

impl Deref for TestNet {
    type Target = Localnet;

    fn deref(&self) -> &Localnet {
        &self.net
    }
}

impl Drop for TestNet {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.dir.disable_cleanup(true);
            eprintln!("the nodes' logs are in {}", self.dir.path().display());
        }
    }
}

/// Polls until `attempt` gives something.
pub async fn eventually<T>(what: &str, mut attempt: impl AsyncFnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + PATIENCE;
    loop {
        if let Some(outcome) = attempt().await {
            return outcome;
        }
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        sleep(Duration::from_millis(100)).await;
    }
}

pub fn checkout() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

/// A program that `tools/install.sh` provides.
pub fn tool(name: &str) -> Command {
    let program = checkout().join(".tools/bin").join(name);
    assert!(program.exists(), "{name} is missing; run `make tools`");
    Command::new(program)
}
