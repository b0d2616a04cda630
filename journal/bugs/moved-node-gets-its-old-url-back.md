# moved-node-gets-its-old-url-back: the refresh that ended a move registered the old URL again
**State:** fixed

**Found by.** An independent test of changes of members.

**How it showed.** Peers that restarted later called the dead machine.

**Cause.** A process starts itself again at each change, and registered its `url` each time.

**Fix.** It hands on to its next self that it has done so.

**Test.** `a_member_is_called_where_it_last_said_unless_the_file_overrides_that`.
