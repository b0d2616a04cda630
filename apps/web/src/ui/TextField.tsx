type Props = {
  label: string
  value: string
  onInput: (value: string) => void
  placeholder?: string
  type?: 'date'
  inputMode?: 'decimal'
  /** A keyboard must not correct it, and no spell checker may be sent it. */
  isSecret?: boolean
}

export function TextField({
  label,
  value,
  onInput,
  placeholder,
  type,
  inputMode,
  isSecret,
}: Props) {
  return (
    <label class="stack tight muted">
      {label}
      <input
        type={type}
        inputMode={inputMode}
        autocomplete="off"
        {...(isSecret && { autocapitalize: 'none', autocorrect: 'off', spellcheck: false })}
        placeholder={placeholder}
        value={value}
        onInput={(event) => onInput(event.currentTarget.value)}
      />
    </label>
  )
}
