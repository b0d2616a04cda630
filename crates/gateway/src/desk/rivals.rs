//! Two callers with one request and different grants.
//!
//! The grants are not signed, so a bad gateway can bring a reader's request here without them, again and again. If
//! the reader joined that copy it would share its refusal. So until a copy has passed screening, one with other
//! grants is screened apart, as a rival, and the first to pass becomes the open request.

use alloy_primitives::Keccak256;
use veilpay_protocol::{Handle, RequestId};

use super::{Desk, Entry, Phase};

impl Desk {
    /// The entry that a caller with these grants joins: that of the id, or else a rival.
    pub fn key_of(&self, id: RequestId, grants: &[Vec<Handle>]) -> RequestId {
        if !self.entries.get(&id).is_some_and(|entry| is_undecided(entry) && entry.signed.grants != grants) {
            return id;
        }
        let mut hasher = Keccak256::new();
        hasher.update(id);
        for list in grants {
            hasher.update([list.len() as u8]);
            list.iter().for_each(|handle| hasher.update(handle.0));
        }
        hasher.finalize()
    }

    /// Gives the open request the grants that have passed under `key`, and returns its id. A rival's callers
    /// wake, and join it.
    pub(super) fn promote_rival(&mut self, key: RequestId) -> RequestId {
        let Some(id) = self.entries.get(&key).and_then(|entry| entry.rival_of) else { return key };
        let mut rival = self.entries.remove(&key).expect("it was there a moment ago");
        match self.entries.get_mut(&id) {
            Some(entry) if is_undecided(entry) => {
                (entry.signed, entry.phase) = (rival.signed, Phase::Screening)
            }
            Some(_) => {}
            None => {
                (rival.rival_of, rival.changes) = (None, Default::default());
                self.entries.insert(id, rival);
            }
        }
        id
    }
}

fn is_undecided(entry: &Entry) -> bool {
    matches!(entry.phase, Phase::Unscreened | Phase::Screening)
}
