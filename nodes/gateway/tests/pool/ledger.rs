//! Requests that go by the ledger, and what the ledger is asked about every request that is not known.

use std::collections::HashMap;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use veilpay_gateway::pool::{POLL_MS, Verdict, Verdicts};
use veilpay_protocol::gateway::{ProblemKind, Stage};
use veilpay_protocol::shares::Refused;
use veilpay_protocol::{Grantor, Request, RequestId};

use crate::world::{Asking, FINDING_MS, FIRM, NO_QUOTA, World, handle, reader, revocable, stranger};

#[test]
fn no_key_node_is_asked_before_the_request_is_final() {
    let mut world = World::by_ledger();
    let (call, id) = world.open(revocable(FIRM));
    let batch = world.batches.remove(0);
    assert_eq!((world.stage(id), world.asks.len()), (Stage::Queued, 0));

    world.commit(vec![world.requested(&call)]);
    world.pool.on_landed(batch, world.now_ms);
    assert_eq!((world.stage(id), world.screen(stranger())), (Stage::NotFinal, 0));
    world.pass(FINDING_MS);
    assert_eq!(world.asks.len(), 0);
    world.finalize(1);
    assert_eq!(world.answer(0..13), 9);
    assert!(world.is_served(id));
}

#[test]
fn strangers_and_expired_requests_cost_no_gas() {
    let mut world = World::by_ledger();
    let (_, denied) = world.open(stranger());
    world.commit_empty(1001);
    let (_, expired) = world.open(revocable(FIRM));
    assert_eq!(
        [denied, expired].map(|id| world.refusal(id).unwrap()),
        [ProblemKind::Denied, ProblemKind::Expired]
    );
    assert!(world.submitted().is_empty() && world.open_requests() == 0);
}

#[test]
fn a_request_already_on_the_ledger_is_served_though_it_has_since_expired_and_been_revoked() {
    let mut world = World::by_ledger();
    world.commit_empty(1001);
    world.finalize(995);
    let (_, id) = world.open(Verdict { requested_at: Some(3), ..stranger() });
    world.serve();
    assert!(world.is_served(id) && world.submitted().is_empty());
}

#[test]
fn a_request_that_its_block_denied_is_sent_again_only_if_it_is_allowed_now() {
    let mut world = World::by_ledger();
    let (_, id) = world.open(revocable(FIRM));
    for verdict in [revocable(FIRM), stranger()] {
        world.pool.on_landed(world.batches.remove(0), world.now_ms);
        world.screen(verdict);
    }
    assert!(world.refusal(id) == Some(ProblemKind::Denied) && world.submitted().is_empty());
}

#[test]
fn a_reorganization_sends_again_just_what_the_new_branch_lacks() {
    let mut world = World::by_ledger();
    let ((kept, kept_id), (lost, lost_id)) = (world.open(revocable(FIRM)), world.open(revocable(FIRM)));
    world.submitted();
    let abandoned = world.commit(vec![world.requested(&kept), world.requested(&lost)]);
    world.pass(10);
    world.revert(abandoned);
    world.commit(Vec::new());
    world.commit(vec![world.requested(&kept)]);
    world.screen(revocable(FIRM));
    assert_eq!(world.submitted(), [lost_id]);

    world.finalize(1);
    assert_eq!((world.stage(kept_id), world.stage(lost_id)), (Stage::NotFinal, Stage::Queued));
}

#[test]
fn a_block_outranks_a_screening_that_was_under_way() {
    let mut world = World::by_ledger();
    let call = world.request();
    let id = world.call(&call);
    world.pass(10);
    world.commit(vec![world.requested(&call)]);
    world.screen(stranger());
    assert_eq!(world.stage(id), Stage::NotFinal);
}

#[test]
fn a_wrong_block_is_looked_up_again_but_not_on_the_word_of_four_key_nodes() {
    for (doubting, screened) in [(4, 0), (5, 1)] {
        let mut world = World::by_ledger();
        world.commit_empty(1);
        world.finalize(1);
        world.open(Verdict { requested_at: Some(1), ..revocable(FIRM) });
        world.pass(FINDING_MS);
        let asked: Vec<_> = world.asks.iter().map(|it| it.0).take(doubting).collect();
        world.conclude(asked, &Err(Refused::NotAllowed));
        world.pass(250);
        assert_eq!(world.screen(revocable(FIRM)), screened);
    }
}

