//! Loopback ports that stay ours while their node is down.
//!
//! A port from the kernel (port 0) can be given to any outgoing connection as soon as its node is killed.
//! So ports come from outside that range, in blocks. Whoever listens on a block's first port owns the block,
//! which needs no lock file and ends with the owner.

use std::{
    fs,
    hash::{DefaultHasher, Hash, Hasher},
    net::{Ipv4Addr, SocketAddr, TcpListener},
    ops::{Range, RangeInclusive},
};

use anyhow::{Context, Result};

const FIRST_PORT: u16 = 10_240;
const BLOCK_PORTS: u16 = 64;
const USUAL_OUTGOING: RangeInclusive<u16> = 32_768..=u16::MAX;
/// Enough for a few networks at once.
const LEAST_BLOCKS: usize = 32;

/// Hands out ports that no other `Ports` on this machine will, for as long as it lives.
#[derive(Debug)]
pub struct Ports {
    /// The first port of each block, in the order to try them.
    blocks: Vec<u16>,
    claims: Vec<TcpListener>,
    unused: Range<u16>,
}

impl Ports {
    /// The same `name` gets the same ports again, as long as they are free.
    pub fn new(name: impl Hash) -> Self {
        let mut hasher = DefaultHasher::new();
        name.hash(&mut hasher);
        let mut blocks = blocks_outside(outgoing_ports().unwrap_or(USUAL_OUTGOING));
        let start = hasher.finish() % blocks.len() as u64;
        blocks.rotate_left(start as usize);
        Self { blocks, claims: Vec::new(), unused: 0..0 }
    }

    pub fn take(&mut self) -> Result<SocketAddr> {
        loop {
            if let Some(port) = self.unused.find(|&port| is_unused(port)) {
                return Ok((Ipv4Addr::LOCALHOST, port).into());
            }
            let (first, claim) = self
                .blocks
                .iter()
                .find_map(|&port| Some((port, TcpListener::bind((Ipv4Addr::LOCALHOST, port)).ok()?)))
                .context("no free ports on the loopback interface")?;
            self.claims.push(claim);
            self.unused = first + 1..first + BLOCK_PORTS;
        }
    }
}

fn outgoing_ports() -> Option<RangeInclusive<u16>> {
    let range = fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").ok()?;
    let mut ends = range.split_whitespace().map(|end| end.parse().ok());
    Some(ends.next()??..=ends.next()??)
}

/// Where the kernel has kept nearly all ports for itself, there is no choice but to share them.
fn blocks_outside(outgoing: RangeInclusive<u16>) -> Vec<u16> {
    let all = (FIRST_PORT..=u16::MAX - BLOCK_PORTS).step_by(BLOCK_PORTS.into());
    let is_outside = |first: &u16| first + BLOCK_PORTS <= *outgoing.start() || first > outgoing.end();
    let outside: Vec<_> = all.clone().filter(is_outside).collect();
    if outside.len() >= LEAST_BLOCKS { outside } else { all.collect() }
}

fn is_unused(port: u16) -> bool {
    TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok()
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn no_port_is_one_that_the_kernel_gives_to_outgoing_connections() {
        for outgoing in [32_768..=60_999, 16_384..=32_767, 16_000..=65_535] {
            let blocks = blocks_outside(outgoing.clone());
            let mut ports = blocks.iter().flat_map(|&first| first..first + BLOCK_PORTS);
            assert!(!blocks.is_empty() && ports.all(|port| !outgoing.contains(&port)));
        }
        assert!(!blocks_outside(1024..=65_535).is_empty());
    }

    #[test]
    fn two_networks_that_want_the_same_ports_get_different_ones() {
        let (mut one, mut other) = (Ports::new("same"), Ports::new("same"));
        let taken: HashSet<_> = (0..100).flat_map(|_| [one.take().unwrap(), other.take().unwrap()]).collect();
        assert_eq!(taken.len(), 200);
    }
}
