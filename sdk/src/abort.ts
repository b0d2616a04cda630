/**
 * Calls `listener` when `signal` aborts, or now if it has. It gives the way to stop listening.
 *
 * Node keeps a signal from `AbortSignal.any` alive for as long as it has a listener, even once it has aborted.
 */
export function onAbort(signal: AbortSignal | undefined, listener: () => void): () => void {
  if (signal?.aborted) listener()
  else signal?.addEventListener('abort', listener, { once: true })
  return () => signal?.removeEventListener('abort', listener)
}
