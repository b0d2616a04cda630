import { type Handle, type HandleStage, shapeOf, veilActions } from '@veilpay/sdk'
import { useMemo, useState } from 'preact/hooks'
import { plural } from '../format.ts'
import { POLL_MS, type Site } from '../site.ts'
import { usePoll } from '../ui/hooks.ts'
import { Card, Failure, Notice, Steps } from '../ui/parts.tsx'

const STEPS = [
  'Emitted in a block',
  'Computed by operators',
  'A quorum has the same ciphertext',
  'Accepted: its block is final',
  'Recorded in a checkpoint on the ledger',
]

const POSITIONS: Record<HandleStage, [step: number, detail: string]> = {
  unknown: [
    0,
    'No operator has seen it. Unless it was sent just now, it was never emitted, or its block was replaced.',
  ],
  undetermined: [
    0,
    'The operators cannot tell yet whether it was emitted. It may be saved and waiting for its turn, so do not send it again.',
  ],
  waiting: [1, 'Waiting for its operands'],
  queued: [1, 'In the queue'],
  running: [1, 'Running now'],
  computed: [2, 'Waiting for more operators'],
  agreed: [3, 'Waiting for the block to become final'],
  accepted: [4, "Waiting for the rest of its block, and the checkpoint's finality"],
  recorded: [5, ''],
}

const TIMEOUT_MS = 20_000

const lookUpLink = (handle: Handle) => `#/network/${handle}`

export const linkedHandle = () => location.hash.split('/')[2] ?? ''

export function HandleCard({ site }: { site: Site }) {
  const linked = linkedHandle()
  const [text, setText] = useState(linked)
  const [handle, setHandle] = useState(linked)
  const lookUp = (event: Event) => {
    event.preventDefault()
    setHandle(text)
  }
  return (
    <Card title="Look up a handle">
      <form class="row" onSubmit={lookUp}>
        <input
          class="hex"
          aria-label="Handle"
          placeholder="0x…"
          spellcheck={false}
          value={text}
          onInput={(event) => setText(event.currentTarget.value.trim())}
        />
        <button type="submit">Look up</button>
      </form>
      {handle ? (
        <Journey key={handle} site={site} handle={handle as Handle} />
      ) : (
        <p class="muted">A handle names one encrypted number. Every payslip links to its own.</p>
      )}
    </Card>
  )
}

function Journey({ site: { ledger, network }, handle }: { site: Site; handle: Handle }) {
  const client = useMemo(() => ledger.extend(veilActions({ network })), [ledger, network])
  const read = async () => {
    const status = await client.getHandleStatus({ handle, timeoutMs: TIMEOUT_MS })
    const proof = status.proof && (await client.proveHandle({ handle, timeoutMs: TIMEOUT_MS }))
    return { status, proof }
  }
  const { data, error } = usePoll(read, POLL_MS, [handle])
  if (!data) return <Failure error={error} />

  const { status, proof } = data
  const [step, detail] = POSITIONS[status.stage]
  const dissenters = [...status.operators.entries()].flatMap(([index, view]) =>
    view?.digest && view.digest !== status.digest ? index : [],
  )
  return (
    <>
      <Steps steps={STEPS} current={step} detail={detail} />
      {step > 0 && (
        <p class="muted">
          Block {status.block} · {plural(shapeOf(handle).limbs, 'limb')} · {status.votes} of{' '}
          {status.operators.length} operators agree
        </p>
      )}
      {dissenters.length > 0 && (
        <Notice tone="warn">Another ciphertext comes from operator {dissenters.join(', ')}.</Notice>
      )}
      {(proof ?? status).rejected && (
        <Notice tone="warn">
          {proof ? 'This' : 'A gateway says that this'} input was rejected: its proof failed, so it
          counts as zero.
        </Notice>
      )}
      {proof && (
        <Notice tone="good">
          This browser checked the ciphertext against the checkpoint of block{' '}
          {`${proof.blockNumber}`}.
        </Notice>
      )}
      <Failure error={error} />
    </>
  )
}

export function HandleLink({ net }: { net: Handle }) {
  return (
    <p class="muted">
      The ledger knows this net pay only as{' '}
      <a href={lookUpLink(net)} target="_blank" rel="noreferrer">
        {net.slice(0, 12)}…
      </a>
    </p>
  )
}
