# block-2-53: one bad key node kept every reader on the SDK out, through honest gateways

**State:** fixed

**Found by.** An independent review of b897c52, which looked at the gateways and read clients.

**How it showed.** A key node answered each request at once with junk that named block 2^53. `decrypt` ended after its whole deadline with "No gateway is giving a usable answer".

**Cause.** A gateway passes on the block that a key node names. The SDK demanded a safe integer of every share, and so threw away the whole line, with the honest answers in it.

**Fix.** A block that JSON cannot carry spoils only its own share, which counts as unsigned. Passing it on as a rounded number would not do, since 2^64 then fails in the hash of the signature.
The block in a handle's status, which can come from one operator, is read in the same way. The Rust client takes any block. By reading, no other field that a key node chooses can make a line unreadable in either client.

**Cost.** None.

**Test.** "one key node that names block … spoils no other answer" in `sdk/test/network.test.ts`, and `one_key_node_that_names_any_block_spoils_no_other_answer` for Rust, which never had the bug. The first case, a false key node behind real gateways, was run again and passed. Replaced tests: that case, `sdk/test/key-node.test.ts`, wrote the nodes' binary protocol by hand. The new test puts the same junk at the head of every line, and also tries 2^64.

**Attack.** An independent review read every field that a key node chooses, from its answer to the SDK. The gateway bounds the number and size of the ciphertexts and the share, and the rest have fixed types, so none can spoil a line. Nothing new was run.
It judged the new test as strict as the removed one: the cause was in the SDK alone, the same bytes reach it, exactly a threshold of good answers is left, and it also demands that nobody is blamed.

A second independent review put a false key node behind real gateways, beside exactly a threshold of honest ones, and read through the SDK while it sent 14 kinds of junk. They named blocks 0, 2^53 - 1, 2^53, 2^63 and 2^64 - 1, or had too few or too many ciphertexts,
bad points, odd lengths, a ciphertext or a share of 60 KB, or one of three bad signatures. The liar answered during each read, and each gave the right value within 1.6 s.

**Commits.** 26afe7e.
