import { formatCents, formatMicros } from '../format.ts'

type Props = { micros: bigint | undefined } | { cents: bigint | undefined }

/** An amount of money, or a veil while it is still encrypted. */
export function Amount(props: Props) {
  const [value, format] =
    'cents' in props ? [props.cents, formatCents] : [props.micros, formatMicros]
  if (value !== undefined) return <span>{format(value)}</span>
  return (
    <span class="veiled" role="img" aria-label="encrypted">
      ••••••
    </span>
  )
}
