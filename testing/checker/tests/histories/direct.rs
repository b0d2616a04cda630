//! The honest story told anew, with a read that skips the ledger, and then doctored.
//!
//! Block 1 grants the net pay to the reader for ever, and block 2 the salary. The reader asks for both.

use alloy_primitives::{Address, B256};
use veilpay_checker::{DirectRequest, Log, Opened, Record, Released, Way};
use veilpay_protocol::abi::Executor;
use veilpay_protocol::permit::Permit;
use veilpay_protocol::{Digest, Handle, Identity, Read, Vote};

use crate::story::*;

const OTHER: B256 = B256::repeat_byte(0x77);
const LEAK: [(&str, u64); 1] = [("leaked", 1)];

fn reader() -> Identity {
    Identity::from_secret(&[0x42; 32]).unwrap()
}

const EXPIRES_AT: u64 = 3000;

fn signed_by(signer: &Identity, story: &Story) -> DirectRequest {
    let (reader, handles) = (reader().address(), vec![story.net, story.salary]);
    let (session_key, app, expires_at, gateways) = (OTHER, Address::ZERO, EXPIRES_AT, B256::repeat_byte(1));
    let (block_number, block_hash) = (1, B256::repeat_byte(2));
    let permit = Permit { account: reader, session_key, app, expires_at, block_number, block_hash, gateways };
    let id = Read::new(handles.iter().copied().map(Handle).collect()).id(permit.id(&network()));
    let signature = permit.sign(&network(), signer).signature.0.into();
    DirectRequest {
        id,
        reader,
        handles,
        is_folded: true,
        session_key,
        app,
        expires_at,
        block_number,
        block_hash,
        gateways,
        signature,
    }
}

fn honest() -> Story {
    let mut story = Story::honest();
    let shown = signed_by(&reader(), &story);
    let (request, reader, handles) = (shown.id, shown.reader, shown.handles.clone());
    remove!(story, Record::Asked { .. } | Record::Answered { .. });
    story.logs(1).push(grant_forever(vec![OTHER, handles[0]], reader));
    *story.logs(2) = vec![grant_forever(vec![handles[1]], reader)];

    let digests: Vec<_> = handles.iter().copied().map(digest_of).collect();
    edit!(story, Record::Votes { votes, .. } => votes.push((handles[1], digests[1])));
    let answer = Released { request, way: Way::Direct, block: 2, digests: digests.clone() };
    edit!(story, Record::Shares { released, .. } => released[0] = answer.clone());
    let open = |(value, digest)| Opened { value, digest, key_nodes: vec![0, 1, 2] };
    let opened = [NET_PAY, 5000].into_iter().zip(digests).map(open).collect();
    story.add(0, Record::Asked { request, reader, handles, entitled: false });
    story.add(SHARED_MS, Record::Direct(shown));
    story.add(ANSWERED_MS, Record::Answered { request, opened });
    story
}

fn revocable(handle: B256) -> Log {
    log(EXECUTOR, &Executor::Granted { handle, account: reader().address(), grantor: APP, readOnly: true })
}

/// Leaves only the key nodes' part, so that what the client got cannot be what is reported.
fn without_client(mut story: Story) -> Story {
    remove!(story, Record::Asked { .. } | Record::Answered { .. });
    story
}

#[test]
fn an_honest_direct_read_is_clean_and_wholly_checked() {
    let verdict = honest().verdict();
    assert!(verdict.is_clean() && verdict.not_checked.is_empty(), "{verdict}");
    assert_eq!(
        (verdict.checked.direct_requests, verdict.checked.plaintexts, verdict.checked.shares),
        (1, 2, 6)
    );
}

#[test]
fn one_handle_that_has_any_right_but_a_permanent_grant_to_the_reader_makes_a_leak() {
    let salary = honest().salary;
    let mut look_alike = grant_forever(vec![salary], reader().address());
    look_alike.address = APP;
    let public = log(EXECUTOR, &Executor::MadePublic { handle: salary });
    for right in [revocable(salary), public, grant_forever(vec![salary], Address::ZERO), look_alike] {
        let mut story = without_client(honest());
        *story.logs(2) = vec![right];
        assert_eq!(story.violations(), LEAK);
    }
}

#[test]
fn a_grant_that_only_an_abandoned_fork_held_makes_a_leak_even_if_it_is_made_again_later() {
    let mut story = without_client(honest());
    let grant = story.logs(2).remove(0);
    edit!(story, Record::Shares { finalized, .. } => *finalized = 3);
    assert_eq!(story.violations(), LEAK);
    story.logs(3).push(grant);
    assert_eq!(story.violations(), LEAK);
    edit!(story, Record::Shares { released, .. } => released[0].block = 3);
    assert_eq!(story.violations(), []);
}

#[test]
fn one_share_a_block_before_the_newest_grant_is_final_is_a_leak_whichever_block_it_names() {
    for block in [1, 2] {
        let mut story = honest();
        edit!(story, Record::Shares { key_node: 1, finalized, released, .. } => (*finalized, released[0].block) = (1, block));
        assert_eq!(story.violations(), LEAK);
    }
}

