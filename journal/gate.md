# A gateway that finishes before it begins

2027-01-05

This continues [reads-that-cannot-collapse.md](reads-that-cannot-collapse.md). Its figures follow.
