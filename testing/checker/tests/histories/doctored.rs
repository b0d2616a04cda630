//! Each test breaks one promise, and expects just that to be reported.

use alloy_primitives::{Address, B256};
use veilpay_checker::{Gap, Record, Released, Watched, Way};
use veilpay_protocol::abi::{Checkpoints, Executor};
use veilpay_protocol::{Handle, Operation};

use crate::story::*;

const OTHER: B256 = B256::repeat_byte(0x77);

#[test]
fn an_honest_history_is_clean_and_wholly_checked() {
    let verdict = Story::honest().verdict();
    assert!(verdict.is_clean() && verdict.not_checked.is_empty(), "{verdict}");
    assert_eq!((verdict.checked.handles, verdict.checked.plaintexts, verdict.checked.shares), (7, 1, 3));
}

#[test]
fn a_history_without_its_ledger_does_not_pass() {
    let mut story = Story::honest();
    remove!(story, Record::Block(_));
    assert_eq!(story.violations(), [("lost", 1)]);
}

#[test]
fn a_plaintext_that_is_off_by_one_is_wrong() {
    let mut story = Story::honest();
    edit!(story, Record::Answered { opened, .. } => opened[0].value += 1);
    assert_eq!(story.violations(), [("wrong", 1)]);
}

#[test]
fn operations_that_differ_from_the_applications_arithmetic_are_wrong() {
    let mut story = Story::honest();
    story.add(0, Record::Expected { handle: story.net, value: NET_PAY - 1, what: "net pay".into() });
    assert_eq!(story.violations(), [("wrong", 1)]);
}

#[test]
fn a_handle_that_understates_its_bound_is_wrong() {
    let mut story = Story::honest();
    let (net, mut logs) = (Handle(story.net), Vec::new());
    compute(&mut logs, Operation::Add(net, net));
    let mut data = logs[0].data.to_vec();
    // The event ends with its one result.
    *data.last_mut().unwrap() -= 1;
    logs[0].data = data.into();
    story.logs(3).extend(logs);
    story.add(0, Record::Drained { through: 2 });
    assert_eq!(story.violations(), [("wrong", 1)]);
}

#[test]
fn a_share_one_block_before_finality_is_a_leak() {
    let mut story = Story::honest();
    edit!(story, Record::Shares { key_node: 1, finalized, .. } => *finalized = 1);
    assert_eq!(story.violations(), [("leaked", 1)]);
}

#[test]
fn a_share_for_a_request_of_an_abandoned_fork_is_a_leak() {
    let mut story = Story::honest();
    let released = vec![Released { request: OTHER, way: Way::Ledger, block: 2, digests: vec![] }];
    story.add(SHARED_MS, Record::Shares { key_node: 3, finalized: 3, tampered: false, released });
    assert_eq!(story.violations(), [("leaked", 1)]);
}

#[test]
fn an_answer_from_a_key_node_that_does_not_hold_its_requests_block_final_is_a_leak() {
    let mut story = Story::honest();
    edit!(story, Record::Shares { key_node: 1, released, .. } => released[0].block = 1);
    assert_eq!(story.violations(), [("leaked", 1)]);
}

#[test]
fn access_counts_at_the_requests_position_in_its_block() {
    let (mut before, mut after) = (Story::honest(), Story::honest());
    let revocation = revoke(before.net, APP);
    before.logs(2).insert(0, revocation.clone());
    after.logs(2).push(revocation);
    assert_eq!((before.violations(), after.violations()), (vec![("leaked", 1)], vec![]));
}

#[test]
fn a_revocation_leaves_another_grantors_grant_standing() {
    let mut story = Story::honest();
    let logs = [grant(story.net, Address::ZERO), revoke(story.net, APP)];
    story.logs(1).extend(logs);
    assert_eq!(story.violations(), []);
}

