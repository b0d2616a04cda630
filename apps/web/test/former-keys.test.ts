/** What a former key, and whoever sees a proposal, can read. The tests of the first firm tell one story. */

import { readFileSync } from 'node:fs'
import { join } from 'node:path'
import { executorAbi, executorsOf, type Handle } from '@veilpay/sdk'
import { type Address, concat, type Hex, keccak256, slice, toHex, zeroHash } from 'viem'
import { privateKeyToAddress } from 'viem/accounts'
import { expect, test } from 'vitest'
import { type Clerk, foundFirm } from './support/clerk.ts'
import { giveGas, oldVeilpay, type Somebody, signIn, somebody, veilpay } from './support/office.ts'
import { openSecret, unseal, viewOf } from './support/secrets.ts'
import { net, startForFile } from './support/stage.ts'

const [boss, heir, cfo, ann, spare, bob] = [
  somebody(),
  somebody(),
  somebody(),
  somebody(),
  somebody(),
  somebody(),
]
let clerk: Clerk

const run = (who: Somebody, line: string) => veilpay(`${line} --payroll ${clerk.firm}`, who)
const mac = (secret: Hex, label: string, data: Hex) =>
  keccak256(concat([secret, toHex(label), data]))

async function profileOf(account: Address) {
  if (account === clerk.firm)
    return viewOf<{ secret: Handle[]; text: Hex }>(boss, account, 'ownProfile')
  const [profile] = await viewOf<[{ secret: Handle[]; text: Hex }]>(
    boss,
    clerk.firm,
    'profilesOf',
    [account],
  )
  return profile
}

/** The first few secrets that a firm's gives a worker. */
const derived = (firms: Hex, account: Address) =>
  ['', '1', '2', '3', '4'].map((it) =>
    slice(
      keccak256(concat([toHex('secret'), mac(firms, 'work', concat([account, toHex(it)]))])),
      0,
      16,
    ),
  )

async function readerOf({ key }: Somebody): Promise<Somebody> {
  const signature = await net.walletOf(key).signTypedData(signIn())
  const reader = keccak256(slice(signature, 0, 64))
  return { key: reader, address: privateKeyToAddress(reader) }
}

const firmsSecret = async (employer: Somebody) =>
  openSecret(await readerOf(employer), (await profileOf(clerk.firm)).secret)

async function notesOpenedBy(secrets: Hex[]) {
  const logs = await net.walletOf(boss.key).getContractEvents({
    address: executorsOf(net.network),
    abi: executorAbi,
    eventName: 'TableRan',
    fromBlock: 0n,
    strict: true,
  })
  return logs
    .flatMap(({ args }) => args.table.notes)
    .flatMap((note) => secrets.flatMap((it) => unseal(it, note) ?? []))
    .map((it) => JSON.parse(it))
}

async function payLine(month: number) {
  await clerk.run('show', 'address,bonus,payslip note', `${ann.address},0,note ${month}`)
  return `payroll pay rows.csv --period 2027-0${month} --yes`
}

async function expectNotes(months: number) {
  for (let month = 1; month <= months; month++)
    expect(await run(spare, `payslip --period 2027-0${month}`)).toMatchObject({
      note: `note ${month}`,
      names: { firm: 'Acme', worker: 'Ann' },
    })
}

startForFile()

test("a worker's lost key reads no later note, and its spare reads them all", async () => {
  await giveGas(ann, spare, heir, cfo)
  clerk = await foundFirm(boss)
  await clerk.run('hire rows.csv --yes', 'name,address,salary', `Ann,${ann.address},1000`)
  await run(boss, await payLine(1))
  const lost = await openSecret(ann, (await profileOf(ann.address)).secret)
  await run(ann, `recovery set ${spare.address}`)
  await run(spare, `recovery use ${ann.address}`)
  await run(boss, await payLine(2))
  expect(await notesOpenedBy([lost])).toEqual(['note 1'])
  await expectNotes(2)
  // Every job of 0.2.0 begins with this call.
  await expect(viewOf(boss, clerk.firm, 'profilesOf', [clerk.firm])).rejects.toThrow(
    'ProgramOutdated',
  )
})

