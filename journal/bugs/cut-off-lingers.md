# cut-off-lingers: WebSockets that were cut off kept their room, and one address shut everyone out of a ledger node
**State:** fixed

**Found by.** An independent review of the fix of [dripped-body](dripped-body.md).

**How it showed.** An independent review of [the account](dripped-body.md) filled a node from one address with 70 WebSockets whose calls loop. Once other callers had had them all cut off,
the node refused every address until the calls ended. A longer queue would have made that last longer.

**Cause.** A socket learned that it was cut off only when it next read or wrote, and the ledger does neither while a call waits. Its bytes still filled the room, but no longer counted against its address, so no hog was left to cut off.

**Fix.** The task of every WebSocket ends as soon as its connection loses its place (`Meter::cut_off`).

**Cost.** None.

**Test.** `a_websocket_that_is_cut_off_lets_go_of_its_room_while_its_call_still_waits`, seen to fail before. The first case, run again: all 150 calls of another address were answered, where over 50 in a row had failed.

**Attack.** An independent review ran the test again, and read both kinds of socket: each waits for the cut-off beside everything else that it can wait for, and a call that waits in a lane holds no socket. It found nothing, and played no new form.
The branch for streams between nodes has no test of its own.

**Commits.** 85f3a4b.
