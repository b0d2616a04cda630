/** Helpers for arrays. */

export function times<T>(length: number, make: (index: number) => T): T[] {
  return Array.from({ length }, (_, index) => make(index))
}

/** An index that is in range by construction. */
export function at<T>(items: ArrayLike<T>, index: number): T {
  const item = items[index]
  if (item === undefined) throw new RangeError(`no item at ${index}`)
  return item
}

export const sum = (values: bigint[]) => values.reduce((total, value) => total + value, 0n)
