// Writes src/artifacts.ts: the ABI and creation code of each of the network's own contracts, and the code that it leaves.

import { existsSync, readdirSync, readFileSync, writeFileSync } from 'node:fs'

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

const runtimes = readdirSync(path('../../contracts/artifacts'))
  .filter((file) => file.endsWith('.runtime'))
  .map((file) => {
    const code = readFileSync(path(`../../contracts/artifacts/${file}`), 'utf8')
    const name = file.replace('.runtime', '')
    return `  ${name}: { creation: ${name}, runtime: '0x${code}' as string },\n`
  })
exports.push(`export const platform = {\n${runtimes.join('')}}\n`)

const header = "// Written by scripts/embed-artifacts.mjs.\n\nimport type { Hex } from 'viem'\n\n"
writeFileSync(path('../src/artifacts.ts'), header + exports.join(''))
