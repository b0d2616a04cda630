/** The content security policy, which the pages carry themselves so that it holds on any host. */

import { ledgerUrls, type Network } from '@veilpay/sdk'

/** Built into index.html. It cannot know the network, so `restrictConnections` completes it. */
export const BUILT_IN_POLICY = [
  "default-src 'none'",
  // The second lets WebAssembly be compiled. It allows no `eval` of text.
  "script-src 'self' 'wasm-unsafe-eval'",
  "style-src 'self'",
  "img-src 'self'",
  "font-src 'self'",
  'connect-src http: https:',
  "base-uri 'none'",
  "form-action 'none'",
].join('; ')

/** From now on the page can call its own server, the ledger, the gateways and the registrar, and nobody else. */
export function restrictConnections(network: Network) {
  const urls = [...ledgerUrls(network), ...network.gateways.map(({ url }) => url)].concat(
    network.registrarUrl ?? [],
  )
  const origins = urls.map((url) => new URL(url).origin)
  // A browser enforces every policy that it is given, so this one can only narrow the first.
  const policy = document.createElement('meta')
  policy.httpEquiv = 'Content-Security-Policy'
  policy.content = `connect-src 'self' ${[...new Set(origins)].join(' ')}`
  document.head.append(policy)
}

/** Only a header can forbid framing, and a static host may send none. */
export function refuseFrames() {
  if (window.top !== window.self)
    throw new Error('Another site is showing this page in a frame. Open it in its own tab.')
}
