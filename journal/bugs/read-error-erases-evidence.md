# read-error-erases-evidence: one failed read made a key node overwrite its evidence

**State:** fixed

**Found by.** An independent test of disk faults.

**How it showed.** After one EIO at a start, the next exhibit replaced all earlier ones.

**Cause.** Any error of the read was taken for a missing file.

**Fix.** A read is tried twice, and logged if it fails. The file is read before each write, and not written while it cannot be read. A copy of a damaged file is kept.

**Test.** `a_file_of_evidence_that_cannot_be_read_is_not_written_over`.
