# store-holes: after one damaged page an operator lost final values, called itself complete, and never got them back
**State:** fixed

**How it showed.** In 135 starts on a store with one damaged file, 14 reported `complete` with up to 204,800 values gone, and said that those were not computed. Another 14 stayed `complete` with rows that could not be read.

**Cause.** `fjall` cuts a journal at the first entry that it cannot parse, or starts a keyspace anew, without an error. It keeps what came later, so the mark of the settled block outlived the rows that it stood for.

**Fix.** Each commit also saves the sum of the hashes of all entries. Each start reads every entry in the background, by the same look-up that answers calls, and compares. This knows nothing of how the database can fail, and so catches one lost, outdated or resurrected entry as it does a lost journal. Until it has passed, the operator is `backfilling`: it votes, and refuses a call about what it lacks.
A store that fails, does not open, gives a read error at any time, or makes the database panic is condemned. The process replaces itself, deletes the store, and catches up as after the loss of a disk. Errors of the machine, such as too many open files, condemn nothing.

A power cut could also take a folder from a new store, since its draft was not synced. `create_whole` now syncs it, and a test deletes each file and folder in turn. No real power cut of an operator was run.

**Cost.** The store's format is 5, and an older store is refused, now with code 3. Each write costs one more look-up, on the writer's thread; that is unmeasured. Each start reads the whole store once, and is `complete` that much later. One bad page costs the whole store, and copying it again. So does a power cut that tears the journal in a way that `fjall` takes for corruption, which used to need a person.

**Test.** `faults`: `an_operator_with_a_page_of_zeros_in_its_store…` (the first case; it passes) and `no_damage_to_its_files…` (the campaign, with eight trials). In the operator: `one_entry_that_is_lost_outdated_or_back_from_the_dead…`, `a_store_that_has_lost_any_of_its_files_or_folders…` and `a_machine_that_is_short_of_something…`. Every fault test that ends in `Scene::finish` now also fails if a store was condemned.
Replaced: the first case now demands the value back, where it also took a refusal to start, and fails on the first reply that disowns it.

**Attack.** Not yet attacked.
