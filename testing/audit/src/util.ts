import { createHash } from 'node:crypto'
import { setTimeout as sleep } from 'node:timers/promises'
import type { Hex } from 'viem'
import { now } from './record.ts'

export { sleep }

export const hex = (bytes: Uint8Array): Hex => `0x${Buffer.from(bytes).toString('hex')}`
export const unhex = (text: Hex) => Buffer.from(text.slice(2), 'hex')
export const lower = (text: string) => text.toLowerCase() as Hex
export const range = (count: number) => Array.from({ length: count }, (_, index) => index)

export const sha256 = (...parts: Uint8Array[]) =>
  createHash('sha256').update(Buffer.concat(parts)).digest()

export function must<T>(value: T | undefined | null, what = 'a value'): T {
  if (value === undefined || value === null) throw new Error(`${what} is missing`)
  return value
}

/** Repeats `attempt`, through its errors, until it gives something other than false or nothing. */
export async function until<T>(
  what: string,
  attempt: () => T | Promise<T>,
  limitMs = 180_000,
  gapMs = 150,
): Promise<Exclude<NonNullable<T>, false>> {
  let failure: unknown = 'no result'
  for (const end = now() + limitMs; now() < end; await sleep(gapMs)) {
    try {
      const result = await attempt()
      if (result !== undefined && result !== null && result !== false) return result as never
    } catch (error) {
      failure = error
    }
  }
  throw new Error(`gave up waiting for ${what}: ${failure}`)
}

/** Each user has a stream of its own, so that timing does not change what the others draw. */
export class Dice {
  #count = 0

  constructor(private readonly seed: string) {}

  fork(name: string) {
    return new Dice(`${this.seed}/${name}`)
  }

  bytes() {
    return sha256(Buffer.from(`${this.seed}#${this.#count++}`))
  }

  below(limit: number) {
    return this.bytes().readUIntBE(0, 6) % limit
  }

  chance(percent: number) {
    return this.below(100) < percent
  }

  pick<T>(items: readonly T[]): T {
    return must(items[this.below(items.length)])
  }

  sample<T>(items: readonly T[], count = items.length): T[] {
    const rest = [...items]
    return range(count).flatMap(() => rest.splice(this.below(rest.length), 1))
  }
}
