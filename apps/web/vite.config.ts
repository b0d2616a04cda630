import { readFileSync } from 'node:fs'
import { keccak256 } from 'viem'
import { defineConfig, type Plugin } from 'vite'
import { BUILT_IN_POLICY } from './src/policy.ts'

// `npm run dev` borrows the network of a running `veilpay up`: set VEILPAY_PAGES to its address.
// Off by default. Gain: pages under development use a real network. Not measured. Why off: only
// `veilpay up` knows its address. Turn on: for `npm run dev`. No journal entry covers it.
const pages = process.env.VEILPAY_PAGES
const codeHashOf = (name: string) => {
  const file = new URL(`../../contracts/${name}.bin`, import.meta.url)
  return JSON.stringify(keccak256(`0x${readFileSync(file, 'utf8')}`))
}

// Not in development, where styles are injected inline.
const contentSecurityPolicy: Plugin = {
  name: 'content-security-policy',
  apply: 'build',
  transformIndexHtml: (html) =>
    html.replace(
      /<meta charset.*/,
      `$&\n    <meta http-equiv="Content-Security-Policy" content="${BUILT_IN_POLICY}" />`,
    ),
}

export default defineConfig({
  // The policy allows no `data:` URLs.
  build: { target: 'es2022', chunkSizeWarningLimit: 600, assetsInlineLimit: 0 },
  define: {
    PAYROLL_CODE_HASH: codeHashOf('released/b170554/Payroll'),
    PROXY_CODE_HASH: codeHashOf('artifacts/Proxy'),
  },
  plugins: [contentSecurityPolicy],
  worker: { format: 'es' },
  server: { proxy: pages ? { '/network.json': pages, '/sample.json': pages } : {} },
})
