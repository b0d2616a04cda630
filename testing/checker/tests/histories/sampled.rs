//! Histories whose fronts recorded only some votes and shares.

use alloy_primitives::{B256, keccak256};
use veilpay_checker::{Entry, Opened, Record, Recorder, Released, Sample, Verdict, Way, check_folder};

use crate::story::*;

const REQUESTS: u64 = 400;

/// The story with many more requests for the net pay, each of which so many key nodes answer once `finalized` is final.
fn sampled(key_nodes: u8, finalized: u64) -> Verdict {
    let mut story = Story::honest();
    let (net, digest) = (story.net, digest_of(story.net));
    for id in (0..REQUESTS).map(|serial| keccak256(serial.to_le_bytes())) {
        story.logs(2).push(request(id, net, false));
        story.add(0, Record::Asked { request: id, reader: WORKER, handles: vec![net], entitled: true });
        for key_node in 0..key_nodes {
            let released = vec![Released { request: id, way: Way::Ledger, block: 2, digests: vec![digest] }];
            story.add(SHARED_MS, Record::Shares { key_node, finalized, tampered: false, released });
        }
        let opened = vec![Opened { value: NET_PAY, digest, key_nodes: vec![0, 1, 2] }];
        story.add(ANSWERED_MS, Record::Answered { request: id, opened });
    }
    verdict_on_one_in(4, story)
}

fn verdict_on_one_in(count: u32, story: Story) -> Verdict {
    let dir = tempfile::tempdir().unwrap();
    let recorder = Recorder::create(dir.path(), "all").unwrap().sampling(Sample::one_in(count).unwrap());
    story.entries.into_iter().for_each(|Entry { at_ms, record }| recorder.record_at(at_ms, record));
    recorder.flush().unwrap();
    check_folder(dir.path()).unwrap()
}

#[test]
fn every_answer_is_checked_and_shares_outside_the_sample_are_not_missed() {
    let verdict = sampled(3, 2);
    assert!(verdict.is_clean() && verdict.checked.plaintexts == REQUESTS + 1, "{verdict}");
    assert!((200..400).contains(&verdict.checked.shares), "about a quarter of 1,200: {verdict}");
}

#[test]
fn early_shares_and_too_few_of_them_are_found_within_the_sample() {
    let in_sample = sampled(3, 2).checked.shares / 3;
    assert_eq!(sampled(3, 1).violations.leaked, in_sample);
    assert_eq!(sampled(2, 2).violations.under_quorum, in_sample);
}

#[test]
fn a_share_on_too_few_votes_is_found_if_and_only_if_its_handles_votes_were_kept() {
    let under_quorum = |count| {
        let mut story = Story::honest();
        remove!(story, Record::Votes { operator: 0, .. });
        // This id is in every sample.
        story.logs(2)[0].topics[1] = B256::ZERO;
        edit!(story, Record::Asked { request, .. } | Record::Answered { request, .. } => *request = B256::ZERO);
        edit!(story, Record::Shares { released, .. } => released[0].request = B256::ZERO);
        verdict_on_one_in(count, story).violations.under_quorum
    };
    let thinnest = 1 << Story::honest().net[0].trailing_zeros();
    assert_eq!([under_quorum(thinnest), under_quorum(2 * thinnest)], [1, 0]);
}
