# repeat-releases-a-hold: a repeated `pay` released another file

**State:** fixed

**Found by.** An independent test of the command line.

**How it showed.** Running a finished `pay` again paid a held $15,000 bonus of another file for good.

**Cause.** `pay` funded if anything of its period was due.

**Fix.** It funds only if a payment of its own file is due, and refuses if that would end the hold on any other. See [what-a-release-pays](../what-a-release-pays.md).

**Cost.** A file of only the corrected lines no longer releases the rest of a held run.

**Test.** `only_a_release_or_its_own_file_ends_a_hold_and_either_officer_can_release`, in `apps/cli/tests/e2e/clerks/holds.rs`.
