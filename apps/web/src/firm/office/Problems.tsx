import { formatCount, plural } from '../../format.ts'
import type { Problem } from '../../payroll/rules.ts'
import { Notice } from '../../ui/parts.tsx'

const MAX_PROBLEMS_SHOWN = 50

export function Problems({ fileName, problems }: { fileName: string; problems: Problem[] }) {
  const hidden = problems.length - MAX_PROBLEMS_SHOWN
  return (
    <Notice tone="bad">
      <strong>
        {fileName} has {plural(problems.length, 'problem')}. Nothing was sent.
      </strong>
      <ul>
        {problems
          .toSorted((a, b) => a.line - b.line)
          .slice(0, MAX_PROBLEMS_SHOWN)
          .map(({ line, message }) => (
            <li key={`${line} ${message}`}>
              Line {line}: {message}
            </li>
          ))}
        {hidden > 0 && <li>And {formatCount(hidden)} more.</li>}
      </ul>
    </Notice>
  )
}
