import type { Session } from '../../session.ts'
import type { AskAnyone, Office } from '../client.ts'
import type { Run, StaffMember, Summary } from '../types.ts'

/** What most cards need. A list is missing until it is read. */
export type Books = {
  office: Office
  ask: AskAnyone
  summary: Summary
  name?: string
  staff?: StaffMember[]
  runs?: Run[]
  /** For a closed debt, which is the one change of the staff that the summary does not show. */
  reloadStaff: () => void
}

/** What the cards of somebody who is not the employer need. */
export type Visit = { session: Session } & Pick<Books, 'ask' | 'summary'>
