/** Changing a firm's officers. Each new one signs its consent, and hands the employer a code that has it. */

import { useState } from 'preact/hooks'
import { type Address, getAddress, type Hex, isAddress, isAddressEqual, isHex } from 'viem'
import { useTask } from '../../ui/hooks.ts'
import { Card, Failure } from '../../ui/parts.tsx'
import { TextField } from '../../ui/TextField.tsx'
import { asAnyone, asSigner, newReader } from '../client.ts'
import type { Job } from '../types.ts'
import type { Books, Visit } from './books.ts'
import { carryOut, JobState, useJob } from './job.tsx'
import { VOIDS_LINKS } from './LinksCard.tsx'

type Officers = Extract<Job, { officers: unknown }>['officers']

const NOBODY = 'none'

/** The three keys, and then each signer with its consent. */
const codeOf = ({ employer, approver, reader, consents }: Officers) =>
  [employer, approver ?? NOBODY, reader, ...Object.entries(consents).flat()].join('-')

function parseCode(code: string): Officers {
  const [employer = '', approver = '', reader = '', ...rest] = code.replace(/\s/g, '').split('-')
  const consents: Record<Address, Hex> = {}
  while (isAddress(rest[0] ?? '') && isHex(rest[1]))
    consents[rest.shift() as Address] = rest.shift() as Hex
  const isWhole = isAddress(employer) && isAddress(reader) && rest.length === 0
  if (!isWhole || !(approver === NOBODY || isAddress(approver)))
    throw new Error('That is not a whole code. Copy all of it, and paste it again.')
  return { employer, approver: approver === NOBODY ? null : approver, reader, consents }
}

const describeOfficers = ({ employer, approver }: Officers): string =>
  `${getAddress(employer)} is the employer, and ${approver ? `${getAddress(approver)} is the second approver` : 'there is no second approver'}`

export function ConsentCard({ session, summary }: Visit) {
  const [theirs, setTheirs] = useState('')
  const task = useTask<string>()
  const me = session.address
  const isApprover = summary.approver !== null && isAddressEqual(summary.approver, me)
  const consent = (officersOf: () => Promise<Officers>) =>
    task.start(async () => {
      const next = await officersOf()
      const signature = await asSigner(session)('consent', [
        next.employer,
        next.approver,
        next.reader,
      ])
      return codeOf({ ...next, consents: { ...next.consents, [me]: signature } })
    })
  const present = { ...summary, consents: {} }
  const asEmployer = async () => {
    const { address: reader } = await newReader(session)
    return { ...present, employer: me, reader }
  }
  const underNewEmployer = async () => {
    const next = parseCode(theirs)
    if (confirm(`Agree that ${describeOfficers(next)}?`)) return next
    throw new Error('Nothing was signed.')
  }
  return (
    <Card title="Take office">
      {isApprover ? (
        <>
          <p class="muted">If the employer changes its key, you must agree to go on under it.</p>
          <TextField label="The new employer's code" value={theirs} onInput={setTheirs} />
          <button type="button" disabled={task.busy} onClick={() => consent(underNewEmployer)}>
            Agree to the new employer
          </button>
        </>
      ) : (
        <>
          <p class="muted">
            Only if the employer has asked you to. Nothing changes until it agrees.
          </p>
          <button
            type="button"
            disabled={task.busy}
            onClick={() => consent(async () => ({ ...present, approver: me }))}
          >
            Become the second approver
          </button>
          <button type="button" disabled={task.busy} onClick={() => consent(asEmployer)}>
            Become the employer's new key
          </button>
        </>
      )}
      <Failure error={task.error} />
      {task.result && (
        <>
          <p>
            Give this code to the employer
            {summary.approver && !isApprover && ', or if you are its new key, to the approver'}. It
            holds until the staff or the terms next change.
          </p>
          <output>
            <code>{task.result}</code>
          </output>
        </>
      )}
    </Card>
  )
}

export function OfficersCard({ office, summary }: Pick<Books, 'office' | 'summary'>) {
  const [code, setCode] = useState('')
  const job = useJob()
  const change = (officersOf: () => Officers) =>
    job.start(async (watch) => {
      const officers = officersOf()
      const { employer, approver, reader } = officers
      const isMine = isAddressEqual(employer, summary.employer)
      // Nobody signs this part of a code, and whoever has that key reads everything.
      if (isMine && !isAddressEqual(reader, office.sender.account.address))
        throw new Error("This code would hand the firm's figures to another key. Nothing was sent.")
      const { isSample, address } = office.session
      if ([employer, approver ?? employer].some(isSample) && !isSample(address))
        throw new Error('That is a sample account, and anyone can get its key.')
      const warning = isMine ? '' : ' This wallet can then do nothing more here.'
      const waiting = !isMine && (await asAnyone(office.session)('due', null)).withdrawal
      const more = waiting ? ` The withdrawal to ${getAddress(waiting.to)} is called off.` : ''
      if (!confirm(`From now on, ${describeOfficers(officers)}.${warning}${more} ${VOIDS_LINKS}`))
        return { tone: 'idle', words: 'Nothing was changed.' }
      return carryOut(office, { job: { officers } }, watch, `The keys are changed.${more}`)
    })
  const { employer, approver, reader } = summary
  return (
    <Card title="Keys">
      <p>
        {approver ? (
          <>
            Every change also needs the approval of <code>{getAddress(approver)}</code>
          </>
        ) : (
          'Your approval alone is enough for any change.'
        )}
      </p>
      <p class="muted">
        A second approver, or your own new key, signs in on this page and makes a code under “Take
        office”.
      </p>
      <TextField label="Their code" value={code} onInput={setCode} />
      <div class="row apart">
        <button type="button" disabled={job.busy} onClick={() => change(() => parseCode(code))}>
          Change the keys
        </button>
        {approver && (
          <button
            type="button"
            class="quiet"
            disabled={job.busy}
            onClick={() => change(() => ({ employer, approver: null, reader, consents: {} }))}
          >
            Do without a second approver
          </button>
        )}
      </div>
      <JobState job={job} />
    </Card>
  )
}