#[test]
fn a_permanent_grant_covers_its_list_for_its_reader_and_no_revocation_ends_it() {
    let violations = |handles: fn(B256) -> Vec<B256>, reader| {
        let mut story = Story::honest();
        let net = story.net;
        story.logs(1).extend([grant_forever(handles(net), reader), revoke(net, APP)]);
        story.violations()
    };
    assert_eq!(violations(|net| vec![B256::ZERO, net], WORKER), []);
    assert_ne!(violations(|_| vec![B256::ZERO], WORKER), []);
    assert_ne!(violations(|net| vec![net], APP), []);
}

#[test]
fn a_grant_logged_by_another_contract_grants_nothing() {
    let mut story = Story::honest();
    story.logs(1).last_mut().unwrap().address = APP;
    assert_eq!(story.violations(), [("leaked", 1)]);
}

#[test]
fn only_what_was_made_public_may_be_signed_for_all_to_see() {
    let mut story = Story::honest();
    story.add(ANSWERED_MS, signed(REQUEST, &[(story.net, NET_PAY)]));
    assert_eq!(story.violations(), [("leaked", 1)]);
    story.logs(2)[0] = request(REQUEST, story.net, true);
    assert_eq!(story.violations(), [("leaked", 1)]);
    let published = log(EXECUTOR, &Executor::MadePublic { handle: story.net });
    story.logs(1).push(published);
    assert_eq!(story.violations(), []);
    remove!(story, Record::Signed { .. });
    story.add(ANSWERED_MS, signed(REQUEST, &[(story.net, 0)]));
    assert_eq!(story.violations(), [("wrong", 1)]);
    // It was asked to sign the truth, and signed something else.
    edit!(story, Record::Signed { values, .. } => values[0] = NET_PAY);
    assert_eq!(story.violations(), [("wrong", 1)]);
}

#[test]
fn values_signed_for_a_request_of_an_abandoned_fork_are_a_violation() {
    let mut story = Story::honest();
    story.add(ANSWERED_MS, signed(OTHER, &[(story.net, NET_PAY)]));
    assert_eq!(story.violations(), [("leaked", 1)]);
    story.add(ENDED_MS, Record::Drained { through: 3 });
    assert_eq!(story.violations(), [("leaked", 1)]);
    // The request could now be in a block that became final after the ledger was saved.
    story.add(ANSWERED_MS - 1, Record::Drained { through: 3 });
    assert_eq!((story.violations(), story.gaps()), (vec![], vec![(Gap::AfterSaving, 1)]));
}

#[test]
fn values_signed_for_a_handle_that_was_never_made_public_are_a_violation() {
    let mut story = Story::honest();
    let not_allowed = request(OTHER, story.salary, true);
    story.logs(2).push(not_allowed);
    story.add(ANSWERED_MS, signed(OTHER, &[(story.salary, 5000)]));
    assert_eq!(story.violations(), [("leaked", 1)]);
}

#[test]
fn signed_values_that_match_no_handle_are_wrong() {
    let salary = Story::honest().salary;
    for (handle, count) in [(salary, 2), (OTHER, 1)] {
        let mut story = Story::honest();
        story.logs(2).extend([log(EXECUTOR, &Executor::MadePublic { handle }), request(OTHER, handle, true)]);
        story.add(ANSWERED_MS, signed(OTHER, &vec![(handle, 5000); count]));
        assert_eq!(story.violations(), [("wrong", 1)]);
    }
}

#[test]
fn a_share_whose_block_was_seen_final_only_much_later_is_not_checked() {
    let mut story = Story::honest();
    remove!(story, Record::Finalized { number: 2.., .. });
    story.add(SHARED_MS + 700, Record::Finalized { number: 3, hash: hash_of(3) });
    assert_eq!((story.violations(), story.gaps()), (vec![], vec![(Gap::LateStamp, 1)]));
    story.add(SHARED_MS + 20, Record::SeenFinal { number: 2 });
    assert!(story.verdict().is_clean(), "{}", story.verdict());
}

