import { AMOUNT_LABELS, WITHHOLDINGS } from '../../payroll/contract.ts'
import { TextField } from '../../ui/TextField.tsx'

export const percentsOf = (typed: string[]): string[] =>
  WITHHOLDINGS.map((name, i) => {
    const rate = typed[i]?.replace('%', '').trim()
    if (!rate) throw new Error(`${AMOUNT_LABELS[name]} needs a rate. Enter 0 for none.`)
    return rate
  })

export function RateFields(props: { rates: string[]; onInput: (rates: string[]) => void }) {
  return (
    <div class="fields">
      {WITHHOLDINGS.map((name, i) => (
        <TextField
          key={name}
          label={`${AMOUNT_LABELS[name]}, in percent`}
          value={props.rates[i] ?? ''}
          onInput={(rate) => props.onInput(props.rates.with(i, rate))}
        />
      ))}
    </div>
  )
}
