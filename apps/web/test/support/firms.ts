/** Firms beside the sample's, made with the command line. */

import { execFile } from 'node:child_process'
import { writeFileSync } from 'node:fs'
import { join } from 'node:path'
import { promisify } from 'node:util'
import { veilActions } from '@veilpay/sdk'
import { toHex, zeroHash } from 'viem'
import { privateKeyToAddress } from 'viem/accounts'
import { asReleased } from '../../../../sdk/test/support/first-release.ts'
import { artifact, inRepository } from '../../../../sdk/test/support/localnet.ts'
import { net } from './stage.ts'

/** Runs `veilpay payroll` as the sample's employer, in the network's folder. */
export async function payroll(line: string) {
  const { stdout } = await promisify(execFile)(
    process.env.VEILPAY_BIN ?? inRepository('target/debug/veilpay'),
    `payroll ${line} --json --key sample/employer.key --network network.toml`.split(' '),
    { cwd: net.dir, env: { ...process.env, VEILPAY_PAYROLL: net.sample.payroll } },
  )
  return JSON.parse(stdout)
}

/** The same, with a file of this text as `file.csv`. */
export function payrollOn(text: string, line: string) {
  writeFileSync(join(net.dir, 'file.csv'), text)
  return payroll(`${line} file.csv --yes`)
}

/** As `payroll`, with the first release's program, which also hires and pays. */
export const oldPayroll = (line: string) =>
  asReleased(net.dir, `payroll ${line} --key sample/employer.key --payroll ${net.sample.payroll}`)

/** That, with a file of this text as `file.csv`. */
export function oldPayrollOn(text: string, line: string) {
  writeFileSync(join(net.dir, 'file.csv'), text)
  return oldPayroll(`${line} file.csv`)
}

/** Puts a twin in the sample firm's place, whose run 1 has no period, as the first release allowed. */
export async function useFirmWithoutPeriods() {
  const rates = '--federal 22 --state 5 --social 6.2 --retirement 4'
  const app = (await oldPayroll(`create --year 2027 ${rates} --reference twin`)).payroll
  net.sample.payroll = app
  await oldPayroll('hire sample/hire.csv')
  await oldPayroll('fund 10000000')
  const employer = net
    .walletOf(net.sample.employer.key)
    .extend(veilActions({ network: net.network }))
  const staff = net.sample.workers.map(({ key }) => privateKeyToAddress(key))
  const bonus = 12_500n
  const { input } = await employer.encryptInput({ app, value: bonus, limbs: 4 })
  const file = { fingerprint: toHex(1, { size: 16 }), size: staff.length }
  const start = { checkedRun: 0, period: 1, periodName: zeroHash, despiteChange: false }
  const call = {
    functionName: 'payFromFile',
    args: [1, file, start, staff, staff.map(() => input)],
  }
  const hash = await employer.writeContract({ address: app, abi: artifact('Payroll').abi, ...call })
  await employer.waitForTransactionReceipt({ hash })
}
