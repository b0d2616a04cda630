# long-replies-to-gateways: a bad node could make a gateway hold 32 MB for each look-up or claim
**State:** fixed

**Found by.** An independent review.

**How it showed.** An independent review suspected it from the code. An operator that answers each look-up of a handle with 30 MB, and then stalls, shows it.

**Cause.** Every reply from a peer could have 32 MB, and anyone can have a gateway make hundreds of calls at once.

**Fix.** A gateway takes at most 16 KiB from a node. The caller of a look-up or a claim is charged that much for each node that is asked, in [the account](dripped-body.md).
Callers of `/v1/overview` who hang up also no longer leave a task behind.

**Cost.** None.

**Test.** The form "an operator's long replies" in `apps/cli/tests/caller_memory.rs`.

**Attack.** An independent review ran the form again, and read each call that a gateway makes: the longest honest reply has 32 signatures, far below the bound.
An operator still takes 32 MiB from a peer for each call, at most 24 at once from the peer that it copies from and three from any peer. docs/operating.md now gives those numbers. That was read and not played.
A second independent review lowered that bound, which let one bad peer add 864 MiB. No reply between nodes may now exceed 5 MiB, since the longest honest one has 4,096 proofs of up to 1,200 bytes, and 4,096 ciphertexts take 2.1 MB.
So a bad peer can add 135 MiB of replies, by calculation. They stay outside the account of callers, since the operator alone decides how many calls it makes, and docs/operating.md counts them in its ceiling.
`a_peer_may_send_the_longest_honest_reply_and_little_more` was seen to fail before. A third independent review ran that test again, and read each call between nodes for an honest reply that the new bound would refuse. It found none: a manifest comes in pages of 4,096 entries, and 1,024 operands with their proofs take under 2 MB. That was worked out, and not played.

**Commits.** c54445c.
