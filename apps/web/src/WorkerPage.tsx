import { PayPage } from './firm/worker/PayPage.tsx'
import { OldPayPage } from './first-release/PayPage.tsx'
import { SignIn } from './SignIn.tsx'
import type { Site } from './site.ts'

export function WorkerPage({ site }: { site: Site }) {
  return (
    <SignIn site={site} title="Your pay" accounts={site.sample?.workers ?? []}>
      {(session) =>
        session.payroll.isOfFirstRelease ? (
          <OldPayPage session={session} />
        ) : (
          <PayPage session={session} />
        )
      }
    </SignIn>
  )
}
