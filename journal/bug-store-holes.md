# store-holes: after one damaged page an operator lost final values, called itself complete, and never got them back
**State:** fixed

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

**Attack.** Not yet attacked.
