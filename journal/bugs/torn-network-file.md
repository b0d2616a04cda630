# torn-network-file: a failed write during `up` emptied the network file
**State:** fixed

**Found by.** An independent review of b897c52, which looked at the key nodes, streams and chain client.

**How it showed.** With the disk full during a second `up`, `network.toml` had 0 bytes. If it was then deleted, `up` deployed anew over the old ledger and said that all was well.

**Cause.** The file was truncated in place and never synced, and a missing file meant a first start.

**Fix.** `whole_file` writes a draft, syncs it, renames it and syncs its folder. Network files, key files, `node.toml` and the sample's accounts all go through it. `keygen` and `deploy`
rename without replacing, so they overwrite nothing even in a race, and a failed `keygen` leaves no empty file. `up` refuses a folder that has configured nodes and no network file.

**Cost.** Two syncs for each of these files.

**Test.** `local::the_network_file_is_never_written_in_place_and_its_loss_deploys_nothing_anew` and `local::a_key_that_cannot_be_written_leaves_no_file`. The script that first showed the bug fails on b897c52, and passes now.
It aims its fault at the file's own name, though, which is no longer written to. No power was cut.
`local::a_key_that_keygen_has_made_survives_a_power_cut` came later. It runs `keygen` under the shim of `testing/powercut/`, and finds the key's bytes and its name synced. `deploy` calls the same function.

**Attack.** An independent review ran `up` on a network file that was empty and on one that was cut short, and both exit with 3. It killed a first `up --sample` with SIGKILL at five moments from 0.3 to 4 s, before and after the network file was written, and each next `up` finished. It only read `whole_file`, and cut no power. Nothing broke.

**Commits.** 32efc16.
