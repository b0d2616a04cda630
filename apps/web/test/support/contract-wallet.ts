import { getAddress } from 'viem'
import { artifact } from '../../../../sdk/test/support/localnet.ts'
import { giveGas, type Somebody } from './office.ts'
import { net } from './stage.ts'

export async function deployWallet(owner: Somebody) {
  const client = net.walletOf(owner.key)
  const hash = await client.deployContract({ ...artifact('Wallet'), args: [owner.address] })
  const address = getAddress(
    `${(await client.waitForTransactionReceipt({ hash })).contractAddress}`,
  )
  await giveGas({ address })
  return address
}
