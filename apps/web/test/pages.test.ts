/** The story of a firm of the first release, read through the built pages, in Chromium, on a real network. */

import './story/first-run.ts'
import './story/workers.ts'
import './story/network.ts'
import './story/later-runs.ts'
import './story/leaks.ts'
