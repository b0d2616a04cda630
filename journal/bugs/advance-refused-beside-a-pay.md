# advance-refused-beside-a-pay: an advance that fitted was refused if a pay landed beside it

**State:** fixed

**Found by.** An independent test of the clients.

**How it showed.** 24 tries exited 4 in 228 advances under load.

**Cause.** A pay changes the headroom, and the client did not begin again.

**Fix.** It does, if the worker was paid meanwhile. The page still draws only on the headroom that it showed.

**Test.** `e2e/clerks/advances.rs`.
