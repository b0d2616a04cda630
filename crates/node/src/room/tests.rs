use std::time::Duration;

use bytes::Bytes;
use tokio::time::advance;

use super::{
    eviction::{HOG_FACTOR, SHORTLIST, SMALL_BYTES},
    hold::PIECE_BYTES,
    *,
};

const MB: usize = 1 << 20;

fn connect(room: &Room, host: u8, bytes: usize) -> Option<(Hold, CancellationToken)> {
    room.enter([10, 0, 0, host].into(), bytes, true)
}

fn assert_is_empty(room: &Room) {
    let books = room.0.lock();
    assert_eq!((books.used, books.callers.len(), books.buffers.len()), ([0; 4], 0, 0));
    assert!(books.open.is_empty() && books.priorities.is_empty());
}

#[test]
fn a_member_gets_room_from_a_hundred_small_strangers_and_loses_none_to_them_unless_it_has_far_more() {
    let room = Room::new(999, 999, 100_000);
    let (member, cut_off) = connect(&room, 0, 10_000).unwrap();
    member.pass_to(Member::Replica);
    let strangers: Vec<_> = (0..100).map(|host| connect(&room, host, 900).unwrap()).collect();
    assert!(member.request(10_000).is_some());
    assert!(connect(&room, 200, 0).unwrap().0.request(1).is_some());
    assert!(!cut_off.is_cancelled());

    drop(strangers);
    let all = member.request(90_000).unwrap();
    assert!(connect(&room, 200, 0).unwrap().0.request(1).is_some());
    assert!(cut_off.is_cancelled());
    drop((member, all));
    assert_is_empty(&room);
}

#[tokio::test(start_paused = true)]
async fn equals_are_refused_and_a_hog_is_cut_off_and_everything_is_given_back() {
    let room = Room::new(9, 10, 1_000 * MB);
    let holding = |host, requests| {
        let (place, cut_off) = connect(&room, host, MB).unwrap();
        let requests: Vec<_> = (0..requests).map(|_| place.request(0).unwrap()).collect();
        (place, cut_off, requests)
    };
    let (larger, smaller) = (holding(1, 6), holding(2, 4));
    assert!(larger.0.request(0).is_none() && smaller.0.request(0).is_none());

    let newcomer = holding(3, 1);
    assert!(larger.1.is_cancelled() && !smaller.1.is_cancelled());
    assert!(larger.0.request(0).is_none());
    drop(larger);
    let returned = holding(1, 2);
    assert_eq!(room.0.lock().used, [3, 7, 3 * MB, 0]);

    drop((smaller, newcomer, returned));
    assert_is_empty(&room);
}

#[test]
fn a_crowd_behind_one_address_may_fill_the_room_and_loses_only_what_another_needs() {
    let room = Room::new(99, 99, 1_000);
    let crowd = [100, 600, 300].map(|bytes| connect(&room, 1, bytes).unwrap());
    let (other, _) = connect(&room, 2, 0).unwrap();
    assert!(other.request(10).is_some());
    assert_eq!(crowd.each_ref().map(|(_, cut_off)| cut_off.is_cancelled()), [false, true, false]);
}

#[tokio::test(start_paused = true)]
async fn long_results_have_part_of_the_room_and_take_it_only_from_each_other() {
    let room = Room::new(99, 99, 800 * MB);
    let result_of = |host, megabytes| {
        let (mut place, cut_off) = connect(&room, host, 0).unwrap();
        let mut result = place.another();
        let fits = (0..megabytes).all(|_| place.take(MB) && result.count_as_result(MB));
        fits.then_some((place, cut_off, result))
    };
    assert!(result_of(1, 990).is_some(), "a result that is alone may have all the room");
    let bystander = connect(&room, 1, 50 * MB).unwrap();
    let mut unread = Vec::from_iter((0..5).map(|_| result_of(1, 100).unwrap()));
    assert!(result_of(1, 1).is_none());

    // Another address gets room at once, and the same address once the others have made no progress.
    for (host, wait_s) in [(2, 0), (1, 11)] {
        advance(Duration::from_secs(wait_s)).await;
        assert!(result_of(host, 50).is_some());
        unread.retain(|(_, cut_off, _)| !cut_off.is_cancelled());
        assert_eq!(unread.len(), 4);
        unread.push(result_of(1, 100).unwrap());
    }
    assert!(!bystander.1.is_cancelled());
    drop((unread, bystander));
    assert_is_empty(&room);
}

