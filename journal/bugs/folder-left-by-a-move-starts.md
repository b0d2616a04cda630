# folder-left-by-a-move-starts: the folder that a move had left behind started without a question
**State:** fixed

**Found by.** An independent test of the fix of [old-folder-starts-silently](old-folder-starts-silently.md).

**How it showed.** A network was copied to another path, vouched for and used. Started at its old path, it confirmed payments and lacked those. By reading, a damaged `blocks.place` switched the check of the place off too.

**Cause.** The old place stayed known in `--state-dir`. A name that did not parse counted as none.

**Fix.** A folder that takes a new place deletes the one that it came from. Only a missing file means that a folder has had no place.

**Cost.** Going back to the original after trying a copy takes one more `touch`. A move to another machine cannot reach the old one's `--state-dir`, so there only other nodes stop what was left.

**Test.** `a_folder_that_a_move_has_left_behind_or_whose_place_is_damaged_needs_its_operators_word`.
