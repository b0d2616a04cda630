//! The contracts' access list, and the requests that they have taken, as of one block.

use std::collections::{HashMap, HashSet};

use veilpay_protocol::{
    Address, B256, Event, Grantor, Handle, PermanentGrant, Read, RequestId, Requested, SignedRequest,
};
use veilpay_reads::Question;

const REVOCABLE_GRANTOR: Grantor = Grantor { account: Address::repeat_byte(9), has_quota: true };

#[derive(Clone, Default)]
pub struct AccessList {
    pub revocable: HashSet<(Address, Handle)>,
    pub requested_at: HashMap<RequestId, u64>,
    /// By reader and list, so that only a request that shows the list can use the grant.
    permanent: HashMap<(Address, Vec<Handle>), Grantor>,
}

/// What allows a request.
pub struct Access {
    pub is_permanent: bool,
    pub grantors: Vec<Grantor>,
}

impl AccessList {
    pub fn grant_forever(&mut self, grant: &PermanentGrant) {
        self.permanent.insert((grant.reader, grant.handles.clone()), grant.grantor);
    }

    pub fn answer(&self, Question { read, .. }: &Question) -> Option<Access> {
        let handles = |list: &Vec<B256>| Vec::from_iter(list.iter().copied().map(Handle));
        let grants = read.grants.iter().map(handles).collect();
        self.may_read(read.reader, &Read { handles: handles(&read.handles), grants, ..Read::default() })
    }

    pub fn may_read(&self, reader: Address, Read { handles, grants, .. }: &Read) -> Option<Access> {
        let mut access = Access { is_permanent: true, grantors: Vec::new() };
        for &handle in handles {
            let shown = grants.iter().chain([handles]).filter(|list| list.contains(&handle));
            let mut lists = shown.cloned().chain([vec![handle]]);
            let permanent = lists.find_map(|list| self.permanent.get(&(reader, list)).copied());
            let revocable = self.revocable.contains(&(reader, handle)).then_some(REVOCABLE_GRANTOR);
            access.is_permanent &= permanent.is_some();
            access.grantors.push(permanent.or(revocable)?);
        }
        Some(access)
    }

    /// Takes a request into block `number`, if it is new and allowed.
    pub fn submit(
        &mut self,
        id: RequestId,
        signed: &SignedRequest,
        number: u64,
        timestamp: u64,
    ) -> Option<Event> {
        let request = &signed.request;
        let is_open = timestamp <= request.expiry && !self.requested_at.contains_key(&id);
        let Access { grantors, .. } = self.may_read(request.reader, &request.read()).filter(|_| is_open)?;
        self.requested_at.insert(id, number);
        let (reader, public_key, handles) = (request.reader, request.public_key, request.handles.clone());
        Some(Event::Requested(Requested {
            id,
            reader,
            public_key,
            is_public: false,
            handles,
            grantors,
            fold: request.fold,
        }))
    }
}
