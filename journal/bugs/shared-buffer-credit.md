# shared-buffer-credit: a stranger with two addresses could push a node's account past its ceiling
**State:** fixed

**Found by.** An independent review of the fix of [same-address-lockout](same-address-lockout.md).

**How it showed.** An independent review had 280 connections of one address leave the same cached block unread, and then asked for room from a second address, 256 KiB at a time.
An account with a limit of 10 MiB passed 16 MiB, where the documents allow one and a half times the limit and one reply. It was shown on the account alone, and not at a real node. Only the ledger shares buffers among callers.

**Cause.** Whoever has a connection closed may take up to 256 KiB of its room at once, however full the node is. A shared buffer counted as that connection's room, though closing it frees the buffer only if nobody else keeps it.

**Fix.** A buffer that a second reply has kept is not counted among what closing a connection frees. If its only keeper has just been closed, the next must find room for it.

**Cost.** At a full ledger, more readers of one block may be closed to make the same room.

**Test.** `closing_a_connection_makes_no_room_for_a_buffer_that_others_still_share`, in `crates/node/src/room/tests.rs`. It failed before.

**Attack.** An independent review broke the first fix, which still counted a shared buffer for the connection that kept it first. With 48 buffers that two connections kept each, the account again passed 16 MiB, also where a buffer was shared only once its first keeper had been closed.
Both were shown on the account alone, by `closing_the_first_keeper_of_a_buffer_makes_no_room_if_another_keeps_it_too`.

Another review read that repair, and wrote no new attack. It followed a connection that keeps one buffer twice, a first keeper that lets go before the second, and a buffer whose keepers were all closed. In each the counts balance, and no room is lent that a close does not free.
It ran `apps/cli/tests/caller_memory.rs` once on real nodes with the repair, and that passed.

**Commits.** a922627, fe1a735.
