# Meeting other chains, wallets and proxies

**The problem.** Veilpay had met only its own ledger, anvil and viem. An independent review held it against MetaMask's libraries, nginx, and what other clients' sources say, and found 17 disagreements. None gave a wrong answer. These are the nine in the ledger and its client.

| What went wrong | Cure | Options that lost | Test |
|---|---|---|---|
| MetaMask reads nonces at a height cached for 20 s. State was kept for 14 blocks, so it failed in 16 of 60 seconds. | The ledger keeps the accounts that each of the last 1,024 indexed blocks overwrote. | 64 more blocks in memory are 8 GB at a national peak. Old snapshots of the index pin its memtables, about 1 GB. Both figures are estimates. So `eth_call` at such a height still fails; the pages do not call through the wallet. | `an_account_is_known_as_it_was_long_after_its_blocks_state_is_gone` |
| nginx takes bodies of 1 MiB, so one large block stopped three replicas. | `deploy/nginx/veilpay.conf`. A replica tries a larger body when it starts, and logs what to do on status 413. | Cutting the replicas' calls into pieces would leave large transactions refused. | `deploy/nginx/test.sh`, which fails with nginx's defaults |
| An OP-stack deposit's receipt could not be read from `eth_getBlockReceipts`. | Receipts of any type are encoded from their fields. The root still checks the result. | A library for each rollup. | `a_block_with_an_op_stack_deposit_is_read_without_the_debug_methods` |
| Besu wrapped raw receipts, and the wrong root was retried for ever. | A wrong root falls back to the standard method, for good if that one is right. | | `raw_receipts_in_another_encoding_give_way_to_the_standard_ones` |
| Erigon takes 100 calls in a batch. 250 of 400 reads timed out. | `Rpc::batch` cuts every batch. | | `no_batch_has_more_than_a_hundred_calls_and_the_answers_keep_their_order` |
| An EIP-7702 account ran its own code when it used up a nonce. | Such transactions go to an address that nobody holds. | Counting a reverted one as done would have needed a rule in each caller. | `an_account_that_was_given_code_can_still_use_up_a_nonce` |
| Arbitrum's `block.number` is Ethereum's. | `check_fitness` refuses such a chain before anything is deployed. | In `verify_network` it would cost every client two more calls, for a network that cannot exist. | `a_chain_that_cannot_host_veilpay_is_told_from_one_that_is_only_busy`, with a mock |
| geth refuses fees over one ether, which a default batch offered from 30 gwei. | The headroom shrinks to fit, which lasts to 52 gwei. Beyond that a smaller batch is needed. | | `a_full_batch_stays_within_geths_cap_for_as_long_as_that_can_pay_for_the_next_block` |
| Ten idle nodes made 178 calls a second, subscription or not. | After an announced block, polling rests for as long as the last blocks were apart. | A fixed longer pause would make a subscription that dies in silence cost that much. | None |

No geth, Besu, Erigon, Arbitrum or wallet extension was run.
