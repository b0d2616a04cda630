/** Merlin transcripts (merlin.cool): the Fiat-Shamir hash that Bulletproofs is defined over. */

import { bytesToNumberLE, numberToBytesLE } from '@noble/curves/utils.js'
import { keccakP } from '@noble/hashes/sha3.js'
import { concatBytes, swap32IfBE, utf8ToBytes } from '@noble/hashes/utils.js'
import { chunks, type Point, scalarFromWide, scalarToBytes } from './group.ts'

const RATE_BYTES = 166
const FLAG = { inbound: 1, application: 2, cipher: 4, meta: 16 }

/** The three operations of STROBE-128 that Merlin needs. */
class Strobe {
  readonly #words = new Uint32Array(50)
  readonly #state = new DataView(this.#words.buffer)
  #position = 0
  #operationStart = 0

  constructor(protocol: string) {
    const header = Uint8Array.of(1, RATE_BYTES + 2, 1, 0, 1, 96)
    new Uint8Array(this.#words.buffer).set(concatBytes(header, utf8ToBytes('STROBEv1.0.2')))
    this.#permute()
    this.absorbMeta(utf8ToBytes(protocol))
  }

  absorbMeta(data: Uint8Array) {
    this.#begin(FLAG.meta | FLAG.application)
    this.#absorb(data)
  }

  absorb(data: Uint8Array) {
    this.#begin(FLAG.application)
    this.#absorb(data)
  }

  squeeze(length: number): Uint8Array {
    this.#begin(FLAG.inbound | FLAG.application | FLAG.cipher)
    if (this.#position !== 0) this.#endBlock()
    return Uint8Array.from({ length }, () => {
      const byte = this.#state.getUint8(this.#position)
      this.#state.setUint8(this.#position, 0)
      this.#advance()
      return byte
    })
  }

  #begin(flags: number) {
    const previousStart = this.#operationStart
    this.#operationStart = this.#position + 1
    this.#absorb(Uint8Array.of(previousStart, flags))
  }

  #absorb(data: Uint8Array) {
    for (const byte of data) {
      this.#xor(this.#position, byte)
      this.#advance()
    }
  }

  #advance() {
    if (++this.#position === RATE_BYTES) this.#endBlock()
  }

  #endBlock() {
    this.#xor(this.#position, this.#operationStart)
    this.#xor(this.#position + 1, 0x04)
    this.#xor(RATE_BYTES + 1, 0x80)
    this.#permute()
    this.#position = 0
    this.#operationStart = 0
  }

  #xor(index: number, byte: number) {
    this.#state.setUint8(index, this.#state.getUint8(index) ^ byte)
  }

  #permute() {
    swap32IfBE(this.#words)
    keccakP(this.#words)
    swap32IfBE(this.#words)
  }
}

export class Transcript {
  readonly #strobe = new Strobe('Merlin v1.0')

  constructor(domain: string) {
    this.separate(domain)
  }

  separate(domain: string) {
    this.append('dom-sep', utf8ToBytes(domain))
  }

  append(label: string, message: Uint8Array) {
    this.#frame(label, message.length)
    this.#strobe.absorb(message)
  }

  appendU64(label: string, value: number | bigint) {
    this.append(label, numberToBytesLE(value, 8))
  }

  /** Returns the bytes that it hashed, since a proof consists of exactly those. */
  appendElement(label: string, element: Point | bigint): Uint8Array {
    const bytes = typeof element === 'bigint' ? scalarToBytes(element) : element.toBytes()
    this.append(label, bytes)
    return bytes
  }

  challengeBytes(label: string, length: number): Uint8Array {
    this.#frame(label, length)
    return this.#strobe.squeeze(length)
  }

  challenge(label: string): bigint {
    return scalarFromWide(this.challengeBytes(label, 64))
  }

  /** A 128-bit coefficient, for treating many equations as one. */
  weight(): bigint {
    return bytesToNumberLE(this.challengeBytes('weight', 16))
  }

  /** Many weights, for the price of about one. */
  weights(count: number): bigint[] {
    return chunks(this.challengeBytes('weights', 16 * count), 16).map((bytes) =>
      bytesToNumberLE(bytes),
    )
  }

  #frame(label: string, length: number) {
    this.#strobe.absorbMeta(concatBytes(utf8ToBytes(label), numberToBytesLE(length, 4)))
  }
}
