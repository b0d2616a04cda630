// Prints the processor time of the cipher in the built SDK, without signatures: `node sdk/scripts/costs.mjs`.
// First run the cipher's `costs` example with `target` as its argument. That writes the reads.

import { readFileSync } from 'node:fs'
import { inlineEngine } from '../dist/engine.js'

const ROUNDS = 200

function load(name) {
  const text = readFileSync(new URL(`../../target/${name}.json`, import.meta.url), 'utf8')
  return JSON.parse(text, (key, value) => {
    if (key === 'bound') return BigInt(value)
    return typeof value === 'string' ? Uint8Array.from(Buffer.from(value, 'hex')) : value
  })
}

async function read({ secretKey, answers, ...job }) {
  const sealed = answers.map(([keyNode, answerKey, sealed]) => ({ keyNode, answerKey, sealed }))
  const opened = await inlineEngine('openAnswers', { ...job, secretKey, answers: sealed })
  const shares = opened.map(({ share }, i) => ({ keyNode: sealed[i].keyNode, bytes: share }))
  const { plaintexts } = await inlineEngine('openShares', { ...job, shares })
  return inlineEngine('decodeLimbs', plaintexts)
}

async function measure(name, step) {
  const times = []
  for (let round = 0; round < ROUNDS; round++) {
    const start = process.cpuUsage()
    await step()
    const { user, system } = process.cpuUsage(start)
    times.push((user + system) / 1000)
  }
  const median = times.toSorted((a, b) => a - b)[ROUNDS / 2]
  console.log(`${name}: first ${times[0].toFixed(1)} ms, median ${median.toFixed(1)} ms`)
}

const [payslip, statement] = ['payslip', 'statement'].map(load)
await measure('payslip', () => read(payslip))
await measure('statement', () => read(statement))
const party = `0x${'11'.repeat(20)}`
const context = { chainId: 1, executor: party, app: party, sender: party }
const job = {
  publicKeys: payslip.publicKeys,
  inputSeed: new Uint8Array(32),
  context,
  limbs: 4,
  value: 512_345n,
}
await measure('encrypt an input', async () =>
  Object.assign(job, { input: await inlineEngine('encryptInput', job) }),
)
await measure('check an input', () => inlineEngine('verifyInput', job))
