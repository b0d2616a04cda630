# member-writes-into-status: a member could send terminal codes through `status`
**State:** fixed

**Found by.** An independent test of the operators.

**How it showed.** A registered URL erased lines of the report, and wrote its own.

**Cause.** The URL was printed as it was.

**Fix.** It is escaped.

**Test.** `a_member_is_called_where_it_last_said_unless_the_file_overrides_that`.
