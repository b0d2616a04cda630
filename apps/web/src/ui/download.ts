export function download(fileName: string, text: string, type: string) {
  const href = URL.createObjectURL(new Blob([text], { type }))
  Object.assign(document.createElement('a'), { href, download: fileName }).click()
  URL.revokeObjectURL(href)
}

/** A name must stay text in a spreadsheet, so one that could be a formula gets an apostrophe. */
function csvCell(cell: string | number): string {
  const isFormula = /^[=+\-@\t\r]/.test(`${cell}`) && !/^-[\d.]+$/.test(`${cell}`)
  const text = isFormula ? `'${cell}` : `${cell}`
  return /[",;\t\r\n]/.test(text) ? `"${text.replaceAll('"', '""')}"` : text
}

export function downloadCsv(fileName: string, rows: (string | number)[][]) {
  const text = rows.map((row) => `${row.map(csvCell).join(',')}\n`).join('')
  // Excel takes a file for UTF-8 only by this mark.
  download(fileName, /\P{ASCII}/u.test(text) ? `\uFEFF${text}` : text, 'text/csv')
}
