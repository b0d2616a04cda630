# key-node-never-ready: a key node on anvil was not ready five minutes after its start

**State:** open

**Found by.** `make test` on `d6b26ddf`, once, while the machine had ten times more work than cores.

**How it showed.** In `an_upgrade_outlasts_kills_and_reorganizations…`, one of four key nodes logged that it was registering its dealing key, and then nothing.

**Cause.** Unknown. The wait for that transaction's block would have logged its time-out. The start of the sender and the sending have none.
