// Proving and decoding run here, so that the page stays responsive.
import { serveEngine } from '@veilpay/sdk'

serveEngine(self)
