# few-peers-read-all: an operator that few peers answered read the whole ledger before it voted
**State:** fixed

**How it showed.** With six claims, on a ledger of 10,000 blocks, the survey chose block 5, where the operator's disk ended. Ten bad seconds at its start thus made its return as long as the history, against O7.

**Cause.** Without seven claims it fell back on its own disk. Yet any final block is a safe start, since every skipped block is read in the end.

**Fix.** With fewer than 13 claims it starts at most 1,800 blocks behind the finalized one.

**Cost.** Should a block older than that lack a checkpoint, its work is computed in the ledger's order as the past is read, without its marks and requests.

**Test.** `with_too_few_claims_it_reads_no_more_of_a_long_history_than_of_a_short_one` failed before the fix and passes with it. The engine's random histories already start at any final block. Real processes were not run.

**Attack.** Not yet attacked.
