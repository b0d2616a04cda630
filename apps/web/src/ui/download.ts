export function download(fileName: string, text: string, type: string) {
  const href = URL.createObjectURL(new Blob([text], { type }))
  Object.assign(document.createElement('a'), { href, download: fileName }).click()
  URL.revokeObjectURL(href)
}

/**
 * A name must stay text in a spreadsheet, whichever separator that is opened with. So it gets an
 * apostrophe wherever a formula could begin, as in `sheet/export.rs`, which also takes them out.
 */
export function csvCell(cell: string | number): string {
  if (/^-[\d.]+$/.test(`${cell}`)) return `${cell}`
  const text = `${cell}`.replace(/(?<=^|[,;\t|\r\n])(?=[ "']*[=+\-@])/g, "'")
  return /[",;\t\r\n]/.test(text) ? `"${text.replaceAll('"', '""')}"` : text
}

export function downloadCsv(fileName: string, rows: (string | number)[][]) {
  const text = rows.map((row) => `${row.map(csvCell).join(',')}\n`).join('')
  // Excel takes a file for UTF-8 only by this mark.
  download(fileName, /\P{ASCII}/u.test(text) ? `\uFEFF${text}` : text, 'text/csv')
}
