//! Every finalized handle gets exactly one accepted ciphertext, and only from a quorum.

use alloy_primitives::B256;
use alloy_primitives::map::{B256Set, HashMap};

use super::Coverage;
use crate::certificate::{certificates, checkpoint_root};
use crate::{Gap, History, Verdict, Violation, list};

pub fn check(history: &History, coverage: &Coverage, verdict: &mut Verdict) {
    if history.ledger.part.is_first() {
        signers(history, verdict);
    }
    let mut accepted = Accepted::new(history);
    accepted.by_checkpoints(verdict);
    accepted.by_votes(verdict);
    accepted.all_resolved(verdict);
    accepted.by_key_nodes(coverage, verdict);
    accepted.by_clients(verdict);
    accepted.dissent(verdict);
}

/// The contract counts signatures too, but the contract is on trial here.
fn signers(history: &History, verdict: &mut Verdict) {
    let (setup, roots) = (&history.ledger.setup, &history.ledger.roots);
    let quorum = usize::from(setup.operator_quorum);
    let mut most = HashMap::<_, usize>::default();
    for one in history.certificates.iter().filter_map(|call| certificates(call, &history.ledger)).flatten() {
        let signers = most.entry((one.batch, one.root)).or_default();
        *signers = one.signers.max(*signers);
    }
    let mut unseen = 0;
    for (&batch, &root) in roots {
        match most.get(&(batch, root)) {
            Some(&signers) if signers < history.ledger.operators_at(batch).1 => verdict
                .found(Violation::UnderQuorum, || {
                    format!("batch {batch}'s checkpoint was recorded on {signers} operators' signatures")
                }),
            Some(_) => {}
            None => unseen += 1,
        }
    }
    verdict.skipped(unseen, Gap::UnknownSigners);
    for (batch, ballot) in &history.endorsements {
        let mut certified =
            ballot.0.iter().filter(|(_, by)| by.nodes().len() >= quorum).map(|(root, _)| root);
        if let Some(one) = roots.get(batch).or_else(|| certified.next())
            && let Some(other) = certified.find(|other| *other != one)
        {
            verdict.found(Violation::Changed, || format!("batch {batch} has quorums for {one} and {other}"));
        }
    }
}

/// The digest that each finalized handle was accepted with, by position.
struct Accepted<'a> {
    history: &'a History,
    quorum: usize,
    digests: Vec<Option<(B256, &'static str)>>,
    /// The batches whose recorded checkpoint covers each handle. Nearly always there is just one.
    first_checkpoint: Vec<Option<u64>>,
    later_checkpoints: HashMap<u32, Vec<u64>>,
    changed: B256Set,
}

impl<'a> Accepted<'a> {
    fn new(history: &'a History) -> Self {
        let count = history.ledger.handles.len();
        Self {
            history,
            quorum: history.ledger.setup.operator_quorum.into(),
            digests: vec![None; count],
            first_checkpoint: vec![None; count],
            later_checkpoints: HashMap::default(),
            changed: B256Set::default(),
        }
    }

    fn accept(&mut self, handle: B256, digest: B256, by: &'static str, verdict: &mut Verdict) {
        let Some(&position) = self.history.ledger.positions.get(&handle) else { return };
        let (first, first_by) = *self.digests[position as usize].get_or_insert((digest, by));
        if first != digest && self.changed.insert(handle) {
            verdict
                .found(Violation::Changed, || format!("{handle} is {first} to {first_by}, {digest} to {by}"));
        }
    }

    fn by_checkpoints(&mut self, verdict: &mut Verdict) {
        let (ledger, manifests) = (&self.history.ledger, &self.history.manifests);
        let mut unopened = 0;
        for (&batch, &root) in &ledger.roots {
            let Some(emitted) = ledger.emitted.get(&batch) else {
                if ledger.part.is_first() {
                    let text = || format!("batch {batch} has a checkpoint but no operations");
                    verdict.found(Violation::Lost, text);
                }
                continue;
            };
            for &position in &emitted.positions {
                if *self.first_checkpoint[position as usize].get_or_insert(batch) != batch {
                    self.later_checkpoints.entry(position).or_default().push(batch);
                }
            }
            let Some(all) = &emitted.all else {
                let early = || manifests.get(&batch).map(|manifest| emitted.excerpt(manifest));
                let digests = self.history.excerpts.get(&batch).cloned().or_else(early).unwrap_or_default();
                for (&position, digest) in emitted.positions.iter().zip(digests) {
                    self.accept(ledger.handles[position as usize], digest, "a checkpoint", verdict);
                }
                continue;
            };
            let handles = all.iter().copied();
            let voted = || handles.clone().map(|handle| self.voted(handle)).collect::<Option<Vec<_>>>();
            let Some(digests) = manifests.get(&batch).cloned().or_else(voted) else {
                unopened += 1;
                continue;
            };
            let pairs = handles.zip(digests.iter().copied());
            if digests.len() == all.len() && checkpoint_root(pairs.clone()) == Some(root) {
                pairs.for_each(|(handle, digest)| self.accept(handle, digest, "a checkpoint", verdict));
            } else {
                let text =
                    || format!("batch {batch}'s checkpoint is not the root of what operators computed");
                verdict.found(Violation::Changed, text);
            }
        }
        verdict.skipped(unopened, Gap::UnopenedCheckpoint);
    }