#[test]
fn a_screening_that_takes_long_still_opens_the_request() {
    let mut world = World::by_ledger();
    let call = world.request();
    let id = world.call(&call);
    world.pass(15_000);
    world.commit_empty(15);
    world.finalize(9);
    assert_eq!(world.heard[&id].stages, [Stage::Queued]);
    let verdicts = Verdicts { block: 0, verdicts: vec![revocable(FIRM)] };
    world.pool.on_screened(world.screenings.remove(0), Some(verdicts), world.now_ms);
    assert_eq!(world.submitted(), [id]);
}

#[test]
fn a_screening_that_fails_or_reaches_a_backend_from_before_finality_is_repeated() {
    for given in [None, Some(Verdicts { block: 8, verdicts: vec![stranger()] })] {
        let mut world = World::by_ledger();
        world.commit_empty(15);
        world.finalize(9);
        let call = world.request();
        world.call(&call);
        world.pass(10);
        world.pool.on_screened(world.screenings.remove(0), given, world.now_ms);
        assert_eq!(world.screen(revocable(FIRM)), 1);
    }
}

#[test]
fn a_stranger_who_hangs_up_and_comes_back_has_a_request_paid_for_once() {
    let (mut world, public) = (World::by_ledger(), Verdict { is_public: true, ..revocable(FIRM) });
    let shared = Request::public(vec![handle(1)]).into();
    let ask = |world: &mut World| {
        let id = world.call(&shared);
        world.screen(public.clone());
        id
    };
    for _ in 0..50 {
        let id = ask(&mut world);
        world.pool.close(id);
    }
    assert_eq!(world.batches.len(), 1, "so many transactions were sent in one block's time");

    // Whoever is there when that transaction fails does not go on waiting for it.
    let id = ask(&mut world);
    world.pool.on_landed(world.batches.remove(0), world.now_ms);
    world.screen(public.clone());
    assert_eq!(world.submitted(), [id]);
}

#[test]
fn callers_who_skip_different_key_nodes_have_their_request_paid_for_once_whoever_leaves() {
    let mut world = World::by_ledger();
    let call = world.request();
    let ids = [0, 1, 2].map(|seat| world.call(&Asking { skip: vec![seat], ..call.clone() }));
    world.screen(revocable(FIRM));
    world.pool.close(ids[0]);
    assert_eq!(world.submitted(), [call.request.id(&world.network)]);
    world.commit(vec![world.requested(&call)]);
    world.finalize(1);
    world.serve();
    assert!(world.is_served(ids[1]) && world.is_served(ids[2]));
}

/// Strangers have spent what best effort may cost, and have so many contracts with requests that wait.
fn poor_gateway(contracts: u8) -> World {
    let mut world = World::by_ledger();
    world.pool.on_funds(POOR_WEI, 1);
    for account in (10..10 + contracts).cycle().take(100) {
        let call = world.sign(&reader(), &[handle(1)], |it| Request { expiry: u64::MAX, ..it });
        world.call(&call);
        world.screen(revocable(Grantor { account: [account; 20].into(), has_quota: false }));
    }
    world.pass(5_000);
    world.batches.clear();
    world
}

/// At a wei for each gas, its tenth pays for a small request every 80 minutes.
const POOR_WEI: u128 = 20_000_000;
/// After a request for 32 handles, a tenth of this is 4,000 short of one for four.
const SHORT_WEI: u128 = 10_800_000;

/// What is sent to the ledger when so many hours have passed.
fn submitted_after(world: &mut World, hours: u64) -> Vec<RequestId> {
    world.now_ms += hours * 3_600_000;
    world.pass(POLL_MS);
    world.pool.on_funds(POOR_WEI, 1);
    world.submitted()
}

