# Inputs of format 2

## The problem

An input of format 1 proves its range on `mG + rK`. Whoever knows the logarithm of `K` can open that point to any number. Nine key nodes know it together, and still do after they have retired.
An input of -1,000,000 that was made in this way passes the verifier of `b170554`. Once committees change and a token holds money, that would mint it.

An honest mistake in an input (another sender, contract or width) also counted as zero, where it should revert.

## Options for the proof

| Option | Verdict |
|---|---|
| Encrypt values on a second generator | New ciphertexts could not be added to old ones. |
| Add `mG + rH` to each limb, with `H` hashed to the curve, and prove the range on that | Chosen. The proof of knowledge gains a third equation, which ties the new point to the ciphertext. |

Three commitments and two responses would make the widest input 1,600 bytes, and the executor takes 1,536 for ever. So the proof is sent as its challenge and responses.
The price is that its equations cannot join a batch: the verifier must work out each commitment, and hash it.

## Options for the tag

| Option | Verdict |
|---|---|
| The tag travels beside the input, and `Veil.fromExternal` takes it off | The first plan, since eight limbs filled the executor's limit exactly. But a contract that was compiled earlier would pass it on, and a client cannot tell which kind it has. |
| Shorten the challenge to 128 bits, and put the tag inside the input | Chosen. The same bytes suit old and new contracts, and nothing is copied. 128 bits are as strong as the group. |

The tag also covers the input's own bytes, so one that was cut or damaged reverts too. Operators check it as well, so that no byte of a valid input is free.
Anyone can make a tag. What keeps format 1 out of a new contract is the length, which is a multiple of 32 in format 1 and never in format 2.

## The seed

A verdict must be a function of the handle. Somebody could send an input of format 2 to operators that do not know it yet, have it checkpointed as zero, and halt every operator that computes it again later.
So the transcript binds a seed that nobody knew until those operators had stopped. A key with no seed knows only format 1.

## Checking on the ledger

For a while clients made the tag and no contract read it, so the new payroll took format 1 too. An independent review of that contract found this.

`Programs.fromExternal` cannot check, since an input and its sender may be bound later. So `run` walks the code as far as its last input. The old payroll must keep its very bytes, and calls `runUnchecked`;
`artifacts.sh` fails if they change. A wrong width has an error of its own, which clients read from the simulation, so they throw what they threw before.

We did not make clients refuse to send where they cannot simulate, or where the simulation reverts and gas is given. That would stop correct programs, such as one that sends a hire and a pay without waiting.

## Seeded inputs

An approver makes a run's inputs again from a seed. With the seed as the only source, one seed for two values showed their difference. One seed for the same value in two places was worse than we first thought:
two range proofs with equal masks give `α`, and then the value's bits by a search of 2^16 steps. So the randomness now also hashes the key, context, width and value.

## Tests

`crates/cipher/tests/inputs_v2.rs` makes the forgery in both formats, and plants an input. `input/v2.rs` breaks each of the three equations in turn. The proofs have had no outside review.
