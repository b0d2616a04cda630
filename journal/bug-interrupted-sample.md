# interrupted-sample: after a badly timed Ctrl-C, `up --sample` failed from then on
**State:** fixed

**How it showed.** `up --sample` was interrupted while its pay waited for finality. The next one stopped the network, and asked for a `--reference` that `up` does not have.

**Cause.** The sample's deposit had no reference, and an equal deposit without one is refused once a pay has followed.

**Fix.** The deposit has a fixed reference. The test also showed that `up --json` could lose the reason for a failed start, so that is now read from the log.

**Cost.** None.

**Test.** `local::an_interrupted_sample_is_finished_by_the_next_up`, which is the first case.

**Attack.** Not yet attacked.