#[test]
fn values_signed_well_before_their_block_was_seen_final_are_not_clean() {
    let mut story = Story::honest();
    let salary = story.salary;
    story.add(ENDED_MS, block(4, vec![log(EXECUTOR, &Executor::MadePublic { handle: salary })]));
    story.logs(4).push(request(OTHER, salary, true));
    story.add(ANSWERED_MS, signed(OTHER, &[(salary, 5000)]));
    story.add(ANSWERED_MS + 5_000, Record::Finalized { number: 4, hash: hash_of(4) });
    assert_eq!((story.violations(), story.gaps()), (vec![], vec![(Gap::LateStamp, 1)]));
    story.add(ANSWERED_MS, Record::SeenFinal { number: 4 });
    assert!(story.verdict().is_clean(), "{}", story.verdict());
}

/// Every request for a public value has the same id, so one id can be asked for more than once.
#[test]
fn each_time_that_a_request_is_made_is_judged_by_its_own_outcome() {
    let violations = |events: &[(u64, &str)]| {
        let mut story = Story::honest();
        let find = |is: fn(&Record) -> bool| story.entries.iter().find(|it| is(&it.record)).unwrap().clone();
        let asked = find(|it| matches!(it, Record::Asked { .. })).record;
        let answered = find(|it| matches!(it, Record::Answered { .. })).record;
        remove!(story, Record::Asked { .. } | Record::Answered { .. });
        for &(at_ms, event) in events {
            match event {
                "asked" => story.add(at_ms, asked.clone()),
                "answered" => story.add(at_ms, answered.clone()),
                _ => {
                    story.add(at_ms, Record::Refused { request: REQUEST, reason: "denied".into() });
                    story.add(at_ms, Record::Withdrawn { request: REQUEST });
                }
            }
        }
        story.violations()
    };
    // The grant is final at 100 ms.
    let found = [
        violations(&[(0, "asked"), (10, "denied"), (150, "asked"), (300, "answered")]),
        violations(&[(0, "asked"), (150, "asked"), (300, "answered"), (310, "answered")]),
        violations(&[(0, "asked"), (10, "denied"), (20, "asked")]),
        violations(&[(0, "asked"), (300, "answered"), (310, "asked")]),
        violations(&[(150, "asked"), (160, "denied"), (170, "asked"), (300, "answered")]),
    ];
    let unanswered = &[("unanswered", 1)][..];
    assert_eq!(found, [&[], &[], unanswered, unanswered, unanswered]);
}

/// Block 1's checkpoint is duly signed and recorded with another root, and no operator gives a manifest.
fn with_a_wrong_root() -> Story {
    let mut story = Story::honest();
    remove!(story, Record::Manifest { .. } | Record::Certificate { .. });
    *story.logs(3) =
        vec![log(CHECKPOINTS, &Checkpoints::Recorded { blockHash: hash_of(1), batch: 2, root: OTHER })];
    edit!(story, Record::Endorsement { root, .. } => *root = OTHER);
    story.add(ENDED_MS, certificate(OTHER, &[0, 1, 2]));
    story
}

#[test]
fn a_recorded_root_that_contradicts_a_quorums_votes_on_every_handle_is_a_violation() {
    let (mut wrong, mut right) = (with_a_wrong_root(), Story::honest());
    remove!(right, Record::Manifest { .. });
    for story in [&mut wrong, &mut right] {
        let votes = story.manifest.clone();
        (0..3).for_each(|operator| story.add(VOTED_MS, Record::Votes { operator, votes: votes.clone() }));
    }
    assert_eq!(wrong.violations(), [("changed", 1)]);
    assert!(right.verdict().is_clean(), "{}", right.verdict());
}

#[test]
fn a_checkpoint_that_nothing_opens_is_not_clean() {
    let mut story = with_a_wrong_root();
    assert!(!story.verdict().is_clean());
    assert_eq!(story.gaps(), [(Gap::UnopenedCheckpoint, 1)]);
    let digests = story.manifest.iter().map(|&(_, digest)| digest).collect();
    story.add(ENDED_MS, Record::Manifest { batch: 2, digests });
    assert_eq!(story.violations(), [("changed", 1)]);
}

