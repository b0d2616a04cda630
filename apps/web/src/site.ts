/** What the server of these pages says about its network. It is asked once, and told nothing. */

import { ledgerChain, ledgerTransport, type Network, parseNetwork, veilActions } from '@veilpay/sdk'
import { type Address, createPublicClient, type Hex } from 'viem'
import { privateKeyToAddress } from 'viem/accounts'
import { shortHex } from './format.ts'
import { refuseFrames, restrictConnections } from './policy.ts'

export type SampleAccount = { name: string; key: Hex; address: Address }

/** The made-up firm of `veilpay up --sample`. Its keys are handed to anyone who asks. */
export type Sample = {
  payroll: Address
  employer: SampleAccount
  auditor: SampleAccount
  workers: SampleAccount[]
}

export type Site = ReturnType<typeof createSite>

export const POLL_MS = 1000

function createSite(network: Network, sample?: Sample) {
  const people = sample ? [sample.employer, sample.auditor, ...sample.workers] : []
  const names = new Map(people.map(({ address, name }) => [address.toLowerCase(), name]))
  return {
    network,
    sample,
    ledger: createPublicClient({
      chain: ledgerChain(network),
      transport: ledgerTransport(network, { batch: { batchSize: 100 } }),
      pollingInterval: POLL_MS / 2,
      cacheTime: 0,
      // Or any contract could have the browser call a web server of its choice.
      ccipRead: false,
    }).extend(veilActions({ network })),
    isSample: (address: Address) => names.has(address.toLowerCase()),
    /** The ledger holds no names, so only sample accounts have one. */
    nameOf: (address: Address) => names.get(address.toLowerCase()) ?? shortHex(address),
  }
}

/** Some hosts answer an unknown path with index.html. */
const isFound = ({ ok, headers }: Response) => ok && !headers.get('content-type')?.includes('html')

async function loadSample(): Promise<Sample | undefined> {
  const response = await fetch('/sample.json')
  if (!isFound(response)) return undefined
  const { payroll, employer, auditor, workers } = (await response.json()) as Sample
  const withAddress = (who: SampleAccount) => ({ ...who, address: privateKeyToAddress(who.key) })
  return {
    payroll,
    employer: withAddress(employer),
    auditor: withAddress(auditor),
    workers: workers.map(withAddress),
  }
}

export async function loadSite(): Promise<Site> {
  refuseFrames()
  const [response, sample] = await Promise.all([fetch('/network.json'), loadSample()])
  if (!isFound(response))
    throw new Error('This server does not describe a network. Run `veilpay up`.')
  const network = parseNetwork(await response.json())
  restrictConnections(network)
  return createSite(network, sample)
}
