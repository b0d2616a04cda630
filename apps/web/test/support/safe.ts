/** A Safe: its own contracts, behind its own provider. Only its app, which gathers the signatures, is a stand-in. */

import { createRequire } from 'node:module'
import { SafeAppProvider } from '@safe-global/safe-apps-provider'
import {
  type Abi,
  type Address,
  concat,
  encodeFunctionData,
  type Hash,
  type Hex,
  hashMessage,
  hashTypedData,
  type TypedDataDefinition,
  zeroAddress,
} from 'viem'
import { sign } from 'viem/accounts'
import { giveGas, type Somebody } from './office.ts'
import { browser, net } from './stage.ts'

const built = (path: string): { abi: Abi; bytecode: Hex } =>
  createRequire(import.meta.url)(
    `@safe-global/safe-smart-account/build/artifacts/contracts/${path}.sol/${path.split('/').pop()}.json`,
  )
const { abi } = built('Safe')
const [FACTORY, HANDLER] = [
  built('proxies/SafeProxyFactory'),
  built('handler/CompatibilityFallbackHandler'),
]

/** Any two of its owners act for it. The first needs gas. */
export async function deploySafe(owners: [Somebody, ...Somebody[]]): Promise<Address> {
  const client = net.walletOf(owners[0].key)
  const deploy = async (contract: typeof FACTORY) => {
    const hash = await client.deployContract(contract)
    return (await client.waitForTransactionReceipt({ hash })).contractAddress as Address
  }
  const args = [
    owners.map((it) => it.address),
    2,
    zeroAddress,
    '0x',
    await deploy(HANDLER),
    zeroAddress,
    0,
    zeroAddress,
  ]
  const { request, result } = await client.simulateContract({
    abi: FACTORY.abi,
    address: await deploy(FACTORY),
    functionName: 'createProxyWithNonce',
    args: [
      await deploy(built('Safe')),
      encodeFunctionData({ abi, functionName: 'setup', args }),
      0,
    ],
  })
  await client.waitForTransactionReceipt({ hash: await client.writeContract(request) })
  await giveGas({ address: result as Address })
  return result as Address
}

/** `signers` are the two owners who are at hand. */
export function providerOf(address: Address, signers: [Somebody, Somebody]) {
  const [client, { chainId }] = [net.walletOf(signers[0].key), net.network]
  const inOrder = [...signers].sort((a, b) => (BigInt(a.address) < BigInt(b.address) ? -1 : 1))
  const signAll = async (hash: Hash) =>
    concat(await Promise.all(inOrder.map(({ key }) => sign({ hash, privateKey: key, to: 'hex' }))))
  const signMessage = async (message: Hash) => {
    const types = { SafeMessage: [{ name: 'message', type: 'bytes' }] }
    const domain = { chainId, verifyingContract: address }
    return {
      signature: await signAll(
        hashTypedData({ domain, types, primaryType: 'SafeMessage', message: { message } }),
      ),
    }
  }
  const executed = new Map<Hash, Hash>()
  type Order = { txs: [{ to: Address; value: string; data: Hex }]; params: { safeTxGas?: number } }
  const send = async ({ txs: [{ to, value, data }], params }: Order) => {
    const call = [to, BigInt(value), data, 0, params.safeTxGas ?? 0, 0, 0, zeroAddress, zeroAddress]
    const read = (functionName: string, args: unknown[] = []) =>
      client.readContract({ address, abi, functionName, args })
    const safeTxHash = (await read('getTransactionHash', [...call, await read('nonce')])) as Hash
    const args = [...call, await signAll(safeTxHash)]
    const hash = await client.writeContract({ address, abi, functionName: 'execTransaction', args })
    await client.waitForTransactionReceipt({ hash })
    executed.set(safeTxHash, hash)
    return { safeTxHash }
  }
  const app = {
    txs: {
      send,
      getBySafeTxHash: async (hash: Hash) => ({ txHash: executed.get(hash) }),
      signMessage: (raw: Hex) => signMessage(hashMessage({ raw })),
      signTypedMessage: (data: TypedDataDefinition) => signMessage(hashTypedData(data)),
    },
    eth: {
      getTransactionReceipt: (params: [Hash]) =>
        client.transport.request({ method: 'eth_getTransactionReceipt', params }),
    },
  }
  const provider = new SafeAppProvider({ safeAddress: address, chainId } as never, app as never)
  return {
    request: ({ method, params }: { method: string; params?: unknown[] }) =>
      provider.request({
        method: method === 'eth_requestAccounts' ? 'eth_accounts' : method,
        params,
      }),
  }
}

/** A page in a browser of its own. `signatures` grows as Safe's public list of its messages would. */
export async function pageOfSafe(...safe: Parameters<typeof providerOf>) {
  const [page, provider, signatures] = [await browser.newPage(), providerOf(...safe), [] as Hex[]]
  page.on('dialog', (dialog) => dialog.accept())
  await page.exposeFunction('askWallet', async (call: { method: string }) => {
    const answer = await provider.request(call)
    if (call.method.includes('sign')) signatures.push(answer)
    return answer
  })
  await page.addInitScript('window.ethereum = { request: (call) => window.askWallet(call) }')
  return { page, signatures }
}
