//! A direct read is answered only under a current permit, and only if permanent grants allow it in a final block.

use proptest::prelude::*;
use veilpay_keynode::Findings;
use veilpay_protocol::permit::{NAMED_BLOCK_LIFETIME_S, PERMIT_LIFETIME_S, Permit};
use veilpay_protocol::shares::{Refused, ShareAsk, Warrant};
use veilpay_protocol::{ANYONE, Address, B256, BlockId, Event, Grantor, Identity, Network, PermanentGrant};
use veilpay_reads::Question;

use crate::world::{APP, EXPIRES_AT, FIRM, World, grant, handles, identity, permit, reader, request};

/// A node that holds these grants final, and has restarted since if they are to be old.
fn with(grants: impl IntoIterator<Item = Event>, is_old: bool) -> World {
    let mut world = World::new();
    world.commit_final(grants);
    if is_old {
        world.restart();
    }
    world
}

fn is_refused(world: &mut World, ask: &ShareAsk) -> bool {
    world.ask(ask) == Err(Refused::NotAllowed)
}

#[test]
fn a_read_is_answered_from_the_moment_that_its_grant_is_final_and_needs_no_ledger_then() {
    let mut world = with([], false);
    world.commit([grant(&[10, 11])]);
    let payslip = [world.direct(&[10], &[&[10, 11]])];
    assert_eq!(world.hear(2, &payslip, &[]).verdicts(), [Err(Refused::NotFinal)]);
    assert_eq!(world.hear(1, &payslip, &[]).verdicts(), [Err(Refused::NotAllowed)]);
    world.finalize(2);
    world.is_ledger_down = true;
    assert!(world.ask(&payslip[0]).is_ok());
}

#[test]
fn a_ledger_that_gives_no_answer_allows_nothing_and_holds_up_no_other_read_of_the_batch() {
    let mut world = with([grant(&[10])], true);
    world.commit_final([grant(&[11])]);
    world.is_ledger_down = true;
    let permit = permit().after(world.chain[1].id());
    let verdicts =
        world.hear(0, &[10, 11].map(|n| world.under(permit, &reader(), &[n], &[])), &[]).verdicts();
    assert!(matches!(verdicts[..], [Err(Refused::Unavailable), Ok(_)]));
}

#[test]
fn a_grant_to_the_reader_whose_key_everyone_has_opens_nothing() {
    let granted = PermanentGrant { reader: ANYONE, grantor: FIRM, handles: handles(&[10]) };
    let mut world = with([Event::GrantedForever(granted)], false);
    let ask = world.under(Permit { account: ANYONE, ..permit() }, &Identity::anyone(), &[10], &[]);
    assert!(is_refused(&mut world, &ask));
}

#[test]
fn a_read_needs_the_newest_of_its_grants_and_not_a_needless_one() {
    let mut world = with([grant(&[10])], false);
    world.commit([grant(&[10, 11])]);
    assert!(world.ask(&world.direct(&[10], &[&[10, 11]])).is_ok());
    assert!(world.ask(&world.direct(&[10, 11], &[])).is_err());
}

#[test]
fn lists_that_were_never_granted_do_not_hide_the_one_that_was_and_the_ledger_is_asked_once() {
    let mut world = with([grant(&[10, 11])], true);
    assert!((0..3).all(|_| world.ask(&world.direct(&[10], &[&[10], &[10, 12], &[10, 11]])).is_ok()));
    assert_eq!(world.checks, 1);
}

#[test]
fn every_handle_needs_a_permanent_grant_to_this_very_reader_whatever_else_is_in_the_batch() {
    let to_another = PermanentGrant { reader: Address::ZERO, grantor: FIRM, handles: handles(&[12]) };
    for is_old in [false, true] {
        let mut world = with([grant(&[10, 11]), Event::GrantedForever(to_another.clone())], is_old);
        let cheats: [(&[u64], &[&[u64]]); 5] = [
            (&[12], &[]),
            (&[10, 12], &[&[10, 11]]),
            (&[12], &[&[10, 11, 12]]),
            (&[13], &[&[13], &[10, 11]]),
            (&[], &[]),
        ];
        let (honest, mut unproved) = (world.direct(&[10], &[&[10, 11]]), world.direct(&[11], &[&[10, 11]]));
        unproved.values.ciphertexts[0] = honest.values.ciphertexts[0].clone();
        let asks =
            cheats.map(|(asked, lists)| [unproved.clone(), world.direct(asked, lists), honest.clone()]);
        for verdicts in world.hear(0, asks.as_flattened(), &[]).verdicts().chunks(3) {
            assert!(matches!(verdicts, [Err(Refused::NotAccepted), Err(Refused::NotAllowed), Ok(_)]));
        }
    }
}

