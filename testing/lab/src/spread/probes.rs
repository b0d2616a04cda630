//! Each machine sends datagrams to one machine of each other region, which sends them back.
//!
//! Whatever makes the distance, it is measured here. Links that are not the scenario's stop the run before it begins.

use std::{
    net::{SocketAddr, ToSocketAddrs, UdpSocket},
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use tokio::time::{MissedTickBehavior, interval, sleep};
use veilpay_scenario::{REGIONS, Regions};

use crate::{
    measure::RoundTrips,
    plan::{Plan, listen_address},
};

const EVERY: Duration = Duration::from_millis(200);
/// The machines of a run start within this time of each other.
const PATIENCE: Duration = Duration::from_secs(120);
/// Whoever has lifted the delay for set-up must notice that it is over.
const PATIENCE_AFTER_SET_UP: Duration = Duration::from_secs(600);
/// A probe that is later than its round trip by this much is lost.
const GRACE: Duration = Duration::from_secs(1);
const PING: u8 = 0;
const PONG: u8 = 1;

pub struct Probes {
    regions: Regions,
    /// Each with its link's place in [`Regions::PAIRS`].
    targets: Vec<(usize, SocketAddr)>,
    shared: Arc<Shared>,
}

struct Shared {
    socket: UdpSocket,
    origin: Instant,
    /// Since when probes count, and what they have shown.
    measured: Mutex<(Duration, [RoundTrips; 3])>,
}

impl Probes {
    /// Answers other machines' probes for as long as the process lives. A scenario without regions has none.
    pub fn start(plan: &Plan, host: &str) -> Result<Option<Self>> {
        let Some((regions, own)) = plan.scenario.regions.zip(plan.region_of(host)) else { return Ok(None) };
        let hosts_in =
            |region| plan.machines.iter().filter(move |it| it.region == Some(region)).map(|it| &it.host);
        let turn = hosts_in(own).position(|other| other == host).unwrap_or(0);
        let mut targets = Vec::new();
        for (region, pair) in (0..REGIONS).filter_map(|region| Some((region, Regions::pair(own, region)?))) {
            let target =
                hosts_in(region).cycle().nth(turn).with_context(|| format!("region {region} is empty"))?;
            let address = (target.as_str(), plan.first_port).to_socket_addrs()?.find(SocketAddr::is_ipv4);
            targets.push((pair, address.with_context(|| format!("{target} has no IPv4 address"))?));
        }
        let socket = UdpSocket::bind(listen_address(host, plan.first_port))?;
        let shared = Arc::new(Shared { socket, origin: Instant::now(), measured: Mutex::default() });
        // On a thread of its own, so that the load's queues are no part of a round trip.
        let listener = shared.clone();
        thread::Builder::new().name("probes".into()).spawn(move || listener.listen())?;
        Ok(Some(Self { regions, targets, shared }))
    }

    /// Returns once both links have shown their round trips. A busy machine can only lengthen one, so the quickest counts.
    pub async fn check(&self) -> Result<()> {
        let began = Instant::now();
        for &(pair, target) in &self.targets {
            let (planned_ms, [one, other]) = (self.regions.round_trip_ms[pair], Regions::PAIRS[pair]);
            loop {
                let quickest_ms = self.shared.measured.lock().1[pair].quickest_ms();
                if quickest_ms.is_some_and(|ms| self.regions.allowed_round_trip_ms(pair).contains(&ms)) {
                    break;
                }
                ensure!(
                    quickest_ms.is_none_or(|ms| ms > planned_ms) && began.elapsed() < PATIENCE,
                    "regions {one} and {other} must be {planned_ms} ms apart, but the quickest round trip to {target} took {}",
                    quickest_ms.map_or_else(|| "for ever".into(), |ms| format!("{ms} ms"))
                );
                self.send();
                sleep(EVERY).await;
            }
        }
        Ok(())
    }

    /// Set-up is untimed, so the links may be quicker meanwhile. Returns once they are the scenario's again.
    pub async fn check_again(&self) -> Result<()> {
        let began = Instant::now();
        loop {
            self.forget();
            match self.check().await {
                Err(error) if began.elapsed() < PATIENCE_AFTER_SET_UP => eprintln!("waiting: {error:#}"),
                outcome => return outcome,
            }
            sleep(GRACE).await;
        }
    }

    /// Forgets the earlier probes, and sends new ones at a steady pace. It never returns.
    pub async fn measure(&self) {
        self.forget();
        let mut ticks = interval(EVERY);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        loop {
            ticks.tick().await;
            self.send();
        }
    }

    /// Waits for those that are on their way.
    pub async fn finish(&self) -> [RoundTrips; 3] {
        let longest_ms = self.regions.round_trip_ms.into_iter().fold(0.0, f64::max);
        sleep(Duration::from_secs_f64(longest_ms / 1e3) + GRACE).await;
        std::mem::take(&mut self.shared.measured.lock().1)
    }

    fn forget(&self) {
        *self.shared.measured.lock() = (self.shared.origin.elapsed(), Default::default());
    }

    fn send(&self) {
        for &(pair, target) in &self.targets {
            self.shared.measured.lock().1[pair].sent += 1;
            let sent_us = self.shared.origin.elapsed().as_micros() as u64;
            let probe = [&[PING, pair as u8][..], &sent_us.to_be_bytes()].concat();
            // One that cannot be sent is lost.
            let _ = self.shared.socket.send_to(&probe, target);
        }
    }
}

impl Shared {
    fn listen(&self) {
        // A wait for a core is no part of a round trip. On Linux this is the thread's own priority, and needs rights.
        #[cfg(target_os = "linux")]
        let _ = rustix::process::setpriority_process(None, -20);
        let mut probe = [0; 10];
        loop {
            let Ok((10, from)) = self.socket.recv_from(&mut probe) else { continue };
            let [kind, pair, sent_us @ ..] = probe;
            if kind == PING {
                probe[0] = PONG;
                let _ = self.socket.send_to(&probe, from);
                continue;
            }
            let sent = Duration::from_micros(u64::from_be_bytes(sent_us));
            let (took, (since, links)) =
                (self.origin.elapsed().saturating_sub(sent), &mut *self.measured.lock());
            if let Some(link) = links.get_mut(usize::from(pair)).filter(|_| sent >= *since) {
                link.add(took);
            }
        }
    }
}
