/** Finding the browser's wallets, and bringing one to the network's chain. */

import {
  type Address,
  type Chain,
  createWalletClient,
  custom,
  type EIP1193Provider,
  UserRejectedRequestError,
} from 'viem'

export type Wallet = { id: string; name: string; provider: EIP1193Provider }

type Announcement = CustomEvent<{ info: { rdns: string; name: string }; provider: EIP1193Provider }>

/**
 * Calls `onChange` with the wallets, now and whenever one more announces itself as EIP-6963 says.
 * Only one can be `window.ethereum`, so that serves just for a wallet that does not.
 */
export function watchWallets(onChange: (wallets: Wallet[]) => void): () => void {
  const { ethereum } = window as { ethereum?: EIP1193Provider }
  onChange(ethereum ? [{ id: 'injected', name: 'wallet', provider: ethereum }] : [])
  const announced = new Map<string, Wallet>()
  const note = (event: Event) => {
    const { info, provider } = (event as Announcement).detail
    announced.set(info.rdns, { id: info.rdns, name: info.name, provider })
    onChange([...announced.values()])
  }
  addEventListener('eip6963:announceProvider', note)
  dispatchEvent(new Event('eip6963:requestProvider'))
  return () => removeEventListener('eip6963:announceProvider', note)
}

const clientOf = ({ provider }: Wallet) =>
  createWalletClient({ transport: custom(provider, { retryCount: 0 }) })

/** Whether the wallet still offers this account on this chain. It asks its user nothing. */
export async function isConnected(wallet: Wallet, chain: Chain, account: Address) {
  const client = clientOf(wallet)
  return (await client.getAddresses())[0] === account && (await client.getChainId()) === chain.id
}

export async function connect(wallet: Wallet, chain: Chain): Promise<Address> {
  const client = clientOf(wallet)
  const [address] = await client.requestAddresses()
  if (!address) throw new Error('The wallet shared no account.')
  if ((await client.getChainId()) === chain.id) return address
  // A wallet may refuse to add a chain that it knows. Not all have one code for one that they do not.
  await client.switchChain(chain).catch(async (error: unknown) => {
    if (error instanceof UserRejectedRequestError) throw error
    await client.addChain({ chain }).catch((cause: unknown) => {
      const advice = `Add it in the wallet's settings, with the chain ID ${chain.id} and the URL ${chain.rpcUrls.default.http[0]}`
      throw new Error(`The wallet did not add this network. ${advice}`, { cause })
    })
    await client.switchChain(chain)
  })
  return address
}
