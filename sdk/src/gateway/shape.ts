/** Readers of untrusted JSON. Each returns a value of its type, or throws. */

import type { Hex } from 'viem'

export type Reader<T> = (json: unknown) => T

/** No list in a reply is longer than the largest committee. */
export const MAX_ITEMS = 64

function checked<T>(expected: string, accepts: (json: unknown) => boolean): Reader<T> {
  return (json) => {
    if (!accepts(json)) throw new Error(`its reply lacks ${expected}`)
    return json as T
  }
}

export const text = checked<string>('a string', (json) => typeof json === 'string')
export const truth = checked<boolean>('a boolean', (json) => typeof json === 'boolean')
export const number = checked<number>(
  'a whole number',
  (json) => Number.isSafeInteger(json) && Number(json) >= 0,
)
export const hex = checked<Hex>(
  'hex bytes',
  (json) => typeof json === 'string' && json.length % 2 === 0 && /^0x[0-9a-f]*$/i.test(json),
)
export const hash = checked<Hex>(
  'a hash',
  (json) => typeof json === 'string' && /^0x[0-9a-f]{64}$/i.test(json),
)

export const oneOf = <const T extends string>(...options: T[]) =>
  checked<T>(options.join(' or '), (json) => options.includes(json as T))

export function nullable<T>(read: Reader<T>): Reader<T | null> {
  return (json) => (json === null || json === undefined ? null : read(json))
}

/** For what a gateway passes on from one node, which must not spoil the rest of its reply. */
export function orNull<T>(read: Reader<T>): Reader<T | null> {
  return (json) => {
    try {
      return read(json)
    } catch {
      return null
    }
  }
}

export function list<T>(read: Reader<T>): Reader<T[]> {
  const items = checked<unknown[]>(
    'a list',
    (json) => Array.isArray(json) && json.length <= MAX_ITEMS,
  )
  return (json) => items(json).map((item) => read(item))
}

/** Fields that are not named are dropped. */
export function object<T extends object>(fields: { [K in keyof T]: Reader<T[K]> }): Reader<T> {
  return (json) => {
    const source = json as Record<string, unknown> | null | undefined
    const readers = Object.entries<Reader<unknown>>(fields)
    return Object.fromEntries(readers.map(([name, read]) => [name, read(source?.[name])])) as T
  }
}
