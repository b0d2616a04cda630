//! Three replicas, each in a process of its own, and the faults that tests inflict on them.

use std::net::SocketAddr;
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use veilpay_ledger::Args;

use crate::harness::*;
use crate::link::Link;
pub use crate::link::Passage;
use crate::panel::Panel;

/// Long enough for many ticks and for an election, when a test has to see that nothing happens.
pub const A_WHILE: Duration = Duration::from_secs(2);
pub const SECRET: &str = "what only the replicas know";
const BLOCK_MS: u64 = 20;
const STOPPED_BLOCK_MS: u64 = 3_600_000;

pub struct Network {
    pub processes: [Option<Process>; 3],
    pub panel: Panel,
    pub site: Site,
    addrs: [SocketAddr; 3],
    pub controls: [SocketAddr; 3],
    pub clients: [Client; 3],
    block_ms: u64,
    /// By caller, and then by callee. Without them the replicas call each other directly.
    links: Option<[[Link; 3]; 3]>,
}

impl Network {
    pub async fn new() -> Self {
        Self::launch(Site::new(), false, BLOCK_MS).await
    }

    /// With a [`Link`] from each replica to each other.
    pub async fn with_links() -> Self {
        Self::launch(Site::new(), true, BLOCK_MS).await
    }

    #[cfg(target_os = "linux")]
    pub async fn with_disks_that_can_hang() -> Self {
        let site = Site::new();
        site.build_library("hung_disk");
        Self::launch(site, false, BLOCK_MS).await
    }

    /// `library` is `frozen_disk` or `slow_disk`.
    #[cfg(target_os = "linux")]
    pub async fn with_disks_from(library: &str) -> Self {
        let site = Site::new();
        site.build_library(library);
        Self::launch(site, false, BLOCK_MS).await
    }

    /// With links too.
    pub async fn with_clocks_that_can_be_fast() -> Self {
        let site = Site::new();
        site.build_library("fast_clock");
        Self::launch(site, true, BLOCK_MS).await
    }

    /// As after [`Self::stop_the_clock`].
    pub async fn with_a_stopped_clock(site: Site) -> Self {
        Self::launch(site, false, STOPPED_BLOCK_MS).await
    }

    async fn launch(site: Site, is_linked: bool, block_ms: u64) -> Self {
        let [addrs, controls] = [(); 2].map(|()| [(); 3].map(|()| free_addr()));
        let clients = addrs.map(Client::new);
        std::fs::write(site.path("secret"), SECRET).unwrap();
        let links = is_linked.then(|| [(); 3].map(|()| clients.each_ref().map(Link::to)));
        let mut network = Self {
            processes: Default::default(),
            panel: Panel::start(&site),
            site,
            addrs,
            controls,
            clients,
            block_ms,
            links,
        };
        (0..3).for_each(|seat| network.start(seat));
        network.ready().await;
        network
    }

    pub async fn ready(&self) {
        for client in &self.clients {
            client.ready().await;
        }
    }

    pub fn start(&mut self, seat: usize) {
        let urls = match &self.links {
            Some(links) => links[seat].each_ref().map(|link| link.url.clone()),
            None => self.clients.clone().map(|client| client.url),
        };
        let [witnesses, their_secret] = self.panel.flags();
        let flags = [
            witnesses,
            their_secret,
            format!("--replicas={}", urls.join(",")),
            format!("--seat={seat}"),
            format!("--secret-file={}", self.site.path("secret").display()),
            format!("--control={}", self.controls[seat]),
            "--block-ms".into(),
            self.block_ms.to_string(),
        ];
        let mut command = limitable();
        for (library, variable, flag) in [
            ("hung_disk.so", "HUNG_DISK", "hung"),
            ("frozen_disk.so", "HUNG_DISK", "hung"),
            ("slow_disk.so", "SLOW_DISK", "slow"),
            ("fast_clock.so", "FAST_CLOCK", "fast"),
        ] {
            if self.site.path(library).exists() {
                command.env("LD_PRELOAD", self.site.path(library));
                command.env(variable, self.site.path(&format!("{flag}{seat}")));
            }
        }
        self.processes[seat] =
            Some(self.site.spawn_with(command, &seat.to_string(), self.addrs[seat], &flags));
    }

