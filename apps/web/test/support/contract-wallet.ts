import { getAddress } from 'viem'
import { artifact } from '../../../../sdk/test/support/localnet.ts'
import type { Somebody } from './office.ts'
import { net } from './stage.ts'

/** The wallet holds nothing yet. */
export async function deployWallet(owner: Somebody) {
  const client = net.walletOf(owner.key)
  const hash = await client.deployContract({ ...artifact('Wallet'), args: [owner.address] })
  return getAddress(`${(await client.waitForTransactionReceipt({ hash })).contractAddress}`)
}
