/** A network and a browser of their own, for the tests of one file or for one test. */

import { execFileSync } from 'node:child_process'
import { mkdtempSync, readFileSync, rmSync } from 'node:fs'
import { tmpdir } from 'node:os'
import { join } from 'node:path'
import { afterAll, beforeAll, onTestFinished } from 'vitest'
import {
  inRepository,
  type Localnet,
  startLocalnet,
} from '../../../../sdk/test/support/localnet.ts'
import { type Browser, launch } from './browser.ts'

/** Each test file has its own copy of this module. */
export let net: Localnet
export let browser: Browser

/** `sample` has the options that say which kind of firm the sample is. */
async function start(shape?: string, sample?: string[]) {
  net = await startLocalnet(shape, undefined, sample)
  browser = await launch(net)
}

async function stop() {
  await browser?.close()
  await net?.stop()
}

export function startForFile(shape?: string, sample?: string[]) {
  beforeAll(() => start(shape, sample))
  afterAll(stop)
}

export function startForTest(shape?: string) {
  onTestFinished(stop)
  return start(shape)
}

/** The same on a copy of one of `testing/frozen`. Gives what its `.json` says, and its parties' keys. */
export function thawForFile(name: string) {
  const [frozen, dir] = [
    inRepository(`testing/frozen/${name}`),
    mkdtempSync(join(tmpdir(), 'veilpay-')),
  ]
  beforeAll(async () => {
    execFileSync('tar', ['-xf', `${frozen}.tar.xz`, '--exclude', 'clock'], { cwd: dir })
    net = await startLocalnet('--pad-scale 0', join(dir, '.veilpay'))
    browser = await launch(net)
  })
  afterAll(() => stop().finally(() => rmSync(dir, { recursive: true })))
  const { firms, parties } = JSON.parse(readFileSync(`${frozen}.json`, 'utf8'))
  const party = (name: string) => ({
    key: readFileSync(join(dir, `${name}.key`), 'utf8').trim() as `0x${string}`,
    address: parties[name],
  })
  return { firms, parties, party }
}
