// Compiles again, through the compiler's IR, the contracts that are too large without it. That takes
// four times as long, so nothing else is. artifact.mjs prefers this code to forge's. See artifacts.sh.

import { execFileSync } from 'node:child_process'
import { readFileSync, writeFileSync } from 'node:fs'

const CONTRACTS = { 'src/payroll/Firm.sol': 'FirmPayments', 'src/token/Token.sol': 'Token' }
// The compiler's own sequence without `F`, which copies a function for each constant argument: 1.3 KB in `FirmPayments`.
const STEPS =
  'dfDvulfnTUtnIfxa[r]EscLMVcul[j]Trpeulxa[r]cLvifMCTUca[r]LSsTOtfDnca[r]IulcscCTUtvifMx[scCTUt]TOntnfDIulvifMjmul[jul]VcTOculjmul:fDnTOcmuO'

const [out, ...paths] = process.argv.slice(2)
const wanted = ['evm.bytecode.object', 'evm.deployedBytecode.object', 'evm.deployedBytecode.immutableReferences']
const input = {
  language: 'Solidity',
  sources: Object.fromEntries(paths.map((path) => [path, { content: readFileSync(path, 'utf8') }])),
  settings: {
    viaIR: true,
    evmVersion: 'cancun',
    optimizer: { enabled: true, runs: 100, details: { yulDetails: { optimizerSteps: STEPS } } },
    metadata: { bytecodeHash: 'none', appendCBOR: false },
    outputSelection: Object.fromEntries(Object.entries(CONTRACTS).map(([path, name]) => [path, { [name]: wanted }])),
  },
}
const options = { input: JSON.stringify(input), maxBuffer: 2 ** 28 }
const { errors = [], contracts } = JSON.parse(execFileSync('../.tools/bin/solc', ['--standard-json'], options))
for (const error of errors) if (error.severity === 'error') throw new Error(error.formattedMessage)
for (const [path, name] of Object.entries(CONTRACTS)) {
  writeFileSync(`${out}/${name}.json`, JSON.stringify(contracts[path][name].evm))
}
