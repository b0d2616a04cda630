/** A key's seed as twelve words. They follow BIP-39, so any wallet makes the same key of them. */

import { entropyToMnemonic, mnemonicToEntropy, validateMnemonic } from '@scure/bip39'
import { type Hex, hexToBytes, toHex } from 'viem'
import { english, mnemonicToAccount } from 'viem/accounts'

export const SEED_BYTES = 16
const WORDS = 12

export const wordsOf = (seed: Hex): string[] =>
  entropyToMnemonic(hexToBytes(seed), english).split(' ')

export const accountOf = (seed: Hex) => mnemonicToAccount(wordsOf(seed).join(' '))

/** Capitals, numbering and punctuation do not count. */
export function seedOf(typed: string): Hex {
  const words = typed.toLowerCase().match(/\p{L}+/gu) ?? []
  if (words.length !== WORDS)
    throw new Error(`Enter all ${WORDS} words, and nothing else. These are ${words.length}.`)
  const unknown = words.findIndex((it) => !english.includes(it))
  if (unknown >= 0) throw new Error(`Word ${unknown + 1}, “${words[unknown]}”, is misspelt.`)
  if (!validateMnemonic(words.join(' '), english))
    throw new Error('One of these words is wrong, or they are in another order.')
  return toHex(mnemonicToEntropy(words.join(' '), english))
}
