# second-hold-stops-nothing: a second `--hold` said "due", and a running `pay` then paid for good

**State:** fixed

**Found by.** An independent test of the fixes to firms.

**How it showed.** `pay --hold` exited 0 while the same file, without it, was between its proof and its release.

**Cause.** A run that was held already got no `hold`, so nothing voided the release. The new test found a second way: a release read the version of the dues only after its sender had looked, and so lifted a hold that came in between.

**Fix.** A `--hold` with no payment left to make always sends `hold`. What a release has seen includes that version.

**Not chosen.** Only raising the version would keep the corrected file working, but not stop a `pay` that has yet to look at what is due.

**Cost.** Such a repeat takes a transaction, and on the page a prompt. Only `release` then pays the run, and no corrected file does.

**Test.** `apps/payroll-client/tests/firms/holds.rs` holds before each call of a pay, and of a release.
