# index-gap: a ready node served an index with a hole, and ran a final transaction twice
**State:** fixed

**Found by.** An independent review of b897c52, which looked at the bundled ledger.

**How it showed.** Final blocks were `null`, what they wrote was gone, and nonces fell back. It took one flipped bit in a journal, or tables that were older than the journals, or a power cut soon after the first start.

**Cause.** The node believed the index's last block, and nothing checked the rows before it. The database has no checksum on a batch's sequence number, and does not notice a missing journal.
A new index was also given its name before all its folders were synced.

**Fix.** Each batch stores the sum of the hashes of all rows, and of the log's salt. A start adds them up again, before it answers anyone. So a row of any table that is lost, changed, added or back at an old value is
noticed, and so is another node's index. The index is then rebuilt, but only once the whole log is known to be intact and of this chain. `create_whole` syncs the whole draft, and then the folder that it is in.

**Cost.** A start reads the whole index, which it used to do in the background, and writing a row first reads its old value. With about 2 million slots, in a debug build on a busy machine, a restart took
2.2 to 2.8 s where it had taken 0.3 to 0.4 s, and a rebuild 7.8 s where it had taken 5.3 s. The restart grows with the number of rows, so expect up to a minute for 50 million; that was not measured.
An index from before this change is rebuilt once.

**Test.** In `damage.rs`: `an_index_in_which_any_kind_of_row_is_lost_or_changed_is_rebuilt`, `an_index_that_lacks_blocks_in_its_middle_is_rebuilt`, `an_index_with_a_wrong_sequence_number_is_rebuilt`,
`an_index_that_lacks_any_one_file_or_is_another_nodes_is_rebuilt`, `an_index_is_not_deleted_unless_the_log_can_replace_it` and `every_folder_of_a_new_index_is_synced_after_all_that_is_in_it`.
The first cases, `schedules.py index-gap-bit`, `index-gap-copy` and `index-gap-cut`, each held once. See also [the campaign](../damaging-the-ledgers-files.md).

**Attack.** An independent review read the checksum and the rebuild, and ran 160 more rounds of the campaign, in which damage to the index no longer excuses a refusal or an error. They held.
The test of `known_slots` lost only an assertion about a state that no longer exists. A second review checked that. The clause "only once complete" kept a filter that was still being filled from hiding a stored slot.
Now `Index::open` returns only after it has filled the filter, and `Index::create` makes an empty index, so nobody can ask a filter that is incomplete. But no test was aimed at that,
so `damage::an_index_that_is_kept_hides_no_slot_from_the_first_call_after_a_start` now holds it. It fails with the filling taken out.

**Commits.** cd32ae8.
