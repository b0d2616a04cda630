# given-up-second-restore-runs: a restore of a restore that had been given up ran on, and confirmed payments
**State:** fixed

**Found by.** An independent test of the fix of [copy-from-before-a-restore-runs](copy-from-before-a-restore-runs.md).

**How it showed.** Its machine came back after a third restore. All other nodes halted, and it did not.

**Cause.** Restores were ordered by their marks, and a second restore's lies up to 143 minutes in the future. Certificates and the note in `--state-dir` had the same mistake.

**Fix.** A restore writes its time into the state, and certificates go by that. Key nodes [say since when they have served](trial-restore-halts-a-lone-ledger.md), and say it once more before they halt. Where another restore has run, a folder needs its operator's word.

**Test.** `key_nodes_halt_only_a_chain_that_stood_still_when_they_left_it_whatever_the_marks`, `a_certificate_stops_a_given_up_restore_of_a_restore_until_its_operator_objects`, `a_folder_in_whose_place_another_restore_has_run_needs_its_operators_word`.