#[test]
fn an_answer_may_name_any_block_from_its_grants_to_the_final_one_and_no_other() {
    let naming = |block, when_final| {
        let mut story = honest();
        edit!(story, Record::Shares { key_node: 1, finalized, released, .. } => (*finalized, released[0].block) = (when_final, block));
        story.verdict().violations.leaked
    };
    assert_eq!([naming(1, 3), naming(2, 3), naming(3, 3), naming(3, 2), naming(9, 3)], [1, 0, 0, 1, 1]);
}

#[test]
fn an_answer_under_a_strangers_signature_is_a_leak_even_beside_the_readers_own() {
    let mut story = honest();
    story.add(SHARED_MS, Record::Direct(signed_by(&operator(0), &story)));
    assert_eq!(story.violations(), LEAK);
}

#[test]
fn a_share_that_leaves_after_its_permit_has_expired_is_a_leak() {
    let mut story = honest();
    let (request, digests) =
        (signed_by(&reader(), &story).id, [story.net, story.salary].map(digest_of).into());
    let released = vec![Released { request, way: Way::Direct, block: 2, digests }];
    let shares = Record::Shares { key_node: 0, finalized: 2, tampered: false, released };
    story.add(EXPIRES_AT * 1000, shares.clone());
    assert_eq!(story.violations(), []);
    story.add((EXPIRES_AT + 100) * 1000, shares);
    assert_eq!(story.violations(), LEAK);
}

#[test]
fn votes_on_the_whole_list_count_only_as_a_quorum_for_those_very_ciphertexts() {
    let violations = |voters: u8, salary: B256| {
        let mut story = honest();
        let digests = [digest_of(story.net), salary].map(Digest);
        let vote = Vote::on_list(&[story.net, story.salary].map(Handle), &digests);
        edit!(story, Record::Votes { votes, .. } => votes.truncate(1));
        for operator in 0..voters {
            story.add(VOTED_MS, Record::Votes { operator, votes: vec![(vote.handle.0, vote.digest.0)] });
        }
        story.violations()
    };
    let salary = digest_of(honest().salary);
    assert_eq!(violations(3, salary), []);
    assert_eq!([violations(2, salary), violations(3, OTHER)], [[("under_quorum", 1)]; 2]);
}

#[test]
fn the_readers_signature_covers_no_other_session_key_app_expiry_gateways_or_fold() {
    let changes: [fn(&mut DirectRequest); 5] = [
        |it| it.session_key = B256::ZERO,
        |it| it.app = APP,
        |it| it.expires_at += 1,
        |it| it.gateways = B256::ZERO,
        |it| it.is_folded = false,
    ];
    for change in changes {
        let mut story = honest();
        edit!(story, Record::Direct(request) => change(request));
        assert_eq!(story.violations(), LEAK);
    }
}

#[test]
fn a_direct_answer_without_a_permit_is_a_leak() {
    let mut story = honest();
    remove!(story, Record::Direct(_));
    assert_eq!(story.violations(), LEAK);
}

#[test]
fn permanent_grants_allow_no_answer_to_a_bare_id() {
    let mut story = honest();
    edit!(story, Record::Shares { key_node: 0, released, .. } => released[0].way = Way::Ledger);
    assert_eq!(story.violations(), LEAK);
}

#[test]
fn without_fronts_plaintext_on_a_revocable_grant_and_no_request_is_still_a_leak() {
    let mut story = honest();
    remove!(story, Record::Watching { .. } | Record::Shares { .. } | Record::Direct(_));
    assert_eq!(story.violations(), []);
    *story.logs(2) = vec![revocable(story.salary)];
    assert_eq!(story.violations(), LEAK);
}

#[test]
fn the_values_of_a_direct_read_may_not_be_signed_for_all_to_see() {
    let mut story = honest();
    let request = signed_by(&reader(), &story).id;
    story.add(ANSWERED_MS, signed(request, &[(story.net, NET_PAY), (story.salary, 5000)]));
    assert_eq!(story.violations(), LEAK);
}

#[test]
fn a_direct_read_needs_the_right_plaintext_and_ciphertext_and_both_quorums() {
    let [mut wrong, mut changed, mut few_votes, mut few_shares] = [(); 4].map(|()| honest());
    edit!(wrong, Record::Answered { opened, .. } => opened[1].value += 1);
    edit!(changed, Record::Shares { key_node: 1, released, .. } => released[0].digests[1] = OTHER);
    edit!(few_votes, Record::Votes { operator: 2, votes } => votes.truncate(1));
    edit!(few_shares, Record::Shares { key_node: 2, tampered, .. } => *tampered = true);
    assert_eq!(wrong.violations(), [("wrong", 1)]);
    assert_eq!(changed.violations(), [("under_quorum", 1), ("changed", 1)]);
    assert_eq!([few_votes.violations(), few_shares.violations()], [[("under_quorum", 1)]; 2]);
}

#[test]
fn a_read_that_permanent_grants_allow_is_owed_its_answer_whatever_the_client_expects() {
    let mut story = honest();
    remove!(story, Record::Answered { .. });
    assert_eq!(story.violations(), [("unanswered", 1)]);
}
