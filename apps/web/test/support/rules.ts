/** Payroll's rules, loaded from disk for tests that run outside a browser. */

import { readFileSync } from 'node:fs'
import { readBonuses, readHires } from '../../src/payroll/rules.ts'
import { initSync } from '../../wasm/module.js'

initSync({ module: readFileSync(new URL('../../wasm/module_bg.wasm', import.meta.url)) })

export const hiresIn = (text: string) => readHires(Buffer.from(text))
export const bonusesIn = (text: string) => readBonuses(Buffer.from(text))
