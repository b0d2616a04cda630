/**
 * What a firm's links follow from, if its employer is a contract wallet. That wallet's signatures may be public, and
 * a link can take a worker's pay, so the browser's reader must not be enough. The clerk holds these words instead.
 */

import { type Hex, keccak256, toHex } from 'viem'
import { download } from '../ui/download.ts'
import { random } from './passkey.ts'
import { SEED_BYTES, seedOf, wordsOf } from './words.ts'

const FILE = 'link-words.txt'
const QUESTION = `Your wallet is a contract, so your workers' links follow from 12 words. Paste those of ${FILE}. The first time, or if they are lost, leave this empty to get new ones. Keep them as safe as the links.`

/** New ones are saved before any link is made, so a tab that closes loses none. */
export function askForLinkWords(): Hex {
  const typed = prompt(QUESTION)
  if (typed === null) throw new Error('No link can be made or shown without the words.')
  if (typed.trim()) return keccak256(seedOf(typed))
  const seed = toHex(random(SEED_BYTES))
  download(FILE, `${wordsOf(seed).join(' ')}\n`, 'text/plain')
  return keccak256(seed)
}
