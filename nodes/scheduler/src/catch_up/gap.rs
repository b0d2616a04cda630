//! What an operator lacks of a recorded batch, and how it checks a peer's copies of that.

use std::time::Duration;

use alloy_primitives::map::{HashMap, HashSet};
use bytes::Bytes;
use veilpay_protocol::{
    B256, BatchId, Digest, Handle,
    checkpoint::{ManifestPage, PAGE_ENTRIES},
    wire::AskManifest,
};

use super::sources::is_slow;
use crate::{Computed, Gap};

/// Goes once round the pages of one peer's manifest, until it has the digest of each handle of a gap.
pub struct PageSearch {
    batch: BatchId,
    root: B256,
    unfound: HashSet<Handle>,
    next_page: u32,
    last_right_page: u32,
    /// The root does not say which page is which, so a peer could give the same true one for ever.
    seen: HashSet<B256>,
    has_wrapped: bool,
}

impl PageSearch {
    /// It begins at `first_page`.
    pub fn new(Gap { batch, root, missing }: Gap, first_page: u32) -> Self {
        Self {
            batch,
            root,
            unfound: missing.into_iter().collect(),
            next_page: first_page,
            last_right_page: first_page,
            seen: HashSet::default(),
            has_wrapped: false,
        }
    }

    /// `None` once every handle is found.
    pub fn next_call(&self) -> Option<AskManifest> {
        (!self.unfound.is_empty()).then_some(AskManifest { batch: self.batch, page: self.next_page })
    }

    /// Takes the reply to [`Self::next_call`]. `None` ends the search, since this peer is of no use.
    pub fn take(&mut self, reply: Option<ManifestPage>) -> Option<Accepted> {
        let Some(page) = reply else {
            // An earlier peer may have led the search past the end.
            self.last_right_page = 0;
            return None;
        };
        let is_in_order = if page.is_last { !self.has_wrapped } else { page.votes.len() == PAGE_ENTRIES };
        if !is_in_order || !self.seen.insert(page.check(self.root)?) {
            return None;
        }
        self.has_wrapped |= page.is_last;
        (self.last_right_page, self.next_page) =
            (self.next_page, if page.is_last { 0 } else { self.next_page + 1 });
        let found = page.votes.iter().filter(|vote| self.unfound.remove(&vote.handle));
        let (handles, digests) = found.map(|vote| (vote.handle, (vote.handle, vote.digest))).unzip();
        Some(Accepted { handles, digests })
    }

    /// Ask after each page. A peer that has fallen behind is left at once, or it could hold the round for as many pages as
    /// the batch has. The next search then goes on with the next page, so that even slow peers get through them all.
    pub fn give_up_if_slow(&mut self, took: Duration) -> bool {
        let gives_up = !self.unfound.is_empty() && is_slow(took, self.seen.len() * PAGE_ENTRIES);
        if gives_up {
            self.last_right_page = self.next_page;
        }
        gives_up
    }

    pub(crate) fn bookmark(&self) -> Option<(BatchId, u32)> {
        (self.last_right_page > 0).then_some((self.batch, self.last_right_page))
    }
}

/// The recorded digests of those handles of a gap that are on one page.
pub struct Accepted {
    handles: Vec<Handle>,
    digests: HashMap<Handle, Digest>,
}

impl Accepted {
    /// In the manifest's order, which is that of the peer's pack. In any other, it searches its index for each one.
    pub fn handles(&self) -> Vec<Handle> {
        self.handles.clone()
    }

    /// Keeps what is right of the bytes that a peer gave for these handles.
    pub fn sift(&self, handles: &[Handle], given: impl IntoIterator<Item = Option<Bytes>>) -> Vec<Computed> {
        let given = handles.iter().zip(given);
        let given = given.filter_map(|(&handle, bytes)| Some(Computed { handle, ciphertext: bytes? }));
        given.filter(|it| self.digests.get(&it.handle) == Some(&Digest::of(&it.ciphertext))).collect()
    }
}

#[cfg(test)]
mod tests {
    use veilpay_protocol::{Vote, checkpoint::Tree};

    use super::*;
    use crate::Sources;

    struct Batch {
        manifest: Vec<Vote>,
        tree: Tree,
        pages: Vec<ManifestPage>,
        sources: Sources,
    }

