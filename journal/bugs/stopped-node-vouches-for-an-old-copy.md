# stopped-node-vouches-for-an-old-copy: a node that was as old as a copy of the ledger vouched for it
**State:** fixed

**Found by.** An independent test of the fix of [old-folder-starts-silently](old-folder-starts-silently.md).

**How it showed.** A gateway had been down since a snapshot. It was the first to call that snapshot on another machine, which then ran without a confirmed payment.

**Cause.** A certificate proves that a block was final, and never that no later one was. Any from the folder's last minute was taken for that.

**Fix.** No node vouches any more. Asking more of them would not do: a lone ledger confirms blocks while all of them are down or cut off, so all that they hold is the same whether or not it went on.
A folder that has moved exits with 3, until its operator [says that it is the newest](late-word-passes-every-copy.md). Certificates still halt a ledger whose operator was wrong.

**Cost.** Every move of a lone ledger needs a person, and so does every start of a container that forgets its `--state-dir`.

**Test.** `a_folder_that_last_ran_elsewhere_starts_only_on_its_operators_word_for_that_folder_and_place`.
