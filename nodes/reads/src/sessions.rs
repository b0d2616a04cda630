//! The permits whose signatures a node has checked.

use parking_lot::Mutex;
use veilpay_protocol::Network;
use veilpay_protocol::account::{Entry, Moment};
use veilpay_protocol::permit::{Permit, Session, SignedPermit};

use crate::Generations;

/// Half a minute of a national payday's readers, which is from a payslip to its statement.
pub const REMEMBERED_SESSIONS: usize = 7 << 15;

/// A cache, which any number of threads may share.
#[derive(Debug)]
pub struct Sessions(Mutex<Generations<SignedPermit, Session>>);

impl Default for Sessions {
    fn default() -> Self {
        Self(Mutex::new(Generations::new(REMEMBERED_SESSIONS)))
    }
}

impl Sessions {
    /// `None` unless the permit's own account has signed it.
    pub fn check(&self, network: &Network, signed: &SignedPermit) -> Option<Session> {
        if let Some(&known) = self.0.lock().get(signed) {
            return Some(known);
        }
        let session = signed.session(network).filter(|it| it.signer() == signed.permit.account)?;
        Some(*self.0.lock().insert(*signed, session))
    }
}

/// Whether a session may use its account's grants at this Unix second. If its permit names an app, they must be that one's.
pub fn may_read(session: &Session, time: u64) -> bool {
    let Permit { account, app, .. } = *session.permit();
    let at = Moment { block: 0, replaced_in: None, granted_in: 0, time, restore_mark: 0 };
    session.may_read(account, &Entry::implied(account), app, at)
}
