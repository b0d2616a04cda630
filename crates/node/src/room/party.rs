//! Whose account a connection is charged to.

use std::net::{IpAddr, Ipv6Addr};

use veilpay_protocol::Seat;

/// A member may hold as much as this many addresses, since it carries whole blocks, and addresses are cheap.
const MEMBER_WEIGHT: usize = 64;

/// A caller that has proved that it is part of the network.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Member {
    /// An operator, a key node or a gateway.
    Seat(Seat),
    /// The replicas of a ledger trust each other, and share one account.
    Replica,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Party {
    Address(IpAddr),
    Member(Member),
}

impl Party {
    /// What holding `amount` counts for in a comparison with others.
    pub fn rank(self, amount: usize) -> usize {
        if let Self::Member(_) = self { amount } else { amount.saturating_mul(MEMBER_WEIGHT) }
    }
}

/// Who counts as one caller. Anyone with IPv6 has a whole /64.
pub fn caller_at(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}
