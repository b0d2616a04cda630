# foreign-currency-format: A cell shown in francs is paid as dollars

**State:** fixed

**Found by.** An independent test of clerks' files, on `4cd33282`.

**How it showed.** A workbook's bonus shown as CHF 9,000.00, 9,000.00 EUR, ₩9,000 or R$ 9,000.00 is paid as $9,000.00 without a question.

**Cause.** A number format was only searched for five signs.

**Fix.** The format is applied, and what it shows is read as text would be. So anything but dollars is refused, with no list of signs. See [accounting for every cell](../every-cell.md).

**Test.** `an_amount_in_another_currencys_format_is_refused` in `payroll-rules/tests/clerks/formats.rs`.
