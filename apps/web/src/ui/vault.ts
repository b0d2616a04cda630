/** The values that were decrypted on this page. They are kept in memory, and nowhere else. */

import { AccessDeniedError, type DecryptParameters, type Handle, type Progress } from '@veilpay/sdk'
import { useState } from 'preact/hooks'
import type { Visitor } from '../session.ts'
import { useTask } from './hooks.ts'

/** An outsider's copy has a byte in each limb but the last, whatever its bound. This allows for $288 billion in a run. */
export const COPY_LIMB = 1n << 26n

export type Vault = {
  get: (handle: Handle) => bigint | undefined
  hasAll: (handles: Handle[]) => boolean
  put: (entries: Iterable<[Handle, bigint]>) => void
}

export function useVault(): Vault {
  const [values, setValues] = useState(new Map<Handle, bigint>())
  return {
    get: (handle) => values.get(handle),
    hasAll: (handles) => handles.every((handle) => values.has(handle)),
    put: (entries) => setValues((known) => new Map([...known, ...entries])),
  }
}

/**
 * A task that decrypts, into the vault, those of some handles that are not there yet. Each goes in as it opens.
 * Unless `isOutsider`, they are the reader's own, and the ledger denies them only if they are no longer on it.
 */
export function useOpener({ wallet }: Visitor, vault: Vault, { isOutsider = false } = {}) {
  const task = useTask<void, Progress>()
  const open = (wanted: Handle[], how?: Pick<DecryptParameters, 'grants' | 'urgent'>) =>
    task.start(async (onProgress, signal) => {
      const handles = wanted.filter((handle) => vault.get(handle) === undefined)
      try {
        await wallet.decrypt({
          handles,
          grants: [],
          expected: isOutsider ? COPY_LIMB : undefined,
          ...how,
          onValues: vault.put,
          onProgress,
          signal,
        })
      } catch (cause) {
        if (isOutsider || !(cause instanceof AccessDeniedError)) throw cause
        throw new Error('This figure changed while it was being opened. Open it again.', { cause })
      }
    })
  return { ...task, open }
}
