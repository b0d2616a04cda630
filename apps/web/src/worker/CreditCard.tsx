import type { Handle } from '@veilpay/sdk'
import { useState } from 'preact/hooks'
import { formatCents, parseCents } from '../format.ts'
import {
  ADVANCE_STEPS,
  type AdvanceStatus,
  RepeatedAdvanceError,
  takeAdvance,
} from '../payroll/advance.ts'
import { isSet } from '../payroll/contract.ts'
import { slackOf } from '../payroll/cover.ts'
import { checkCredit, readFinalHeadroom, type WorkerRecord } from '../payroll/worker.ts'
import type { Session } from '../session.ts'
import { POLL_MS } from '../site.ts'
import { Amount } from '../ui/Amount.tsx'
import { DecryptionSteps } from '../ui/DecryptionSteps.tsx'
import { usePoll, useTask } from '../ui/hooks.ts'
import { Card, Failure, Meter, Notice, Steps } from '../ui/parts.tsx'
import { useOpener, type Vault } from '../ui/vault.ts'

type Props = { session: Session; worker: WorkerRecord; vault: Vault; onChange: () => void }

export function CreditCard({ session, worker, vault, onChange }: Props) {
  const { credit, employed, salary } = worker
  const opener = useOpener(session, vault)
  const advance = useTask<{ drawCents: bigint; left: Handle }, AdvanceStatus>()
  const [text, setText] = useState('')
  // What the worker says holds for the credit as it stood, so no press after an advance repeats it.
  const [newAt, setNewAt] = useState<bigint>()
  // Most visits are for a payslip, so nothing is asked until the worker has opened the limit.
  const isWanted = vault.hasAll([credit.limit])
  const check = async () => (isWanted ? checkCredit(session) : undefined)
  const checked = usePoll(check, POLL_MS, [session, isWanted, credit.version, salary])
  const readFinal = async () => (isWanted ? readFinalHeadroom(session) : undefined)
  const final = usePoll(readFinal, POLL_MS, [session, isWanted, credit.headroom])
  if (!employed || !isSet(credit.limit)) {
    return (
      <Card title="Advance">
        <p class="muted">You have no credit limit at this firm.</p>
        <Owed session={session} worker={worker} vault={vault} />
        {credit.advances > 0 && (
          <Notice tone="info">
            You left before your advances were repaid in full, so you owe all of them. Any
            instalments on them that your payslips show went back to you.
          </Notice>
        )}
      </Card>
    )
  }

  const [headroom, limit] = [vault.get(credit.headroom), vault.get(credit.limit)]
  const netRate = checked.data?.unprovedAt
  const needed = [credit.headroom, credit.limit, salary]
  const cover =
    netRate !== undefined && vault.hasAll(needed)
      ? {
          salary,
          limit: credit.limit,
          salaryCents: vault.get(salary) ?? 0n,
          limitCents: limit ?? 0n,
          netRate,
        }
      : undefined
  const obstacle =
    cover && slackOf(cover) < 0n
      ? 'You cannot take an advance until your employer lowers your limit to your net salary.'
      : checked.data?.obstacle
  const isOpen = vault.hasAll(needed) && checked.data !== undefined
  // A pay brings back a handle that is open already, so no decryption has waited for finality.
  const isShown = isOpen && final.data === credit.headroom
  const available = obstacle || (headroom ?? 0n) < 0n ? 0n : isShown ? headroom : undefined
  const repeat = advance.error instanceof RepeatedAdvanceError ? advance.error : undefined
  const take = (drawCents: bigint | undefined, confirmedVersion?: bigint) =>
    advance.start(async (report, signal) => {
      if (!drawCents) throw new Error('Enter an amount in dollars, such as 150 or 99.50.')
      const remainderCents = (headroom ?? 0n) - drawCents
      if (remainderCents < 0n) throw new Error('That is more than you have available.')
      const left = await takeAdvance(session, {
        credit,
        cover,
        drawCents,
        remainderCents,
        drawnCents: (limit ?? 0n) - (headroom ?? 0n),
        confirmedVersion,
        report,
        signal,
      })
      vault.put([[left, remainderCents]])
      setText('')
      onChange()
      return { drawCents, left }
    })
  const submit = (event: Event) => {
    event.preventDefault()
    take(parseCents(text), newAt)
  }

  return (
    <Card title="Advance">
      <div class="row apart">
        <div>
          <div class="figure">
            <Amount cents={available} />
          </div>
          <div class="muted">
            available, of a limit of <Amount cents={limit} />
          </div>
        </div>
        {!vault.hasAll(needed) && !opener.busy && (
          <button type="button" onClick={() => opener.open(needed)}>
            Show headroom
          </button>
        )}
      </div>
      {isOpen && !isShown && <p class="muted">Waiting for a change to become final…</p>}
      {isShown && <Meter total={Number(limit)} parts={[['good', Number(available)]]} />}
      <Owed session={session} worker={worker} vault={vault} />
      {obstacle && <Notice tone="info">{obstacle}</Notice>}
      <p class="muted">
        Anyone can see that you took an advance, but not how much. Your employer learns what you owe
        only if it dismisses you before that is repaid. You then get back any instalments, and owe
        the whole.
      </p>
      {opener.busy && <DecryptionSteps progress={opener.status} />}
      {advance.busy && (
        <Steps
          steps={ADVANCE_STEPS}
          current={advance.status?.step ?? 0}
          detail={advance.status?.detail}
        />
      )}
      {isOpen && !obstacle && !advance.busy && credit.mayHaveRepaid && credit.advances === 0 && (
        <label class="choice">
          <input
            type="checkbox"
            checked={newAt === credit.version}
            onChange={(event) => setNewAt(event.currentTarget.checked ? credit.version : undefined)}
          />
          This is a new advance, and not one that I asked for before my last pay.
        </label>
      )}
      {isOpen && !obstacle && !advance.busy && (
        <form class="row" onSubmit={submit}>
          <input
            aria-label="Amount of the advance"
            placeholder="Amount in dollars"
            inputMode="decimal"
            autocomplete="off"
            value={text}
            onInput={(event) => setText(event.currentTarget.value)}
          />
          <button type="submit" class="primary">
            Take advance
          </button>
        </form>
      )}
      {advance.result?.left === credit.headroom && (
        <Notice tone="good">
          {formatCents(advance.result.drawCents)} advanced. It will be repaid from your next pay.
        </Notice>
      )}
      {/* The question was about one amount, and is void once the box shows another. */}
      {repeat && repeat.drawCents === parseCents(text) && (
        <Notice tone="info">
          <p>{repeat.message}</p>
          <button
            type="button"
            disabled={!isOpen}
            onClick={() => take(repeat.drawCents, repeat.version)}
          >
            Take another {formatCents(repeat.drawCents)}
          </button>
        </Notice>
      )}
      <Failure
        error={opener.error ?? (repeat ? undefined : advance.error) ?? checked.error ?? final.error}
      />
    </Card>
  )
}

function Owed({ session, worker: { credit, owed, shareOwed }, vault }: Omit<Props, 'onChange'>) {
  const opener = useOpener(session, vault)
  if (credit.advances === 0) return null
  const whole = vault.get(owed)
  if (whole !== undefined)
    return (
      <p>
        You owe{' '}
        <strong>
          <Amount micros={(whole * BigInt(shareOwed)) / 10_000n} />
        </strong>
        .
      </p>
    )
  return (
    <>
      <div class="row">
        <button
          type="button"
          class="quiet"
          disabled={opener.busy}
          onClick={() => opener.open([owed])}
        >
          Show what I owe
        </button>
      </div>
      {opener.busy && <DecryptionSteps progress={opener.status} />}
      <Failure error={opener.error} />
    </>
  )
}
