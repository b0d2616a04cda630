//! Who is calling: the credential that a node sends, and how its peer reads it.

use std::{
    collections::HashMap,
    net::{IpAddr, Ipv4Addr, SocketAddr},
    sync::Arc,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use axum::{
    Router,
    extract::{ConnectInfo, Request},
    http::{Extensions, HeaderValue, header::AUTHORIZATION},
    middleware::map_request,
};
use parking_lot::Mutex;
use tokio::sync::watch;
use veilpay_protocol::{Address, Credential, Identity, Network, Seat};

use crate::{Member, Meter, caller_at};

/// A credential is renewed when half of this has passed, so the two clocks may differ by the other half.
const LIFETIME_S: u64 = 3600;
/// One that lasts longer was signed by a clock that is ahead, and would stay good for as long as that was wrong.
const LONGEST_S: u64 = LIFETIME_S + LIFETIME_S / 2;
/// A credential that is out of date may only have met a wrong clock, at either end. Its bearer is asked again this soon.
const ASK_AGAIN_S: u64 = 10;

/// On a call with a credential, for how long the verdict on that holds.
#[derive(Clone, Copy)]
pub(crate) struct VerdictHolds(pub Duration);

/// Who makes a call, by its credential.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Caller {
    /// A node of the network.
    Seat(Seat),
    /// Anyone without a valid credential. That is no reason to refuse a call, so a wrong clock only costs time.
    Stranger(IpAddr),
}

impl Caller {
    /// `None` for a stranger.
    pub fn seat(self) -> Option<Seat> {
        match self {
            Self::Seat(seat) => Some(seat),
            Self::Stranger(_) => None,
        }
    }

    /// Who made the request that has these extensions.
    pub fn of(request: &Extensions) -> Self {
        let address = request.get::<ConnectInfo<SocketAddr>>().map(|ConnectInfo(from)| from.ip());
        let stranger = Self::Stranger(caller_at(address.unwrap_or(Ipv4Addr::UNSPECIFIED.into())));
        request.get::<Seat>().map_or(stranger, |&seat| Self::Seat(seat))
    }

    pub(crate) fn label(self) -> String {
        match self {
            Self::Seat(Seat::Operator(index)) => format!("operator-{index}"),
            Self::Seat(Seat::KeyNode(index)) => format!("key-{index}"),
            Self::Seat(Seat::Gateway(index)) => format!("gateway-{index}"),
            Self::Stranger(_) => "strangers".into(),
        }
    }
}

/// Reads the credential of each call to `router`, which is served by the node at `callee` in the network file.
pub fn identify_callers(router: Router, views: watch::Receiver<Arc<Network>>, callee: Address) -> Router {
    let verifier = Arc::new(Verifier { views, callee, verified: Mutex::default() });
    router.layer(map_request(move |mut request: Request| {
        let (header, now) = (request.headers().get(AUTHORIZATION), unix_now());
        let credential = header.and_then(|header| header.to_str().ok()?.parse::<Credential>().ok());
        let seat = credential.and_then(|credential| verifier.seat(credential, now));
        if let Some(Credential { expiry, .. }) = credential {
            let holds_s = time_left_s(expiry, now).unwrap_or(0).clamp(ASK_AGAIN_S, LIFETIME_S);
            request.extensions_mut().insert(VerdictHolds(Duration::from_secs(holds_s)));
        }
        request.extensions().get::<Meter>().inspect(|meter| meter.called_by(seat.map(Member::Seat)));
        if let Some(seat) = seat {
            request.extensions_mut().insert(seat);
        }
        async { request }
    }))
}

struct Verifier {
    views: watch::Receiver<Arc<Network>>,
    callee: Address,
    /// Each seat's latest credential, and the view in which it held. That saves checking a signature at every call.
    verified: Mutex<HashMap<Seat, (Credential, Arc<Network>)>>,
}

impl Verifier {
    fn seat(&self, credential: Credential, now: u64) -> Option<Seat> {
        time_left_s(credential.expiry, now)?;
        let view = self.views.borrow().clone();
        let holds =
            |(known, then): &(Credential, Arc<Network>)| *known == credential && Arc::ptr_eq(then, &view);
        let known = self.verified.lock().iter().find(|(_, entry)| holds(entry)).map(|(&seat, _)| seat);
        known.or_else(|| {
            let seat = credential.seat(&view, self.callee)?;
            self.verified.lock().insert(seat, (credential, view.clone()));
            Some(seat)
        })
    }
}

/// What one node shows to one peer.
#[derive(Debug)]
pub struct Introduction {
    network: Arc<Network>,
    caller: Arc<Identity>,
    callee: Address,
    /// With the time at which it was signed.
    current: Mutex<Option<(u64, HeaderValue)>>,
}

impl Introduction {
    pub fn new(network: Arc<Network>, caller: Arc<Identity>, callee: Address) -> Self {
        Self { network, caller, callee, current: Mutex::default() }
    }

    pub fn header(&self) -> HeaderValue {
        let (now, mut current) = (unix_now(), self.current.lock());
        current.take_if(|(signed_at, _)| now.abs_diff(*signed_at) >= LIFETIME_S / 2);
        let sign = || {
            let credential = Credential::sign(&self.network, &self.caller, self.callee, now + LIFETIME_S);
            let mut header = HeaderValue::try_from(credential.to_string()).expect("a credential is ASCII");
            header.set_sensitive(true);
            (now, header)
        };
        current.get_or_insert_with(sign).1.clone()
    }
}

/// `None` if a credential with this expiry does not count now.
fn time_left_s(expiry: u64, now: u64) -> Option<u64> {
    expiry.checked_sub(now).filter(|&left_s| left_s <= LONGEST_S)
}

fn unix_now() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_secs())
}