    pub fn args(&self, seat: usize) -> Args {
        Args {
            listen: self.addrs[seat],
            replicas: self.clients.iter().map(|client| client.url.parse().unwrap()).collect(),
            seat: Some(seat as u64),
            secret_file: Some(self.site.path("secret")),
            ..self.panel.args(&self.site, &seat.to_string(), self.block_ms)
        }
    }

    /// The leader's seat, and then the others'.
    pub async fn seats(&self) -> [usize; 3] {
        let leads = async |seat: usize| {
            let reply = tokio::time::timeout(A_WHILE, self.clients[seat].get("/leader")).await;
            reply.ok().flatten().is_some_and(|reply| reply.status().is_success())
        };
        let find =
            async || futures::future::join_all([0, 1, 2].map(leads)).await.iter().position(|leads| *leads);
        let leader = eventually("a leader", find).await;
        [0, 1, 2].map(|offset| (leader + offset) % 3)
    }

    /// Sets what becomes of the calls that `from` makes to `to`.
    pub fn set_link(&self, from: usize, to: usize, passage: Passage) {
        self.links.as_ref().expect("a network with links")[from][to].set(passage);
    }

    pub fn cut(&self, one: usize, other: usize) {
        self.set_link(one, other, Passage::Cut);
        self.set_link(other, one, Passage::Cut);
    }

    pub fn connections(&self, from: usize, to: usize) -> usize {
        self.links.as_ref().expect("a network with links")[from][to].connections()
    }

    pub fn swallowed(&self, from: usize, to: usize) -> usize {
        self.links.as_ref().expect("a network with links")[from][to].swallowed()
    }

    pub fn heal(&self) {
        self.links.iter().flatten().flatten().for_each(|link| link.set(Passage::Open));
    }

    /// Waits until the replica has heard from both others.
    pub async fn joined(&self, seat: usize) {
        let joined = async || {
            let reason = self.clients[seat].get("/readyz").await?.text().await.ok()?;
            (!reason.contains("every replica")).then_some(())
        };
        eventually("a replica to hear from all", joined).await;
    }

    /// Needs [`Self::with_disks_that_can_hang`].
    pub fn hang_disk(&self, seat: usize) {
        std::fs::write(self.site.path(&format!("hung{seat}")), "").unwrap();
    }

    pub fn mend_disk(&self, seat: usize) {
        std::fs::remove_file(self.site.path(&format!("hung{seat}"))).unwrap();
    }

    /// Needs [`Self::with_clocks_that_can_be_fast`].
    pub fn make_clock_fast(&self, seat: usize) {
        std::fs::write(self.site.path(&format!("fast{seat}")), "").unwrap();
    }

    pub fn signal(&self, seat: usize, signal: Signal) {
        kill_process(Pid::from_child(&self.processes[seat].as_ref().unwrap().0), signal).unwrap();
    }

    pub fn kill(&mut self, seat: usize) {
        self.processes[seat] = None;
    }

    pub fn wipe(&mut self, seat: usize) {
        self.kill(seat);
        std::fs::remove_dir_all(self.site.path(&seat.to_string())).unwrap();
    }

    pub async fn copy_disks(&mut self) {
        for seat in 0..3 {
            self.kill(seat);
            copy_folder(&self.site.path(&seat.to_string()), &self.site.path(&format!("old{seat}")));
            self.start(seat);
        }
        self.ready().await;
    }

    pub fn rewind(&mut self, seat: usize) {
        self.wipe(seat);
        copy_folder(&self.site.path(&format!("old{seat}")), &self.site.path(&seat.to_string()));
    }

    /// From now on there is a block only when a replica begins to lead.
    pub async fn stop_the_clock(&mut self) {
        self.block_ms = STOPPED_BLOCK_MS;
        (0..3).for_each(|seat| self.kill(seat));
        (0..3).for_each(|seat| self.start(seat));
        self.ready().await;
        // Replicas can be ready before the new leader has sealed its first block.
        let leader = &self.clients[self.seats().await[0]];
        let has_sealed = async || leader.metric("blocks_total").await.filter(|&blocks| blocks > 0);
        eventually("the leader's first block", has_sealed).await;
        let head = leader.height("latest").await;
        for client in &self.clients {
            client.reach("latest", head).await;
            client.reach("finalized", head.saturating_sub(DEPTH)).await;
        }
    }
}

pub async fn answers(client: &Client) -> bool {
    client.try_call::<Value>("eth_blockNumber", json!([])).await.is_ok()
}
