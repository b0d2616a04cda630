/** A network and a browser of their own, for the tests of one file or for one test. */

import { afterAll, beforeAll, onTestFinished } from 'vitest'
import { type Localnet, startLocalnet } from '../../../../sdk/test/support/localnet.ts'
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