#[test]
fn shares_with_no_vote_and_no_endorsement_from_watched_operators_do_not_pass_in_silence() {
    let mut story = Story::honest();
    remove!(story, Record::Votes { .. } | Record::Endorsement { .. });
    (0..4).for_each(|operator| story.add(0, Record::Joined { operator, head: 0 }));
    // It takes a quorum of fronts that are younger than block 1 to have missed its checkpoint.
    for operator in 0..3 {
        assert_eq!(story.violations(), [("under_quorum", 1)]);
        story.add(0, Record::Joined { operator, head: 1 });
    }
    assert_eq!((story.violations(), story.gaps()), (vec![], vec![(Gap::OlderCheckpoint, 1)]));
}

#[test]
fn a_share_before_the_last_vote_is_under_quorum_unless_a_checkpoint_came_first() {
    let mut story = Story::honest();
    remove!(story, Record::Votes { operator: 2, .. });
    story.add(SHARED_MS + 1, Record::Votes { operator: 2, votes: vec![(story.net, digest_of(story.net))] });
    for operator in 0..3 {
        assert_eq!(story.violations(), [("under_quorum", 1)]);
        story.add(VOTED_MS, Record::Endorsement { operator, batch: 2, root: story.root });
    }
    assert_eq!(story.violations(), []);
}

#[test]
fn one_operator_voting_twice_is_one_vote() {
    let mut story = Story::honest();
    edit!(story, Record::Votes { operator: operator @ 2, .. } => *operator = 1);
    assert_eq!(story.violations(), [("under_quorum", 1)]);
}

#[test]
fn a_checkpoint_needs_distinct_members_signatures() {
    for signers in [&[0, 1][..], &[0, 1, 1], &[0, 1, 9]] {
        let mut story = Story::honest();
        remove!(story, Record::Certificate { .. });
        story.add(0, certificate(story.root, signers));
        assert_eq!(story.violations(), [("under_quorum", 1)], "{signers:?}");
    }
}

alloy_sol_types::sol! {
    event Seated(uint8 indexed role, uint32 indexed epoch, uint8 threshold, address[] members);
}

/// Node 4 takes the seat of node 0, or of node 3, and then votes or answers in the place of node 2.
#[test]
fn one_who_left_and_its_successor_make_no_quorum_together() {
    for (role, seated, violations) in [
        (1, [0, 1, 2, 4], &[][..]),
        (1, [4, 1, 2, 3], &[("under_quorum", 1)]),
        (2, [0, 1, 2, 4], &[]),
        (2, [4, 1, 2, 3], &[("under_quorum", 1)]),
    ] {
        let (mut story, member) = (Story::honest(), if role == 1 { operator } else { key_node });
        for (epoch, seats) in (0..).zip([[0, 1, 2, 3], seated]) {
            let members = seats.map(|index| member(index).address()).into();
            story.logs(3).push(log(COMMITTEES, &Seated { role, epoch, threshold: 3, members }));
        }
        let node = if role == 1 { Watched::Operator(4) } else { Watched::KeyNode(4) };
        story.add(0, Record::Watching { node, clock_error_ms: 0 });
        match role {
            1 => edit!(story, Record::Votes { operator: node @ 2, .. } => *node = 4),
            _ => edit!(story, Record::Shares { key_node: node @ 2, .. } => *node = 4),
        }
        assert_eq!(story.violations(), violations, "{role} {seated:?}");
    }
}

