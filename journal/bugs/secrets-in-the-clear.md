# secrets-in-the-clear: by default, credentials and the replicas' secret crossed the network unencrypted
**State:** fixed

**Found by.** An independent review of b170554, by reading.

**How it showed.** The documented command for three replicas used `http://10.0.0.x`, and each call bore the secret with which anyone can write blocks. Nodes' credentials went the same way.
A search for others found two more: the NATS token, with which anyone can make an operator vote wrongly, and a password in a ledger's URL.

**Cause.** TLS was advice.

**Fix.** One function, `cleartext::check`, passes a URL only if it has TLS or is on loopback. Nodes, replicas, workers and `deploy` ask it before they connect, and end with code 3.
A `Peer` that is built any other way has no credential for such a URL. A NATS client with a login either requires TLS of every server that it is told of, or ignores them.

A proxy on another machine could still end TLS and pass the header on. So a server without TLS answers 403 to a credential from another machine. By then that one has been exposed, but the
set-up never works, and so does not last.

`VEILPAY_TRUSTED_NETWORK=1` turns all this off, for networks that are encrypted below HTTP and for the benchmark on many machines, whose keys are thrown away.

| Other options | Why not |
|---|---|
| Sign each call, so that there is no bearer secret | Whoever is on the path could still take over a stream, or forge a replica's replies. That leads to a second TLS. |
| Call as a stranger wherever there is no TLS | The network would seem to work, on 1% to 3% of a core. |
| Refuse to listen beyond loopback without TLS | It would stop a gateway or a lone ledger, which take no secret. |

**Cost.** A network on plain HTTP needs certificates. A key in a URL's path, as hosted ledgers use, cannot be told from a path.

**Test.** `nothing_starts_that_would_trust_the_deployers_endpoint_with_shares_or_expose_a_secret` has every refusal of the real program. `a_secret_goes_only_over_tls_or_loopback` has the URLs that
only look local. The server's refusal is tested as a function, since a test has only loopback.

**Attack.** An independent review did not get a secret across. It found that `status` and one error printed a password that was in a ledger's URL.
