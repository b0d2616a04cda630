# handover-loses-registers: nobody could read an earlier register after a handover

**State:** fixed

**Found by.** An independent test of the command line.

**How it showed.** `register` failed for both keys, and so did paying the rest of a period.

**Cause.** A payment's lines were granted only to the reader of that time.

**Fix.** The client finds their inputs in the ledger's history, and `showPayments` grants them to the present reader.

**Cost.** Once, a transaction for each nine payments. Each reading fetches their receipts.

**Test.** `a_second_approver_signs_only_what_its_own_file_says`, in `apps/cli/tests/e2e/clerks/keys.rs`.
