import { defineConfig } from 'vite'

// `npm run dev` borrows the network of a running `veilpay up`: set VEILPAY_PAGES to its address.
const pages = process.env.VEILPAY_PAGES

export default defineConfig({
  build: { target: 'es2022', chunkSizeWarningLimit: 600 },
  worker: { format: 'es' },
  server: { proxy: pages ? { '/network.json': pages, '/sample.json': pages } : {} },
})
