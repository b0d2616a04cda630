//! Direct reads: what a reader asks for under a [permit](crate::permit).

use alloy_primitives::{Address, B256};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use utoipa::ToSchema;

use crate::{
    Fold, Handle, MAX_GRANTS, MAX_REQUEST_HANDLES, RequestError, RequestId, abi::Decryption,
    bounded::at_most, cost_of_reading, request::words, schema,
};

/// Searching this many handles of a grant's list costs the ledger about as much as a limb costs a key node.
const LISTED_PER_LIMB: u64 = 2;

/// Values that open together. Nobody signs it, so it proves to nobody what was read.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Read {
    /// What is to be decrypted.
    #[serde(deserialize_with = "at_most::<MAX_REQUEST_HANDLES, _, _>")]
    #[schema(value_type = schema::Handles)]
    pub handles: Vec<Handle>,
    /// The lists of the permanent grants that it relies on. A list of one handle, and its own list, need not be shown.
    #[serde(deserialize_with = "at_most::<MAX_GRANTS, _, _>")]
    #[schema(value_type = Vec<schema::Handles>, max_items = 32)]
    pub grants: Vec<Vec<Handle>>,
    /// With `high`, key nodes fold each value's high limbs into one first.
    pub fold: Fold,
}

impl Read {
    /// A folded read that shows no lists.
    pub fn new(handles: Vec<Handle>) -> Self {
        Self { handles, ..Self::default() }
    }

    /// What its shares are bound to, under the permit with [this id](crate::permit::Permit::id). The lists change no
    /// share, and are left out.
    pub fn id(&self, permit_id: B256) -> RequestId {
        let mut hash = Sha256::new_with_prefix("veilpay/read/v1").chain_update(permit_id);
        hash.update([u8::from(self.fold == Fold::High)]);
        self.handles.iter().for_each(|handle| hash.update(handle.0));
        B256::new(hash.finalize().into())
    }

    /// What serving it takes, in limbs.
    pub fn cost(&self) -> u64 {
        cost(&self.handles, &self.grants)
    }

    /// Checks the numbers of its handles and lists.
    pub fn check_sizes(&self) -> Result<(), RequestError> {
        check_sizes(&self.handles, &self.grants)
    }

    /// What to ask `Decryption.mayRead` about it.
    pub fn to_abi(&self, reader: Address) -> Decryption::Read {
        let grants = self.grants.iter().map(|list| words(list)).collect();
        Decryption::Read { reader, handles: words(&self.handles), grants }
    }
}

pub(crate) fn cost(handles: &[Handle], grants: &[Vec<Handle>]) -> u64 {
    let listed: usize = grants.iter().map(Vec::len).sum();
    cost_of_reading(handles) + listed as u64 / LISTED_PER_LIMB
}

pub(crate) fn check_sizes(handles: &[Handle], grants: &[Vec<Handle>]) -> Result<(), RequestError> {
    let fits = |list: &[Handle]| (1..=MAX_REQUEST_HANDLES).contains(&list.len());
    if !fits(handles) {
        return Err(RequestError::Handles(handles.len()));
    }
    if grants.len() > MAX_GRANTS || !grants.iter().all(|list| fits(list)) {
        return Err(RequestError::Grants);
    }
    Ok(())
}
