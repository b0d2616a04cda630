# one-trusted-endpoint: by default, whoever ran the deployer's ledger endpoint could have had any value opened
**State:** fixed

**Found by.** An independent review of b170554, by reading. The operators' half was found while fixing the key nodes'. Neither attack was played.

**How it showed.** `ledger` in `node.toml` was optional, and without it a node used the network file's endpoint. So 13 key nodes that trusted nobody else all believed one party about who may read.

Operators had the same weakness. They took each result's handle from the executor's event. An endpoint that 14 of them shared could say that a handle which its owner may truly read is the
negation of somebody's salary. Key nodes with honest endpoints would then have opened it.

**Cause.** The default that suits clients was also given to the nodes that guard the values.

**Fix.** A key node without `ledger` ends with code 3, and says what to add. `veilpay up` writes the setting, and renews it when its ports change, unless the owner has changed it.

An operator derives every handle anew from its operation (`Scope::Derived`), and takes a block in which one differs for a malformed reply. A ciphertext is a function of its handle, so a false
endpoint can now only withhold work or invent some.

| Other options | Why not |
|---|---|
| Refuse a key node's endpoint if it equals the network file's | The deployer may run a key node, and the bundled ledger has three replicas for all. Another spelling of the URL would pass anyway. |
| Accept the network file's endpoint if it is on loopback | The deployer would still choose the port. |
| Require the setting of operators too | It would break more networks than one hash for each operation does, and would still rest on 14 parties choosing well. |

**Cost.** One line in each key node's file. One Keccak of 192 bytes for each operation at an operator, beside a pad of 5 ms.
Nothing stops nine parties from naming the same endpoint, and a client still trusts the endpoint in its network file.

**Test.** `nothing_starts_that_would_trust_the_deployers_endpoint_with_shares_or_expose_a_secret`, and `access_checks_of_any_size_agree_with_plain_calls_and_handles_are_derived_anew`.
The key node's ceremony tests now write the setting, with the endpoint that they used before.

**Attack.** An independent review ran the real program, and found that a key node still took a plain `http` endpoint on another machine. Whoever is on that path could pose as it. That is now refused,
and the test has the case. The review found the ceremony tests as strict as before. The impostor tests had been missed, and failed until their key node named a ledger too.