test('a former employer reads no later note or name, and its references stay used', async () => {
  await clerk.run(`withdraw 500 --reference out --to ${cfo.address}`)
  const former = await firmsSecret(boss)
  const officers = `--employer ${heir.address}`
  await clerk.run(
    `officers ${officers} --consent ${await run(heir, `payroll consent ${officers}`)}`,
  )
  await run(heir, await payLine(3))
  await clerk.run('show', 'name,address,salary', `Bob,${bob.address},1000`)
  await run(heir, 'payroll hire rows.csv --yes')

  expect(await notesOpenedBy(derived(former, ann.address))).toEqual(['note 1', 'note 2'])
  const { text } = await profileOf(bob.address)
  expect(derived(former, bob.address).flatMap((it) => unseal(it, text) ?? [])).toEqual([])
  expect(await run(heir, 'payroll staff')).toMatchObject([{ name: 'Ann' }, { name: 'Bob' }])
  const again = (dollars: number) =>
    run(heir, `payroll withdraw ${dollars} --reference out --to ${cfo.address}`)
  expect((await again(500)).when).toBe('before')
  await expect(again(600)).rejects.toThrow('used for another amount')
})

test('a proposal holds no secret, and an approver who has left reads no later note', async () => {
  const officers = `--employer ${heir.address} --approver ${cfo.address}`
  await run(
    heir,
    `payroll officers ${officers} --consent ${await run(cfo, `payroll consent ${officers}`)}`,
  )
  const both = async (line: string) => {
    await expect(run(heir, `${line} --proposal job.json`)).rejects.toThrow('waits for')
    for (const who of [cfo, heir]) await run(who, `${line} --proposal job.json`)
  }
  await both(await payLine(4))
  const known = await firmsSecret(heir)
  const file = JSON.parse(readFileSync(join(net.dir, 'job.json'), 'utf8'))
  expect(Object.keys(file).sort()).toEqual([
    'countersignature',
    'expires_at',
    'firm',
    'root',
    'sealed',
    'steps',
    'terms_version',
  ])
  const key = await viewOf<Handle[]>(boss, clerk.firm, 'secretOf', clerk.firm)
  expect(unseal(await openSecret(cfo, key), file.sealed)).toContain('Acme')
  await expect(openSecret(await readerOf(boss), key)).rejects.toMatchObject({
    name: 'AccessDeniedError',
  })

  await both(`payroll officers --employer ${heir.address}`)
  await run(heir, await payLine(5))
  expect(await notesOpenedBy(derived(known, ann.address))).toEqual(['note 4'])
  await expectNotes(5)
})

test('nobody can test a guess of the treasury that a firm moved with', async () => {
  const rates = '--federal 20 --state 5 --social 6 --retirement 4'
  const { payroll: old } = await oldVeilpay(`payroll create --year 2027 ${rates}`, heir)
  await oldVeilpay(`payroll fund 700 --payroll ${old}`, heir)
  const { payroll } = await veilpay(
    `payroll move --paid-until 2026-12-31 --yes --payroll ${old}`,
    heir,
  )
  const half = (cents: string) =>
    mac(slice(zeroHash, 16), 'once', toHex(`opening\n${cents}\n70000 less 0`))
  const guess = concat([slice(half(''), 0, 16), slice(half('70000'), 16)])
  expect(await viewOf(heir, payroll, 'doneAt', payroll, guess)).toBe(0n)
})

/** Has two jobs of a firm with a new approver approved, sends the first, and says whether the second can then be sent. */
async function outlasts(first: string, note: string) {
  clerk = await foundFirm(boss, ` --books-only --reference ${note.length}`)
  await clerk.run('hire rows.csv --yes', 'address,salary', `${ann.address},1000`)
  const officers = `--employer ${boss.address} --approver ${cfo.address}`
  await clerk.run(
    `officers ${officers} --consent ${await run(cfo, `payroll consent ${officers}`)}`,
    'address,bonus,payslip note',
    `${ann.address},0,${note}`,
  )
  const lines = [first, 'fund 5 --reference more'].map(
    (it, i) => `payroll ${it} --proposal ${note}${i}.json`,
  )
  for (const line of lines) {
    await expect(run(boss, line)).rejects.toThrow('waits for')
    await run(cfo, line)
  }
  await run(boss, `${lines[0]}`)
  return run(boss, `${lines[1]}`).then(
    () => true,
    (error) => (`${error}`.includes('waits for') ? false : Promise.reject(error)),
  )
}

const PAY = 'pay rows.csv --period 2027-01 --yes'

test('a pay voids no other proposal, with notes or without', async () => {
  expect(await outlasts(PAY, '')).toBe(true)
  expect(await outlasts(PAY, 'thanks')).toBe(true)
})
