// Turns what forge compiled into one contract's files in artifacts/. See artifacts.sh.

import { existsSync, readdirSync, readFileSync, writeFileSync } from 'node:fs'

/** Those whose code clients compare with the ledger's. */
const PLATFORM = ['Committees', 'Releases', 'Proxy', 'Checkpoints', 'Decryption', 'AppRegistry', 'Succession', 'Token']

const [out, source, name, folder] = process.argv.slice(2)
const read = (path) => JSON.parse(readFileSync(`${out}/${path}`))
const { abi, bytecode, deployedBytecode } = read(`${source}/${name}.json`)
if (existsSync(`${out}/../compact/${name}.json`)) {
  const compact = read(`../compact/${name}.json`)
  // The compiler numbers immutables anew in each build, and none of these has more than one.
  const [id] = Object.keys(deployedBytecode.immutableReferences ?? {})
  const [places] = Object.values(compact.deployedBytecode.immutableReferences)
  bytecode.object = `0x${compact.bytecode.object}`
  deployedBytecode.object = `0x${compact.deployedBytecode.object}`
  deployedBytecode.immutableReferences = id ? { [id]: places } : {}
}

// Forge's tests deploy code of any size, and no ledger does.
const size = deployedBytecode.object.length / 2 - 1
if (size > 24_576) throw new Error(`${name} has ${size} bytes of code, and may have 24,576`)

// Binding generators stumble over a value type that several contracts share.
const lines = abi.map((item) => JSON.stringify(item).replaceAll(':"eint', ':"bytes32'))
writeFileSync(`${folder}/${name}.abi.json`, `[\n${lines.join(',\n')}\n]\n`)
writeFileSync(`${folder}/${name}.bin`, bytecode.object.slice(2))

if (PLATFORM.includes(name) || /^(Firm|Executor)./.test(name)) {
  const variables = readdirSync(out, { recursive: true })
    .filter((path) => /\.sol\/\w+\.json$/.test(path))
    .flatMap((path) => read(path).ast.nodes)
    .flatMap((contract) => contract.nodes ?? [])
  const digits = [...deployedBytecode.object.slice(2)]
  for (const [id, places] of Object.entries(deployedBytecode.immutableReferences ?? {})) {
    const variable = variables.find((node) => node.id === Number(id) && node.mutability === 'immutable')
    for (const { start, length } of places) {
      digits.fill('', 2 * start, 2 * (start + length))
      digits[2 * start] = `{${variable.name}}`
    }
  }
  writeFileSync(`${folder}/${name}.runtime`, digits.join(''))
}
