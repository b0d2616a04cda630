import { CreateCard } from './firm/office/CreateCard.tsx'
import { OfficePage } from './firm/office/OfficePage.tsx'
import { OldOfficePage } from './first-release/OfficePage.tsx'
import { SignIn } from './SignIn.tsx'
import type { Site } from './site.ts'

export function EmployerPage({ site }: { site: Site }) {
  const accounts = site.sample ? [site.sample.employer, site.sample.auditor] : []
  return (
    <SignIn site={site} title="Payroll" accounts={accounts} Create={CreateCard}>
      {(session) =>
        session.payroll.isOfFirstRelease ? (
          <OldOfficePage session={session} />
        ) : (
          <OfficePage session={session} />
        )
      }
    </SignIn>
  )
}
