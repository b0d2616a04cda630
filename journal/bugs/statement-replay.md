# statement-replay: a bad gateway's replays kept an employer from reading its statements
**State:** fixed

**Found by.** Not recorded.

**How it showed.** An employer had read 1,000 wide statements. They were brought to an honest gateway again, over and over, and its new statement was refused: "this reader asks too often". That could last until they expired, an hour later.
Replays also stood ahead of a new statement, and had it refused when the gateway was full. The threat model admitted a delay, but promise R11 says that bad gateways cost a read only time.

**Cause.** A request counted against its reader's allowance anew every ten seconds, so 10,000 overheard handles were enough to keep it empty.

**Fix.** A gateway remembers the covered requests that it has admitted, for one to two hours. One that comes again counts against no allowance, and stands 10 s behind new ones, so it also gives way to them.
The memory is a Bloom filter. A longer life in the present cache would not have done, since a bad gateway has seen enough requests to empty any cache.

Two delays remain. Requests that this gateway never saw each count once, so 100,000 hoarded handles take a reader's allowance for 100 s at each gateway. And best effort is as it was, since strangers could fill the filter.

**Cost.** Up to 32 MiB at a gateway. A reader who reconnects after more than 10 s stands 10 s further back in its own firm's backlog, and so does about one new request in 2,000 at full load (worked out, not measured).
A reader can repeat its own old requests without an allowance, behind its firm's new ones.

**Test.** The pool's `replays::replays_of_all_that_an_employer_has_read_do_not_use_up_its_allowance` and `replays::replayed_statements_stand_behind_a_new_one_and_give_way_to_it` are the first cases. Both failed before, and pass now. It was not played on real processes.

**Attack.** An independent review read the fix and ran its tests, and found no way past it but those told above. A replay that would cost gas still counts against the allowance, and a filter that is full only makes requests stand back. The 32 MiB were in no stated ceiling, and now are in docs/operating.md.

**Commits.** 8ceb2e3.
