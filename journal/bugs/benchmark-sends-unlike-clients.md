# benchmark-sends-unlike-clients: the benchmark's employers sent as no shipped client does

**State:** fixed

**Found by.** A review of the project's history.

**How it showed.** After inclusion missed its limit, 6cdccb46 had them broadcast each batch without waiting for the last answer.

**Cause.** The load was changed, and not the client or the ledger.

**Fix.** 39297f27 undoes that.

**Cost.** Inclusion figures that were measured in between did not include the sender's own queue.

**Test.** None: it is a change to the load.
