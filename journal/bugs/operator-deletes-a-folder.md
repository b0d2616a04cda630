# operator-deletes-a-folder: an operator deleted any `values/` in its data folder
**State:** fixed

**Found by.** [The audit](../deleting-only-our-own.md) of every place that deletes a file, by reading.

**How it showed.** It was not played. It takes a `data` folder that holds other things.

**Cause.** A `values/` without a catalog counted as a damaged store, and was begun anew.

**Fix.** An operator exits with code 3 if one of its store's folders holds a name that no store has.

**Test.** `a_folder_that_only_has_the_name_of_the_stores_is_refused_and_kept`.
