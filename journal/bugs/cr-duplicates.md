# cr-duplicates: with CR line ends, a worker's second line was lost and reported as done

**State:** fixed

**Found by.** An independent review of b897c52, which looked at payroll and the contracts.

**How it showed.** A Macintosh CSV gave one worker bonuses of $100 and $900. `pay` exited 0, the $900 was not paid, and the run could never be finished.

**Cause.** Duplicates were found by their line numbers, and the CSV reader counted only line feeds, so every line was number 1.

**Fix.** The file is split into lines at CR, LF and CRLF, and the lines are counted there. See [open-quote](open-quote.md).

**Cost.** None.

**Test.** The case "a worker who is named twice" of `vectors/sheets.json`, with each line end, in Rust and in TypeScript. The first case, run again on a real network: exit 3, "line 4: 0x… is already on line 2". The replaced tests are listed under open-quote.

**Attack.** It held. The 300,000 files of an independent review (see [open-quote](open-quote.md)) had all three line ends, stray ones among them, and workers who were named twice, in either case of letters.

**Commits.** 4bf073d.