#[test]
fn a_permit_counts_only_if_its_own_account_has_signed_all_of_it_for_this_network() {
    let mut world = with([grant(&[10])], false);
    let honest = world.direct(&[10], &[]);
    assert!(world.ask(&honest).is_ok());
    let Warrant::Permit { permit: signed, read } = honest.warrant.clone() else { unreachable!() };
    let elsewhere = Network { chain_id: 2, ..Network::clone(&world.network) };
    let mut forged = [signed; 5];
    forged[0] = permit().sign(&world.network, &identity(41));
    forged[1] = permit().sign(&elsewhere, &reader());
    forged[2].permit.session_key = [7; 32].into();
    forged[3].permit.expires_at += 1;
    forged[4].signature = Default::default();
    for permit in forged {
        let ask = ShareAsk { warrant: Warrant::Permit { permit, read: read.clone() }, ..honest.clone() };
        assert!(is_refused(&mut world, &ask));
    }
}

#[test]
fn a_permit_that_names_an_app_opens_only_what_the_ledger_says_that_app_has_granted() {
    let mut world = with([grant(&[10])], false);
    for (app, is_allowed) in [(APP, true), (FIRM.account, false), (APP, true)] {
        assert_eq!(
            world.ask(&world.under(Permit { app, ..permit() }, &reader(), &[10], &[])).is_ok(),
            is_allowed
        );
    }
}

#[test]
fn a_permit_expires_by_the_final_block_or_by_the_clock_and_counts_only_in_its_last_hour() {
    for (is_old, is_by_clock) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut world = with([grant(&[10])], false);
        let ask = world.direct(&[10], &[]);
        for (time, is_allowed) in [(EXPIRES_AT - 1, true), (EXPIRES_AT, false)] {
            while !is_by_clock && world.head() < time {
                world.commit_final([]);
            }
            world.clock = if is_by_clock { time } else { 0 };
            is_old.then(|| world.restart());
            assert_eq!(world.ask(&ask).is_ok(), is_allowed);
        }
        let early = Permit { expires_at: EXPIRES_AT + PERMIT_LIFETIME_S + 1, ..permit() };
        let early = world.under(early, &reader(), &[10], &[]);
        assert!(is_refused(&mut world, &early));
    }
}

/// A read of the value 11, under a permit that is current by the clock and names this block.
fn naming(world: &World, number: u64, hash: B256) -> ShareAsk {
    let permit = Permit { expires_at: world.clock + 60, ..permit() }.after(BlockId { number, hash });
    world.under(permit, &reader(), &[11], &[])
}

#[test]
fn a_permit_that_was_signed_for_a_later_hour_opens_no_later_pay() {
    for (is_old, later_s) in [false, true].into_iter().flat_map(|it| [0, 1, 86_400].map(|s| (it, s))) {
        let mut world = with([], false);
        world.clock = NAMED_BLOCK_LIFETIME_S + later_s;
        world.commit_at(world.clock, [grant(&[11])]);
        world.finalize(2);
        is_old.then(|| world.restart());
        let verdict = |world: &mut World, number, hash| world.ask(&naming(world, number, hash)).map(drop);
        let expected = if later_s == 0 { Ok(()) } else { Err(Refused::Outdated) };
        for _ in 0..2 {
            assert_eq!(verdict(&mut world, 1, B256::ZERO), expected);
            // All that a page can do about a later block is to guess.
            for (number, hash) in [(2, B256::repeat_byte(1)), (3, B256::ZERO), (u64::MAX, B256::ZERO)] {
                assert_eq!(verdict(&mut world, number, hash), Err(Refused::Outdated));
            }
            assert_eq!(verdict(&mut world, 2, B256::ZERO), Ok(()));
        }
    }
}

#[test]
fn nor_at_a_node_whose_ledger_holds_that_pay_final_before_it_does() {
    for has_the_block in [false, true] {
        let mut world = with([], false);
        world.clock = 86_400;
        has_the_block.then(|| world.commit_at(world.clock, [grant(&[11])]));
        let mut batch = world.checker.check(&world.network, 0, &[naming(&world, 1, B256::ZERO).into()], &[]);
        let look_up = world.judge.examine(&mut batch, &world.tally, world.clock).unwrap();
        let findings = Findings { block: 2, grantors: vec![Some(vec![FIRM])], ..Findings::default() };
        world.judge.conclude(&mut batch, &look_up, findings, world.clock);
        assert_eq!(batch.verdicts(), [Err(Refused::Outdated)]);
        assert_eq!(world.ask(&naming(&world, 1, B256::ZERO)), Err(Refused::Outdated));
    }
}

