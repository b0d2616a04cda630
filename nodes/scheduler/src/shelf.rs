//! Covered tasks that nobody waits for, and that wait on disk because memory is short.
//!
//! They lie in **pages**, each of which is a stretch of one block's manifest. Memory keeps only the page of each handle.
//! A restart reads those blocks from the ledger again, so no page has to survive one.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
};

use alloy_primitives::map::HashMap;
use veilpay_protocol::{Handle, wire};

use crate::{Archive, archive::SHELF, graph::Node, queue::Askers};

/// A handle's entries here and in its batch's manifest.
const BYTES_PER_HANDLE: u64 = 100;

/// In this order, an operation needs nothing of a later page.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct PageId(u64);

impl PageId {
    const INDEX_BITS: u32 = 20;

    pub fn first_of(block: u64) -> Self {
        Self(block << Self::INDEX_BITS)
    }

    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }

    pub fn block(self) -> u64 {
        self.0 >> Self::INDEX_BITS
    }

    /// Within its block.
    pub fn index(self) -> usize {
        (self.0 - Self::first_of(self.block()).0) as usize
    }
}

type Demand = BTreeSet<(Handle, Askers)>;

#[derive(Default)]
pub struct Shelf {
    places: HashMap<Handle, PageId>,
    pages: BTreeSet<PageId>,
    /// The pages that urgent work waits for, each with the demand for its own handles.
    wanted: BTreeMap<PageId, Demand>,
    /// What an earlier process left on disk.
    stale: Vec<u64>,
}

impl Shelf {
    pub fn new(archive: &impl Archive) -> io::Result<Self> {
        Ok(Self { stale: SHELF.keys(archive)?, ..Self::default() })
    }

    pub fn delete_stale(&mut self, archive: &mut impl Archive) {
        std::mem::take(&mut self.stale).into_iter().for_each(|page| SHELF.remove(archive, page));
    }

    pub fn operations(&self) -> usize {
        self.places.len()
    }

    pub fn bytes(&self) -> u64 {
        self.places.len() as u64 * BYTES_PER_HANDLE
    }

    pub fn page_of(&self, handle: Handle) -> Option<PageId> {
        self.places.get(&handle).copied()
    }

    pub fn holds(&self, page: PageId) -> bool {
        self.pages.contains(&page)
    }

    pub fn first_from(&self, page: PageId) -> Option<PageId> {
        self.pages.range(page..).next().copied()
    }

    /// Notes that the handle is needed soon, if it is here. With `askers`, it is asked for itself.
    pub fn want(&mut self, handle: Handle, askers: Option<Askers>) {
        if let Some(page) = self.page_of(handle) {
            self.wanted.entry(page).or_default().extend(askers.map(|askers| (handle, askers)));
        }
    }

    /// The newest goes first, since a payslip's is new, and a total can lead back through any number of old ones.
    pub fn next_wanted(&self) -> Option<PageId> {
        self.wanted.keys().next_back().copied()
    }

    pub fn put(&mut self, archive: &mut impl Archive, page: PageId, nodes: &[Node]) {
        self.places.extend(nodes.iter().flat_map(Node::results).map(|handle| (handle, page)));
        self.pages.insert(page);
        SHELF.put(archive, page.0, &wire::encode(&nodes).into());
    }

    /// A page's nodes, without their edges, and the demand that has come for them meanwhile.
    pub fn take(&mut self, archive: &mut impl Archive, page: PageId) -> io::Result<(Vec<Node>, Demand)> {
        let nodes: Vec<Node> = wire::decode(&SHELF.require(archive, page.0)?).map_err(io::Error::other)?;
        SHELF.remove(archive, page.0);
        nodes.iter().flat_map(Node::results).for_each(|handle| _ = self.places.remove(&handle));
        self.pages.remove(&page);
        if self.pages.is_empty() {
            self.places.shrink_to_fit();
        }
        Ok((nodes, self.wanted.remove(&page).unwrap_or_default()))
    }
}
