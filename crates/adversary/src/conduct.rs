//! How a node appears to behave, which its front and relays all watch.

use std::net::SocketAddr;

use tokio::sync::watch;

use crate::behaviour::equivocate;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Conduct {
    pub lie: bool,
    pub equivocate: bool,
    pub withhold: bool,
    pub stall: bool,
    /// Only the calls to its peers. A pesterer also has `withhold` set.
    pub pester: bool,
    pub spam: bool,
    pub slow: bool,
    pub cut: bool,
    pub freeze: bool,
}

impl Conduct {
    pub fn lies_to(self, caller: SocketAddr, path: &str) -> bool {
        self.lie || (self.equivocate && equivocate::deceives(caller, path))
    }

    /// Whether the node is meant to be of no help in reaching agreement.
    pub fn is_hostile(self) -> bool {
        self.lie || self.equivocate || self.withhold
    }
}

#[derive(Clone, Debug, Default)]
pub struct Switch(watch::Sender<Conduct>);

impl Switch {
    pub fn get(&self) -> Conduct {
        *self.0.borrow()
    }

    pub fn change(&self, change: impl FnOnce(&mut Conduct)) {
        self.0.send_modify(change);
    }

    pub async fn until(&self, holds: impl FnMut(&Conduct) -> bool) {
        // The channel cannot close, since `self` is a sender.
        let _ = self.0.subscribe().wait_for(holds).await;
    }
}
