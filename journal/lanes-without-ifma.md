# Lanes without IFMA

2027-01-08. [The figures](../docs/figures.md#the-cipher) have the current costs.
