# A national payday across regions

10 January 2027.

## The questions

They were written before each run.

1. `national-far` has never run. What does distance cost at this rate before the peak, and do spares take the seats of liars and of the operator that dies at the peak?
   And on what do gateways spend 1.5 ms for each value, and a slow operator its one busy thread, where one machine's benchmarks show a fraction of that? One machine cannot offer 150,000 operations a second to 23 operators.
2. `national` now holds its payslips on `50d036e6`. Does the same code hold them across regions, through the seventh failure? The first run collapsed at the peak, and could not say.
