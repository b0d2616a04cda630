# signing-fails-and-it-deals: a key node dealt although it had failed to sign the proof

**State:** fixed

**Found by.** An independent test of the fix of [dealer-leaves-no-signature](dealer-leaves-no-signature.md).

**How it showed.** With just a threshold of dealers, one error of an endpoint and a leaver that was killed after dealing, no proof ever existed. A restore then lost the change.

**Cause.** The node signed first, but dealt whatever came of that.

**Fix.** It deals only once it has signed.

**Cost.** A ceremony takes about two blocks longer.

**Test.** `whoever_has_dealt_has_signed_its_part_of_the_proof`.
