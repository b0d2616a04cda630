/** Offers `rows` as a download. No cell may hold a comma or a quotation mark. */
export function downloadCsv(fileName: string, rows: (string | number)[][]) {
  const text = rows.map((row) => `${row.join(',')}\n`).join('')
  const href = URL.createObjectURL(new Blob([text], { type: 'text/csv' }))
  Object.assign(document.createElement('a'), { href, download: fileName }).click()
  URL.revokeObjectURL(href)
}