#[test]
fn a_reader_without_a_quota_who_has_to_ask_again_keeps_its_turn_at_a_poor_gateway() {
    let (mut world, mut ahead) = (poor_gateway(5), 0);
    // A client's request expires after an hour.
    let is_served = (0..48).any(|_| {
        let (_, id) = world.open(revocable(NO_QUOTA));
        let submitted = submitted_after(&mut world, 1);
        world.pool.close(id);
        ahead += submitted.iter().filter(|&&it| it != id).count();
        submitted.contains(&id)
    });
    assert!(is_served && ahead <= 2 * 5, "{ahead} of the stranger's requests passed it");
}

#[test]
fn gas_that_was_saved_up_for_a_wide_request_is_kept_while_its_reader_asks_again() {
    let mut world = poor_gateway(5);
    let is_served = (0..48).any(|_| {
        let call = world.sign(&reader(), &[handle(1); 8], |it| it);
        let id = world.call(&call);
        world.screen(revocable(NO_QUOTA));
        let submitted = submitted_after(&mut world, 1);
        assert_eq!(world.refusal(id), None);
        world.pool.close(id);
        submitted.contains(&id)
    });
    assert!(is_served, "it was never served");
}

#[test]
fn gas_that_was_saved_up_for_a_reader_who_stays_away_goes_to_the_next() {
    let mut world = poor_gateway(1);
    let call = world.sign(&reader(), &[handle(1); 8], |it| it);
    let id = world.call(&call);
    world.screen(revocable(NO_QUOTA));
    // The stranger's small requests go first, until they have had as much.
    let is_saving = (0..10)
        .any(|_| submitted_after(&mut world, 1).is_empty() && submitted_after(&mut world, 1).is_empty());
    assert!(is_saving);
    world.pool.close(id);
    assert!(world.submitted().is_empty());
    world.pass(60_000);
    assert!(!world.submitted().is_empty());
}

#[test]
fn a_request_that_expires_while_it_waits_for_gas_is_told_so_and_costs_none() {
    let mut world = poor_gateway(1);
    let (_, id) = world.open(revocable(NO_QUOTA));
    world.commit_empty(1001);
    world.screen(revocable(NO_QUOTA));
    assert!(!submitted_after(&mut world, 5).contains(&id), "it was paid for");
    assert_eq!(world.refusal(id), Some(ProblemKind::Expired));
}

/// Asks for so many handles under the grant of a contract without a quota.
fn ask_under(world: &mut World, contract: u8, handles: usize) -> RequestId {
    let call = world.sign(&reader(), &vec![handle(1); handles], |it| it);
    let id = world.call(&call);
    world.screen(revocable(Grantor { account: [contract; 20].into(), has_quota: false }));
    world.pass(2_000);
    id
}

#[test]
fn gas_that_is_saved_up_for_a_wide_request_holds_up_none_whose_turn_comes_before_it() {
    for hangs_up in [false, true] {
        let mut world = World::by_ledger();
        world.pool.on_funds(POOR_WEI / 2, 1);
        // The first leaves enough for a small request, but not for the second.
        let (first, wide) = (ask_under(&mut world, 10, 20), ask_under(&mut world, 11, 32));
        assert_eq!(world.submitted(), [first]);
        if hangs_up {
            world.pool.close(wide);
        }
        let small = ask_under(&mut world, 12, 1);
        assert_eq!(world.submitted(), [small]);
    }
}

#[test]
fn a_stranger_who_looks_in_while_a_reader_asks_again_frees_none_of_its_savings() {
    // One look has a later turn than the reader. The other has an earlier one, and costs just more than is there.
    // That one is owed its turn for a minute, since it might be an honest reader's.
    let is_served = [(14, 32, 0), (12, 3, 60_000)].map(|(contract, handles, owed_ms)| {
        let mut world = World::by_ledger();
        world.pool.on_funds(SHORT_WEI, 1);
        ask_under(&mut world, 10, 32);
        let early = ask_under(&mut world, 12, 4);
        world.pool.close(early);
        skip(&mut world, 60_000);
        let honest = ask_under(&mut world, 11, 4);
        // Only the first of these has its turn before the reader.
        let [_, late] = [(); 2].map(|()| ask_under(&mut world, 13, 1));
        // That makes 187,500 wei of the reader's 211,600.
        world.pool.on_funds(SHORT_WEI + 1_300_000, 1);
        assert_eq!(world.submitted().len(), 2);

        [honest, late].into_iter().for_each(|id| world.pool.close(id));
        let look = ask_under(&mut world, contract, handles);
        world.pool.close(look);
        world.pool.on_funds(SHORT_WEI + 1_340_000, 1);
        ask_under(&mut world, 13, 1);

        let honest = ask_under(&mut world, 11, 4);
        world.pool.on_funds(SHORT_WEI + 1_600_000, 1);
        world.pass(owed_ms);
        world.submitted() == [honest]
    });
    assert_eq!(is_served, [true; 2]);
}

