/** Permits: one signature of a reader allows an hour of direct reads, all sealed to one session key. */

import {
  type Account,
  type Address,
  bytesToHex,
  type Client,
  concat,
  type Hex,
  hashTypedData,
  isAddressEqual,
  recoverAddress,
  sha256,
  stringToHex,
  zeroAddress,
} from 'viem'
import { signTypedData } from 'viem/actions'
import type { BlockId } from './blocks.ts'
import { generateSessionKey, type SessionKey } from './cipher/session-key.ts'
import { RequestRejectedError } from './errors.ts'
import type { Read, SignedPermit, Ticket } from './gateway/api.ts'
import { Outbox } from './gateway/outbox.ts'
import { committeesDomain, type Network } from './network.ts'
import { asContractsTakeIt, type Query } from './request.ts'

/** A permit counts only in the last so many seconds before it expires. */
const LIFETIME_S = 3600
/** And only while the newest final block is less than this much younger than the one that it names. */
export const NAMED_BLOCK_LIFETIME_S = 2 * LIFETIME_S
/**
 * A permit is asked for this much less than its hour, and is replaced this long before its end. So a
 * device's clock may be that far off either way before it costs a second signature.
 */
const CLOCK_SLACK_S = 300

const types = {
  ReadPermit: [
    { name: 'account', type: 'address' },
    { name: 'sessionKey', type: 'bytes32' },
    { name: 'app', type: 'address' },
    { name: 'expiresAt', type: 'uint64' },
    { name: 'blockNumber', type: 'uint64' },
    { name: 'blockHash', type: 'bytes32' },
    { name: 'gateways', type: 'bytes32' },
  ],
} as const

export type Permit = {
  id: Hex
  signed: SignedPermit
  /** In the order of the network's gateways. */
  tickets: Ticket[]
  key: SessionKey
  outbox: Outbox
}

/** It has its id once it is signed. */
type Held = { expiresAt: number; permit: Promise<Permit>; id?: Hex }

export const isCurrent = (expiresAt: number, timeS: number) =>
  expiresAt > timeS && expiresAt <= timeS + LIFETIME_S

const hash = (domain: string, ...parts: Hex[]) => sha256(concat([stringToHex(domain), ...parts]))

/** A secret for each gateway, so that none can use the permit at another, and what commits to them all. */
export function issueTickets(seed: Hex, gateways: Address[]) {
  const secretOf = (gateway: Address) => hash('veilpay/ticket/v1', seed, gateway)
  const stubs = gateways.map((it) => hash('veilpay/ticket-stub/v1', it, secretOf(it)))
  const tickets = gateways.map((gateway, place) => ({
    secret: secretOf(gateway),
    others: stubs.filter((_, other) => other !== place),
  }))
  return { tickets, commitment: hash('veilpay/tickets/v1', ...[...stubs].sort()) }
}

export const readId = (permitId: Hex, { fold, handles }: Read) =>
  hash('veilpay/read/v1', permitId, fold === 'high' ? '0x01' : '0x00', ...handles)

export const directQuery = (permit: Permit, read: Read): Query => ({
  id: readId(permit.id, read),
  reader: permit.signed.permit.account,
  read,
  key: permit.key,
  way: { permit },
})

/** The permit that each of a client's readers is using, for each app. */
export class Permits {
  readonly #held = new Map<string, Held>()
  /** What to add to this device's clock, once the ledger has shown it to be wrong. */
  #correctionS = 0

  constructor(
    private readonly client: Client,
    private readonly network: Network,
    private readonly finalBlock: () => Promise<BlockId>,
  ) {}

  /** Unix seconds. */
  now() {
    return Math.floor(Date.now() / 1000) + this.#correctionS
  }

  /** From now on, dates permits and requests as if it were this Unix second. */
  setTime(timeS: number) {
    this.#correctionS += timeS - this.now()
  }

  /** One that has been signed, or is in the wallet now, and will last a while. */
  held(account: Account, app: Address = zeroAddress): Promise<Permit> | undefined {
    const held = this.#held.get(nameOf(account, app))
    const lasts = (slackS: number) => held && isCurrent(held.expiresAt, this.now() + slackS)
    return lasts(0) && lasts(CLOCK_SLACK_S) ? held?.permit : undefined
  }

  /** Has the wallet sign a new one. Reads that begin meanwhile wait for the same signature. */
  sign(account: Account, app: Address = zeroAddress): Promise<Permit> {
    const [name, expiresAt] = [nameOf(account, app), this.now() + LIFETIME_S - CLOCK_SLACK_S]
    for (const [other, held] of this.#held)
      if (held.expiresAt < this.now()) this.#held.delete(other)
    const permit = this.#make(account, app, expiresAt)
    const held: Held = { expiresAt, permit }
    this.#held.set(name, held)
    permit.then(
      ({ id }) => Object.assign(held, { id }),
      () => this.#held.get(name) === held && this.#held.delete(name),
    )
    return permit
  }

  /** Its reader signs anew, unless it has already. */
  forget({ id }: Permit) {
    for (const [name, held] of this.#held) if (held.id === id) this.#held.delete(name)
  }

  async #make(account: Account, app: Address, expiresAt: number): Promise<Permit> {
    const [key, seed] = [
      generateSessionKey(),
      bytesToHex(crypto.getRandomValues(new Uint8Array(32))),
    ]
    const { tickets, commitment: gateways } = issueTickets(
      seed,
      this.network.gateways.map(({ address }) => address),
    )
    const sessionKey = bytesToHex(key.publicKey)
    const { number, hash: blockHash } = await this.finalBlock()
    const permit = {
      account: account.address,
      sessionKey,
      app,
      expiresAt,
      blockNumber: Number(number),
      blockHash,
      gateways,
    }
    const typed = {
      domain: committeesDomain(this.network),
      types,
      primaryType: 'ReadPermit',
      message: { ...permit, expiresAt: BigInt(expiresAt), blockNumber: number },
    } as const
    const id = hashTypedData(typed)
    const signature = asContractsTakeIt(await signTypedData(this.client, { account, ...typed }))
    // A wallet that has switched its account signs with another key, which would read nothing for an hour.
    if (
      account.type !== 'local' &&
      !isAddressEqual(await recoverAddress({ hash: id, signature }), account.address)
    )
      throw new RequestRejectedError('forged')
    return { id, signed: { permit, signature }, tickets, key, outbox: new Outbox() }
  }
}

const nameOf = ({ address }: Account, app: Address) => `${address} ${app}`.toLowerCase()
