import type { Session } from '../../session.ts'
import type { AskWorker } from '../client.ts'
import type { Summary, WorkerRecord } from '../types.ts'

/** What each of a worker's cards needs. */
export type Account = { session: Session; ask: AskWorker; summary: Summary; record: WorkerRecord }
