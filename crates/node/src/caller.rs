//! Who is calling: the credential that a node sends, and how its peer reads it.

use std::{
    sync::Arc,
    time::{SystemTime, UNIX_EPOCH},
};

use axum::http::HeaderValue;
use parking_lot::Mutex;
use veilpay_protocol::{Address, Credential, Identity, Network};

/// A credential is renewed when half of this has passed, so the two clocks may differ by the other half.
const LIFETIME_S: u64 = 3600;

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

fn unix_now() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_secs())
}
