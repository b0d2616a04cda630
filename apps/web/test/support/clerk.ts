/** A firm that is run from the command line, beside the pages. */

import { writeFileSync } from 'node:fs'
import { join } from 'node:path'
import type { Address } from 'viem'
import { type Somebody, veilpay } from './office.ts'
import { net } from './stage.ts'

export type Clerk = Awaited<ReturnType<typeof foundFirm>>

/** It withholds 35%, and has $100,000. A command's `rows` become the file `rows.csv`. */
export async function foundFirm(boss: Somebody, options = '') {
  await veilpay(`fund --key funder.key ${boss.address} --dollars 100000`)
  const rates = '--federal 20 --state 5 --social 6 --retirement 4'
  const created = await veilpay(`payroll create --name Acme --year 2027 ${rates}${options}`, boss)
  const firm: Address = created.payroll
  const run = (line: string, ...rows: string[]) => {
    writeFileSync(join(net.dir, 'rows.csv'), `${rows.join('\n')}\n`)
    return veilpay(`payroll ${line} --payroll ${firm}`, boss)
  }
  await run('fund 100000')
  return { firm, run }
}
