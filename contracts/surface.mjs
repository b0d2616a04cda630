// Fails if the contracts have outgrown two tables of docs/threat-model.md. See check.sh.

import assert from 'node:assert/strict'
import { readdirSync, readFileSync } from 'node:fs'

/** @type {(path: string) => string} */
const read = (path) => readFileSync(path, 'utf8')

/** @type {{ type: string, name: string, stateMutability: string }[]} */
const abi = JSON.parse(read('artifacts/Firm.abi.json'))
const roles = read('test/payroll/Roles.t.sol')
const untried = abi
  .filter((it) => it.type === 'function' && !['view', 'pure'].includes(it.stateMutability))
  .map((it) => it.name)
  .filter((name) => !new RegExp(`\\.${name}\\b`).test(roles))
assert.deepEqual(untried, [], `Roles.t.sol has no row for ${untried}`)

const model = read('../docs/threat-model.md')
const table = model.split('\n## ').find((it) => it.startsWith('Values that contracts publish'))
const listed = Array.from(table.matchAll(/contracts\/src\/([\w/]+\.sol)/g), (it) => it[1])
const publishing = readdirSync('src', { recursive: true })
  .filter((path) => path.endsWith('.sol') && path !== 'Veil.sol')
  .flatMap((path) => Array.from(read(`src/${path}`).matchAll(/\.(makePubliclyDecryptable|check)\(/g), () => path))
assert.deepEqual(listed.sort(), publishing.sort())
