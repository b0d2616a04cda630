/** Firms beside the sample's, made with the command line. */

import { execFile } from 'node:child_process'
import { promisify } from 'node:util'
import { veilActions } from '@veilpay/sdk'
import { zeroHash } from 'viem'
import { privateKeyToAddress } from 'viem/accounts'
import { artifact, inRepository } from '../../../../sdk/test/support/localnet.ts'
import { fingerprintKey, keyRequest } from '../../src/payroll/fingerprint.ts'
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

/** Puts a twin in the sample firm's place, whose run 1 has no period, as the first release allowed. */
export async function useFirmWithoutPeriods() {
  const rates = '--federal 22 --state 5 --social 6.2 --retirement 4'
  const app = (await payroll(`create --first-release --year 2027 ${rates} --reference twin`)).payroll
  net.sample.payroll = app
  await payroll('hire sample/hire.csv')
  await payroll('fund 10000000')
  const employer = net
    .walletOf(net.sample.employer.key)
    .extend(veilActions({ network: net.network }))
  const staff = net.sample.workers.map(({ key }) => privateKeyToAddress(key))
  const bonus = 12_500n
  const { input } = await employer.encryptInput({ app, value: bonus, limbs: 4 })
  const key = fingerprintKey(await employer.signTypedData(keyRequest(net.network.chainId, app)))
  const file = key.payFile(staff.map((worker, line) => ({ line, worker, cents: { bonus } })))(1)
  const start = { checkedRun: 0, period: 1, periodName: zeroHash, despiteChange: false }
  const call = {
    functionName: 'payFromFile',
    args: [1, file, start, staff, staff.map(() => input)],
  }
  const hash = await employer.writeContract({ address: app, abi: artifact('Payroll').abi, ...call })
  await employer.waitForTransactionReceipt({ hash })
}
