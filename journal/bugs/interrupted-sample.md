# interrupted-sample: after a badly timed Ctrl-C, `up --sample` failed from then on
**State:** fixed

**Found by.** An independent review of b897c52, which looked at the pages and the local network.

**How it showed.** `up --sample` was interrupted while its pay waited for finality. The next one stopped the network, and asked for a `--reference` that `up` does not have.

**Cause.** The sample's deposit had no reference, and an equal deposit without one is refused once a pay has followed.

**Fix.** The deposit has a fixed reference. The test also showed that `up --json` could lose the reason for a failed start, so that is now read from the log.

**Cost.** None.

**Test.** `local::an_interrupted_sample_is_finished_by_the_next_up`, which is the first case.

**Attack.** An independent review removed the record of a finished sample, which is what an interruption at the very end leaves. The next `up --sample` kept the same firm, with one run and one deposit. Five kills earlier in the start, all before the firm was founded, did no harm either. The moved test is as strict as the first case. Nothing broke.

**Commits.** 32efc16.
