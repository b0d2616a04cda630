/**
 * Who was signed in before a reload. Only public addresses are kept, in the tab's history, and they
 * count for nothing if the page is reached in any other way, as by the Back button.
 */

import type { Address } from 'viem'

/** A sample account has no wallet. */
export type SignedIn = { firm: Address; address: Address; walletId?: string }

const [navigation] = performance.getEntriesByType('navigation') as PerformanceNavigationTiming[]
const pages: Record<string, SignedIn | undefined> =
  navigation?.type === 'reload' ? { ...history.state } : {}

const save = () => history.replaceState(pages, '')
save()
addEventListener('hashchange', save)

export const recall = (page: string): SignedIn | undefined => pages[page]

export function remember(page: string, signedIn?: SignedIn) {
  pages[page] = signedIn
  const url = new URL(location.href)
  // So that a bookmark names the firm too.
  if (signedIn) url.searchParams.set('firm', signedIn.firm)
  history.replaceState(pages, '', url)
}
