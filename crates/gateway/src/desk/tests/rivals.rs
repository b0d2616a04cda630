use super::*;

const ID: RequestId = B256::repeat_byte(7);

fn list() -> Vec<Vec<Handle>> {
    vec![vec![HANDLE, Handle(B256::ZERO)]]
}

fn bring(world: &mut World, grants: Vec<Vec<Handle>>) -> Poll {
    let request = Request { reader: Address::ZERO, handles: vec![HANDLE], public_key: ID, expiry: 100 };
    let signed = SignedRequest { request, signature: Signature(Default::default()), grants };
    let (id, changes) = world.desk.open(ID, signed, world.now_ms).unwrap();
    Poll { id, changes }
}

#[test]
fn a_copy_of_a_request_without_its_grants_does_not_get_the_reader_refused() {
    for is_copy_judged_first in [true, false] {
        let mut world = World::new(Settings::default());
        let (_copy, reader) = (bring(&mut world, Vec::new()), bring(&mut world, list()));
        let mut screenings = world.desk.take_unscreened();
        assert!(screenings.len() == 2 && screenings.iter().all(|screening| screening.id == ID));
        if !is_copy_judged_first {
            screenings.reverse();
        }
        for Screening { key, signed, .. } in screenings {
            world.desk.screened(key, if signed.grants == list() { ALLOWED } else { STRANGER }, 0);
        }

        assert!(reader.refusal().is_none() && reader.changes.has_changed().is_err());
        assert_eq!(bring(&mut world, list()).id, ID);
        assert_eq!(bring(&mut world, Vec::new()).id, ID);
        let batch = world.desk.take_batch(0).unwrap();
        assert_eq!((batch.ids, &batch.requests[0].grants), (vec![ID], &list()));
    }
}

#[test]
fn a_rival_is_refused_alone() {
    let mut world = World::new(Settings::default());
    let (reader, copy) = (bring(&mut world, list()), bring(&mut world, Vec::new()));
    for Screening { key, signed, .. } in world.desk.take_unscreened().into_iter().rev() {
        world.desk.screened(key, if signed.grants == list() { ALLOWED } else { STRANGER }, 0);
    }
    assert_eq!((reader.refusal(), copy.refusal()), (None, Some(ProblemKind::Denied)));
    assert_eq!(world.submit(), [ID]);
}
