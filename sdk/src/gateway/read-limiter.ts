/**
 * Bounds the reads that are open at once.
 *
 * Over HTTP/1.1 a browser opens six connections to a host, and makes further calls wait in silence. A
 * read holds one to every gateway for as long as it waits. Six slow reads would thus shut out a
 * payslip and the short calls on which other reads depend, and two reads could each hold the
 * connection that the other needs. So reads wait here, before they have any.
 */

import { Limiter } from '../limiter.ts'

export { Limiter as ReadLimiter }

/** Of the six, one is left for short calls. */
const BROWSER_READS = 5
/** Node opens a connection for every call, until the process has no files or the machine no ports. */
const NODE_READS = 512

/** All the clients of a page, or of a process, share its connections. */
const [pageLimiter, processLimiter] = [new Limiter(BROWSER_READS), new Limiter(NODE_READS)]

/** A browser speaks HTTP/2, where calls share a connection, only over TLS. */
export function readLimiterFor(urls: string[]): Limiter {
  if (!('location' in globalThis)) return processLimiter
  const isScarce = urls.some((url) => url.startsWith('http:'))
  return isScarce ? pageLimiter : new Limiter(Number.POSITIVE_INFINITY)
}