#[test]
fn a_stranger_who_stands_first_and_spends_between_a_readers_calls_does_not_starve_it() {
    const HOUR_MS: u64 = 3_600_000;
    let mut world = World::by_ledger();
    ask_under(&mut world, 10, 2);
    // What comes back in an hour pays for exactly one of the stranger's requests. The price leaves nothing to round.
    let price_wei = u128::from(HOUR_MS);
    let balance_wei = 10 * 24 * u128::from(world.batches[0].gas) * price_wei;
    let wait_until = |world: &mut World, ms| {
        world.now_ms = ms - POLL_MS;
        world.pass(POLL_MS);
        world.pool.on_funds(balance_wei, price_wei);
        world.submitted()
    };

    // One reader's request costs more than comes back during a call, and the other's less.
    let is_served = [8, 1].map(|handles| {
        let mut world = World::by_ledger();
        world.pool.on_funds(balance_wei, price_wei);
        (0..24).for_each(|_| _ = ask_under(&mut world, 10, 2));
        assert_eq!(world.submitted().len(), 24);
        (1..=49).any(|hour| {
            // This contract is never served, so it keeps a place from before the reader came.
            let first = ask_under(&mut world, 11, 2);
            let honest = (hour > 1).then(|| ask_under(&mut world, 12, handles));
            let mut submitted = wait_until(&mut world, hour * HOUR_MS - 1_000);

            // The reader's call ends a second before the gas is there, and its next begins five seconds later.
            honest.into_iter().chain([first]).for_each(|id| world.pool.close(id));
            submitted.extend(wait_until(&mut world, hour * HOUR_MS));
            ask_under(&mut world, 10, 2);
            submitted.extend(world.submitted());
            assert!(honest.is_none_or(|id| world.refusal(id).is_none()));
            honest.is_some_and(|id| submitted.contains(&id))
        })
    });
    assert!(is_served == [true; 2], "served in two days: {is_served:?}");
}

/// Lets so much time pass in one step.
fn skip(world: &mut World, ms: u64) {
    world.now_ms += ms - POLL_MS;
    world.pass(POLL_MS);
}

#[test]
fn a_turn_that_comes_while_its_reader_is_away_is_kept_for_a_minute_and_for_no_wider_request() {
    for (away_ms, handles, is_owed) in [(50_000, 4, true), (50_000, 5, false), (60_000, 4, false)] {
        let mut world = World::by_ledger();
        world.pool.on_funds(SHORT_WEI, 1);
        ask_under(&mut world, 10, 32);
        let (first, next) = (ask_under(&mut world, 11, 4), ask_under(&mut world, 12, 4));
        assert_eq!(world.submitted().len(), 1);

        world.pool.close(first);
        world.pool.on_funds(SHORT_WEI + 500_000, 1);
        assert_eq!(world.submitted(), [] as [RequestId; 0]);
        skip(&mut world, away_ms);
        let again = ask_under(&mut world, 11, handles);
        skip(&mut world, 10_000);
        assert_eq!(world.submitted(), [if is_owed { again } else { next }]);
    }
}

#[test]
fn a_turn_that_is_owed_outlasts_a_rise_in_the_price_and_holds_nobody_up_if_it_can_never_be_paid() {
    for (price_wei, is_payable) in [(2, true), (7, false)] {
        let mut world = World::by_ledger();
        world.pool.on_funds(SHORT_WEI, 1);
        ask_under(&mut world, 10, 32);
        let first = ask_under(&mut world, 11, 4);
        world.pool.close(first);
        world.pool.on_funds(SHORT_WEI + 500_000, 1);
        assert_eq!(world.submitted().len(), 1);

        world.pool.on_funds(SHORT_WEI + 500_000, price_wei);
        let (again, small) = (ask_under(&mut world, 11, 4), ask_under(&mut world, 12, 1));
        let first_paid = (0..24).find_map(|_| {
            skip(&mut world, 3_600_000);
            world.pool.on_funds(SHORT_WEI + 500_000, price_wei);
            world.submitted().first().copied()
        });
        assert_eq!(first_paid, Some(if is_payable { again } else { small }));
    }
}

