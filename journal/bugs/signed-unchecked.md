# signed-unchecked: values that were signed without the right passed as clean

**State:** fixed

**Found by.** An independent review of b897c52, which looked at the benchmark's checker.

**How it showed.** A key node signed values for a request that the finalized ledger lacked, or for a public request on a handle that was never made public. Both histories were clean.

**Cause.** The checker objected only to requests that it knew to be private. It took the claimed values for the signed ones. And no run ever asked a key node to sign a false value.

**Fix.** Signed values need a request that the finalized ledger took, as public, on handles that had been made public. Values that match no handle are wrong, and those that cannot be compared are a gap. Fronts record the signatures, and the checker verifies that they are on those values. The prowler now claims a false value for public requests, so that a key node that would sign one does.

**Cost.** Each benchmark makes at most one more call to one key node for each block that has a public request.

**Test.** `values_signed_for_a_request_of_an_abandoned_fork_are_a_violation` and `values_signed_for_a_handle_that_was_never_made_public_are_a_violation` are the first cases, and pass. Also `signed_values_that_match_no_handle_are_wrong`. The planted bug `false-claim-signed` was played once, and caught as `wrong` ten times. Replaced tests: the first cases moved to `doctored.rs` and now name the violation. `only_what_was_made_public_may_be_signed_for_all_to_see` and `the_values_of_a_direct_read_may_not_be_signed_for_all_to_see` now carry real signatures, and the first has one more case.

**Attack.** An independent review wrote a history in which true values were signed five seconds before their request's block was final, and it passed as clean. Such a signature is now the gap `late_stamp`, and `values_signed_well_before_their_block_was_seen_final_are_not_clean` failed before. It is not called a violation, since signatures have no stamp. A second review looked for a false alarm in that repair, by reading and in two short storms on a busy machine. A late stamp on a signature is only ever that gap, which every test with fronts tolerates, and a test without fronts records no signature. Nothing broke. The replaced tests are as strict or stricter.

**Commits.** c3e9ba8, be517b6, 0539797.
