//! Where a [`Peer`](crate::Peer)'s calls go. For a seat, that changes with its holder and its holder's URL.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::watch;
use veilpay_protocol::{Address, Identity, Network, Seat};

use crate::{callee::NodeName, caller::Introduction, cleartext, http};

/// The way to one node.
#[derive(Clone, Debug)]
pub struct Route {
    pub url: Arc<str>,
    pub connection: Arc<http::Connection>,
    pub introduction: Option<Arc<Introduction>>,
    /// Who should be at the URL, if the caller cares.
    pub name: Option<NodeName>,
}

impl Route {
    pub fn new(url: &str, name: Option<NodeName>) -> Self {
        Self { url: url.trim_end_matches('/').into(), connection: Arc::default(), introduction: None, name }
    }

    /// Where anyone on the path could read the credential, it goes on calling as a stranger.
    pub fn calling_as(self, network: Arc<Network>, caller: Arc<Identity>, callee: Address) -> Self {
        let is_safe = self.url.parse().is_ok_and(|url| cleartext::check(&url, "a credential").is_ok());
        Self { introduction: is_safe.then(|| Arc::new(Introduction::new(network, caller, callee))), ..self }
    }
}

/// A seat's holder, and its URL.
type Holder = (Address, String);

/// The way to whoever holds a seat.
#[derive(Debug)]
pub struct SeatRoute {
    views: watch::Receiver<Arc<Network>>,
    caller: Arc<Identity>,
    seat: Seat,
    latest: Mutex<Option<(Holder, Arc<Route>)>>,
}

impl SeatRoute {
    pub fn new(views: watch::Receiver<Arc<Network>>, caller: Arc<Identity>, seat: Seat) -> Self {
        Self { views, caller, seat, latest: Mutex::default() }
    }

    pub fn present(&self) -> Arc<Route> {
        let (view, mut latest) = (self.views.borrow().clone(), self.latest.lock());
        let (role, address, url) = match self.seat {
            Seat::Operator(at) => ("operator", view.operators[at].address, &view.operators[at].url),
            Seat::KeyNode(at) => ("keynode", view.key_nodes[at].address, &view.key_nodes[at].url),
            Seat::Gateway(_) => unreachable!("a gateway is called as any of the public calls it"),
        };
        latest.take_if(|((holder, its_url), _)| (*holder, &*its_url) != (address, url));
        let make = || {
            let route = Route::new(url, Some(NodeName::new(&view, role, Some(address))));
            ((address, url.clone()), Arc::new(route.calling_as(view.clone(), self.caller.clone(), address)))
        };
        latest.get_or_insert_with(make).1.clone()
    }

    /// Returns once `route` no longer leads to the seat.
    pub async fn left(&self, route: &Arc<Route>) {
        let mut views = self.views.clone();
        while Arc::ptr_eq(route, &self.present()) {
            if views.changed().await.is_err() {
                std::future::pending().await
            }
        }
    }
}
