# catalog-bad-sector-loops: an unreadable sector of the catalog restarted an operator for ever

**State:** fixed

**Found by.** An independent test of disk faults.

**How it showed.** It started again 18 times in 90 s, with an error that named no file.

**Cause.** An input/output error may pass, so it never counted as damage, however often it came.

**Fix.** The first error names the file and notes the entry. If the next start cannot read it either, the catalog is cut before that sector, and the later packs are copied again.

**Test.** `an_entry_of_the_catalog_that_the_disk_never_gives_is_cut_off_and_its_packs_are_copied_again`.
