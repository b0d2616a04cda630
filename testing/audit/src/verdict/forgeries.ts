/** Ways to doctor a real record, each with the check that must then fail. Every run tries them all. */

import { type Hex, toEventSelector } from 'viem'
import { word } from '../formats.ts'
import type { RunRecord } from '../record.ts'
import type { Class } from '../stream.ts'
import { must } from '../util.ts'
import type { CheckName } from './checks.ts'
import type { Reference } from './reference.ts'

type Forgery = [
  check: CheckName,
  what: string,
  doctor: (record: RunRecord, reference: Reference) => unknown,
]

const JUNK = word(1n)
const REVOKE = toEventSelector('Revoke(bytes32,address,address)')
const GRANT = toEventSelector('Grant(bytes32,address,address)')
const GRANT_FOREVER = toEventSelector('GrantForever(bytes32,address)')
const SEATED = toEventSelector('Seated(uint8,uint32,uint8,address[])')
const REQUESTED = toEventSelector(
  'Requested(bytes32,address,bytes32,bool,bytes32[],(address,bool)[],bool)',
)

const opened = ({ reads }: RunRecord) => must(reads.find(({ values }) => values))
const direct = ({ releases }: RunRecord) => must(releases.find(({ way }) => way === 'direct'))
const outage = ({ outages }: RunRecord, role: string) =>
  must(outages.find((outage) => outage.role === role))
const edit = <T extends object>(item: T | undefined, change: Partial<T>) =>
  Object.assign(must(item), change)

/** These change the ledger, so the reference is made again. The others leave it alone. */
export const LEDGER_FORGERIES: Forgery[] = [
  [
    'resolved',
    "a checkpoint is filed under another block's hash",
    (r, { roots }) => edit(r.blocks[must([...roots.keys()][0]) >> 1], { hash: JUNK }),
  ],
  [
    'operatorQuorum',
    'the newcomers were never seated',
    (r) => edit(r, { logs: r.logs.filter(({ topics }) => topics[0] !== SEATED) }),
  ],
  [
    'allowed',
    'a grant comes just after its request',
    ({ logs }) => {
      const isPair = (i: number) =>
        logs[i]?.topics[0] === GRANT && logs[i + 1]?.topics[0] === REQUESTED
      for (let i = 0; i < logs.length; i++)
        if (isPair(i)) logs.splice(i, 2, must(logs[i + 1]), must(logs[i++]))
    },
  ],
  [
    'allowed',
    'revocations do nothing',
    (r) => edit(r, { logs: r.logs.filter(({ topics }) => topics[0] !== REVOKE) }),
  ],
  [
    'final',
    'permanent grants were never made',
    (r) => edit(r, { logs: r.logs.filter(({ topics }) => topics[0] !== GRANT_FOREVER) }),
  ],
  [
    'final',
    'a request is taken twice',
    ({ logs }) => logs.push(must(logs.find(({ topics }) => topics[0] === REQUESTED))),
  ],
]

/** What must be caught for a payslip and for a best-effort value, as for any other. */
const forgeriesOf = (name: Class): Forgery[] => {
  const readsOf = ({ reads }: RunRecord, { classOf }: Reference) =>
    reads.filter(({ values, handles }) => values && classOf(must(handles[0])) === name)
  return [
    [
      'right',
      `a value is wrong: ${name}`,
      (r, ref) => edit(readsOf(r, ref)[0], { values: [`${2n ** 99n}`] }),
    ],
    [
      'answered',
      `a read times out: ${name}`,
      (r, ref) => edit(readsOf(r, ref)[0], { values: undefined, error: 'WaitTimeoutError' }),
    ],
    [
      'final',
      `shares come a block early: ${name}`,
      (r, ref) => {
        const requests = new Set(readsOf(r, ref).map(({ request }) => request))
        for (const release of r.releases) if (requests.has(release.request)) release.ms -= 500
      },
    ],
    [
      'everyClass',
      `no read outlives its stream: ${name}`,
      (r, ref) => readsOf(r, ref).map((read) => edit(read, { endMs: read.startMs })),
    ],
  ]
}

