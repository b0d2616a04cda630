//! A TCP relay on one of a node's links, for the faults that need not understand the bytes.

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until};

use crate::behaviour::{cut, muzzle::Muzzle, slow};
use crate::conduct::Switch;

const READ_BYTES: usize = 64 << 10;
/// Reads that one direction may hold back. Beyond that the sender waits, as it would for a full window.
const READS_IN_FLIGHT: usize = 4096;
const ACCEPT_QUEUE: u32 = 4096;
/// Proxies never restart, so unlike nodes they can take whatever port the kernel gives.
pub const ANY_PORT: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 0);

pub fn address_of(url: &str) -> Result<SocketAddr> {
    let addresses = reqwest::Url::parse(url)?.socket_addrs(|| None);
    addresses.ok().and_then(|all| all.first().copied()).with_context(|| format!("cannot resolve {url}"))
}

/// Which end of the link the faulty node is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Link {
    /// Others call it.
    Inward,
    /// It calls another node.
    Outward,
    /// It is an operator, and calls the ledger.
    OperatorToLedger,
}

/// One link of a process that no [`Testbed`](crate::Testbed) knows of.
pub struct Cable {
    /// Connect here, in place of the target.
    pub address: SocketAddr,
    switch: Switch,
}

impl Cable {
    pub fn to(url: &str) -> Result<Self> {
        let switch = Switch::default();
        Ok(Self { address: spawn(ANY_PORT, address_of(url)?, Link::Outward, switch.clone())?, switch })
    }

    pub fn set_cut(&self, is_cut: bool) {
        self.switch.change(|conduct| conduct.cut = is_cut);
    }
}

/// Relays from `listen` to `target` for as long as the current runtime lives.
pub fn spawn(listen: SocketAddr, target: SocketAddr, link: Link, switch: Switch) -> Result<SocketAddr> {
    let bind = || {
        let socket = if listen.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(listen)?;
        socket.listen(ACCEPT_QUEUE)
    };
    let listener = bind().with_context(|| format!("cannot listen on {listen}"))?;
    let address = listener.local_addr()?;
    tokio::spawn(async move {
        loop {
            match listener.accept().await {
                Ok((caller, _)) => _ = tokio::spawn(carry(caller, target, link, switch.clone())),
                Err(_) => sleep(Duration::from_millis(50)).await,
            }
        }
    });
    Ok(address)
}

async fn carry(mut caller: TcpStream, target: SocketAddr, link: Link, switch: Switch) -> io::Result<()> {
    if switch.get().cut {
        cut::swallow(&switch, caller, tokio::io::empty()).await;
        return Ok(());
    }
    let mut callee = TcpStream::connect(target).await?;
    caller.set_nodelay(true)?;
    callee.set_nodelay(true)?;
    let (node, other) =
        if link == Link::Inward { (&mut callee, &mut caller) } else { (&mut caller, &mut callee) };
    let both_ways = async {
        let ((from_node, to_node), (mut from_other, to_other)) = (node.split(), other.split());
        let receive = async move {
            let mut to_node = to_node;
            tokio::io::copy(&mut from_other, &mut to_node).await?;
            to_node.shutdown().await
        };
        tokio::try_join!(send(from_node, to_other, link, &switch), receive)
    };
    tokio::select! {
        biased;
        () = switch.until(|conduct| conduct.cut) => {}
        ended = both_ways => return ended.map(drop),
    }
    cut::swallow(&switch, caller, callee).await;
    Ok(())
}

/// Carries what the node sends through a delay line, so that being slow costs it no bandwidth.
async fn send(mut from: ReadHalf<'_>, mut to: WriteHalf<'_>, link: Link, switch: &Switch) -> io::Result<()> {
    let (line, mut in_flight) = mpsc::channel::<(Option<Instant>, Vec<u8>)>(READS_IN_FLIGHT);
    let read = async move {
        let (mut buffer, mut muzzle) = (Vec::with_capacity(READ_BYTES), Muzzle::default());
        while from.read_buf(&mut buffer).await? > 0 {
            let conduct = switch.get();
            if link == Link::OperatorToLedger && conduct.is_hostile() {
                muzzle.apply(&mut buffer);
            }
            line.send((slow::arrival(conduct, link), buffer.clone())).await.map_err(io::Error::other)?;
            buffer.clear();
        }
        Ok(())
    };
    let write = async move {
        while let Some((arrival, bytes)) = in_flight.recv().await {
            if let Some(arrival) = arrival {
                sleep_until(arrival).await;
            }
            to.write_all(&bytes).await?;
        }
        to.shutdown().await
    };
    tokio::try_join!(read, write).map(drop)
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;
    use tokio::time::timeout;

    use super::*;

    /// A connection through a relay: the faulty node's end, and its peer's.
    async fn outward(switch: &Switch) -> (TcpStream, TcpStream) {
        let peer = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let listen = "127.0.0.1:0".parse().unwrap();
        let relay = spawn(listen, peer.local_addr().unwrap(), Link::Outward, switch.clone()).unwrap();
        let node = TcpStream::connect(relay).await.unwrap();
        (node, peer.accept().await.unwrap().0)
    }

    #[tokio::test]
    async fn a_cut_link_is_silent_both_ways_and_closes_when_healed() {
        let switch = Switch::default();
        let (mut node, mut peer) = outward(&switch).await;
        node.write_u8(1).await.unwrap();
        assert_eq!(peer.read_u8().await.unwrap(), 1);

        switch.change(|conduct| conduct.cut = true);
        node.write_u8(2).await.unwrap();
        peer.write_u8(3).await.unwrap();
        let either = async {
            tokio::select! { byte = node.read_u8() => byte, byte = peer.read_u8() => byte }
        };
        assert!(timeout(Duration::from_millis(300), either).await.is_err());

        switch.change(|conduct| conduct.cut = false);
        assert!(node.read_u8().await.is_err() && peer.read_u8().await.is_err());
    }

    #[tokio::test]
    async fn a_slow_node_hears_at_once_and_is_heard_late() {
        let switch = Switch::default();
        switch.change(|conduct| conduct.slow = true);
        let (mut node, mut peer) = outward(&switch).await;
        let sent_at = Instant::now();
        node.write_u8(1).await.unwrap();
        peer.write_u8(2).await.unwrap();
        assert_eq!(node.read_u8().await.unwrap(), 2);
        assert_eq!(peer.read_u8().await.unwrap(), 1);
        assert!(sent_at.elapsed() >= Duration::from_secs(5));
    }
}
