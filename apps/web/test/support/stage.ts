/** A network and a browser of their own, for the tests of one file or for one test. */

import { afterAll, beforeAll, onTestFinished } from 'vitest'
import { type Localnet, startLocalnet } from '../../../../sdk/test/support/localnet.ts'
import { type Browser, launch } from './browser.ts'

/** Each test file has its own copy of this module. */
export let net: Localnet
export let browser: Browser

async function start(shape?: string) {
  net = await startLocalnet(shape)
  browser = await launch(net)
}

async function stop() {
  await browser?.close()
  await net?.stop()
}

export function startForFile(shape?: string) {
  beforeAll(() => start(shape))
  afterAll(stop)
}

export function startForTest(shape?: string) {
  onTestFinished(stop)
  return start(shape)
}
