/** The last look at a payment before the wallet is asked. */

import { readNewest, type Token, tokenAbi } from '@veilpay/sdk'
import { type Address, getAddress, isAddressEqual, zeroAddress } from 'viem'
import { hasCode, refuseSample } from '../firm/accounts.ts'
import { asAnyone } from '../firm/client.ts'
import { formatMicros, parseAddress } from '../format.ts'
import type { Session } from '../session.ts'
import type { Vault } from '../ui/vault.ts'
import { type DoneLine, TRANSFER } from './history.ts'
import { formatTime } from './Record.tsx'

type Payment = { token: Token; typed: string; amount: bigint; latest: DoneLine[]; vault: Vault }

/** Whoever is unsure of an earlier payment must not make a second by mistake. */
function questionOf(to: Address, { amount, latest, vault }: Payment): string {
  const dollars = formatMicros(amount)
  const toThem = latest.filter((it) => it.kind === TRANSFER && isAddressEqual(it.to, to))
  const same = toThem.find((it) => vault.get(it.amount) === amount)
  const earlier = same ?? toThem.find((it) => vault.get(it.amount) === undefined)
  if (!earlier) return `Send ${dollars} to ${to}? It cannot be taken back.`
  const when = earlier.time ? ` on ${formatTime(earlier.time)}` : ''
  return `You have already sent ${same ? dollars : 'money'} to ${to}${when}, and it went through. Send another ${dollars}? It cannot be taken back.`
}

export async function confirmedRecipient(visitor: Session, payment: Payment): Promise<Address> {
  const to = parseAddress(payment.typed.trim(), "the recipient's address")
  refuseSample(visitor, to)
  const keys = await asAnyone(visitor)('keys', to)
  if (keys && !isAddressEqual(keys.owner, to))
    throw new Error(
      `That worker's key was replaced, and may be lost, so nothing was sent. ${getAddress(keys.owner)} has taken over.`,
    )
  if (await isUnreadContract(visitor, payment.token, to))
    throw new Error(
      'That address is a contract, and has named no key that reads its tokens. If it is a wallet, have its owner press “Show balance” once.',
    )
  if (!confirm(questionOf(to, payment))) throw new Error('Nothing was sent now.')
  return asTyped(to, payment.typed)
}

/** For a withdrawal, which pays the plain ERC-20. */
export function confirmedPayout(visitor: Session, typed: string, amount: bigint): Address {
  const to = parseAddress(typed.trim(), 'the address of your wallet or exchange as the recipient')
  refuseSample(visitor, to)
  const question = `Withdraw ${formatMicros(amount)} to ${to}? It must take this ERC-20, on this network. It cannot be taken back.`
  if (!confirm(question)) throw new Error('Nothing was withdrawn now.')
  return asTyped(to, typed)
}

/** The SDK doubts an unused address that came without its checksum. */
const asTyped = (to: Address, typed: string) =>
  typed.trim() === to ? to : (to.toLowerCase() as Address)

async function isUnreadContract(visitor: Session, { address }: Token, account: Address) {
  if (!(await hasCode(visitor, account))) return false
  const { ledger } = visitor
  const call = { address, abi: tokenAbi, functionName: 'readerOf', args: [account] } as const
  const reader = await readNewest(ledger, 'latest', (at) => ledger.readContract({ ...call, ...at }))
  return reader === zeroAddress
}
