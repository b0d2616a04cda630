//! Loopback ports that stay ours while their node is down.
//!
//! A port from the kernel (port 0) can be given to any outgoing connection as soon as its node is killed.
//! So ports come from below that range, in blocks. Whoever listens on a block's first port owns the block,
//! which needs no lock file and ends with the owner.

use std::{
    hash::{DefaultHasher, Hash, Hasher},
    net::{Ipv4Addr, SocketAddr, TcpListener},
    ops::Range,
};

use anyhow::{Context, Result};

const FIRST_PORT: u16 = 10_240;
const BLOCK_PORTS: u16 = 64;
const BLOCKS: u16 = (32_768 - FIRST_PORT) / BLOCK_PORTS;

/// Hands out ports that no other `Ports` on this machine will, for as long as it lives.
#[derive(Debug)]
pub struct Ports {
    first_block: u16,
    claims: Vec<TcpListener>,
    unused: Range<u16>,
}

impl Ports {
    /// The same `name` gets the same ports again, as long as they are free.
    pub fn new(name: impl Hash) -> Self {
        let mut hasher = DefaultHasher::new();
        name.hash(&mut hasher);
        Self { first_block: (hasher.finish() % u64::from(BLOCKS)) as u16, claims: Vec::new(), unused: 0..0 }
    }

    pub fn take(&mut self) -> Result<SocketAddr> {
        loop {
            if let Some(port) = self.unused.find(|&port| is_unused(port)) {
                return Ok((Ipv4Addr::LOCALHOST, port).into());
            }
            let (first, claim) = (0..BLOCKS)
                .map(|step| FIRST_PORT + (self.first_block + step) % BLOCKS * BLOCK_PORTS)
                .find_map(|port| Some((port, TcpListener::bind((Ipv4Addr::LOCALHOST, port)).ok()?)))
                .context("no free ports on the loopback interface")?;
            self.claims.push(claim);
            self.unused = first + 1..first + BLOCK_PORTS;
        }
    }
}

fn is_unused(port: u16) -> bool {
    TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok()
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn two_networks_that_want_the_same_ports_get_different_ones() {
        let (mut one, mut other) = (Ports::new("same"), Ports::new("same"));
        let taken: HashSet<_> = (0..100).flat_map(|_| [one.take().unwrap(), other.take().unwrap()]).collect();
        assert_eq!(taken.len(), 200);
    }
}