/// The vote is for a handle of block `emitted_in`, which nothing else accepts. Node 4 took node 0's seat in block 3.
#[test]
fn votes_accept_a_handle_only_if_their_operators_sat_together_in_its_time() {
    let unresolved = &[("unresolved", 1)][..];
    for (emitted_in, voters, violations) in [
        (4, [0, 1, 2], &[][..]),
        (4, [0, 1, 4], unresolved),
        (99, [0, 1, 2], unresolved),
        (99, [1, 2, 4], &[]),
    ] {
        let (mut story, mut logs) = (Story::honest(), Vec::new());
        for (epoch, seats) in (0..).zip([[0, 1, 2, 3], [4, 1, 2, 3]]) {
            let members = seats.map(|index| operator(index).address()).into();
            story.logs(3).push(log(COMMITTEES, &Seated { role: 1, epoch, threshold: 3, members }));
        }
        let handle = compute(&mut logs, Operation::Constant(9)).0;
        (4..emitted_in).for_each(|number| story.add(ENDED_MS, block(number, Vec::new())));
        story.add(ENDED_MS, block(emitted_in, logs));
        for operator in voters {
            story.add(VOTED_MS, Record::Votes { operator, votes: vec![(handle, digest_of(handle))] });
        }
        assert_eq!(story.violations(), violations, "{emitted_in} {voters:?}");
    }
}

#[test]
fn a_checkpoint_needs_the_signatures_of_those_who_sat_when_it_was_recorded() {
    for (signers, violations) in [([0, 1, 9], &[][..]), ([0, 1, 2], &[("under_quorum", 1)])] {
        let (mut story, members) =
            (Story::honest(), [0, 1, 9, 3].map(|index| operator(index).address()).into());
        story.logs(2).push(log(COMMITTEES, &Seated { role: 1, epoch: 1, threshold: 3, members }));
        remove!(story, Record::Certificate { .. });
        story.add(0, certificate(story.root, &signers));
        assert_eq!(story.violations(), violations, "{signers:?}");
    }
}

#[test]
fn plaintext_from_too_few_key_nodes_is_under_quorum_whatever_the_client_says() {
    let (mut admitted, mut denied) = (Story::honest(), Story::honest());
    edit!(admitted, Record::Answered { opened, .. } => opened[0].key_nodes = vec![0, 1, 1]);
    edit!(denied, Record::Shares { key_node: 2, tampered, .. } => *tampered = true);
    assert_eq!([admitted.violations(), denied.violations()], [[("under_quorum", 1)]; 2]);
}

#[test]
fn a_second_quorum_on_a_handle_is_a_change_and_a_minority_is_only_dissent() {
    let mut story = Story::honest();
    let mut vote = |operator| {
        story.add(ENDED_MS, Record::Votes { operator, votes: vec![(story.net, OTHER)] });
        (story.violations(), story.verdict().dissent)
    };
    assert_eq!(vote(3), (vec![], [(3, 1)].into()));
    vote(2);
    assert_eq!(vote(1).0, [("changed", 1)]);
}

#[test]
fn a_checkpoint_is_recorded_once() {
    for (root, violation) in [(Story::honest().root, "miscounted"), (OTHER, "changed")] {
        let mut story = Story::honest();
        story
            .logs(2)
            .push(log(CHECKPOINTS, &Checkpoints::Recorded { blockHash: hash_of(1), batch: 2, root }));
        assert_eq!(story.violations(), [(violation, 1)]);
    }
}

#[test]
fn a_checkpoint_under_the_hash_of_another_block_resolves_nothing() {
    let mut story = Story::honest();
    let recorded = Checkpoints::Recorded { blockHash: hash_of(2), batch: 2, root: story.root };
    *story.logs(3) = vec![log(CHECKPOINTS, &recorded)];
    assert_eq!(story.violations(), [("lost", 1), ("unresolved", 6)]);
}

#[test]
fn a_replayed_request_that_is_taken_again_is_miscounted() {
    let mut story = Story::honest();
    let replay = request(REQUEST, story.net, false);
    story.logs(3).push(replay);
    assert_eq!(story.violations(), [("miscounted", 1)]);
}

