//! The permits whose signatures a node has checked.

use veilpay_protocol::Network;
use veilpay_protocol::account::{Entry, Moment};
use veilpay_protocol::permit::{Permit, Session, SignedPermit};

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

/// Whether a session may use its account's grants at this Unix second. If its permit names an app, they must be that one's.
pub fn may_read(session: &Session, time: u64) -> bool {
    let Permit { account, app, .. } = *session.permit();
    let at = Moment { block: 0, replaced_in: None, granted_in: 0, time, restore_mark: 0 };
    session.may_read(account, &Entry::implied(account), app, at)
}
