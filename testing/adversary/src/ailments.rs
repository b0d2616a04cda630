//! What overlapping faults add up to. Each lasts until its own end, whatever begins or ends meanwhile.

use veilpay_scenario::FaultKind;

use crate::conduct::Conduct;

/// The faults that one node has now, with repeats.
#[derive(Clone, Debug, Default)]
pub struct Ailments(Vec<FaultKind>);

impl Ailments {
    pub fn begin(&mut self, kind: FaultKind) {
        self.0.push(kind);
    }

    pub fn end(&mut self, kind: FaultKind) {
        if let Some(position) = self.0.iter().position(|&other| other == kind) {
            self.0.swap_remove(position);
        }
    }

    pub fn has(&self, kind: FaultKind) -> bool {
        self.0.contains(&kind)
    }

    pub fn is_down(&self) -> bool {
        [FaultKind::Kill, FaultKind::Wipe, FaultKind::Rewind].into_iter().any(|kind| self.has(kind))
    }

    pub fn is_paused(&self) -> bool {
        self.has(FaultKind::Pause) && !self.is_down()
    }

    /// Sets how the node's proxies make it appear.
    pub fn shape(&self, conduct: &mut Conduct) {
        conduct.lie = self.has(FaultKind::Lie);
        conduct.equivocate = self.has(FaultKind::Equivocate);
        conduct.withhold = self.has(FaultKind::Withhold) || self.has(FaultKind::Pester);
        conduct.stall = self.has(FaultKind::Stall) && !self.is_down() && !self.is_paused();
        conduct.pester = self.has(FaultKind::Pester) && self.can_call();
        conduct.slow = self.has(FaultKind::Slow);
        conduct.late = self.has(FaultKind::Late);
        conduct.cut = self.has(FaultKind::Cut);
        conduct.freeze = self.has(FaultKind::Freeze);
    }

    /// Whether the node's calls reach its peers.
    pub fn can_call(&self) -> bool {
        !self.is_down() && !self.is_paused() && !self.has(FaultKind::Cut)
    }
}

#[cfg(test)]
mod tests {
    use FaultKind::{Kill, Lie, Pause, Wipe};

    use super::*;

    #[test]
    fn a_node_stays_down_until_its_last_crash_ends() {
        let mut ailments = Ailments::default();
        [Kill, Kill, Wipe].into_iter().for_each(|kind| ailments.begin(kind));
        for kind in [Kill, Wipe, Kill] {
            assert!(ailments.is_down());
            ailments.end(kind);
        }
        assert!(!ailments.is_down());
    }

    #[test]
    fn a_node_that_is_restarted_keeps_its_other_faults() {
        let mut ailments = Ailments::default();
        [Lie, Pause, Kill].into_iter().for_each(|kind| ailments.begin(kind));
        assert!(!ailments.is_paused());
        ailments.end(Kill);
        assert!(ailments.is_paused() && ailments.has(Lie));
    }
}
