/** Firms of the first release, which `testing/first-release` makes as that release's program did. */

import { execFile } from 'node:child_process'
import { existsSync, mkdirSync, writeFileSync } from 'node:fs'
import { join } from 'node:path'
import { fileURLToPath } from 'node:url'
import { promisify } from 'node:util'
import { generatePrivateKey, privateKeyToAddress } from 'viem/accounts'

const standIn = fileURLToPath(
  new URL('../../../target/debug/veilpay-first-release', import.meta.url),
)

/** Runs a command of that program in a folder that has `network.toml`. */
export async function asReleased(dir: string, line: string) {
  const words = `${line} --network network.toml`.split(' ')
  return JSON.parse((await promisify(execFile)(standIn, words, { cwd: dir })).stdout)
}

/** The people and the first run of `up --sample`, in such a firm. */
export async function makeOldSample(dir: string, veilpay: string) {
  if (existsSync(join(dir, 'sample/accounts.json'))) return
  mkdirSync(join(dir, 'sample'), { recursive: true })
  const write = (name: string, text: string) =>
    writeFileSync(join(dir, 'sample', name), text, { mode: 0o600 })
  const person = (name: string, file = name.toLowerCase()) => {
    const key = generatePrivateKey()
    write(`${file}.key`, key)
    return { name, key }
  }
  const [employer, auditor] = [person('Acme Bakery', 'employer'), person('Audit & Sons', 'auditor')]
  const workers = ['Ada', 'Bo', 'Chidi', 'Dana'].map((name) => person(name))
  const sheet = (columns: string, cells: (index: number) => string) => {
    const rows = workers.map((it, i) => `${it.name},${privateKeyToAddress(it.key)},${cells(i)}\n`)
    return `name,address,${columns}\n${rows.join('')}`
  }
  write(
    'hire.csv',
    sheet('salary,limit', (i) => `${4200 + 1375 * i}.00,1000.00`),
  )
  write(
    'pay.csv',
    sheet('bonus', (i) => `${[350, 0, 125][i % 3]}.00`),
  )

  const everyone = [employer, auditor, ...workers].map((it) => privateKeyToAddress(it.key))
  const gas = ['fund', ...everyone, '--key', 'funder.key', '--network', 'network.toml']
  await promisify(execFile)(veilpay, gas, { cwd: dir })
  const run = (line: string) => asReleased(dir, `payroll ${line} --key sample/employer.key`)
  const rates = '--federal 22 --state 5 --social 6.2 --retirement 4'
  const { payroll } = await run(`create --year 2027 ${rates}`)
  await run(`fund 1000000 --reference sample --payroll ${payroll}`)
  await run(`hire sample/hire.csv --payroll ${payroll}`)
  await run(`pay sample/pay.csv --run 1 --period 2027-01 --payroll ${payroll}`)
  write('accounts.json', JSON.stringify({ payroll, employer, auditor, workers }))
}
