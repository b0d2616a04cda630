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
    pub late: bool,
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

    fn deceits(self) -> [bool; 4] {
        [self.lie, self.equivocate, self.withhold, self.stall]
    }
}

#[derive(Clone, Debug, Default)]
pub struct Switch {
    conduct: watch::Sender<Conduct>,
    repairs: watch::Sender<()>,
}

impl Switch {
    pub fn get(&self) -> Conduct {
        *self.conduct.borrow()
    }

    pub fn change(&self, change: impl FnOnce(&mut Conduct)) {
        let before = self.get().deceits();
        self.conduct.send_modify(change);
        if before.into_iter().zip(self.get().deceits()).any(|(had, has)| had && !has) {
            self.repairs.send_replace(());
        }
    }

    /// Ends when the node next stops misbehaving in some way. A real repair is a restart, so whatever was open must
    /// end then: nothing on a stream is said twice.
    pub fn repaired(&self) -> impl Future<Output = ()> + Send + use<> {
        let mut repairs = self.repairs.subscribe();
        async move { _ = repairs.changed().await }
    }

    pub async fn until(&self, holds: impl FnMut(&Conduct) -> bool) {
        // The channel cannot close, since `self` is a sender.
        let _ = self.conduct.subscribe().wait_for(holds).await;
    }
}
