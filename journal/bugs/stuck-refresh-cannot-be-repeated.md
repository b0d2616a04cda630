# stuck-refresh-cannot-be-repeated: a refresh that could not end blocked every later one
**State:** fixed

**Found by.** An independent test of changes of members.

**How it showed.** Each `refresh` exited 0 and sent nothing.

**Cause.** Any two refreshes are equal, and a ceremony keeps the dealing keys of its start.

**Fix.** A ceremony no longer counts as under way once too few of its keys are usable and still registered. The command refuses one that could not end.

**Test.** `key_nodes_whose_backups_fail_go_on_answering_and_get_no_share_for_a_spent_key`.