    impl Batch {
        fn of_four_pages() -> Self {
            let handles = (0..4 * PAGE_ENTRIES).map(|n| Handle(B256::left_padding_from(&n.to_be_bytes())));
            let manifest: Vec<_> = handles.map(|handle| Vote { handle, digest: Digest::of(&[]) }).collect();
            let tree = Tree::new(&manifest);
            Self { pages: tree.pages(&manifest).collect(), manifest, tree, sources: Sources::new(0, 4) }
        }

        /// Looks for the first entry of this page. Returns whether it was found, and the pages that were asked for.
        fn search(
            &mut self,
            page: usize,
            peer: fn(&Self, usize) -> Option<ManifestPage>,
        ) -> (bool, Vec<u32>) {
            let missing = vec![self.manifest[page * PAGE_ENTRIES].handle];
            let mut search =
                self.sources.begin_search(Gap { batch: BatchId(3), root: self.tree.root(), missing });
            let mut asked = Vec::new();
            while let Some(call) = search.next_call() {
                asked.push(call.page);
                if search.take(peer(self, call.page as usize)).is_none() {
                    break;
                }
            }
            let is_found = search.next_call().is_none();
            self.sources.end_search(search);
            (is_found, asked)
        }

        fn honest(&self, page: usize) -> Option<ManifestPage> {
            self.pages.get(page).cloned()
        }

        fn single_entry(&self, index: usize, is_last: bool) -> Option<ManifestPage> {
            Some(ManifestPage { votes: vec![self.manifest[index]], path: self.tree.path(index), is_last })
        }
    }

    #[test]
    fn a_search_goes_on_where_the_last_ended_and_wraps_round() {
        let mut batch = Batch::of_four_pages();
        assert_eq!(batch.search(1, Batch::honest), (true, vec![0, 1]));
        assert_eq!(batch.search(2, Batch::honest), (true, vec![1, 2]));
        assert_eq!(batch.search(1, Batch::honest), (true, vec![2, 3, 0, 1]));
    }

    #[test]
    fn copies_are_asked_for_in_the_order_in_which_the_peer_stores_them() {
        let batch = Batch::of_four_pages();
        let in_order = Vec::from_iter(batch.manifest[..100].iter().map(|vote| vote.handle));
        let missing = in_order.iter().rev().copied().collect();
        let mut search = PageSearch::new(Gap { batch: BatchId(3), root: batch.tree.root(), missing }, 0);
        assert_eq!(search.take(batch.honest(0)).unwrap().handles(), in_order);
    }

    #[test]
    fn a_slow_peer_is_left_after_one_page_and_the_next_goes_on_from_there() {
        let (mut batch, took) = (Batch::of_four_pages(), Duration::from_secs(2));
        let missing = vec![batch.manifest[3 * PAGE_ENTRIES].handle];
        for page in 0..4 {
            let gap = Gap { batch: BatchId(3), root: batch.tree.root(), missing: missing.clone() };
            let mut search = batch.sources.begin_search(gap);
            assert_eq!(search.next_call().unwrap().page, page as u32);
            search.take(batch.honest(page)).unwrap();
            assert!(!search.give_up_if_slow(took / 2));
            assert_eq!(search.give_up_if_slow(took), page < 3);
            batch.sources.end_search(search);
            batch.sources.note(crate::Round { adopted: 0, failed: false, took });
        }
    }

    #[test]
    fn true_but_useless_pages_do_not_keep_a_search_going() {
        let mut batch = Batch::of_four_pages();
        assert_eq!(batch.search(3, |batch, page| batch.single_entry(page, false)), (false, vec![0]));
        assert_eq!(batch.search(3, |batch, _| batch.single_entry(0, true)), (false, vec![0, 0]));
        assert_eq!(batch.search(3, |batch, _| batch.honest(0)), (false, vec![0, 1]));
    }

    #[test]
    fn a_search_that_was_led_past_the_end_starts_again() {
        let mut batch = Batch::of_four_pages();
        for _ in 0..2 {
            assert!(!batch.search(3, |batch, page| batch.honest(page % 3)).0);
        }
        assert_eq!(batch.search(3, Batch::honest), (false, vec![4]));
        assert!(batch.search(3, Batch::honest).0);
    }
}
