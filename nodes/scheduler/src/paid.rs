//! Keeps on disk which best-effort programs a quota has paid for. A restart does not read the block that paid again.

use std::{collections::BTreeSet, io};

use veilpay_protocol::{Address, ProgramId};

use crate::{Archive, archive::PAID_FOR};

pub struct PaidPrograms {
    /// Each with the head at the time, which has to be final first.
    unsaved: Vec<(u64, ProgramId, Address)>,
    saved: BTreeSet<ProgramId>,
    /// What an earlier process saved, and this one has yet to take up.
    inherited: Vec<(ProgramId, Address)>,
}

impl PaidPrograms {
    /// A program after `settled` may use covered work that is not read yet, and what paid for it is read again anyway.
    pub fn new(archive: &impl Archive, settled: u64) -> io::Result<Self> {
        let saved = BTreeSet::from_iter(PAID_FOR.keys(archive)?);
        let inherited =
            saved.iter().filter(|id| id.block <= settled).map(|&id| Ok((id, PAID_FOR.require(archive, id)?)));
        Ok(Self { unsaved: Vec::new(), inherited: inherited.collect::<io::Result<_>>()?, saved })
    }

    /// In ledger order.
    pub fn take_inherited(&mut self) -> Vec<(ProgramId, Address)> {
        std::mem::take(&mut self.inherited)
    }

    pub fn note(&mut self, head: u64, id: ProgramId, sponsor: Address) {
        self.unsaved.push((head, id, sponsor));
    }

    pub fn revert(&mut self, block: u64) {
        self.unsaved.retain(|&(head, ..)| head < block);
    }

    pub fn finalize(&mut self, archive: &mut impl Archive, block: u64) {
        for (_, id, sponsor) in self.unsaved.extract_if(.., |(head, ..)| *head <= block) {
            if self.saved.insert(id) {
                PAID_FOR.put(archive, id, &sponsor);
            }
        }
    }

    /// All best-effort work of this block is done.
    pub fn forget(&mut self, archive: &mut impl Archive, block: u64) {
        self.unsaved.retain(|(_, id, _)| id.block != block);
        let of_block = ProgramId { block, index: 0 }..=ProgramId { block, index: u32::MAX };
        self.saved.extract_if(of_block, |_| true).for_each(|id| PAID_FOR.remove(archive, id));
    }
}