    /// The digest that a quorum voted for.
    fn voted(&self, handle: B256) -> Option<B256> {
        let ballot = self.history.votes.get(&handle)?;
        ballot
            .0
            .iter()
            .find(|(_, voters)| self.are_a_quorum(handle, voters.nodes()))
            .map(|&(digest, _)| digest)
    }

    fn are_a_quorum(&self, handle: B256, voters: impl Iterator<Item = u8>) -> bool {
        self.history.ledger.operators_together(handle, voters) >= self.quorum
    }

    fn by_votes(&mut self, verdict: &mut Verdict) {
        for (&handle, ballot) in &self.history.votes {
            for (digest, voters) in &ballot.0 {
                verdict.checked.votes += voters.nodes().len() as u64;
                if self.are_a_quorum(handle, voters.nodes()) {
                    self.accept(handle, *digest, "a quorum of votes", verdict);
                }
            }
        }
    }

    /// Runs before the digests of key nodes and clients are taken in, since their word accepts nothing.
    fn all_resolved(&self, verdict: &mut Verdict) {
        let ledger = &self.history.ledger;
        let mut counted = vec![false; ledger.handles.len()];
        let last_batch = self.history.drained_through.map_or(u64::MAX, |block| 2 * block + 1);
        for (batch, emitted) in ledger.emitted.range(..=last_batch) {
            for position in emitted.positions.iter().map(|&position| position as usize) {
                let resolved = self.first_checkpoint[position].is_some() || self.digests[position].is_some();
                if resolved || std::mem::replace(&mut counted[position], true) {
                    continue;
                }
                if !self.history.ended.can_accept {
                    verdict.delayed += 1;
                } else {
                    let text = || format!("{} of batch {batch} was never accepted", ledger.handles[position]);
                    verdict.found(Violation::Unresolved, text);
                }
            }
        }
    }

    fn by_key_nodes(&mut self, coverage: &Coverage, verdict: &mut Verdict) {
        let history = self.history;
        for (id, release) in &history.releases {
            let Some(handles) = history.handles_of(id) else { continue };
            let name = list::name_of(handles);
            for (digests, at_ms, key_node) in &release.digests {
                let on_list = name.map(|name| (name, list::digest_of(name, digests)));
                for (&handle, &digest) in handles.iter().zip(digests) {
                    self.accept(handle, digest, "a key node", verdict);
                    if !name.iter().chain([&handle]).all(|voted| history.sample.has(voted)) {
                        continue;
                    }
                    let by_ms = at_ms + coverage.slack_ms;
                    let together = |(voted, digest)| {
                        let voters =
                            history.votes.get(&voted).into_iter().flat_map(|it| it.nodes_by(digest, by_ms));
                        history.ledger.operators_together(handle, voters)
                    };
                    let votes = together((handle, digest)).max(on_list.map_or(0, together));
                    let has_quorum = |seen: usize| seen + coverage.unwatched_operators >= self.quorum;
                    if has_quorum(votes) || self.endorsers(handle, by_ms).any(|(seen, _)| has_quorum(seen)) {
                        continue;
                    }
                    if self.endorsers(handle, by_ms).any(|(seen, unseen)| has_quorum(seen + unseen)) {
                        verdict.skipped(1, Gap::OlderCheckpoint);
                    } else {
                        verdict.found(Violation::UnderQuorum, || {
                            format!("key node {key_node} gave a share of {handle} on {votes} votes and no checkpoint")
                        });
                    }
                }
            }
        }
    }

    /// For each checkpoint over this handle: how many operators were seen to endorse it by then, and how many
    /// others could have done so before their fronts were put up.
    fn endorsers(&self, handle: B256, by_ms: u64) -> impl Iterator<Item = (usize, usize)> {
        let history = self.history;
        let position = history.ledger.positions.get(&handle);
        let first = position.and_then(|&position| self.first_checkpoint[position as usize].as_ref());
        let later = position.and_then(|position| self.later_checkpoints.get(position)).into_iter().flatten();
        first.into_iter().chain(later).map(move |batch| {
            // An operator gathers even its own endorsement by its public address, and so through its front.
            let ballot = history.endorsements.get(batch).into_iter();
            let seen: Vec<u8> =
                ballot.flat_map(|ballot| ballot.nodes_by(history.ledger.roots[batch], by_ms)).collect();
            let is_unseen = |&(operator, &head): &(&u8, &u64)| batch / 2 <= head && !seen.contains(operator);
            (
                history.ledger.operators_together(handle, seen.iter().copied()),
                history.joined.iter().filter(is_unseen).count(),
            )
        })
    }

    fn by_clients(&mut self, verdict: &mut Verdict) {
        let history = self.history;
        for (_, id, opened) in &history.answers {
            let handles = history.asked.get(id).into_iter().flat_map(|ask| &ask.handles);
            for (&handle, opened) in handles.zip(opened) {
                self.accept(handle, opened.digest, "a client", verdict);
            }
        }
    }

    fn dissent(&self, verdict: &mut Verdict) {
        for (handle, ballot) in &self.history.votes {
            let position = self.history.ledger.positions.get(handle);
            let Some((accepted, _)) = position.and_then(|&at| self.digests[at as usize]) else { continue };
            for (_, voters) in ballot.0.iter().filter(|(digest, _)| *digest != accepted) {
                voters.nodes().for_each(|operator| *verdict.dissent.entry(operator).or_default() += 1);
            }
        }
    }
}
