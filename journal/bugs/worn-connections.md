# worn-connections: honest HTTP/2 callers filled a node by staying connected
**State:** fixed

**Found by.** An independent review of the fix of [dripped-body](dripped-body.md).

**How it showed.** An independent review had 20 callers send small requests, one at a time, to a server with 4 MB of room. They were soon refused. With default settings about 1,500 browsers would have filled a ledger node behind TLS, which was worked out and not played.

**Cause.** [The account](dripped-body.md) charged a connection 64 bytes of the library's tables for every byte that it had ever sent, as if all its requests were open at once.

**Fix.** Frames are counted in place of bytes, and the count starts again whenever no request is open and no reply waits to be written. The connection pays for its busiest spell.

**Cost.** None. A connection is still charged the first 2 MiB that it sends, which remembered headers can keep alive. So about 500 that have each sent that much fill 1 GiB. One of them is then refused once, and moves to a new connection.

**Test.** `callers_that_ask_one_thing_at_a_time_do_not_fill_a_server_by_staying`, which is the first case, and was seen to fail before. The HTTP/2 forms of `caller_memory.rs` still pass.

**Attack.** An independent review found two holes, each with a test that was seen to fail before.

- The 2 MiB were the same bug, only later. Once such connections had filled a server they were refused for as long as they stayed, though no request was open, since none was a hog and a refusal counts as activity.
  A connection that is refused after it has sent 128 KiB is now told to go away, unless it is a member's. Its open calls may take as long as they need, and the caller's next call opens a new one.
  The tests are `a_crowd_whose_connections_have_sent_enough_to_fill_a_server_gets_new_ones`, and `a_call_that_waits_outlives_the_renewal_of_its_connection`, which guards the repair and passed before it.
- The HTTP library skips empty lines before HTTP/2's preface, and the meter did not. With one newline in front, a connection was charged as HTTP/1, at most 64 KiB for up to 4 MiB. 400 of them added 228 MB to a real ledger node with 128 MB of room, and 64 MB after the repair.
  The meter now skips them too (`a_connection_pays_as_http2_even_if_empty_lines_come_before_its_preface`). A preface behind an HTTP/1 request does not begin HTTP/2, which was played.

A third independent review attacked both repairs on a real server, and they held. It put 11 beginnings before the preface, each with and without a pause: lone carriage returns, blanks, 20,000 newlines, and HTTP/1 requests with and without an upgrade. Every connection that then spoke HTTP/2 paid as HTTP/2.
It also had 32 honest callers on 8 connections make 9,600 uploads to a server with 8 MB of room, with and without a gateway's turns by address. About 240 tries were refused with 503, no call failed in any other way, and none was handled twice. TLS and browsers were not played.
The count of frames kept step with frames that came byte by byte, as far as 400 honest calls in 4 MB of room can show.
The HTTP library itself answers 400 to a preface that comes byte by byte. Clients send it in one piece.

**Commits.** 85f3a4b, 83e4490.
