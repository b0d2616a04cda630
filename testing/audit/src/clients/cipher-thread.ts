import { workerData } from 'node:worker_threads'
import { serveEngine } from '@veilpay/sdk'

serveEngine(workerData.port)
