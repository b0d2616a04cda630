# Gateways and the client

2027-01-04. **Superseded by [hedged-reads](hedged-reads.md), and then by [reads-that-cannot-collapse](reads-that-cannot-collapse.md).**

A gateway must carry 2,000 requests a second at the finality floor, spend no gas on strangers, and be trusted with nothing.
[docs/gateways.md](../docs/gateways.md) describes the result. This page is about the first design, in which every request went by the ledger and a client
used one gateway at a time. [hedged-reads.md](hedged-reads.md) says what replaced the time-outs and the limits by reader.

## One way to settle doubt

A request can be denied in its block because a shuffle put it before its grant, be reorganized away, be on the ledger already by another route,
or be in a batch that failed. Each could have had its own rule. Instead all of them send the request back to screening, which asks the ledger
whether it is there and whether it is allowed now. `Denied` events are not read at all: anyone can cause one for any id, with a bad signature.

Screening asks `requestedAt` for every request, which costs more than the access check itself. The cheaper way is to submit blindly and let the
contract skip replays. But signed requests are public, so a stranger could then replay a reader's old ones to use up that reader's rate limit and
the gateway's gas.

| Measured on the bundled ledger (test build, busy machine, best of 20) | |
|---|---|
| `requestedAt` for 256 requests, as one JSON-RPC batch | 13.7 ms |
| `mayRead` for the same, each for its reader and for the public | 5.5 ms |
| Gas for one request of 1, 7 and 32 handles, alone in its transaction | 67,011, 86,375 and 167,039 |
| Gas for each of 100 one-handle requests in a batch | 38,993 |
| Gas for each of the same 100 when replayed | 8,603 |

So screening costs the ledger about 0.17 cores at 2,200 requests a second. A view that takes many ids would save most of that. The design's
9,300 gas for a request does not hold here: remembering its id takes a new storage slot, which alone is 22,100.

## Who judges a share

Shares are sealed, so the gateway cannot, and it does not check key nodes' signatures either: that would be ten recoveries for each request, and
prove nothing about the contents. The client goes by the proofs, and looks at a signature only to assign blame, or before it keeps an answer that
it cannot use yet. Anyone can seal something to the one-time key, so a kept forgery would otherwise displace the real answer.

The first plan had only `have`, with the gateway replying once `have` and its own answers made nine. A client that knows of a liar then has no way
to say "leave this one out and still bring nine", and pays a second round trip on every request that the liar answers early. Hence `need`.

## A flood on a starved machine

The only flood so far was a shortened `flood.toml` (2,200 requests a second for 30 s, one lying key node, three killed) while compilers took the
load average from 70 to 300 on 32 cores, and the whole network got nine. It does **not** show that the rate is sustained: the peak was 820
plaintexts a second and the flood's p99 was 74 s. All 60,063 allowed requests were answered, with no violation. While they still kept up, the three
gateways together used 1.2 cores; none grew past 365 MB with 36,000 requests waiting.

It did show a feedback loop. Calls that were merely late timed out, so their requests moved to another gateway, to be verified, screened and
fetched again. Worse, twenty cancelled streams look like a rapid-reset attack to the HTTP/2 library, which closed connections that held thousands of
other long polls. Now the server allows 1,024, and a client gives an overdue call up to 8 s more while that gateway is answering others. On a quiet
machine the flood has since held over 2,070 a second ([results](early-figures/one-machine.md)); it was not repeated on a starved one.

## Asking for unfinished handles

What a key node cannot answer yet is asked again in a long poll. At first each was held for 250 ms, so every block with unfinished handles kept
calls of its own going to every key node. With some 200 requests parked and six plaintexts a second, the gateways used 0.3 cores. Held calls now all
expire on the same second of the gateway's clock, and are merged when they are sent again. The saving has not been measured by itself.

## Left open

- A request that outstays its 10 s because its handle is slow counts against its gateway for 10 s, as a false "computing" would. That can
  gather a client's traffic on fewer gateways, so the default limits let one gateway carry all of it.
- Look-ups of handles share one rate limit for all callers, so one caller can use it up. Decryption does not depend on them.
