# links-for-the-reader: a firm's reader, or a former key, could claim every open link

**State:** fixed

**Found by.** An independent reading of enrolment, before its release.

**Cause.** Links followed from a signature of the firm's reader, so that a clerk could export them again. But a link takes a worker's pay, and a reader must move no money. A change of keys left the links good, with only a warning.

**Fix.** They follow from the employer's own signature, or on the page from words that a contract wallet's clerk keeps. The contract voids them at any change of the officers or the reader.

**Tests.** `the_firms_reader_sees_who_has_not_claimed_and_can_work_out_no_link`, `test_whoeverLeavesTheFirmKnowsOnlyVoidLinks`.
