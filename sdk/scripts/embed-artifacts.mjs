// Writes src/artifacts.ts: the ABI and creation code of each of the network's own contracts, and the code that it leaves.
// And src/cipher/embedded.ts: the WebAssembly module.

import { existsSync, readdirSync, readFileSync, writeFileSync } from 'node:fs'
import { concat, keccak256, zeroHash } from 'viem'

const path = (relative) => new URL(relative, import.meta.url)
const abiOf = (name) =>
  readFileSync(path(`../../contracts/artifacts/${name}.abi.json`), 'utf8').trim()
const artifactOf = (name) => path(`../../contracts/artifacts/${name}.bin`)

const exports = readdirSync(path('../../contracts/src'))
  .map((file) => file.replace(/\.sol$/, ''))
  .filter((name) => existsSync(artifactOf(name)))
  .flatMap((name) => [
    `export const ${name}: Hex = '0x${readFileSync(artifactOf(name), 'utf8')}'\n`,
    `export const ${name[0].toLowerCase()}${name.slice(1)}Abi = ${abiOf(name)} as const\n`,
  ])

exports.push(`export const tokenAbi = ${abiOf('Token')} as const\n`)
exports.push(`export const releasesAbi = ${abiOf('Releases')} as const\n`)
exports.push(`export const executorAbi = ${abiOf('Executor')} as const\n`)

const codeOf = (file) => `0x${readFileSync(path(`../../contracts/${file}`), 'utf8')}`
const whole = (name, file) =>
  `  ${name}: { creation: '${codeOf(`${file}.bin`)}' as Hex, runtime: '${codeOf(`${file}.runtime`)}' as string },\n`
const platform = [
  ...['Releases', 'Proxy', 'AppRegistry'].map((name) => whole(name, `artifacts/${name}`)),
  ...['Executor', 'Decryption'].map((name) => whole(`First${name}`, `released/b170554/${name}`)),
  ...['Committees', 'KeyGeneration', 'Checkpoints'].map((name) =>
    whole(`Founding${name}`, `released/b170554/${name}`),
  ),
]
exports.push(`export const platform = {\n${platform.join('')}}\n`)

// Code that runs behind a proxy has no arguments and no immutables, so its hashes are enough.
function plain(folder, name) {
  const [creation, runtime] = ['bin', 'runtime'].map((kind) =>
    keccak256(codeOf(`${folder}/${name}.${kind}`)),
  )
  return { name: name.toLowerCase(), creation, runtime }
}
// Each module is created with the hash of the next, so the first one's covers them all.
const chained = (name, prefix, modules) => ({
  name,
  creation: modules.reduce(
    (next, module) => keccak256(concat([codeOf(`${prefix}${module}.bin`), next])),
    zeroHash,
  ),
})
const hashesIn = (folder, modules) => [
  ...['Committees', 'Checkpoints', 'Token'].map((name) => plain(folder, name)),
  chained('payroll', `${folder}/Firm`, modules),
]
const firstCodes = [
  [
    ...hashesIn('artifacts', [
      'Keys',
      'Corrections',
      'Records',
      'Views',
      'Staff',
      'Readers',
      'Money',
      'Payments',
      'Office',
    ]),
    chained('executor', 'artifacts/Executor', ['Views', 'Runs']),
    ...['Decryption', 'Succession'].map((name) => plain('artifacts', name)),
  ],
  hashesIn('released/45467612', ['Readers', 'Staff', 'Money', 'Views', 'Payments', 'Office']),
  hashesIn('released/4cd33282', ['Readers', 'Staff', 'Views', 'Payments', 'Office']),
]
exports.push(
  `export const firstCodes: { name: string; creation: Hex; runtime?: Hex }[][] = ${JSON.stringify(firstCodes)}\n`,
)

const header = "// Written by scripts/embed-artifacts.mjs.\n\nimport type { Hex } from 'viem'\n\n"
writeFileSync(path('../src/artifacts.ts'), header + exports.join(''))

const base64 = readFileSync(path('../wasm/module_bg.wasm'), 'base64')
writeFileSync(
  path('../src/cipher/embedded.ts'),
  `// Written by scripts/embed-artifacts.mjs.\n\nexport const base64: string = '${base64}'\n`,
)
