# open-files: idle connections from one address made replicas exit
**State:** fixed

**Found by.** An independent review of b897c52, which looked at the bundled ledger.

**How it showed.** With 4,096 files allowed, 4,200 silent connections left a replica none for its log. Two exited, and blocks stopped.

**Cause.** The server took 16,384 connections whatever the limit on open files was, and WebSockets on top.

**Fix.** The server needs a permit before it accepts a socket, and the socket keeps it until it is closed, as a WebSocket too. There are as many permits as files, less half of them or 4,096 for the node itself.
Some are never given to a connection that stays, so a newcomer can always be looked at, and take the place of a hog's. `veilpay-ledger` raises its soft limit, as `veilpay` did.

**Cost.** With 4,096 files a node takes 1,536 connections. It says so when it starts.

**Test.** The form "idle connections" in `apps/cli/tests/caller_memory.rs`, which counts the files of real nodes that may open 1,024. The first case, `schedules.py open-files`, run again: all three replicas kept running.

**Attack.** An independent review ran the form again, and the bound on files held. But idle connections still stopped blocks, by using up a small room
in place of the files. That is [crowded-out-members](crowded-out-members.md).

**Commits.** 13744db.
