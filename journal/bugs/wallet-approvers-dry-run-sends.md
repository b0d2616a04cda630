# wallet-approvers-dry-run-sends: a dry run sent a transaction

**State:** fixed

**Found by.** An independent test of the fixes to firms.

**How it showed.** A contract wallet checked its first proposal, and its signer's nonce rose. So did a new employer's, after a handover.

**Cause.** Many reads first ask the firm for a grant, and none knew of dry runs.

**Fix.** `--dry-run` and `--check-quota` run on a host that refuses to sign or send.

**Cost.** Where a grant is missing, they exit 3 and say that nothing could be checked.

**Test.** `a_second_approver_signs_only_what_its_own_file_says`, in `e2e/clerks/keys.rs`, holds the case of a handover.
