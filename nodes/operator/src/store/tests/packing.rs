//! Several packs at once.

use super::*;

#[test]
fn large_batches_that_are_packed_at_once_may_share_values() {
    let folder = tempfile::tempdir().unwrap();
    let (store, serials) = (open(folder.path()), |number| 3000 * number..3000 * number + 5000);
    put(&store, 1, serials(1).start..serials(4).end);
    let listing = |number| Listing {
        block: block(number),
        tier: Tier::Covered,
        handles: serials(number).map(|serial| record(serial).handle).collect(),
    };
    let packed = store.pack_all(&[1, 2, 3, 4].map(listing));
    assert!(packed.into_iter().map(|it| it.unwrap().block.number).eq(1..=4));
    for number in 1..=4 {
        let manifest = serials(number)
            .map(record)
            .map(|it| Vote { handle: it.handle, digest: Digest::of(&it.ciphertext) });
        let root = store.packs().complete(batch(number)).unwrap().unwrap().root;
        assert_eq!(root, Tree::new(&manifest.collect::<Vec<_>>()).root());
    }
    assert!(store.homes().is_empty() && (serials(1).start..serials(4).end).all(|it| has(&store, it)));
}
