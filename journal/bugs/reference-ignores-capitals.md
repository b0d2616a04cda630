# reference-ignores-capitals: after `claim-aB3`, an equal `claim-Ab3` was called done and not paid

**State:** fixed

**Found by.** A model that ran 21 firms as a payroll bureau would.

**Cause.** A reference goes on the ledger in small letters, with single digits padded.

**Fix.** The firm keeps a memo of its first spelling, and any other is refused. Sending the capitals to the ledger was rejected: a repeat in other capitals, or by an earlier release, would pay twice. Refusing all capitals would break scripts. A new reference costs one more transaction.

A reference that an earlier release used has no memo, and at first any spelling still counted as its repeat. Nothing on the ledger tells the two apart, so a file with a worker who was paid under such a reference is now refused, even with `--yes`. The cost is that a true repeat across the upgrade exits 3, where it exited 0. The file's other workers can be paid once those lines are removed.

**Test.** `a_reference_in_another_spelling_is_neither_called_done_nor_paid`.
