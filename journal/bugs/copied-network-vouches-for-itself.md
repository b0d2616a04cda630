# copied-network-vouches-for-itself: `up` started an old copy of a whole network at another path
**State:** fixed

**Found by.** An independent test of the fix of [old-folder-starts-silently](old-folder-starts-silently.md).

**How it showed.** "The network is up", without a confirmed payment.

**Cause.** `up` vouched for the ledger with certificates that had been copied with it.

**Fix.** That of [stopped-node-vouches-for-an-old-copy](stopped-node-vouches-for-an-old-copy.md): `up` fails, and asks for its owner's word.
Looking the note up without the path would spare a renamed folder that step, but a copy that was only tried would then outdate the original for good.

**Test.** `a_network_that_has_moved_starts_only_if_its_owner_vouches_for_the_ledger`.