#[test]
fn the_last_block_of_an_idle_chain_serves_however_old_it_is_and_one_that_cannot_be_checked_does_not() {
    let mut world = with([grant(&[11])], false);
    (world.clock, world.is_ledger_down) = (1_000 * NAMED_BLOCK_LIFETIME_S, true);
    assert!(world.ask(&naming(&world, 1, B256::ZERO)).is_ok());
    assert_eq!(world.ask(&naming(&world, 2, B256::ZERO)), Err(Refused::Unavailable));
}

#[test]
fn what_the_ledger_allowed_once_by_a_revocable_grant_is_not_allowed_directly_nor_the_reverse() {
    let mut world = with([grant(&[11])], false);
    world.commit_final([world.requested(&request(0, &[10]), false)]);
    assert!(
        world.ask(&world.on_ledger(&request(0, &[10]))).is_ok()
            && world.ask(&world.direct(&[11], &[])).is_ok()
    );
    for ask in [world.direct(&[10], &[]), world.on_ledger(&request(0, &[11]))] {
        assert!(is_refused(&mut world, &ask));
    }
}

#[test]
fn a_refusal_sticks_neither_to_a_read_whose_lists_were_stripped_nor_to_one_that_came_too_early() {
    let mut world = with([grant(&[10, 11])], true);
    let (stripped, early) = (world.direct(&[10], &[]), world.direct(&[12], &[]));
    assert!(is_refused(&mut world, &stripped) && is_refused(&mut world, &early));
    world.commit_final([grant(&[12])]);
    assert!(world.ask(&world.direct(&[10], &[&[10, 11]])).is_ok() && world.ask(&early).is_ok());
}

#[test]
fn grants_without_a_quota_and_grants_that_callers_have_had_looked_up_push_out_no_new_payslips() {
    let mut world = World::bounded(veilpay_keynode::Bounds { grants: 64, ..Default::default() });
    world.commit_final((100..300).map(|n| grant(&[n])));
    world.commit_final([grant(&[10])]);
    let junk = |n| PermanentGrant {
        reader: reader().address(),
        grantor: Grantor::default(),
        handles: handles(&[n]),
    };
    world.commit_final((300..1_000).map(junk).map(Event::GrantedForever));
    assert!((100..200).all(|n| world.ask(&world.direct(&[n], &[])).is_ok()));
    world.is_ledger_down = true;
    assert!(world.ask(&world.direct(&[10], &[])).is_ok());
}

#[derive(Clone, Debug)]
pub enum Step {
    Commit(Vec<usize>),
    Revert,
    Finalize,
    Restart,
}

pub fn steps(kinds: usize) -> impl Strategy<Value = Vec<Step>> {
    let step = prop_oneof![
        4 => prop::collection::vec(0..kinds, 0..3).prop_map(Step::Commit),
        3 => Just(Step::Revert),
        3 => Just(Step::Finalize),
        1 => Just(Step::Restart),
    ];
    prop::collection::vec(step, 1..30)
}

pub fn take(world: &mut World, step: Step, events: &[Event]) {
    let finalized = world.judge.finalized();
    match step {
        Step::Commit(kinds) => world.commit(kinds.iter().map(|&kind| events[kind].clone())),
        Step::Revert if world.head() > finalized => world.revert(),
        Step::Finalize if world.head() > finalized => world.finalize(finalized + 1),
        Step::Restart => world.restart(),
        Step::Revert | Step::Finalize => {}
    }
}

const LISTS: [&[u64]; 5] = [&[10], &[11], &[10, 11], &[11, 12], &[12, 13]];

proptest! {
    #![proptest_config(ProptestConfig::with_cases(128))]

    #[test]
    fn whatever_the_chain_does_exactly_the_reads_with_final_grants_are_answered(steps in steps(LISTS.len())) {
        let mut world = World::new();
        let asked: [&[u64]; 5] = [&[10], &[12], &[10, 11], &[13, 10], &[11, 12, 13]];
        let asks = asked.map(|asked| world.direct(asked, &LISTS));
        for step in steps {
            take(&mut world, step, &LISTS.map(grant));
            for (ask, verdict) in asks.iter().zip(world.hear(world.head(), &asks, &[]).verdicts()) {
                let Warrant::Permit { read, .. } = &ask.warrant else { unreachable!() };
                let is_allowed = world.access(&Question::direct(&permit(), read), world.judge.finalized()).is_some();
                prop_assert_eq!(verdict.is_ok(), is_allowed);
            }
        }
    }
}
