# worn-connections: honest HTTP/2 callers filled a node by staying connected
**State:** fixed

**How it showed.** An independent review had 20 callers send small requests, one at a time, to a server with 4 MB of room. They were soon refused. With default settings about 1,500 browsers would have filled a ledger node behind TLS, which was worked out and not played.

**Cause.** [The account](bug-dripped-body.md) charged a connection 64 bytes of the library's tables for every byte that it had ever sent, as if all its requests were open at once.

**Fix.** Frames are counted in place of bytes, and the count starts again whenever no request is open and no reply waits to be written. The connection pays for its busiest spell.

**Cost.** None. A connection is still charged the first 2 MiB that it sends, which remembered headers can keep alive. So about 500 that have each sent that much fill 1 GiB, and the largest are then closed for newcomers.

**Test.** `callers_that_ask_one_thing_at_a_time_do_not_fill_a_server_by_staying`, which is the first case, and was seen to fail before. The HTTP/2 forms of `caller_memory.rs` still pass.

**Attack.** Not yet attacked.
