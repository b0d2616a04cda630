//! Who takes turns with whom.

use veilpay_protocol::{Address, Grantor, Requested};

/// Requests that are served oldest first. Within a class, tenants are served equal cost, and so are one tenant's flows.
///
/// A flow belongs to a tenant, and never to a reader, because an attacker can create any number of accounts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Flow {
    /// The grantor of most of the request's limbs.
    tenant: Address,
    kind: Kind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Kind {
    /// One value, which should not wait for a whole run's statements.
    Narrow,
    Wide,
    /// Anyone may ask for a tenant's public values, and that must not hold up its own readers.
    Public,
}

impl Flow {
    /// Every request for public values but the shared ones.
    pub const STRANGERS: Self = Self { tenant: Address::ZERO, kind: Kind::Public };

    pub fn of(request: &Requested) -> Self {
        let mut limbs: Vec<(u64, Address)> = Vec::new();
        for (&handle, &Grantor { account, .. }) in request.handles.iter().zip(&request.grantors) {
            let width = u64::from(handle.limbs());
            match limbs.iter_mut().find(|(_, charged)| *charged == account) {
                Some((total, _)) => *total += width,
                None => limbs.push((width, account)),
            }
        }
        let kind = match request.handles.len() {
            _ if request.is_public => Kind::Public,
            1 => Kind::Narrow,
            _ => Kind::Wide,
        };
        // An old request whose grants have since been revoked has no grantor.
        Self { tenant: limbs.into_iter().max().map_or(request.reader, |(_, account)| account), kind }
    }

    /// Whether it is for private requests of several values.
    pub fn is_wide(self) -> bool {
        self.kind == Kind::Wide
    }

    /// Its tenant's other flows, with which it shares a turn.
    pub fn siblings(self) -> [Self; 2] {
        let kinds = match self.kind {
            Kind::Narrow => [Kind::Wide, Kind::Public],
            Kind::Wide => [Kind::Narrow, Kind::Public],
            Kind::Public => [Kind::Narrow, Kind::Wide],
        };
        kinds.map(|kind| Self { kind, ..self })
    }
}
