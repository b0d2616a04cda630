//! Checks the permits of calls that come together at once, since eight signatures cost little more than one.

use parking_lot::Mutex;
use tokio::sync::oneshot;
use veilpay_protocol::Network;
use veilpay_protocol::permit::SignedPermit;
use veilpay_reads::Sessions;

#[derive(Default)]
pub struct Permits {
    sessions: Sessions,
    unchecked: Mutex<Vec<(SignedPermit, oneshot::Sender<bool>)>>,
}

impl Permits {
    /// Whether its account has signed it, for this network.
    pub async fn is_signed(&self, network: &Network, permit: SignedPermit) -> bool {
        let (tell, told) = oneshot::channel();
        self.unchecked.lock().push((permit, tell));
        // Every call that is ready to run gets here first. Whichever goes on first checks for them all.
        tokio::task::yield_now().await;
        let (permits, callers): (Vec<_>, Vec<_>) =
            std::mem::take(&mut *self.unchecked.lock()).into_iter().unzip();
        for (session, caller) in self.sessions.check_all(network, &permits).into_iter().zip(callers) {
            _ = caller.send(session.is_some());
        }
        told.await.expect("whoever takes a permit checks it without a pause")
    }
}
