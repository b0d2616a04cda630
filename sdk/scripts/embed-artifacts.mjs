// Writes src/artifacts.ts: the creation code of each of the network's own contracts.

import { existsSync, readdirSync, readFileSync, writeFileSync } from 'node:fs'

const path = (relative) => new URL(relative, import.meta.url)
const artifactOf = (name) => path(`../../contracts/artifacts/${name}.bin`)

const exports = readdirSync(path('../../contracts/src'))
  .map((file) => file.replace(/\.sol$/, ''))
  .filter((name) => existsSync(artifactOf(name)))
  .map((name) => `export const ${name}: Hex = '0x${readFileSync(artifactOf(name), 'utf8')}'\n`)

const header = "// Written by scripts/embed-artifacts.mjs.\n\nimport type { Hex } from 'viem'\n\n"
writeFileSync(path('../src/artifacts.ts'), header + exports.join(''))