#[test]
fn a_final_block_that_is_replaced_gone_or_gutted_is_lost() {
    let [mut replaced, mut gone, mut gutted, mut fell] = [(); 4].map(|()| Story::honest());
    edit!(replaced, Record::Finalized { number: 2, hash } => *hash = OTHER);
    gone.add(ENDED_MS, Record::Finalized { number: 4, hash: hash_of(4) });
    edit!(gutted, Record::Block(block) => block.complete = block.number != 2);
    fell.add(ENDED_MS, Record::Finalized { number: 2, hash: hash_of(2) });
    assert_eq!([replaced, gone, gutted, fell].map(|story| story.violations()), [[("lost", 1)]; 4]);
}

#[test]
fn handles_with_neither_votes_nor_checkpoint_are_unresolved_or_without_a_quorum_delayed() {
    let mut story = Story::honest();
    story.logs(3).clear();
    assert_eq!(story.violations(), [("unresolved", 6)]);
    // Handles are accepted without key nodes and gateways.
    edit!(story, Record::Ended { can_answer, .. } => *can_answer = false);
    assert_eq!(story.violations(), [("unresolved", 6)]);
    edit!(story, Record::Ended { can_accept, .. } => *can_accept = false);
    assert_eq!((story.violations(), story.verdict().delayed), (vec![], 6));
}

#[test]
fn neither_a_refusal_nor_a_late_answer_serves_an_allowed_request() {
    let mut story = Story::honest();
    story.add(SHARED_MS, Record::Refused { request: REQUEST, reason: "rate limited".into() });
    story.add(ANSWERED_MS - 1, Record::Ended { can_accept: true, can_answer: true });
    edit!(story, Record::Asked { entitled, .. } => *entitled = false);
    assert_eq!(story.violations(), [("unanswered", 1)]);
}

#[test]
fn a_request_that_never_reached_the_ledger_is_owed_only_if_entitled_and_still_wanted() {
    let ask = |entitled, withdrawn| {
        let mut story = Story::honest();
        story.add(0, Record::Asked { request: OTHER, reader: WORKER, handles: vec![story.net], entitled });
        if withdrawn {
            story.add(1, Record::Withdrawn { request: OTHER });
        }
        story.verdict().violations.unanswered
    };
    assert_eq!([ask(true, false), ask(false, false), ask(true, true)], [1, 0, 0]);
}

#[test]
fn giving_up_after_a_refusal_is_excused_only_while_the_grant_could_still_be_undone() {
    let refused_at = |at_ms| {
        let mut story = Story::honest();
        story.add(
            at_ms,
            Record::Asked { request: OTHER, reader: WORKER, handles: vec![story.net], entitled: true },
        );
        story.add(at_ms, Record::Refused { request: OTHER, reason: "denied".into() });
        story.add(at_ms, Record::Withdrawn { request: OTHER });
        story.verdict().violations.unanswered
    };
    assert_eq!([refused_at(VOTED_MS - 1), refused_at(VOTED_MS + 1)], [0, 1]);
}

#[test]
fn without_fronts_it_says_so_and_still_compares_clients_with_checkpoints() {
    let mut story = Story::honest();
    remove!(
        story,
        Record::Watching { .. } | Record::Votes { .. } | Record::Shares { .. } | Record::Endorsement { .. }
    );
    assert_eq!((story.violations(), story.verdict().not_checked.len()), (vec![], 2));
    edit!(story, Record::Answered { opened, .. } => opened[0].digest = OTHER);
    assert_eq!(story.violations(), [("changed", 1)]);
}

#[test]
fn values_from_unrecorded_inputs_are_reported_as_unchecked() {
    let mut story = Story::honest();
    remove!(story, Record::Input { .. });
    let verdict = story.verdict();
    assert_eq!((verdict.checked.plaintexts, verdict.not_checked.len()), (0, 1));
    assert!(!verdict.is_clean() && verdict.is_clean_but_for(&[Gap::UnknownValue]), "{verdict}");
}