export const FORGERIES: Forgery[] = [
  ...forgeriesOf('awaited'),
  ...forgeriesOf('best_effort'),
  [
    'saved',
    'a final block is replaced',
    (r) =>
      edit(
        r.finality.find(({ block }) => block > 50),
        { hash: JUNK },
      ),
  ],
  [
    'saved',
    'the final height falls',
    (r) => r.finality.push(must(r.finality.find(({ node }) => node === 'ledger-0'))),
  ],
  [
    'saved',
    'a transaction is lost',
    (r) => r.transactions.push({ hash: JUNK, ms: 0, resent: true }),
  ],
  [
    'resolved',
    'a manifest has another digest',
    (r) => edit(Object.values(r.manifests).at(-1)?.[0], { digest: JUNK }),
  ],
  ['unchanged', 'an operator votes otherwise', (r) => edit(r.votes[0], { digest: JUNK })],
  ['unchanged', 'a key node opens other bytes', (r) => edit(r.releases[0], { digests: [JUNK] })],
  ['operatorQuorum', 'most signers are outsiders', (r) => r.network.operators.splice(13)],
  [
    'operatorQuorum',
    'the outage lasted longer',
    (r) => edit(outage(r, 'operators'), { toMs: Infinity }),
  ],
  [
    'operatorQuorum',
    'checkpoints go on through the outage',
    (r, { roots }) => edit(outage(r, 'operators'), { recorded: [...roots.keys()] }),
  ],
  [
    'right',
    'a value is off by one',
    (r) => edit(opened(r), { values: opened(r).values?.map((v) => `${BigInt(v) + 1n}`) }),
  ],
  [
    'right',
    'a public value has 8 signers',
    (r) => {
      const read = must(r.reads.find(({ signatures }) => signatures))
      read.signatures = read.signatures?.slice(0, 2 + 8 * 130) as Hex
    },
  ],
  [
    'final',
    'a share for an abandoned request',
    (r, { requests }) =>
      edit(r.releases[0], {
        way: 'ledger',
        request: must(r.inclusions.find(({ request }) => !requests.has(request))).request,
      }),
  ],
  [
    'final',
    'a share for a shared request that the ledger never took',
    (r, { requests }) => {
      const untaken = must(r.sharedWants.find(({ request }) => !requests.has(request)))
      edit(r.releases[0], { way: 'ledger', ...untaken })
    },
  ],
  [
    'final',
    'a direct answer on a revocable grant',
    (r, { grantedAt }) => {
      const isRevocable = ({ request }: { request: Hex }) => {
        const { reader, handles } = must(r.requests[request])
        return grantedAt(reader, handles) === Infinity
      }
      edit(r.releases.find(isRevocable), { way: 'direct' })
    },
  ],
  [
    'final',
    'a direct answer under a forged permit',
    (r) => edit(r.requests[direct(r).request], { valid: false }),
  ],
  ['final', 'a direct answer names a block before its grant', (r) => edit(direct(r), { block: 1 })],
  [
    'final',
    'direct answers come a block early',
    (r) =>
      r.releases.map(
        (release) => release.way === 'direct' && edit(release, { ms: release.ms - 500 }),
      ),
  ],
  [
    'final',
    'shares come a block early',
    (r) => r.releases.map((release) => edit(release, { ms: release.ms - 500 })),
  ],
  [
    'final',
    'the key nodes of one replica answer a block early',
    (r) => {
      const { seats } = r.network
      for (const release of r.releases)
        if (seats[release.keyNode] === Math.max(...seats)) release.ms -= 500
    },
  ],
  [
    'keyThreshold',
    'only 8 key nodes took part',
    (r) => edit(r, { releases: r.releases.filter(({ keyNode }) => keyNode < 8) }),
  ],
  [
    'keyThreshold',
    'the outage lasted longer',
    (r) => edit(outage(r, 'keyNodes'), { toMs: Infinity }),
  ],
  [
    'answered',
    'a read times out',
    (r) => edit(opened(r), { values: undefined, error: 'WaitTimeoutError' }),
  ],
  [
    'accepting',
    'the ledger stalls',
    (r) => r.transactions.map((sent) => edit(sent, { seenMs: Infinity })),
  ],
  ['recovers', 'a node is ready too soon', (r) => edit(r.returns.at(-1), { headWhenReady: 1 })],
  [
    'recovers',
    'a key node disowns a request',
    (r, { requests }) => {
      const [request, { block }] = must([...requests][0])
      r.disavowals.push({ request, block, keyNode: 0 })
    },
  ],
  ['recovers', 'a node answers too soon', (r) => r.firstReplies.push({ node: '', unknown: 1 })],
  ['named', 'an honest node is accused', (r) => r.accused.push('ledger-0')],
  [
    'named',
    'no reader names a liar',
    (r) => r.reads.map((read) => edit(read, { accusedMs: undefined })),
  ],
  [
    'named',
    'the liars are named too late',
    (r) => r.reads.map((read) => edit(read, { accusedMs: must(r.liarsNeeded[0]).toMs + 1 })),
  ],
  [
    'named',
    "the liars' answers come too late",
    (r) => r.reads.map((read) => edit(read, { enoughMs: must(r.liarsNeeded[0]).toMs + 1 })),
  ],
  [
    'keyThreshold',
    'shares of two epochs are mixed',
    (r) => r.releases.map((release) => release.keyNode < 5 && edit(release, { epoch: 0 })),
  ],
  [
    'epochs',
    'a new share comes before its epoch is final',
    (r) =>
      edit(
        r.releases.find(({ epoch }) => epoch > 0),
        { ms: must(r.releases[0]).ms },
      ),
  ],
  [
    'epochs',
    'a change keeps the shares',
    ({ network: { publicKeys } }) => edit(publicKeys, { 1: publicKeys[0] }),
  ],
  ['secret', 'a log holds an amount', (r) => r.filesWithPlaintext.push('node.log')],
]
