# store-holes: after one damaged page an operator lost final values, called itself complete, and never got them back
**State:** fixed

**Found by.** An independent review of b897c52, which looked at the operators.

**How it showed.** In 135 starts on a store with one damaged file, 14 reported `complete` with up to 204,800 values gone, and said that those were not computed. Another 14 stayed `complete` with rows that could not be read.

**Cause.** `fjall` cuts a journal at the first entry that it cannot parse, or starts a keyspace anew, without an error. It keeps what came later, so the mark of the settled block outlived the rows that it stood for.

**Fix.** Each commit also saves the sum of the hashes of all entries. Each start reads every entry in the background, by the same look-up that answers calls, and compares. This knows nothing of how the database can fail, and so catches one lost, outdated or resurrected entry as it does a lost journal. Until it has passed, the operator is `backfilling`: it votes, and refuses a call about what it lacks.
A store that fails, does not open, gives a read error at any time, or makes the database panic is condemned. The process replaces itself, deletes the store, and catches up as after the loss of a disk. Errors of the machine, such as too many open files, condemn nothing.

A power cut could also take a folder from a new store, since its draft was not synced. `create_whole` now syncs it, and a test deletes each file and folder in turn. No real power cut of an operator was run.

**The campaign.** Each trial damages one of 17 kinds of file, in a store of 196,608 or 262,144 values with two journals and flushed tables, and starts a real operator on it. No reply may be wrong or disown a value. If the operator becomes `complete`, every vote, manifest and root is compared with a peer's. Nine trials in ten end early once it has discarded the store. A seed fixes the choices, but not the store's bytes.

| Code | Seed | Trials | Kept | Discarded | Rebuilt and compared | Failed |
|---|---|---|---|---|---|---|
| First version | 1 | 160 | 56 | 88 | 9 | 7 |
| First version, stopped by hand | 2 | 90 | 34 | 48 | 7 | 1 |
| Fixed | 1 | 160 | 59 | 92 | 9 | 0 |
| Fixed | 2 | 160 | 55 | 94 | 11 | 0 |
| Fixed, with kills while the store is filled | 4 | 161 | 38 | 108 | 15 | 0 |

None of the eight failures gave a wrong answer. In six, a lost `version` or `current` made the start end with "File exists", which was not taken for damage. In two, a flipped bit in a journal made the database panic and abort before the restart. Both are fixed. Two more runs never started, because the test and the program were of different builds. With the comparison of checksums taken out, the first trial of seed 2 fails. The files of evidence were not damaged, since the operator never reads them.

**Cost.** The store's format is 5, and an older store is refused, now with code 3. Each write costs one more look-up, on the writer's thread; that is unmeasured. Each start reads the whole store once, and is `complete` that much later: 1.5 to 2.3 s for 262,144 values, in a debug build on a busy machine. One bad page costs the whole store, and copying it again. So does a power cut that tears the journal in a way that `fjall` takes for corruption, which used to need a person.

**Test.** `faults`: `an_operator_with_a_page_of_zeros_in_its_store…` (the first case; it passes) and `no_damage_to_its_files…` (the campaign, with nine trials). In the operator: `one_entry_that_is_lost_outdated_or_back_from_the_dead…`, `a_store_that_has_lost_any_of_its_files_or_folders…` and `a_machine_that_is_short_of_something…`. Every fault test that ends in `Scene::finish` now also fails if a store was condemned.
Replaced: the first case now demands the value back, where it also took a refusal to start, and fails on the first reply that disowns it.

**Attack.** An independent review ran the store alone through 1,278 kills during commits, flushes and compactions, 288 failed system calls (no space, no memory, no files, no threads, an input/output error) and 660 flipped bits in the files that list a keyspace's files. No kill and no shortage cost a store. Three things broke:
- A healthy store was condemned if its check began during a commit, just as a flush ended, because `fjall`'s snapshot then shows half a batch. That needs a check whose thread starts late. The snapshot now waits for the commit. Test: `a_store_that_is_checked_while_it_is_written_and_flushed_is_whole`; a third of its length failed two runs in four without the repair.
- One input/output error threw a healthy store away, where it used to cost a restart. Now the first only restarts the operator, and a second in the new process condemns. A real operator with one injected error kept its store. With an error at every read of its journal it restarted twice and ended with code 1, so it does not loop. An error that outlasts the restart still costs the store. Test: `a_read_that_the_disk_fails…`.
- One of the 660 bits made `fjall` ask for 140 GB and abort at every start, with no advice and no rebuilding. The lists are now compared with the hashes that `fjall` writes and never reads, and all 660 condemn the store. That depends on its layout, which the test pins. Test: `a_flipped_bit_in_a_list_of_files_condemns_the_store`.

By reading only: a value or a root that an unchecked store holds is right, since a handle fixes its bytes and only final batches have roots, and an entry that is missing gives an error and no result. One wrong word remains possible before the check ends: if a dropped block's list of handles is lost and its rows are not, this operator reports them as computed, as it did before the block was dropped. No call was found by which a stranger causes a read error or a panic in the database.
The campaign's judge does catch silent loss: with the comparison of checksums taken out, 3 of 21 trials of seed 2 failed, two for missing votes and one by hanging. Which trials do so depends on the store's bytes, so it is the unit test and the first case that guard the comparison in every run.
The replaced tests are stricter, but for the first case's wait, which is longer and now ends in a demand for the value.

A second independent review ran the store's tests, and read those repairs against the database's source. A list of files is synced before `current` names it, so no kill or power cut leaves a healthy store with a wrong hash. No order of errors was found that restarts the operator for ever.
The wrong word on a dropped block's handles breaks no promise. The bytes are right, since the handle fixes them. The gateway's stage is that of the median operator, and key nodes act only on final requests, so nothing is opened or counted by it. It ends when the check condemns the store.
The loss of the empty file `store/lock` cost the whole store. It is now made anew: `a_deleted_lock_file_costs_no_store` fails without that. A third independent review read that last repair, and ran its test again. It played no new case. An existing lock file is left as it is, and the data folder's own lock still keeps a second process out, unless that file too is deleted under a running node.

**Commits.** ccce0cb, 377e513, 4e39826, a95cf3f, ad48123.