#[test]
fn a_full_room_takes_no_new_request_but_lets_an_old_one_finish() {
    let room = Room::new(9, 9, 1_000 * MB);
    let (place, _) = connect(&room, 1, 0).unwrap();
    let mut old = place.request(1_000 * MB).unwrap();
    assert!(place.request(1).is_none());
    assert!(old.take(250 * MB) && !old.take(1));
}

#[tokio::test(start_paused = true)]
async fn a_crowd_that_keeps_pace_loses_nothing_to_its_own_and_one_that_only_drips_does() {
    let room = Room::new(99, 99, 30 * MB);
    let crowd = [(); 3].map(|()| connect(&room, 1, 10 * MB).unwrap());
    let mut call = connect(&room, 1, 0).unwrap().0;
    for second in 0..70 {
        advance(Duration::from_secs(1)).await;
        for (index, (place, _)) in crowd.iter().enumerate() {
            place.moved(if index == 1 && second >= 60 { 1_000 } else { MB / 2 });
        }
        let (small, _) = connect(&room, 1, 32 << 10).unwrap();
        assert!(small.request(6 << 10).is_some());
        assert!(second >= 60 || !call.take(10 * MB));
    }
    assert!(call.take(MB));
    assert_eq!(crowd.each_ref().map(|(_, cut_off)| cut_off.is_cancelled()), [false, true, false]);
}

#[tokio::test(start_paused = true)]
async fn a_newcomer_outlasts_as_many_later_ones_as_there_are_places_from_its_own_address_or_from_many() {
    for hosts in [1, 9_999] {
        let (room, mut attacker) = (Room::new(1_000, 999, 999 * MB), Vec::new());
        let mut attack = |connections| {
            for _ in 0..connections {
                let [high, low] = ((attacker.len() % hosts) as u16).to_be_bytes();
                attacker.push(room.enter([10, 0, high, low].into(), 32 << 10, false).unwrap());
                attacker.last().unwrap().0.moved(MB);
            }
        };
        attack(1_000);
        assert!(room.enter([10, 0, 0, 0].into(), 32 << 10, true).is_none(), "it can wait, and nobody lags");
        let host = if hosts == 1 { 0 } else { 255 };
        let (_place, cut_off) = room.enter([10, host, 0, 0].into(), 32 << 10, false).unwrap();
        attack(999);
        assert!(!cut_off.is_cancelled());
    }
}

#[tokio::test(start_paused = true)]
async fn no_crowd_takes_the_place_of_a_connection_with_priority_and_only_half_of_the_places_have_it() {
    for hosts in [1, 200] {
        let room = Room::new(100, 999, 999 * MB);
        let early: Vec<_> = (0..100).map(|_| connect(&room, 0, 32 << 10).unwrap()).collect();
        let mut priorities: Vec<_> = early.iter().filter_map(|(place, _)| place.priority()).collect();
        assert_eq!(priorities.len(), 50);
        drop(early[0].0.priority().unwrap());
        // With more, their address would be a hog among so many.
        priorities.truncate(if hosts == 1 { 50 } else { HOG_FACTOR });
        advance(Duration::from_secs(60)).await;
        let enter =
            |count: usize| room.enter([10, 0, 0, (count % hosts) as u8].into(), 32 << 10, false).unwrap();
        let crowd: Vec<_> = (0..200).map(enter).collect();
        let kept = (0..100).filter(|&at| !early[at].1.is_cancelled());
        assert_eq!(Vec::from_iter(kept), Vec::from_iter(0..priorities.len()));
        drop((early, crowd, priorities));
        assert_is_empty(&room);
    }
}

