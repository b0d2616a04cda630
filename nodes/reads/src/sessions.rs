//! The permits whose signatures a node has checked.

use veilpay_protocol::Network;
use veilpay_protocol::permit::{Session, SignedPermit};

use crate::Memo;

/// Half a minute of a national payday's readers, which is from a payslip to its statement.
pub const REMEMBERED_SESSIONS: usize = 7 << 15;

/// A cache, which any number of threads may share.
#[derive(Debug)]
pub struct Sessions(Memo<SignedPermit, Session>);

impl Default for Sessions {
    fn default() -> Self {
        Self(Memo::new(REMEMBERED_SESSIONS))
    }
}

impl Sessions {
    /// `None` unless the permit's own account has signed it.
    pub fn check(&self, network: &Network, signed: &SignedPermit) -> Option<Session> {
        self.check_all(network, &[*signed])[0]
    }

    /// The same for each. Eight new ones cost little more than one.
    pub fn check_all(&self, network: &Network, signed: &[SignedPermit]) -> Vec<Option<Session>> {
        let own = |session: Option<Session>| session.filter(|it| it.signer() == it.permit().account);
        self.0.get_all(signed, |new| SignedPermit::sessions(new, network).into_iter().map(own).collect())
    }
}
