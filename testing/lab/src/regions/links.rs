//! Carries packets between namespaces: at once within a region, and else late, capped and not always.
//!
//! The kernel's own TCP runs at both ends, so it answers delay and loss as it would on real links.

use std::{
    collections::HashMap,
    fs::File,
    io::{Read, Write},
    net::Ipv4Addr,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use anyhow::Result;
use parking_lot::Mutex;
use tokio::{
    runtime::{Builder, Handle},
    sync::mpsc,
    time::{Instant, sleep_until},
};
use veilpay_scenario::Regions;

use super::namespace::{MTU_WITHIN_A_REGION, Site};

/// A packet that would wait longer for its machine's cap is dropped, as by a router whose buffer is full.
const LONGEST_QUEUE: Duration = Duration::from_millis(100);
const NICENESS: i32 = -20;
const TIMER_THREADS: usize = 4;
const TCP: u8 = 6;

/// Each machine's packets are carried until its namespace ends.
pub struct Links {
    wan: Arc<Wan>,
}

struct Wan {
    machines: HashMap<Ipv4Addr, Arc<Machine>>,
    regions: Regions,
    /// The benchmark's own records go by this port. They are no part of the network, so they pass at once.
    records_port: u16,
    is_impaired: AtomicBool,
}

struct Machine {
    region: usize,
    device: File,
    sending: Mutex<Cap>,
    receiving: Mutex<Cap>,
}

impl Links {
    /// They only delay, until they are [impaired](Self::set_impaired).
    pub fn join(devices: Vec<(Site, File)>, regions: Regions, records_port: u16) -> Result<Self> {
        let cap = || Mutex::new(Cap::new(regions.mbit_s));
        let machine = |(Site { address, region }, device)| {
            (address, Arc::new(Machine { region, device, sending: cap(), receiving: cap() }))
        };
        let machines = devices.into_iter().map(machine).collect();
        let wan = Arc::new(Wan { machines, regions, records_port, is_impaired: AtomicBool::new(false) });
        let carrier = wan.clone();
        thread::Builder::new().name("links".into()).spawn(move || carrier.carry_all())?;
        Ok(Self { wan })
    }

    /// Switches the loss and the caps on or off.
    pub fn set_impaired(&self, is_impaired: bool) {
        self.wan.is_impaired.store(is_impaired, Relaxed);
    }
}

impl Wan {
    fn carry_all(&self) {
        // Real links do not wait for a core. Threads inherit this. Without the right to it, the probes show the cost.
        let _ = rustix::process::setpriority_process(None, NICENESS);
        let timers = Builder::new_multi_thread().worker_threads(TIMER_THREADS).enable_time().build();
        let timers = timers.expect("a few threads can be started");
        thread::scope(|scope| {
            for from in self.machines.values() {
                scope.spawn(|| self.carry(from, timers.handle()));
            }
        });
    }

    /// Carries all that one machine sends.
    fn carry(&self, from: &Machine, timers: &Handle) {
        let (mut buffer, mut in_flight) = (vec![0; MTU_WITHIN_A_REGION.into()], HashMap::new());
        while let Ok(size) = (&from.device).read(&mut buffer) {
            let packet = &buffer[..size];
            let Some((address, to)) = destination(packet).and_then(|it| self.machines.get_key_value(&it))
            else {
                continue;
            };
            let is_record = tcp_ports(packet).is_some_and(|ports| ports.contains(&self.records_port));
            match self.regions.round_trip(from.region, to.region).filter(|_| !is_record) {
                None => to.take(packet),
                Some(round_trip) => {
                    let Some(departure) = self.departure(from, to, size) else { continue };
                    let line = in_flight.entry(address).or_insert_with(|| delay_line(to.clone(), timers));
                    let _ = line.send((departure + round_trip / 2, packet.to_vec()));
                }
            }
        }
    }

    /// When a packet for another region is on its way, unless it is lost.
    fn departure(&self, from: &Machine, to: &Machine, size: usize) -> Option<Instant> {
        let now = Instant::now();
        if !self.is_impaired.load(Relaxed) {
            return Some(now);
        }
        let sent = from.sending.lock().admit(now, size)?;
        if rand::random::<f64>() < self.regions.loss {
            return None;
        }
        Some(sent.max(to.receiving.lock().admit(now, size)?))
    }
}

impl Machine {
    /// A packet that its kernel refuses is lost like any other.
    fn take(&self, packet: &[u8]) {
        let _ = (&self.device).write(packet);
    }
}

/// Delivers packets in order, each at its time. The cap and the delay bound how many it holds.
fn delay_line(to: Arc<Machine>, timers: &Handle) -> mpsc::UnboundedSender<(Instant, Vec<u8>)> {
    let (line, mut packets) = mpsc::unbounded_channel::<(Instant, Vec<u8>)>();
    timers.spawn(async move {
        while let Some((arrival, packet)) = packets.recv().await {
            // The timer rounds up to a millisecond, which each packet of a burst cannot pay.
            if arrival > Instant::now() {
                sleep_until(arrival).await;
            }
            to.take(&packet);
        }
    });
    line
}

/// One direction of a machine's link.
struct Cap {
    bytes_per_s: f64,
    free_at: Instant,
}

impl Cap {
    fn new(mbit_s: f64) -> Self {
        Self { bytes_per_s: mbit_s * 1e6 / 8.0, free_at: Instant::now() }
    }

    /// When a packet that comes `now` has passed, unless the queue is full.
    fn admit(&mut self, now: Instant, size: usize) -> Option<Instant> {
        (self.free_at <= now + LONGEST_QUEUE).then(|| {
            self.free_at = self.free_at.max(now) + Duration::from_secs_f64(size as f64 / self.bytes_per_s);
            self.free_at
        })
    }
}

/// Of an IPv4 packet.
fn destination(packet: &[u8]) -> Option<Ipv4Addr> {
    let octets: [u8; 4] = packet.get(16..20)?.try_into().ok()?;
    (packet[0] >> 4 == 4).then(|| octets.into())
}

fn tcp_ports(packet: &[u8]) -> Option<[u16; 2]> {
    let header_bytes = 4 * usize::from(packet.first()? & 0xf);
    let &[a, b, c, d] = packet.get(header_bytes..)?.first_chunk()?;
    (packet.get(9) == Some(&TCP)).then(|| [[a, b], [c, d]].map(u16::from_be_bytes))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cap_spaces_packets_out_and_drops_those_that_would_wait_too_long() {
        let (mut cap, now) = (Cap::new(1.0), Instant::now());
        let passed_ms: Vec<_> =
            (0..20).filter_map(|_| cap.admit(now, 1500)).map(|at| (at - now).as_millis()).collect();
        assert_eq!(passed_ms, [12, 24, 36, 48, 60, 72, 84, 96, 108]);

        // An idle link saves nothing up.
        let later = now + Duration::from_secs(1);
        assert_eq!(cap.admit(later, 1500), Some(later + Duration::from_millis(12)));
    }
}
