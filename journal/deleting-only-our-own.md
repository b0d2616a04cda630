# Deleting only our own files

Three bugs destroyed a person's files for their names alone. So we listed every call outside tests that deletes, renames over or truncates a file.
Refusing any folder with an unknown file was rejected: people keep notes and logs in data folders, and released nodes allow that.

Hidden files inside a folder that a node owns do not count as another's.

| Place | What it destroys | Why that is its own |
|---|---|---|
| `folder::create_whole` | A draft | Its name is now `.veilpay.NAME.unfinished`. |
| `whole_file` | A draft, and the file that it is told to replace | The draft has a random name. Keys and new network files never replace anything. |
| Ledger: `index/` | All of it | It now must hold only the database's names. |
| Ledger: a snapshot | The index and the log | Now only on a replica, from `.incoming-snapshot`, which is saved only while the log has block 0 alone. |
| Ledger: `trial` | A file of that name | It now has no name. |
| Ledger: `clock` | Its contents | Now left alone if it is text, or longer than a note. |
| Ledger: the log | A torn end, or a damaged record | It begins with our format's name, and each record is tied to its salt. A restore cuts only its own copy. |
| Ledger: `blocks.end`, `.final`, `.salt`, `.lost`, `index.opening` | Those files | They are named after the log or the index. |
| Ledger: `raft/` | `state`, `unfinished`, and files named by a number | It now must hold no other names, and files of another chain stop a replica. |
| Key node: dealing keys | `KEY.key`, `KEY.unused` | The folder's name has the node's and the network's address, and the file's is a public key. |
| Key node: `handovers-ADDRESS`, `evidence.json`, `finalized.json`; any node's `network`, `node.lock` | Those files | Fixed names, in the node's own folder. |
| Operator: `store/`, `values/` and their marks | Whole folders, after damage or a move | They now must hold only the store's names. The audit found that an operator deleted anybody's `values/`. |
| `up` | `up.json`, `up.log`, `up.pid`, `pace.toml`, `sample/`, `network.toml`, each `node.toml` | Fixed names in `--dir`. The last two are read first, and keep their owner's settings. |
