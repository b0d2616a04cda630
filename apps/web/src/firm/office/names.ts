import { shortHex } from '../../format.ts'
import type { Plan } from '../client.ts'
import type { StaffMember } from '../types.ts'

/** The rules know workers only by their addresses, and a clerk knows them by name. */
export function withNames<Planned extends Plan>(plan: Planned, staff: StaffMember[] = []): Planned {
  const names = new Map<string, string>(staff.map((it) => [it.worker, it.name]))
  const named = (text: string) =>
    text.replace(/\b0x[0-9a-f]{40}\b/gi, (address) => {
      const name = names.get(address.toLowerCase())
      return name ? `${name} (${shortHex(address)})` : address
    })
  return {
    ...plan,
    problems: plan.problems.map((it) => ({ ...it, message: named(it.message) })),
    review: plan.review && {
      ...plan.review,
      findings: plan.review.findings.map((it) => ({ ...it, details: it.details.map(named) })),
    },
  }
}
