# shared-buffer-credit: a stranger with two addresses could push a node's account past its ceiling
**State:** fixed

**How it showed.** An independent review had 280 connections of one address leave the same cached block unread, and then asked for room from a second address, 256 KiB at a time.
An account with a limit of 10 MiB passed 16 MiB, where the documents allow one and a half times the limit and one reply. It was shown on the account alone, and not at a real node. Only the ledger shares buffers among callers.

**Cause.** Whoever has a connection closed may take up to 256 KiB of its room at once, however full the node is. A shared buffer counted as that connection's room, though closing it frees the buffer only if nobody else keeps it.

**Fix.** A buffer that another reply kept first is not counted among what closing a connection frees. That repair has not been attacked.

**Cost.** At a full ledger, more readers of one block may be closed to make the same room.

**Test.** `closing_a_connection_makes_no_room_for_a_buffer_that_others_still_share`, in `crates/node/src/room.rs`. It failed before.

**Attack.** Not yet attacked.