#[tokio::test(start_paused = true)]
async fn an_idle_connection_gives_way_before_an_older_one_that_is_in_use_and_a_member_to_no_equal() {
    let room = Room::new(3, 99, 999 * MB);
    let [member, used, idle] = [(); 3].map(|()| connect(&room, 1, 32 << 10).unwrap());
    member.0.pass_to(Member::Replica);
    advance(Duration::from_secs(50)).await;
    let _call = used.0.request(6 << 10).unwrap();
    advance(Duration::from_secs(7)).await;
    let _newcomer = connect(&room, 1, 32 << 10).unwrap();
    assert_eq!([&member, &used, &idle].map(|it| it.1.is_cancelled()), [false, false, true]);
    assert!(connect(&room, 1, 32 << 10).is_none());
}

#[tokio::test(start_paused = true)]
async fn strangers_who_fill_the_room_do_not_make_a_members_call_close_its_own_quiet_stream() {
    let room = Room::new(999, 999, 20 * MB);
    let [stream, calls] = [(); 2].map(|()| connect(&room, 0, MB).unwrap());
    [&stream, &calls].iter().for_each(|it| it.0.pass_to(Member::Replica));
    let _strangers: Vec<_> = (0..1_u16 << 9)
        .map(|host| room.enter([10, 1, (host >> 8) as u8, host as u8].into(), 40 << 10, true).unwrap())
        .collect();
    advance(Duration::from_secs(20)).await;
    assert!(calls.0.request(6 << 10).is_some());
    assert!(!stream.1.is_cancelled());
}

#[tokio::test(start_paused = true)]
async fn a_small_call_gets_room_from_many_addresses_that_each_hold_a_little_less() {
    const WITH_TLS: usize = 128 << 10;
    let (room, mut idle) = (Room::new(999, 999, 8 * MB), Vec::new());
    let (place, _) = connect(&room, 0, WITH_TLS + 1_000).unwrap();
    while room.0.lock().used[2] < 11 * MB {
        idle.push(connect(&room, 1 + idle.len() as u8, WITH_TLS).unwrap());
    }
    assert!(place.request(6 << 10).is_some());
}

#[tokio::test(start_paused = true)]
async fn idle_connections_that_lag_most_do_not_shield_those_that_hold_every_request_place() {
    let room = Room::new(999, 9, 999 * MB);
    let _idle: Vec<_> = (0..SHORTLIST).map(|_| connect(&room, 1, 32 << 10).unwrap()).collect();
    let (hog, _) = connect(&room, 1, 32 << 10).unwrap();
    let _requests: Vec<_> = (0..9).map(|_| hog.request(0).unwrap()).collect();
    assert!(connect(&room, 1, 32 << 10).unwrap().0.request(0).is_some());
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "it was kept out")] // Known issue: same-address-lockout
async fn a_large_call_gets_room_from_small_connections_at_its_address_that_call_now_and_then() {
    let room = Room::new(99, 99, 8 * MB);
    let attacker: Vec<_> = (0..35).map(|_| connect(&room, 1, 240 << 10).unwrap().0).collect();
    for _ in 0..12 {
        advance(Duration::from_secs(5)).await;
        attacker.iter().for_each(|place| drop(place.request(6 << 10)));
        if connect(&room, 1, 32 << 10).unwrap().0.take(MB) {
            return;
        }
    }
    panic!("it was kept out for a minute");
}

