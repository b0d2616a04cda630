/** An officer's spare key: naming it, and taking over with it. */

import { useState } from 'preact/hooks'
import { type Address, getAddress, isAddressEqual } from 'viem'
import type { Visitor } from '../../session.ts'
import { POLL_MS } from '../../site.ts'
import { AddressCard } from '../../ui/AddressCard.tsx'
import { usePoll, useTask } from '../../ui/hooks.ts'
import { Card, Failure } from '../../ui/parts.tsx'
import { refuseSample } from '../accounts.ts'
import { asSigner, newReader } from '../client.ts'
import type { Visit } from './books.ts'
import { VOIDS_LINKS } from './LinksCard.tsx'

const useSpares = (ask: Visit['ask']) => usePoll(() => ask('spares', null), 4 * POLL_MS, [ask])

export function checkSpare(visitor: Visitor, spare: Address) {
  if (isAddressEqual(spare, visitor.address))
    throw new Error('That is the address that you use now. Name one with another key.')
  refuseSample(visitor, spare)
}

type Props = Visit & { askOfficer: ReturnType<typeof asSigner> }

export function SpareCard({ session, summary, ask, askOfficer }: Props) {
  const isEmployer = isAddressEqual(summary.employer, session.address)
  const { data, error, refresh } = useSpares(ask)
  const [tokensFollow, setTokensFollow] = useState(true)
  const named = data?.[isEmployer ? 0 : 1]
  const name = async (spare: Address | null, signal: AbortSignal) => {
    if (spare) checkSpare(session, spare)
    const choice = { spare, tokens_follow: isEmployer && tokensFollow }
    const other = await askOfficer('name_spare', choice, { signal }).finally(refresh)
    if (other)
      return `${spare} becomes your spare key once ${getAddress(other)} agrees on this page.`
    return spare ? `${spare} is now your spare key.` : 'You have no spare key now.'
  }
  return (
    <AddressCard
      title="In case you lose your key"
      label="Your spare key's address"
      action="Name it"
      act={name}
      remove={named ? (signal) => name(null, signal) : undefined}
      question={
        <>
          <Failure error={error} />
          {summary.approver && (
            <Agreement ask={ask} askOfficer={askOfficer} isEmployer={isEmployer} />
          )}
          {isEmployer && summary.token && (
            <label class="choice">
              <input
                type="checkbox"
                checked={tokensFollow}
                onChange={() => setTokensFollow(!tokensFollow)}
              />
              It gets my own encrypted balance too. What I have withdrawn stays with this key.
            </label>
          )}
        </>
      }
    >
      {named && (
        <>
          You have named <code>{getAddress(named)}</code>.{' '}
        </>
      )}
      {data && !named && 'If you lose your key and have no spare, this firm can never pay again. '}
      Whoever has a spare's key can take your place at any time, so name only one of your own.
    </AddressCard>
  )
}

type AgreementProps = Pick<Props, 'ask' | 'askOfficer'> & { isEmployer: boolean }

/** The other officer's spare counts only once the visitor agrees. */
function Agreement({ ask, askOfficer, isEmployer }: AgreementProps) {
  const { data, refresh } = usePoll(() => ask('waiting_spares', null), 4 * POLL_MS, [ask])
  const task = useTask<void>()
  const spare = data?.[isEmployer ? 1 : 0]
  if (!spare) return null
  const agree = () =>
    task.start(async (_, signal) => {
      await askOfficer('agree_to_spare', spare, { signal }).finally(refresh)
    })
  return (
    <div class="stack">
      <p>
        The {isEmployer ? 'second approver' : 'employer'} has named <code>{getAddress(spare)}</code>{' '}
        as its spare key. Ask them yourself whether that is right: a thief of their key would name
        one too.
      </p>
      <Failure error={task.error} />
      <button type="button" disabled={task.busy} onClick={agree}>
        Agree to that spare
      </button>
    </div>
  )
}

/** It shows only to a key that an officer has named. */
export function TakeOverCard({ session, summary, ask }: Visit) {
  const { data: spares } = useSpares(ask)
  const task = useTask<void>()
  const seat = spares?.findIndex((it) => it && isAddressEqual(it, session.address)) ?? -1
  const officer = [summary.employer, summary.approver][seat]
  if (!officer) return null
  const takeOver = () =>
    task.start(async (_, signal) => {
      if (
        !confirm(
          `Take the place of ${getAddress(officer)}? It can then do nothing more here. ${VOIDS_LINKS}`,
        )
      )
        return
      const reader = seat === 0 ? await newReader(session) : session
      await asSigner(session)('take_over', { reader: reader.address }, { signal })
    })
  return (
    <Card title="You are a spare key">
      <p>
        The {seat === 0 ? 'employer' : 'second approver'}, <code>{getAddress(officer)}</code>, has
        named you. If that key is lost, take its place. What it has withdrawn stays with it.
      </p>
      <Failure error={task.error} />
      <button type="button" class="primary" disabled={task.busy} onClick={takeOver}>
        {task.busy ? 'Waiting until it is final…' : 'Take over'}
      </button>
    </Card>
  )
}
