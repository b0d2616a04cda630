# A national payday with faster nodes

10 January 2027. It follows [the runs on tables](national-on-tables.md), which missed their limits.

## The questions

They were written before each run.

1. Operators now have a lane for statements and half the serial work, gateways and key nodes check signatures eight at a time, and a funding is one check. Does `national` hold? If not, which queue rises first now?
   Each role has been measured alone on one machine, which cannot hold all of them at this rate.
