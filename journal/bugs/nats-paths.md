# nats-paths: an operator looked for its NATS files in the working folder, and restarted itself for ever without them
**State:** fixed

**Found by.** An independent tester of upgrades and operations, on 6c8b07e.

**How it showed.** With `token_file = "nats.token"` beside `node.toml`, the operator started again every 5 s with "cannot read nats.token". A bad configuration should end with code 3.

**Cause.** Only the paths that all roles share were joined to the file's folder. And an error of IO that was not marked as one of the configuration was taken for a disk that may recover.

**Fix.** The three paths of `[operator.nats]` are relative to `node.toml`. The operator does not wait for its server, so whatever keeps it from setting up the connection is a bad configuration. `ca_file` is read at once, since the client would only retry it in the background.

**Cost.** A path that was meant to be relative to the working folder must be changed.

**Test.** `workers::the_servers_token_is_found_beside_the_configuration` and `workers::a_missing_file_for_the_server_is_a_bad_configuration`. Before the fix, both saw the operator restart itself.

**Attack.** An independent tester, on d4fa82f. A token beside `node.toml` worked. A missing token, a missing `ca_file` and a malformed credentials file each gave 3.
An absent server and a name that does not resolve left the operator up and not ready, as they should. A `ca_file` that holds no certificate is not refused at the start. TLS was not tried.

**Commits.** d096d9c.
