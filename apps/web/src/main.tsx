import { render } from 'preact'
import { useEffect, useState } from 'preact/hooks'
import { EmployerPage } from './EmployerPage.tsx'
import { NetworkPage } from './network/NetworkPage.tsx'
import { loadSite, type Site } from './site.ts'
import { Failure } from './ui/parts.tsx'
import { CLAIM_PATH, WorkerPage } from './WorkerPage.tsx'
import './styles/base.css'
import './styles/parts.css'
import './styles/pages.css'

const PAGES = [
  {
    path: '#/worker',
    name: 'Worker',
    Page: WorkerPage,
    hasSignIn: true,
    pitch:
      'Open your payslips, take an advance, and see which outsiders have asked to read your data.',
  },
  {
    path: '#/employer',
    name: 'Employer',
    Page: EmployerPage,
    hasSignIn: true,
    pitch: 'Hire and pay from a CSV file, read the totals, and let an auditor in or out.',
  },
  {
    path: '#/network',
    name: 'Network',
    Page: NetworkPage,
    pitch: 'Watch operators and key nodes at work, and follow any handle to its acceptance.',
  },
]

function Home({ site: { network } }: { site: Site }) {
  return (
    <>
      <div class="hero">
        <h1>Payroll on a shared ledger, with every amount encrypted.</h1>
        <p>
          {network.operators.length} operators compute on numbers that they cannot see. Opening one
          takes {network.keyThreshold} of {network.keyNodes.length} key nodes, and happens only on
          the device of somebody who is allowed to read it.
        </p>
      </div>
      <div class="thirds">
        {PAGES.map(({ path, name, pitch }) => (
          <a key={path} class="card" href={path}>
            <h2>{name} →</h2>
            <p class="muted">{pitch}</p>
          </a>
        ))}
      </div>
    </>
  )
}

function App({ site }: { site: Site }) {
  const [hash, setHash] = useState(location.hash)
  useEffect(() => addEventListener('hashchange', () => setHash(location.hash)), [])
  const page = PAGES.find(({ path }) => hash.replace(CLAIM_PATH, '#/worker/').startsWith(path))
  // A page that one signs in to lives on out of sight, so that a look at another stops no pay run.
  const [visited] = useState(new Set<(typeof PAGES)[number]>())
  if (page) visited.add(page)
  const alive = [...visited].filter((each) => each === page || each.hasSignIn)

  return (
    <>
      <header class="top">
        <div>
          <a class="brand" href="#/">
            <img src="/logo.svg" alt="" width={26} height={26} />
            Veilpay
          </a>
          <nav>
            {PAGES.map(({ path, name }) => (
              <a key={path} href={path} aria-current={path === page?.path ? 'page' : undefined}>
                {name}
              </a>
            ))}
          </nav>
        </div>
      </header>
      {!page && (
        <main>
          <Home site={site} />
        </main>
      )}
      {alive.map(({ path, Page }) => (
        <main key={path} hidden={path !== page?.path}>
          <Page site={site} />
        </main>
      ))}
    </>
  )
}

const screen = await loadSite().then(
  (site) => <App site={site} />,
  (error: unknown) => (
    <main>
      <Failure error={error} />
    </main>
  ),
)
render(screen, document.body)
