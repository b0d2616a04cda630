//! The names under which permanent grants are remembered.

use veilpay_protocol::abi::Decryption;
use veilpay_protocol::permit::Permit;
use veilpay_protocol::table::TableGrants;
use veilpay_protocol::{ANYONE, Address, Digest, Handle, Read, Request, RequestId};

/// The grants that could allow a read. Hashing them is slow, so it is done before any lock is taken.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GrantKeys {
    /// Each with a bit for each of the read's handles that it would cover.
    pub(crate) keys: Vec<(Digest, u32)>,
    pub(crate) handles: Vec<Handle>,
    reader: Address,
    /// Zero for any.
    app: Address,
}

impl GrantKeys {
    /// The lists that count are those that the ledger looks at. The read's sizes must have been checked.
    pub fn of(&Permit { account: reader, app, .. }: &Permit, Read { handles, grants, .. }: &Read) -> Self {
        let whole = Some(&handles[..]).filter(|whole| whole.len() > 1);
        let lists = grants.iter().map(Vec::as_slice).chain(whole).chain(handles.chunks(1));
        let covered = |list: &[Handle]| {
            handles.iter().rev().fold(0, |bits, handle| bits << 1 | u32::from(list.contains(handle)))
        };
        // Everyone has that reader's key, so the ledger lets it read only public values, whatever it was granted.
        // And only the ledger remembers which app granted a list.
        let keys = lists
            .filter(|_| reader != ANYONE && app.is_zero())
            .map(|list| (grant_key(reader, list), covered(list)));
        Self { keys: keys.collect(), handles: handles.clone(), reader, app }
    }

    pub(crate) fn is_allowed_by(&self, table: &TableGrants, handle: Handle) -> bool {
        self.reader != ANYONE
            && (self.app.is_zero() || self.app == table.table.header().app)
            && table.allows(self.reader, handle)
    }
}

/// What the ledger's state is asked about one read.
#[derive(Clone, Debug)]
pub struct Question {
    /// For `Decryption.mayRead`.
    pub read: Decryption::Read,
    /// For a request on the ledger, what to look up in `Decryption.requestedAt`.
    pub request: Option<RequestId>,
    /// For a direct read whose permit names an app. Only that one's grants count.
    pub app: Option<Address>,
}

impl Question {
    pub fn direct(permit: &Permit, read: &Read) -> Self {
        Self {
            read: read.to_abi(permit.account),
            request: None,
            app: Some(permit.app).filter(|app| !app.is_zero()),
        }
    }

    pub fn on_ledger(id: RequestId, request: &Request) -> Self {
        Self { read: request.read().to_abi(request.reader), request: Some(id), app: None }
    }
}

/// Like the ledger, an index keeps only a hash of a grant's reader and list.
pub(crate) fn grant_key(reader: Address, list: &[Handle]) -> Digest {
    let mut bytes = reader.to_vec();
    list.iter().for_each(|handle| bytes.extend_from_slice(&handle.0.0));
    Digest::of(&bytes)
}
