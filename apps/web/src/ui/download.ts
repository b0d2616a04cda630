export function download(fileName: string, text: string, type: string) {
  const href = URL.createObjectURL(new Blob([text], { type }))
  Object.assign(document.createElement('a'), { href, download: fileName }).click()
  URL.revokeObjectURL(href)
}

/** No cell may hold a comma or a quotation mark. */
export const downloadCsv = (fileName: string, rows: (string | number)[][]) =>
  download(fileName, rows.map((row) => `${row.join(',')}\n`).join(''), 'text/csv')
