# up-discards-settings: `down` and `up` erased edits to `node.toml`, and forgot the network's pace
**State:** fixed

**Found by.** An independent tester of upgrades and operations, on 6c8b07e.

**How it showed.** A gateway's `gas_per_s` and a key node's `waiting_handles` were gone after `down` and a plain `up`, without a word. So were `--block-ms` and `--pad-scale`, though sizes were remembered.

**Cause.** Every start wrote each `node.toml` from nothing, except the registrar's. The two options had fixed defaults.

**Fix.** Every node's file is treated as the registrar's was: it is read, and only its address is brought up to date. An operator's costs are replaced only if `--pad-scale` is given. Once the network has started, `up` notes its pace in `pace.toml`, which gives the defaults of the next start.

**Cost.** A `node.toml` that is wrong now stops `up`, until it is mended or deleted. An operator keeps its `slots` on a machine with other cores. Comments in the file are still lost. A network from before this fix keeps its costs, but needs `--block-ms` once more.

**Test.** `local::up_keeps_settings_and_pace_that_it_is_not_told_to_change`. Before the fix it lost the first edit.

**Attack.** An independent tester, on d4fa82f. Edits and pace were kept across `down` and `up`, with a further gateway, and in a moved folder. A misspelt setting and an empty file each stopped `up`, which named the file, and it started once they were put right.
It found one small flaw: costs are written before the start and `pace.toml` after it, so a start that fails leaves them at odds. After a failed `up --pad-scale 2`, a plain `up` ran at 2, while `pace.toml` said 0, which an operator whose file was deleted then got.
Likewise, a first `up` that is interrupted keeps its sizes and costs, but not its `--block-ms`. Giving the options again mends both.

**Commits.** 3221486.