/// The gateway learns of its money only while the reader is away, as if the stranger could hit every gap.
#[test]
fn however_a_stranger_comes_and_goes_a_reader_waits_one_round_and_the_tenth_is_kept() {
    const CONTRACTS: u8 = 3;
    const CALL_MS: u64 = 3 * 3_600_000;
    // With its batch, and for the most handles that anyone asks for here.
    const WIDEST_GAS: u64 = 296_400;
    const PART_WEI: u64 = POOR_WEI as u64 / 10;
    // Each contract has two flows. Either may be owed a turn, have an old place, and then cost what the reader does.
    const FLOW_GAS: u64 = 4 * WIDEST_GAS;
    let ask = |world: &mut World, contract: u8, handles| {
        let call = world.sign(&reader(), &vec![handle(1); handles], |it| it);
        let id = world.call(&call);
        world.screen(revocable(Grantor { account: [contract; 20].into(), has_quota: false }));
        skip(world, 2_000);
        id
    };
    let refill_wei = |ms| PART_WEI * ms / 86_400_000;
    let longest_ms = CALL_MS * (2 + (2 * u64::from(CONTRACTS) * FLOW_GAS + WIDEST_GAS) / refill_wei(CALL_MS));

    for seed in 0..20 {
        let (mut world, mut random) = (World::by_ledger(), StdRng::seed_from_u64(seed));
        world.pool.on_funds(POOR_WEI, 1);
        let handles = random.gen_range(1..=8);
        let (mut flows, mut open, mut passed) = (HashMap::new(), Vec::new(), HashMap::<_, u64>::new());
        let (mut since_ms, mut spent_wei, mut is_served) = (0, 0, true);
        for _ in 0..100 {
            if std::mem::take(&mut is_served) {
                (since_ms, passed) = (world.now_ms, HashMap::new());
            }
            let honest = ask(&mut world, 9, handles);
            // It is away for less than a minute.
            let (leaves_at, steps) = (random.gen_range(1..6), random.gen_range(6..20));
            for step in 0..steps {
                if step == leaves_at {
                    skip(&mut world, CALL_MS);
                    world.pool.close(honest);
                }
                match random.gen_range(0..5) {
                    0 | 1 => {
                        let (contract, handles) =
                            (10 + random.gen_range(0..CONTRACTS), random.gen_range(1..=8));
                        let id = ask(&mut world, contract, handles);
                        flows.insert(id, (contract, handles == 1));
                        open.push(id);
                    }
                    2 | 3 if !open.is_empty() => {
                        world.pool.close(open.swap_remove(random.gen_range(0..open.len())));
                    }
                    _ => {}
                }
                if step == (leaves_at + steps) / 2 {
                    world.pool.on_funds(POOR_WEI, 1);
                }
                world.pass(POLL_MS);
                for batch in std::mem::take(&mut world.batches) {
                    spent_wei += batch.gas;
                    for signed in &batch.requests {
                        let id = signed.request.id(&world.network);
                        open.retain(|&it| it != id);
                        is_served |= id == honest;
                        if let Some(&flow) = flows.get(&id).filter(|_| !is_served) {
                            *passed.entry(flow).or_default() +=
                                90_000 + 20_000 * signed.request.handles.len() as u64;
                        }
                    }
                }
                assert!(passed.values().all(|&gas| gas <= FLOW_GAS), "seed {seed}: {passed:?} went first");
                assert!(world.now_ms - since_ms <= longest_ms, "seed {seed}: the reader still waits");
                assert!(
                    spent_wei <= PART_WEI + refill_wei(world.now_ms),
                    "seed {seed}: {spent_wei} wei spent"
                );
            }
            assert_eq!(world.refusal(honest), None);
        }
    }
}
