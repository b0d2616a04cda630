# unread-copies: streamed replies that nobody read were not counted
**State:** fixed

**Found by.** An independent review of b897c52, which looked at the gateways and read clients.

**How it showed.** 45,568 unread copies of one signed request took a gateway to 3 GB, with a limit of 1 GiB, and none was refused.

**Cause.** A reply was charged its declared size, which is zero for a stream.

**Fix.** Each piece of a streamed reply is charged to [the account](dripped-body.md) as it is made, until it has left. A reply that finds no room is broken off.

**Cost.** A reader whose reply is broken off at a full gateway has to call again.

**Test.** The form "unread copies" in `apps/cli/tests/caller_memory.rs`, which is the first case: the gateway's peak has grown by under 50 MB after it, where it grew by 610.
It replaces `answers_that_are_never_read_take_no_more_memory_than_the_limits_allow`, with the same 6,000 copies and a bound of 80 MB in place of 200.
With so little room the charges for connections and requests stop that form too, so `streamed_replies_that_are_never_read_do_not_pile_up` shows the charge for pieces by itself.

**Attack.** An independent review ran the form again. It also read whether a reader who closes its window can keep one of the gate's turns for ever. It cannot, since the HTTP library
stops polling a reply only after it has taken a piece. The test that replaced the given one has the same copies and a tighter bound.

**Commits.** 13744db.
