import { formatCents, formatMicros } from '../format.ts'

type Props = { micros: bigint | undefined } | { cents: bigint | undefined }

/** An amount of money, or a veil while it is still encrypted. */
export function Amount(props: Props) {
  const [value, format] =
    'cents' in props ? [props.cents, formatCents] : [props.micros, formatMicros]
  if (value !== undefined) {
    const text = format(value)
    const end = text.indexOf('.') + '.00'.length
    // Set apart, or `$957.055` would read as thousands.
    return (
      <span>
        {text.slice(0, end)}
        <span class="sub-cent">{text.slice(end)}</span>
      </span>
    )
  }
  return (
    <span class="veiled" role="img" aria-label="encrypted">
      ••••••
    </span>
  )
}