#[tokio::test(start_paused = true)]
async fn closing_a_connection_makes_no_room_for_a_buffer_that_others_still_share() {
    let (room, block) = (Room::new(999, 999, 10 * MB), Bytes::from(vec![0; MB]));
    let reader = |_| {
        let (place, cut_off) = connect(&room, 1, 32 << 10).unwrap();
        (place.keep(block.clone()).unwrap(), place, cut_off)
    };
    let mut unread: Vec<_> = (0..280).map(reader).collect();
    let (mut taker, _) = connect(&room, 2, 0).unwrap();
    while taker.take(SMALL_BYTES) {
        unread.retain(|(.., cut_off)| !cut_off.is_cancelled());
        let used = room.0.lock().used[2];
        assert!(used < 16 * MB, "{used} bytes are held");
    }
    drop((unread, taker));
    assert_is_empty(&room);
}

#[tokio::test(start_paused = true)]
async fn closing_the_first_keeper_of_a_buffer_makes_no_room_if_another_keeps_it_too() {
    const SIZE: usize = 250 << 10;
    for is_shared_late in [false, true] {
        let room = Room::new(999, 999, 10 * MB);
        let [mut others, mut takers] =
            [2..50, 50..99].map(|hosts| Vec::from_iter(hosts.map(|at| connect(&room, at, 0).unwrap())));
        let keep = |(place, cut_off): (Hold, CancellationToken), block: &Bytes| {
            (place.keep(block.clone()), place, cut_off, block.clone())
        };
        let own = |_| keep(connect(&room, 1, 0).unwrap(), &Bytes::from(vec![0; SIZE]));
        let (mut first, mut rest) = (Vec::from_iter((0..48).map(own)), Vec::new());
        if !is_shared_late {
            rest.extend(first.iter().map(|(.., block)| keep(others.pop().unwrap(), block)));
        }
        while let Some(taker) = takers.pop() {
            rest.push(keep(taker, &Bytes::from(vec![0; SIZE])));
            for closed in first.extract_if(.., |(.., cut_off, _)| cut_off.is_cancelled()) {
                rest.extend(others.pop().map(|other| keep(other, &closed.3)));
            }
            rest.retain(|(.., cut_off, _)| !cut_off.is_cancelled());
            let used = room.0.lock().used[2];
            assert!(used < 16 * MB, "{used} bytes are held (shared late: {is_shared_late})");
        }
        drop((first, rest, others));
        assert_is_empty(&room);
    }
}

#[tokio::test(start_paused = true)]
async fn what_a_closed_connection_has_not_let_go_of_is_not_lent_without_end() {
    let room = Room::new(99, 99, 1_000 << 20);
    let halved = |host: u8| connect(&room, host, (1_300 << 20) / usize::from(2 * host - 1));
    let _lingering: Vec<_> = [1, 2, 4, 9, 20].map(halved).into();
    assert_eq!(room.0.lock().used[2], (1_300 << 20) + (1_300 << 20) / 3);
}

#[tokio::test(start_paused = true)]
async fn a_buffer_that_many_replies_share_counts_once_and_until_the_last_is_sent() {
    let (room, buffer) = (Room::new(9, 9, MB), Bytes::from(vec![0; 2 * MB]));
    let places = [1, 2].map(|host| connect(&room, host, 0).unwrap().0);
    let [first, second] = places.each_ref().map(|place| place.keep(buffer.clone()).unwrap());
    assert!(places[0].keep(vec![0; 2 * MB].into()).is_none());
    drop((first, places));
    assert_eq!(room.0.lock().used, [0, 0, 2 * MB + PIECE_BYTES, 0]);
    drop(second);
    assert_is_empty(&room);
}

#[test]
fn an_ipv6_network_is_one_caller_and_mapped_ipv4_addresses_are_not() {
    let caller = |address: &str| caller_at(address.parse().unwrap());
    assert_eq!(caller("2001:db8::1"), caller("2001:db8::2"));
    assert_ne!(caller("::ffff:10.0.0.1"), caller("::ffff:10.0.0.2"));
}
