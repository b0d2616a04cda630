# up-lost-identity: one `up` with one identity key missing ruined the network file
**State:** fixed

**Found by.** An independent review of b897c52, which looked at the key nodes, streams and chain client.

**How it showed.** With `key-02/identity.key` moved away, `up` made a new key, wrote it into `network.toml`, and failed. Every later `up` failed too, even with the key restored.

**Cause.** The plan made any key that was missing, and only the committees' sizes were compared before the file was written again.

**Fix.** The plan first holds the folder against its network file, and writes nothing until that has passed. Every operator's, key node's and gateway's key, and the registrar's, must be there
and be the right one. The funder's must be there, and the ledger refuses a wrong one. The error names the file to restore. Only a further gateway gets a new key, and the replicas a new secret if theirs is gone, since nothing else names it.

**Cost.** None. As before, `up` does not start a network that has lost a key for good. Its other nodes can be started by hand.

**Test.** `local::a_key_that_is_missing_or_wrong_stops_up_before_it_changes_anything`. The script that first showed the bug fails on b897c52, and passes now.

**Attack.** An independent review ran `up` with an empty key file, which is refused by name, and with one replica's whole folder gone. That broke: if it was the first replica's, `up` said that the network was on another ledger and advised a new folder, where the code before the fix had started it. Any replica's folder now does, and `local::up_starts_a_network_whose_first_replica_has_lost_its_folder` holds that. A second review ran `up` on three replicas without the first one's folder, without the first two, and without the last two. Each time all three came back with the same hash for an old final block, and went on. Without any of the three, `up` refuses. Nothing broke.

**Commits.** 32efc16, 67f843d.
