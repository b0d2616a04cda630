# dry-run-passes-a-stopped-run: a dry run passed a file that `pay` refused

**State:** fixed

**Found by.** An independent test of the fixes to firms.

**How it showed.** After a late `--hold`, the dry run exited 0 and the pay 4. So it did with `--yes`, if a token firm's treasury was short.

**Cause.** A dry run left the command early, and had its own copy of some later checks.

**Fix.** It takes the command's own path, up to the point where that signs, and both checks come before that point. A pay counts the deposits that wait without taking them in first.

**Cost.** None.

**Test.** `e2e/clerks/second_thoughts.rs` and `e2e/clerks/money.rs` give both refusals with and without `--dry-run`.
