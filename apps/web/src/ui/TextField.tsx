type Props = {
  label: string
  value: string
  onInput: (value: string) => void
  placeholder?: string
  type?: 'date'
  inputMode?: 'decimal'
}

export function TextField({ label, value, onInput, placeholder, type, inputMode }: Props) {
  return (
    <label class="stack tight muted">
      {label}
      <input
        type={type}
        inputMode={inputMode}
        autocomplete="off"
        placeholder={placeholder}
        value={value}
        onInput={(event) => onInput(event.currentTarget.value)}
      />
    </label>
  )
}
