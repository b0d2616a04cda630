//! Three witnesses, as if on other machines, which run in this process.

use std::net::SocketAddr;
use std::path::PathBuf;

use tokio::task::JoinHandle;
use tokio_util::sync::CancellationToken;
use veilpay_ledger::{Args, RestoreArgs, Restored, WitnessArgs, WitnessOptions, run_witness};

use crate::harness::*;
use crate::link::{Link, Passage};

pub struct Panel {
    folder: PathBuf,
    addrs: [SocketAddr; 3],
    running: [Option<(CancellationToken, JoinHandle<anyhow::Result<()>>)>; 3],
}

impl Panel {
    pub fn start(site: &Site) -> Self {
        let folder = site.path(&format!("witnesses-{}", rand::random::<u32>()));
        std::fs::create_dir(&folder).unwrap();
        std::fs::write(folder.join("secret"), folder.to_str().unwrap()).unwrap();
        let mut panel = Self { folder, addrs: [(); 3].map(|()| free_addr()), running: Default::default() };
        (0..3).for_each(|at| panel.resume(at));
        panel
    }

    pub fn client(&self, at: usize) -> Client {
        Client::new(self.addrs[at])
    }

    pub fn data(&self, at: usize) -> PathBuf {
        self.folder.join(at.to_string())
    }

    pub fn resume(&mut self, at: usize) {
        let args = WitnessArgs {
            data: self.data(at),
            listen: self.addrs[at],
            secret_file: self.folder.join("secret"),
        };
        let stop = CancellationToken::new();
        self.running[at] = Some((stop.clone(), tokio::spawn(run_witness(args, stop))));
    }

    pub async fn stop(&mut self, at: usize) {
        let (stop, task) = self.running[at].take().unwrap();
        stop.cancel();
        task.await.unwrap().unwrap();
    }

    pub async fn wipe(&mut self, at: usize) {
        self.stop(at).await;
        std::fs::remove_dir_all(self.data(at)).unwrap();
        self.resume(at);
    }

    pub fn options(&self) -> WitnessOptions {
        WitnessOptions {
            witnesses: (0..3).map(|at| self.client(at).url.parse().unwrap()).collect(),
            witness_secret_file: Some(self.folder.join("secret")),
            witness_beside: None,
        }
    }

    pub fn flags(&self) -> [String; 2] {
        [
            format!("--witnesses={}", [0, 1, 2].map(|at| self.client(at).url).join(",")),
            format!("--witness-secret-file={}", self.folder.join("secret").display()),
        ]
    }

    /// Of a lone node that has these witnesses.
    pub fn args(&self, site: &Site, name: &str, block_ms: u64) -> Args {
        Args { witness: self.options(), ..site.args(name, block_ms) }
    }

    /// Has the node call them over links of its own. The result sets what becomes of those calls.
    pub fn link(&self, args: &mut Args) -> impl Fn(Passage) + use<> {
        let links = [0, 1, 2].map(|at| Link::to(&self.client(at)));
        args.witness.witnesses = links.iter().map(|link| link.url.parse().unwrap()).collect();
        move |passage| links.iter().for_each(|link| link.set(passage))
    }

    /// On another thread, since the witnesses may need this one.
    pub async fn restore(&self, site: &Site, from: &str, to: &str) -> anyhow::Result<Restored> {
        let (from, data) = (site.path(from), site.path(to));
        let args = RestoreArgs { from, data, block_ms: Some(1_000), reached: None, witness: self.options() };
        tokio::task::spawn_blocking(move || veilpay_ledger::restore(args)).await?
    }
}
