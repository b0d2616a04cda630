type Props = {
  label: string
  value: string
  onInput: (value: string) => void
  placeholder?: string
}

export function TextField({ label, value, onInput, placeholder }: Props) {
  return (
    <label class="stack tight muted">
      {label}
      <input
        autocomplete="off"
        placeholder={placeholder}
        value={value}
        onInput={(event) => onInput(event.currentTarget.value)}
      />
    </label>
  )
}
