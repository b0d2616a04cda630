# open-quote: one `"` in a pay file dropped every worker after it, and `pay` succeeded

**State:** fixed

**Found by.** An independent review of b897c52, which looked at payroll and the contracts.

**How it showed.** A file had three workers, and the first was named `"Annie Lee`. The command exited 0 with "Paid 1 of the file's 1 workers". Two ditto marks in a column of notes dropped a worker too.

**Cause.** The command line used a general CSV reader, in which a quoted cell may go on over several lines. The pages had a reader of their own, and nothing held the two together.

**Fix.** One line is one worker. The command line now splits a file into lines first, as the pages do, and no longer uses the `csv` crate. Both replay `vectors/sheets.json`, with each of the three line ends.
Writing those files showed other doubtful forms, which both now refuse: `"1"00`, a second column named `limit`, `"0,500"` (which the pages read as $500), and characters that an editor may show as the end of a line.
Where the two differed harmlessly, both now take `"$1,250.50"` and an address in capitals.

**Cost.** The command line now refuses some files that it took: those with a cell of several lines, a quotation mark inside an unquoted cell, an address without `0x`, or blank lines before the header.

**Test.** `files_are_taken_and_refused_as_the_vectors_say_whatever_ends_the_lines`, `a_file_that_is_taken_has_a_row_for_each_line`, and "a CSV file is taken or refused as on the command line". The first case, run again on a real network: exit 3, "line 2: a quotation mark is left open, or misplaced". Replaced tests: the two given tests of `apps/payroll/tests/sheets.rs`, the three examples in `sheet.rs` and the CSV tests of `apps/web/test/units.test.ts` became cases of the vectors. The given test for quotation marks let a file be taken if it had all three workers; the vectors demand a refusal that names the line.

**Attack.** An independent review ran both readers on 300,000 files, most of them damaged with quotation marks, odd spaces, control characters and broken UTF-8. They took the same 56,365 with the same rows, and named the same lines in the rest.
It held the files that were taken against Python's `csv` module, in place of a spreadsheet. No worker was lost or added. The one difference that it saw is a space before an opening quotation mark: both readers take ` "12,345"` as one cell, where that module cuts it at the comma.
By reading, the vectors are at least as strict as the tests that they replaced.

**Commits.** 4bf073d.
